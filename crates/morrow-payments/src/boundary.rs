//! Finds the first block at or after a block time.

use morrow_client::{BlockTime, Client};
use morrow_types::{Height, LogHeader};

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
        match client.fetch_block_time(Height(height)).await {
            Some(block) if block.header.timestamp_ms >= timestamp_ms => {
                boundary.first = block.header
            }
            block => (low, boundary.previous) = (height, block),
        }
        step = step.saturating_mul(2);
    }
    boundary
}
