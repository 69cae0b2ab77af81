//! Schedules the scrub, and fills the archive's gaps from other nodes. No error stops another task.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use morrow_storage::BlockReader;
use morrow_types::{BlockChunk, Height, LogHeader, LogVerifier};
use rangemap::RangeSet;

use crate::archive::subtract_heights;
use crate::error::{Result, StoreError};
use crate::hash_chain::{follow_hash_chain, split_at_pinned_headers};
use crate::retention::Task;
use crate::scrub::ScrubCursor;
use crate::{Archive, Publisher};

const SCRUB_BYTES_PER_SECOND: u64 = 1 << 20;
/// One source is used for this long, so that a slow one cannot delay a repair without end.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The limit on the pause after an attempt that has failed, and so has not shown that no node has the blocks.
const MAX_ERROR_DELAY: Duration = Duration::from_secs(16);
/// If no awaited handover arrives for this long, objects are published without them. A claim can be false.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(600);

/// Unverified chunks. A failure ends them.
pub type ChunkStream<'a> = Box<dyn Iterator<Item = BlockChunk> + 'a>;

/// Opens a lazy stream from one node. It begins with that node's lowest block at the given heights.
pub type BlockSource<'a> = Box<dyn Fn(Range<u64>) -> ChunkStream<'a> + 'a>;

/// The nodes from which an archive is repaired.
pub trait BlockSources: Send {
    /// Returns the nodes, in the order in which they are asked.
    fn list_sources(&self) -> Vec<BlockSource<'_>>;

    /// Returns whether the nodes show that the log has `header`, although its key is retired.
    fn confirm_header(&self, header: &LogHeader) -> bool;

    /// Returns the epochs whose handovers some node claims, or all epochs while that is unknown.
    fn list_claimed_epochs(&self) -> RangeSet<u64>;
}

/// The pace of a [`Repairer`].
#[derive(Clone, Copy)]
pub struct RepairOptions {
    /// The least pause after the scrub of a directory or of an object.
    pub scrub_interval: Duration,
    /// The pause after an attempt without progress doubles up to this.
    pub max_retry_delay: Duration,
    /// Where the scrub begins.
    pub seed: u64,
}

/// What a driver logs.
#[derive(Debug)]
pub enum RepairEvent {
    /// The objects at these heights are newly found to be missing or altered.
    Damage(Range<u64>),
    /// All or part of this gap is filled.
    Progress(Range<u64>),
    /// No node has sent a block of this gap.
    NoSource(Range<u64>),
    /// A task has failed. [`StoreError::Chain`] means that a node has sent invalid blocks.
    Failure(StoreError),
}

/// A scrub, and the time of its next step.
struct Scrub {
    cursor: ScrubCursor,
    due_at: Duration,
}

/// Scrubs an archive. With a publisher, it also repairs it.
pub struct Repairer {
    archive: Arc<Archive>,
    publisher: Option<Arc<Publisher>>,
    blocks: BlockReader,
    verifier: Arc<LogVerifier>,
    options: RepairOptions,
    /// Of the directories, of all objects, and of the damaged ones, which another process may repair.
    scrubs: [Scrub; 3],
    reported_damage: RangeSet<u64>,
    /// The number of stored handovers, and the time since which a further one is awaited.
    handover_wait: Option<(usize, Duration)>,
    /// The gaps before the latest attempt. They are tried again at `retry_at`, and others at once.
    attempted_gaps: Vec<Range<u64>>,
    retry_at: Duration,
    retry_delay: Duration,
}

impl Repairer {
    /// Sends no request.
    pub fn new(
        archive: Arc<Archive>,
        publisher: Option<Arc<Publisher>>,
        blocks: BlockReader,
        verifier: Arc<LogVerifier>,
        options: RepairOptions,
    ) -> Self {
        Self {
            archive,
            publisher,
            blocks,
            verifier,
            options,
            scrubs: std::array::from_fn(|_| Scrub {
                cursor: ScrubCursor::new(options.seed),
                due_at: Duration::ZERO,
            }),
            reported_damage: RangeSet::new(),
            handover_wait: None,
            attempted_gaps: Vec::new(),
            retry_at: Duration::ZERO,
            retry_delay: Duration::ZERO,
        }
    }

