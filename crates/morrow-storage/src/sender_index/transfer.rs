//! Reads sender summaries for a peer, and stores those of peers for blocks that this validator lacks.

use std::collections::BTreeMap;
use std::ops::Range;

use morrow_types::{
    MAX_PAGE_SENDER_SUMMARIES, SENDER_PREFIX_END, SenderSummary, SenderSummaryPage,
    SenderSummaryQuery,
};

use super::entry::{ENTRY_BYTES, Entry};
use super::run::Run;
use crate::BlockReader;
use crate::directory::Directory;
use crate::error::Result;

/// A query of more runs gets no page, because even one sender needs a search in each.
const MAX_RUN_COUNT: usize = 64;
/// A page ends at the next sender once it has read this much.
const MAX_READ_BYTES: usize = 8 << 20;
/// What one step of a binary search counts toward [`MAX_READ_BYTES`].
const SEARCH_STEP_BYTES: usize = 4096;
/// After this many entries of one sender, a binary search skips its others.
const MAX_SCANNED_ENTRIES: usize = 1024;

/// A complete file of sender summaries that the index does not use yet.
pub struct FetchedRun(pub(super) Run);

impl BlockReader {
    /// Returns the first page of `query`, or `None` unless few enough runs cover all of its heights.
    /// Adds its cost to `read_bytes`.
    pub fn read_sender_summaries(
        &self,
        query: &SenderSummaryQuery,
        read_bytes: &mut usize,
    ) -> Result<Option<SenderSummaryPage>> {
        let (index, mut runs, mut height) = (&self.store.senders, Vec::new(), query.heights.start);
        while height < query.heights.end {
            let Some(run) = index
                .find_run(height)
                .filter(|_| runs.len() < MAX_RUN_COUNT)
            else {
                return Ok(None);
            };
            runs.push(run);
            height = run.last_height + 1;
        }
        let timestamp_heights = query.get_timestamp_heights();
        if !timestamp_heights.is_empty() {
            let timestamps_ms = self.read_timestamps_ms(timestamp_heights)?;
            *read_bytes += size_of_val(&timestamps_ms[..]);
            return Ok(Some(SenderSummaryPage {
                query: query.clone(),
                sender_summaries: Vec::new(),
                end_prefix: SENDER_PREFIX_END,
                timestamps_ms,
            }));
        }
        let mut scan = Scan {
            directory: &self.store.directory,
            query,
            heights: BTreeMap::new(),
            end_prefix: SENDER_PREFIX_END,
            read_bytes,
        };
        for run in runs.iter().rev() {
            let result = scan.add_run(*run, MAX_READ_BYTES / runs.len());
            if (result.as_ref()).is_err_and(|error| index.suspend_damaged_run(*run, error)) {
                return Ok(None);
            }
            result?;
        }
        let to_sender_summary = |(sender_prefix, height)| SenderSummary {
            sender_prefix,
            height,
        };
        Ok(Some(SenderSummaryPage {
            query: query.clone(),
            sender_summaries: scan.heights.into_iter().map(to_sender_summary).collect(),
            end_prefix: scan.end_prefix,
            timestamps_ms: Vec::new(),
        }))
    }

    /// Returns whether a run shows a transfer of a sender with `prefix` at `height` or above.
    pub fn has_indexed_transfer(&self, prefix: u64, height: u64) -> bool {
        let first = Entry::from_prefix(prefix, height);
        let runs = self.store.senders.lock_runs().clone();
        let read_next = |run: Run| {
            run.iter_entries(&self.store.directory, Some(first))
                .ok()?
                .next()?
                .ok()
        };
        let later_runs = runs.into_values().filter(|run| run.last_height >= height);
        later_runs
            .filter_map(read_next)
            .any(|entry| entry.has_same_sender(first))
    }

