//! Rebuilds the catalog from the manifest and the frames after it, and reads what a start needs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;
use morrow_types::{
    Batch, BatchId, Checkpoint, ClockState, Height, LegacyRecoveries, TransferKey, WindowBlock,
};
use rangemap::RangeInclusiveMap;

use crate::directory::File;
use crate::error::{Result, ignore_damage};
use crate::file_check::{FileCheck, list_deferred_files};
use crate::frame::{FrameKind, Location};
use crate::index::{HEIGHTS_PER_INDEX_FILE, IndexEntry, erase_index_entries, write_index};
use crate::layout::{BlockHead, SegmentStart, decode_key_entry};
use crate::log_file::{FIRST_FRAME_OFFSET, LogFile, scan_segment};
use crate::manifest::{
    FirstFiles, HistorySegments, Manifest, get_segment_name, parse_segment_name,
};
use crate::scrub::verify_block;
use crate::store::Store;
use crate::unread_frames::UnreadFrames;

/// What a start has found wrong in the data directory. The driver tells the operator.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplayReport {
    /// The names of the segments with damage. Their bytes stay, and nothing is appended to them.
    pub damaged_segments: Vec<String>,
    /// The bytes after the last completed sync that were incomplete, and were removed.
    pub trimmed_bytes: u64,
    /// The number of the highest blocks that are damaged, and no longer count as stored.
    pub lost_block_count: u64,
    /// The number of segments from the manifest's on that have existed and are gone.
    pub missing_segment_count: u32,
    /// The segments and index files that are missing, truncated or replaced, and so have cost blocks.
    pub lost_files: Vec<String>,
    /// The names under which this start has kept a damaged `epochs.log` or `evidence.log`.
    pub damaged_log_copies: Vec<String>,
}

impl ReplayReport {
    /// Returns whether the start has found more than a torn tail, which any crash can leave.
    pub(crate) fn has_damage(&self) -> bool {
        *self
            != Self {
                trimmed_bytes: self.trimmed_bytes,
                ..Self::default()
            }
    }
}

/// The writer's state at the end of the segments.
pub(crate) struct Replay {
    pub batches: BTreeMap<BatchId, Location>,
    pub first_files: FirstFiles,
    pub history: HistorySegments,
    /// The last segment, if the directory is writable and that segment is intact.
    pub last_file: Option<LogFile>,
    /// The lowest segment number that was never used.
    pub next_segment: u32,
    /// Whether a synced batch can be lost, although `report` shows no damage.
    pub may_lack_batches: bool,
    pub report: ReplayReport,
    /// By height, the recoveries of the block that was replayed last.
    recoveries: RangeInclusiveMap<u64, LegacyRecoveries>,
    /// The height of a [`FrameKind::Truncation`] that the index files do not reflect yet.
    truncated_height: Option<u64>,
}

/// Fills the catalog. In a writable directory it also trims a torn tail and syncs what it finds.
pub(crate) fn replay_segments(store: &Store) -> Result<Replay> {
    let manifest = Manifest::read(&store.directory)?;
    let manifest_segment = manifest.as_ref().map(|manifest| manifest.segment);
    // The manifest may come from a backup. A replay that ended at the first missing segment would
    // then give a later segment's number to a new file, which would replace it.
    let names = store.directory.list_files()?;
    let numbers = names.iter().filter_map(|name| parse_segment_name(name));
    let last_known_segment = numbers.clone().max().max(manifest_segment);
    let manifest = manifest.unwrap_or_else(|| Manifest::new(numbers.min().unwrap_or(0)));
    let mut catalog = store.get_catalog_mut();
    catalog.first_height = manifest.first_height;
    catalog.held = manifest.held.iter().map(|&(a, b)| a..=b).collect();
    catalog.previously_held = (manifest.previously_held.iter().map(|&(a, b)| a..=b)).collect();
    catalog.dropped = (manifest.dropped.heights.iter().map(|&(a, b)| a..=b)).collect();
    catalog.unread_frames.clone_from(&manifest.unread_frames);
    (catalog.segment_heights).clone_from(&manifest.dropped.segment_heights);
    catalog.height = catalog.held.last().map_or(0, |range| *range.end());
    drop(catalog);
    // The replay extends a truncated segment, so the lengths are measured first.
    let deferred_names = list_deferred_files(store, &manifest, &names);
    let file_check = FileCheck::new(store, &manifest, last_known_segment, deferred_names)?;
    let mut replay = Replay {
        batches: manifest.batches,
        first_files: manifest.first_files,
        history: manifest.history,
        last_file: None,
        next_segment: manifest.segment,
        may_lack_batches: manifest_segment.is_none(),
        report: ReplayReport::default(),
        recoveries: RangeInclusiveMap::new(),
        truncated_height: None,
    };
    let open_segment = |number| {
        ignore_damage(store.directory.open_file(&get_segment_name(number))).map(Option::flatten)
    };
    if let Some((number, offset)) = replay.history.replay_start.take()
        && let Some(file) = open_segment(number)?
    {
        replay_segment(store, &mut replay, (number, file), offset..offset)?;
    }
    let (mut file, mut offset) = (open_segment(manifest.segment)?, manifest.offset);
    while replay.next_segment < u32::MAX
        && (file.is_some() || Some(replay.next_segment) <= last_known_segment)
    {
        // A segment is complete and synced before the next exists, also while a validator runs.
        let next_file = open_segment(replay.next_segment + 1)?;
        replay.last_file = None;
        if let Some(file) = file {
            let length = u32::try_from(file.get_length()?).unwrap_or(u32::MAX);
            let is_last = next_file.is_none() && Some(replay.next_segment) >= last_known_segment;
            let synced_end = if is_last { offset } else { length.max(offset) };
            let segment = (replay.next_segment, file);
            replay.last_file = replay_segment(store, &mut replay, segment, offset..synced_end)?;
        } else if manifest_segment.is_some() {
            replay.report.missing_segment_count += 1;
        }
        replay.next_segment += 1;
        (file, offset) = (next_file, FIRST_FRAME_OFFSET);
    }
    if manifest_segment.is_none() {
        exclude_abandoned_blocks(store, &replay.recoveries);
    }
    // A truncation is at the start of a segment, so the manifest reflects any in its own segment.
    let report = &replay.report;
    if manifest_segment.is_none()
        || report.missing_segment_count > 0
        || (report.damaged_segments.iter()).any(|name| parse_segment_name(name) > manifest_segment)
    {
        store.exclude_withdrawn_blocks()?;
    }
    replay.report.lost_files = file_check.mark_lost_blocks()?.into_iter().collect();
    Ok(replay)
}