    /// Does the work that is due, which can take minutes. A driver calls it about once a second.
    /// `read_clock` returns a monotonic time.
    pub fn run_step(
        &mut self,
        sources: &dyn BlockSources,
        read_clock: &dyn Fn() -> Duration,
        report: &mut dyn FnMut(RepairEvent),
    ) {
        // During an outage the scrub would skip objects, and the pause between repairs would grow.
        if self.archive.get_covered_heights().is_err()
            || self.archive.lock_state().failed_tasks.contains(&Task::Poll)
        {
            return;
        }
        let mut results = Vec::from(self.scrub_archive(read_clock()));
        self.archive.publish_heights(&self.blocks);
        let damaged = self.archive.get_damaged_heights();
        let new_damage = subtract_heights(&damaged, &self.reported_damage);
        (new_damage.into_iter()).for_each(|it| report(RepairEvent::Damage(it)));
        self.reported_damage = damaged;
        if let Some(publisher) = self.publisher.clone() {
            results.extend([
                publisher.record_scrub_results(),
                self.update_awaited_epochs(&publisher, sources, read_clock()),
                self.repair_due_gaps(&publisher, sources, read_clock, report),
                publisher.update_summary().map(drop),
            ]);
            self.archive.publish_heights(&self.blocks);
        }
        let errors = results.into_iter().filter_map(Result::err);
        errors.for_each(|it| report(RepairEvent::Failure(it)));
    }

    fn scrub_archive(&mut self, now: Duration) -> [Result<()>; 5] {
        let (archive, interval) = (&self.archive, self.options.scrub_interval);
        // `step` returns the pause that follows it.
        let run_if_due =
            |scrub: &mut Scrub, step: &dyn Fn(&mut ScrubCursor) -> Result<Duration>| {
                if scrub.due_at <= now {
                    scrub.due_at = now + interval;
                    scrub.due_at = now + step(&mut scrub.cursor)?;
                }
                Ok(())
            };
        let get_pause =
            |byte_count| interval.max(Duration::from_secs(byte_count / SCRUB_BYTES_PER_SECOND));
        let [directories, objects, damaged_objects] = &mut self.scrubs;
        // One loss can be the first sign of many, and so can one return. No pause follows either.
        [
            run_if_due(damaged_objects, &|cursor| {
                let check = archive.scrub_object(cursor, &archive.get_damaged_heights())?;
                let check = check.filter(|it| !it.is_intact);
                Ok(check.map_or(Duration::ZERO, |it| get_pause(it.byte_count)))
            }),
            archive.scrub_suspects(),
            archive.scrub_unrecorded_heights(),
            run_if_due(
                directories,
                &|cursor| match archive.scrub_directory(cursor)? {
                    true => Ok(Duration::ZERO),
                    false => Ok(interval),
                },
            ),
            run_if_due(objects, &|cursor| {
                let check = archive.scrub_object(cursor, &archive.get_covered_heights()?)?;
                Ok(get_pause(check.map_or(0, |it| it.byte_count)))
            }),
        ]
    }

    fn update_awaited_epochs(
        &mut self,
        publisher: &Publisher,
        sources: &dyn BlockSources,
        now: Duration,
    ) -> Result<()> {
        let (mut epochs, handovers) =
            (sources.list_claimed_epochs(), self.blocks.read_handovers()?);
        (handovers.iter()).for_each(|it| epochs.remove(it.get_epoch()..it.get_epoch() + 1));
        // Only a new handover restarts the timeout, so that changing claims cannot extend it.
        (self.handover_wait).take_if(|(count, _)| *count != handovers.len());
        if !epochs.is_empty() {
            let (_, since) = *self.handover_wait.get_or_insert((handovers.len(), now));
            if now >= since + HANDOVER_TIMEOUT {
                epochs.clear();
            }
        }
        publisher.set_awaited_epochs(epochs);
        Ok(())
    }

