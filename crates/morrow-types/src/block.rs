//! A sequenced block with its transfers.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchId, Certificate, CertifiedHeader, LogHeader, MerkleTree, ProofError, Proposal, Receipt,
    TransferKey, TransferList, TransferRef, hash_leaves,
};

/// The limit on the transfer bytes of one [`BlockChunk`].
pub const MAX_CHUNK_BYTES: usize = 1024 * 1024;

/// A non-empty run of consecutive transfers of a block.
#[derive(Clone, Debug)]
pub struct BlockPart {
    /// The batch that holds `transfers`, if the block was sequenced from batches.
    pub batch: Option<BatchId>,
    /// The whole batch or chunk.
    pub transfers: TransferList,
    /// The indexes in `transfers` that belong to the block.
    pub range: Range<usize>,
    /// The position in the block of the first transfer of the run.
    pub first_position: u32,
}

/// The transfers of a block in log order, with their keys and Merkle tree.
#[derive(Clone, Debug)]
pub struct BlockBody {
    /// The transfers.
    pub parts: Vec<BlockPart>,
    /// The key of the transfer at each position.
    pub keys: Vec<TransferKey>,
    /// The tree whose root is in the header.
    pub tree: MerkleTree,
}

impl BlockBody {
    /// Hashes untrusted `chunks` and checks that they are exactly the transfers of `header`.
    pub fn from_chunks(header: &LogHeader, chunks: Vec<TransferList>) -> Result<Self, ProofError> {
        let (mut parts, mut keys, mut leaves) = (Vec::new(), Vec::new(), Vec::new());
        for transfers in chunks.into_iter().filter(|chunk| !chunk.is_empty()) {
            let first_position = keys.len() as u32;
            keys.extend(TransferKey::from_transfers(&transfers));
            leaves.extend(hash_leaves(transfers.iter()));
            parts.push(BlockPart {
                batch: None,
                range: 0..transfers.len(),
                transfers,
                first_position,
            });
        }
        let tree = MerkleTree::new(leaves);
        if keys.len() != header.transfer_count as usize || tree.get_root() != header.transfers_root
        {
            return Err(ProofError::WrongTransfers(header.height));
        }
        Ok(Self { parts, keys, tree })
    }

    /// Iterates over the transfers in log order.
    pub fn iter(&self) -> impl Iterator<Item = TransferRef<'_>> {
        self.parts
            .iter()
            .flat_map(|part| part.transfers.iter_range(part.range.clone()))
    }

    /// Returns the transfer at `position`.
    pub fn get(&self, position: u32) -> Option<TransferRef<'_>> {
        let part_count = self
            .parts
            .partition_point(|part| part.first_position <= position);
        let part = self.parts.get(part_count.checked_sub(1)?)?;
        let index = part.range.start + (position - part.first_position) as usize;
        part.transfers.iter_range(index..part.range.end).next()
    }
}

/// The consensus proof behind a block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Finality {
    /// The block's proposal.
    pub proposal: Arc<Proposal>,
    /// The finalization of that proposal or of a descendant.
    pub finalization: Arc<Certificate>,
}

/// A block that a quorum has stored.
#[derive(Debug)]
pub struct DurableBlock {
    /// The header and its durability certificate.
    pub certified: CertifiedHeader,
    /// Every lane's ordered index after this block, followed by the [`crate::ClockState`].
    pub lane_indexes: Vec<u64>,
    /// The transfers.
    pub body: BlockBody,
    /// Absent if the block was fetched whole: its durability certificate then proves it final.
    pub finality: Option<Finality>,
}

impl DurableBlock {
    /// Builds the receipt of the transfer at `position`.
    pub fn get_receipt(&self, position: u32) -> Option<Receipt> {
        Some(Receipt {
            certified: self.certified,
            position,
            transfer: self.body.get(position)?.to_transfer(),
            path: self.body.tree.get_path(position as usize),
        })
    }
}

/// Part of a durable block, for a validator that is catching up or for a ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockChunk {
    /// The header and its durability certificate.
    pub certified: CertifiedHeader,
    /// Every lane's ordered index after this block, followed by the [`crate::ClockState`].
    pub lane_indexes: Vec<u64>,
    /// The position of the first of `transfers`.
    pub first_position: u32,
    /// As many whole transfers as fit in [`MAX_CHUNK_BYTES`], or the rest of the block.
    pub transfers: TransferList,
}

impl BlockChunk {
    /// Returns where the next chunk of the log begins.
    pub fn get_end(&self) -> crate::LogPosition {
        let header = &self.certified.header;
        match self
            .first_position
            .saturating_add(self.transfers.len() as u32)
        {
            position if position < header.transfer_count => crate::LogPosition {
                height: header.height,
                position,
            },
            _ => crate::LogPosition::from_height(header.height.plus(1)),
        }
    }
}
