//! Chooses the first retained height, and deletes the files that only lower heights need.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use morrow_types::ClockState;

use crate::error::{Result, ignore_damage};
use crate::frame::{FRAME_HEADER_BYTES, FrameKind, Location};
use crate::index::{HEIGHTS_PER_INDEX_FILE, get_index_name, parse_index_name};
use crate::layout::SegmentStart;
use crate::log_file::FIRST_FRAME_OFFSET;
use crate::manifest::{FirstFiles, get_segment_name, parse_segment_name};
use crate::store::Store;
use crate::timestamps::copy_timestamps;

/// Bounds the time for which one deletion delays the data log.
const MAX_DELETED_SEGMENTS: u32 = 8;
const MAX_DELETED_INDEX_FILES: u64 = 64;

/// Returns the highest block that is older than both the retention period and the duplicate
/// window. It is kept, because it shows that no pruned block belongs to the window.
/// `lane_indexes` are those of the highest block.
pub(crate) fn find_first_retained(store: &Store, lane_indexes: &[u64]) -> Result<Option<u64>> {
    (store.options.retention_ms).map_or(Ok(None), |it| {
        find_last_older_block(store, lane_indexes, it)
    })
}

pub(crate) fn find_last_older_block(
    store: &Store,
    lane_indexes: &[u64],
    retention_ms: u64,
) -> Result<Option<u64>> {
    let height = store.get_catalog().height;
    // Damage that retention finds would never reach the driver, so it is left to the next reader.
    let read_time_ms = |height| -> Result<Option<u64>> {
        let Some(entry) = store.peek_entries(height..=height)?.pop().flatten() else {
            return Ok(None);
        };
        let head = ignore_damage(store.read_head(height, entry))?;
        Ok(head.map(|head| head.get_retention_time_ms(&store.network)))
    };
    let Some(entry) = store.peek_entries(height..=height)?.pop().flatten() else {
        return Ok(None);
    };
    let clock = ClockState::decode(&store.network, lane_indexes);
    let network = store.get_catalog().epoch_network.unwrap_or(store.network);
    let (tip_height, tip_ms) = (height, clock.get_retention_time_ms(entry.timestamp_ms));
    store.find_last_block(|height| {
        let nominal_age_ms =
            store
                .get_catalog()
                .sum_block_intervals_ms(&store.network, height, tip_height);
        let is_old =
            |block_ms| network.is_past_retention(block_ms, tip_ms, nominal_age_ms, retention_ms);
        Ok(read_time_ms(height)?.is_some_and(is_old))
    })
}

/// Like [`find_first_retained`], but keeps the blocks that the sender index has yet to read. Only that
/// index can show that a key never paid in pruned blocks.
///
/// It also keeps the blocks whose upload is not verified. An empty disk skips the archived blocks below
/// the duplicate window.
pub(crate) fn find_pruning_height(store: &Store, lane_indexes: &[u64]) -> Result<Option<u64>> {
    let mut height = find_first_retained(store, lane_indexes)?;
    if let gap_end @ Some(_) = store.find_archived_gap_end()
        && gap_end <= find_last_older_block(store, lane_indexes, 0)?
    {
        height = height.max(gap_end);
    }
    match height.map(|it| store.keep_unverified_blocks(it)) {
        Some(height) if store.options.has_sender_indexer => Ok(Some(
            height.min(store.find_first_unindexed()?.unwrap_or(height)),
        )),
        height => Ok(height),
    }
}

/// Returns whether retention would prune a missing block. The validator stops fetching such blocks,
/// so until they are pruned, lookups in their range could only say that they are incomplete.
pub(crate) fn has_prunable_gap(store: &Store, lane_indexes: &[u64]) -> Result<bool> {
    let catalog = store.get_catalog();
    let retained = catalog.first_height..=u64::MAX;
    let first_gap = catalog.held.gaps(&retained).next();
    let Some(gap) = first_gap.filter(|gap| *gap.end() < catalog.height) else {
        return Ok(false);
    };
    drop(catalog);
    Ok(find_pruning_height(store, lane_indexes)? > Some(*gap.end()))
}

/// Returns whether the highest block is `pruning_interval_ms` later than the first one above `height`.
pub(crate) fn is_pruning_due(store: &Store, height: u64) -> bool {
    let entries = &store.get_catalog().entries;
    let (first, last) = (entries.range(height + 1..).next(), entries.last_key_value());
    first.zip(last).is_some_and(|((_, first), (_, last))| {
        last.timestamp_ms.saturating_sub(first.timestamp_ms) >= store.options.pruning_interval_ms
    })
}

/// Deletes the files that no retained block needs.
pub(crate) struct Pruner {
    pub first_files: FirstFiles,
    /// Whether files below `first_files` may exist, because they were kept for pinned blocks.
    has_kept_files: bool,
    /// The highest block of each history segment from `first_files` on.
    pub history_heights: BTreeMap<u32, u64>,
    /// The history segments that this run has deleted, or has kept for pinned blocks.
    pruned_history: BTreeSet<u32>,
}

