//! The contract between the validator and its storage: what is written, and what a start reads.
//!
//! The vote log and the data log are synced independently, so that a vote never waits for data.

use std::io::{self, Read};
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Certificate, CertifiedHeader, DurableBlock, Evidence, Handover, Height, Package,
    Proposal, SkipList, Subject, TransferKey, View,
};

/// An entry of the vote log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LogRecord {
    /// The validator votes only in views above this one; `None` marks lost state, and it casts no
    /// vote. The latest of these is never pruned. A new network's log holds `Some(View(0))`.
    VoteFloor(Option<View>),
    /// Records of views below this one are no longer needed. The highest of these is never pruned.
    PruneFloor(View),
    /// The validator's own consensus vote. Signing is deterministic, so the subject is enough.
    Vote(Subject),
    /// A proposal that the validator voted for or that is finalized.
    Proposal(Arc<Proposal>),
    /// A verified consensus certificate.
    Certificate(Arc<Certificate>),
    /// Releases up to 0.4.0 marked a recovery with it. It has no effect.
    LegacyRecovery,
    /// Releases up to 0.4.0 marked a copied log with it. Storage reads it as `VoteFloor(None)`.
    LegacyCopiedLog,
    /// The log belongs to this generation, and otherwise to the first. It is never pruned.
    Generation(LoggedGeneration),
    /// The validator casts no further consensus vote. The latest of these is never pruned.
    GenerationEnd(GenerationEnd),
    /// The accusations that list proposers on the skip list. The latest of these is never pruned.
    Listings(Arc<Vec<crate::Accusation>>),
    /// The member has approved a next generation with this `min_timestamp_ms`. It is never pruned.
    GenerationApproval(u64),
    /// See [`crate::ClockWitness::poll_stall_time`]. The latest of these is never pruned.
    StallTime(u64),
}

/// The generation of a vote log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoggedGeneration {
    /// See [`crate::Generation::compute_id`].
    pub id: Digest,
    /// See [`crate::TrustRow::min_timestamp_ms`]. A joiner's initial log has none.
    pub min_timestamp_ms: Option<u64>,
}

/// The state of a validator that is prepared for the next [`crate::Generation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenerationEnd {
    /// See [`crate::MemberReport::nonce`]. Storage clears it in a log that may be an outdated copy.
    pub nonce: Option<Digest>,
    /// The Unix time at which voting ended.
    pub prepared_ms: u64,
    /// The validator takes no higher block, and casts no stored vote for one.
    pub max_height: Height,
    /// The id of the generation that the operator has installed.
    pub accepted_generation: Option<Digest>,
}

impl GenerationEnd {
    /// Returns the latest one in a vote log.
    pub fn find_latest(log: &[LogRecord]) -> Option<Self> {
        log.iter().rev().find_map(|record| match record {
            LogRecord::GenerationEnd(end) => Some(*end),
            _ => None,
        })
    }
}

impl LogRecord {
    /// Returns the generation that `log` belongs to, unless that is the first.
    pub fn find_generation(log: &[Self]) -> Option<LoggedGeneration> {
        log.iter().find_map(|record| match record {
            Self::Generation(generation) => Some(*generation),
            _ => None,
        })
    }

    /// Returns the view that decides when the record can be pruned. Floors have none.
    pub fn get_view(&self) -> Option<View> {
        match self {
            Self::VoteFloor(_)
            | Self::PruneFloor(_)
            | Self::LegacyRecovery
            | Self::LegacyCopiedLog
            | Self::Generation(_)
            | Self::GenerationApproval(_)
            | Self::StallTime(_)
            | Self::GenerationEnd(_) => None,
            Self::Vote(subject) => subject.get_view(),
            Self::Listings(accusations) => accusations.iter().map(|it| it.view).max(),
            Self::Proposal(proposal) => Some(proposal.view),
            Self::Certificate(certificate) => certificate.subject.get_view(),
        }
    }
}

