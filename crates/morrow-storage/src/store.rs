//! The state that the data log shares with its readers, and verified reads of stored payloads.

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use borsh::BorshDeserialize;
use morrow_types::{Height, MerkleTree, Network};
use rangemap::RangeInclusiveSet;

use crate::cache::Cache;
use crate::directory::{Directory, File};
use crate::error::{Result, ignore_damage};
use crate::frame::{FrameKind, Location, compute_checksum, read_frame};
use crate::index::{HEIGHTS_PER_INDEX_FILE, IndexEntry, get_index_name};
use crate::layout::{BlockHead, Extent, KEY_ENTRY_BYTES, PageSummary, TreePage};
use crate::manifest::get_segment_name;
use crate::{Options, StorageError};

/// The limit on the file descriptors of readers.
const MAX_OPEN_FILES: usize = 32;
/// The index entries kept in memory: the default duplicate window at 5 blocks a second.
const MAX_RECENT_ENTRIES: usize = 2048;

/// Which blocks are readable. It changes only after a sync, and no I/O runs under its lock.
pub(crate) struct Catalog {
    /// The first retained height.
    pub first_height: u64,
    /// The highest stored height, even if that block was then found damaged.
    pub height: u64,
    /// The heights that are stored and not known to be damaged.
    pub held: RangeInclusiveSet<u64>,
    /// The heights found damaged in this run and not yet replaced.
    pub damaged: RangeInclusiveSet<u64>,
    /// Every entry that is not in the index files yet, and the highest of the others.
    pub entries: BTreeMap<u64, IndexEntry>,
    /// Counts replaced blocks, so that a slow reader of an old copy does not mark the new one.
    replacement_count: u64,
}

impl Catalog {
    pub fn insert_block(&mut self, height: u64, entry: IndexEntry) {
        if self.held.contains(&height) || self.damaged.contains(&height) {
            self.replacement_count += 1;
            self.damaged.remove(height..=height);
        }
        self.held.insert(height..=height);
        self.height = self.height.max(height);
        self.entries.insert(height, entry);
    }

    /// Forgets the blocks below `first_height`.
    pub fn prune_blocks(&mut self, first_height: u64) {
        if first_height > self.first_height {
            self.first_height = first_height;
            self.held.remove(0..=first_height - 1);
            self.damaged.remove(0..=first_height - 1);
        }
    }

    /// Drops the oldest entries. All of them must be in the index files.
    pub fn trim_entries(&mut self) {
        while self.entries.len() > MAX_RECENT_ENTRIES {
            self.entries.pop_first();
        }
    }

    /// Returns the lowest held height at or above `height`.
    pub fn find_next_held(&self, height: u64) -> Option<u64> {
        let range = self.held.overlapping(height..=u64::MAX).next()?;
        Some(height.max(*range.start()))
    }

    /// Returns the highest held height at or below `height`.
    pub fn find_previous_held(&self, height: u64) -> Option<u64> {
        let range = self.held.overlapping(0..=height).next_back()?;
        Some(height.min(*range.end()))
    }
}

/// A block's head, with the Merkle tree over its page roots.
pub(crate) struct LoadedHead {
    pub head: BlockHead,
    pub tree: MerkleTree,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FileId {
    Segment(u32),
    Index(u64),
}

pub(crate) struct Store {
    pub directory: Directory,
    pub network: Network,
    pub options: Options,
    catalog: RwLock<Catalog>,
    /// A replaced block has a new location, so no entry is ever stale.
    heads: Cache<Location, Arc<LoadedHead>>,
    files: Cache<FileId, File>,
}

impl Store {
    pub fn new(directory: Directory, network: Network, options: Options) -> Self {
        let catalog = Catalog {
            first_height: 1,
            height: 0,
            held: RangeInclusiveSet::new(),
            damaged: RangeInclusiveSet::new(),
            entries: BTreeMap::new(),
            replacement_count: 0,
        };
        Self {
            directory,
            network,
            options,
            catalog: RwLock::new(catalog),
            heads: Cache::new(options.cache_bytes),
            files: Cache::new(MAX_OPEN_FILES),
        }
    }

    pub fn get_catalog(&self) -> RwLockReadGuard<'_, Catalog> {
        self.catalog.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_catalog_mut(&self) -> RwLockWriteGuard<'_, Catalog> {
        self.catalog.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// Closes the cached descriptors, which would keep the space of deleted files allocated.
    pub fn close_files(&self) {
        self.files.clear();
    }

    /// Runs `read` on the block at `height`, and marks the block if that finds damage. Returns
    /// `None` for a block that is missing or pruned.
    pub fn read_block<T>(
        &self,
        height: u64,
        read: impl FnOnce(IndexEntry) -> Result<T>,
    ) -> Result<Option<T>> {
        let catalog = self.get_catalog();
        if !catalog.held.contains(&height) {
            return match catalog.damaged.contains(&height) {
                true => Err(StorageError::Damaged(Height(height))),
                false => Ok(None),
            };
        }
        let entry = catalog.entries.get(&height).copied();
        let replacement_count = catalog.replacement_count;
        drop(catalog);
        let entry = entry.map_or_else(|| self.read_index_entry(height), Ok);
        match entry.and_then(read) {
            Err(StorageError::DamagedFile { .. }) => self.mark_damaged(height, replacement_count),
            result => result.map(Some),
        }
    }

