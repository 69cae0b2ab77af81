//! The unit of compression of archive version 4. One frame suffices for its transfers' receipts.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;
use morrow_types::{
    BlockChunk, CertifiedHeader, Height, LogPosition, MAX_CHUNK_BYTES, MerkleTree, Receipt,
    TransferList, TransferRef, encode, hash_leaves,
};

use super::ArchiveError;
use super::columns::{compress_columns, decompress_columns, join_transfers, split_transfers};
use crate::frame::{add_checksum, strip_checksum};

/// A frame ends once it has this much. It then has fewer than 2^15 transfers.
const FULL_FRAME_BYTES: usize = 4 << 20;
/// The limit on a frame, before and after compression.
pub(super) const MAX_FRAME_BYTES: usize = 8 << 20;
/// Blocks are split at multiples of this, which form the subtrees of their Merkle trees.
const SUBTREE_TRANSFERS: usize = 256;

/// Consecutive transfers of one block.
#[derive(BorshSerialize, BorshDeserialize)]
struct BlockPart {
    certified: CertifiedHeader,
    lane_indexes: Vec<u64>,
    first_position: u32,
    transfer_count: u32,
    /// Those of the whole block.
    subtree_roots: Vec<Digest>,
}

impl BlockPart {
    fn get_position(&self, index: usize) -> LogPosition {
        LogPosition {
            height: self.certified.header.height,
            position: self.first_position.saturating_add(index as u32),
        }
    }
}

/// A range of the log. It has at least one block or part of a block.
pub struct ArchiveFrame {
    parts: Vec<BlockPart>,
    transfers: TransferList,
}

impl ArchiveFrame {
    /// Returns `None` if `bytes` are malformed. It verifies no block.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let bytes = decompress_columns(strip_checksum(0, bytes)?, MAX_FRAME_BYTES)?;
        let mut columns = &bytes[..];
        let parts = Vec::<BlockPart>::deserialize(&mut columns)
            .ok()
            .filter(|it| !it.is_empty())?;
        let count = parts.iter().map(|it| it.transfer_count as usize).sum();
        let transfers = join_transfers(columns, count)?;
        Some(Self { parts, transfers })
    }

    /// Returns the compressed frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut columns = split_transfers(&self.transfers);
        columns.insert(0, encode(&self.parts));
        add_checksum(0, compress_columns(&columns))
    }

    /// Returns where the frame begins.
    pub fn get_start(&self) -> LogPosition {
        self.parts[0].get_position(0)
    }

    /// Returns the block in which the frame ends.
    pub fn get_last_height(&self) -> Height {
        self.parts[self.parts.len() - 1].certified.header.height
    }

    /// Iterates over the transfers in log order.
    pub fn iter_transfers(&self) -> impl Iterator<Item = (LogPosition, TransferRef<'_>)> {
        self.iter_parts().flat_map(|(part, indexes)| {
            let positions = (0..).map(|index| part.get_position(index));
            positions.zip(self.transfers.iter_range(indexes))
        })
    }

    /// Returns the longest chunk that begins at `start`, if the frame has that position.
    pub fn get_chunk(&self, start: LogPosition) -> Option<BlockChunk> {
        let (part, indexes) = self.find_part(start.height)?;
        let first = indexes.start + start.position.checked_sub(part.first_position)? as usize;
        if first >= indexes.end && first > indexes.start {
            return None;
        }
        let ranges = (first..=indexes.end).map(|end| self.transfers.get_byte_range(first..end));
        let range = ranges.take_while(|it| it.len() <= MAX_CHUNK_BYTES).last()?;
        // A slice would keep the whole frame allocated.
        let bytes = self.transfers.as_bytes()[range].to_vec();
        Some(BlockChunk {
            certified: part.certified,
            lane_indexes: part.lane_indexes.clone(),
            first_position: start.position,
            transfers: TransferList::decode(bytes.into()).ok()?,
        })
    }

    /// Returns the receipts at `positions`, which are ascending, or `None` if the frame lacks one.
    pub fn create_receipts(&self, positions: &[LogPosition]) -> Option<Vec<Receipt>> {
        let get_subtree = |it: &LogPosition| it.position as usize / SUBTREE_TRANSFERS;
        let mut receipts = Vec::new();
        for positions in positions.chunk_by(|left, right| left.height == right.height) {
            let (part, indexes) = self.find_part(positions[0].height)?;
            let block_tree = MerkleTree::new(part.subtree_roots.clone());
            for positions in
                positions.chunk_by(|left, right| get_subtree(left) == get_subtree(right))
            {
                let subtree_index = get_subtree(&positions[0]);
                let offset = (subtree_index * SUBTREE_TRANSFERS)
                    .checked_sub(part.first_position as usize)?;
                let transfers = self
                    .transfers
                    .iter_range(indexes.start + offset..indexes.end);
                let transfers = Vec::from_iter(transfers.take(SUBTREE_TRANSFERS));
                let subtree = build_tree(&transfers);
                for &LogPosition { position, .. } in positions {
                    let index = position as usize % SUBTREE_TRANSFERS;
                    receipts.push(Receipt {
                        certified: part.certified,
                        position,
                        path: [subtree.get_path(index), block_tree.get_path(subtree_index)]
                            .concat(),
                        transfer: transfers.get(index)?.to_transfer(),
                    });
                }
            }
        }
        Some(receipts)
    }

    /// Iterates over the parts, each with the indexes of its transfers.
    fn iter_parts(&self) -> impl Iterator<Item = (&BlockPart, Range<usize>)> {
        self.parts.iter().scan(0, |end, part| {
            let start = std::mem::replace(end, *end + part.transfer_count as usize);
            Some((part, start..*end))
        })
    }

    fn find_part(&self, height: Height) -> Option<(&BlockPart, Range<usize>)> {
        (self.iter_parts()).find(|(part, _)| part.certified.header.height == height)
    }
}

