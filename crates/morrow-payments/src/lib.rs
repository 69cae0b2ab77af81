//! Pays each of an account's references at most once.
//!
//! The network orders an id at most once, but an id expires, so a reference may need several. Two
//! rules keep all but one of them out of the log:
//!
//! 1. Block time is divided into *slots*, and a reference has exactly one id in each slot. The id
//!    is derived from the key, so every process that holds the key computes the same one. It
//!    expires when its slot ends.
//! 2. An id is signed only after the log has shown that the reference's ids of all earlier slots
//!    expired without being ordered.
//!
//! The [`StateFile`] caches what the log has shown, and up to which block. An old copy of it therefore
//! makes a [`Payer`] read more of the log, and does not make it pay again. Each read of it is
//! verified, so neither does a damaged one.

mod account;
mod backlog;
mod conflict;
mod decimal;
mod decision;
mod engine;
mod file_payment;
mod file_rule;
mod id;
mod log;
mod lookup;
mod master_key;
mod payer;
mod payment;
mod payment_key;
mod policy;
mod readiness;
mod receipt_backfill;
mod reference;
mod rotation;
mod run;
mod sender;
#[cfg(test)]
mod simulation;
mod spelling;
mod state_file;
mod status;
mod store;
mod submissions;
mod timestamp;

pub use conflict::Conflict;
pub use decimal::{DecimalError, format_amount, parse_decimal_amount};
pub use decision::ReferenceState;
pub use engine::{GenerationStart, LostPayment, MIN_REFERENCE_WINDOW, Settlement};
pub use file_payment::{Chunk, FilePayment};
pub use id::create_tag_signature;
pub use log::{LogImport, LogSpan, UnindexedBlocks};
pub use master_key::{AccountName, InvalidAccountName, MasterKey};
pub use payer::{Payer, PayerConfig, StoredReceipts};
pub use payment::{FieldSet, Order, Origin, Payment};
pub use payment_key::{ExternalSigner, PaymentKey, ReadOnlySigner};
pub use policy::{PaymentPolicy, PolicyViolation};
pub use readiness::UnreadyCause;
pub use reference::{MAX_REFERENCE_BYTES, Reference, ReferenceError};
pub use rotation::Predecessor;
pub use state_file::{Omissions, StateFile, defer_suspension};
pub use status::{
    NextAction, PassedDeadline, PaymentStatus, ReferenceStatus, Refusal, UnknownResult,
};
pub use timestamp::{InvalidTimestamp, Timestamp};

/// Returns a regular expression that is compiled once.
macro_rules! get_regex {
    ($pattern:expr) => {{
        static REGEX: std::sync::LazyLock<regex::Regex> =
            std::sync::LazyLock::new(|| regex::Regex::new($pattern).expect("a valid pattern"));
        &*REGEX
    }};
}
use get_regex;
