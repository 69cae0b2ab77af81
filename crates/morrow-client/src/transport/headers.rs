//! Fetches verified block headers, which are the only trusted source of time.

use std::time::Duration;

use futures::stream::{FuturesUnordered, Stream, StreamExt};
use morrow_api::proto::StreamBlocksRequest;
use morrow_crypto::CertificateVerifier;
use morrow_types::{BlockChunk, ClockState, Height, LogHeader, Network, hash_lane_indexes};
use tokio::time::{sleep, timeout};

use super::{Client, ClientError, Connector, describe_error, get_unix_ms};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of validators that have been asked doubles after each such delay.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

/// A verified header, and how far its timestamp is behind the validators' wall clocks.
#[derive(Clone, Copy)]
pub struct BlockTime {
    /// The certified header.
    pub header: LogHeader,
    /// From the clock state, which the header covers.
    pub lag_ms: i64,
}

impl Client {
    /// Returns a recent block. An old one costs time and never safety, because its ids have expired.
    pub async fn fetch_latest_block_time(&self) -> Result<BlockTime, ClientError> {
        let network = self.get_network();
        let max_age_ms =
            2 * network.parameters.block_interval_ms + 10 * network.parameters.delay_bound_ms;
        let mut answers = ask_validators(self, None);
        let (mut blocks, mut first_error) = (Vec::new(), None);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(block) if block.header.timestamp_ms.abs_diff(get_unix_ms()) <= max_age_ms => {
                    return Ok(block);
                }
                Ok(block) => blocks.push(block),
                Err(error) => first_error = first_error.or(Some(error)),
            }
            if blocks.len() >= network.get_honest_threshold() {
                break;
            }
        }
        let latest = blocks.into_iter().max_by_key(|block| block.header.height);
        latest.ok_or_else(|| first_error.expect("a client has a validator"))
    }

    /// Returns the block at `height` from the first validator that has it.
    pub async fn fetch_block_time(&self, height: Height) -> Option<BlockTime> {
        let answers = ask_validators(self, Some(height));
        answers
            .filter_map(|answer| std::future::ready(answer.ok()))
            .next()
            .await
    }
}

/// Asks for the block at `height`, or else the latest, starting with the preferred validator.
fn ask_validators(
    client: &Client,
    height: Option<Height>,
) -> impl Stream<Item = Result<BlockTime, ClientError>> + Unpin {
    let requests = FuturesUnordered::new();
    for (connector, number) in client.get_connectors().zip(1u32..) {
        let request = async move {
            let height = match height {
                Some(height) => height,
                None => Height(connector.get_status().await?.durable_height.max(1)),
            };
            request_block_time(
                connector,
                client.get_network(),
                client.get_verifier(),
                height,
            )
            .await
        };
        requests.push(async move {
            sleep(HEDGE_DELAY * number.ilog2()).await;
            let answer = timeout(REQUEST_TIMEOUT, request).await;
            answer.map_err(|_| {
                create_error(connector, format!("no header within {REQUEST_TIMEOUT:?}"))
            })?
        });
    }
    requests
}

/// Requests the block at `height` from one validator, and verifies the header of its first chunk.
pub(super) async fn request_first_chunk(
    connector: &Connector,
    network: &Network,
    verifier: &dyn CertificateVerifier,
    height: Height,
) -> Result<BlockChunk, ClientError> {
    let request = StreamBlocksRequest {
        from_height: height.0,
        to_height: Some(height.0),
    };
    let read_first_chunk = async {
        let response = connector.open_channel().stream_blocks(request).await?;
        response.into_inner().message().await
    };
    let message = (read_first_chunk.await)
        .map_err(|status| create_error(connector, describe_error(&status)))?
        .ok_or_else(|| create_error(connector, "the block stream is empty"))?;
    let chunk = BlockChunk::try_from(message).map_err(|error| create_error(connector, error))?;
    (chunk.certified.verify(network, verifier)).map_err(|error| create_error(connector, error))?;
    Ok(chunk)
}

/// Also verifies the lane indexes, which hold the clock state.
async fn request_block_time(
    connector: &Connector,
    network: &Network,
    verifier: &dyn CertificateVerifier,
    height: Height,
) -> Result<BlockTime, ClientError> {
    let chunk = request_first_chunk(connector, network, verifier, height).await?;
    let header = chunk.certified.header;
    if header.height != height || header.lanes_digest != hash_lane_indexes(&chunk.lane_indexes) {
        return Err(create_error(
            connector,
            format!("wrong header for block {height}"),
        ));
    }
    Ok(BlockTime {
        header,
        lag_ms: ClockState::decode(network, &chunk.lane_indexes).lag_ms,
    })
}

fn create_error(connector: &Connector, reason: impl ToString) -> ClientError {
    ClientError::Request {
        url: connector.get_url().to_owned(),
        reason: reason.to_string(),
    }
}