/// An entry of the data log.
#[derive(Clone, Debug)]
pub enum DataRecord {
    /// A verified batch. It must be restored until a stored block orders its index.
    Batch(Arc<Batch>),
    /// A durable block. Live blocks come in height order, and each batch that their parts name was
    /// written or restored before. Fetched blocks name no batch, come in any order, and replace a
    /// damaged copy.
    Block(Arc<DurableBlock>),
    /// A proof of misbehavior. The validator writes at most one per epoch, offender and offense.
    Evidence(Evidence),
    /// A step of a reconfiguration.
    Epoch(EpochRecord),
}

const PACKAGE_WITHOUT_SKIP_LIST_TAG: u8 = 0;
const HANDOVER_TAG: u8 = 1;
const PACKAGE_TAG: u8 = 2;

/// An entry of the epoch log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum EpochRecord {
    /// A verified package.
    Package(Arc<Package>) = PACKAGE_TAG,
    /// A verified handover. One that was fetched late follows those of later epochs.
    Handover(Arc<Handover>) = HANDOVER_TAG,
}

impl BorshDeserialize for EpochRecord {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            PACKAGE_TAG => Arc::deserialize_reader(reader).map(Self::Package),
            HANDOVER_TAG => Arc::deserialize_reader(reader).map(Self::Handover),
            PACKAGE_WITHOUT_SKIP_LIST_TAG => {
                let (configuration, cards_digest, approvals, readiness) =
                    BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self::Package(Arc::new(Package {
                    configuration,
                    cards_digest,
                    approvals,
                    readiness,
                    skip_list: SkipList::default(),
                })))
            }
            tag => Err(io::Error::other(format!("unknown epoch record tag {tag}"))),
        }
    }
}

impl EpochRecord {
    /// Returns the handovers in `records`, by ascending epoch.
    pub fn list_handovers(records: &[Self]) -> Vec<Arc<Handover>> {
        let mut handovers = Vec::from_iter(records.iter().filter_map(Self::get_handover).cloned());
        handovers.sort_by_key(|handover| handover.get_epoch());
        handovers.dedup_by_key(|handover| handover.get_epoch());
        handovers
    }

    /// Returns the handover, if the record is one.
    pub fn get_handover(&self) -> Option<&Arc<Handover>> {
        match self {
            Self::Handover(handover) => Some(handover),
            Self::Package(_) => None,
        }
    }
}

/// The sequencer's state after a durable block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    /// The block's header and certificate.
    pub certified: CertifiedHeader,
    /// Every lane's ordered index after the block, followed by the [`crate::ClockState`].
    pub lane_indexes: Vec<u64>,
}

/// The keys of one block of the duplicate window, in any order.
#[derive(Clone, Debug)]
pub struct WindowBlock {
    /// The block's height.
    pub height: Height,
    /// The block's timestamp.
    pub timestamp_ms: u64,
    /// Its [retention time](crate::ClockState::get_retention_time_ms).
    pub retention_time_ms: u64,
    /// The keys of its transfers.
    pub keys: Vec<TransferKey>,
}

/// What storage holds at a start. All of it is synced. The default is a missing data directory.
#[derive(Debug, Default)]
pub struct Restored {
    /// The vote log in write order. It holds no `VoteFloor` if it was missing or damaged.
    pub log: Vec<LogRecord>,
    /// The highest stored block.
    pub checkpoint: Option<Checkpoint>,
    /// The blocks from the checkpoint down to the first one that is older than its
    /// [`crate::Network::get_window_start_ms`], then the lower ones of its [`crate::EarlyRanges`].
    /// They end above the first block that is missing.
    pub window: Vec<WindowBlock>,
    /// Heights below the checkpoint that are neither stored intact nor pruned by retention.
    pub missing: Vec<RangeInclusive<Height>>,
    /// The last height of each missing range, with the digest that its stored successor names.
    pub required_digests: Vec<(Height, Digest)>,
    /// Batches whose index is above their lane's index in the checkpoint.
    pub batches: Vec<Arc<Batch>>,
    /// The highest view of the vote log when storage last lost batches, if it ever did.
    pub batch_loss_view: Option<View>,
    /// All stored evidence.
    pub evidence: Vec<Evidence>,
    /// The epoch log in write order.
    pub epochs: Vec<EpochRecord>,
}
