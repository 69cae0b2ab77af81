//! Assembles a stream of untrusted chunks into verified, consecutive blocks.

use std::cell::LazyCell;
use std::sync::Arc;

use morrow_crypto::{Digest, PublicKey};
use morrow_types::{
    BlockBody, BlockChunk, CertifiedHeader, DurableBlock, HeaderVerifier, Height, LogHeader,
    MerkleTree, Network, ProofError, Receipt, TransferList, TransferRef, hash_lane_indexes,
    hash_leaves,
};
use rayon::prelude::*;

/// The leaves that one thread hashes at a time. A power of two, so that they form a subtree.
const SUBTREE_LEAF_COUNT: usize = 1024;

/// A reason to refuse a chunk.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ChainError {
    #[error("received height {actual}, expected {expected}")]
    WrongHeight { actual: Height, expected: Height },
    #[error("a chunk of height {0} does not continue the previous one within the header's size")]
    WrongChunk(Height),
    #[error("the header of height {0} does not continue the previous digest and sequence number")]
    BrokenChain(Height),
    #[error("the lane indexes of height {0} do not match the header's lanes_digest")]
    WrongLaneIndexes(Height),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

/// A durable block whose certificate, transfers and link to the previous block are verified.
#[derive(Clone, Debug)]
pub struct VerifiedBlock {
    certified: CertifiedHeader,
    /// Unverified, unless the verifier requires lane indexes.
    lane_indexes: Vec<u64>,
    chunks: Vec<TransferList>,
}

impl VerifiedBlock {
    /// Returns the header with its certificate.
    pub fn get_certified(&self) -> &CertifiedHeader {
        &self.certified
    }

    /// Returns the header.
    pub fn get_header(&self) -> &LogHeader {
        &self.certified.header
    }

    /// Returns the lane indexes, which are unverified unless the verifier requires them.
    pub fn get_lane_indexes(&self) -> &[u64] {
        &self.lane_indexes
    }

    /// Iterates over the transfers in log order, each with its sequence number.
    pub fn iter(&self) -> impl Iterator<Item = (u64, TransferRef<'_>)> {
        let transfers = self.chunks.iter().flat_map(TransferList::iter);
        (self.certified.header.first_sequence..).zip(transfers)
    }

    /// Returns the receipts of the transfers of `sender`, in log order.
    pub fn list_receipts(&self, sender: &PublicKey) -> Vec<Receipt> {
        self.select_receipts(|_, transfer| transfer.get_sender() == *sender)
    }

    /// Returns the receipts of the transfers that `predicate` accepts with their sequence numbers.
    pub fn select_receipts(&self, predicate: impl Fn(u64, TransferRef) -> bool) -> Vec<Receipt> {
        let first_sequence = self.certified.header.first_sequence;
        let transfers = || self.chunks.iter().flat_map(TransferList::iter);
        let tree = LazyCell::new(|| MerkleTree::new(hash_leaves(transfers())));
        (transfers().zip(0..))
            .filter(|&(transfer, position)| {
                predicate(first_sequence + u64::from(position), transfer)
            })
            .map(|(transfer, position)| Receipt {
                certified: self.certified,
                position,
                path: tree.get_path(position as usize),
                transfer: transfer.to_transfer(),
            })
            .collect()
    }

    /// Converts the block for storage. Fails if its lane indexes do not match `lanes_digest`.
    pub fn into_durable_block(self) -> Result<DurableBlock, ChainError> {
        check_lane_indexes(&self.certified.header, &self.lane_indexes)?;
        Ok(DurableBlock {
            body: BlockBody::from_chunks(&self.certified.header, self.chunks)?,
            certified: self.certified,
            lane_indexes: self.lane_indexes,
            finality: None,
        })
    }
}

/// A block whose header is verified. The header bounds the memory that its chunks can take.
struct PartialBlock {
    certified: CertifiedHeader,
    lane_indexes: Vec<u64>,
    chunks: Vec<TransferList>,
    transfer_count: usize,
    byte_count: u64,
}

/// Verifies the log from one height on.
pub struct ChainVerifier {
    network: Network,
    verifier: Arc<dyn HeaderVerifier>,
    next_height: Height,
    /// The next header's `previous` and `first_sequence`. A first block above height 1 rests on
    /// its certificate alone.
    next_link: Option<(Digest, u64)>,
    partial: Option<PartialBlock>,
    requires_lane_indexes: bool,
}

