//! Writes and merges the runs of the sender index.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use itertools::Itertools;
use morrow_types::MAX_ID_LEAD_MS;
use rangemap::RangeInclusiveSet;

use super::entry::{ENTRY_BYTES, Entry, read_run_entries};
use super::run::{RUN_NAME_PREFIX, Run};
use super::transfer::FetchedRun;
use crate::error::{Result, ignore_damage};
use crate::retention::is_pruning_due;
use crate::store::Store;
use crate::{BlockReader, SpaceLevel, StorageError};

const MERGED_RUN_COUNT: usize = 16;
/// A merge must multiply the size of its largest run by this, so that an entry is written at most
/// three times.
const MIN_GROWTH_FACTOR: usize = 8;
/// The limit on a merged run of retained blocks, in units of `sender_run_entries`. By default it is 940 MB.
const MAX_RUN_FACTOR: usize = 256;
/// The limit on the sender summaries of pruned blocks, in the same units. By default it is 1.9 GB.
const MAX_SENDER_SUMMARY_FACTOR: usize = 2 * MAX_RUN_FACTOR;

/// The only writer of a data directory's sender index.
pub struct SenderIndexer {
    store: Arc<Store>,
    /// The index's files in the directory. `None` before the first update.
    file_names: Option<BTreeSet<String>>,
    /// The runs with a `confirmed_height`, each with the offset of its latest failed read.
    postponed_runs: BTreeMap<Run, u64>,
}

impl SenderIndexer {
    /// `reader` must come from [`crate::open`].
    pub fn new(reader: &BlockReader) -> Self {
        Self {
            store: reader.store.clone(),
            file_names: None,
            postponed_runs: BTreeMap::new(),
        }
    }

    /// Indexes the new blocks and one run of older ones, and merges runs. A driver calls this
    /// periodically. Listings are correct without it, but read whole blocks.
    pub fn update_index(&mut self) -> Result<()> {
        if self.file_names.is_none() {
            self.load_runs()?;
        }
        self.truncate_postponed_runs()?;
        self.resume_runs();
        self.flush_tail()?;
        self.index_older_blocks()?;
        let runs: Vec<Run> = self.store.senders.lock_runs().values().copied().collect();
        let pruned = &runs[..self.count_pruned_runs(&runs)];
        let is_too_large =
            |run: &&Run| run.entry_count as usize > self.get_max_sender_summary_count();
        if let Some(run) = pruned.iter().find(is_too_large) {
            // Only sender summaries fill such a run, so a flood of new senders cannot defeat retention.
            let dropped_count = (run.last_height - run.first_height).div_ceil(4);
            self.merge_runs(&[*run], run.first_height + dropped_count)?;
        } else if let Some(runs) = self.choose_merge(&runs) {
            self.merge_runs(runs, runs[0].first_height)?;
        } else if self.store.senders.lock_suspended_runs().is_empty() {
            self.remove_isolated_runs(pruned);
        }
        self.remove_unused_files()
    }

    /// A file that is inaccessible, or of another owner or version, gives an error after the others are loaded.
    pub(super) fn load_runs(&mut self) -> Result<()> {
        let (directory, index) = (&self.store.directory, &self.store.senders);
        let mut names: BTreeSet<String> = directory.list_files()?.into_iter().collect();
        names.retain(|name| name.starts_with(RUN_NAME_PREFIX));
        let (mut runs, mut result) = (Vec::new(), Ok(()));
        for run in Vec::from_iter(names.iter().filter_map(|name| Run::from_name(name))) {
            match ignore_damage(run.load(directory)) {
                Ok(loaded) => runs.push((loaded.unwrap_or(run), loaded.is_some())),
                Err(error @ StorageError::Io { .. }) => {
                    runs.push((run, false));
                    result = Err(error);
                }
                Err(error) => {
                    names.remove(&run.get_name());
                    result = Err(error);
                }
            }
        }
        // A crash after a merge leaves its inputs beside the merged run.
        runs.sort_unstable_by_key(|(run, _)| (run.first_height, Reverse(run.last_height)));
        let (mut next_height, mut valid_runs) = (0, Vec::new());
        for (run, is_valid) in runs {
            if is_valid && run.first_height >= next_height {
                next_height = run.last_height + 1;
                valid_runs.push((run.first_height, run));
            } else {
                index.lock_suspended_runs().insert(run, 0);
            }
        }
        index.lock_runs().extend(valid_runs);
        // A listing may have started the tail inside one of these runs.
        *index.lock_tail() = Default::default();
        let unconfirmed = names
            .iter()
            .filter_map(|name| Run::from_unconfirmed_name(name));
        let postponed = unconfirmed.filter(|it| it.confirmed_height.is_some());
        self.postponed_runs = postponed.map(|run| (run, 0)).collect();
        self.file_names = Some(names);
        result
    }

