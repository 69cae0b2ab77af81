//! Waits until the state file has everything that was paid or sent before a file's check began.
//!
//! The network removes a repeat of a reference, but not a rewriting of it. So a file needs the true end of
//! the log, and the attempts that only a gateway's attempt log has.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use morrow_client::{get_unix_ms, is_recent};
use morrow_types::Network;
use tokio::time::{Instant, sleep};

use super::{LogReader, Progress};
use crate::Timestamp;

const QUORUM_RETRY_DELAY: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_SILENT_WAIT: Duration = Duration::from_secs(3);
/// How far a hostile leader can set block time ahead of the true time.
const MAX_BLOCK_TIME_LEAD_MS: u64 = 2000;

impl LogReader {
    pub async fn wait_for_earlier_payments(&self) -> Result<()> {
        self.state_file.import_attempts().await?;
        self.wait_for_end_of_log().await?;
        let latest_ms = self
            .state_file
            .query(|it| Ok(it.get_cursor().timestamp_ms))
            .await?;
        // This also ends the wait if blocks stop.
        let wait_for_blocks = self.wait_while_advancing(self.get_timeout(), |_| false);
        tokio::select! {
            result = self.wait_for_attempts(latest_ms) => result,
            Err(error) = wait_for_blocks => {
                Err(error.context("a gateway may have payments in flight that it has not stored"))
            }
        }
    }

    /// Waits until every id has expired that another copy of the state file may have signed by now. It
    /// must follow [`Self::wait_for_earlier_payments`].
    pub async fn wait_for_other_copies(&self) -> Result<()> {
        let end = self.state_file.get_slot_end().await?;
        tracing::warn!(
            "the state file is a backup or a copy, so its first file waits until {end} for the payments that the original may have in flight"
        );
        let has_ended = |progress: &Progress| progress.get_block_time() >= end;
        (self
            .wait_while_advancing(self.get_timeout(), has_ended)
            .await)
            .context("the original of the state file may have payments in flight")
            .map(drop)
    }

    async fn wait_for_attempts(&self, latest_ms: u64) -> Result<()> {
        let mut started_at = Some(Instant::now());
        loop {
            let job = self.state_file.query(move |engine| {
                let end_ms = engine.get_unstored_attempts_end_ms(latest_ms);
                Ok((engine.get_cursor().timestamp_ms < end_ms).then_some(Timestamp(end_ms)))
            });
            let Some(end) = job.await? else {
                return Ok(());
            };
            if started_at
                .take_if(|it| it.elapsed() > MAX_SILENT_WAIT)
                .is_some()
            {
                tracing::warn!(
                    "the attempt log of a gateway of this state file is missing or damaged, so the file waits for its last payments until {end}"
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// A quorum proves the end. Without one, a block must be later than this call by the local clock.
    async fn wait_for_end_of_log(&self) -> Result<()> {
        let min_time_ms = get_unix_ms() + MAX_BLOCK_TIME_LEAD_MS;
        let network = Network {
            parameters: self.client.get_parameters(),
            ..*self.client.get_network()
        };
        let has_later_block = |progress: &Progress| {
            let header = progress.head.map(|it| it.header);
            header.is_some_and(|it| it.timestamp_ms > min_time_ms && is_recent(&network, &it))
        };
        let wait_for_quorum = async {
            while self.wait_until_fresh().await.is_err() {
                sleep(QUORUM_RETRY_DELAY).await;
            }
        };
        let wait = async {
            let lists_quorum = self.client.get_connectors().count() >= network.quorum;
            if lists_quorum && self.wait_until_fresh().await.is_ok() {
                return Ok(());
            }
            tokio::select! {
                result = self.wait_for_progress(has_later_block) => result.map(drop),
                () = wait_for_quorum => Ok(()),
            }
        };
        self.run_with_timeout(Instant::now(), wait).await.ok_or_else(|| {
            anyhow!(
                "the listed nodes may be behind: no quorum confirms their last block, and its time {} is not current by the local clock",
                self.watch_progress().borrow().get_block_time()
            )
        })?
    }
}
