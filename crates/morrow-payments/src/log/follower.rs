//! The task that copies the account's transfers from the log into the record.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use morrow_client::{Client, ClientError, FollowConfig, TransferLister, get_unix_ms, is_recent};
use morrow_types::{Height, LogHeader, LogPosition, Network, Receipt, TransferPage};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::announcement::{UnreadAnnouncement, check_passed_announcement};
use super::continuity::{check_continuity, is_refusal};
use super::pruning::check_pruned;
use super::{Failure, Head, MAX_UNCHECKED_GAP, Progress};
use crate::StateFile;
use crate::engine::{Change, Engine, LogPage};
use crate::state_file::Durability;

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The same after a failure that only the user can end.
const USER_RETRY_DELAY: Duration = Duration::from_secs(2);
/// While blocks are downloaded, the pause between two attempts at a listing.
const DOWNLOAD_DURATION: Duration = Duration::from_secs(10);
const BLOCK_UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(3);
/// While the local clock disagrees with block time, the end of the log is fetched this often.
const LATEST_HEIGHT_LIFETIME: Duration = Duration::from_secs(5);
/// A page with all of its checks takes at most as long as this many requests for the latest header.
const REQUESTS_PER_PAGE: u32 = 10;
/// It also takes at most this many times as long as the previous page, which may have needed no check.
const MAX_PAGE_SLOWDOWN: u32 = 4;
const MAX_PAGE_DURATION: Duration = Duration::from_secs(60);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const MAX_BLOCKS_PER_COMMIT: u64 = 256;

#[derive(Debug, thiserror::Error)]
#[error(
    "no validator provides block {0}, which may hold a payment that the state file lacks. If it is pruned, run `morrow reconcile` with --archive, or, if this file was never restored from a backup and no other copy was used, with --skip-pruned {0}"
)]
struct BlockUnavailable(Height);

/// All of the account's transfers in a range of the log.
struct Page {
    start: LogPosition,
    end: LogPosition,
    receipts: Vec<Receipt>,
    /// The header of the block before `end.height`.
    header: Option<LogHeader>,
    /// Whether the source had no later block.
    is_last: bool,
}

pub struct LogFollower {
    client: Client,
    state_file: StateFile,
    stores_receipts: bool,
    progress: watch::Sender<Progress>,
    lister: TransferLister,
    /// See [`crate::account::Account::get_listed_announcer`].
    announcer_lister: Option<TransferLister>,
    /// The start of the next page, unless it must be read from the record.
    next: Option<LogPosition>,
    /// The validators' latest height, and when the page that needed it was committed.
    latest_height: Option<(Height, Instant)>,
    /// The time that a page may take, from the duration of the latest request for `latest_height`.
    page_timeout: Duration,
    /// When the cursor last advanced, unless a read has failed since.
    advanced_at: Option<Instant>,
    /// Whether the previous read ended at a pruned block.
    was_blocked: bool,
    logged_at: Instant,
}

impl LogFollower {
    pub fn new(
        client: Client,
        state_file: StateFile,
        stores_receipts: bool,
        progress: watch::Sender<Progress>,
    ) -> Self {
        Self {
            lister: TransferLister::new(client.clone(), state_file.get_sender()),
            announcer_lister: (state_file.account.get_listed_announcer())
                .map(|it| TransferLister::new(client.clone(), it)),
            client,
            state_file,
            stores_receipts,
            progress,
            next: None,
            latest_height: None,
            page_timeout: Duration::ZERO,
            advanced_at: None,
            was_blocked: false,
            logged_at: Instant::now(),
        }
    }

    pub async fn follow_log(mut self) {
        let (client, mut progress) = (self.client.clone(), self.progress.subscribe());
        // Nodes are polled only while no block arrives.
        let wait_until_stopped = async {
            loop {
                let next_height = progress.borrow().next_height;
                tokio::select! {
                    cause = client.poll_until_stopped() => return cause,
                    _ = progress.wait_for(|it| it.next_height != next_height) => {}
                }
            }
        };
        let cause = tokio::select! {
            biased;
            cause = wait_until_stopped => cause,
            never = self.read_pages() => match never {},
        };
        let failure = Some(Failure {
            message: cause.to_string().into(),
            needs_user: true,
        });
        self.progress.send_modify(|it| it.failure = failure);
    }

