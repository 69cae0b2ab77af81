//! The log of batches, blocks and evidence.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use morrow_types::{
    Batch, BatchId, DataRecord, DurableBlock, EpochRecord, Evidence, Height, LogHeader, encode,
};

use crate::block_writer::write_block;
use crate::error::{Poisonable, Result, ignore_damage};
use crate::frame::{FrameKind, Location};
use crate::index::{IndexEntry, write_index};
use crate::layout::SegmentStart;
use crate::log_file::LogFile;
use crate::manifest::{DroppedBlocks, HistorySegments, Manifest, get_segment_name};
use crate::permanent_log::PermanentLog;
use crate::recovery::Replay;
use crate::retention::{Pruner, find_pruning_height, has_prunable_gap, is_pruning_due};
use crate::store::Store;
use crate::{BlockReader, StorageError};

/// Leaves room for a block of 3 GiB within 32-bit offsets.
const MAX_SEGMENT_BYTES: u32 = 1 << 30;
/// An unordered batch this many segments old is copied forward, so that it cannot stop retention.
const MAX_BATCH_AGE_SEGMENTS: u32 = 4;
/// The blocks of a shorter gap are not worth a history segment of their own.
const MIN_HISTORY_GAP_BLOCKS: u64 = 16;
/// No frame has this location, so a start finds a batch that the manifest lists there to be lost.
const LOST_LOCATION: Location = Location {
    segment: 0,
    offset: 0,
    length: 0,
};

/// The writer of the data log.
pub struct DataLog(Poisonable<Writer>);

impl DataLog {
    /// Continues after `replay`, whose highest block has `lane_indexes`.
    pub(crate) fn resume(
        store: Arc<Store>,
        replay: Replay,
        lane_indexes: Vec<u64>,
        evidence: &[Evidence],
        epochs: &[EpochRecord],
    ) -> Result<Self> {
        let mut catalog = store.get_catalog_mut();
        let height = catalog.height;
        let dropped_height = catalog.dropped.last().map_or(0, |range| *range.end());
        if dropped_height > height {
            catalog.retain_segment(replay.next_segment.saturating_sub(1), dropped_height);
        }
        drop(catalog);
        let segment = match replay.last_file {
            Some(file) => file,
            None => create_segment(&store, replay.next_segment, height, &replay.batches)?,
        };
        epochs
            .iter()
            .for_each(|record| follow_epoch(&store, record));
        let mut writer = Writer {
            evidence: PermanentLog::resume(&store.directory, evidence)?,
            epochs: PermanentLog::resume(&store.directory, epochs)?,
            store,
            segment,
            history_segment: None,
            history_lengths: replay.history.lengths,
            batches: replay.batches,
            lost_batches: BTreeSet::new(),
            height,
            lane_indexes,
            unsynced_blocks: Vec::new(),
            unindexed_blocks: BTreeMap::new(),
            bytes_since_manifest: 0,
            manifest_height: height,
            copied_bytes: 0,
            pruner: Pruner::new(replay.first_files, replay.history.highest_heights),
        };
        writer.write_manifest()?;
        Ok(Self(Poisonable::new(writer)))
    }

    /// Appends `record`, which is durable and readable after the next [`DataLog::sync`].
    pub fn append(&mut self, record: &DataRecord) -> Result<()> {
        self.0.run(|writer| writer.append(record))
    }

    /// Makes all appended records durable and readable.
    pub fn sync(&mut self) -> Result<()> {
        self.0.run(Writer::sync)
    }
}

