//! The creation time of new ids. They expire by block time, which can be ahead of the local clock.

use std::time::Duration;

use morrow_types::TransferId;
use tokio::time::Instant;

use super::{Client, get_unix_ms};

const MAX_CACHE_AGE_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct BlockTimeCache {
    timestamp_ms: u64,
    fetched_at: Option<Instant>,
}

impl Client {
    /// Returns a random id, created at the later of the local clock and [`Self::get_block_time_ms`].
    pub async fn generate_id(&self) -> TransferId {
        let created_ms = self.get_block_time_ms().await.max(get_unix_ms());
        TransferId::new(created_ms, &rand::random())
    }

    /// Returns the timestamp of a recent verified block, or 0 if no validator has provided one.
    /// It is cached for up to 10 s. A hostile validator can make it too low, but never too high.
    pub async fn get_block_time_ms(&self) -> u64 {
        let lifetime_ms = self.shared.network.parameters.transfer_lifetime_ms;
        let max_age = Duration::from_millis(MAX_CACHE_AGE_MS.min(lifetime_ms / 4));
        let mut cache = self.shared.block_time.lock().await;
        if cache.fetched_at.is_none_or(|time| time.elapsed() > max_age) {
            if let Ok(header) = self.fetch_latest_header().await {
                cache.timestamp_ms = cache.timestamp_ms.max(header.timestamp_ms);
            }
            cache.fetched_at = Some(Instant::now());
        }
        cache.timestamp_ms
    }
}
