//! A process's data log: production storage on its own disk, or a view of one that all share.
//!
//! At 20,000 transfers a second, 150 data logs grow by 600 MB a second. A process that never
//! restarts reads nothing from its log but certified blocks, which are equal at every validator
//! or else a fork. It therefore records only which heights it has synced.

use std::cell::RefCell;
use std::rc::Rc;

use morrow_crypto::Digest;
use morrow_storage::{BlockReader, DataLog, Options, Resolution, ScrubCursor, StorageError};
use morrow_types::{
    BlockChunk, DataRecord, Height, Inventory, Network, RangeList, Transfer, ValidatorIndex,
};
use rangemap::RangeInclusiveSet;

use super::temporary_disk::TemporaryDisk;
use crate::check::StoredBlocks;

/// Small, so that clients, peers and repairs often find damage before the scrub does.
const SCRUB_STEP_BYTES: usize = 4 << 10;

/// Production storage with one copy of each block that any of its users has synced.
pub(super) struct SharedBlocks {
    network: Network,
    data_log: RefCell<DataLog>,
    reader: BlockReader,
}

impl SharedBlocks {
    pub fn open(network: &Network, retention_ms: Option<u64>) -> Result<Self, StorageError> {
        let options = Options {
            retention_ms,
            ..Options::default()
        };
        let opened = morrow_storage::open(
            TemporaryDisk::default(),
            network,
            ValidatorIndex(0),
            options,
        )?;
        Ok(Self {
            network: *network,
            data_log: opened.data_log.into(),
            reader: opened.reader,
        })
    }

    fn insert_block(&self, height: Height, record: &DataRecord) -> Result<(), StorageError> {
        if has_block(&self.reader, height) {
            return Ok(());
        }
        let mut data_log = self.data_log.borrow_mut();
        data_log.append(record)?;
        data_log.sync()
    }
}

fn has_block(reader: &BlockReader, height: Height) -> bool {
    height <= reader.get_height() && !reader.get_missing().iter().any(|gap| gap.contains(&height))
}

/// The part of [`SharedBlocks`] that one process has synced.
pub(super) struct SharedView {
    blocks: Rc<SharedBlocks>,
    heights: RangeInclusiveSet<u64>,
    /// That of the highest block.
    timestamp_ms: u64,
}

impl SharedView {
    pub fn new(blocks: Rc<SharedBlocks>) -> Self {
        Self {
            blocks,
            heights: RangeInclusiveSet::new(),
            timestamp_ms: 0,
        }
    }

    fn add_record(&mut self, record: &DataRecord) -> Result<(), StorageError> {
        let DataRecord::Block(block) = record else {
            return Ok(());
        };
        let header = &block.certified.header;
        self.heights.insert(header.height.0..=header.height.0);
        self.timestamp_ms = self.timestamp_ms.max(header.timestamp_ms);
        self.blocks.insert_block(header.height, record)
    }

    /// Withholds every answer that depends on a block outside the view.
    fn resolve_transfer(&self, transfer: &Transfer) -> Result<Resolution, StorageError> {
        let SharedBlocks {
            network, reader, ..
        } = &*self.blocks;
        let resolution = reader.resolve(transfer)?;
        let is_visible = match &resolution {
            Resolution::Receipt(receipt) | Resolution::Conflict(receipt) => {
                self.heights.contains(&receipt.certified.header.height.0)
            }
            Resolution::Expired => {
                let id_range = network.get_id_range(transfer.to_ref().get_id().get_created_ms());
                let first_height = reader.get_first_height().0;
                self.timestamp_ms > *id_range.end()
                    && self
                        .heights
                        .last()
                        .is_some_and(|run| *run.start() <= first_height)
            }
            Resolution::Pruned | Resolution::Unknown => true,
        };
        Ok(if is_visible {
            resolution
        } else {
            Resolution::Unknown
        })
    }
}

pub(super) enum BlockStore {
    Private(Box<DataLog>, BlockReader),
    Shared(SharedView),
}