struct Writer {
    store: Arc<Store>,
    segment: LogFile,
    /// The open one of the [`HistorySegments`], and the highest block at its creation.
    history_segment: Option<(LogFile, u64)>,
    /// See [`HistorySegments::lengths`].
    history_lengths: BTreeMap<u32, u32>,
    evidence: PermanentLog<Evidence>,
    epochs: PermanentLog<EpochRecord>,
    /// The batches above `lane_indexes`.
    batches: BTreeMap<BatchId, Location>,
    /// The unordered batches that could not be copied forward.
    lost_batches: BTreeSet<BatchId>,
    /// The highest appended block.
    height: u64,
    lane_indexes: Vec<u64>,
    unsynced_blocks: Vec<(u64, IndexEntry)>,
    /// The synced blocks that are not in the index files yet.
    unindexed_blocks: BTreeMap<u64, IndexEntry>,
    bytes_since_manifest: u64,
    /// The highest block when the manifest was written.
    manifest_height: u64,
    /// The old batches at the start of `segment`. If they counted toward its size, enough of them
    /// would start a new segment, and be copied again, at every append.
    copied_bytes: u32,
    pruner: Pruner,
}

impl Writer {
    fn append(&mut self, record: &DataRecord) -> Result<()> {
        if let DataRecord::Block(block) = record
            && self.is_history(block.certified.header.height.0)
        {
            return self.append_history(block);
        }
        let limit = self
            .store
            .options
            .segment_bytes
            .saturating_add(self.copied_bytes);
        if self.segment.get_end() >= limit.min(MAX_SEGMENT_BYTES) {
            self.start_segment(self.segment.get_segment() + 1)?;
        }
        let start = self.segment.get_end();
        match record {
            DataRecord::Batch(batch) => {
                if batch.id.is_unordered(&self.lane_indexes)
                    && !self.batches.contains_key(&batch.id)
                {
                    self.append_batch(batch)?;
                }
            }
            DataRecord::Block(block) => self.append_block(block)?,
            DataRecord::Evidence(evidence) => {
                self.evidence.append(&self.store.directory, evidence)?
            }
            DataRecord::Epoch(record) => {
                self.epochs.append(&self.store.directory, record)?;
                follow_epoch(&self.store, record);
            }
        }
        self.bytes_since_manifest += u64::from(self.segment.get_end() - start);
        Ok(())
    }

    /// Writes the batch's canonical encoding without first copying its transfers.
    fn append_batch(&mut self, batch: &Batch) -> Result<()> {
        let transfers = batch.transfers.as_bytes();
        let prefix = encode(&(batch.id, batch.parent, transfers.len() as u32));
        let location = self.segment.append(
            FrameKind::Batch,
            &[&prefix, transfers, &encode(&batch.parent_index)],
        )?;
        self.batches.insert(batch.id, location);
        Ok(())
    }

    fn append_block(&mut self, block: &DurableBlock) -> Result<()> {
        let height = block.certified.header.height.0;
        if !self.store.get_catalog().is_retained(height) {
            return Ok(());
        }
        if height < self.height {
            self.check_successor(&block.certified.header)?;
        }
        let entry = write_block(&mut self.segment, &self.batches, block)?;
        self.unsynced_blocks.push((height, entry));
        if height > self.height {
            self.height = height;
            (self.store.get_catalog_mut()).pin_blocks(&self.store.network, &block.lane_indexes);
            self.lane_indexes.clone_from(&block.lane_indexes);
            self.batches
                .retain(|id, _| id.is_unordered(&block.lane_indexes));
            self.lost_batches
                .retain(|id| id.is_unordered(&block.lane_indexes));
        }
        Ok(())
    }

    /// Returns whether the block at `height` belongs in a history segment. That does not depend on
    /// `retention_ms`, which the operator may set only once the disk is full.
    fn is_history(&self, height: u64) -> bool {
        let catalog = self.store.get_catalog();
        if !(catalog.first_height..catalog.height).contains(&height) {
            return false;
        }
        let retained = catalog.first_height..=catalog.height;
        let gap = catalog
            .held
            .gaps(&retained)
            .find(|gap| gap.contains(&height));
        gap.is_some_and(|gap| {
            gap.end() - gap.start() + 1 >= MIN_HISTORY_GAP_BLOCKS || self.can_append_history(height)
        })
    }

