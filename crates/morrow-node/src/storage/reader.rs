//! Reads of stored blocks that report damage to the machine, and the periodic checks of the disk.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use morrow_archive::Archive;
use morrow_core::Input;
use morrow_storage::{
    BlockReader, LOST_BLOCK_TIMEOUT, LostBlockTimer, ScrubCursor, SenderIndexer, SenderScrubCursor,
    SpaceLevel, StorageError,
};
use morrow_types::Height;

use super::log_lost_file;
use super::read_monitor::ReadMonitor;
use crate::MIB;
use crate::driver::InputSender;
use crate::metrics::Metrics;

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Each update indexes up to 262,144 older transfers, so this limits their reads to about 90 MB/s.
const INDEX_INTERVAL: Duration = Duration::from_millis(500);
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A check opens every segment, so the pause after it is this multiple of its duration.
const FILE_CHECK_PAUSE_FACTOR: u32 = 50;
const SPACE_WARNING_INTERVAL: Duration = Duration::from_secs(600);
/// The space between the refusal of new transfers and the stop, for batches in flight and empty blocks.
const MAX_RESERVE_BYTES: u64 = 1 << 30;
const SCRUB_STEP_INTERVAL: Duration = Duration::from_secs(1);
/// Without this pause, a short history would be scrubbed continuously.
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(3_600);

#[derive(Clone)]
pub struct Reader {
    pub blocks: BlockReader,
    pub archive: Option<Arc<Archive>>,
    pub inputs: InputSender,
    pub metrics: Arc<Metrics>,
    pub monitor: ReadMonitor,
    /// Rises when new damage is found, which starts a check of the files.
    pub damage_report_count: Arc<AtomicU64>,
}

impl Reader {
    /// Runs `operation`. Returns `None` if it fails, and then has any damaged block repaired.
    pub fn read<T>(
        &self,
        operation: impl FnOnce(&BlockReader) -> Result<T, StorageError>,
    ) -> Option<T> {
        self.report_failure(self.monitor.track_read(|| operation(&self.blocks)))
    }

    /// Has every block repaired that storage has marked as damaged since the last call. Each read and
    /// each write of the data log calls it, and `maintain_storage` reads once a second.
    pub fn report_new_damage(&self) -> Vec<Height> {
        let heights = self.blocks.take_damaged_heights();
        if let Some(Height(height)) = heights.first() {
            tracing::warn!(
                height,
                block_count = heights.len(),
                "stored block is damaged; fetching it again"
            );
            self.damage_report_count.fetch_add(1, Ordering::Relaxed);
        }
        for height in &heights {
            self.report_damage(*height);
        }
        heights
    }

    pub fn report_damage(&self, height: Height) {
        self.metrics.damaged_reads.inc();
        if let Some(digest) = self.blocks.read_required_digest(height) {
            self.inputs.send(Input::RequiredDigest(height, digest));
        }
        self.inputs.send(Input::BlockDamaged(height));
    }

    fn report_failure<T>(&self, result: Result<T, StorageError>) -> Option<T> {
        let reported_heights = self.report_new_damage();
        match result {
            Ok(value) => return Some(value),
            Err(StorageError::Damaged(height)) if reported_heights.contains(&height) => {}
            Err(StorageError::Damaged(height)) => self.report_damage(height),
            Err(error) => {
                tracing::error!(%error, "cannot read stored blocks");
                self.metrics.failed_reads.inc();
            }
        }
        None
    }

    /// Verifies all stored blocks from the newest to the oldest, repeatedly. It starts at a random
    /// height, so that a validator that restarts often still reaches every block. The sender index
    /// has its own passes, which would otherwise wait for days of blocks, and shares the rate.
    pub fn scrub_blocks(&self, mib_per_second: u32) -> ! {
        let (first, last) = (self.blocks.get_first_height(), self.blocks.get_height());
        let height = Height(rand::random_range(first.0.min(last.0)..=last.0));
        let mut cursor = ScrubCursor::start_at(height);
        let mut sender_cursor = SenderScrubCursor::default();
        let (mut blocks_due_at, mut senders_due_at) = (Instant::now(), Instant::now());
        loop {
            let now = Instant::now();
            let (are_blocks_due, are_senders_due) = (blocks_due_at <= now, senders_due_at <= now);
            let share_count = 1 + usize::from(are_blocks_due && are_senders_due);
            let max_bytes = mib_per_second as usize * MIB / share_count;
            if are_blocks_due {
                let pass_count = cursor.get_pass_count();
                self.read(|blocks| blocks.scrub(&mut cursor, max_bytes));
                if cursor.get_pass_count() > pass_count {
                    blocks_due_at = now + SCRUB_PASS_INTERVAL;
                }
            }
            let scrub_senders =
                |blocks: &BlockReader| blocks.scrub_senders(&mut sender_cursor, max_bytes);
            if are_senders_due && self.read(scrub_senders) == Some(true) {
                senders_due_at = now + SCRUB_PASS_INTERVAL;
            }
            std::thread::sleep(SCRUB_STEP_INTERVAL);
        }
    }