impl BlockStore {
    pub fn append_record(&mut self, record: &DataRecord) -> Result<(), StorageError> {
        match self {
            Self::Private(data_log, _) => data_log.append(record),
            Self::Shared(_) => Ok(()),
        }
    }

    /// Makes `appended`, the records since the last sync, durable and readable.
    pub fn sync_records<'a>(
        &mut self,
        mut appended: impl Iterator<Item = &'a DataRecord>,
    ) -> Result<(), StorageError> {
        match self {
            Self::Private(data_log, _) => data_log.sync(),
            Self::Shared(view) => appended.try_for_each(|record| view.add_record(record)),
        }
    }

    pub fn list_blocks(&self) -> StoredBlocks {
        let reader = match self {
            Self::Private(_, reader) => reader,
            Self::Shared(view) => &view.blocks.reader,
        };
        let (first_height, height) = (reader.get_first_height().0, reader.get_height().0);
        if let Self::Shared(view) = self {
            return StoredBlocks {
                first_height,
                heights: view.heights.clone(),
            };
        }
        let mut heights =
            RangeInclusiveSet::from_iter((first_height <= height).then_some(first_height..=height));
        for gap in reader.get_missing() {
            heights.remove(gap.start().0..=gap.end().0);
        }
        StoredBlocks {
            first_height,
            heights,
        }
    }

    /// Compares the files with the manifest, and verifies the next few blocks.
    pub fn scrub_blocks(&self, cursor: &mut ScrubCursor) -> Result<(), StorageError> {
        match self {
            Self::Private(_, reader) => {
                reader.check_files()?;
                reader.scrub(cursor, SCRUB_STEP_BYTES)
            }
            Self::Shared(_) => Ok(()),
        }
    }

    pub fn take_damaged_heights(&self) -> Vec<Height> {
        match self {
            Self::Private(_, reader) => reader.take_damaged_heights(),
            Self::Shared(_) => Vec::new(),
        }
    }

    pub fn read_required_digest(&self, height: Height) -> Option<Digest> {
        match self {
            Self::Private(_, reader) => reader.read_required_digest(height),
            Self::Shared(_) => None,
        }
    }

    pub fn find_held_height(&self, max_height: Height) -> Height {
        match self {
            Self::Private(_, reader) => reader.find_held_height(max_height),
            Self::Shared(view) => {
                let run = view.heights.overlapping(0..=max_height.0).next_back();
                max_height.min(Height(run.map_or(0, |run| *run.end())))
            }
        }
    }

    pub fn get_inventory(&self) -> Inventory {
        match self {
            Self::Private(_, reader) => reader.get_inventory(),
            Self::Shared(view) => {
                let mut heights = view.heights.clone();
                heights.insert(heights.last().map_or(0, |range| *range.end()) + 1..=u64::MAX);
                heights.remove(0..=view.blocks.reader.get_first_height().0 - 1);
                let ranges = heights
                    .iter()
                    .map(|range| *range.start()..range.end().saturating_add(1));
                let blocks = RangeList::from_ascending(ranges);
                Inventory {
                    indexed: blocks.clone(),
                    blocks,
                    ..view.blocks.reader.get_inventory()
                }
            }
        }
    }

    pub fn read_chunk(
        &self,
        height: Height,
        position: u32,
    ) -> Result<Option<BlockChunk>, StorageError> {
        match self {
            Self::Private(_, reader) => reader.read_chunk(height, position),
            Self::Shared(view) if view.heights.contains(&height.0) => {
                view.blocks.reader.read_chunk(height, position)
            }
            Self::Shared(_) => Ok(None),
        }
    }

    pub fn resolve_transfer(&self, transfer: &Transfer) -> Result<Resolution, StorageError> {
        match self {
            Self::Private(_, reader) => reader.resolve(transfer),
            Self::Shared(view) => view.resolve_transfer(transfer),
        }
    }
}
