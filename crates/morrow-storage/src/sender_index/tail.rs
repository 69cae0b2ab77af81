//! The entries of the latest blocks, which are in no run yet.

use std::ops::Range;

use rangemap::RangeInclusiveSet;

use super::entry::{Entry, read_block_entries};
use super::run::Run;
use crate::error::Result;
use crate::store::Store;

/// While the indexer is busy, the tail grows to this many runs' entries, and one block's more.
const MAX_PENDING_RUNS: usize = 4;

#[derive(Default)]
pub(super) struct Tail {
    pub heights: Range<u64>,
    /// In log order.
    pub entries: Vec<Entry>,
}

impl Tail {
    /// Adds the blocks that follow. A listing calls this too, so that all listings of a new block
    /// share one read of it.
    pub fn add_new_blocks(&mut self, store: &Store) -> Result<()> {
        if self.heights.is_empty() {
            let start = find_start_height(store);
            self.heights = start..start;
        }
        while self.entries.len() < MAX_PENDING_RUNS * store.options.sender_run_entries
            && store.get_catalog().held.contains(&self.heights.end)
        {
            let Some(entries) = read_block_entries(store, self.heights.end)? else {
                break;
            };
            self.entries.extend(entries);
            self.heights.end += 1;
        }
        Ok(())
    }

    /// Returns the entries of the sender of `first`, from `first` on.
    pub fn find_entries(&self, first: Entry) -> Vec<Entry> {
        let start = (self.entries).partition_point(|entry| entry.get_height() < first.get_height());
        let is_match = |entry: &Entry| entry.has_same_sender(first) && *entry >= first;
        (self.entries[start..].iter().copied().filter(is_match)).collect()
    }

    /// Removes the blocks below `height`.
    pub fn remove_blocks(&mut self, height: u64) {
        self.entries.retain(|entry| entry.get_height() >= height);
        self.entries.shrink_to_fit();
        self.heights.start = height;
    }
}

impl Store {
    pub fn find_first_unindexed(&self) -> Result<Option<u64>> {
        let protected = self.get_catalog().list_protected_heights();
        Ok(self
            .list_unindexed(protected)?
            .first()
            .map(|heights| *heights.start()))
    }

    /// Returns those of `heights` that are retained and are in no run. The tail does not count,
    /// because a restart loses it.
    pub fn list_unindexed(
        &self,
        heights: RangeInclusiveSet<u64>,
    ) -> Result<RangeInclusiveSet<u64>> {
        let mut indexed = self.senders.list_run_heights();
        // A start applies retention before the indexer has loaded the runs.
        if indexed.is_empty() && self.senders.lock_suspended_runs().is_empty() {
            let names = self.directory.list_files()?;
            let runs = names.iter().filter_map(|name| Run::from_name(name));
            let runs = runs.filter_map(|run| run.load(&self.directory).ok());
            indexed.extend(runs.map(Run::get_heights));
        }
        let mut unindexed = heights;
        unindexed.remove(0..=self.get_catalog().first_height - 1);
        indexed
            .into_iter()
            .for_each(|heights| unindexed.remove(heights));
        Ok(unindexed)
    }
}

/// The tail starts near the highest block, after every run and every missing block.
fn find_start_height(store: &Store) -> u64 {
    let last_run = store.senders.lock_runs().values().next_back().copied();
    let catalog = store.get_catalog();
    let held_start = catalog.held.last().map_or(1, |heights| *heights.start());
    (catalog
        .height
        .saturating_sub(store.options.sender_run_blocks))
    .max(held_start)
    .max(last_run.map_or(1, |run| run.last_height + 1))
}