    /// Keeps the sender index current. A failure only makes listings slower, so it is not fatal.
    ///
    /// It also looks for lost files, periodically and after damage, because one damaged block can be
    /// the first sign of many.
    pub fn index_senders(&self, after_update: impl Fn(&mut SenderIndexer)) -> ! {
        let mut indexer = SenderIndexer::new(&self.blocks);
        let mut logged_names = BTreeSet::new();
        let (mut lost_block_timer, created_at) = (LostBlockTimer::default(), Instant::now());
        // The start has not read the old files, so the first check is due at once.
        let (mut checked_at, mut min_pause, mut checked_damage) =
            (Instant::now(), Duration::ZERO, None);
        loop {
            // A merge can take seconds on a healthy disk, so the monitor of reads does not time it.
            self.report_failure(indexer.update_index());
            let names = indexer.list_suspended_files();
            for file in names.difference(&logged_names) {
                tracing::warn!(
                    file,
                    "a sender index file is unreliable; keeping it until its heights are indexed again"
                );
            }
            logged_names = names;
            let (damage, pause) = (
                Some(self.damage_report_count.load(Ordering::Relaxed)),
                checked_at.elapsed(),
            );
            if pause >= min_pause && (damage != checked_damage || pause >= FILE_CHECK_INTERVAL) {
                let started_at = Instant::now();
                self.check_files();
                self.release_lost_blocks(&mut lost_block_timer, created_at.elapsed());
                min_pause = started_at.elapsed() * FILE_CHECK_PAUSE_FACTOR;
                (checked_at, checked_damage) = (Instant::now(), damage);
            }
            after_update(&mut indexer);
            std::thread::sleep(INDEX_INTERVAL);
        }
    }

    fn release_lost_blocks(&self, timer: &mut LostBlockTimer, now: Duration) {
        let released = self.report_failure(timer.release_blocks(&self.blocks, now));
        for heights in released.into_iter().flatten() {
            tracing::error!(
                first_height = heights.start,
                last_height = heights.end - 1,
                "blocks have been unreadable for {LOST_BLOCK_TIMEOUT:?}; retention no longer waits for their upload or sender index"
            );
        }
    }

    fn check_files(&self) {
        let names = self.report_failure(self.blocks.check_files());
        names.iter().flatten().for_each(|name| log_lost_file(name));
    }

    /// Tests reads and clears their caches periodically, and warns while space is low. Fails once
    /// space is exhausted or `data_directory` is deleted.
    pub fn maintain_storage(&self, data_directory: &Path) -> Result<()> {
        self.metrics
            .damaged_reads
            .inc_by(self.blocks.was_damaged_at_start().into());
        let (mut warned_at, mut is_full) = (None::<Instant>, false);
        let mut is_reserve_settled = false;
        loop {
            self.monitor
                .track_read(|| check_directory(data_directory))?;
            // Without this read, a disk that cannot read would go unnoticed until a client needs it.
            self.read(|blocks| blocks.read_header(blocks.get_height()));
            self.blocks.clear_caches();
            let (level, space) = self.monitor.track_read(|| self.blocks.check_space())?;
            self.metrics.disk_free_bytes.set(space.free_bytes as i64);
            self.metrics.disk_total_bytes.set(space.total_bytes as i64);
            let stop_bytes = self.blocks.get_stop_bytes(space);
            self.metrics.disk_stop_bytes.set(stop_bytes as i64);
            let free_mib = space.free_bytes / MIB as u64;
            match level {
                SpaceLevel::Sufficient => {}
                SpaceLevel::Low => {
                    if warned_at.is_none_or(|time| time.elapsed() >= SPACE_WARNING_INTERVAL) {
                        tracing::warn!(
                            free_mib,
                            "the data directory's disk is filling up, in bytes or inodes"
                        );
                        warned_at = Some(Instant::now());
                    }
                }
                SpaceLevel::Exhausted => bail!(
                    "the data directory's disk has {free_mib} MiB free, below \
                     limits.disk_stop_mib; add space or set retention_hours, then restart"
                ),
            }
            if !is_reserve_settled {
                let result = self.blocks.create_reserve();
                let log_error = |error: &_| tracing::warn!(%error, "cannot reserve disk space");
                is_reserve_settled = result.inspect_err(log_error).unwrap_or(true);
            }
            let was_full = is_full;
            is_full = space.free_bytes < stop_bytes + MAX_RESERVE_BYTES.min(space.total_bytes / 50);
            if is_full && !was_full {
                tracing::warn!(
                    free_mib,
                    "refusing new transfers until the disk has more space"
                );
            }
            self.inputs.send(Input::DiskSpace { is_full });
            std::thread::sleep(MAINTENANCE_INTERVAL);
        }
    }
}

/// Writes to open files succeed even after the files are deleted or renamed, but no start finds them.
fn check_directory(data_directory: &Path) -> Result<()> {
    for path in ["manifest", "votes.log"].map(|name| data_directory.join(name)) {
        path.metadata().with_context(|| {
            format!(
                "{} was deleted or became inaccessible while the validator ran",
                path.display()
            )
        })?;
    }
    Ok(())
}