    /// The start of the next segment states that no earlier segment has a block above `max_height`.
    fn can_append_history(&self, height: u64) -> bool {
        let limit = self.store.options.segment_bytes.min(MAX_SEGMENT_BYTES);
        (self.history_segment.as_ref())
            .is_some_and(|(file, max_height)| height <= *max_height && file.get_end() < limit)
    }

    fn append_history(&mut self, block: &DurableBlock) -> Result<()> {
        let height = block.certified.header.height.0;
        self.check_successor(&block.certified.header)?;
        if !self.can_append_history(height) {
            self.start_history_segment(height)?;
        }
        // The new segment's manifest can have pruned `height`, and so have closed the segment.
        let Some((file, _)) = &mut self.history_segment else {
            return Ok(());
        };
        let start = file.get_end();
        let entry = write_block(file, &BTreeMap::new(), block)?;
        self.unsynced_blocks.push((height, entry));
        self.bytes_since_manifest += u64::from(file.get_end() - start);
        let highest = self.pruner.history_heights.entry(file.get_segment());
        highest.and_modify(|highest| *highest = height.max(*highest));
        Ok(())
    }

    /// New blocks move on to a later segment. The manifest then names the history segment, so that a
    /// start expects a torn tail there too.
    fn start_history_segment(&mut self, height: u64) -> Result<()> {
        self.sync_files()?;
        let number = self.segment.get_segment() + 1;
        self.history_lengths
            .insert(number - 1, self.segment.get_end());
        let file = create_segment(&self.store, number, self.height, &self.batches)?;
        self.history_segment = Some((file, self.height));
        self.pruner.history_heights.insert(number, height);
        self.start_segment(number + 1)?;
        self.segment.sync()?;
        self.write_manifest()
    }

    /// If the log has forked, a peer can offer a certified block of the other side.
    fn check_successor(&self, header: &LogHeader) -> Result<()> {
        let reader = BlockReader {
            store: self.store.clone(),
        };
        match ignore_damage(reader.read_header(header.height.plus(1)))?.flatten() {
            Some(successor) if successor.header.previous != header.compute_digest() => {
                Err(StorageError::UnlinkedBlock(header.height))
            }
            _ => Ok(()),
        }
    }

    /// Syncs the current segment first, so that only the last segment can have a torn tail.
    fn start_segment(&mut self, number: u32) -> Result<()> {
        self.segment.sync()?;
        // A start cannot notice the loss of a last segment that no manifest names, so the next sync
        // writes one. Smaller segments would defeat `manifest_interval_bytes`.
        let options = &self.store.options;
        if u64::from(options.segment_bytes) > options.manifest_interval_bytes {
            self.bytes_since_manifest = options.manifest_interval_bytes;
        }
        self.segment = create_segment(&self.store, number, self.height, &self.batches)?;
        let start = self.segment.get_end();
        let is_old = |location: &Location| number - location.segment > MAX_BATCH_AGE_SEGMENTS;
        let old_batches = self.batches.extract_if(.., |_, location| is_old(location));
        for (id, location) in old_batches.collect::<Vec<_>>() {
            if let Some(batch) = ignore_damage(self.store.read_batch(location))? {
                self.append_batch(&batch)?;
            } else {
                self.lost_batches.insert(id);
            }
        }
        self.copied_bytes = self.segment.get_end() - start;
        Ok(())
    }

    /// Makes all appended records durable and readable.
    fn sync_files(&mut self) -> Result<()> {
        self.segment.sync()?;
        if let Some((file, _)) = &mut self.history_segment {
            file.sync()?;
            self.history_lengths
                .insert(file.get_segment(), file.get_end());
        }
        self.evidence.sync()?;
        self.epochs.sync()?;
        for (height, entry) in self.unsynced_blocks.drain(..) {
            self.store.get_catalog_mut().insert_block(height, entry);
            self.unindexed_blocks.insert(height, entry);
        }
        Ok(())
    }