    fn mark_damaged<T>(&self, height: u64, replacement_count: u64) -> Result<Option<T>> {
        // A descriptor may refer to a file that was deleted or replaced.
        self.close_files();
        let mut catalog = self.get_catalog_mut();
        if height < catalog.first_height {
            return Ok(None);
        }
        if catalog.replacement_count == replacement_count {
            catalog.held.remove(height..=height);
            catalog.damaged.insert(height..=height);
        }
        Err(StorageError::Damaged(Height(height)))
    }

    /// Returns the highest held block whose timestamp is below `timestamp_ms`. The search starts at
    /// the highest block with growing steps, so a recent time needs only recent entries.
    /// It ignores a block for which `read_timestamp` returns `None`, and may then end too low.
    pub fn find_block_before(
        &self,
        timestamp_ms: u64,
        read_timestamp: impl Fn(u64) -> Result<Option<u64>>,
    ) -> Result<Option<u64>> {
        let catalog = self.get_catalog();
        let (mut low, mut high) = (catalog.first_height, catalog.height);
        drop(catalog);
        let (mut found, mut step) = (None, 0u64);
        while low <= high {
            let middle = high - step.min((high - low) / 2);
            step = step.saturating_mul(2).saturating_add(1);
            let next = self.get_catalog().find_next_held(middle);
            let Some(height) = next.filter(|height| *height <= high) else {
                high = middle - 1;
                continue;
            };
            match read_timestamp(height)? {
                Some(block_ms) if block_ms < timestamp_ms => {
                    (found, low) = (Some(height), height + 1);
                }
                _ => high = middle - 1,
            }
        }
        Ok(found)
    }

    /// Returns a stored block's timestamp, or `None` on damage, which it does not mark.
    pub fn peek_timestamp(&self, height: u64) -> Result<Option<u64>> {
        let entry = self.get_catalog().entries.get(&height).copied();
        let entry = entry.map_or_else(|| self.read_index_entry(height), Ok);
        Ok(ignore_damage(entry)?.map(|entry| entry.timestamp_ms))
    }

    fn read_index_entry(&self, height: u64) -> Result<IndexEntry> {
        let file = self.open_file(FileId::Index(height / HEIGHTS_PER_INDEX_FILE))?;
        IndexEntry::read(&file, height)
    }

    /// Reads a head from the disk, without the cache.
    pub fn read_head(&self, height: u64, entry: IndexEntry) -> Result<BlockHead> {
        self.read_frame(FrameKind::BlockHead, entry.head, |payload| {
            BlockHead::decode(payload).filter(|head| head.certified.header.height.0 == height)
        })
    }

    pub fn load_head(&self, height: u64, entry: IndexEntry) -> Result<Arc<LoadedHead>> {
        // The tree is nearly as large as the head.
        let weight = 2 * entry.head.length as usize;
        self.heads.get_or_load(entry.head, weight, || {
            let head = self.read_head(height, entry)?;
            let tree = MerkleTree::new(head.pages.iter().map(|page| page.root).collect());
            Ok(Arc::new(LoadedHead { head, tree }))
        })
    }

    pub fn read_tree_page(&self, page: &PageSummary) -> Result<TreePage> {
        self.read_frame(FrameKind::TreePage, page.tree_page, TreePage::decode)
    }

    pub fn read_key_page<T>(
        &self,
        page: &PageSummary,
        visit: impl FnOnce(&[[u8; KEY_ENTRY_BYTES]]) -> T,
    ) -> Result<T> {
        let decode = |payload: &[u8]| Some(visit(payload.as_chunks().0));
        self.read_frame(FrameKind::KeyPage, page.key_page, decode)
    }

    pub fn read_value<T: BorshDeserialize>(
        &self,
        kind: FrameKind,
        location: Location,
    ) -> Result<T> {
        self.read_frame(kind, location, |payload| T::try_from_slice(payload).ok())
    }

    /// Returns the verified bytes of `extents`, with one read for each adjacent run.
    pub fn read_extents(&self, extents: &[Extent]) -> Result<Vec<u8>> {
        let sum_lengths = |extents: &[Extent]| -> usize {
            extents.iter().map(|e| e.location.length as usize).sum()
        };
        let is_adjacent = |a: &Extent, b: &Extent| {
            a.location.segment == b.location.segment
                && a.location.get_end() == u64::from(b.location.offset)
        };
        let mut bytes = vec![0; sum_lengths(extents)];
        let mut start = 0;
        for run in extents.chunk_by(is_adjacent) {
            let first = run[0].location;
            let file = self.open_file(FileId::Segment(first.segment))?;
            let buffer = &mut bytes[start..start + sum_lengths(run)];
            file.read_at(first.offset.into(), buffer)?;
            for extent in run {
                let end = start + extent.location.length as usize;
                if compute_checksum(0, &[&bytes[start..end]]) != extent.checksum {
                    return Err(to_damage_error(extent.location));
                }
                start = end;
            }
        }
        Ok(bytes)
    }

    fn read_frame<T>(
        &self,
        kind: FrameKind,
        location: Location,
        decode: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Result<T> {
        let file = self.open_file(FileId::Segment(location.segment))?;
        read_frame(&file, kind, location, decode)
    }

    fn open_file(&self, id: FileId) -> Result<File> {
        self.files.get_or_load(id, 1, || {
            let file = match id {
                FileId::Segment(number) => get_segment_name(number),
                FileId::Index(number) => get_index_name(number),
            };
            let opened = self.directory.open_file(&file)?;
            opened.ok_or(StorageError::DamagedFile { file, offset: 0 })
        })
    }
}

pub(crate) fn to_damage_error(location: Location) -> StorageError {
    StorageError::DamagedFile {
        file: get_segment_name(location.segment),
        offset: location.offset.into(),
    }
}