    async fn read_pages(&mut self) -> std::convert::Infallible {
        // New headers need no such check, but do not show whether the log lists a recovery.
        if self.client.check_generation().await.is_err() {
            return std::future::pending().await;
        }
        loop {
            if let Err(error) = self.read_next_page().await {
                (self.next, self.advanced_at, self.latest_height) = (None, None, None);
                let needs_user = error.is::<BlockUnavailable>()
                    || error.is::<UnreadAnnouncement>()
                    || is_refusal(&error);
                let message = format!("{error:#}").into();
                if needs_user {
                    // The user may now skip blocks. If this fails, the mark prevents that.
                    drop(self.state_file.execute(Engine::remove_service_mark).await);
                }
                // Only a committed page shows that the user has acted, so an outage must not
                // replace a failure that blocks payments and lookups.
                if needs_user || !self.progress.borrow().needs_user() {
                    let failure = Some(Failure {
                        message,
                        needs_user,
                    });
                    self.progress.send_modify(|it| it.failure = failure);
                }
                sleep(if needs_user {
                    USER_RETRY_DELAY
                } else {
                    RETRY_DELAY
                })
                .await;
            }
        }
    }

    async fn read_next_page(&mut self) -> Result<()> {
        let start = match self.next {
            Some(position) => position,
            None => {
                // The future is large, and only a converted file needs it.
                Box::pin(check_passed_announcement(&self.client, &self.state_file)).await?;
                read_cursor(&self.state_file).await?
            }
        };
        if self.state_file.account.is_master() {
            return self.download_blocks(start.height).await;
        }
        // The first payment needs the latest block, and must not wait for the next one.
        let waits_for_block = self.next.is_some();
        let was_blocked = std::mem::take(&mut self.was_blocked);
        match self.list_page(start, waits_for_block).await {
            Ok(page) => {
                self.commit_page(Page {
                    start,
                    end: page.end,
                    receipts: page.receipts,
                    header: page.certified.map(|certified| certified.header),
                    is_last: page.is_last,
                })
                .await
            }
            Err(error) => {
                tracing::debug!(%error, "downloading blocks instead of listing transfers");
                let result = self.download_blocks(start.height).await;
                self.was_blocked = result.as_ref().is_err_and(|it| it.is::<BlockUnavailable>());
                // A listing may need no pruned block, so only its repeated refusal needs the user.
                match self.was_blocked && (!was_blocked || self.is_transient(&error)) {
                    true => result.map_err(|cause| anyhow!("{error}, and {cause:#}")),
                    false if self.was_blocked => result.context(format!("cannot list the key's transfers ({error}); check that the node list has n - f members, and that they run 0.4.0 or later")),
                    false => result,
                }
            }
        }
    }

    /// Like [`TransferLister::list_page`], and adds the transfers of any listed announcer.
    async fn list_page(
        &mut self,
        start: LogPosition,
        waits_for_block: bool,
    ) -> Result<TransferPage, ClientError> {
        let mut page = self.lister.list_page(start, waits_for_block).await?;
        let mut next = start;
        while let Some(lister) = self.announcer_lister.as_mut().filter(|_| next < page.end) {
            let announcements = lister.list_page(next, true).await?;
            if announcements.end == next {
                return Err(ClientError::UnconfirmedListing);
            }
            page.receipts.extend(announcements.receipts);
            next = announcements.end;
        }
        Ok(page)
    }

    /// Returns whether a listing has failed because of an outage or of a source that lies.
    fn is_transient(&self, error: &ClientError) -> bool {
        match error {
            ClientError::UnknownEpoch(_) => true,
            ClientError::UnconfirmedListing => {
                self.client.get_connectors().count()
                    >= self.client.get_network().get_honest_threshold()
            }
            _ => false,
        }
    }

    /// Whole blocks prove an absence by themselves, so this needs only one validator or observer.
    async fn download_blocks(&mut self, mut height: Height) -> Result<()> {
        let latest = self.fetch_latest_header().await?;
        if latest.height.plus(1) == height {
            self.commit_page(create_block_page(latest, Vec::new(), height, true))
                .await?;
        }
        let mut blocks = self.client.follow(FollowConfig {
            unavailable_timeout: BLOCK_UNAVAILABLE_TIMEOUT,
            ..FollowConfig::new(height)
        });
        let mut deadline = Instant::now() + DOWNLOAD_DURATION;
        // A listing can wait long for a silent node, so it must not interrupt the download.
        let probe = wait_for_listing(self.client.clone(), self.state_file.clone());
        let mut probe = AbortOnDropHandle::new(tokio::spawn(probe));
        let (mut first_height, mut uncommitted_header) = (height, None);
        loop {
            // A block may take any time, so only another way forward discards a partial one.
            let result = tokio::select! {
                result = blocks.next_block() => result,
                result = wait_until_cursor_passes(&self.state_file, first_height) => {
                    self.next = None;
                    return result;
                }
                lister = &mut probe => {
                    (self.lister, self.next) = (lister??, None);
                    return Ok(());
                }
            };
            if let (Err(_), Some(header)) = (&result, uncommitted_header) {
                self.commit_page(create_block_page(header, Vec::new(), first_height, false))
                    .await?;
            }
            let block = match result {
                Ok(block) => block.context("the block stream ended")?,
                Err(error) if height <= self.fetch_latest_header().await?.height => {
                    return match check_pruned(&self.client, height).await {
                        Ok(_) => Err(error).context(BlockUnavailable(height)),
                        Err(cause) => Err(error).context(cause),
                    };
                }
                Err(error) => return Err(error.into()),
            };
            let (header, account) = (*block.get_header(), self.state_file.account.clone());
            let receipts =
                tokio::task::spawn_blocking(move || account.list_receipts(&block)).await?;
            let is_last = header.height >= latest.height;
            height = header.height.plus(1);
            let is_overdue = Instant::now() >= deadline;
            uncommitted_header = Some(header);
            // A commit takes longer than an empty block, so those share one.
            if is_last
                || is_overdue
                || header.transfer_count > 0
                || height.0 - first_height.0 >= MAX_BLOCKS_PER_COMMIT
            {
                self.commit_page(create_block_page(header, receipts, first_height, is_last))
                    .await?;
                (first_height, uncommitted_header) = (height, None);
            }
            if is_overdue {
                // Another process may be far ahead.
                if self.next > Some(LogPosition::from_height(height.plus(MAX_BLOCKS_PER_COMMIT))) {
                    return Ok(());
                }
                deadline = Instant::now() + DOWNLOAD_DURATION;
            }
        }
    }

