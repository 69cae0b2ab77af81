//! Tells a data directory what the store has, and verifies each object before its blocks are pruned.
//!
//! Only the store's latest answer counts as a copy. A remembered upload does not.

use std::io::ErrorKind;
use std::ops::Range;

use morrow_storage::{ArchivedHeights, BlockReader};
use morrow_types::{Height, LogPosition};
use rangemap::RangeSet;

use crate::Archive;
use crate::archive::subtract_heights;
use crate::error::{Result, StoreError, ignore_damage};

/// One call verifies about this much. Under load, that is more than a start can delete at once.
const MAX_VERIFIED_BYTES: u64 = 1 << 30;

/// Work during whose failure the archive counts as no copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Task {
    Poll,
    Upload,
    Verification,
}

impl Archive {
    /// Reads which heights the store has, and tells `blocks`. A driver calls it periodically. It fails
    /// if the highest block that both have differs, and so any below it may.
    pub fn update_archived_heights(&self, blocks: &BlockReader) -> Result<()> {
        self.finish_task(Task::Poll, blocks, self.poll_store(blocks))
    }

    /// Verifies every byte of the lowest objects whose blocks `blocks` stores below `end_height`, and lets
    /// retention prune them. Returns the height at which it has stopped.
    pub fn verify_stored_blocks(
        &self,
        blocks: &BlockReader,
        end_height: Height,
        max_object_count: usize,
    ) -> Result<Height> {
        let written = RangeSet::from_iter(blocks.list_written_heights(end_height));
        let written = self.clip_heights(&written, &(0..end_height.0));
        let mut unverified = subtract_heights(&written, &self.lock_state().verified);
        let result = self.verify_lowest_objects(&mut unverified, max_object_count);
        let result = result.map(|()| unverified.first().map_or(end_height, |it| Height(it.start)));
        self.finish_task(Task::Verification, blocks, result)
    }

    /// Returns whether the latest poll, upload or verification has failed.
    pub fn is_failing(&self) -> bool {
        !self.lock_state().failed_tasks.is_empty()
    }

    pub(crate) fn finish_task<T>(
        &self,
        task: Task,
        blocks: &BlockReader,
        result: Result<T>,
    ) -> Result<T> {
        match result {
            Ok(_) => self.lock_state().failed_tasks.remove(&task),
            Err(_) => self.lock_state().failed_tasks.insert(task),
        };
        self.publish_heights(blocks);
        result
    }

    /// It holds the lock throughout, so that no thread replaces a later state with an earlier one.
    pub(crate) fn publish_heights(&self, blocks: &BlockReader) {
        let mut state = self.lock_state();
        let intact = match state.fork_height {
            Some(_) => RangeSet::new(),
            None => subtract_heights(&state.recorded, &state.damaged),
        };
        let is_failing = !state.failed_tasks.is_empty();
        state.verified = match is_failing {
            true => RangeSet::new(),
            false => &state.verified & &intact,
        };
        state.verified.remove(0..blocks.get_first_height().0);
        blocks.set_archived_heights(ArchivedHeights {
            intact: intact.into_iter().collect(),
            verified: state.verified.iter().cloned().collect(),
            is_failing,
        });
    }

    fn poll_store(&self, blocks: &BlockReader) -> Result<()> {
        self.load_coverage()?;
        self.load_damage()?;
        self.compare_logs(blocks)?;
        // Pruning can lag behind the verification, for example while it awaits the sender index.
        let verified = self.lock_state().verified.clone();
        for mut heights in verified {
            while !heights.is_empty() {
                self.check_directory(heights.start)?;
                heights.start = self.get_directory_heights(heights.start).end;
            }
        }
        Ok(())
    }

    /// Adopts the damage that an earlier run, or the node that uploads, has recorded.
    fn load_damage(&self) -> Result<()> {
        let mut recorded = RangeSet::new();
        for (generation, _) in self.generations.iter() {
            let ranges = self.read_damage(generation.start)?;
            recorded.extend(self.clip_heights(&ranges.into_iter().flatten().collect(), generation));
        }
        let mut state = self.lock_state();
        let added = &subtract_heights(&recorded, &state.recorded_damage) & &state.covered;
        state.damaged.extend(added);
        state.recorded_damage = recorded;
        Ok(())
    }

    /// Like an altered record, one is absent if the store refuses it twice, and serves the coverage after
    /// each refusal. The scrub finds its heights again, and pruning verifies every object anyway.
    fn read_damage(&self, height: u64) -> Result<Option<Vec<Range<u64>>>> {
        for _ in 0..2 {
            match self.read_record(&self.get_damage_name(height)) {
                Err(StoreError::Unavailable(error)) if error.kind() != ErrorKind::TimedOut => {
                    self.read_coverage(height)?;
                }
                result => return result,
            }
        }
        Ok(None)
    }

    fn compare_logs(&self, blocks: &BlockReader) -> Result<()> {
        let end_height = self.get_covered_heights()?.last().map_or(0, |it| it.end);
        let height = blocks.find_held_height(Height(end_height).minus(1));
        if self.get_covered_heights()?.contains(&height.0)
            && let Some(stored) = blocks.read_header(height)?
            && let Some(object) = ignore_damage(self.find_object(height.0))?
            && object.entry.last_digest != stored.header.compute_digest()
            && let Some(Some(chunk)) =
                ignore_damage(self.read_chunk(LogPosition::from_height(height)))?
            && chunk.certified.header != stored.header
        {
            return Err(self.report_fork(height.0));
        }
        Ok(())
    }

    /// Removes the heights that it verifies from `unverified`, and stops at the first that it cannot.
    fn verify_lowest_objects(
        &self,
        unverified: &mut RangeSet<u64>,
        max_count: usize,
    ) -> Result<()> {
        let can_verify = |height: &u64| {
            let state = self.lock_state();
            state
                .failed_tasks
                .iter()
                .all(|it| *it == Task::Verification)
                && state.recorded.contains(height)
                && !state.damaged.contains(height)
        };
        let (mut object_count, mut byte_count) = (0, 0);
        while object_count < max_count
            && byte_count < MAX_VERIFIED_BYTES
            && let Some(height) = unverified.first().map(|it| it.start).filter(can_verify)
            && let check = self.check_object(height)?
            && check.is_intact
        {
            (object_count, byte_count) = (object_count + 1, byte_count + check.byte_count);
            unverified.remove(check.heights.clone());
            self.lock_state().verified.insert(check.heights);
        }
        Ok(())
    }
}