    /// Durably writes `sender_summaries`, which are ascending and include every sender of the blocks at
    /// `heights`. Pass the result to [`crate::SenderIndexer::adopt_run`].
    pub fn write_sender_summaries(
        &self,
        heights: Range<u64>,
        sender_summaries: impl Iterator<Item = Result<SenderSummary>>,
    ) -> Result<FetchedRun> {
        let to_entry =
            |it: SenderSummary| Entry::from_prefix(it.sender_prefix, it.height).to_sender_summary();
        let entries = sender_summaries.map(|sender_summary| sender_summary.map(to_entry));
        let heights = heights.start..=heights.end - 1;
        Run::create(&self.store.directory, heights, entries).map(FetchedRun)
    }
}

struct Scan<'a> {
    directory: &'a Directory,
    query: &'a SenderSummaryQuery,
    /// The last height of each sender prefix below `end_prefix`.
    heights: BTreeMap<u64, u64>,
    end_prefix: u64,
    read_bytes: &'a mut usize,
}

impl Scan<'_> {
    /// Runs must be added in descending order.
    fn add_run(&mut self, run: Run, budget_bytes: usize) -> Result<()> {
        let max_read_bytes = *self.read_bytes + budget_bytes;
        let mut entries = self.seek_entries(run, self.query.first_prefix, 0)?;
        let (mut previous_prefix, mut entry_count) = (None, 0);
        while let Some(entry) = entries.next().transpose()? {
            let prefix = entry.get_sender_prefix();
            let is_next_sender = previous_prefix
                .replace(prefix)
                .is_some_and(|it| it != prefix);
            *self.read_bytes += ENTRY_BYTES;
            if prefix >= self.end_prefix || (is_next_sender && *self.read_bytes > max_read_bytes) {
                self.lower_end(prefix);
                break;
            }
            self.add_entry(entry);
            entry_count = if is_next_sender { 1 } else { entry_count + 1 };
            if entry_count == MAX_SCANNED_ENTRIES {
                self.add_last_entry(run, entry)?;
                entries = self.seek_entries(run, prefix + 1, 0)?;
            }
        }
        Ok(())
    }

    fn seek_entries(
        &mut self,
        run: Run,
        prefix: u64,
        height: u64,
    ) -> Result<impl Iterator<Item = Result<Entry>> + use<>> {
        *self.read_bytes += run.count_search_reads() * SEARCH_STEP_BYTES;
        run.iter_entries(self.directory, Some(Entry::from_prefix(prefix, height)))
    }

    /// Adds the last entry of the sender of `known` that concerns the query, by a binary search.
    fn add_last_entry(&mut self, run: Run, known: Entry) -> Result<()> {
        let prefix = known.get_sender_prefix();
        let known_height = (self.heights.get(&prefix)).map_or(0, |height| *height);
        let mut low = known.get_height().max(known_height) + 1;
        let mut high = self.query.heights.end.min(run.last_height + 1);
        while low < high {
            let middle = u64::midpoint(low, high);
            let next = self.seek_entries(run, prefix, middle)?.next().transpose()?;
            match next.filter(|entry| entry.has_same_sender(known) && !self.is_later(*entry)) {
                Some(entry) => {
                    self.add_entry(entry);
                    low = entry.get_height() + 1;
                }
                None => high = middle,
            }
        }
        Ok(())
    }

    /// A sender summary also stands for the earlier transfers of its sender.
    fn is_later(&self, entry: Entry) -> bool {
        entry.get_height() >= self.query.heights.end && entry.get_group().is_some()
    }

    fn add_entry(&mut self, entry: Entry) {
        if entry.get_height() < self.query.heights.start || self.is_later(entry) {
            return;
        }
        let height = self.heights.entry(entry.get_sender_prefix()).or_default();
        *height = entry
            .get_height()
            .clamp(*height, self.query.heights.end - 1);
        if self.heights.len() > MAX_PAGE_SENDER_SUMMARIES
            && let Some((prefix, _)) = self.heights.pop_last()
        {
            self.lower_end(prefix);
        }
    }

    fn lower_end(&mut self, prefix: u64) {
        self.end_prefix = self.end_prefix.min(prefix);
        self.heights.split_off(&prefix);
    }
}
