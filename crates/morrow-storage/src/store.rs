//! The state that the data log shares with its readers, and verified reads of stored payloads.

use std::ops::RangeInclusive;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use borsh::BorshDeserialize;
use morrow_types::{Batch, BatchId, Height, LogVerifier, MerkleTree, Network, TransferList};

use crate::cache::Cache;
use crate::catalog::Catalog;
use crate::directory::{Directory, File};
use crate::error::{Result, ignore_damage};
use crate::frame::{FrameKind, Location, compute_checksum, read_frame};
use crate::index::{HEIGHTS_PER_INDEX_FILE, IndexEntry, get_index_name};
use crate::layout::{BlockHead, Extent, KEY_ENTRY_BYTES, PageSummary, TreePage};
use crate::manifest::get_segment_name;
use crate::receipt::LoadedGroup;
use crate::sender_index::SenderIndex;
use crate::{Options, StorageError};

/// The limit on the file descriptors of readers.
const MAX_OPEN_FILES: usize = 8;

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
    /// Set if a generation may have abandoned blocks whose frames are still in the segments.
    pub verifier: Option<LogVerifier>,
    catalog: RwLock<Catalog>,
    /// A replaced block has a new location, so no entry is ever stale.
    heads: Cache<Location, Arc<LoadedHead>>,
    /// By tree page and index in that page.
    pub groups: Cache<(Location, usize), Arc<LoadedGroup>>,
    files: Cache<FileId, File>,
    pub senders: SenderIndex,
}

