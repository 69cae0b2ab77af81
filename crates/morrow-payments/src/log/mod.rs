//! Keeps the record current with the log, and lets payments and lookups wait for that.

mod announcement;
pub(crate) mod continuity;
mod file_barrier;
mod follower;
mod import;
mod pruning;
mod quorum_read;
pub(crate) mod source;

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use announcement::{UnindexedBlocks, check_skipped_announcement};
use anyhow::{Result, anyhow, bail};
use continuity::{is_refusal, search_for_lost_blocks};
use follower::LogFollower;
pub use import::{LogImport, LogSpan};
use morrow_client::{Client, SubmitterConfig, get_unix_ms};
use morrow_types::{BlockGaps, Height, LogHeader, Network, Parameters};
pub use pruning::{check_pruned, find_first_height};
use quorum_read::QuorumReader;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::engine::Change;
use crate::rotation::Retirement;
use crate::{StateFile, Timestamp};

/// The limit on the wait for a negative answer, unless the configured timeout is shorter.
pub const MAX_FRESHNESS_WAIT: Duration = Duration::from_secs(10);
/// A block is overdue this long after two block intervals.
const MAX_BLOCK_DELAY: Duration = Duration::from_secs(5);
/// A network cannot be restored from backups between two reads that are this close in time.
const MAX_UNCHECKED_GAP: Duration = Duration::from_millis(morrow_types::MAX_BLOCK_RELIANCE_MS);
/// A block that has had no successor for this many intervals may be the last of its generation.
const MAX_UNCHECKED_INTERVALS: u32 = 3;
/// For how long a comparison that has timed out fails other recorded payments.
const FAILED_COMPARISON_LIFETIME: Duration = Duration::from_secs(7);
/// For how long the result of one comparison serves other recorded payments.
const COMPARISON_LIFETIME: Duration = Duration::from_secs(1);
const COMPARISON_RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, thiserror::Error)]
#[error("the validators have not confirmed that the log still has the state file's payments ({0})")]
pub struct UncomparedStateFile(String);

/// The latest block that was the end of the log when the record reached it.
#[derive(Clone, Copy)]
pub struct Head {
    pub header: LogHeader,
    pub received_at: Instant,
    /// False for an old block that may be the last of a stopped network.
    pub is_new: bool,
    pub gaps: BlockGaps,
}

#[derive(Clone)]
pub struct Failure {
    pub message: Arc<str>,
    /// Whether it lasts until the user acts, so that waiting is useless.
    pub needs_user: bool,
}

/// What the follower has committed to the record.
#[derive(Clone, Default)]
pub struct Progress {
    /// The record has every payment in the blocks below this height.
    pub next_height: Height,
    pub head: Option<Head>,
    /// The header of the latest page, if that page kept up with a growing log, and until when the
    /// next one is due. On a slow link, the checks of a page outlast the stall timeout of `head`.
    pub live_page: Option<(LogHeader, Instant)>,
    /// The failure of the latest read.
    pub failure: Option<Failure>,
    /// Set if the key has a successor, and the blocks that were read do not say so.
    pub unannounced_retirement: Option<Retirement>,
    /// See [`crate::engine::Engine::get_announcement_slot_end`].
    pub announcement_slot_end: Option<Timestamp>,
}

pub struct LogReader {
    pub client: Client,
    pub state_file: StateFile,
    /// `None` selects the default of the latest verified epoch.
    timeout: Option<Duration>,
    /// The start of one timeout for all waits. With `None`, each wait has its own.
    pub timeout_started_at: Option<Instant>,
    /// A height, and whether its block enforces deadlines.
    pub deadline_support: Mutex<(Height, bool)>,
    /// Whether the follower stores the receipts that it finds.
    stores_receipts: bool,
    quorum_reader: QuorumReader,
    /// Held while the cutover is announced.
    announcement: Mutex<()>,
    /// When a comparison for recorded payments last ended without a refusal, and its result.
    comparison: Mutex<Option<(Instant, Result<(), UncomparedStateFile>)>>,
    /// The follower starts on first use, so that a repeat of paid references reads no block.
    follower: OnceLock<(watch::Receiver<Progress>, AbortOnDropHandle<()>)>,
}