    fn repair_due_gaps(
        &mut self,
        publisher: &Publisher,
        sources: &dyn BlockSources,
        read_clock: &dyn Fn() -> Duration,
        report: &mut dyn FnMut(RepairEvent),
    ) -> Result<()> {
        let gaps = self.archive.list_gaps(&self.blocks)?;
        if gaps != self.attempted_gaps {
            self.retry_delay = Duration::ZERO;
        } else if read_clock() < self.retry_at {
            return Ok(());
        }
        let mut max_delay = self.options.max_retry_delay;
        for gap in &gaps {
            let result = self.repair_gap(publisher, gap, sources, read_clock, report);
            let has_failed = result.is_err();
            if let Err(error) = result {
                max_delay = max_delay.min(MAX_ERROR_DELAY);
                report(RepairEvent::Failure(error));
            }
            // It ends at the first progress, so that new damage does not wait for a long backfill.
            if self.has_shrunk(gap)? {
                report(RepairEvent::Progress(gap.clone()));
                break;
            } else if !has_failed {
                report(RepairEvent::NoSource(gap.clone()));
            }
        }
        self.retry_delay = (2 * self.retry_delay).max(MIN_RETRY_DELAY).min(max_delay);
        (self.retry_at, self.attempted_gaps) = (read_clock() + self.retry_delay, gaps);
        Ok(())
    }

    fn has_shrunk(&self, gap: &Range<u64>) -> Result<bool> {
        Ok(self.archive.list_incomplete_heights(gap)?.first() != Some(gap))
    }

    fn repair_gap(
        &self,
        publisher: &Publisher,
        gap: &Range<u64>,
        sources: &dyn BlockSources,
        read_clock: &dyn Fn() -> Duration,
        report: &mut dyn FnMut(RepairEvent),
    ) -> Result<()> {
        let handovers = self.blocks.read_handovers()?;
        // The sources can replace an object that the store cannot read.
        let restore_result = publisher.restore_from_store(gap, &self.verifier, &handovers);
        let table = self.verifier.get_table();
        let needs_confirmation = |it: &Range<u64>| table.needs_confirmation(Height(it.end - 1));
        let mut import_range =
            |stream: ChunkStream, heights: Range<u64>, confirm: &dyn Fn(&LogHeader) -> bool| {
                let deadline = read_clock() + SOURCE_TIMEOUT;
                let chunks = stream.take_while(|_| read_clock() < deadline);
                // A key can also be retired during the download.
                let is_confirmed = |it: &LogHeader| {
                    self.verifier.find_confirmed_digest(it.height).is_none() || confirm(it)
                };
                let verifier = self.verifier.clone();
                match publisher.import_confirmed_blocks(
                    heights,
                    chunks,
                    verifier,
                    &handovers,
                    &is_confirmed,
                ) {
                    Err(error @ (StoreError::Chain(_) | StoreError::Unconfirmed(_))) => {
                        report(RepairEvent::Failure(error))
                    }
                    result => result?,
                }
                self.has_shrunk(gap)
            };
        if self.has_shrunk(gap)? {
            return restore_result;
        }
        let (parts, nodes) = (split_at_pinned_headers(gap, &table), sources.list_sources());
        for part in &parts {
            if needs_confirmation(part)
                && let Some(last_digest) =
                    (self.archive).find_known_digest(Height(part.end - 1), &table, &self.blocks)?
            {
                let directory = self.archive.get_directory_heights(part.end - 1);
                for source in &nodes {
                    let deadline = read_clock() + SOURCE_TIMEOUT;
                    let heights = part.start.max(directory.start)..part.end;
                    let digests = follow_hash_chain(heights, last_digest, |heights| {
                        source(heights).take_while(|_| read_clock() < deadline)
                    });
                    let confirm =
                        |it: &LogHeader| digests.get(&it.height.0) == Some(&it.compute_digest());
                    if let Some(&start) = digests.keys().next()
                        && import_range(source(start..part.end), part.clone(), &confirm)?
                    {
                        return restore_result;
                    }
                }
            }
            // For a retired key, this reaches the blocks below one that no node has.
            for source in &nodes {
                if import_range(source(part.clone()), part.clone(), &|it| {
                    sources.confirm_header(it)
                })? {
                    return restore_result;
                }
            }
        }
        restore_result
    }
}
