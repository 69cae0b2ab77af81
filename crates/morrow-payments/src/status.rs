//! The results of an order, and their causes.
//!
//! A cause's text states the fact, and any step of the state file's operator. What the sender of the
//! order can do is a [`NextAction`], which each interface words in its own terms.

use std::sync::Arc;

use morrow_client::UnknownCause;
use morrow_crypto::{Digest, PublicKey};
use morrow_types::TransferId;
use serde::Serialize;

use crate::{FieldSet, PolicyViolation, Reference, Settlement, Timestamp};

/// What is known about an order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
    /// The reference is paid, with the order's contents.
    Paid {
        /// The one transfer that paid it.
        settlement: Settlement,
        /// Whether that was known without sending anything.
        is_recorded: bool,
    },
    /// This order was not paid, because it conflicts with an earlier one.
    Refused(Refusal),
    /// The reference is new, and this order was not sent.
    Invalid(PolicyViolation),
    /// The reference is unpaid so far, and no block can order a transfer with this order's deadline.
    Rejected(PassedDeadline),
    /// The order may or may not be paid. Repeating it is safe.
    Unknown {
        /// The latest id that the state file has for it.
        id: Option<TransferId>,
        /// Why it has no result.
        cause: Arc<UnknownResult>,
    },
}

/// A deadline that verified block time has passed. The message continues "reference R".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "was not paid by its deadline {0}. That is final for every request with this deadline, but one with a later deadline or none can still pay the reference"
)]
pub struct PassedDeadline(pub Timestamp);

/// What the sender of an order can do about its status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NextAction {
    /// Submit the same order again.
    Retry,
    /// Set [`crate::Order::is_repeat_allowed`] if the order is a further payment.
    ConfirmRepeat,
}

/// The earlier order that an order conflicts with. Each message continues "reference R".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error(
        "is already paid, at sequence {}, with other contents ({fields}). Do not pay it again under another reference",
        settlement.sequence
    )]
    PaidWithOtherContents {
        settlement: Settlement,
        fields: FieldSet,
    },
    #[error(
        "was submitted with other contents ({0}), and that attempt may still be paid. Submit the original contents to finish it"
    )]
    PendingWithOtherContents(FieldSet),
    #[error(
        "has an attempt with other contents ({0}), and too few members answer to show whether it is paid"
    )]
    UnresolvedAttempt(FieldSet),
    #[error(
        "may be the payment with id {}, whose spelling release 0.2.0 did not record. Find that payment's reference in your records, and pass it to `morrow reconcile --assume-paid`. Do not pay it under a new reference",
        .0.id
    )]
    UnknownSpelling(Settlement),
    #[error("is another spelling of the earlier reference {}", describe_reference(.0))]
    OtherSpelling(Option<Reference>),
    #[error("is another spelling of the earlier reference {}, which a reference window may forget. A request can have another spelling only if it was created at most five minutes after that payment, and a file with a reference window never can", describe_reference(.0))]
    ForbiddenSpelling(Option<Reference>),
    #[error(
        "may have been paid before the reference window, so it needs a creation time of at least {0}. Search your ledger for an older payment, and never change its time"
    )]
    OutsideWindow(Timestamp),
    #[error(
        "was used at {0}, which is too far from its creation time, so that may be another payment. A new use of the reference is paid once the reference window has forgotten that one. For an older use, search your ledger"
    )]
    ReusedReference(Timestamp),
    #[error("was paid on network {0}, and a key pays a reference once")]
    PaidOnOtherNetwork(Digest),
    #[error(
        "was sent to network {0} with an unknown result. Run `morrow reconcile` for that network first"
    )]
    UnknownOnOtherNetwork(Digest),
    #[error(
        "has the contents of an interrupted payment without a reference, which `morrow submit --id {0}` finishes"
    )]
    Interrupted(TransferId),
    #[error(
        "was already paid by {paid}, before the file's creation time. If that is this row's payment, pass the time at which the file was first made. Otherwise give the row a new reference"
    )]
    PaidBeforeFile {
        settlement: Settlement,
        paid: Timestamp,
    },
    #[error(
        "is already paid, and an earlier release did not record whether that was before the file's creation time. If that is this row's payment, pass a creation time of at most {earliest}. Otherwise give the row a new reference"
    )]
    PaidAtUnknownTime {
        settlement: Settlement,
        earliest: Timestamp,
    },
    #[error(
        "may be the earlier payment {} (id {id}), which has the same receiver, amount and currency, is not in the file, and is not older than the file",
        describe_reference(reference)
    )]
    EqualPayment {
        reference: Option<Reference>,
        id: TransferId,
    },
    #[error(
        "may be the payment {} of the unfinished file that was created at {created}. Finish that file with that creation time, or give it up with `morrow reconcile --abandon-file {created}`",
        describe_reference(reference)
    )]
    UnfinishedFile {
        reference: Option<Reference>,
        created: Timestamp,
    },
}

fn describe_reference(reference: &Option<Reference>) -> String {
    (reference.as_ref()).map_or(
        "that another state file paid".to_owned(),
        Reference::to_string,
    )
}

/// Whether the reference of a refused order is paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ReferenceStatus {
    /// An earlier order has paid it.
    Paid,
    /// An earlier order was sent, and has no result yet.
    Pending,
    /// An earlier order may have paid it.
    Unknown,
}

