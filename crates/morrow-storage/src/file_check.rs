//! Finds the blocks that a missing, truncated, outdated or foreign file has cost, without reading
//! their transfers. The scrub finds damage inside a file.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::error::{Result, ignore_damage};
use crate::frame::Location;
use crate::index::{HEIGHTS_PER_INDEX_FILE, IndexEntry, get_index_name, parse_index_name};
use crate::log_file::read_watermark;
use crate::manifest::{Manifest, get_segment_name, parse_segment_name};
use crate::retention::read_segment_start;
use crate::store::{Store, to_damage_error};
use crate::{BlockReader, StorageError};

impl BlockReader {
    /// Compares the files with the manifest, as a start does, and marks the blocks that they lack.
    /// It first takes back the blocks that have become readable again, and suspends the lost files
    /// of the sender index. Returns the names of the files that lack blocks.
    pub fn check_files(&self) -> Result<BTreeSet<String>> {
        self.check_run_files();
        let Some(manifest) = Manifest::read(&self.store.directory)? else {
            return Ok(BTreeSet::new());
        };
        self.store.close_files();
        self.restore_intact_blocks()?;
        let mut check = FileCheck::new(
            &self.store,
            &manifest,
            Some(manifest.segment),
            BTreeSet::new(),
        )?;
        check.first_scanned_height = self.get_height().minus(HEIGHTS_PER_INDEX_FILE).0;
        check.mark_lost_blocks()
    }
}

/// Returns those of `names` that a start does not read. See [`crate::Options::start_check_file_count`].
pub(crate) fn list_deferred_files(
    store: &Store,
    manifest: &Manifest,
    names: &[String],
) -> BTreeSet<String> {
    let count = store.options.start_check_file_count;
    let last_index = store.get_catalog().height / HEIGHTS_PER_INDEX_FILE;
    let is_old = |name: &&String| {
        parse_segment_name(name).is_some_and(|it| manifest.segment.saturating_sub(it) >= count)
            || parse_index_name(name)
                .is_some_and(|it| last_index.saturating_sub(it) >= count.into())
    };
    names.iter().filter(is_old).cloned().collect()
}

pub(crate) struct FileCheck<'a> {
    store: &'a Store,
    /// The files that count as intact without a read.
    deferred_names: BTreeSet<String>,
    /// The heights whose entries were in the index files when the manifest was written.
    indexed: Vec<(u64, u64)>,
    /// Every entry is read of the index files that reach this height. They still grow, so a write
    /// after their truncation leaves a hole between valid ends.
    first_scanned_height: u64,
    /// The length of each segment that may have been longer. A missing one has length 0.
    short_segments: BTreeMap<u32, u64>,
    /// These hold no batches.
    history_segments: BTreeSet<u32>,
    /// By segment, whether its blocks can refer to batches in one of `short_segments`.
    has_short_reference: BTreeMap<u32, bool>,
    lost_file_names: BTreeSet<String>,
}

impl<'a> FileCheck<'a> {
    /// Measures the segments up to `last_segment`. A segment of another owner is an error.
    pub fn new(
        store: &'a Store,
        manifest: &Manifest,
        last_segment: Option<u32>,
        deferred_names: BTreeSet<String>,
    ) -> Result<Self> {
        let mut short_segments = BTreeMap::new();
        let numbers = last_segment.map(|last| manifest.first_files.segment..=last);
        for number in numbers.into_iter().flatten() {
            if deferred_names.contains(&get_segment_name(number)) {
                continue;
            }
            // A history segment ends the segment before it early.
            let history = &manifest.history.highest_heights;
            let mut adjacent = history.range(number..=number.saturating_add(1));
            let mut min_length = match Some(number) < last_segment && adjacent.next().is_none() {
                true => store.options.segment_bytes,
                false => manifest
                    .history
                    .lengths
                    .get(&number)
                    .map_or(1, |length| *length),
            };
            if number == manifest.segment {
                min_length = min_length.max(manifest.offset);
            }
            if let Some((length, watermark)) = ignore_damage(measure_segment(store, number))?
                && length < u64::from(min_length.max(watermark))
            {
                short_segments.insert(number, length);
            }
        }
        Ok(Self {
            store,
            deferred_names,
            indexed: manifest.held.clone(),
            first_scanned_height: u64::MAX,
            short_segments,
            history_segments: manifest.history.highest_heights.keys().copied().collect(),
            has_short_reference: BTreeMap::new(),
            lost_file_names: BTreeSet::new(),
        })
    }

    pub fn mark_lost_blocks(mut self) -> Result<BTreeSet<String>> {
        for (mut first, last) in std::mem::take(&mut self.indexed) {
            while first <= last {
                let last_in_file = last.min(first | (HEIGHTS_PER_INDEX_FILE - 1));
                self.check_index(first..=last_in_file)?;
                first = last_in_file + 1;
            }
        }
        let store = self.store;
        let find_run = |height| store.get_catalog().find_next_run(height);
        let mut next_height = 0;
        while let Some(run) = find_run(next_height).filter(|_| !self.short_segments.is_empty()) {
            next_height = run.end() + 1;
            for (height, entry) in run.clone().zip(store.peek_entries(run)?) {
                if let Some(entry) = entry
                    && self.may_lack_bytes(entry)?
                    && let Some(name) = self.mark_if_lost(height, Self::check_locations)?
                {
                    self.lost_file_names.insert(name);
                }
            }
        }
        Ok(self.lost_file_names)
    }

