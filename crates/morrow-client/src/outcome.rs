//! The verified result of a submission.

use std::fmt;

use morrow_api::BusyReason;
use morrow_types::Receipt;

/// How a submission ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The transfer is final and durable. The receipt is verified and has the submitted contents.
    Acknowledged(Receipt),
    /// The verified receipt of another transfer with the same sender and id. The submitted
    /// contents will never be ordered.
    Conflict(Receipt),
    /// The transfer is not in the log and never will be, according to f + 1 members or the
    /// trusted one. It is safe to pay again under a new id.
    Expired,
    /// The signature is invalid, as checked locally.
    Invalid,
    /// The transfer may or may not be ordered. Submit the same bytes again; a new id can pay twice.
    Unknown(UnknownCause),
}

/// The latest failure of a submission whose result is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnknownCause {
    /// No validator could be reached.
    Unreachable,
    /// The validators that were sent the transfer gave no acceptable answer.
    NoAnswer,
    /// A validator refused the transfer.
    Busy(BusyReason),
    /// A validator has deleted the blocks that could hold the transfer.
    Pruned,
    /// Fewer than f + 1 members have signed the expiry, or no quorum confirms who the members are.
    UnconfirmedExpiry,
    /// The client has stopped for a [`crate::StopCause`], and needs another genesis file.
    Stopped,
}

impl Outcome {
    /// Returns the lower-case name of the variant.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Acknowledged(_) => "acknowledged",
            Self::Conflict(_) => "conflict",
            Self::Expired => "expired",
            Self::Invalid => "invalid",
            Self::Unknown(_) => "unknown",
        }
    }
}

impl fmt::Display for UnknownCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Unreachable => "no validator could be reached",
            Self::NoAnswer => "no validator gave a verifiable answer",
            Self::Busy(reason) => return reason.fmt(formatter),
            Self::Pruned => "the validator has pruned the blocks that could hold the transfer",
            Self::Stopped => "the client has stopped, because it needs another genesis file",
            Self::UnconfirmedExpiry => "fewer than f + 1 members said that the transfer expired, or no quorum confirms the current members",
        })
    }
}
