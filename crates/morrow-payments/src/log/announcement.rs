//! Puts a replaced key's cutover into the log, where a copy with an outdated key file finds it.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use morrow_client::{Client, Outcome, SenderHistory};
use morrow_crypto::PublicKey;
use morrow_types::{Height, Receipt, Transfer, TransferFields};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::pruning::{ADVICE, IndexAnswer, IndexReport, query_sender_indexes};
use super::{LogReader, Progress};
use crate::decision::Attempt;
use crate::engine::summary::{HAS_ASKED_FOR_ANNOUNCEMENT, MAY_LACK_ANNOUNCEMENT};
use crate::{Order, StateFile, Timestamp};

const RETRY_DELAY: Duration = Duration::from_secs(1);
/// How long the other nodes are awaited once enough have reported no announcement.
const REPORT_GRACE: Duration = Duration::from_secs(1);

#[derive(Debug, thiserror::Error)]
#[error(
    "{node_url} reports an announcement that key {key} has been replaced, which this key file does not say. Use the key file that `morrow keygen --predecessor` has updated. If you have not replaced the key, it may be stolen, so replace it"
)]
pub struct UnreadAnnouncement {
    node_url: String,
    key: PublicKey,
}

/// Too few nodes can show that these pruned heights have no announcement of a cutover.
#[derive(Debug, thiserror::Error)]
#[error(
    "no block was skipped, because too few listed nodes have the sender index of blocks {start} to {last}, which may announce that the key has been replaced. List more validators, or wait until they have fetched it. If the index is lost, and no copy of the key file has ever been passed to `morrow keygen --predecessor`, use --skip-pruned {start} --assume-no-successor",
    start = .0.start,
    last = .0.end.minus(1)
)]
pub struct UnindexedBlocks(Range<Height>);

/// Fails if a skip of `heights` could hide a cutover from `state_file`. Like the skip, it needs every listed node.
pub async fn check_skipped_announcement(
    client: &Client,
    state_file: &StateFile,
    heights: Range<Height>,
) -> Result<()> {
    if heights.is_empty() || state_file.query(|it| Ok(it.has_successor())).await? {
        return Ok(());
    }
    let queries = query_sender_indexes(client, state_file.account.announcer, heights.clone());
    let results: Vec<_> = queries.collect().await;
    for answer in results.iter().flatten() {
        check_report(state_file, answer).context("no block was skipped")?;
    }
    let answers: Vec<_> = results.into_iter().collect::<Result<_>>().context(ADVICE)?;
    // A list that is shorter than a quorum proves nothing in any case.
    let min_count = match client.get_network() {
        network if answers.len() < network.quorum => 1,
        network => network.get_honest_threshold(),
    };
    let covering = answers.iter().filter(|it| it.covers_heights);
    ensure!(covering.count() >= min_count, UnindexedBlocks(heights));
    Ok(())
}

/// Fails if an earlier release has passed an announcement without storing it in `state_file`, or while too few
/// nodes rule that out.
pub async fn check_passed_announcement(client: &Client, state_file: &StateFile) -> Result<()> {
    let job = state_file.query(|it| Ok(it.get_unchecked_announcement_end()));
    let Some(end) = job.await? else {
        return Ok(());
    };
    let job = state_file.query(|it| Ok(it.get_cursor().has_flag(HAS_ASKED_FOR_ANNOUNCEMENT)));
    let has_asked = job.await?;
    let (announcer, quorum) = (state_file.account.announcer, client.get_network().quorum);
    let node_count = client.get_connectors().count();
    // This comes first, so that hostile members cannot stop a key that is not replaced.
    let history = client.check_sender_history(announcer, None, Height(1)..end);
    if node_count < quorum || !matches!(history.await, Ok(SenderHistory::Confirmed)) {
        let (mut queries, mut reports) = (
            query_sender_indexes(client, announcer, end..end),
            Vec::new(),
        );
        let mut grace_end = None;
        while let Some(result) = match grace_end {
            Some(end) => timeout_at(end, queries.next()).await.unwrap_or(None),
            None => queries.next().await,
        } {
            if let Ok(answer) = result {
                check_report(state_file, &answer)?;
                reports.push(answer.report);
            }
            if has_enough_reports(&reports, node_count, quorum, has_asked) {
                grace_end.get_or_insert(Instant::now() + REPORT_GRACE);
            }
        }
        ensure!(
            grace_end.is_some(),
            "the state file of an earlier release must first ask whether its key has been replaced, but too few listed nodes answer and have caught up. Remove any node that is gone for good from the list"
        );
        if reports != vec![IndexReport::Idle; node_count] {
            if !has_asked && count_current_nodes(&reports) >= node_count.min(quorum) {
                set_cursor_flag(state_file, HAS_ASKED_FOR_ANNOUNCEMENT, true).await?;
            }
            return Ok(());
        }
    }
    set_cursor_flag(state_file, MAY_LACK_ANNOUNCEMENT, false).await
}

async fn set_cursor_flag(state_file: &StateFile, flag: u32, is_set: bool) -> Result<()> {
    let job = state_file.execute(move |engine| {
        engine.get_cursor().set_flag(flag, is_set);
        Ok(())
    });
    job.await
}

/// Returns whether `reports`, of which none has a transfer, permit payments until the next start. A list that
/// is shorter than a quorum proves nothing in any case, so one of its nodes can answer for it. If the file
/// `has_asked` enough nodes before, any node can, because this release passes no further announcement.
fn has_enough_reports(
    reports: &[IndexReport],
    node_count: usize,
    quorum: usize,
    has_asked: bool,
) -> bool {
    count_current_nodes(reports) >= node_count.min(quorum)
        || (node_count < quorum && reports.contains(&IndexReport::Idle))
        || (has_asked && !reports.is_empty())
}

fn count_current_nodes(reports: &[IndexReport]) -> usize {
    let current = reports.iter().filter(|it| **it != IndexReport::Behind);
    current.count()
}

fn check_report(state_file: &StateFile, answer: &IndexAnswer) -> Result<()> {
    ensure!(
        answer.report != IndexReport::HasTransfer,
        UnreadAnnouncement {
            node_url: answer.node_url.to_owned(),
            key: state_file.get_sender(),
        }
    );
    Ok(())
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

#[cfg(test)]
mod tests {
    use IndexReport::{Behind, Idle, Incomplete};

    use super::*;

    #[test]
    fn silent_or_lagging_nodes_do_not_show_that_a_key_is_not_replaced() {
        for (reports, node_count, expected) in [
            (&[][..], 1, false),
            (&[Behind], 1, false),
            (&[Idle], 4, false),
            (&[Idle, Behind, Behind], 4, false),
            (&[Incomplete], 2, false),
            (&[Incomplete], 1, true),
            (&[Incomplete; 3], 4, true),
            (&[Idle], 2, true),
        ] {
            assert_eq!(has_enough_reports(reports, node_count, 3, false), expected);
        }
    }

    #[test]
    fn node_that_has_answered_once_is_not_needed_again() {
        assert!(has_enough_reports(&[Incomplete], 2, 3, true));
        assert!(!has_enough_reports(&[], 2, 3, true));
    }
}
