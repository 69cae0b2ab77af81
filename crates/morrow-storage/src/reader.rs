//! Reads of stored blocks.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use morrow_types::{
    BlockChunk, CertifiedHeader, Evidence, Finality, Height, MAX_CHUNK_BYTES, TransferList,
    TransferRef,
};

use crate::error::Result;
use crate::frame::FrameKind;
use crate::layout::{BlockHead, Extent, PAGE_TRANSFERS};
use crate::permanent_log::read_records;
use crate::store::{Store, to_damage_error};
use crate::{DiskSpace, SpaceLevel};

/// Reads synced blocks, concurrently with the data log and with its own clones.
///
/// A read of a damaged block fails with [`crate::StorageError::Damaged`] until it is replaced.
#[derive(Clone)]
pub struct BlockReader {
    pub(crate) store: Arc<Store>,
}

impl BlockReader {
    /// Returns the highest stored height, or 0.
    pub fn get_height(&self) -> Height {
        Height(self.store.get_catalog().height)
    }

    /// Returns the first retained height, which is 1 until retention prunes a block.
    pub fn get_first_height(&self) -> Height {
        Height(self.store.get_catalog().first_height)
    }

    /// Returns the lowest retained height whose block is stored. After a loss of the disk, the oldest
    /// retained blocks are absent until they are fetched.
    pub fn get_first_stored_height(&self) -> Height {
        let first_height = self.get_first_height();
        match self.get_missing().first() {
            Some(gap) if *gap.start() == first_height => gap.end().plus(1),
            _ => first_height,
        }
    }

    /// Returns the lowest retained height whose block is stored, or was found damaged in this run.
    pub fn get_first_written_height(&self) -> Height {
        let (first, stored) = (self.get_first_height(), self.get_first_stored_height());
        let catalog = self.store.get_catalog();
        let damaged = catalog.damaged.overlapping(first.0..=stored.0).next();
        damaged.map_or(stored, |heights| Height(*heights.start()).max(first))
    }

    /// Returns the retained heights up to the highest one that are missing or known to be damaged.
    pub fn get_missing(&self) -> Vec<RangeInclusive<Height>> {
        let catalog = self.store.get_catalog();
        if catalog.height < catalog.first_height {
            return Vec::new();
        }
        let retained = catalog.first_height..=catalog.height;
        let gaps = catalog.held.gaps(&retained);
        gaps.map(|gap| Height(*gap.start())..=Height(*gap.end()))
            .collect()
    }

    /// Returns, highest first, the blocks that any operation has marked as damaged since the last call
    /// and that are still damaged. The caller must have them repaired. Errors alone do not name them
    /// all, because writes, retention and checks continue without a damaged block.
    pub fn take_damaged_heights(&self) -> Vec<Height> {
        if self.store.get_catalog().unreported_damage.is_empty() {
            return Vec::new();
        }
        let mut catalog = self.store.get_catalog_mut();
        let heights = std::mem::take(&mut catalog.unreported_damage);
        let heights = heights.iter().cloned().flatten().rev();
        let damaged = heights.filter(|height| catalog.damaged.contains(height));
        damaged.map(Height).collect()
    }

    /// Returns whether [`crate::open`] has reported damage.
    pub fn was_damaged_at_start(&self) -> bool {
        self.store.get_catalog().was_damaged_at_start
    }

    /// Returns whether [`crate::open`] has found no current vote log, as in a backup or on an empty disk.
    pub fn lacked_votes_at_start(&self) -> bool {
        self.store.get_catalog().lacked_votes_at_start
    }

    /// Returns whether the directory may be a faulty copy: [`crate::open`] has found both damage and
    /// no current vote log.
    pub fn is_damaged_copy(&self) -> bool {
        let catalog = self.store.get_catalog();
        catalog.was_damaged_at_start && catalog.lacked_votes_at_start
    }

    /// Returns the volume's size and how it compares with the thresholds.
    pub fn check_space(&self) -> Result<(SpaceLevel, DiskSpace)> {
        self.store.check_space()
    }

    /// Returns the free space below which the volume of `space` is [`SpaceLevel::Exhausted`].
    pub fn get_stop_bytes(&self, space: DiskSpace) -> u64 {
        self.store.options.get_stop_bytes(space)
    }

    /// Closes the readers' files and frees their cached blocks. A driver calls this periodically,
    /// so that descriptors and memory follow the current reads, not the length of the history.
    pub fn clear_caches(&self) {
        self.store.clear_caches();
    }

    /// Returns all stored evidence.
    pub fn read_evidence(&self) -> Result<Vec<Evidence>> {
        read_records(&self.store.directory)
    }