    /// Checks `heights`, which are in one index file. A file that is too short, too old or foreign
    /// has a wrong entry at one end of the range, so the other heads are read only then.
    fn check_index(&mut self, heights: RangeInclusive<u64>) -> Result<()> {
        let store = self.store;
        let index_name = get_index_name(heights.start() / HEIGHTS_PER_INDEX_FILE);
        if self.deferred_names.contains(&index_name) {
            return Ok(());
        }
        let is_valid = |height| -> Result<bool> {
            let entry = store.read_index_entry(height);
            Ok(ignore_damage(entry.and_then(|entry| store.read_head(height, entry)))?.is_some())
        };
        if is_valid(*heights.start())?
            && is_valid(*heights.end())?
            && (*heights.end() < self.first_scanned_height
                || store.has_index_entries(heights.clone())?)
        {
            return Ok(());
        }
        // A head beyond the end of its segment is no fault of the index.
        let check_entry = |check: &Self, height, entry: IndexEntry| match check.is_cut(entry.head) {
            true => Ok(()),
            false => store.read_head(height, entry).map(drop),
        };
        for height in heights {
            if self.mark_if_lost(height, check_entry)?.is_some() || self.request_rewrite(height) {
                self.lost_file_names.insert(index_name.clone());
            }
        }
        Ok(())
    }

    /// Returns whether the entry at `height` is only in memory, and then has the data log write it.
    fn request_rewrite(&self, height: u64) -> bool {
        let catalog = self.store.get_catalog();
        let cached = catalog.entries.get(&height).copied();
        let Some(cached) = cached.filter(|_| catalog.held.contains(&height)) else {
            return false;
        };
        drop(catalog);
        let is_lost = match self.store.read_index_entry(height) {
            Ok(entry) => entry != cached,
            Err(error) => matches!(error, StorageError::DamagedFile { .. }),
        };
        let mut catalog = self.store.get_catalog_mut();
        catalog.is_index_outdated |= is_lost;
        catalog.is_manifest_outdated |= is_lost;
        is_lost
    }

    fn is_cut(&self, location: Location) -> bool {
        (self.short_segments.get(&location.segment)).is_some_and(|end| location.get_end() > *end)
    }

    /// A block's own frames precede its head in one segment, and its batches can be in earlier ones.
    fn may_lack_bytes(&mut self, entry: IndexEntry) -> Result<bool> {
        let segment = entry.head.segment;
        if !self.has_short_reference.contains_key(&segment) {
            let start = read_segment_start(self.store, segment)?;
            let oldest = start.map_or(0, |start| start.oldest_referenced_segment);
            let mut referenced = self.short_segments.range(oldest.min(segment)..segment);
            let has_batches = referenced.any(|(number, _)| !self.history_segments.contains(number));
            self.has_short_reference.insert(segment, has_batches);
        }
        Ok(self.is_cut(entry.head) || self.has_short_reference[&segment])
    }

    fn check_locations(&self, height: u64, entry: IndexEntry) -> Result<()> {
        for page in &self.store.read_head(height, entry)?.pages {
            let extents = self.store.read_tree_page(page)?.extents;
            if let Some(extent) = extents.iter().find(|extent| self.is_cut(extent.location)) {
                return Err(to_damage_error(extent.location));
            }
        }
        Ok(())
    }

    /// Marks the block at `height` if `check` finds damage, and then returns the file's name. A read
    /// error marks nothing, because a short outage of the volume would cost the whole history.
    fn mark_if_lost(
        &self,
        height: u64,
        check: impl FnOnce(&Self, u64, IndexEntry) -> Result<()>,
    ) -> Result<Option<String>> {
        let store = self.store;
        let Some((entry, replacement_count)) = ignore_damage(store.find_entry(height))?.flatten()
        else {
            return Ok(None);
        };
        match entry.and_then(|entry| check(self, height, entry)) {
            Err(StorageError::DamagedFile { file, .. }) => {
                let is_retained = store.mark_damaged::<()>(height, replacement_count).is_err();
                Ok(is_retained.then_some(file))
            }
            result => ignore_damage(result).map(|_| None),
        }
    }
}

/// Returns the segment's length and watermark, which are 0 if it is missing.
fn measure_segment(store: &Store, number: u32) -> Result<(u64, u32)> {
    let Some(file) = store.directory.open_file(&get_segment_name(number))? else {
        return Ok((0, 0));
    };
    store.directory.check_header(&file)?;
    // A running validator raises the length before the watermark.
    let watermark = read_watermark(&file)?.unwrap_or(0);
    Ok((file.get_length()?, watermark))
}
