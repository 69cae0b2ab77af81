//! Finds damaged runs while peers can still replace them. Until then they count as copies for a wipe.

use std::ops::Range;

use morrow_types::MAX_PAGE_TIMESTAMPS;
use rangemap::RangeInclusiveSet;

use super::run::Run;
use crate::error::{Result, ignore_damage};
use crate::{BlockReader, StorageError};

/// The progress of a scrub of the sender index. It starts at the lowest run, because the entries of
/// pruned blocks cannot be derived again.
#[derive(Clone, Copy, Default)]
pub struct SenderScrubCursor {
    next_height: u64,
    /// The run whose verification is incomplete, and its next page.
    next_page: Option<(Run, u32)>,
}

impl BlockReader {
    /// Verifies about `max_bytes` of the sender index, and suspends each damaged run. Returns true,
    /// and resets `cursor`, at the end of a pass. After an error, it continues with the next run.
    pub fn scrub_senders(&self, cursor: &mut SenderScrubCursor, max_bytes: usize) -> Result<bool> {
        let (index, mut remaining_bytes) = (&self.store.senders, max_bytes.max(1));
        while remaining_bytes > 0 {
            // A merge has read the inputs of any run that now starts below `next_height`.
            let next_run = (index.lock_runs().range(cursor.next_height..).next()).map(|it| *it.1);
            let Some(run) = next_run else {
                // The first pass waits until the indexer has loaded the runs.
                return Ok(std::mem::take(cursor).next_height > 0);
            };
            let next_page = cursor.next_page.take().filter(|(other, _)| *other == run);
            let first_page = next_page.map_or(0, |(_, page)| page);
            cursor.next_height = run.last_height + 1;
            let result = run.verify_pages(&self.store.directory, first_page, &mut remaining_bytes);
            let suspend_run = |error: &StorageError| {
                index.suspend_damaged_run(run, error);
            };
            match ignore_damage(result.inspect_err(suspend_run))? {
                Some(Some(page)) => {
                    (cursor.next_height, cursor.next_page) = (run.first_height, Some((run, page)));
                }
                Some(None) => {}
                // Otherwise a short outage of the volume would suspend every run.
                None => break,
            }
        }
        Ok(false)
    }

    /// Reads the timestamps of the next absent blocks from `min_height` on that the index covers, for
    /// one page. Returns their heights and whether one is unknown, or `None` if there are none.
    pub fn scrub_timestamps(&self, min_height: u64) -> Result<Option<(Range<u64>, bool)>> {
        let mut absent = RangeInclusiveSet::from_iter(self.store.senders.list_run_heights());
        (self.store.get_catalog().held.iter()).for_each(|it| absent.remove(it.clone()));
        let Some(range) = absent.overlapping(min_height..=u64::MAX).next() else {
            return Ok(None);
        };
        let start = min_height.max(*range.start());
        let heights = start..(range.end() + 1).min(start + MAX_PAGE_TIMESTAMPS);
        let has_unknown = self.read_timestamps_ms(heights.clone())?.contains(&0);
        Ok(Some((heights, has_unknown)))
    }

    /// Suspends each run whose file is missing or truncated.
    pub(crate) fn check_run_files(&self) {
        let index = &self.store.senders;
        let runs = index.lock_runs().clone();
        for run in runs.into_values() {
            if let Err(error @ StorageError::DamagedFile { .. }) =
                run.check_length(&self.store.directory)
            {
                index.suspend_damaged_run(run, &error);
            }
        }
    }
}
