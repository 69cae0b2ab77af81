//! Puts a replaced key's cutover into the log, where a copy with an outdated key file finds it.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use morrow_client::Outcome;
use tokio::time::sleep;

use super::{LogReader, Progress};
use crate::decision::Attempt;

const RETRY_DELAY: Duration = Duration::from_secs(1);

impl LogReader {
    /// Returns whether the log lacks the key's cutover, and this process can sign it.
    pub fn needs_announcement(&self, progress: &Progress) -> bool {
        progress.head.is_some()
            && !progress.needs_user()
            && progress.unannounced_retirement.is_some()
            && self.state_file.account.can_sign()
    }

    /// Announces the cutover whenever the log lacks it, as after a reload or a generation.
    pub async fn keep_cutover_announced(&self) -> Infallible {
        loop {
            let wait = self.wait_for_progress(|it| self.needs_announcement(it));
            if wait.await.is_ok()
                && let Err(error) = self.announce_cutover().await
            {
                tracing::warn!(error = format!("{error:#}"), "cannot announce the cutover");
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Returns once [`Self::needs_announcement`] is false. It has no timeout.
    pub async fn announce_cutover(&self) -> Result<()> {
        let _guard = self.announcement.lock().await;
        let account = &self.state_file.account;
        loop {
            let progress = self.watch_progress().borrow().clone();
            let retirement = progress.unannounced_retirement;
            let Some(order) = (retirement.filter(|_| self.needs_announcement(&progress)))
                .and_then(|it| it.create_announcement(account))
            else {
                return Ok(());
            };
            // All copies of the key sign the same id, so a slot has at most one announcement.
            let slot = account.schedule.get_slot(progress.get_block_time().0);
            let attempt = Attempt {
                id: account.schedule.derive_id(slot, &account.cutover_tag),
                is_recorded: false,
                is_exact: false,
                needs_proof: false,
            };
            let signing = account
                .clone()
                .sign_orders([order].into(), vec![(0, attempt)]);
            let transfers = signing.await?;
            let submit = async {
                for (_, transfer) in transfers {
                    // The follower may have passed or skipped the block that has this id.
                    if let Outcome::Acknowledged(receipt) | Outcome::Conflict(receipt) =
                        self.client.submit(transfer).await
                    {
                        let job = self.state_file.query(move |engine| {
                            let height = receipt.certified.header.height;
                            if height < engine.get_cursor().next_height {
                                engine.apply_announcement(height, receipt.transfer.to_ref());
                            }
                            Ok(())
                        });
                        job.await?;
                    }
                }
                sleep(RETRY_DELAY).await;
                anyhow::Ok(())
            };
            tokio::select! {
                result = self.wait_for_progress(|it| !self.needs_announcement(it)) => return result.map(drop),
                result = submit => result?,
            }
        }
    }
}
