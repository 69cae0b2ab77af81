//! The units of a lane: batches, and the fragments in which large batches travel.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{Digest, hash_parts};

use crate::{TransferKey, TransferList, ValidatorIndex, encode, hash_leaf};

/// The limit on the transfer bytes of one batch.
pub const MAX_BATCH_BYTES: usize = 512 * 1024;

/// Names one batch and, through the hash chain, its ancestors. In a cut it is a lane's tip.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    /// The validator that owns the lane.
    pub lane: ValidatorIndex,
    /// The position in the lane, from 1.
    pub index: u64,
    /// Covers the lane, the index, the parent and the transfers.
    pub digest: Digest,
}

/// Transfers from one lane. Until it is hashed, `id.digest` is only the sender's claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The batch's name.
    pub id: BatchId,
    /// The digest of the batch at the previous index. Ignored once that index is ordered.
    pub parent: Digest,
    /// The transfers, first in first out.
    pub transfers: TransferList,
}

impl Batch {
    /// Returns the id of the previous batch in the chain.
    pub fn get_parent_id(&self) -> BatchId {
        BatchId {
            index: self.id.index.saturating_sub(1),
            digest: self.parent,
            ..self.id
        }
    }
}

/// A batch whose digest is correct, with the hashes that sequencing needs. Cloning is cheap.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct HashedBatch {
    /// The batch.
    pub batch: Arc<Batch>,
    /// The Merkle leaf of each transfer.
    pub leaves: Arc<[Digest]>,
    /// The key of each transfer.
    pub keys: Arc<[TransferKey]>,
}

/// The digest determines every other field.
impl PartialEq for HashedBatch {
    fn eq(&self, other: &Self) -> bool {
        self.batch.id == other.batch.id
    }
}

impl HashedBatch {
    /// Builds the batch at `index` of `lane`.
    pub fn new(lane: ValidatorIndex, index: u64, parent: Digest, transfers: TransferList) -> Self {
        let leaves: Arc<[Digest]> = transfers.iter().map(|t| hash_leaf(t.as_bytes())).collect();
        let keys = transfers
            .iter()
            .map(|transfer| transfer.compute_key())
            .collect();
        let digest = hash_parts(&[&encode(&("morrow/v1/batch", lane, index, parent, &leaves))]);
        let batch = Batch {
            id: BatchId {
                lane,
                index,
                digest,
            },
            parent,
            transfers,
        };
        Self {
            batch: Arc::new(batch),
            leaves,
            keys,
        }
    }

    /// Hashes `batch`, and returns `None` if its claimed digest is wrong.
    pub fn from_batch(batch: &Batch) -> Option<Self> {
        let hashed = Self::new(
            batch.id.lane,
            batch.id.index,
            batch.parent,
            batch.transfers.clone(),
        );
        (hashed.batch.id == batch.id).then_some(hashed)
    }
}

/// One Reed-Solomon shard of an encoded [`Batch`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fragment {
    /// The validator that owns the batch.
    pub lane: ValidatorIndex,
    /// The batch's index in its lane. It only tells the leader what to wait for.
    pub batch_index: u64,
    /// The Merkle root over all n shards.
    pub root: Digest,
    /// The number of shards that restore the batch, from f + 1 to the quorum.
    pub threshold: u16,
    /// The shard's index, which is also the validator that echoes it.
    pub index: ValidatorIndex,
    /// The Merkle path of the shard.
    pub path: Vec<Digest>,
    /// The shard.
    pub data: Vec<u8>,
}
