//! The asynchronous gRPC client.

mod attempt_log;
mod block_stream;
mod client;
mod connector;
mod discovery;
mod documents;
mod driver;
mod endpoint;
mod endpoint_cache;
mod epoch_tracker;
mod expiry_queue;
mod filtered_channel;
mod follower;
mod generation_check;
mod headers;
mod hedge;
mod height_bound;
mod history_check;
mod history_queue;
mod id_clock;
mod key_check;
mod lag_probe;
mod listing;
mod log_search;
mod lookup;
mod membership;
mod resolver;
mod revocable_socket;
mod send_queue;
mod sender_history;
mod server_user;
mod stream;
mod stream_race;
mod submitter_group;
mod survey;
mod target;

use std::io;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

pub use attempt_log::AttemptRecord;
pub use client::{Client, ClientConfig};
pub use connector::{Connector, get_first_status};
pub use discovery::{LoadedNodeList, NodeDiscovery};
pub use driver::Snapshot;
pub use endpoint::encode_certificates;
pub use filtered_channel::FilteredChannel;
pub use follower::{FollowConfig, Follower};
pub use headers::is_recent;
pub use listing::TransferLister;
pub use lookup::Lookup;
use morrow_api::NodeListError;
use morrow_crypto::Digest;
use morrow_types::{FileError, Height, MemberId, Network, ValidatorIndex};
pub use sender_history::{SenderHistory, SenderIndexReader};
pub use survey::{NodeSurvey, claims_membership};

const CALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A failure of the client's configuration or of its connections.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ClientError {
    #[error(transparent)]
    NodeList(#[from] NodeListError),
    #[error("validator {0} is not in the node list, or is above the highest possible member id")]
    UnknownValidator(ValidatorIndex),
    #[error("cannot use node URL {url:?}: {reason}")]
    InvalidUrl { url: String, reason: String },
    #[error(transparent)]
    Credentials(#[from] FileError),
    #[error("{} has no PEM section {label}", path.display())]
    MissingPemSection { path: PathBuf, label: &'static str },
    #[error("{0} holds a private key but has mode {mode:o}; run `chmod 600 {0}`", path.display())]
    ExposedPrivateKey { path: PathBuf, mode: u32 },
    #[error(transparent)]
    Stopped(#[from] crate::StopCause),
    #[error(
        "too few nodes confirm that no generation has withdrawn an old block; to trust one node, list it alone"
    )]
    UnconfirmedGeneration,
    #[error(
        "too few nodes confirm that the group key is the current one; to trust one node, list it alone"
    )]
    UnconfirmedKey,
    #[error(
        "block {0} precedes a change of the group key or a recovery, and the nodes provide neither enough copies of its header nor the headers up to that change; to trust one node, list it alone"
    )]
    UnconfirmedHistory(Height),
    #[error(
        "a node has sent a block {0} that is not in the log: retired shares have certified it, or a recovery has abandoned it"
    )]
    ForgedHeader(Height),
    #[error(
        "the nodes report generation {0}, which is not the genesis file's, and prove no approval by the latest admins that this reader knows. Ask the network's admins; if they confirm that id, run `morrow genesis update --accept-generation ID`"
    )]
    UnprovenGeneration(Digest),
    #[error("request to {url} failed: {reason}")]
    Request { url: String, reason: String },
    #[error("cannot determine the current members: {0}")]
    UnknownEpoch(String),
    #[error(
        "{node_count} nodes are listed, but only a quorum of {quorum} members can confirm the current epoch"
    )]
    TooFewNodes { node_count: usize, quorum: usize },
    #[error("fewer than f + 1 members confirm the list of the sender's transfers")]
    UnconfirmedListing,
    #[error("the log has not reached that position by block {0}, the latest that a node has sent")]
    BeyondLog(Height),
    #[error(
        "the log has not reached that position by block {0}, but no quorum of the listed validators confirms that this block is the latest"
    )]
    UnconfirmedHeight(Height),
    #[error("the search needs block {0}, which no listed node provides")]
    HeaderUnavailable(Height),
    #[error("no validator provides block {height}; the last failure was at {url}: {reason}")]
    BlockUnavailable {
        height: Height,
        url: String,
        reason: String,
    },
}

/// Returns the wall clock in Unix milliseconds, for the creation time of an id.
pub fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// Waits for the response to a unary call, or describes its failure.
async fn await_response<T>(
    call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
) -> Result<T, String> {
    match tokio::time::timeout(CALL_TIMEOUT, call).await {
        Ok(Ok(response)) => Ok(response.into_inner()),
        Ok(Err(status)) => Err(describe_error(&status)),
        Err(_) => Err(format!("no response within {CALL_TIMEOUT:?}")),
    }
}

fn check_network_id(network_id: &[u8], expected: Digest) -> Result<(), String> {
    if network_id != expected.0 {
        return Err(format!(
            "the validator is not in network {expected}, which genesis defines"
        ));
    }
    Ok(())
}

/// Compares a validator's reported network id and index with the expected ones. That detects a
/// wrong address, but not a lie.
fn check_identity(
    (network_id, index): (&[u8], u32),
    (expected_network_id, expected_index): (Digest, Option<MemberId>),
) -> Result<(), String> {
    check_network_id(network_id, expected_network_id)?;
    if index == morrow_api::OBSERVER_INDEX {
        return Err(
            "the observer has no receipt, and only validators can confirm that none exists"
                .to_owned(),
        );
    }
    if let Some(expected_index) = expected_index
        && index != u32::from(expected_index.0)
    {
        return Err(format!(
            "the validator has index {index}, expected {expected_index}"
        ));
    }
    Ok(())
}

/// Compares the `generation` that a node reports, without proof, with that of `network`. Releases
/// before 0.5.0 report none, and are in generation 0.
pub fn check_generation_id(generation: &[u8], network: &Network) -> Result<(), String> {
    let actual = if generation.is_empty() {
        &network.id.0
    } else {
        generation
    };
    if actual == network.generation.0 {
        return Ok(());
    }
    Err(format!(
        "the node reports generation {:.64}, but the genesis file ends with generation {}",
        hex::encode(actual),
        network.generation
    ))
}

/// Describes a failure by its root cause. A validator chooses the text, so it is cut and escaped.
fn describe_error(error: &(dyn std::error::Error + 'static)) -> String {
    const MAX_CHARACTERS: usize = 300;
    let root = std::iter::successors(Some(error), |error| error.source())
        .last()
        .unwrap_or(error);
    let is_broken_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    let text = match root.downcast_ref::<tonic::Status>() {
        Some(status) => format!("{:?}: {}", status.code(), status.message()),
        // TLS 1.3 refuses a client's certificate only after the client has finished its handshake.
        None if root.downcast_ref().is_some_and(is_broken_pipe) => {
            "the validator closed the connection, as it does for an unlisted client certificate"
                .to_owned()
        }
        None => root.to_string(),
    };
    text.chars()
        .take(MAX_CHARACTERS)
        .flat_map(char::escape_debug)
        .collect()
}
