//! What a validator says about a transfer, before any of it is verified.

use std::fmt;

use morrow_crypto::Digest;
use morrow_types::{Receipt, Transfer};

/// A validator's result for a submission or a lookup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The transfer is final and durable.
    Receipt(Receipt),
    /// The receipt of another transfer with the same sender and id. Submissions only.
    Conflict(Receipt),
    /// The transfer is not in the log and never will be.
    Expired,
    /// The transfer is malformed or wrongly signed, with a description. Submissions only.
    Invalid(String),
    /// The request was not processed and can be retried.
    Busy(BusyReason),
    /// The blocks that could hold the transfer were deleted.
    Pruned,
    /// The transfer is in no durable block so far. Lookups only.
    NotYetKnown,
}

impl Answer {
    /// Returns `Receipt` if `receipt` has the contents of `submitted`, and `Conflict` otherwise.
    pub fn from_receipt(submitted: &Transfer, receipt: Receipt) -> Self {
        if receipt.transfer.to_ref().get_contents() == submitted.to_ref().get_contents() {
            return Self::Receipt(receipt);
        }
        Self::Conflict(receipt)
    }
}

/// Why a request was not processed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BusyReason {
    /// A queue is full.
    Overloaded,
    /// The validator is catching up, or lacks blocks that the answer depends on.
    Behind,
    /// The id's creation time is too far ahead of the validator's clock.
    TooEarly,
    /// Too many lookups.
    RateLimited,
    /// Block time has passed the deadline in the memo.
    PastDeadline,
}

impl fmt::Display for BusyReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Overloaded => "the validator is overloaded",
            Self::Behind => "the validator is catching up, or disks are too full for new transfers",
            Self::TooEarly => "the id's creation time is ahead of the validator's clock",
            Self::PastDeadline => "the validator says that the transfer's deadline has passed",
            Self::RateLimited => "the validator's lookup rate limit was reached",
        })
    }
}

/// A receipt without its block's header and certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inclusion {
    /// The transfer's position in the block, from 0.
    pub position: u32,
    /// The siblings from the transfer's leaf up to the Merkle root.
    pub path: Vec<Digest>,
    /// The ordered transfer, or `None` if it equals the submitted bytes.
    pub transfer: Option<Transfer>,
}