impl LogReader {
    pub fn new(
        client: Client,
        state_file: StateFile,
        timeout: Option<Duration>,
        stores_receipts: bool,
    ) -> Self {
        // The job precedes every decision. If it fails, so do they, or the follower's next commit.
        drop(state_file.apply_change(Change::Trust(client.get_verifier().clone())));
        Self {
            quorum_reader: QuorumReader::new(client.clone()),
            client,
            state_file,
            timeout,
            timeout_started_at: None,
            stores_receipts,
            announcement: Mutex::default(),
            comparison: Mutex::default(),
            deadline_support: Mutex::default(),
            follower: OnceLock::new(),
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout.unwrap_or_else(|| {
            let network = Network {
                parameters: self.client.get_parameters(),
                ..*self.client.get_network()
            };
            SubmitterConfig::new(&network).timeout
        })
    }

    /// Returns the end of a wait of at most `max_wait` that starts now.
    fn compute_deadline(&self, max_wait: Duration) -> Instant {
        let (now, timeout) = (Instant::now(), self.get_timeout());
        (self.timeout_started_at.unwrap_or(now) + timeout).min(now + max_wait)
    }

    /// Returns `None` once the timeout has passed since `started_at`. A new epoch can extend it.
    pub async fn run_with_timeout<F: Future>(
        &self,
        started_at: Instant,
        future: F,
    ) -> Option<F::Output> {
        let mut future = pin!(future);
        loop {
            match timeout_at(started_at + self.get_timeout(), &mut future).await {
                Err(_) if Instant::now() < started_at + self.get_timeout() => {}
                result => return result.ok(),
            }
        }
    }

    pub fn watch_progress(&self) -> watch::Receiver<Progress> {
        let (receiver, _) = self.follower.get_or_init(|| {
            let (sender, receiver) = watch::channel(Progress::default());
            let (client, state_file) = (self.client.clone(), self.state_file.clone());
            let follower = LogFollower::new(client, state_file, self.stores_receipts, sender);
            (
                receiver,
                AbortOnDropHandle::new(tokio::spawn(follower.follow_log())),
            )
        });
        receiver.clone()
    }

    /// Replaces the follower with one that has read up to `head`, and stops there.
    #[cfg(test)]
    pub fn set_head(&self, head: Head) {
        let (sender, receiver) = watch::channel(Progress {
            head: Some(head),
            ..Progress::default()
        });
        let task = tokio::spawn(async move { sender.closed().await });
        assert!(
            self.follower
                .set((receiver, AbortOnDropHandle::new(task)))
                .is_ok()
        );
    }

    /// Fails if the network may have lost the record's payments. It does while no node answers,
    /// because a process that was cut off through a whole recovery sees only an outage.
    pub async fn check_recorded_payments(&self) -> Result<()> {
        self.client.get_stop_cause().map_or(Ok(()), Err)?;
        let head = self.follower.get().and_then(|(it, _)| it.borrow().head);
        let interval = Duration::from_millis(self.client.get_parameters().block_interval_ms);
        let max_age = MAX_UNCHECKED_GAP.min(MAX_UNCHECKED_INTERVALS * interval);
        // The last block of a stopped node looks new whenever the local clock passes its time.
        if head.is_some_and(|it| it.is_new && it.get_age() < max_age)
            && self.client.has_confirmed_generation()
        {
            return Ok(());
        }
        let mut comparison = self.comparison.lock().await;
        let result = match &*comparison {
            Some((ended_at, result)) if ended_at.elapsed() < COMPARISON_LIFETIME => result.clone(),
            // The chunks of one file must not each wait for the timeout.
            Some((ended_at, Err(error))) if ended_at.elapsed() < FAILED_COMPARISON_LIFETIME => {
                Err(error.clone())
            }
            _ => {
                // The future is large and rarely needed.
                let result = Box::pin(self.compare_state_file()).await?;
                comparison.insert((Instant::now(), result)).1.clone()
            }
        };
        Ok(result?)
    }

    /// The outer error is a refusal of the record. It retries until the timeout.
    async fn compare_state_file(&self) -> Result<Result<(), UncomparedStateFile>> {
        let deadline = self.compute_deadline(self.get_timeout());
        let mut reason = "too few nodes have answered in time".to_owned();
        let search = || async {
            self.client.confirm_generation().await?;
            search_for_lost_blocks(&self.client, &self.state_file).await
        };
        while let Ok(result) = timeout_at(deadline, search()).await {
            self.client.get_stop_cause().map_or(Ok(()), Err)?;
            match result {
                Err(error) if !is_refusal(&error) => reason = format!("{error:#}"),
                result => return result.map(Ok),
            }
            sleep(COMPARISON_RETRY_DELAY).await;
        }
        Ok(Err(UncomparedStateFile(reason)))
    }

    /// Waits until `is_reached` holds. Fails at `deadline`, or once only the user can help.
    pub async fn wait_until(
        &self,
        deadline: Instant,
        is_reached: impl Fn(&Progress) -> bool,
    ) -> Result<Progress> {
        let result = timeout_at(deadline, self.wait_for_progress(is_reached)).await;
        result.unwrap_or_else(|_| Err(self.describe_failure()))
    }

    pub fn describe_failure(&self) -> anyhow::Error {
        self.watch_progress().borrow().describe_failure()
    }

    /// Like [`Self::wait_until`], without a deadline.
    pub async fn wait_for_progress(
        &self,
        is_reached: impl Fn(&Progress) -> bool,
    ) -> Result<Progress> {
        let mut receiver = self.watch_progress();
        let is_final = |progress: &Progress| progress.needs_user() || is_reached(progress);
        let reached = receiver.wait_for(is_final).await.ok().map(|it| it.clone());
        match reached {
            Some(progress) if !progress.needs_user() => Ok(progress),
            Some(progress) => Err(progress.describe_failure()),
            None => Err(receiver.borrow().describe_failure()),
        }
    }

    /// Like [`Self::wait_until`], but fails only once the record has not advanced for `timeout`.
    /// Returns the longest time without an advance.
    pub async fn wait_while_advancing(
        &self,
        timeout: Duration,
        is_reached: impl Fn(&Progress) -> bool,
    ) -> Result<Duration> {
        let (mut next_height, mut max_wait) = (Height(0), Duration::ZERO);
        loop {
            let started_at = Instant::now();
            let has_advanced = |it: &Progress| is_reached(it) || it.next_height > next_height;
            let progress = self.wait_until(started_at + timeout, has_advanced).await?;
            max_wait = max_wait.max(started_at.elapsed());
            if is_reached(&progress) {
                return Ok(max_wait);
            }
            next_height = progress.next_height;
        }
    }

    /// Waits until the record has every payment that had a receipt at the time of this call, and
    /// the time of a block that is no earlier.
    pub async fn wait_until_fresh(&self) -> Result<()> {
        let deadline = self.compute_deadline(MAX_FRESHNESS_WAIT);
        let bound = self.wait_for_quorum_height(deadline).await?;
        // A hostile source can omit the header of a true page, which leaves the time of an earlier slot.
        loop {
            let next_height = self.watch_progress().borrow().next_height;
            let job = (self.state_file).query(|it| Ok(it.get_cursor().get_timestamp_height()));
            if job.await?.unwrap_or_default() >= bound {
                return Ok(());
            }
            (self.wait_until(deadline, |it| it.next_height > next_height)).await?;
        }
    }

    /// Returns a height above which no block had a receipt at this call, once the record has that block.
    async fn wait_for_quorum_height(&self, deadline: Instant) -> Result<Height> {
        let mut bounds = self.quorum_reader.join_next_read();
        let mut is_open = true;
        loop {
            let bound = *bounds.borrow_and_update();
            let has_read = |progress: &Progress| bound.is_some_and(|it| progress.next_height > it);
            if bound.is_none() && Instant::now() >= deadline {
                bail!(
                    "fewer than a quorum of members report their height and are ready, so a later block may exist"
                );
            }
            // Members can be unready for a moment, so one failed read is not final.
            if bound.is_none() && !is_open {
                (bounds, is_open) = (self.quorum_reader.join_next_read(), true);
            }
            tokio::select! {
                change = bounds.changed(), if is_open => is_open = change.is_ok(),
                result = self.wait_until(deadline, has_read) => {
                    if bound.is_some() || Instant::now() < deadline {
                        return result.map(|_| bound.expect("the wait succeeds only with a bound"));
                    }
                }
            }
        }
    }
}

pub fn get_max_block_gap(parameters: Parameters) -> Duration {
    MAX_BLOCK_DELAY + Duration::from_millis(2 * parameters.block_interval_ms)
}

impl Head {
    /// Returns the time after which the next block is overdue.
    pub fn get_stall_timeout(&self, parameters: Parameters) -> Duration {
        get_max_block_gap(parameters) + self.gaps.get_stall_allowance(parameters)
    }

