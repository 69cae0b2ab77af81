//! Keeps the replica from being ready while it catches up.
//!
//! Timestamps cannot show that: if block time is ahead of the local clock, old blocks look recent.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use morrow_client::Connector;
use morrow_types::{Height, get_fault_count};
use tokio::time::{sleep, timeout};

use crate::Observer;
use crate::download::{RETRY_DELAY, STATUS_TIMEOUT};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time after which the sources are asked again, while the replica is not ready.
const QUERY_INTERVAL: Duration = Duration::from_secs(10);

impl Observer {
    /// Asks the sources for their heights whenever blocks start to arrive, or arrive again. Until this
    /// has found a current source, the replica is not ready and begins no archive.
    pub async fn track_source_height(&self) -> Infallible {
        let replica = &self.replica;
        loop {
            replica.set_source_height(Height(u64::MAX));
            let height = replica.blocks.get_height();
            let _ = timeout(
                QUERY_INTERVAL,
                wait_until(|| replica.blocks.get_height() > height),
            )
            .await;
            let Some(source_height) = self.query_source_height().await else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            replica.set_source_height(source_height);
            if timeout(QUERY_INTERVAL, wait_until(|| replica.is_ready()))
                .await
                .is_ok()
            {
                wait_until(|| !replica.is_ready()).await;
            }
        }
    }

    /// Ignores the highest third of the claims, and at least one of several, which may be false.
    /// Returns `None` if no source claims to be at the end of the log.
    async fn query_source_height(&self) -> Option<Height> {
        let get_height = async |source: &Connector| {
            let status = timeout(STATUS_TIMEOUT, source.get_status())
                .await
                .ok()?
                .ok()?;
            // A whole validator has caught up, even if full disks make it refuse transfers.
            (status.is_ready || status.is_whole).then_some(Height(status.durable_height))
        };
        let claims = join_all(self.get_sources().iter().map(get_height)).await;
        let ignored_count = get_fault_count(claims.len()).max(1);
        let mut heights = Vec::from_iter(claims.into_iter().flatten());
        heights.sort_unstable();
        heights
            .get(heights.len().saturating_sub(ignored_count + 1))
            .copied()
    }
}

async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(POLL_INTERVAL).await;
    }
}