fn build_tree(transfers: &[TransferRef]) -> MerkleTree {
    MerkleTree::new(hash_leaves(transfers.iter().copied()))
}

/// Splits consecutive blocks into frames.
#[derive(Default)]
pub struct FrameBuilder {
    parts: Vec<BlockPart>,
    transfers: Vec<u8>,
    part_bytes: usize,
}

impl FrameBuilder {
    /// Adds the block of `chunks`, which must not be empty, and returns the frames that it fills.
    /// Fails without a change unless the transfers match the header.
    pub fn add_block(&mut self, chunks: &[BlockChunk]) -> Result<Vec<ArchiveFrame>, ArchiveError> {
        let transfers = Vec::from_iter(chunks.iter().flat_map(|it| it.transfers.iter()));
        let (certified, mut subtrees) = (chunks[0].certified, transfers.chunks(SUBTREE_TRANSFERS));
        let subtree_roots = Vec::from_iter(subtrees.clone().map(|it| build_tree(it).get_root()));
        if MerkleTree::new(subtree_roots.clone()).get_root() != certified.header.transfers_root {
            return Err(ArchiveError::InvalidChunk(certified.header.height));
        }
        let (mut frames, mut first_position) = (Vec::new(), 0);
        loop {
            let mut part = BlockPart {
                certified,
                lane_indexes: chunks[0].lane_indexes.clone(),
                first_position,
                transfer_count: 0,
                subtree_roots: subtree_roots.clone(),
            };
            self.transfers
                .reserve(MAX_FRAME_BYTES - self.transfers.len());
            self.part_bytes += borsh::object_length(&part)?;
            for subtree in subtrees.by_ref() {
                (subtree.iter()).for_each(|it| self.transfers.extend(it.as_bytes()));
                part.transfer_count += subtree.len() as u32;
                if self.is_full() {
                    break;
                }
            }
            first_position += part.transfer_count;
            self.parts.push(part);
            if self.is_full() {
                frames.extend(self.take_frame());
            }
            if subtrees.len() == 0 {
                return Ok(frames);
            }
        }
    }

    /// Ends the current frame, unless it is empty.
    pub fn take_frame(&mut self) -> Option<ArchiveFrame> {
        let Self {
            parts, transfers, ..
        } = std::mem::take(self);
        let transfers =
            TransferList::decode(transfers.into()).expect("every transfer was well-formed");
        (!parts.is_empty()).then_some(ArchiveFrame { parts, transfers })
    }

    fn is_full(&self) -> bool {
        self.part_bytes + self.transfers.len() >= FULL_FRAME_BYTES
    }
}
