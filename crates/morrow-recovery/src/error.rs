//! The reasons why a step of a recovery is refused.

use std::ops::RangeInclusive;

use morrow_crypto::Digest;
use morrow_storage::{ArchiveError, StorageError};
use morrow_types::{GenerationError, Height, MemberId};

/// A reason why a step of a recovery is refused. Each interface adds its own advice.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum RecoveryError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("cannot archive the abandoned blocks: {0}")]
    Archive(#[from] ArchiveError),
    #[error(transparent)]
    Generation(#[from] GenerationError),
    #[error("the data directory belongs to generation {0}, so the genesis file is outdated")]
    UnknownGeneration(Digest),
    #[error("the genesis file lacks the document of its generation {0}")]
    MissingDocument(Digest),
    #[error("{count} members have a valid report, expected at least {quorum}")]
    TooFewReports { count: usize, quorum: usize },
    #[error("no valid report ends at height {0}")]
    UnreportedHeight(Height),
    #[error(
        "the reports prove blocks up to height {durable_height}, but have too many votes up to height {voted_height} to exclude receipts there"
    )]
    UncertifiedBlocks {
        durable_height: Height,
        voted_height: Height,
    },
    #[error(
        "the generation's approvals are by other admin keys than the kept block's, so its proposer may have invented them; if a later change has replaced those keys, pass its configuration.json from a member that you trust as --configuration"
    )]
    UnknownAdmins,
    #[error("the vote log is not prepared for a recovery")]
    NotPrepared,
    #[error("the generation does not list this member's current report")]
    UnlistedReport,
    #[error(
        "the generation keeps height {kept_height}, but this validator has stored or voted for blocks up to height {voted_height}"
    )]
    LaterBlocks {
        kept_height: Height,
        voted_height: Height,
    },
    #[error(
        "the genesis file ends with a generation that keeps height {kept_height}, but this validator has stored or voted for other blocks up to height {voted_height}, which may have receipts; to keep them, restore the previous genesis file. To give them up, pass --abandon-up-to {voted_height} to `morrow recover install`, or to `morrow recover prepare` for a further generation"
    )]
    UnacceptedGeneration {
        kept_height: Height,
        voted_height: Height,
    },
    #[error(
        "the data directory belongs to a generation that the genesis file lacks, and has stored or voted for its blocks up to height {0}, which may have receipts; to keep them, restore that generation's genesis file and start a further generation from it. To give them up, run `morrow recover install --abandon-up-to {0}`"
    )]
    SiblingBlocks(Height),
    #[error(
        "the log has forked: this validator has another block at height {kept_height} than the generation keeps"
    )]
    OtherBlock { kept_height: Height },
    #[error("the generation keeps height {kept_height}, but this validator lacks that block")]
    MissingBlocks { kept_height: Height },
    #[error("this validator lacks the kept blocks from height {} to {}", .0.start(), .0.end())]
    MissingHistory(RangeInclusive<Height>),
    #[error(
        "the generation returns to a group key that an earlier generation has replaced, and that may be stolen"
    )]
    ReplacedKey,
    #[error("the generation brings back member {0} with a key that a later change has removed")]
    RemovedMember(MemberId),
    #[error(
        "the generation's members precede the certified change into epoch {0}, which may have removed some of them"
    )]
    UnknownChange(u64),
    #[error("this validator has no block to abandon up to height {0}")]
    NothingToAbandon(Height),
    #[error(
        "transfers from before this member's `prepare` can still be ordered, which could pay a reference twice; run this again in {remaining_seconds} s"
    )]
    UnexpiredIds { remaining_seconds: u64 },
    #[error(
        "the generation's min_timestamp_ms is {value}, expected {min_ms} to {max_ms}; check the clocks"
    )]
    ImplausibleTime {
        value: u64,
        min_ms: u64,
        max_ms: u64,
    },
    #[error(
        "this member has approved another generation that resumes {lead_ms} ms later, with which any node could stop the readers of this one"
    )]
    LaterApproval { lead_ms: u64 },
    #[error(
        "the generation's configuration is neither that of the kept block nor that of this member's share"
    )]
    UnknownConfiguration,
    #[error("the generation's kept_segments do not match this validator's blocks")]
    WrongSegments,
    #[error(
        "no report has the time of block {0}, the first after a recovery of release 0.4.x, so the receipts that it has abandoned would stay valid"
    )]
    UnboundedSegment(Height),
    #[error("the generation installs the sender index {0}, which nothing certifies")]
    UnconfirmedSenderIndex(Digest),
    #[error("the generation does not list the sender index {0}")]
    UnlistedSenderIndex(Digest),
}