    /// Returns a block's header, or `None` if the block is missing or pruned.
    pub fn read_header(&self, height: Height) -> Result<Option<CertifiedHeader>> {
        let store = &self.store;
        store.read_block(height.0, |entry| {
            Ok(store.load_head(height.0, entry)?.head.certified)
        })
    }

    /// Returns a block's consensus proof, or `None` if the block is missing, pruned or fetched.
    pub fn read_finality(&self, height: Height) -> Result<Option<Finality>> {
        let store = &self.store;
        let finality = store.read_block(height.0, |entry| {
            let location = store.load_head(height.0, entry)?.head.finality;
            let read = |location| store.read_value(FrameKind::Finality, location);
            location.map(read).transpose()
        })?;
        Ok(finality.flatten())
    }

    /// Returns all chunks of a block, or `None` if it is missing or pruned.
    pub fn read_chunks(&self, height: Height) -> Result<Option<Vec<BlockChunk>>> {
        let (mut chunks, mut position) = (Vec::new(), 0);
        while let Some(chunk) = self.read_chunk(height, position)? {
            position += chunk.transfers.len() as u32;
            let is_last = position >= chunk.certified.header.transfer_count;
            chunks.push(chunk);
            if is_last {
                return Ok(Some(chunks));
            }
        }
        Ok(None)
    }

    /// Returns the transfers from `position` on that fit in one chunk. Returns `None` if the block
    /// is missing or pruned, or if `position` is above its transfer count.
    pub fn read_chunk(&self, height: Height, position: u32) -> Result<Option<BlockChunk>> {
        let store = &self.store;
        let chunk = store.read_block(height.0, |entry| {
            let head = &store.load_head(height.0, entry)?.head;
            let Some(remaining_count) = head.certified.header.transfer_count.checked_sub(position)
            else {
                return Ok(None);
            };
            let transfers = match remaining_count {
                0 => Some(TransferList::default()),
                _ => read_transfers(store, head, position as usize)?,
            };
            Ok(Some(BlockChunk {
                certified: head.certified,
                lane_indexes: head.lane_indexes.clone(),
                first_position: position,
                transfers: transfers.ok_or_else(|| to_damage_error(entry.head))?,
            }))
        })?;
        Ok(chunk.flatten())
    }
}

/// Reads at least one transfer from `position` on, or returns `None` if the pages are inconsistent.
fn read_transfers(
    store: &Store,
    head: &BlockHead,
    position: usize,
) -> Result<Option<TransferList>> {
    let (extents, skipped_bytes) = collect_extents(store, head, position)?;
    let Some(last) = extents.last() else {
        return Ok(None);
    };
    let bytes = Bytes::from(store.read_extents(&extents)?).slice(skipped_bytes..);
    // Only the last extent can cross the limit.
    let mut end = bytes.len().saturating_sub(last.location.length as usize);
    while let Ok(transfer) = TransferRef::decode_prefix(&bytes[end..])
        && end + transfer.as_bytes().len() <= MAX_CHUNK_BYTES
    {
        end += transfer.as_bytes().len();
    }
    let transfers = TransferList::decode(bytes.slice(..end)).ok();
    Ok(transfers.filter(|transfers| !transfers.is_empty()))
}

/// Returns the extents that cover one chunk, and how many of their bytes precede `position`.
fn collect_extents(
    store: &Store,
    head: &BlockHead,
    position: usize,
) -> Result<(Vec<Extent>, usize)> {
    let (mut extents, mut skipped_bytes, mut total_bytes) = (Vec::new(), 0, 0);
    let pages = head.pages.iter().enumerate();
    for (page_index, page) in pages.skip(position / PAGE_TRANSFERS) {
        for (index, extent) in store.read_tree_page(page)?.iter_extents() {
            let first_position = page_index * PAGE_TRANSFERS + index;
            if first_position + usize::from(extent.transfer_count) <= position {
                continue;
            }
            if first_position < position {
                skipped_bytes = measure_transfers(store, extent, position - first_position)?;
            }
            extents.push(extent);
            total_bytes += extent.location.length as usize;
            if total_bytes >= skipped_bytes + MAX_CHUNK_BYTES {
                return Ok((extents, skipped_bytes));
            }
        }
    }
    Ok((extents, skipped_bytes))
}

/// Returns the length of the first `count` transfers of `extent`.
fn measure_transfers(store: &Store, extent: Extent, count: usize) -> Result<usize> {
    let transfers = TransferList::decode(store.read_extents(&[extent])?.into()).ok();
    let transfers = transfers.filter(|transfers| count <= transfers.len());
    let length = transfers.map(|transfers| transfers.get_byte_range(0..count).len());
    length.ok_or_else(|| to_damage_error(extent.location))
}
