//! Compresses and indexes the blocks of one object, in memory.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use morrow_storage::{ArchiveError, ArchiveFrame, ArchiveWriter, FrameBuilder};
use morrow_types::{
    BlockChunk, Handover, Height, LogHeader, LogPosition, Network, encode, get_index_epoch,
};

use crate::Archive;
use crate::catalog::{CatalogEntry, ObjectTable};
use crate::index::{Index, IndexEntry};
use crate::store::{Extent, MAX_READ_BYTES};

/// Room for the handovers and the block offsets, so that the frames are copied once.
const SPARE_BYTES: usize = 1 << 20;

struct EncodedFrame {
    start: LogPosition,
    last_height: Height,
    bytes: Vec<u8>,
}

/// The compressed blocks of one object, with their index.
pub struct EncodedObject {
    pub(crate) entry: CatalogEntry,
    pub(crate) archive: Bytes,
    pub(crate) index: Bytes,
}

/// Has at least one block.
pub(crate) struct ObjectBuilder {
    first: LogHeader,
    last: LogHeader,
    first_lane_indexes: Vec<u64>,
    /// The epochs that the blocks reach.
    epochs: BTreeSet<u64>,
    next_frame: FrameBuilder,
    frames: Vec<EncodedFrame>,
    keys: Vec<IndexEntry>,
    senders: Vec<IndexEntry>,
    id_seconds: Range<u64>,
}

impl ObjectBuilder {
    /// Adds the block of `chunks` to `builder`, whose last block must be its predecessor.
    pub fn add_block<'a>(
        builder: &'a mut Option<Self>,
        chunks: &[BlockChunk],
    ) -> Result<&'a Self, ArchiveError> {
        let header = chunks[0].certified.header;
        let mut extended = builder.take().unwrap_or_else(|| Self {
            first: header,
            last: header,
            first_lane_indexes: chunks[0].lane_indexes.clone(),
            epochs: BTreeSet::new(),
            next_frame: FrameBuilder::default(),
            frames: Vec::new(),
            keys: Vec::new(),
            senders: Vec::new(),
            id_seconds: Range {
                start: u64::MAX,
                end: 0,
            },
        });
        if header != extended.first && header.previous != extended.last.compute_digest() {
            return Err(ArchiveError::InvalidChunk(header.height));
        }
        for frame in extended.next_frame.add_block(chunks)? {
            extended.add_frame(&frame);
        }
        extended.last = header;
        (extended.epochs).extend(chunks[0].lane_indexes.first().copied().map(get_index_epoch));
        Ok(builder.insert(extended))
    }

    pub fn get_heights(&self) -> Range<u64> {
        self.first.height.0..self.last.height.0 + 1
    }

    pub fn get_last_header(&self) -> &LogHeader {
        &self.last
    }

    /// Returns the epochs whose handovers the object needs to verify, and that `handovers` lacks.
    pub fn list_missing_epochs(&self, handovers: &[Arc<Handover>]) -> Vec<u64> {
        let is_missing = |epoch: &u64| handovers.iter().all(|it| it.get_epoch() != *epoch);
        self.epochs.range(1..).copied().filter(is_missing).collect()
    }

    pub fn is_full(&self, archive: &Archive) -> bool {
        let heights = self.get_heights();
        self.count_bytes() >= archive.options.object_bytes
            || heights.end == archive.get_directory_heights(heights.start).end
    }

    fn count_bytes(&self) -> usize {
        self.frames.iter().map(|it| it.bytes.len()).sum()
    }

    fn add_frame(&mut self, frame: &ArchiveFrame) {
        let (number, mut senders) = (self.frames.len() as u16, Vec::new());
        for (_, transfer) in frame.iter_transfers() {
            let (key, seconds) = (transfer.compute_key(), &mut self.id_seconds);
            *seconds =
                seconds.start.min(key.second.into())..seconds.end.max(u64::from(key.second) + 1);
            self.keys.push(IndexEntry::new(&key.hash, number));
            senders.push(IndexEntry::new(&transfer.get_sender().0, number));
        }
        senders.sort_unstable();
        senders.dedup();
        self.senders.extend(senders);
        self.frames.push(EncodedFrame {
            start: frame.get_start(),
            last_height: frame.get_last_height(),
            bytes: frame.encode(),
        });
    }

    /// The object gets those of `handovers` that its blocks need to verify from genesis.
    pub fn encode_object(
        mut self,
        network: &Network,
        handovers: &[Arc<Handover>],
    ) -> Result<EncodedObject, ArchiveError> {
        if let Some(frame) = self.next_frame.take_frame() {
            self.add_frame(&frame);
        }
        let heights = self.get_heights();
        let is_needed = |it: &&Arc<Handover>| {
            it.get_epoch() == self.first.view.get_epoch()
                || heights.contains(&it.certified.header.height.0)
        };
        let handovers = Vec::from_iter(handovers.iter().filter(is_needed).cloned());
        let (mut archive, mut index, mut frames) = (
            Vec::with_capacity(self.count_bytes() + SPARE_BYTES),
            Vec::new(),
            Vec::new(),
        );
        let mut writer = ArchiveWriter::new(
            &mut archive,
            network,
            self.first.height..=self.last.height,
            &handovers,
        )?;
        let (mut gaps, mut end) = (Vec::new(), 0);
        for EncodedFrame {
            start,
            last_height,
            bytes,
        } in self.frames
        {
            let offset = writer.write_blocks(last_height, &bytes)?;
            frames.push(((start.height, start.position), Extent::new(offset, &bytes)));
            gaps.push(end..offset);
            end = offset + bytes.len() as u64;
        }
        writer.write_index()?;
        gaps.push(end..archive.len() as u64);
        let split_gap = |gap: Range<u64>| {
            let offsets = gap.clone().step_by(MAX_READ_BYTES as usize);
            offsets
                .zip(archive[gap.start as usize..gap.end as usize].chunks(MAX_READ_BYTES as usize))
        };
        let table = ObjectTable {
            frames,
            other_extents: gaps
                .into_iter()
                .flat_map(split_gap)
                .map(|(offset, bytes)| Extent::new(offset, bytes))
                .collect(),
            keys: Index::append_pages(&mut index, self.keys),
            senders: Index::append_pages(&mut index, self.senders),
            lane_indexes: self.first_lane_indexes,
        };
        let entry = CatalogEntry {
            heights,
            first_timestamp_ms: self.first.timestamp_ms,
            last_timestamp_ms: self.last.timestamp_ms,
            id_seconds: self.id_seconds,
            previous_digest: self.first.previous,
            last_digest: self.last.compute_digest(),
            archive_bytes: archive.len() as u64,
            table: Extent::append_bytes(&mut index, &encode(&table)),
        };
        Ok(EncodedObject {
            entry,
            archive: archive.into(),
            index: index.into(),
        })
    }
}