impl Store {
    pub fn new(directory: Directory, network: Network, options: Options) -> Self {
        let mut catalog = Catalog::new();
        let verified = options
            .archive
            .and_then(|it| it.verified_end_height.checked_sub(1));
        catalog.verified.extend(verified.map(|last| 0..=last));
        Self {
            directory,
            network,
            options,
            verifier: None,
            catalog: RwLock::new(catalog),
            heads: Cache::new(options.cache_bytes / 2),
            groups: Cache::new(options.cache_bytes / 2),
            files: Cache::new(MAX_OPEN_FILES),
            senders: SenderIndex::default(),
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

    pub fn clear_caches(&self) {
        self.close_files();
        self.heads.clear();
        self.groups.clear();
    }

    /// Runs `read` on the block at `height`, and marks the block if that finds damage. Returns
    /// `None` for a block that is missing or pruned.
    pub fn read_block<T>(
        &self,
        height: u64,
        read: impl FnOnce(IndexEntry) -> Result<T>,
    ) -> Result<Option<T>> {
        let Some((entry, replacement_count)) = self.find_entry(height)? else {
            return Ok(None);
        };
        match entry.and_then(read) {
            Err(error) if error.get_damage_offset().is_some() => {
                self.mark_damaged(height, replacement_count)
            }
            result => result.map(Some),
        }
    }

    /// Returns the lane indexes of the highest block, or `None` if no block is stored.
    pub fn read_tip_lane_indexes(&self) -> Result<Option<Vec<u64>>> {
        let height = self.get_catalog().height;
        let loaded = self.read_block(height, |entry| self.load_head(height, entry))?;
        Ok(loaded.map(|it| it.head.lane_indexes.clone()))
    }

    /// Returns the result of reading the entry at `height`, and the catalog's `replacement_count`
    /// before that read. Returns `None` for a block that is missing or pruned.
    pub fn find_entry(&self, height: u64) -> Result<Option<(Result<IndexEntry>, u64)>> {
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
        Ok(Some((entry, replacement_count)))
    }

    pub fn mark_damaged<T>(&self, height: u64, replacement_count: u64) -> Result<Option<T>> {
        // A descriptor may refer to a file that was deleted or replaced.
        self.close_files();
        let mut catalog = self.get_catalog_mut();
        if !catalog.is_retained(height) {
            return Ok(None);
        }
        if catalog.replacement_count == replacement_count {
            catalog.held.remove(height..=height);
            catalog.damaged.insert(height..=height);
            catalog.unreported_damage.insert(height..=height);
            catalog.previously_held.insert(height..=height);
            catalog.released.remove(height..=height);
            catalog.is_manifest_outdated = true;
        }
        Err(StorageError::Damaged(Height(height)))
    }

    /// Returns the highest held block whose height `is_old`. The search starts at the highest block
    /// with growing steps, so a recent result needs only recent entries. If `is_old` is false for a
    /// block below an old one, the search may end too low.
    pub fn find_last_block(&self, is_old: impl Fn(u64) -> Result<bool>) -> Result<Option<u64>> {
        let catalog = self.get_catalog();
        let (mut low, mut high) = (catalog.first_height, catalog.height);
        drop(catalog);
        let (mut found, mut step) = (None, 0u64);
        while low <= high {
            let middle = high - step.min((high - low) / 2);
            step = step.saturating_mul(2).saturating_add(1);
            let next = self
                .get_catalog()
                .find_next_run(middle)
                .map(|run| *run.start());
            let Some(height) = next.filter(|height| *height <= high) else {
                high = middle - 1;
                continue;
            };
            match is_old(height)? {
                true => (found, low) = (Some(height), height + 1),
                false => high = middle - 1,
            }
        }
        Ok(found)
    }

    /// Returns the entries of a run of the catalog. It does not mark damage, which gives `None`.
    pub fn peek_entries(&self, run: RangeInclusive<u64>) -> Result<Vec<Option<IndexEntry>>> {
        let first = *run.start();
        let mut entries = vec![None; run.clone().count()];
        for (height, entry) in self.get_catalog().entries.range(run.clone()) {
            entries[(height - first) as usize] = Some(*entry);
        }
        if entries.iter().any(Option::is_none) {
            let file = self.open_file(FileId::Index(first / HEIGHTS_PER_INDEX_FILE));
            let stored = ignore_damage(file.and_then(|file| IndexEntry::read_run(&file, run)))?;
            for (entry, stored) in entries.iter_mut().zip(stored.unwrap_or_default()) {
                *entry = entry.or(stored);
            }
        }
        Ok(entries)
    }

    /// Reads the head at `height`, even of a missing block, and marks no damage.
    pub fn peek_head(&self, height: u64) -> Result<Option<(IndexEntry, BlockHead)>> {
        let Some(entry) = self.peek_entries(height..=height)?.pop().flatten() else {
            return Ok(None);
        };
        let head = ignore_damage(self.read_head(height, entry))?;
        Ok(head.map(|head| (entry, head)))
    }

    /// Returns whether the index file has a valid entry for each of `heights`, which are in that one file.
    pub fn has_index_entries(&self, heights: RangeInclusive<u64>) -> Result<bool> {
        let file = self.open_file(FileId::Index(heights.start() / HEIGHTS_PER_INDEX_FILE));
        let entries = ignore_damage(file.and_then(|file| IndexEntry::read_run(&file, heights)))?;
        Ok(entries.is_some_and(|entries| entries.iter().all(Option::is_some)))
    }

    pub fn read_index_entry(&self, height: u64) -> Result<IndexEntry> {
        let file = self.open_file(FileId::Index(height / HEIGHTS_PER_INDEX_FILE))?;
        IndexEntry::read(&file, height)
    }

    /// Reads a head from the disk, without the cache.
    pub fn read_head(&self, height: u64, entry: IndexEntry) -> Result<BlockHead> {
        self.read_frame(FrameKind::BlockHead, entry.head, |payload| {
            BlockHead::decode(payload).filter(|head| entry.describes(height, head))
        })
    }

    pub fn load_head(&self, height: u64, entry: IndexEntry) -> Result<Arc<LoadedHead>> {
        // The tree is nearly as large as the head.
        let weight = 2 * entry.head.length as usize;
        let loaded = self.heads.get_or_load(entry.head, || {
            let head = self.read_head(height, entry)?;
            let tree = MerkleTree::new(head.pages.iter().map(|page| page.root).collect());
            Ok((Arc::new(LoadedHead { head, tree }), weight))
        })?;
        // The entry of another height can have loaded the head.
        match entry.describes(height, &loaded.head) {
            true => Ok(loaded),
            false => Err(to_damage_error(entry.head)),
        }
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

    /// A batch of format version 1 ends after its transfers, and follows the previous index.
    pub fn read_batch(&self, location: Location) -> Result<Batch> {
        self.read_frame(FrameKind::Batch, location, |mut payload| {
            let (id, parent, transfers): (BatchId, _, _) =
                BorshDeserialize::deserialize(&mut payload).ok()?;
            let parent_index = match payload {
                [] => id.index.checked_sub(1)?,
                bytes => u64::try_from_slice(bytes).ok()?,
            };
            Some(Batch {
                id,
                parent,
                transfers,
                parent_index,
            })
        })
    }

    /// Reads the transfers of `extents`, which the tree page at `location` lists.
    pub fn read_transfers(&self, location: Location, extents: &[Extent]) -> Result<TransferList> {
        TransferList::decode(self.read_extents(extents)?.into())
            .map_err(|_| to_damage_error(location))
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
        self.files.get_or_load(id, || {
            let file = match id {
                FileId::Segment(number) => get_segment_name(number),
                FileId::Index(number) => get_index_name(number),
            };
            let opened = self.directory.open_file(&file)?;
            Ok((
                opened.ok_or(StorageError::DamagedFile { file, offset: 0 })?,
                1,
            ))
        })
    }
}

pub(crate) fn to_damage_error(location: Location) -> StorageError {
    StorageError::DamagedFile {
        file: get_segment_name(location.segment),
        offset: location.offset.into(),
    }
}
