//! Finds the blocks that the listed nodes have pruned. Only a node's own report counts, because a
//! failed request says nothing about its blocks.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::stream::{FuturesUnordered, Stream, StreamExt, TryStreamExt};
use morrow_client::{Client, Connector, OBSERVER_INDEX};
use morrow_crypto::PublicKey;
use morrow_types::Height;
use tokio::time::timeout;

const GAP_QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const INDEX_QUERY_TIMEOUT: Duration = Duration::from_secs(20);
pub const ADVICE: &str = "no block was skipped, because a listed node may still have it. Run the same command again, or remove a node that is gone for good from the list";

/// What a node reports about its blocks from some height on.
struct Retention<'a> {
    connector: &'a Connector,
    first_height: Height,
    /// Whether it is fetching no block that its peers may have.
    is_complete: bool,
}

/// Returns the lowest height from `next_height` on that a listed node stores. Fails unless every
/// node answers, so that neither an outage nor a false report can raise the result.
pub async fn find_first_height(client: &Client, next_height: Height) -> Result<Height> {
    let reports: Vec<_> = query_nodes(client, next_height)
        .try_collect()
        .await
        .context(ADVICE)?;
    let lowest = reports
        .iter()
        .min_by_key(|it| it.first_height)
        .context("no node is listed")?;
    if lowest.first_height <= next_height {
        return Ok(next_height);
    }
    ensure!(
        reports.iter().any(|it| it.is_complete),
        "no block was skipped, because every listed node is still fetching blocks. Run the same command again later, or list more nodes"
    );
    // The certificate shows that the log has reached this height.
    let (network, verifier) = (client.get_network(), client.get_verifier());
    let header = lowest
        .connector
        .fetch_header(Some(lowest.first_height), network, verifier);
    Ok(header.await.context(ADVICE)?.height)
}

/// What one node's sender index says about a sender.
#[derive(Clone, Copy, PartialEq)]
pub enum IndexReport {
    HasTransfer,
    Idle,
    /// It has no transfer, but lacks some of the heights for good.
    Incomplete,
    /// The same, while it catches up or fetches history.
    Behind,
}

/// Asks every listed node for a transfer of `sender` in or before `heights`, which may be pruned.
pub fn query_sender_indexes(
    client: &Client,
    sender: PublicKey,
    heights: Range<Height>,
) -> impl Stream<Item = Result<(&str, IndexReport)>> + Unpin {
    let queries = FuturesUnordered::new();
    for connector in client.get_connectors() {
        let query = timeout(
            INDEX_QUERY_TIMEOUT,
            query_index(connector, sender, heights.clone()),
        );
        let url = connector.get_url();
        queries.push(async move {
            Ok((
                url,
                query
                    .await
                    .with_context(|| format!("{url} has not answered"))??,
            ))
        });
    }
    queries
}

async fn query_index(
    connector: &Connector,
    sender: PublicKey,
    heights: Range<Height>,
) -> Result<IndexReport> {
    let status = connector.get_status().await?;
    let mut unindexed_height = heights.end;
    // The index may lack the first heights of the log.
    for start in [Height(1), heights.start] {
        // A node refuses alike if it has a pruned transfer and if it lacks the index. An unused sender
        // tells the two apart.
        let unused = PublicKey(rand::random());
        let end = connector.find_idle_end(unused, start..heights.end).await?;
        if connector.find_idle_end(sender, start..end).await? < end {
            return Ok(IndexReport::HasTransfer);
        }
        if (start, end) == (Height(1), heights.end) {
            return Ok(IndexReport::Idle);
        }
        unindexed_height = unindexed_height.min(end);
    }
    // An observer also counts the blocks that all of its sources have pruned as missing.
    let has_permanent_gap = status.validator_index == OBSERVER_INDEX
        && status.is_ready
        && connector.reports_pruned_block(unindexed_height).await;
    let is_behind = (status.missing_block_count > 0 && !has_permanent_gap)
        || Height(status.durable_height) < heights.end.minus(1);
    Ok(if is_behind {
        IndexReport::Behind
    } else {
        IndexReport::Incomplete
    })
}

/// Succeeds if some node answers, and none that does stores `height`. Returns whether all have answered.
pub async fn check_pruned(client: &Client, height: Height) -> Result<bool> {
    let results = query_nodes(client, height).collect::<Vec<_>>().await;
    let is_complete = results.iter().all(Result::is_ok);
    let reports = results.into_iter().flatten();
    let lowest = reports
        .min_by_key(|it| it.first_height)
        .context("no validator could be reached")?;
    ensure!(
        lowest.first_height > height,
        "{} reports first_height {}, but has not sent block {height}",
        lowest.connector.get_url(),
        lowest.first_height
    );
    Ok(is_complete)
}

/// Returns whether any node reports that it lacks `height` and has later blocks.
pub async fn is_pruned_anywhere(client: &Client, height: Height) -> bool {
    let is_pruned = |report: Result<Retention>| report.is_ok_and(|it| it.first_height > height);
    let mut queries = query_nodes(client, height);
    while let Some(report) = queries.next().await {
        if is_pruned(report) {
            return true;
        }
    }
    false
}

fn query_nodes(
    client: &Client,
    height: Height,
) -> impl Stream<Item = Result<Retention<'_>>> + Unpin {
    let queries = FuturesUnordered::new();
    for connector in client.get_connectors() {
        queries.push(query_node(client, connector, height));
    }
    queries.try_filter_map(futures::future::ok)
}

/// Returns `None` for a departed member whose log ends below `height`.
async fn query_node<'a>(
    client: &Client,
    connector: &'a Connector,
    height: Height,
) -> Result<Option<Retention<'a>>> {
    let (status, network_id) = (connector.get_status().await?, client.get_network().id);
    ensure!(
        status.network_id[..] == network_id.0,
        "{} is not in network {network_id}",
        connector.get_url()
    );
    if status.participation == "departed" && status.durable_height < height.0 {
        return Ok(None);
    }
    let mut first_height = Height(status.first_height);
    // A node that was down for longer than its peers retain blocks has a gap.
    if (status.first_height..status.durable_height).contains(&height.0) {
        let next_height = timeout(GAP_QUERY_TIMEOUT, connector.find_next_height(height)).await;
        first_height = next_height.ok().flatten().unwrap_or(first_height);
    }
    Ok(Some(Retention {
        connector,
        first_height,
        is_complete: status.missing_block_count == 0,
    }))
}
