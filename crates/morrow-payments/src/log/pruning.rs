//! Finds the blocks that the listed nodes have pruned. Only a node's own report counts, because a
//! failed request says nothing about its blocks.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::stream::{FuturesUnordered, Stream, StreamExt, TryStreamExt};
use morrow_client::{Client, ClientError, Connector, OBSERVER_INDEX, SenderIndexReader};
use morrow_crypto::PublicKey;
use morrow_types::Height;
use tokio::time::timeout;

const GAP_QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const INDEX_QUERY_TIMEOUT: Duration = Duration::from_secs(20);
/// Each search for the end of a gap in an index takes about 25 round trips.
const MAX_GAP_SEARCH_COUNT: usize = 2;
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

pub struct IndexAnswer<'a> {
    pub node_url: &'a str,
    pub report: IndexReport,
    /// Whether the node has ruled out a transfer at each of the requested heights.
    pub covers_heights: bool,
}

/// Asks every listed node for a transfer of `sender` in or before `heights`, which may be pruned.
pub fn query_sender_indexes(
    client: &Client,
    sender: PublicKey,
    heights: Range<Height>,
) -> impl Stream<Item = Result<IndexAnswer<'_>>> + Unpin {
    let queries = FuturesUnordered::new();
    for connector in client.get_connectors() {
        let query = timeout(
            INDEX_QUERY_TIMEOUT,
            query_index(connector, sender, heights.clone()),
        );
        let url = connector.get_url();
        queries
            .push(async move { (query.await).with_context(|| format!("{url} has not answered"))? });
    }
    queries
}

async fn query_index(
    connector: &Connector,
    sender: PublicKey,
    heights: Range<Height>,
) -> Result<IndexAnswer<'_>> {
    let status = connector.get_status().await?;
    let reader = SenderIndexReader::new(connector);
    let find_idle_end = |sender, heights| reader.find_idle_end(sender, heights);
    let gaps = list_index_gaps(find_idle_end, sender, heights.clone()).await?;
    let report = match gaps.as_deref() {
        None => IndexReport::HasTransfer,
        Some([]) => IndexReport::Idle,
        Some([first_gap, ..]) => {
            // An observer also counts the blocks that all of its sources have pruned as missing.
            let has_permanent_gap = status.validator_index == OBSERVER_INDEX
                && status.is_ready
                && connector.reports_pruned_block(first_gap.start).await;
            let is_behind = (status.missing_block_count > 0 && !has_permanent_gap)
                || Height(status.durable_height) < heights.end.minus(1);
            if is_behind {
                IndexReport::Behind
            } else {
                IndexReport::Incomplete
            }
        }
    };
    Ok(IndexAnswer {
        node_url: connector.get_url(),
        report,
        covers_heights: gaps.is_some_and(|gaps| gaps.iter().all(|it| it.end <= heights.start)),
    })
}

/// Returns the ranges below `heights.end` for which a node does not rule out a transfer of `sender`, or `None` if
/// it has one. The index can have a part of such a range. See [`SenderIndexReader::find_idle_end`].
async fn list_index_gaps<F: Future<Output = Result<Height, ClientError>>>(
    find_idle_end: impl Fn(PublicKey, Range<Height>) -> F,
    sender: PublicKey,
    heights: Range<Height>,
) -> Result<Option<Vec<Range<Height>>>> {
    // A node refuses alike if it has a pruned transfer and if it lacks the index. An unused sender
    // tells the two apart.
    let unused = PublicKey(rand::random());
    let (mut gaps, mut start) = (Vec::new(), Height(1));
    loop {
        let end = find_idle_end(unused, start..heights.end).await?;
        if find_idle_end(sender, start..end).await? < end {
            return Ok(None);
        }
        if end == heights.end {
            return Ok(Some(gaps));
        }
        start = if end < heights.start {
            heights.start
        } else {
            heights.end
        };
        let mut unindexed = end;
        while gaps.len() < MAX_GAP_SEARCH_COUNT && unindexed.plus(1) < start {
            let middle = Height(unindexed.0.midpoint(start.0));
            if find_idle_end(unused, middle..middle.plus(1)).await? > middle {
                start = middle;
            } else {
                unindexed = middle;
            }
        }
        gaps.push(end..start);
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    const SENDER: PublicKey = PublicKey([1; 32]);

    /// The node's index lacks `gap`, and the skip is of the heights from 10 up to 20.
    fn search_index(gap: Range<u64>, transfer_height: u64) -> Option<Vec<Range<Height>>> {
        let find_idle_end = |sender, heights: Range<Height>| {
            let is_refused =
                |it: &u64| gap.contains(it) || (sender, *it) == (SENDER, transfer_height);
            let end = (heights.start.0..heights.end.0).find(is_refused);
            std::future::ready(Ok(end.map_or(heights.end, Height)))
        };
        let search = list_index_gaps(find_idle_end, SENDER, Height(10)..Height(20));
        futures::executor::block_on(search).unwrap()
    }

    #[test]
    fn transfer_is_found_on_either_side_of_any_gap_in_an_index() {
        for gap in (1..20).flat_map(|start| (start..=20).map(move |end| start..end)) {
            for height in 1..=20 {
                let Some(gaps) = search_index(gap.clone(), height) else {
                    assert!(height < 20 && !gap.contains(&height), "{gap:?} {height}");
                    continue;
                };
                assert!(height == 20 || gap.contains(&height), "{gap:?} {height}");
                let actual = gaps.iter().flat_map(|it| it.start.0..it.end.0);
                assert!(actual.eq(gap.clone()), "{gap:?} {gaps:?}");
            }
        }
    }
}
