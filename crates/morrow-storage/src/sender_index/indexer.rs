//! Writes and merges the runs of the sender index.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;

use super::entry::{ENTRY_BYTES, Entry, read_block_entries};
use super::run::{RUN_NAME_PREFIX, Run};
use crate::error::{Result, ignore_damage};
use crate::store::Store;
use crate::{BlockReader, SpaceLevel, StorageError};

const MERGED_RUN_COUNT: usize = 16;
/// A merge must multiply the size of its largest run by this, so that an entry is written at most
/// three times.
const MIN_GROWTH_FACTOR: usize = 8;
/// The limit on a merged run, in units of `sender_run_entries`. By default it is 940 MB.
const MAX_RUN_FACTOR: usize = 256;
/// The most older blocks that one update reads.
const MAX_BACKFILL_BLOCKS: usize = 16_384;

/// The only writer of a data directory's sender index.
pub struct SenderIndexer {
    store: Arc<Store>,
    /// The index's files in the directory. `None` before the first update.
    file_names: Option<BTreeSet<String>>,
}

impl SenderIndexer {
    /// `reader` must come from [`crate::open`].
    pub fn new(reader: &BlockReader) -> Self {
        Self {
            store: reader.store.clone(),
            file_names: None,
        }
    }

    /// Indexes the new blocks and one run of older ones, and merges runs. A driver calls this
    /// periodically. Listings are correct without it, but read whole blocks.
    pub fn update_index(&mut self) -> Result<()> {
        if self.file_names.is_none() {
            self.file_names = Some(self.load_runs()?);
        }
        self.flush_tail()?;
        self.index_older_blocks()?;
        let runs: Vec<Run> = self.store.senders.lock_runs().values().copied().collect();
        if let Some(runs) = self.choose_merge(&runs)
            && self.has_space_for(runs)?
        {
            ignore_damage(self.merge_runs(runs))?;
        }
        self.remove_unused_files()
    }

    fn load_runs(&self) -> Result<BTreeSet<String>> {
        let (directory, index) = (&self.store.directory, &self.store.senders);
        let mut names = directory.list_files()?;
        names.retain(|name| name.starts_with(RUN_NAME_PREFIX));
        let runs = names.iter().map(|name| Run::load(directory, name));
        let mut runs: Vec<Run> = runs.flatten_ok().try_collect()?;
        // A crash after a merge leaves its inputs beside the merged run.
        runs.sort_unstable_by_key(|run| (run.first_height, Reverse(run.last_height)));
        let mut next_height = 0;
        for run in runs {
            if run.first_height >= next_height {
                next_height = run.last_height + 1;
                index.lock_runs().insert(run.first_height, run);
            }
        }
        // A listing may have started the tail inside one of these runs.
        *index.lock_tail() = Default::default();
        Ok(names.into_iter().collect())
    }

    fn flush_tail(&mut self) -> Result<()> {
        let store = self.store.clone();
        let highest_height = store.get_catalog().height;
        let mut tail = store.senders.lock_tail();
        tail.add_new_blocks(&store)?;
        let heights = tail.heights.clone();
        let is_before_gap = heights.end <= highest_height;
        let is_full = tail.entries.len() >= store.options.sender_run_entries
            || heights.end - heights.start >= store.options.sender_run_blocks;
        if !heights.is_empty() && (is_full || is_before_gap) {
            let entries = tail.entries.clone();
            drop(tail);
            self.write_unsorted_run(heights.start..=heights.end - 1, entries)?;
            store.senders.lock_tail().remove_blocks(heights.end);
        }
        Ok(())
    }

    /// Covers the highest blocks that were stored without an index, fetched late or repaired.
    fn index_older_blocks(&mut self) -> Result<()> {
        let store = self.store.clone();
        let mut unindexed = store.get_catalog().held.clone();
        unindexed.remove(store.senders.lock_tail().heights.start..=u64::MAX);
        for run in store.senders.lock_runs().values() {
            unindexed.remove(run.first_height..=run.last_height);
        }
        let Some(heights) = unindexed.last() else {
            return Ok(());
        };
        let (mut entries, mut first_height) = (Vec::new(), None);
        for height in heights.clone().rev().take(MAX_BACKFILL_BLOCKS) {
            let Some(block_entries) = read_block_entries(&store, height)? else {
                break;
            };
            entries.extend(block_entries);
            first_height = Some(height);
            if entries.len() >= store.options.sender_run_entries {
                break;
            }
        }
        first_height.map_or(Ok(()), |first_height| {
            self.write_unsorted_run(first_height..=*heights.end(), entries)
        })
    }