impl Refusal {
    /// Returns the cause's name in JSON, and whether the reference is paid.
    pub fn classify_cause(&self) -> (&'static str, ReferenceStatus) {
        use ReferenceStatus::{Paid, Pending, Unknown};
        match self {
            Self::PaidWithOtherContents { .. } => ("other_contents", Paid),
            Self::PendingWithOtherContents(_) => ("other_contents", Pending),
            Self::UnresolvedAttempt(_) => ("other_contents", Unknown),
            Self::UnknownSpelling(_) => ("unknown_spelling", Unknown),
            Self::OtherSpelling(_) | Self::ForbiddenSpelling(_) => ("other_spelling", Unknown),
            Self::OutsideWindow(_) | Self::ReusedReference(_) => ("outside_window", Unknown),
            Self::PaidOnOtherNetwork(_) => ("other_network", Paid),
            Self::UnknownOnOtherNetwork(_) => ("other_network", Unknown),
            Self::Interrupted(_) => ("interrupted_payment", Unknown),
            Self::PaidBeforeFile { .. } | Self::PaidAtUnknownTime { .. } => {
                ("paid_before_file", Paid)
            }
            Self::EqualPayment { .. } => ("equal_payment", Unknown),
            Self::UnfinishedFile { .. } => ("unfinished_file", Unknown),
        }
    }

    /// Returns the payment on this network that is, or may be, that of the reference.
    pub fn get_settlement(&self) -> Option<Settlement> {
        match *self {
            Self::PaidWithOtherContents { settlement, .. }
            | Self::UnknownSpelling(settlement)
            | Self::PaidBeforeFile { settlement, .. }
            | Self::PaidAtUnknownTime { settlement, .. } => Some(settlement),
            _ => None,
        }
    }

    /// Returns the fields in which the order is known to differ from the earlier one.
    pub fn get_differing_fields(&self) -> FieldSet {
        match *self {
            Self::PaidWithOtherContents { fields, .. }
            | Self::PendingWithOtherContents(fields)
            | Self::UnresolvedAttempt(fields) => fields,
            _ => FieldSet::default(),
        }
    }

    /// Returns what can get this very order paid.
    pub fn get_next_action(&self) -> Option<NextAction> {
        match self {
            Self::UnresolvedAttempt(_) => Some(NextAction::Retry),
            Self::OtherSpelling(_) | Self::Interrupted(_) | Self::EqualPayment { .. } => {
                Some(NextAction::ConfirmRepeat)
            }
            _ => None,
        }
    }
}

/// Why an order has no result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum UnknownResult {
    #[error("{0}")]
    Submission(UnknownCause),
    #[error("it was not ordered in {0} attempts")]
    TooManyAttempts(usize),
    /// The state file could not read the log in time.
    #[error("{0}")]
    LogUnavailable(String),
    /// The state file pays nothing until its operator acts.
    #[error("{0}")]
    Blocked(String),
    #[error("an attempt with other contents has no result yet, and {0}")]
    ConflictingAttempt(String),
    #[error(
        "{cause}. Run `morrow reconcile` with the --archive or the --receipt of id {id}, or with --assume-unpaid if your ledger lacks that id"
    )]
    SkippedAttempt { id: TransferId, cause: UnknownCause },
    #[error(
        "id {0} was signed with a clock that was ahead, and can be ordered when its time comes. Submit it again then, or run `morrow reconcile` with --assume-unpaid if you trust every validator to have discarded it"
    )]
    EarlyId(TransferId),
    #[error(
        "its id {id} from before the generation can be ordered until {end}, so it gets no other id before then"
    )]
    WithdrawnId { id: TransferId, end: Timestamp },
    #[error(
        "the file's creation time {created} is after the latest block's time {latest}, so nothing was submitted. Check that time and its time zone"
    )]
    FileAfterLatestBlock {
        created: Timestamp,
        latest: Timestamp,
    },
    #[error(
        "its creation time {created} is far after the latest block's time {latest}, so this request sent nothing"
    )]
    RequestAfterLatestBlock {
        created: Timestamp,
        latest: Timestamp,
    },
    #[error(
        "the key has been replaced at {0}, so only its successor can pay a reference or show that it is unpaid"
    )]
    KeyRetired(Timestamp),
    #[error(
        "the predecessor {predecessor} pays until block time {cutover}, and this key not before then"
    )]
    BeforeCutover {
        predecessor: PublicKey,
        cutover: Timestamp,
    },
    #[error(
        "the cutover of the predecessor {predecessor} was announced only after it had passed. An outdated copy of that key may have signed ids that last until block time {end}, so this key pays from then on"
    )]
    LateAnnouncement {
        predecessor: PublicKey,
        end: Timestamp,
    },
    #[error(
        "the predecessor {0} has an attempt with an unknown result. Resolve it with `morrow reconcile` for that key"
    )]
    PredecessorAttempt(PublicKey),
    #[error(
        "this run has not sent it, because another state file of the key may have sent a file before {0}"
    )]
    OtherFile(Timestamp),
    #[error("this run has not sent it, because the signer has failed: {0}")]
    SignerFailed(String),
    #[error("this request has not paid it, because {0} earlier payments have no result yet")]
    AttemptLimit(usize),
}

impl UnknownResult {
    /// Returns `None` if a retry alone would have the same result.
    pub fn get_next_action(&self) -> Option<NextAction> {
        match self {
            Self::Submission(_)
            | Self::TooManyAttempts(_)
            | Self::LogUnavailable(_)
            | Self::BeforeCutover { .. }
            | Self::LateAnnouncement { .. }
            | Self::WithdrawnId { .. }
            | Self::RequestAfterLatestBlock { .. }
            | Self::OtherFile(_)
            | Self::SignerFailed(_)
            | Self::AttemptLimit(_)
            | Self::ConflictingAttempt(_) => Some(NextAction::Retry),
            Self::Blocked(_)
            | Self::SkippedAttempt { .. }
            | Self::EarlyId(_)
            | Self::KeyRetired(_)
            | Self::PredecessorAttempt(_)
            | Self::FileAfterLatestBlock { .. } => None,
        }
    }
}