    /// Returns whether the later block at `height` was created within `timeout` before `now`, without
    /// the wall clock. `latest_height` is the end of the log, with the time at which it was fetched.
    fn is_successor_new(
        &self,
        height: Height,
        latest_height: Option<(Height, Instant)>,
        timeout: Duration,
        now: Instant,
    ) -> bool {
        (self.is_new && now < self.received_at + timeout)
            || latest_height.is_some_and(|(latest, time)| height > latest && now < time + timeout)
    }

    /// The monotonic clock misses the time that a block has waited in a socket or a suspended
    /// machine, and the wall clock can be behind, so the larger age counts.
    fn get_age(&self) -> Duration {
        let age_ms = get_unix_ms().saturating_sub(self.header.timestamp_ms);
        Duration::from_millis(age_ms).max(self.received_at.elapsed())
    }
}

impl Progress {
    /// Returns the time of `head`, or the Unix epoch without one.
    pub fn get_block_time(&self) -> Timestamp {
        Timestamp(self.head.map_or(0, |head| head.header.timestamp_ms))
    }

    /// Returns the header of `live_page`, unless the next page is overdue or has failed.
    pub fn get_live_header(&self) -> Option<LogHeader> {
        let (header, due_at) = self.live_page?;
        (self.head.is_some() && self.failure.is_none() && Instant::now() < due_at).then_some(header)
    }

