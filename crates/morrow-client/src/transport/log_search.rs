//! Finds a block by its time or by a sequence number, in a binary search over verified headers.

use std::pin::pin;

use futures::StreamExt;
use futures::future::join_all;
use morrow_types::{Height, LogHeader, MAX_MEMBER_IDS, Receipt};
use tokio::time::timeout;

use super::headers::REQUEST_TIMEOUT;
use super::{Client, ClientError, FollowConfig};

impl Client {
    /// Returns the header of the first block whose timestamp is at least `timestamp_ms`.
    pub async fn find_header_by_time(&self, timestamp_ms: u64) -> Result<LogHeader, ClientError> {
        self.search_headers(
            |header| header.timestamp_ms >= timestamp_ms,
            |header| header.timestamp_ms == timestamp_ms,
        )
        .await
    }

    /// Returns the receipt of the transfer that has `sequence`, which is at least 1.
    pub async fn find_receipt_by_sequence(&self, sequence: u64) -> Result<Receipt, ClientError> {
        let header = self
            .search_headers(
                |it| it.get_next_sequence() > sequence,
                |it| it.first_sequence <= sequence,
            )
            .await?;
        let block = self
            .follow(FollowConfig::new(header.height))
            .next_block()
            .await?;
        let receipts = block.map(|block| block.select_receipts(|number, _| number == sequence));
        (receipts.unwrap_or_default().pop()).ok_or(ClientError::HeaderUnavailable(header.height))
    }

    /// Returns the first header for which `is_reached` holds. Either `is_first` or the previous header
    /// must prove that, so a search that ends beside pruned blocks fails.
    async fn search_headers(
        &self,
        is_reached: impl Fn(&LogHeader) -> bool,
        is_first: impl Fn(&LogHeader) -> bool,
    ) -> Result<LogHeader, ClientError> {
        let mut latest = self.fetch_latest_header().await?;
        if !is_reached(&latest) {
            latest = self.confirm_latest_header(latest).await?;
        }
        if !is_reached(&latest) {
            return Err(ClientError::BeyondLog(latest.height));
        }
        let mut search = Search::new(latest.height);
        let (mut upper, mut first_height) = (latest, None);
        while !is_first(&upper) {
            let Some(height) = search.get_probe() else {
                if search.is_proven(upper.height) {
                    break;
                }
                if first_height.is_none() {
                    first_height = self.fetch_first_height().await;
                }
                if !first_height.is_some_and(|height| search.resume_below_gap(height)) {
                    return Err(ClientError::HeaderUnavailable(upper.height.minus(1)));
                }
                continue;
            };
            let header = self.fetch_header(height).await;
            search.record_probe(height, header.as_ref().map(&is_reached));
            upper = header.filter(&is_reached).unwrap_or(upper);
        }
        self.check_header(&upper).await.map(|()| upper)
    }

    /// Returns `header` or a later one, once a quorum shows that no receipt above it existed.
    async fn confirm_latest_header(&self, mut header: LogHeader) -> Result<LogHeader, ClientError> {
        let mut bounds = pin!(self.stream_height_bounds().ready_chunks(MAX_MEMBER_IDS));
        let mut failed_bound = None;
        while let Some(bound) = bounds.next().await.and_then(|it| it.into_iter().min()) {
            if bound > header.height && failed_bound.replace(bound) != Some(bound) {
                header = self.fetch_header(bound).await.unwrap_or(header);
            }
            if bound <= header.height {
                return Ok(header);
            }
        }
        Err(ClientError::UnconfirmedHeight(header.height))
    }

    /// Returns the lowest height that any node claims to have.
    async fn fetch_first_height(&self) -> Option<Height> {
        let connectors = self.shared.epochs.headers.connectors.iter();
        let statuses =
            join_all(connectors.map(|it| timeout(REQUEST_TIMEOUT, it.get_status()))).await;
        (statuses.into_iter().flatten().flatten())
            .map(|status| Height(status.first_height))
            .min()
    }
}

/// A binary search that goes on above a missing block, and returns below it if that fails.
struct Search {
    /// No available block up to this height reaches the position.
    lower: Height,
    /// Whether a header shows that for `lower` itself.
    is_lower_proven: bool,
    /// The lowest and the highest missing probe above `lower`.
    missing: Option<(Height, Height)>,
    /// No probe is at or above it.
    limit: Height,
}

impl Search {
    fn new(limit: Height) -> Self {
        Self {
            lower: Height(0),
            is_lower_proven: true,
            missing: None,
            limit,
        }
    }

    fn get_probe(&self) -> Option<Height> {
        let start = self.missing.map_or(self.lower, |(_, highest)| highest);
        (start.plus(1) < self.limit).then(|| Height(start.0.midpoint(self.limit.0)))
    }

    /// `is_reached` is `None` if no node has the block.
    fn record_probe(&mut self, height: Height, is_reached: Option<bool>) {
        match is_reached {
            Some(true) => self.limit = height,
            Some(false) => (self.lower, self.is_lower_proven, self.missing) = (height, true, None),
            None => {
                self.missing = Some((self.missing.map_or(height, |(lowest, _)| lowest), height))
            }
        }
    }

    /// Returns whether `height`, which reaches the position, is the first that does.
    fn is_proven(&self, height: Height) -> bool {
        self.is_lower_proven && self.lower.plus(1) == height
    }

    /// Returns false if no probe was missing. No node has a block below `first_height`.
    fn resume_below_gap(&mut self, first_height: Height) -> bool {
        let Some((lowest, _)) = self.missing.take() else {
            return false;
        };
        self.limit = lowest;
        if first_height.minus(1) > self.lower {
            (self.lower, self.is_lower_proven) = (first_height.minus(1), false);
        }
        true
    }
}

#[test]
fn search_proves_each_block_whose_predecessor_is_available() {
    let is_available = |height: u64| matches!(height, 20..=30 | 200..);
    for expected in 1..=256 {
        let (mut search, mut upper) = (Search::new(Height(256)), Height(256));
        loop {
            while let Some(height) = search.get_probe() {
                let is_reached = is_available(height.0).then_some(height.0 >= expected);
                search.record_probe(height, is_reached);
                upper = if is_reached == Some(true) {
                    height
                } else {
                    upper
                };
            }
            if search.is_proven(upper) || !search.resume_below_gap(Height(20)) {
                break;
            }
        }
        let is_provable = is_available(expected - 1) && is_available(expected);
        let found = search.is_proven(upper).then_some(upper.0);
        assert_eq!(found, is_provable.then_some(expected));
    }
}
