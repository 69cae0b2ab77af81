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

/// A property that every run checks. `docs/internals/simulator.md` says when each one fails, and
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
#[allow(missing_docs)]
pub enum Check {
    Fork,
    Diverged,
    BrokenChain,
    ConflictingVotes,
    ForgottenVote,
    ConflictingCertificates,
    ForgedCertificate,
    NotDurable,
    InvalidDurabilityCertificate,
    StorageError,
    LostBlock,
    EarlyPruning,
    FalseWhole,
    FalseSafeToStop,
    TooFewHolders,
    UnpreparedHandover,
    EarlyErasure,
    DisclosedBlock,
    MissingKeyLink,
    WrongSeed,
    DifferentLeaders,
    HostileLeadership,
    PredictableLaneOrder,
    FiveViews,
    HonestLeaderFailed,
    HonestProposerListed,
    DifferentSkipLists,
    SkipListTooLong,
    Stall,
    PaymentsNotResumed,
    UnansweredTransfer,
    NotCaughtUp,
    ChangeNotActivated,
    OversizedMessage,
    LaneOverBudget,
    LaneStarved,
    HonestBatchRefused,
    HonestShardRefused,
    VoteQueued,
    ControlOverBudget,
    InvalidShareAccepted,
    HonestBlamed,
    NotAttributed,
    DifferentTraces,
    DuplicateTransfer,
    ForgedTransfer,
    IdOutOfRange,
    WrongBlockBody,
    EarlyExpiry,
    FalseExpiry,
    WrongAnswer,
    WrongOutcome,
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