    pub fn needs_user(&self) -> bool {
        self.failure.as_ref().is_some_and(|it| it.needs_user)
    }

    pub fn describe_failure(&self) -> anyhow::Error {
        match &self.failure {
            Some(failure) => anyhow!("{}", failure.message),
            None => anyhow!(
                "the state file has read the log only up to height {}",
                self.next_height.minus(1)
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;

    use super::*;

    #[test]
    fn block_that_was_missed_during_a_pause_is_not_new() {
        let (start, timeout) = (Instant::now(), Duration::from_secs(7));
        let (soon, resumed_at) = (start + timeout / 2, start + 3 * timeout);
        let head = Head {
            header: LogHeader::deserialize(&mut &[0; 256][..]).unwrap(),
            received_at: start,
            is_new: true,
            gaps: BlockGaps::default(),
        };
        let latest = Some((Height(0), start));
        assert!(head.is_successor_new(Height(1), None, timeout, soon));
        assert!(!head.is_successor_new(Height(1), latest, timeout, resumed_at));

        // The next page follows at once, and only a block above the current end of the log is new.
        let head = Head {
            received_at: resumed_at,
            is_new: false,
            ..head
        };
        assert!(!head.is_successor_new(Height(5), latest, timeout, resumed_at));
        let latest = Some((Height(5), resumed_at));
        assert!(!head.is_successor_new(Height(5), latest, timeout, resumed_at));
        assert!(head.is_successor_new(Height(6), latest, timeout, resumed_at));
    }
}