    async fn commit_page(&mut self, page: Page) -> Result<()> {
        let Page {
            start,
            end,
            receipts,
            header,
            is_last,
        } = page;
        let stores_receipts = self.stores_receipts;
        let received_at = Instant::now();
        let mut head = self.progress.borrow().head;
        let later_header = header.filter(|new| head.is_none_or(|it| it.header.height < new.height));
        let is_new = header.is_some_and(|header| {
            self.is_recent(&header)
                || head.is_some_and(|it| {
                    let timeout = it.get_stall_timeout(self.client.get_parameters());
                    it.is_successor_new(header.height, self.latest_height, timeout, received_at)
                })
        });
        // The page holds a block that did not exist when one of the two previous pages was checked.
        let live_header = header.filter(|header| {
            is_last
                && end > start
                && self.latest_height.is_some_and(|(height, time)| {
                    header.height > height && received_at < time + 2 * self.page_timeout
                })
        });
        // Every request precedes the commit. On a slow link, a later one would cause a gap that
        // needs another continuity check, and so on for each page.
        let is_latest = match later_header {
            Some(header) => self.is_latest(&header, is_last).await,
            None => Ok(false),
        };
        let is_continued = self.is_continued();
        match header {
            _ if is_continued => {}
            _ if end > start => check_continuity(&self.client, &self.state_file).await?,
            Some(header) => self.state_file.check_headers(vec![header]).await?,
            // The log may have become shorter than the cursor, which the latest header shows.
            None => drop(self.fetch_latest_height().await?),
        }
        let verifier = self.client.get_verifier().clone();
        let page = LogPage {
            first_height: start.height,
            next_height: end.height,
            receipts,
            header,
            stores_receipts,
        };
        let end_of_log =
            later_header.filter(|it| matches!(is_latest, Ok(true)) && self.is_recent(it));
        let job = self
            .state_file
            .submit_job(Durability::Deferred, move |engine| {
                engine.apply_change(Change::Trust(verifier))?;
                engine.apply_change(Change::Page(page.into()))?;
                if let Some(header) = end_of_log {
                    engine
                        .apply_change(Change::EndOfLog(header.timestamp_ms.max(get_unix_ms())))?;
                }
                Ok((
                    engine.get_cursor().next_height,
                    engine.find_blocking_condition()?,
                    [engine.needs_service_mark(), engine.has_unstored_cutover()],
                    (
                        engine.get_unannounced_retirement(),
                        engine.get_announcement_slot_end(),
                    ),
                ))
            });
        let (next_height, blocking_condition, [needs_mark, needs_commit], announcement) =
            job.await?;
        if needs_commit {
            self.state_file.execute(|_| Ok(())).await?;
        }
        let (unannounced_retirement, announcement_slot_end) = announcement;
        if needs_mark && blocking_condition.is_none() && matches!(is_latest, Ok(true)) {
            self.state_file.execute(Engine::add_service_mark).await?;
        }
        // The checks of this page must not use up the lifetime of its height.
        if let Some((_, time)) = self.latest_height.as_mut().filter(|it| it.1 >= received_at) {
            *time = Instant::now();
        }
        // One slow request on a fast link must not hide a halt.
        let live_page = live_header
            .zip(self.advanced_at)
            .map(|(header, previous_at)| {
                let timeout = (MAX_PAGE_SLOWDOWN * previous_at.elapsed()).min(self.page_timeout);
                (header, Instant::now() + timeout)
            });
        if end > start {
            self.advanced_at = Some(Instant::now());
        }
        // Another process may have moved the cursor.
        self.next = Some(if next_height == end.height {
            end
        } else {
            LogPosition::from_height(next_height)
        });
        match header.filter(|header| header.height < next_height) {
            Some(header) if head.is_some_and(|it| it.header.height >= header.height) => {}
            Some(header) if is_latest? => {
                let mut gaps = head.map(|it| it.gaps).unwrap_or_default();
                gaps.record_block(header.height, header.timestamp_ms);
                head = Some(Head {
                    gaps,
                    header,
                    received_at,
                    is_new,
                });
                self.logged_at = received_at;
            }
            _ => self.log_progress(next_height),
        }
        let failure = blocking_condition.map(|blocking_condition| Failure {
            message: blocking_condition.to_string().into(),
            needs_user: true,
        });
        self.progress.send_replace(Progress {
            next_height,
            head,
            live_page,
            failure,
            unannounced_retirement,
            announcement_slot_end,
        });
        Ok(())
    }

