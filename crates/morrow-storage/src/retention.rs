//! Chooses the first retained height, and deletes the files that only lower heights need.

use crate::error::{Result, ignore_damage};
use crate::frame::{FRAME_HEADER_BYTES, FrameKind, Location};
use crate::index::{HEIGHTS_PER_INDEX_FILE, get_index_name};
use crate::layout::SegmentStart;
use crate::log_file::FIRST_FRAME_OFFSET;
use crate::manifest::{FirstFiles, get_segment_name};
use crate::store::Store;

/// Bounds the time for which one deletion delays the data log.
const MAX_DELETED_SEGMENTS: u32 = 8;
const MAX_DELETED_INDEX_FILES: u64 = 64;

/// Returns the highest block that is older than both the retention period and the duplicate
/// window. It is kept, because it shows that no pruned block belongs to the window.
pub(crate) fn find_first_retained(store: &Store) -> Result<Option<u64>> {
    let Some(retention_ms) = store.options.retention_ms else {
        return Ok(None);
    };
    let height = store.get_catalog().height;
    // Damage that retention finds would never reach the driver, so it is left to the next reader.
    let read_timestamp = |height| {
        let entry = store.peek_entries(height..=height)?.pop().flatten();
        Ok(entry.map(|entry| entry.timestamp_ms))
    };
    let Some(timestamp_ms) = read_timestamp(height)? else {
        return Ok(None);
    };
    let window_start_ms = store.network.get_window_start_ms(timestamp_ms);
    let cutoff_ms = window_start_ms.min(timestamp_ms.saturating_sub(retention_ms));
    store.find_block_before(cutoff_ms, read_timestamp)
}

/// Returns whether retention would prune a missing block. The validator stops fetching such blocks,
/// so until they are pruned, lookups in their range could only say that they are incomplete.
pub(crate) fn has_prunable_gap(store: &Store) -> Result<bool> {
    let catalog = store.get_catalog();
    let retained = catalog.first_height..=u64::MAX;
    let first_gap = catalog.held.gaps(&retained).next();
    let Some(gap) = first_gap.filter(|gap| *gap.end() < catalog.height) else {
        return Ok(false);
    };
    drop(catalog);
    Ok(find_first_retained(store)? > Some(*gap.end()))
}

/// Deletes unneeded files. The first retained height must be in a durable manifest.
pub(crate) fn delete_pruned_files(
    store: &Store,
    first_files: FirstFiles,
    current_segment: u32,
) -> Result<FirstFiles> {
    let first_height = store.get_catalog().first_height;
    if first_height == 1 {
        return Ok(first_files);
    }
    let index_limit = first_files.index.saturating_add(MAX_DELETED_INDEX_FILES);
    let next = FirstFiles {
        segment: find_first_needed_segment(store, first_files.segment, current_segment)?,
        index: (first_height / HEIGHTS_PER_INDEX_FILE).min(index_limit),
    };
    if next != first_files {
        let segments = (first_files.segment..next.segment).map(get_segment_name);
        for name in segments.chain((first_files.index..next.index).map(get_index_name)) {
            store.directory.remove_file(&name)?;
        }
        store.directory.sync()?;
        store.close_files();
    }
    Ok(next)
}

fn find_first_needed_segment(store: &Store, first: u32, current: u32) -> Result<u32> {
    let first_height = store.get_catalog().first_height;
    let limit = first.saturating_add(MAX_DELETED_SEGMENTS);
    let mut needed = first;
    for segment in first..=current {
        let location = Location {
            segment,
            offset: FIRST_FRAME_OFFSET + FRAME_HEADER_BYTES as u32,
            length: SegmentStart::BYTES,
        };
        let start = store.read_value::<SegmentStart>(FrameKind::SegmentStart, location);
        match ignore_damage(start)? {
            Some(start) if start.height.0 >= first_height || needed >= limit => break,
            Some(start) => needed = needed.max(start.oldest_referenced_segment),
            None => {}
        }
    }
    Ok(needed.min(limit))
}
