//! Puts a replaced key's cutover into the log, where a copy with an outdated key file finds it.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use morrow_client::{Client, Outcome, SenderHistory};
use morrow_crypto::PublicKey;
use morrow_types::{Height, Receipt, Transfer, TransferFields};
use tokio::time::{sleep, timeout};

use super::pruning::{IndexReports, query_sender_indexes};
use super::{LogReader, Progress};
use crate::decision::Attempt;
use crate::engine::summary::MAY_LACK_ANNOUNCEMENT;
use crate::{Order, StateFile, Timestamp};

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error(
    "{node_url} reports an announcement that key {key} has been replaced, which this key file does not say. Use the key file that `morrow keygen --predecessor` has updated. If you have not replaced the key, it may be stolen, so replace it"
)]
pub struct UnreadAnnouncement {
    node_url: String,
    key: PublicKey,
}

/// Fails if a skip of `heights` could hide a cutover from `state_file`. Like the skip, it needs every listed node.
pub async fn check_skipped_announcement(
    client: &Client,
    state_file: &StateFile,
    heights: Range<Height>,
) -> Result<()> {
    if heights.is_empty() || state_file.query(|it| Ok(it.has_successor())).await? {
        return Ok(());
    }
    let reports = query_sender_indexes(client, state_file.account.announcer, heights).await;
    check_holder_count(state_file, &reports, 1).context("no block was skipped")?;
    reports.result
}

/// Fails if an earlier release has passed an announcement without storing it in `state_file`.
pub async fn check_passed_announcement(client: &Client, state_file: &StateFile) -> Result<()> {
    let job = state_file.query(|it| Ok(it.get_unchecked_announcement_end()));
    let Some(end) = job.await? else {
        return Ok(());
    };
    let announcer = state_file.account.announcer;
    let history = client.check_sender_history(announcer, None, Height(1)..end);
    if !matches!(history.await, Ok(SenderHistory::Confirmed)) {
        let reports = query_sender_indexes(client, announcer, end..end).await;
        // Hostile members of a full list must not stop a key that is not replaced.
        let network = client.get_network();
        let min_count = match client.get_connectors().count() >= network.quorum {
            true => network.get_honest_threshold(),
            false => 1,
        };
        check_holder_count(state_file, &reports, min_count)?;
        if reports.result.is_err() {
            return Ok(());
        }
    }
    let job = state_file.execute(|engine| {
        engine.get_cursor().set_flag(MAY_LACK_ANNOUNCEMENT, false);
        Ok(())
    });
    job.await
}

fn check_holder_count(
    state_file: &StateFile,
    reports: &IndexReports,
    min_count: usize,
) -> Result<(), UnreadAnnouncement> {
    reports.holders.get(min_count - 1).map_or(Ok(()), |node| {
        Err(UnreadAnnouncement {
            node_url: node.get_url().to_owned(),
            key: state_file.get_sender(),
        })
    })
}

impl LogReader {
    /// Returns whether the log lacks the key's cutover.
    pub fn needs_announcement(&self, progress: &Progress) -> bool {
        progress.head.is_some()
            && !progress.needs_user()
            && progress.unannounced_retirement.is_some()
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
        loop {
            let progress = self.watch_progress().borrow().clone();
            let Some(order) = (progress
                .unannounced_retirement
                .filter(|_| self.needs_announcement(&progress)))
            .and_then(|it| it.create_announcement(&self.state_file.account)) else {
                return Ok(());
            };
            self.send_announcement(order, progress.get_block_time())
                .await?;
            let wait = self.wait_for_progress(|it| !self.needs_announcement(it));
            timeout(RETRY_DELAY, wait).await.ok().transpose()?;
        }
    }

    /// The key's own transfer follows the announcer's, so that no log has only the former.
    async fn send_announcement(&self, order: Order, block_time: Timestamp) -> Result<()> {
        let account = &self.state_file.account;
        // All copies of the key sign the same id, so a slot has at most one announcement.
        let slot = account.schedule.get_slot(block_time.0);
        let id = account.schedule.derive_id(slot, &account.cutover_tag);
        if !account.is_master() {
            let key = account.tag_key.derive_announcer_key();
            let fields = TransferFields {
                receiver: account.announcer,
                ..order.payment.to_fields(account.announcer, id)
            };
            let transfer = fields.sign_with(&account.network, |message| key.sign(message))?;
            let Some(receipt) = self.submit_announcement(transfer).await else {
                return Ok(());
            };
            if account.get_listed_announcer().is_some() {
                return self.apply_passed_announcement(receipt).await;
            }
        }
        let attempt = Attempt {
            id,
            is_recorded: false,
            is_exact: false,
            needs_proof: false,
        };
        let signing = account
            .clone()
            .sign_orders([order].into(), vec![(0, attempt)]);
        for (_, transfer) in signing.await? {
            if let Some(receipt) = self.submit_announcement(transfer).await {
                self.apply_passed_announcement(receipt).await?;
            }
        }
        Ok(())
    }

    /// Returns the receipt of the transfer that has taken the id of `transfer`.
    async fn submit_announcement(&self, transfer: Transfer) -> Option<Receipt> {
        match self.client.submit(transfer).await {
            Outcome::Acknowledged(receipt) | Outcome::Conflict(receipt) => Some(receipt),
            _ => None,
        }
    }

    /// The follower may have passed or skipped the block of `receipt`.
    async fn apply_passed_announcement(&self, receipt: Receipt) -> Result<()> {
        let job = self.state_file.query(move |engine| {
            let height = receipt.certified.header.height;
            if height < engine.get_cursor().next_height {
                engine.apply_announcement(height, receipt.transfer.to_ref());
            }
            Ok(())
        });
        job.await
    }
}