impl ChainVerifier {
    /// Starts at `from_height`, which is at least 1.
    pub fn new(network: Network, verifier: Arc<dyn HeaderVerifier>, from_height: Height) -> Self {
        let next_link = (from_height == Height(1)).then_some((network.id, 1));
        Self {
            network,
            verifier,
            next_height: from_height,
            next_link,
            partial: None,
            requires_lane_indexes: false,
        }
    }

    /// Also checks each block's lane indexes against `lanes_digest`. Only storage needs them.
    pub fn require_lane_indexes(&mut self) {
        self.requires_lane_indexes = true;
    }

    /// Returns the height of the next block.
    pub fn get_next_height(&self) -> Height {
        self.next_height
    }

    /// Returns a verifier for another stream, which starts at the next block.
    #[cfg(feature = "transport")]
    pub(crate) fn create_sibling(&self) -> Self {
        Self {
            verifier: self.verifier.clone(),
            partial: None,
            ..*self
        }
    }

    /// Forgets the chunks of an incomplete block, before a switch to another stream.
    pub fn discard_partial_block(&mut self) {
        self.partial = None;
    }

    /// Returns the block that `chunk` completes, if any. An error discards the incomplete block.
    pub fn handle_chunk(&mut self, chunk: BlockChunk) -> Result<Option<VerifiedBlock>, ChainError> {
        let mut block = match self.partial.take() {
            Some(block) => block,
            None => self.start_block(chunk.certified, chunk.lane_indexes)?,
        };
        let header = block.certified.header;
        let transfer_count = header.transfer_count as usize;
        block.byte_count += chunk.transfers.as_bytes().len() as u64;
        if chunk.certified != block.certified
            || chunk.first_position as usize != block.transfer_count
            || chunk.transfers.is_empty() != (transfer_count == 0)
            || block.byte_count > header.transfer_bytes
        {
            return Err(ChainError::WrongChunk(header.height));
        }
        block.transfer_count += chunk.transfers.len();
        block.chunks.push(chunk.transfers);
        if block.transfer_count < transfer_count {
            self.partial = Some(block);
            return Ok(None);
        }
        if block.transfer_count > transfer_count
            || compute_root(&block.chunks) != header.transfers_root
        {
            return Err(ProofError::WrongTransfers(header.height).into());
        }
        self.next_height = header.height.plus(1);
        self.next_link = Some((header.compute_digest(), header.get_next_sequence()));
        Ok(Some(VerifiedBlock {
            certified: block.certified,
            lane_indexes: block.lane_indexes,
            chunks: block.chunks,
        }))
    }

    fn start_block(
        &self,
        certified: CertifiedHeader,
        lane_indexes: Vec<u64>,
    ) -> Result<PartialBlock, ChainError> {
        let header = &certified.header;
        if header.height != self.next_height {
            return Err(ChainError::WrongHeight {
                actual: header.height,
                expected: self.next_height,
            });
        }
        certified.verify(&self.network, &*self.verifier)?;
        if self
            .next_link
            .is_some_and(|link| link != (header.previous, header.first_sequence))
        {
            return Err(ChainError::BrokenChain(header.height));
        }
        if self.requires_lane_indexes {
            check_lane_indexes(header, &lane_indexes)?;
        }
        Ok(PartialBlock {
            certified,
            lane_indexes,
            chunks: Vec::new(),
            transfer_count: 0,
            byte_count: 0,
        })
    }
}

fn check_lane_indexes(header: &LogHeader, lane_indexes: &[u64]) -> Result<(), ChainError> {
    if hash_lane_indexes(lane_indexes) != header.lanes_digest {
        return Err(ChainError::WrongLaneIndexes(header.height));
    }
    Ok(())
}

/// Hashing is most of the cost of following, so a large block uses rayon's threads.
fn compute_root(chunks: &[TransferList]) -> Digest {
    let transfers: Vec<_> = chunks.iter().flat_map(TransferList::iter).collect();
    let subtree_roots = transfers
        .par_chunks(SUBTREE_LEAF_COUNT)
        .map(|transfers| MerkleTree::new(hash_leaves(transfers.iter().copied())).get_root());
    MerkleTree::new(subtree_roots.collect()).get_root()
}
