//! Keeps retention from pruning a block before the archive has it.

use std::ops::Range;

use morrow_types::Height;

use crate::BlockReader;
use crate::store::Store;

impl BlockReader {
    /// Replaces the heights of which the archive has a verified copy. No range may be empty.
    pub fn set_archived_heights(&self, heights: impl IntoIterator<Item = Range<u64>>) {
        let archived = heights
            .into_iter()
            .map(|it| it.start..=it.end - 1)
            .collect();
        self.store.get_catalog_mut().archived = archived;
    }

    /// Returns the height below which no block needs to be fetched, because the archive has the one before it.
    pub fn find_archived_gap_end(&self) -> Option<Height> {
        self.store.find_archived_gap_end().map(Height)
    }

    /// Returns the highest archived height, or 0.
    pub fn get_archived_height(&self) -> Height {
        Height(
            self.store
                .get_catalog()
                .archived
                .last()
                .map_or(0, |it| *it.end()),
        )
    }

    /// Returns the heights of the stored blocks that the archive lacks, ascending.
    pub fn list_unarchived_heights(&self) -> Vec<Range<u64>> {
        self.store.list_unarchived_heights()
    }
}

impl Store {
    /// Lowers `first_height`, below which retention would prune, to the first block that must stay.
    pub fn keep_unarchived_blocks(&self, first_height: u64) -> u64 {
        (self.list_unarchived_heights().first())
            .filter(|_| self.options.archive.is_some())
            .map_or(first_height, |it| first_height.min(it.start))
    }

    /// Returns the height above the highest gap whose last block was never stored, and is archived.
    pub fn find_archived_gap_end(&self) -> Option<u64> {
        let catalog = self.get_catalog();
        let heights = catalog
            .held
            .iter()
            .map(|it| *it.start())
            .filter(|it| *it > catalog.first_height);
        heights
            .filter(|it| {
                catalog.archived.contains(&(it - 1)) && !catalog.previously_held.contains(&(it - 1))
            })
            .max()
    }

    fn list_unarchived_heights(&self) -> Vec<Range<u64>> {
        let archive = self.options.archive.unwrap_or_default();
        let catalog = self.get_catalog();
        let min_height = archive.first_height.max(catalog.first_height);
        (catalog.held.iter().flat_map(|it| catalog.archived.gaps(it)))
            .map(|gap| min_height.max(*gap.start())..gap.end() + 1)
            .filter(|it| !it.is_empty())
            .collect()
    }
}