/// Removes the heights from the catalog whose blocks a release before 0.5.0 has abandoned.
fn exclude_abandoned_blocks(store: &Store, recoveries: &RangeInclusiveMap<u64, LegacyRecoveries>) {
    let Some((_, tip)) = recoveries.last_range_value() else {
        return;
    };
    let mut catalog = store.get_catalog_mut();
    for (heights, history) in recoveries.iter() {
        for height in heights.clone() {
            if tip.excludes_block(Height(height), history) {
                catalog.held.remove(height..=height);
                catalog.damaged.remove(height..=height);
                catalog.previously_held.remove(height..=height);
            }
        }
    }
}

/// Replays one segment from the start of `synced`, a range that is known to be durable. Returns
/// the segment if it is writable and intact.
fn replay_segment(
    store: &Store,
    replay: &mut Replay,
    (segment, file): (u32, File),
    synced: Range<u32>,
) -> Result<Option<LogFile>> {
    let directory = &store.directory;
    let (mut entries, mut intact_file) = (BTreeMap::new(), None);
    let visit = |kind, location, payload: &[u8]| {
        entries.extend(apply_frame(store, replay, kind, location, payload));
    };
    let scan = scan_segment(directory, &file, segment, synced, visit)?;
    if let Some(offset) = scan.unreadable_offset {
        let frames = UnreadFrames {
            offset,
            max_height: u64::MAX,
        };
        store
            .get_catalog_mut()
            .unread_frames
            .insert(segment, frames);
    }
    if directory.is_writable() {
        let length = file.get_length()?;
        let file = LogFile::resume(file, segment, &scan)?;
        replay.report.trimmed_bytes += length.saturating_sub(file.get_end().into());
        if replay.history.highest_heights.contains_key(&segment) {
            replay.history.lengths.insert(segment, file.get_end());
        }
        intact_file = (!scan.is_damaged).then_some(file);
        if let Some(height) = replay.truncated_height.take() {
            erase_index_entries(directory, height + 1..=u64::MAX)?;
        }
        write_index(directory, &entries)?;
        store.get_catalog_mut().trim_entries();
    }
    if let Some(height) = replay.history.highest_heights.get_mut(&segment) {
        *height = entries.keys().copied().fold(*height, u64::max);
    }
    if scan.is_damaged {
        replay
            .report
            .damaged_segments
            .push(get_segment_name(segment));
        for &height in entries.keys() {
            ignore_damage(verify_block(store, height, 0, &mut { usize::MAX }))?;
        }
    }
    Ok(intact_file)
}