    fn sync(&mut self) -> Result<()> {
        let has_new_block = !self.unsynced_blocks.is_empty();
        self.sync_files()?;
        let options = &self.store.options;
        if self.bytes_since_manifest >= options.manifest_interval_bytes
            || self.unindexed_blocks.len() >= options.manifest_interval_blocks
            || self.store.get_catalog().is_manifest_outdated
            || (has_new_block
                && (is_pruning_due(&self.store, self.manifest_height)
                    || has_prunable_gap(&self.store, &self.lane_indexes)?))
        {
            self.write_manifest()?;
        }
        Ok(())
    }

    /// Writes the index and the manifest, and applies retention. The segment must be synced.
    fn write_manifest(&mut self) -> Result<()> {
        let store = &self.store;
        if std::mem::take(&mut store.get_catalog_mut().is_index_outdated) {
            self.unindexed_blocks.extend(&store.get_catalog().entries);
        }
        write_index(&store.directory, &self.unindexed_blocks)?;
        self.unindexed_blocks.clear();
        (self.bytes_since_manifest, self.manifest_height) = (0, self.height);
        let first_height = find_pruning_height(store, &self.lane_indexes)?.unwrap_or(1);
        let mut catalog = store.get_catalog_mut();
        catalog.pin_blocks(&store.network, &self.lane_indexes);
        catalog.prune_blocks(first_height);
        catalog.trim_entries();
        catalog.is_manifest_outdated = false;
        let highest_heights = self.pruner.history_heights.clone();
        (self.history_segment).take_if(|(file, _)| {
            highest_heights.get(&file.get_segment()) < Some(&catalog.first_height)
        });
        let history_file = self.history_segment.as_ref().map(|(file, _)| file);
        self.history_lengths = self
            .history_lengths
            .split_off(&self.pruner.first_files.segment);
        let mut batches =
            BTreeMap::from_iter(self.lost_batches.iter().map(|id| (*id, LOST_LOCATION)));
        batches.extend(&self.batches);
        let to_bounds = |heights: &RangeInclusive<u64>| heights.clone().into_inner();
        let manifest = Manifest {
            segment: self.segment.get_segment(),
            offset: self.segment.get_end(),
            first_files: self.pruner.first_files,
            first_height: catalog.first_height,
            held: catalog.held.iter().map(to_bounds).collect(),
            previously_held: catalog.previously_held.iter().map(to_bounds).collect(),
            unread_frames: catalog.unread_frames.clone(),
            dropped: DroppedBlocks {
                heights: catalog.dropped.iter().map(to_bounds).collect(),
                segment_heights: catalog.segment_heights.clone(),
            },
            batches,
            history: HistorySegments {
                highest_heights,
                lengths: self.history_lengths.clone(),
                replay_start: history_file.map(|file| (file.get_segment(), file.get_end())),
            },
        };
        drop(catalog);
        manifest.write(&store.directory)?;
        self.pruner.delete_files(store, manifest.segment)
    }
}

pub(crate) fn follow_epoch(store: &Store, record: &EpochRecord) {
    let mut catalog = store.get_catalog_mut();
    let epoch = catalog.epoch_network.map(|network| network.get_epoch());
    let Some(handover) = record.get_handover() else {
        return;
    };
    let (network, height) = (
        handover.to_network(&store.network),
        handover.certified.header.height,
    );
    (catalog.handovers).insert(handover.get_epoch(), handover.clone());
    (catalog.block_intervals_ms).insert(height.0, network.parameters.block_interval_ms);
    if Some(handover.get_epoch()) > epoch {
        catalog.epoch_network = Some(network);
    }
}

fn create_segment(
    store: &Store,
    number: u32,
    height: u64,
    batches: &BTreeMap<BatchId, Location>,
) -> Result<LogFile> {
    let oldest_batch_segment = batches.values().map(|location| location.segment).min();
    let start = SegmentStart {
        height: Height(height),
        oldest_referenced_segment: oldest_batch_segment.unwrap_or(number),
        first_height: Height(store.get_catalog().first_height),
    };
    let fill = |file: &mut LogFile| file.append_value(FrameKind::SegmentStart, &start).map(drop);
    LogFile::create(&store.directory, &get_segment_name(number), number, fill)
}
