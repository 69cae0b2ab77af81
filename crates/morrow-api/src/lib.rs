//! The client API of a validator: the gRPC schema, its limits, conversions to and from
//! `morrow-types`, and the node list file.
//!
//! Conversions check shapes and lengths only. Proofs are verified by `morrow-client`.

mod answer;
#[cfg(feature = "grpc")]
mod batch;
#[cfg(feature = "grpc")]
mod block_receipts;
#[cfg(feature = "grpc")]
mod claim;
#[cfg(feature = "grpc")]
mod codec;
#[cfg(feature = "grpc")]
mod convert;
mod credit;
#[cfg(feature = "grpc")]
mod listing;
mod nodes;

use std::time::Duration;

pub use answer::{Answer, BusyReason, Inclusion};
#[cfg(feature = "grpc")]
pub use batch::encode_batch_response;
#[cfg(feature = "grpc")]
pub use block_receipts::{OrderedSubmission, decode_block_receipts, encode_block_receipts};
#[cfg(feature = "grpc")]
pub use claim::{Claim, ClaimSigner, Claimant, ExpiryKey, STATUS_NONCE_BYTES};
#[cfg(feature = "grpc")]
pub use codec::BoundedMessage;
#[cfg(feature = "grpc")]
pub use convert::{DecodeError, FULL_MESSAGE_BYTES, encode_results};
pub use credit::{CreditDivider, CreditStream};
pub use nodes::{
    ClientCredentials, ClientIdentity, NODES_FILE_NAME, NODES_FORMAT_VERSION, Node, NodeList,
    NodeListError, RecordAccess,
};

/// The generated messages, client and server of `proto/morrow/v1/morrow.proto`.
#[cfg(feature = "grpc")]
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod proto {
    tonic::include_proto!("morrow.v1");
}

/// The encoded `FileDescriptorSet` of the schema, for gRPC reflection.
#[cfg(feature = "grpc")]
pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("descriptor_set");

/// The longest encoded request.
pub const MAX_REQUEST_BYTES: usize = 1024 * 1024;
/// The longest encoded response.
pub const MAX_RESPONSE_BYTES: usize = 2 * 1024 * 1024;
/// The most submissions or receipts in one stream message.
pub const MAX_MESSAGE_ENTRIES: usize = 4096;
/// The most transfers in one `SubmitBatch` call.
pub const MAX_BATCH_TRANSFERS: usize = 1024;
/// The most siblings in a Merkle path, because positions have 32 bits.
pub const MAX_PATH_LENGTH: usize = 32;
/// How long `ListTransfers` waits for the first block of its range.
pub const MAX_LISTING_WAIT: Duration = Duration::from_secs(1);
/// The time between heartbeats on a submit stream.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// The `validator_index` in an observer's status. No validator has it.
pub const OBSERVER_INDEX: u32 = u32::MAX;
/// The trailer in which a node that lacks a requested block names the next height that it stores.
pub const NEXT_HEIGHT_KEY: &str = "morrow-next-height";