    /// Writes the confirmed part of each postponed run that is readable again, for [`Self::resume_runs`].
    fn truncate_postponed_runs(&mut self) -> Result<()> {
        let (directory, index) = (&self.store.directory, &self.store.senders);
        for (run, offset) in self.postponed_runs.clone() {
            // The blocks that are still stored may have been indexed again since.
            let height = run.confirmed_height.unwrap_or(0);
            let last_height = index
                .find_run(height)
                .map_or(height, |it| it.first_height - 1);
            let is_stored = (self.file_names.iter()).any(|names| names.contains(&run.get_name()));
            if last_height < run.first_height || !is_stored {
                self.postponed_runs.remove(&run);
            } else if run.verify_page(directory, offset).is_ok()
                && self.has_space_for(&[run.load(directory).unwrap_or(run)])?
            {
                match run.write_lower_part(directory, last_height) {
                    Ok(part) => {
                        self.postponed_runs.remove(&run);
                        index.lock_suspended_runs().insert(part, 0);
                        (self.file_names.get_or_insert_default()).insert(part.get_name());
                    }
                    Err(error) => {
                        let offset = error.get_damage_offset().ok_or(error)?;
                        self.postponed_runs.insert(run, offset);
                    }
                }
            }
        }
        Ok(())
    }

    /// Uses each suspended run again whose failed read now succeeds, unless it partly overlaps another.
    fn resume_runs(&self) {
        let (directory, index) = (&self.store.directory, &self.store.senders);
        let suspended_runs = index.lock_suspended_runs().clone();
        for (suspended, offset) in suspended_runs {
            let heights = suspended.get_heights();
            let is_inside = |other: Run| {
                heights.contains(&other.first_height) && heights.contains(&other.last_height)
            };
            let can_replace = |height| index.find_run(height).is_none_or(is_inside);
            if can_replace(suspended.first_height)
                && can_replace(suspended.last_height)
                && let Ok(run) = suspended.load(directory)
                && run.verify_page(directory, offset).is_ok()
            {
                let mut tail = index.lock_tail();
                if tail.heights.start <= run.last_height {
                    *tail = Default::default();
                }
                let mut suspended_runs = index.lock_suspended_runs();
                suspended_runs.remove(&suspended);
                index.insert_run(run);
            }
        }
    }

    /// Returns the heights below the stored blocks that the index neither covers nor can derive.
    pub fn list_gaps(&self) -> Vec<Range<u64>> {
        let (index, mut covered) = (&self.store.senders, self.store.get_catalog().held.clone());
        let Some(height) = covered
            .last()
            .filter(|_| self.file_names.is_some())
            .map(|it| *it.end())
        else {
            return Vec::new();
        };
        let tail = index.lock_tail().heights.clone();
        covered.extend((!tail.is_empty()).then(|| tail.start..=tail.end - 1));
        covered.extend(index.list_run_heights());
        Vec::from_iter((covered.gaps(&(1..=height))).map(|gap| *gap.start()..gap.end() + 1))
    }

    /// Adds a run for a part of one of [`Self::list_gaps`]. If the index has grown into that part
    /// since, the next update deletes the file.
    pub fn adopt_run(&mut self, FetchedRun(run): FetchedRun) {
        let covered = RangeInclusiveSet::from_iter(self.store.senders.list_run_heights());
        if !covered.overlaps(&run.get_heights()) {
            self.store.senders.insert_run(run);
        }
        (self.file_names.get_or_insert_default()).insert(run.get_name());
    }