    fn choose_merge<'a>(&self, runs: &'a [Run]) -> Option<&'a [Run]> {
        let min_size = self.store.options.sender_run_entries;
        let get_size = |run: &Run| min_size.max(run.entry_count as usize);
        let sum_sizes = |runs: &[Run]| runs.iter().map(get_size).sum::<usize>();
        let can_merge = |runs: &[Run]| {
            sum_sizes(runs) <= MAX_RUN_FACTOR * min_size
                && runs.is_sorted_by(|left, right| left.last_height + 1 == right.first_height)
        };
        let is_balanced = |runs: &[Run]| {
            let total_size = sum_sizes(runs);
            (runs.iter()).all(|run| MIN_GROWTH_FACTOR * get_size(run) <= total_size)
        };
        // The first of these runs holds the tombstones of earlier merges. It is written again only
        // once as many further entries are pruned.
        let pruned = &runs[..self.count_pruned_runs(runs)];
        let mut prefixes = (pruned.chunk_by(|left, right| can_merge(&[*left, *right])))
            .flat_map(|runs| (2..=runs.len().min(MERGED_RUN_COUNT)).map(|count| &runs[..count]));
        let is_due = |runs: &[Run]| {
            runs.len() == MERGED_RUN_COUNT || sum_sizes(runs) >= 2 * get_size(&runs[0])
        };
        (prefixes.find(|runs| can_merge(runs) && is_due(runs))).or_else(|| {
            (runs.windows(MERGED_RUN_COUNT)).find(|runs| can_merge(runs) && is_balanced(runs))
        })
    }

    /// The inputs of a merge remain until it ends, and a full disk stops the validator.
    fn has_space_for(&self, runs: &[Run]) -> Result<bool> {
        let entry_count: u64 = runs.iter().map(|run| u64::from(run.entry_count)).sum();
        let mut space = self.store.directory.get_space()?;
        space.free_bytes = (space.free_bytes).saturating_sub(2 * entry_count * ENTRY_BYTES as u64);
        Ok(self.store.options.get_space_level(space) != SpaceLevel::Exhausted)
    }

    fn count_pruned_runs(&self, runs: &[Run]) -> usize {
        let first_height = self.store.get_catalog().first_height;
        runs.partition_point(|run| run.last_height < first_height)
    }

    /// Keeps one tombstone for each sender's pruned entries. It shows that the sender has no
    /// transfer in later pruned blocks, so a new or idle key needs none of them.
    fn merge_runs(&mut self, runs: &[Run]) -> Result<()> {
        let store = self.store.clone();
        let (index, first_height) = (&store.senders, store.get_catalog().first_height);
        let mut inputs = Vec::new();
        for &run in runs {
            let forget_damaged_run = move |error: &StorageError| {
                if matches!(error, StorageError::DamagedFile { .. }) {
                    index.remove_run(run);
                }
            };
            let entries = run.iter_entries(&store.directory, None);
            let entries = entries.inspect_err(forget_damaged_run)?;
            // The heap moves its elements, so each is only an entry and a pointer.
            let box_error =
                move |entry: Result<Entry>| entry.inspect_err(forget_damaged_run).map_err(Box::new);
            inputs.push(Box::new(entries.map(box_error)));
        }
        let is_pruned = |entry: Entry| entry.get_height() < first_height;
        let entries = (inputs.into_iter())
            .kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok())
            .coalesce(|left, right| match (&left, &right) {
                (Ok(earlier), Ok(later))
                    if earlier.has_same_sender(*later) && is_pruned(*later) =>
                {
                    Ok(right)
                }
                _ => Err((left, right)),
            })
            .map(|entry| match entry {
                Ok(entry) if is_pruned(entry) => Ok(entry.to_tombstone()),
                entry => entry.map_err(|error| *error),
            });
        let heights = runs[0].first_height..=runs[runs.len() - 1].last_height;
        self.write_run(heights, entries)
    }

    fn write_unsorted_run(
        &mut self,
        heights: RangeInclusive<u64>,
        mut entries: Vec<Entry>,
    ) -> Result<()> {
        entries.sort_unstable();
        self.write_run(heights, entries.into_iter().dedup().map(Ok))
    }

    fn write_run(
        &mut self,
        heights: RangeInclusive<u64>,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<()> {
        let run = Run::create(&self.store.directory, heights, entries)?;
        self.store.senders.insert_run(run);
        (self.file_names.get_or_insert_default()).insert(run.get_name());
        Ok(())
    }

    /// Deletes merged and damaged runs. It also deletes the oldest pruned runs beyond the size of
    /// two full ones, so that a flood of new senders cannot defeat retention.
    fn remove_unused_files(&mut self) -> Result<()> {
        let index = &self.store.senders;
        let runs: Vec<Run> = index.lock_runs().values().copied().collect();
        let mut entry_count = 0;
        for run in runs[..self.count_pruned_runs(&runs)].iter().rev() {
            entry_count += run.entry_count as usize;
            if entry_count > 2 * MAX_RUN_FACTOR * self.store.options.sender_run_entries {
                index.remove_run(*run);
            }
        }
        let names = self.file_names.get_or_insert_default();
        if names.len() > index.lock_runs().len() {
            let used_names = index
                .lock_runs()
                .values()
                .map(|run| run.get_name())
                .collect();
            for name in names.difference(&used_names) {
                self.store.directory.remove_file(name)?;
            }
            *names = used_names;
        }
        Ok(())
    }
}
