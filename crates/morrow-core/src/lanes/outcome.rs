//! The results of the lanes' jobs.

use std::ops::RangeInclusive;

use morrow_crypto::Digest;
use morrow_types::{
    Batch, BatchId, Fragment, HashedBatch, HashedTransfers, Transfer, ValidatorIndex,
};

use crate::io::Ticket;

pub(crate) enum LaneOutcome {
    Admission(AdmissionOutcome),
    Batches(Vec<BatchOutcome>),
    Decoded(AssemblyKey, Option<Batch>),
}

pub(crate) struct AdmissionOutcome {
    pub job_number: u64,
    /// The validly signed transfers, and the ticket of each.
    pub transfers: HashedTransfers,
    pub tickets: Vec<Ticket>,
    pub invalid: Vec<(Ticket, Transfer)>,
}

pub(crate) struct BatchOutcome {
    pub id: BatchId,
    /// The peer that answered a request, or `None` for the owner's own copy.
    pub holder: Option<ValidatorIndex>,
    pub byte_count: usize,
    /// `None` for a wrong digest or an invalid signature.
    pub hashed: Option<HashedBatch>,
}

/// What the fragments of one batch have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct AssemblyKey {
    pub batch: BatchId,
    pub root: Digest,
    pub shard_length: usize,
}

impl AssemblyKey {
    pub fn new(fragment: &Fragment) -> Self {
        Self {
            batch: fragment.batch,
            root: fragment.root,
            shard_length: fragment.data.len(),
        }
    }

    /// Returns the range of all keys with this key's batch.
    pub fn get_batch_range(&self) -> RangeInclusive<Self> {
        let create_key = |byte, number| Self {
            batch: self.batch,
            root: Digest([byte; 32]),
            shard_length: number,
        };
        create_key(0, 0)..=create_key(u8::MAX, usize::MAX)
    }
}