    /// A restart loses the tail, so it is written well before retention can prune its first block.
    fn get_max_tail_blocks(&self) -> u64 {
        let (store, epoch_network) = (&self.store, self.store.get_catalog().epoch_network);
        let parameters = epoch_network.unwrap_or(store.network).parameters;
        let retained_ms = (store.options.retention_ms.unwrap_or(u64::MAX))
            .max(parameters.transfer_lifetime_ms + MAX_ID_LEAD_MS);
        (store.options.sender_run_blocks).min(retained_ms / parameters.block_interval_ms / 2)
    }

    fn flush_tail(&mut self) -> Result<()> {
        let store = self.store.clone();
        let highest_height = store.get_catalog().height;
        let mut tail = store.senders.lock_tail();
        tail.add_new_blocks(&store)?;
        let heights = tail.heights.clone();
        let is_before_gap = heights.end <= highest_height;
        let is_full = tail.entries.len() >= store.options.sender_run_entries
            || heights.end - heights.start >= self.get_max_tail_blocks()
            || is_pruning_due(&store, heights.start - 1);
        if !heights.is_empty() && (is_full || is_before_gap) {
            let mut entries = tail.entries.clone();
            drop(tail);
            entries.sort_unstable();
            self.write_run(
                heights.start..=heights.end - 1,
                entries.into_iter().dedup().map(Ok),
            )?;
            store.senders.lock_tail().remove_blocks(heights.end);
        }
        Ok(())
    }

    /// Covers the highest blocks that were stored without an index, fetched late or repaired.
    /// While space is low it covers the lowest ones instead, because retention waits for them.
    fn index_older_blocks(&mut self) -> Result<()> {
        let store = self.store.clone();
        let mut unindexed = store.get_catalog().held.clone();
        unindexed.remove(store.senders.lock_tail().heights.start..=u64::MAX);
        for run in store.senders.lock_runs().values() {
            unindexed.remove(run.first_height..=run.last_height);
        }
        let Some((lowest, highest)) = unindexed.first().zip(unindexed.last()) else {
            return Ok(());
        };
        let is_space_low = store.options.retention_ms.is_some()
            && store.check_space()?.0 != SpaceLevel::Sufficient;
        let run = match is_space_low {
            true => read_run_entries(&store, lowest.clone())?,
            false => read_run_entries(&store, highest.clone().rev())?,
        };
        run.map_or(Ok(()), |(heights, entries)| {
            self.write_run(heights, entries.into_iter().map(Ok))
        })
    }

