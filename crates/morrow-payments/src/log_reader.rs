//! Brings the record up to date with the log.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::{BoxFuture, FutureExt};
use futures::stream::{self, StreamExt, TryStreamExt};
use morrow_client::{Client, FollowConfig, Follower, Lookup, VerifiedBlock};
use morrow_types::{Height, LogHeader, MAX_ID_LEAD_MS};
use tokio::sync::{Mutex, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::boundary::find_boundary;
use crate::id::Tag;
use crate::record::Cursor;
use crate::{LogImport, Record};

/// Above this many references, reading the blocks always costs the validators less than lookups.
const MAX_LOOKUP_TAG_COUNT: usize = 2048;
const MAX_CONCURRENT_LOOKUPS: usize = 64;
/// How far before a key's creation time the log is searched if block time contradicts that time.
const CLOCK_ERROR_MARGIN_MS: u64 = 25 * HOUR_MS;
/// A cursor that is further behind is logged.
const MAX_QUIET_LAG_MS: u64 = 72 * HOUR_MS;
const HOUR_MS: u64 = 3_600_000;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const CURRENT_DURATION: Duration = Duration::from_secs(5);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const REPLACED_MESSAGE: &str = "the state file was replaced while it was in use";
const PRUNED_ADVICE: &str = "Another copy of the state file may have paid in the unread blocks. If they are pruned, run `morrow reconcile` with --archive, or, if this file was not restored and no other copy was used, with --skip-pruned (reads all retained blocks) or --skip-unread (reads none)";

pub struct LogReader {
    pub client: Client,
    pub record: Record,
    timeout: Duration,
    /// The latest known header, and when it was requested.
    latest: Mutex<Option<(LogHeader, Instant)>>,
    /// A lower bound of the stored cursor's `read_ms`, or 0 before it is loaded.
    read_ms: AtomicU64,
    /// When the cursor was last seen to be in the latest slot.
    current_at: watch::Sender<Option<Instant>>,
    /// The latest block that [`Self::follow_blocks`] has committed, and when it arrived.
    followed: watch::Sender<Option<(LogHeader, Instant)>>,
    /// Held by the task that reads blocks.
    scan_lock: Mutex<()>,
    pub lookup_permits: Semaphore,
}

impl LogReader {
    pub fn new(client: Client, record: Record, timeout: Duration) -> Self {
        Self {
            client,
            record,
            timeout,
            latest: Mutex::default(),
            read_ms: AtomicU64::new(0),
            current_at: watch::Sender::new(None),
            followed: watch::Sender::new(None),
            scan_lock: Mutex::default(),
            lookup_permits: Semaphore::new(MAX_CONCURRENT_LOOKUPS),
        }
    }

    /// Waits until the latest header satisfies `is_usable`, and returns it.
    pub async fn wait_for_header(
        &self,
        is_usable: impl Fn(&LogHeader) -> bool,
    ) -> Result<LogHeader> {
        let mut failure = "no validator could be reached".to_owned();
        let poll = async {
            loop {
                match self.get_latest_header().await {
                    Ok(header) if is_usable(&header) => return header,
                    Ok(header) => {
                        failure = format!("the log has stopped at height {}", header.height)
                    }
                    Err(error) => failure = format!("no validator could be reached: {error:#}"),
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let header = timeout(self.timeout, poll).await.ok();
        header.with_context(|| format!("{failure}. Run the same command again"))
    }

    /// Returns whether, a moment ago, the record had read every slot before the current one.
    pub fn is_current(&self) -> bool {
        (self.current_at.borrow()).is_some_and(|current_at| current_at.elapsed() < CURRENT_DURATION)
    }

    async fn get_latest_header(&self) -> Result<LogHeader> {
        let mut latest = self.latest.lock().await;
        if let Some((header, fetched_at)) = *latest
            && fetched_at.elapsed() < POLL_INTERVAL
        {
            return Ok(header);
        }
        let fetched = self.client.fetch_latest_block_time().await?.header;
        let known = latest.map(|(header, _)| header);
        let header = known
            .filter(|known| known.height > fetched.height)
            .unwrap_or(fetched);
        *latest = Some((header, Instant::now()));
        Ok(header)
    }

    /// Returns the stored cursor. On the first use of a network, it starts at the key's creation.
    pub async fn load_cursor(&self, latest: LogHeader) -> Result<Cursor> {
        loop {
            let stored = self
                .record
                .execute(|tables| Ok((tables.get_cursor()?, tables.get_created_ms()?)));
            let (cursor, created_ms) = stored.await?;
            if let Some(cursor) = cursor {
                self.read_ms.fetch_max(cursor.read_ms, Ordering::Relaxed);
                return Ok(cursor);
            }
            let read_ms = self.find_start_ms(created_ms, latest).await.max(1);
            let cursor = Cursor {
                read_ms,
                next_height: None,
            };
            self.record
                .execute(move |tables| tables.advance_cursor(cursor))
                .await?;
        }
    }

    /// Converts the wall-clock time of the key's creation to a block time that is not later.
    async fn find_start_ms(&self, created_ms: u64, latest: LogHeader) -> u64 {
        let start_ms = created_ms.saturating_sub(MAX_ID_LEAD_MS);
        if start_ms > latest.timestamp_ms {
            return latest.timestamp_ms.saturating_sub(CLOCK_ERROR_MARGIN_MS);
        }
        match find_boundary(&self.client, start_ms, latest).await.previous {
            Some(block) if block.lag_ms > 0 => block
                .header
                .timestamp_ms
                .saturating_sub(CLOCK_ERROR_MARGIN_MS),
            _ => start_ms,
        }
    }

    /// Returns a lower bound of the cursor's `read_ms`, without a transaction if one is known.
    pub async fn get_read_ms(&self, latest: LogHeader) -> Result<u64> {
        match self.read_ms.load(Ordering::Relaxed) {
            0 => Ok(self.load_cursor(latest).await?.read_ms),
            read_ms => Ok(read_ms),
        }
    }

    /// Records every id with one of `tags` that was ordered in a slot before that of `latest`.
    /// `None` stands for all tags.
    ///
    /// Reading blocks costs in proportion to the network's traffic, and lookups in proportion to
    /// the tags. The two work toward each other, so the faster does most of the work.
    pub async fn find_earlier_payments(
        &self,
        tags: Option<&[Tag]>,
        latest: LogHeader,
    ) -> Result<()> {
        let schedule = self.record.account.schedule;
        let slot = schedule.get_slot(latest.timestamp_ms);
        let until_ms = schedule.get_start_ms(slot);
        let read_ms = self.get_read_ms(latest).await?;
        if read_ms >= until_ms {
            self.current_at.send_replace(Some(Instant::now()));
            return Ok(());
        }
        // A cursor of 1 is at the start of the log, whose time is not known yet.
        if read_ms > 1 && until_ms - read_ms > MAX_QUIET_LAG_MS {
            tracing::warn!(
                "the state file has not read the last {} hours of the log; run `morrow reconcile` before validators prune them",
                (until_ms - read_ms) / HOUR_MS
            );
        }
        let mut scan = std::pin::pin!(self.read_blocks(until_ms, latest));
        let Some(tags) = tags.filter(|tags| tags.len() <= MAX_LOOKUP_TAG_COUNT) else {
            return scan.await;
        };
        let mut lookups = self.look_up_tags(tags, 0..slot, latest);
        tokio::select! {
            result = &mut scan => match result {
                Ok(()) => Ok(()),
                Err(error) => lookups.await.map_err(|_| error),
            },
            result = &mut lookups => match result {
                Ok(()) => Ok(()),
                Err(_) => scan.await,
            },
        }
    }

    /// Records every id with one of `tags` that is already ordered in the slot of `latest`. The
    /// network removes a duplicate there, but not a rewritten reference, which has another id.
    pub async fn find_recent_payments(&self, tags: &[Tag], latest: LogHeader) -> Result<()> {
        let slot = self.record.account.schedule.get_slot(latest.timestamp_ms);
        if tags.len() <= MAX_LOOKUP_TAG_COUNT
            && self
                .look_up_tags(tags, slot..slot + 1, latest)
                .await
                .is_ok()
        {
            return Ok(());
        }
        self.read_blocks(latest.timestamp_ms + 1, latest).await
    }

    /// Looks up the ids of `tags` in `slots`, down to the cursor.
    fn look_up_tags<'a>(
        &'a self,
        tags: &'a [Tag],
        slots: Range<u64>,
        latest: LogHeader,
    ) -> BoxFuture<'a, Result<()>> {
        let (sender, schedule) = (self.record.account.sender, self.record.account.schedule);
        let is_unread =
            move |slot: &u64| *slot >= schedule.get_slot(self.read_ms.load(Ordering::Relaxed));
        let slots = slots.rev().take_while(is_unread);
        let ids =
            slots.flat_map(move |slot| tags.iter().map(move |tag| schedule.derive_id(slot, tag)));
        let current_slot = schedule.get_slot(latest.timestamp_ms);
        let look_up = move |id| async move {
            let _permit = self.lookup_permits.acquire().await?;
            match self.client.get_receipt(sender, id).await? {
                Lookup::Found(receipt) => self.record.add_receipt(receipt).await.map(drop),
                Lookup::Expired => Ok(()),
                Lookup::NotYetKnown if schedule.get_slot(id.get_created_ms()) == current_slot => {
                    Ok(())
                }
                Lookup::NotYetKnown | Lookup::Unknown(_) => {
                    bail!("the result of id {id} is unknown")
                }
            }
        };
        stream::iter(ids)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_LOOKUPS, look_up)
            .boxed()
    }

    /// Reads blocks until the cursor is at `until_ms`, which is at most just after `latest`.
    pub async fn read_blocks(&self, until_ms: u64, latest: LogHeader) -> Result<()> {
        let _guard = self.scan_lock.lock().await;
        if self.read_ms.load(Ordering::Relaxed) >= until_ms {
            return Ok(());
        }
        let cursor = self.load_cursor(latest).await?;
        if cursor.read_ms >= until_ms {
            return Ok(());
        }
        let from_height = self.find_height(cursor, latest).await?;
        let mut follower = self.client.follow(FollowConfig::new(from_height));
        let mut import = LogImport::new(&self.record);
        let mut progress_at = Instant::now() + PROGRESS_INTERVAL;
        loop {
            let block = self.receive_block(&mut follower).await?;
            import.add_block(&block).await?;
            self.read_ms.fetch_max(import.read_ms, Ordering::Relaxed);
            let header = block.get_header();
            if header.timestamp_ms + 1 >= until_ms {
                break;
            }
            if Instant::now() >= progress_at {
                progress_at += PROGRESS_INTERVAL;
                tracing::info!(
                    "checking the log for earlier payments: block {} of {}; if the state file was not restored and no other copy was used, `morrow reconcile --skip-unread` omits this",
                    header.height,
                    latest.height
                );
            }
        }
        import.commit().await?;
        self.read_ms.fetch_max(import.read_ms, Ordering::Relaxed);
        ensure!(import.read_ms >= until_ms, REPLACED_MESSAGE);
        Ok(())
    }

    /// Commits each block after `latest` as it arrives. The record must have read up to `latest`.
    pub async fn follow_blocks(&self, latest: LogHeader) -> Result<Infallible> {
        let mut follower = self.client.follow(FollowConfig::new(latest.height.plus(1)));
        loop {
            let block = self.receive_block(&mut follower).await?;
            let (header, received_at) = (*block.get_header(), Instant::now());
            let mut import = LogImport::new(&self.record);
            import.add_block(&block).await?;
            import.commit().await?;
            ensure!(import.read_ms > header.timestamp_ms, REPLACED_MESSAGE);
            self.read_ms.fetch_max(import.read_ms, Ordering::Relaxed);
            self.followed.send_replace(Some((header, received_at)));
            self.current_at.send_replace(Some(received_at));
        }
    }

    /// Returns the latest followed header and the milliseconds since it arrived, if it is recent.
    pub fn get_followed_header(&self) -> Option<(LogHeader, u64)> {
        let (header, received_at) = (*self.followed.borrow())?;
        let age = received_at.elapsed();
        (age < self.get_max_block_gap()).then_some((header, age.as_millis() as u64))
    }

    /// Waits until a result of [`Self::get_followed_header`] satisfies `is_usable`.
    pub async fn wait_for_followed_header(
        &self,
        is_usable: impl Fn(&LogHeader, u64) -> bool,
    ) -> LogHeader {
        let mut changes = self.followed.subscribe();
        loop {
            match self.get_followed_header() {
                Some((header, age_ms)) if is_usable(&header, age_ms) => return header,
                _ => changes.changed().await.expect("self holds the sender"),
            }
        }
    }

    pub async fn wait_until_not_following(&self) {
        while let Some((_, age_ms)) = self.get_followed_header() {
            sleep(self.get_max_block_gap() - Duration::from_millis(age_ms)).await;
        }
    }

    pub async fn wait_for_followed_block(&self) -> Result<()> {
        let max_gap = self.get_max_block_gap();
        let change = timeout(max_gap, self.followed.subscribe().changed()).await;
        Ok(change.with_context(|| format!("no new block has arrived within {max_gap:?}"))??)
    }

    fn get_max_block_gap(&self) -> Duration {
        let interval_ms = self.client.get_network().parameters.block_interval_ms;
        CURRENT_DURATION + Duration::from_millis(2 * interval_ms)
    }

    async fn receive_block(&self, follower: &mut Follower) -> Result<VerifiedBlock> {
        match timeout(self.timeout, follower.next_block()).await {
            Ok(Ok(block)) => block.context("the block stream ended"),
            Ok(Err(error)) => bail!("{error}. {PRUNED_ADVICE}"),
            Err(_) => bail!(
                "no validator sent a block within {:?}. {PRUNED_ADVICE}",
                self.timeout
            ),
        }
    }

    /// Returns a height from which blocks continue `cursor` without a gap.
    async fn find_height(&self, cursor: Cursor, latest: LogHeader) -> Result<Height> {
        if let Some(height) = cursor.next_height {
            return Ok(height);
        }
        let boundary = find_boundary(&self.client, cursor.read_ms, latest).await;
        match (boundary.previous, boundary.first.height) {
            (Some(previous), _) => Ok(previous.header.height),
            (None, Height(1)) => Ok(Height(1)),
            (None, height) => {
                bail!("no validator provides the blocks before height {height}. {PRUNED_ADVICE}")
            }
        }
    }

    /// Moves the cursor to the block with `header`, on the user's word that no other record paid
    /// before it. This record's own attempts in the skipped blocks stay unknown.
    pub async fn skip_to_block(&self, header: LogHeader) -> Result<()> {
        let skip = self.record.execute(move |tables| {
            let read_ms = tables.get_read_ms()?;
            if read_ms >= header.timestamp_ms || header.height == Height(1) {
                return Ok(());
            }
            for (tag, entry) in tables.list_attempts()? {
                if !tables.is_expired(&entry, read_ms) {
                    tables.require_proof(&tag)?;
                }
            }
            tables.advance_cursor(Cursor {
                read_ms: header.timestamp_ms,
                next_height: Some(header.height),
            })
        });
        skip.await
    }
}
