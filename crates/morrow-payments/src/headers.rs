//! Fetches verified block headers, which are the only source of time for ids.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use morrow_api::proto::StreamBlocksRequest;
use morrow_client::{Client, Connector, get_unix_ms};
use morrow_types::{BlockChunk, ClockState, Height, LogHeader, hash_lane_indexes};
use tokio::time::{sleep, timeout};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The number of validators that have been asked doubles after each such delay.
const HEDGE_DELAY: Duration = Duration::from_millis(100);

/// A verified header, and how far its timestamp is behind the validators' wall clocks.
#[derive(Clone, Copy)]
pub struct BlockTime {
    pub header: LogHeader,
    pub lag_ms: i64,
}

/// Returns a recent block. An old one costs time and never safety, because its ids have expired.
pub async fn fetch_latest_block(client: &Client) -> Result<BlockTime> {
    let network = client.get_network();
    let max_age_ms =
        2 * network.parameters.block_interval_ms + 10 * network.parameters.delay_bound_ms;
    let mut answers = ask_validators(client, None);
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
async fn fetch_block(client: &Client, height: Height) -> Option<BlockTime> {
    let answers = ask_validators(client, Some(height));
    answers
        .filter_map(|answer| std::future::ready(answer.ok()))
        .next()
        .await
}

/// The result of a search by time.
pub struct Boundary {
    /// The first available block at or after the time.
    pub first: LogHeader,
    /// Its predecessor, unless that is unavailable or `first` has height 1.
    pub previous: Option<BlockTime>,
}

/// Searches downward from `latest`, which must not be older than `timestamp_ms`.
pub async fn find_boundary(client: &Client, timestamp_ms: u64, latest: LogHeader) -> Boundary {
    let mut boundary = Boundary {
        first: latest,
        previous: None,
    };
    let interval_ms = client.get_network().parameters.block_interval_ms;
    let (mut low, mut step) = (0, (latest.timestamp_ms - timestamp_ms) / interval_ms + 1);
    while low + 1 < boundary.first.height.0 {
        let high = boundary.first.height.0;
        let height = high.saturating_sub(step).max(high.midpoint(low));
        match fetch_block(client, Height(height)).await {
            Some(block) if block.header.timestamp_ms >= timestamp_ms => {
                boundary.first = block.header
            }
            block => (low, boundary.previous) = (height, block),
        }
        step = step.saturating_mul(2);
    }
    boundary
}

/// Asks for the block at `height`, or else the latest, starting with the preferred validator.
fn ask_validators(
    client: &Client,
    height: Option<Height>,
) -> impl Stream<Item = Result<BlockTime>> + Unpin {
    let requests = FuturesUnordered::new();
    for (connector, number) in client.get_connectors().zip(1u32..) {
        requests.push(async move {
            sleep(HEDGE_DELAY * number.ilog2()).await;
            let answer = timeout(REQUEST_TIMEOUT, request_block(client, connector, height)).await;
            let url = connector.get_url();
            answer.map_err(|_| anyhow!("{url} sent no header within {REQUEST_TIMEOUT:?}"))?
        });
    }
    requests
}

async fn request_block(
    client: &Client,
    connector: &Connector,
    height: Option<Height>,
) -> Result<BlockTime> {
    let height = match height {
        Some(height) => height.0,
        None => connector.get_status().await?.durable_height.max(1),
    };
    let request = StreamBlocksRequest {
        from_height: height,
        to_height: Some(height),
    };
    let url = connector.get_url();
    let read_first_chunk = async {
        let response = connector.open_channel().stream_blocks(request).await?;
        response.into_inner().message().await
    };
    let message = (read_first_chunk.await)
        .map_err(|status| anyhow!("{url} refused block {height}: {:?}", status.code()))?;
    let chunk = BlockChunk::try_from(message.with_context(|| format!("{url} ended the stream"))?)?;
    let (network, header) = (client.get_network(), chunk.certified.header);
    chunk.certified.verify(network, client.get_verifier())?;
    ensure!(
        header.height.0 == height && header.lanes_digest == hash_lane_indexes(&chunk.lane_indexes),
        "{url} sent a wrong header for block {height}"
    );
    Ok(BlockTime {
        header,
        lag_ms: ClockState::decode(network, &chunk.lane_indexes).lag_ms,
    })
}