/// Applies one frame, and returns the index entry if it completes a retained block.
fn apply_frame(
    store: &Store,
    replay: &mut Replay,
    kind: FrameKind,
    location: Location,
    mut payload: &[u8],
) -> Option<(u64, IndexEntry)> {
    match kind {
        FrameKind::SegmentStart => {
            let start = SegmentStart::try_from_slice(payload).ok()?;
            let mut catalog = store.get_catalog_mut();
            let height = catalog.height;
            if start.height.0 < height {
                catalog.retain_segment(location.segment.saturating_sub(1), height);
            }
            if start.first_height.0 > catalog.first_height {
                catalog.prune_blocks(start.first_height.0);
            }
        }
        FrameKind::Truncation => {
            let height = u64::try_from_slice(payload)
                .ok()
                .filter(|it| *it < u64::MAX)?;
            store.get_catalog_mut().truncate_blocks(height);
            replay.truncated_height = Some(height);
            replay.recoveries.remove(height + 1..=u64::MAX);
            replay.first_files.index = replay
                .first_files
                .index
                .min(height / HEIGHTS_PER_INDEX_FILE);
            replay.batches.clear();
        }
        FrameKind::Batch => {
            let id = BatchId::deserialize(&mut payload).ok()?;
            replay.batches.insert(id, location);
        }
        FrameKind::BlockHead => {
            let head = BlockHead::decode(payload)?;
            let height = head.certified.header.height.0;
            let mut catalog = store.get_catalog_mut();
            if height > catalog.height {
                let batches = &mut replay.batches;
                batches.retain(|id, _| id.is_unordered(&head.lane_indexes));
                catalog.pin_blocks(&store.network, &head.lane_indexes);
            }
            if catalog.is_retained(height) {
                let entry = IndexEntry::new(location, &head);
                catalog.insert_block(height, entry);
                let clock = ClockState::decode(&store.network, &head.lane_indexes);
                replay.recoveries.insert(height..=height, clock.recoveries);
                return Some((height, entry));
            }
        }
        _ => {}
    }
    None
}

/// Returns the highest block with an intact head and keys, and drops the damaged ones above it.
pub(crate) fn restore_checkpoint(store: &Store) -> Result<Option<Checkpoint>> {
    loop {
        let mut catalog = store.get_catalog_mut();
        let height = catalog.held.last().map_or(0, |range| *range.end());
        catalog.height = height;
        catalog.damaged.remove(height + 1..=u64::MAX);
        let above = height + 1..=u64::MAX;
        for range in Vec::from_iter(catalog.previously_held.overlapping(&above).cloned()) {
            (catalog.dropped).insert(*range.start().max(above.start())..=*range.end());
        }
        catalog.previously_held.remove(above);
        drop(catalog);
        if height == 0 {
            return Ok(None);
        }
        if let Some((head, _)) = read_window_block(store, height)? {
            return Ok(Some(Checkpoint {
                certified: head.certified,
                lane_indexes: head.lane_indexes,
            }));
        }
        // The read marks no damage below the first retained height, where pinned blocks are held.
        store.get_catalog_mut().held.remove(height..=height);
    }
}

pub(crate) fn restore_window(store: &Store, checkpoint: &Checkpoint) -> Result<Vec<WindowBlock>> {
    let header = &checkpoint.certified.header;
    let window_start_ms = store.network.get_window_start_ms(header.timestamp_ms);
    let clock = ClockState::decode(&store.network, &checkpoint.lane_indexes);
    let (mut window, mut height, mut is_past_start) = (Vec::new(), header.height, false);
    while height > Height(0)
        && let Some((_, mut block)) = read_window_block(store, height.0)?
    {
        if is_past_start {
            // The blocks with early ids can be many, and their other keys have expired.
            (block.keys).retain(|key| key.second >= TransferKey::to_second(window_start_ms));
            block.keys.shrink_to_fit();
        }
        is_past_start = block.timestamp_ms < window_start_ms;
        window.push(block);
        height = height.minus(1);
        if is_past_start {
            height = clock.early_ranges.find_highest(height);
        }
    }
    Ok(window)
}

/// Returns `None` if the block is missing or damaged.
fn read_window_block(store: &Store, height: u64) -> Result<Option<(BlockHead, WindowBlock)>> {
    let block = store.read_block(height, |entry| {
        let head = store.read_head(height, entry)?;
        let header = head.certified.header;
        let mut keys = Vec::with_capacity(header.transfer_count as usize);
        for page in &head.pages {
            store.read_key_page(page, |entries| {
                keys.extend(entries.iter().map(|entry| decode_key_entry(entry).0));
            })?;
        }
        let block = WindowBlock {
            height: header.height,
            timestamp_ms: header.timestamp_ms,
            retention_time_ms: head.get_retention_time_ms(&store.network),
            keys,
        };
        Ok((head, block))
    });
    Ok(ignore_damage(block)?.flatten())
}

/// Reads the unordered batches, by lane and index, and forgets the damaged ones.
pub(crate) fn restore_batches(
    store: &Store,
    replay: &mut Replay,
    lane_indexes: &[u64],
) -> Result<Vec<Arc<Batch>>> {
    let mut batches = Vec::new();
    for (id, location) in std::mem::take(&mut replay.batches) {
        if !id.is_unordered(lane_indexes) {
            continue;
        }
        let Some(batch) = ignore_damage(store.read_batch(location))? else {
            replay.may_lack_batches = true;
            continue;
        };
        replay.batches.insert(id, location);
        batches.push(Arc::new(batch));
    }
    Ok(batches)
}
