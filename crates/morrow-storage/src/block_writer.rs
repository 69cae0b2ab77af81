//! Writes the frames of one block.

use std::collections::BTreeMap;
use std::ops::Range;

use morrow_types::{BatchId, BlockBody, BlockPart, DurableBlock, TransferKey};

use crate::error::Result;
use crate::frame::{FrameKind, Location, compute_checksum};
use crate::index::IndexEntry;
use crate::layout::{
    BATCH_PREFIX_BYTES, BlockHead, Extent, GROUP_LEVEL, GROUP_TRANSFERS, PAGE_LEVEL,
    PAGE_TRANSFERS, PageSummary, TreePage, encode_key_entry,
};
use crate::log_file::LogFile;

/// Keeps a frame of the longest transfers below the payload limit.
const MAX_FRAME_TRANSFERS: usize = 8192;

/// Appends `block`. A part whose batch is in `batches` refers to it, and any other is copied.
pub(crate) fn write_block(
    file: &mut LogFile,
    batches: &BTreeMap<BatchId, Location>,
    block: &DurableBlock,
) -> Result<IndexEntry> {
    let tree_pages = build_tree_pages(file, batches, &block.body)?;
    let keys = sort_keys(&block.body.keys);
    let roots = block.body.tree.get_level(PAGE_LEVEL);
    let mut pages = Vec::with_capacity(tree_pages.len());
    // Key pages are adjacent, because a start reads all of them and no tree page.
    let mut tree_locations = Vec::with_capacity(tree_pages.len());
    for page in &tree_pages {
        tree_locations.push(file.append_value(FrameKind::TreePage, page)?);
    }
    for (index, keys) in keys.chunks(PAGE_TRANSFERS).enumerate() {
        let entries: Vec<_> = keys
            .iter()
            .map(|(key, position)| encode_key_entry(key, *position))
            .collect();
        pages.push(PageSummary {
            tree_page: tree_locations[index],
            root: roots[index],
            key_page: file.append(FrameKind::KeyPage, &[entries.as_flattened()])?,
            first_key: keys[0].0,
        });
    }
    let finality = block.finality.as_ref();
    let finality = finality.map(|finality| file.append_value(FrameKind::Finality, finality));
    let head = BlockHead {
        certified: block.certified,
        lane_indexes: block.lane_indexes.clone(),
        finality: finality.transpose()?,
        last_second: keys.last().map_or(0, |(key, _)| key.second),
        pages,
    };
    let location = file.append_value(FrameKind::BlockHead, &head)?;
    Ok(IndexEntry::new(location, &head))
}

/// Returns the keys in ascending order, each with its position.
fn sort_keys(keys: &[TransferKey]) -> Vec<(TransferKey, u32)> {
    let mut entries: Vec<_> = keys.iter().copied().zip(0..).collect();
    entries.sort_unstable_by_key(|(key, _)| {
        let mut bytes = [0; 16];
        bytes[..4].copy_from_slice(&key.second.to_be_bytes());
        bytes[4..].copy_from_slice(&key.hash);
        u128::from_be_bytes(bytes)
    });
    entries
}

fn build_tree_pages(
    file: &mut LogFile,
    batches: &BTreeMap<BatchId, Location>,
    body: &BlockBody,
) -> Result<Vec<TreePage>> {
    let root_chunks = body
        .tree
        .get_level(GROUP_LEVEL)
        .chunks(PAGE_TRANSFERS / GROUP_TRANSFERS);
    let mut pages: Vec<TreePage> = root_chunks
        .map(|roots| TreePage {
            group_roots: roots.to_vec(),
            extents: Vec::new(),
        })
        .collect();
    for part in &body.parts {
        if let Some(batch) = part.batch.and_then(|id| batches.get(&id)) {
            let start = part.transfers.get_byte_range(part.range.clone()).start;
            let offset = batch.offset + BATCH_PREFIX_BYTES + start as u32;
            add_extents(&mut pages, part, part.range.clone(), batch.segment, offset);
            continue;
        }
        for start in part.range.clone().step_by(MAX_FRAME_TRANSFERS) {
            let indexes = start..part.range.end.min(start + MAX_FRAME_TRANSFERS);
            let bytes = get_transfer_bytes(part, indexes.clone());
            let frame = file.append(FrameKind::Transfers, &[bytes])?;
            add_extents(&mut pages, part, indexes, frame.segment, frame.offset);
        }
    }
    Ok(pages)
}

/// Records that the transfers of `part` at `indexes` are stored in `segment` from `offset` on.
fn add_extents(
    pages: &mut [TreePage],
    part: &BlockPart,
    mut indexes: Range<usize>,
    segment: u32,
    mut offset: u32,
) {
    while !indexes.is_empty() {
        let position = part.first_position as usize + indexes.start - part.range.start;
        let count = (GROUP_TRANSFERS - position % GROUP_TRANSFERS).min(indexes.len());
        let bytes = get_transfer_bytes(part, indexes.start..indexes.start + count);
        let length = bytes.len() as u32;
        pages[position / PAGE_TRANSFERS].extents.push(Extent {
            location: Location {
                segment,
                offset,
                length,
            },
            transfer_count: count as u8,
            checksum: compute_checksum(0, &[bytes]),
        });
        offset += length;
        indexes.start += count;
    }
}

fn get_transfer_bytes(part: &BlockPart, indexes: Range<usize>) -> &[u8] {
    &part.transfers.as_bytes()[part.transfers.get_byte_range(indexes)]
}
