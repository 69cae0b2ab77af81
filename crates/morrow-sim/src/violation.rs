//! The promises, the checks of each, and the failure of a check.

use serde::Serialize;

/// A promise of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
pub enum Promise {
    /// Honest validators never fork, and never sign conflicting votes.
    P1,
    /// A receipt means that a quorum has synced the block.
    P2,
    /// Each view has one seed and one leader.
    P3,
    /// After stabilization, blocks finalize within five views, and everyone is served.
    P4,
    /// Invalid shares are dropped, and only their senders are blamed.
    P5,
    /// One seed yields one trace.
    P6,
    /// Each transfer is valid, is ordered at most once and gets a true answer.
    P7,
}

/// A property that every run checks. Each variant says when it fails, and
/// `tests/checks.rs` compiles only if it names a weakening under which each one does.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Check {
    /// Two honest validators have different blocks at one height.
    Fork,
    /// An honest validator sequences another header than a quorum has certified.
    Diverged,
    /// A header does not extend the previous one.
    BrokenChain,
    /// An honest validator sends two votes that conflict, also across restarts.
    ConflictingVotes,
    /// An honest validator votes in a view whose votes a wipe has erased.
    ForgottenVote,
    /// Honest validators accept two certificates that conflict.
    ConflictingCertificates,
    /// An honest validator accepts a certificate that the group key did not sign.
    ForgedCertificate,
    /// At a block's first receipt, fewer honest disks than the quorum less the faulty validators would
    /// restore its batches, its proposal and its finalization after a power cut.
    NotDurable,
    /// A block is acknowledged without a valid certificate.
    InvalidDurabilityCertificate,
    /// Storage fails without an injected error.
    StorageError,
    /// No honest disk holds an acknowledged block.
    LostBlock,
    /// A validator prunes a block with fewer than `retention_ms / block_interval_ms` successors.
    EarlyPruning,
    /// A validator reports `is_whole`, and lacks a retained block that was acknowledged before its start,
    /// or over 130Δ plus two block intervals ago.
    FalseWhole,
    /// A validator reports `is_safe_to_stop`, and in that time at most a quorum ran with every block.
    FalseSafeToStop,
    /// A proposed, voted or certified batch is synced on fewer honest disks than the quorum less n / 15
    /// and the faulty validators. A validator that lost its disk is faulty until it is whole, and an
    /// expired ancestor is exempt.
    TooFewHolders,
    /// An epoch begins without an honest member that no quorum has skipped.
    UnpreparedHandover,
    /// A share is erased before a later epoch has a block.
    EarlyErasure,
    /// A departed member gets a block of a later epoch.
    DisclosedBlock,
    /// Genesis cannot verify a stored handover.
    MissingKeyLink,
    /// An accepted seed is not the one that the keys determine.
    WrongSeed,
    /// Two honest validators name different leaders of one view.
    DifferentLeaders,
    /// After stabilization, hostile validators propose a larger share of the blocks than they have among
    /// the proposers that may not be skipped. This sequential test gives a false alarm with probability
    /// 3e-10 per block.
    HostileLeadership,
    /// A block's lanes are not in the order that the seed of its own view gives.
    PredictableLaneOrder,
    /// Five consecutive views after stabilization have no finalization.
    FiveViews,
    /// A view that opens after stabilization has an honest leader and no finalization.
    /// `journal/simulated-machine.md` lists the excused views.
    HonestLeaderFailed,
    /// An honest validator accuses an honest proposer for a turn after stabilization.
    HonestProposerListed,
    /// After stabilization, two honest validators disagree about a proposer for 30Δ.
    DifferentSkipLists,
    /// An honest validator lists more than f proposers.
    SkipListTooLong,
    /// No block becomes durable for the stall limit, which is 600Δ plus ten block intervals.
    Stall,
    /// A new transfer takes over a minute after the last fault, or a later one expires.
    PaymentsNotResumed,
    /// A submission has no answer within the stall limit.
    UnansweredTransfer,
    /// A validator lacks a block or does not vote for the stall limit.
    NotCaughtUp,
    /// A due change does not begin within the stall limit.
    ChangeNotActivated,
    /// An honest validator sends a message above its channel's limit.
    OversizedMessage,
    /// A validator has stored or forwarded over four times the unordered batches that one owner may send,
    /// holds over 256 MiB, or has not expired a lane.
    LaneOverBudget,
    /// A validator holds more statements, tags, requests, shards, rounds or proposals than its limits allow.
    TableTooLarge,
    /// After stabilization, a transfer waits for 100Δ and ten blocks in a lane whose whole backlog fits
    /// its base window.
    LaneStarved,
    /// After stabilization, a validator that is caught up does not admit an honest owner's batch. About
    /// four receivers of each batch are checked.
    HonestBatchRefused,
    /// Like [`Self::HonestBatchRefused`], for the shard that the validator must forward.
    HonestShardRefused,
    /// A vote waits more than Δ behind its sender's other control messages.
    VoteQueued,
    /// Between two samples, a validator's control messages take over half of its link. That limit is at
    /// least 1 MB/s and at most 64 MiB/s.
    ControlOverBudget,
    /// An honest validator counts an invalid share as verified.
    InvalidShareAccepted,
    /// An honest validator is blamed.
    HonestBlamed,
    /// A validator that sends invalid shares in five stable views is not blamed.
    NotAttributed,
    /// Two runs of one seed have different hashes. A sweep runs every 101st seed twice.
    DifferentTraces,
    /// The log holds a transfer twice.
    DuplicateTransfer,
    /// The log holds a transfer with an invalid signature.
    ForgedTransfer,
    /// The log holds a transfer outside its lifetime.
    IdOutOfRange,
    /// A block does not match its header.
    WrongBlockBody,
    /// An honest validator answers `expired` for an id that is within its lifetime in true time, beyond
    /// the margin for clocks.
    EarlyExpiry,
    /// A transfer is called expired, and the log holds it.
    FalseExpiry,
    /// An honest validator's answer contradicts the log.
    WrongAnswer,
    /// A client's outcome contradicts the log.
    WrongOutcome,
    /// A submission is answered twice.
    SecondAnswer,
}