    fn choose_merge<'a>(&self, runs: &'a [Run]) -> Option<&'a [Run]> {
        let min_size = self.store.options.sender_run_entries;
        let get_size = |run: &Run| min_size.max(run.entry_count as usize);
        let sum_sizes = |runs: &[Run]| runs.iter().map(get_size).sum::<usize>();
        let is_adjacent = |left: &Run, right: &Run| left.last_height + 1 == right.first_height;
        let can_merge = |runs: &[Run]| {
            sum_sizes(runs) <= MAX_RUN_FACTOR * min_size && runs.is_sorted_by(is_adjacent)
        };
        let is_balanced = |runs: &[Run]| {
            let total_size = sum_sizes(runs);
            (runs.iter()).all(|run| MIN_GROWTH_FACTOR * get_size(run) <= total_size)
        };
        // The first of these runs holds the sender summaries of earlier merges. It is written again only
        // once as many further entries are pruned, or once they exceed the limit by an eighth. Only
        // the merge shows how few senders the runs have, so their size cannot prevent it.
        let pruned = &runs[..self.count_pruned_runs(runs)];
        let mut prefixes = (pruned.chunk_by(is_adjacent))
            .flat_map(|runs| (2..=runs.len().min(MERGED_RUN_COUNT)).map(|count| &runs[..count]));
        let max_size = self.get_max_sender_summary_count() / 8 * 9;
        let is_due = |runs: &[Run]| {
            runs.len() == MERGED_RUN_COUNT
                || sum_sizes(runs) >= max_size.min(2 * get_size(&runs[0]))
        };
        (prefixes.find(|runs| is_due(runs))).or_else(|| {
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

    fn get_max_sender_summary_count(&self) -> usize {
        MAX_SENDER_SUMMARY_FACTOR * self.store.options.sender_run_entries
    }

    fn count_pruned_runs(&self, runs: &[Run]) -> usize {
        let first_height = self.store.get_catalog().first_height;
        runs.partition_point(|run| run.last_height < first_height)
    }

    /// Keeps one sender summary for each sender's pruned entries. It shows that the sender has no
    /// transfer in later pruned blocks, so a new or idle key needs none of them.
    /// The result covers the heights from `start_height` on.
    fn merge_runs(&mut self, runs: &[Run], start_height: u64) -> Result<()> {
        if self.has_space_for(runs)? {
            ignore_damage(self.write_merged_run(runs, start_height))?;
        }
        Ok(())
    }

    fn write_merged_run(&mut self, runs: &[Run], start_height: u64) -> Result<()> {
        let store = self.store.clone();
        let (index, first_height) = (&store.senders, store.get_catalog().first_height);
        let mut inputs = Vec::new();
        for &run in runs {
            let suspend_run = move |error: &StorageError| {
                index.suspend_damaged_run(run, error);
            };
            let entries = run.iter_entries(&store.directory, None);
            let entries = entries.inspect_err(suspend_run)?;
            // The heap moves its elements, so each is only an entry and a pointer.
            let box_error =
                move |entry: Result<Entry>| entry.inspect_err(suspend_run).map_err(Box::new);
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
                Ok(entry) if is_pruned(entry) => Ok(entry.to_sender_summary()),
                entry => entry.map_err(|error| *error),
            })
            .filter_ok(|entry| entry.get_height() >= start_height);
        let heights = start_height..=runs[runs.len() - 1].last_height;
        self.write_run(heights, entries)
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

    /// Runs that a gap separates cannot merge. Forgets the oldest of them that exceed the limit on
    /// sender summaries, but none after the last gap.
    fn remove_isolated_runs(&self, pruned: &[Run]) {
        let (mut entry_count, mut is_isolated) = (0, false);
        for (later, run) in pruned.iter().rev().tuple_windows() {
            entry_count += later.entry_count as usize;
            is_isolated |= run.last_height + 1 < later.first_height;
            if is_isolated
                && entry_count + run.entry_count as usize > self.get_max_sender_summary_count()
            {
                self.store.senders.remove_run(*run);
            }
        }
    }

    /// Deletes the files of forgotten runs, and of suspended or unconfirmed ones whose heights other runs cover.
    fn remove_unused_files(&mut self) -> Result<()> {
        let index = &self.store.senders;
        // With this lock, a listing cannot move a run between the two sets.
        let mut suspended_runs = index.lock_suspended_runs();
        let mut runs: Vec<Run> = index.lock_runs().values().copied().collect();
        let covered: RangeInclusiveSet<u64> = runs.iter().map(|run| run.get_heights()).collect();
        let is_needed = |run: Run| covered.gaps(&run.get_heights()).next().is_some();
        suspended_runs.retain(|run, _| is_needed(*run));
        runs.extend(suspended_runs.keys());
        drop(suspended_runs);
        let names = self.file_names.get_or_insert_default();
        if names.len() > runs.len() {
            let mut used_names = names.clone();
            used_names.retain(|name| Run::from_unconfirmed_name(name).is_some_and(is_needed));
            used_names.extend(runs.iter().map(|run| run.get_name()));
            for name in names.difference(&used_names) {
                self.store.directory.remove_file(name)?;
            }
            names.retain(|name| used_names.contains(name));
        }
        Ok(())
    }

    /// Returns the names of the index files that are kept although the index cannot rely on them.
    pub fn list_suspended_files(&self) -> BTreeSet<String> {
        let runs = self.store.senders.lock_suspended_runs();
        runs.keys().map(|run| run.get_name()).collect()
    }
}
