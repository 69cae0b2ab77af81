//! The client of a Morrow network. It trusts genesis and no single validator.
//!
//! [`Client`] submits transfers, looks up receipts and follows the log over gRPC. Its decisions are
//! made by [`Submitter`], [`ChainVerifier`] and [`TrustState`], which have no socket or clock, so that the simulator
//! runs the same code. Without the default feature `transport`, only those are built.

mod block_json;
mod chain;
mod outcome;
mod receipt_file;
mod receipt_verifier;
mod submitter;
#[cfg(feature = "transport")]
mod transport;
mod trust;

pub use chain::{ChainError, ChainVerifier, VerifiedBlock};
pub use morrow_api::{
    Answer, BusyReason, CreditDivider, CreditStream, Inclusion, Node, NodeList, OBSERVER_INDEX,
};
pub use outcome::{Outcome, UnknownCause};
pub use receipt_file::{RECEIPT_FORMAT_VERSION, ReceiptFile, ReceiptFileError};
pub use receipt_verifier::ReceiptVerifier;
pub use submitter::{Input, Output, Statistics, Submitter, SubmitterConfig};
#[cfg(feature = "transport")]
pub use transport::{
    AttemptRecord, Client, ClientConfig, ClientError, Connector, FilteredChannel, FollowConfig,
    Follower, LoadedNodeList, Lookup, NodeDiscovery, NodeSurvey, SenderHistory, SenderIndexReader,
    Snapshot, TransferLister, check_generation_id, claims_membership, encode_certificates,
    get_first_status, get_unix_ms, is_recent,
};
pub use trust::{StopCause, TrustState, VerifiedEpoch, check_recoveries};
