//! The creation time of new ids. They expire by block time, which can be ahead of the local clock.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use morrow_types::TransferId;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::{Client, get_unix_ms};

const MAX_CACHE_AGE_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct BlockTimeCache {
    /// The highest known block time, and when it was last fetched.
    latest: Mutex<(u64, Option<Instant>)>,
    /// Block time is at least this, because an id has expired.
    min_timestamp_ms: AtomicU64,
}

impl BlockTimeCache {
    /// Records the confirmed expiry of an id whose range ends at `end_ms`.
    pub fn record_expiry(&self, end_ms: u64) {
        self.min_timestamp_ms.fetch_max(end_ms, Ordering::Relaxed);
    }
}

impl Client {
    /// Returns a random id, created at the later of the local clock and [`Self::get_block_time_ms`].
    pub async fn generate_id(&self) -> TransferId {
        let created_ms = self.get_block_time_ms().await.max(get_unix_ms());
        TransferId::new(created_ms, &rand::random())
    }

    /// Returns the timestamp of a recent verified block, or 0 if no validator has provided one.
    /// It is cached for up to 10 s. A hostile validator can never make it too high. It can make it
    /// too low, until that costs one of this client's submissions an expiry.
    pub async fn get_block_time_ms(&self) -> u64 {
        let lifetime_ms = self.shared.network.parameters.transfer_lifetime_ms;
        let max_age = Duration::from_millis(MAX_CACHE_AGE_MS.min(lifetime_ms / 4));
        let cache = &self.shared.block_time;
        let (timestamp_ms, fetched_at) = &mut *cache.latest.lock().await;
        let min_timestamp_ms = cache.min_timestamp_ms.load(Ordering::Relaxed);
        let header = if min_timestamp_ms > get_unix_ms().max(*timestamp_ms) {
            let answers = self.shared.epochs.headers.ask_validators(None);
            let mut headers = answers.filter_map(|answer| {
                std::future::ready(answer.ok().filter(|it| it.timestamp_ms >= min_timestamp_ms))
            });
            headers.next().await
        } else if fetched_at.is_none_or(|time| time.elapsed() > max_age) {
            self.fetch_latest_header().await.ok()
        } else {
            return *timestamp_ms;
        };
        *timestamp_ms = header.map_or(0, |it| it.timestamp_ms).max(*timestamp_ms);
        *fetched_at = Some(Instant::now());
        // The bound is cleared only now, so that a cancelled call keeps it. A newer one stays too.
        let _ = (cache.min_timestamp_ms).compare_exchange(
            min_timestamp_ms,
            0,
            Ordering::Relaxed,
            Ordering::Relaxed,
        );
        *timestamp_ms
    }
}