    fn is_continued(&self) -> bool {
        (self.advanced_at).is_some_and(|it| it.elapsed() < MAX_UNCHECKED_GAP)
    }

    /// One source's word is not enough, because it may be behind, or never admit to the end of the log.
    async fn is_latest(&mut self, header: &LogHeader, is_last: bool) -> Result<bool> {
        // A source's last page was current when it was requested, however long it has taken.
        let read_at = (self.advanced_at.filter(|_| is_last)).unwrap_or_else(Instant::now);
        Ok(match self.latest_height {
            _ if is_last && self.is_recent(header) => true,
            Some((height, _)) if header.height < height => false,
            Some((_, time)) if read_at < time + LATEST_HEIGHT_LIFETIME => true,
            _ => header.height >= self.fetch_latest_header().await?.height,
        })
    }

    /// A change may have replaced the timing of genesis.
    fn is_recent(&self, header: &LogHeader) -> bool {
        let network = Network {
            parameters: self.client.get_parameters(),
            ..*self.client.get_network()
        };
        is_recent(&network, header)
    }

    async fn fetch_latest_height(&mut self) -> Result<Height> {
        match self.latest_height {
            Some((height, fetched_at)) if fetched_at.elapsed() < LATEST_HEIGHT_LIFETIME => {
                Ok(height)
            }
            _ => Ok(self.fetch_latest_header().await?.height),
        }
    }

    async fn fetch_latest_header(&mut self) -> Result<LogHeader> {
        let requested_at = Instant::now();
        let header = self.client.fetch_latest_header().await;
        let header = header.context("no validator could be reached")?;
        self.page_timeout = (REQUESTS_PER_PAGE * requested_at.elapsed()).min(MAX_PAGE_DURATION);
        self.state_file.check_headers(vec![header]).await?;
        self.latest_height = Some((header.height, Instant::now()));
        Ok(header)
    }

    fn log_progress(&mut self, next_height: Height) {
        if self.logged_at.elapsed() >= PROGRESS_INTERVAL {
            self.logged_at = Instant::now();
            tracing::info!("checking the log for earlier payments: block {next_height}");
        }
    }
}

/// Returns a lister that has confirmed a page from the cursor on.
async fn wait_for_listing(client: Client, state_file: StateFile) -> Result<TransferLister> {
    if state_file.account.is_master() {
        return std::future::pending().await;
    }
    let mut lister = TransferLister::new(client, state_file.get_sender());
    loop {
        // After the pause, blocks follow this position even if the cursor keeps up with the log.
        let start = read_cursor(&state_file).await?;
        sleep(DOWNLOAD_DURATION).await;
        let cursor = read_cursor(&state_file).await?;
        let start = start.max(LogPosition::from_height(cursor.height.minus(1)));
        if (lister.list_page(start, false).await).is_ok_and(|page| page.end > start) {
            return Ok(lister);
        }
    }
}

/// Returns once another process has moved the cursor past `height`.
async fn wait_until_cursor_passes(state_file: &StateFile, height: Height) -> Result<()> {
    loop {
        sleep(DOWNLOAD_DURATION).await;
        if read_cursor(state_file).await?.height > height {
            return Ok(());
        }
    }
}

async fn read_cursor(state_file: &StateFile) -> Result<LogPosition> {
    let height = state_file.get_next_height();
    Ok(LogPosition::from_height(height.await?))
}

/// Returns the page of the blocks from `first_height` up to the one with `header`.
fn create_block_page(
    header: LogHeader,
    receipts: Vec<Receipt>,
    first_height: Height,
    is_last: bool,
) -> Page {
    Page {
        start: LogPosition::from_height(first_height),
        end: LogPosition::from_height(header.height.plus(1)),
        receipts,
        header: Some(header),
        is_last,
    }
}
