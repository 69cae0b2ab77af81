//! Keeps retention from pruning a block before the archive has it.

use std::ops::{Range, RangeInclusive};

use morrow_types::Height;
use rangemap::RangeInclusiveSet;

use crate::BlockReader;
use crate::catalog::to_range;
use crate::error::Result;
use crate::retention::find_first_retained;
use crate::store::Store;

/// What the archive has last answered. No range may be empty.
#[derive(Clone, Debug, Default)]
pub struct ArchivedHeights {
    /// The heights that its coverage lists, and that are not known to be damaged.
    pub intact: Vec<Range<u64>>,
    /// The heights whose objects were read after their retention period. Only these may be pruned.
    pub verified: Vec<Range<u64>>,
    /// Whether a request has failed since, so that `intact` counts as no copy.
    pub is_failing: bool,
}

fn to_inclusive_set(ranges: Vec<Range<u64>>) -> RangeInclusiveSet<u64> {
    ranges.into_iter().map(|it| it.start..=it.end - 1).collect()
}

impl BlockReader {
    /// Replaces what is known about the archive.
    pub fn set_archived_heights(&self, heights: ArchivedHeights) {
        let mut catalog = self.store.get_catalog_mut();
        catalog.archived = to_inclusive_set(heights.intact);
        catalog.verified = to_inclusive_set(heights.verified);
        catalog.is_archive_failing = heights.is_failing;
    }

    /// Returns the height below which no block needs to be fetched, because the archive has them all.
    pub fn find_archived_gap_end(&self) -> Option<Height> {
        self.store.find_archived_gap_end().map(Height)
    }

    /// Returns whether the archive works, and has all of `heights`.
    pub fn is_archived(&self, heights: &RangeInclusive<Height>) -> bool {
        (self.store.get_catalog()).is_archived(heights.start().0..=heights.end().0)
    }

    /// Returns the highest archived height, or 0.
    pub fn get_archived_height(&self) -> Height {
        let catalog = self.store.get_catalog();
        Height(catalog.archived.last().map_or(0, |it| *it.end()))
    }

    /// Returns the heights of the stored blocks that the archive lacks, ascending.
    pub fn list_unarchived_heights(&self) -> Vec<Range<u64>> {
        let catalog = self.store.get_catalog();
        let min_height = (self.store.get_first_uploaded_height()).max(catalog.first_height);
        (catalog.held.iter().flat_map(|it| catalog.archived.gaps(it)))
            .map(|gap| min_height.max(*gap.start())..gap.end() + 1)
            .filter(|it| !it.is_empty())
            .collect()
    }

    /// Returns the retained heights below `end_height` that were ever stored, ascending.
    pub fn list_written_heights(&self, end_height: Height) -> Vec<Range<u64>> {
        let catalog = self.store.get_catalog();
        let mut heights = catalog.list_lost_heights();
        heights.extend(catalog.held.iter().cloned());
        heights.remove(0..=catalog.first_height - 1);
        heights.remove(end_height.0..=u64::MAX);
        heights.iter().map(to_range).collect()
    }

    /// Returns the height below which the blocks are past the retention period.
    pub fn find_expiry_height(&self) -> Result<Height> {
        let height = match self.store.read_tip_lane_indexes()? {
            Some(lane_indexes) => find_first_retained(&self.store, &lane_indexes)?,
            None => None,
        };
        Ok(Height(height.unwrap_or(1)))
    }
}

impl Store {
    /// Returns the lowest height that needs an upload.
    pub fn get_first_uploaded_height(&self) -> u64 {
        self.options.archive.map_or(1, |it| it.first_height.max(1))
    }

    /// Lowers `first_height`, below which retention would prune, to the first block that was ever
    /// stored and whose object is not verified.
    pub fn keep_unverified_blocks(&self, first_height: u64) -> u64 {
        if self.options.archive.is_none() {
            return first_height;
        }
        let catalog = self.get_catalog();
        let mut kept = catalog.list_protected_heights();
        kept.remove(0..=self.get_first_uploaded_height().max(catalog.first_height) - 1);
        let mut unverified = kept.iter().flat_map(|it| catalog.verified.gaps(it));
        (unverified.next()).map_or(first_height, |it| first_height.min(*it.start()))
    }

    /// Returns the lowest stored height, if the archive has every retained height below it and this
    /// disk has never stored one, as after a wipe. Pinned blocks do not count, because they stay.
    pub fn find_archived_gap_end(&self) -> Option<u64> {
        let catalog = self.get_catalog();
        let mut written = catalog.list_lost_heights();
        written.extend(catalog.held.iter().cloned());
        written.remove(0..=catalog.first_height - 1);
        let mut unpinned = written.iter().filter(|heights| {
            catalog.pinned.gaps(heights).next().is_some() || *heights.end() >= catalog.height
        });
        let end_height = *unpinned.next()?.start();
        let gap = catalog.first_height..=end_height - 1;
        (!gap.is_empty() && catalog.is_archived(gap)).then_some(end_height)
    }
}
