//! One source's stream of chunks, and the ways in which it fails.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{BoxStream, Stream, StreamExt, TryStreamExt};
use morrow_api::proto;
use morrow_types::BlockChunk;
use tokio::time::{Instant, timeout};
use tonic::{Code, Status};

use super::connector::NodeKey;
use super::epoch_tracker::EpochTracker;
use super::{Connector, describe_error};
use crate::{ChainVerifier, VerifiedBlock};

const OPEN_TIMEOUT: Duration = Duration::from_secs(5);

type Message = Result<BlockChunk, Failure>;

/// Why a stream was abandoned.
pub enum Failure {
    /// It is open and delivers too slowly, or the block does not exist yet.
    Stalled,
    /// It could not be opened or it broke.
    Unavailable(String),
    /// The validator has pruned the block or sent a false one. Asking it again would not help.
    Refused(String),
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        match status.code() {
            Code::OutOfRange | Code::InvalidArgument => Self::Refused(describe_error(&status)),
            _ => Self::Unavailable(describe_error(&status)),
        }
    }
}

/// The failures since the latest block.
#[derive(Default)]
pub struct FailureHistory {
    logged_urls: BTreeSet<String>,
    /// The nodes that have failed since the latest stall or pause.
    pub failed_in_round: BTreeSet<NodeKey>,
    /// The nodes that have refused the block.
    pub refused_by: BTreeSet<NodeKey>,
    /// The URL and the reason of the latest failure other than a stall.
    pub last_error: (String, String),
    pub unavailable_since: Option<Instant>,
}

impl FailureHistory {
    pub fn record_failure(&mut self, connector: &Connector, failure: Failure) {
        let url = connector.get_url().to_owned();
        if matches!(failure, Failure::Refused(_)) {
            self.refused_by.insert(connector.get_node_key());
        }
        let (Failure::Unavailable(reason) | Failure::Refused(reason)) = failure else {
            tracing::debug!(url, "block stream stalled");
            self.unavailable_since = None;
            self.failed_in_round.clear();
            return;
        };
        self.failed_in_round.insert(connector.get_node_key());
        if self.logged_urls.insert(url.clone()) {
            tracing::warn!(url, reason, "block stream failed");
        }
        self.unavailable_since.get_or_insert_with(Instant::now);
        self.last_error = (url, reason);
    }
}

/// Returns once the source has accepted `request`, on a new connection.
pub async fn request_blocks(
    connector: Connector,
    epochs: Arc<EpochTracker>,
    request: proto::StreamBlocksRequest,
) -> Result<impl Stream<Item = Message>, Failure> {
    let response = timeout(
        OPEN_TIMEOUT,
        connector.open_channel().stream_blocks(request),
    )
    .await;
    let response = response
        .map_err(|_| Failure::Unavailable(format!("no response within {OPEN_TIMEOUT:?}")))?;
    let messages = response?.into_inner().map_err(Failure::from);
    let connector = Arc::new(connector);
    Ok(messages.and_then(move |it| decode_chunk(connector.clone(), epochs.clone(), it)))
}

/// Runs inside the stream, so that a cancelled read loses no chunk while its key is fetched.
async fn decode_chunk(
    connector: Arc<Connector>,
    epochs: Arc<EpochTracker>,
    message: proto::BlockChunk,
) -> Message {
    let chunk =
        BlockChunk::try_from(message).map_err(|error| Failure::Refused(error.to_string()))?;
    let result = epochs
        .fetch_missing_keys(&connector, &chunk.certified)
        .await;
    result.map_err(|error| Failure::Unavailable(error.to_string()))?;
    Ok(chunk)
}

pub struct BlockStream {
    pub connector: Connector,
    /// Holds this source's part of the next block, which only the whole block can verify.
    pub chain: ChainVerifier,
    /// The bytes of transfers since the reader last reset it.
    pub byte_count: usize,
    /// The time of the latest chunk, or else of the request.
    pub active_at: Instant,
    /// Whether the source may not even have accepted the request.
    pub is_opening: bool,
    messages: BoxStream<'static, Message>,
}

impl BlockStream {
    pub fn new(
        connector: Connector,
        chain: &ChainVerifier,
        messages: impl Stream<Item = Message> + Send + 'static,
    ) -> Self {
        Self {
            connector,
            chain: chain.create_sibling(),
            byte_count: 0,
            is_opening: false,
            active_at: Instant::now(),
            messages: messages.boxed(),
        }
    }

    /// Returns the block that the next chunk completes, if any. Cancelling it loses nothing.
    pub async fn receive_chunk(&mut self) -> Result<Option<VerifiedBlock>, Failure> {
        let chunk = (self.messages.try_next().await?)
            .ok_or_else(|| Failure::Unavailable("the validator ended the stream".to_owned()))?;
        self.byte_count += chunk.transfers.as_bytes().len();
        (self.active_at, self.is_opening) = (Instant::now(), false);
        (self.chain.handle_chunk(chunk)).map_err(|error| Failure::Refused(error.to_string()))
    }
}

#[test]
fn refusal_does_not_count_for_another_member_with_the_same_url() {
    let [hostile, honest] = [0, 1].map(|id| {
        let mut connector = Connector::new("http://127.0.0.1:1", None).unwrap();
        connector.listed_member = Some(morrow_types::MemberId(id));
        connector
    });
    let mut failures = FailureHistory::default();
    failures.record_failure(&hostile, Failure::Refused(String::new()));
    assert!(failures.refused_by.contains(&hostile.get_node_key()));
    assert!(!failures.refused_by.contains(&honest.get_node_key()));
}