impl Check {
    /// Returns the promise that a failure of the check breaks.
    pub fn get_promise(self) -> Promise {
        match self {
            Self::Fork
            | Self::Diverged
            | Self::BrokenChain
            | Self::ConflictingVotes
            | Self::ForgottenVote
            | Self::ConflictingCertificates
            | Self::ForgedCertificate => Promise::P1,
            Self::NotDurable
            | Self::InvalidDurabilityCertificate
            | Self::StorageError
            | Self::LostBlock
            | Self::EarlyPruning
            | Self::FalseWhole
            | Self::FalseSafeToStop
            | Self::UnpreparedHandover
            | Self::EarlyErasure
            | Self::DisclosedBlock
            | Self::MissingKeyLink
            | Self::TooFewHolders => Promise::P2,
            Self::WrongSeed
            | Self::DifferentLeaders
            | Self::HostileLeadership
            | Self::PredictableLaneOrder => Promise::P3,
            Self::FiveViews
            | Self::HonestLeaderFailed
            | Self::HonestProposerListed
            | Self::DifferentSkipLists
            | Self::SkipListTooLong
            | Self::Stall
            | Self::PaymentsNotResumed
            | Self::UnansweredTransfer
            | Self::NotCaughtUp
            | Self::ChangeNotActivated
            | Self::OversizedMessage
            | Self::LaneOverBudget
            | Self::TableTooLarge
            | Self::LaneStarved
            | Self::HonestBatchRefused
            | Self::HonestShardRefused
            | Self::VoteQueued
            | Self::ControlOverBudget => Promise::P4,
            Self::InvalidShareAccepted | Self::HonestBlamed | Self::NotAttributed => Promise::P5,
            Self::DifferentTraces => Promise::P6,
            Self::DuplicateTransfer
            | Self::ForgedTransfer
            | Self::IdOutOfRange
            | Self::WrongBlockBody
            | Self::EarlyExpiry
            | Self::FalseExpiry
            | Self::WrongAnswer
            | Self::WrongOutcome
            | Self::SecondAnswer => Promise::P7,
        }
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The check that failed.
    pub check: Check,
    /// The latest epoch that had begun at any validator.
    pub epoch: u64,
    /// The virtual time of the failure.
    pub time_ms: f64,
    /// What was observed.
    pub message: String,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self {
            promise,
            check,
            time_ms,
            message,
            ..
        } = self;
        write!(
            formatter,
            "{promise} {check} at {:.4} s: {message}",
            time_ms / 1_000.0
        )
    }
}