impl Pruner {
    pub fn new(first_files: FirstFiles, history_heights: BTreeMap<u32, u64>) -> Self {
        Self {
            first_files,
            has_kept_files: true,
            history_heights,
            pruned_history: BTreeSet::new(),
        }
    }

    /// Deletes the history segments whose blocks are all pruned, although earlier segments remain.
    fn delete_history(&mut self, store: &Store, first_height: u64) -> Result<()> {
        self.history_heights = self.history_heights.split_off(&self.first_files.segment);
        self.pruned_history = self.pruned_history.split_off(&self.first_files.segment);
        let mut deleted_count = 0;
        for (&number, &height) in &self.history_heights {
            if height < first_height
                && deleted_count < MAX_DELETED_SEGMENTS
                && self.pruned_history.insert(number)
                && let name = get_segment_name(number)
                && !matches!(store.directory.open_file(&name), Ok(None))
                && !list_pinned_files(store)?.contains(&name)
            {
                store.directory.remove_file(&name)?;
                deleted_count += 1;
            }
        }
        if deleted_count > 0 {
            store.directory.sync()?;
            store.close_files();
        }
        Ok(())
    }

    /// Until a durable manifest has the first retained height, a start counts the files as lost.
    pub fn delete_files(&mut self, store: &Store, current_segment: u32) -> Result<()> {
        let (first, first_height) = (self.first_files, store.get_catalog().first_height);
        if first_height == 1 {
            return Ok(());
        }
        self.delete_history(store, first_height)?;
        let index_limit = first.index.saturating_add(MAX_DELETED_INDEX_FILES);
        let next = FirstFiles {
            segment: find_first_needed_segment(store, first.segment, current_segment)?,
            index: (first_height / HEIGHTS_PER_INDEX_FILE).min(index_limit),
        };
        if next == first {
            return Ok(());
        }
        let mut names = if self.has_kept_files {
            let mut names = store.directory.list_files()?;
            names.retain(|name| {
                parse_segment_name(name).is_some_and(|number| number < next.segment)
                    || parse_index_name(name).is_some_and(|number| number < next.index)
            });
            names
        } else {
            let segments = (first.segment..next.segment).map(get_segment_name);
            segments
                .chain((first.index..next.index).map(get_index_name))
                .collect()
        };
        let pinned_names = list_pinned_files(store)?;
        // The segments free the space that the timestamps need.
        names.sort_by_key(|name| parse_index_name(name));
        for name in names.iter().filter(|name| !pinned_names.contains(*name)) {
            if let Some(number) = parse_index_name(name) {
                // Clients need the timestamps of only f + 1 members, so a failure stops no pruning.
                let _ = copy_timestamps(store, number);
            }
            store.directory.remove_file(name)?;
        }
        store.directory.sync()?;
        store.close_files();
        (self.first_files, self.has_kept_files) = (next, !pinned_names.is_empty());
        Ok(())
    }
}

fn list_pinned_files(store: &Store) -> Result<BTreeSet<String>> {
    let (mut names, mut head_segments) = (BTreeSet::new(), BTreeSet::new());
    let pinned = store.get_catalog().pinned.clone();
    let find_run = |height| store.get_catalog().find_next_run(height);
    for (mut height, last_height) in pinned.into_iter().map(RangeInclusive::into_inner) {
        while let Some(run) = find_run(height).filter(|run| *run.start() <= last_height) {
            names.insert(get_index_name(run.start() / HEIGHTS_PER_INDEX_FILE));
            let entries = store.peek_entries(*run.start()..=last_height.min(*run.end()))?;
            head_segments.extend(entries.iter().flatten().map(|entry| entry.head.segment));
            height = run.end() + 1;
        }
    }
    for segment in head_segments {
        let start = read_segment_start(store, segment)?;
        let oldest = start.map_or(0, |start| start.oldest_referenced_segment);
        names.extend((oldest..=segment).map(get_segment_name));
    }
    Ok(names)
}

pub(crate) fn read_segment_start(store: &Store, segment: u32) -> Result<Option<SegmentStart>> {
    let location = Location {
        segment,
        offset: FIRST_FRAME_OFFSET + FRAME_HEADER_BYTES as u32,
        length: SegmentStart::BYTES,
    };
    ignore_damage(store.read_value(FrameKind::SegmentStart, location))
}

fn find_first_needed_segment(store: &Store, first: u32, current: u32) -> Result<u32> {
    let catalog = store.get_catalog();
    let first_height = catalog.first_height;
    let mut retained = catalog.segment_heights.range(first..);
    let last = (retained.next()).map_or(current, |(segment, _)| current.min(*segment));
    drop(catalog);
    let mut limit = first.saturating_add(MAX_DELETED_SEGMENTS);
    let mut needed = first;
    for segment in first..=last {
        match read_segment_start(store, segment)? {
            Some(start) if start.height.0 >= first_height || needed >= limit => break,
            Some(start) => needed = needed.max(start.oldest_referenced_segment),
            // Without a manifest, `first` is a pinned segment, and deleted ones follow it.
            None => limit = limit.saturating_add(1),
        }
    }
    Ok(needed.min(limit))
}
