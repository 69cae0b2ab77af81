//! A member's own lane, filled with copies of other banks' validly signed transfers.

use std::collections::VecDeque;
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{
    Batch, BatchId, DurableBlock, Fragment, HashedBatch, MAX_MEMO_BYTES, MAX_TRANSFER_BYTES,
    MerkleTree, Message, Proposal, Transfer, TransferList, ValidatorIndex, get_first_index,
    get_max_index, hash_leaf,
};

use crate::member::Member;

/// How many transfers are kept of the oldest ones, and how many of the latest.
const KEPT_TRANSFER_COUNT: usize = 32;

#[derive(Default)]
pub(crate) struct HostileLane {
    /// The oldest transfers stay, so that some are past their lifetime.
    transfers: VecDeque<Transfer>,
    ordered_index: u64,
}

impl HostileLane {
    pub fn observe_block(&mut self, member: &Member, block: &DurableBlock) {
        self.ordered_index = block.lane_indexes[member.index.as_usize()];
        for transfer in block.body.iter().take(KEPT_TRANSFER_COUNT / 4) {
            if self.transfers.len() == 2 * KEPT_TRANSFER_COUNT {
                self.transfers.remove(KEPT_TRANSFER_COUNT);
            }
            // A copy of the bytes, which frees the block's buffer.
            let bytes = transfer.as_bytes().to_vec();
            self.transfers.extend(Transfer::decode(bytes.into()));
        }
    }

    fn get_next_index(&self, member: &Member) -> u64 {
        get_first_index(member.view).max(self.ordered_index + 1)
    }

    /// Draws `count` ordered transfers, with repetition. It is empty before the first one is seen.
    pub fn draw_transfers(&self, member: &mut Member, count: usize) -> TransferList {
        let draws = (0..count).filter_map(|_| member.random.choice(&self.transfers));
        draws.map(Transfer::to_ref).collect()
    }

    /// Returns a chain with one batch per entry of `contents`, from the lane's ordered index on.
    /// Its first parent is random, so each call forks the lane.
    pub fn create_chain(
        &self,
        member: &mut Member,
        contents: impl IntoIterator<Item = TransferList>,
    ) -> Vec<Arc<Batch>> {
        let mut parent = BatchId {
            lane: member.index,
            index: self.ordered_index,
            digest: member.draw_digest(),
        };
        let append = |transfers| {
            let batch = HashedBatch::new(
                parent,
                self.get_next_index(member).max(parent.index + 1),
                transfers,
            );
            parent = batch.batch.id;
            batch.batch
        };
        contents.into_iter().map(append).collect()
    }

    pub fn create_batch(&self, member: &mut Member, transfers: TransferList) -> Arc<Batch> {
        self.create_chain(member, [transfers]).remove(0)
    }

    /// Returns a shard at `index` of a next batch that does not exist.
    pub fn forge_next_fragment(
        &self,
        member: &mut Member,
        index: ValidatorIndex,
        byte_count: usize,
    ) -> Message {
        let mut fragment = create_fragment(member, member.index, index, byte_count);
        fragment.batch.index = self.get_next_index(member);
        Message::Fragment(Arc::new(fragment))
    }

    /// Returns the id of a batch that nobody holds.
    pub fn get_missing_tip(&self, member: &Member, digest: Digest) -> BatchId {
        BatchId {
            lane: member.index,
            index: self.get_next_index(member),
            digest,
        }
    }
}

/// Returns as many copies of one valid transfer of the largest size as fit in `byte_count`.
pub(crate) fn create_filler(member: &mut Member, byte_count: usize) -> TransferList {
    let transfer = member.sign_transfer(MAX_MEMO_BYTES);
    let copies = (transfer.iter().cycle()).take(byte_count / MAX_TRANSFER_BYTES);
    copies.map(Transfer::to_ref).collect()
}

/// Returns the lane whose new data `message` disperses.
pub(crate) fn get_data_lane(message: &Message) -> Option<ValidatorIndex> {
    get_data_id(message).map(|id| id.lane)
}

/// Returns the batch whose new data `message` disperses.
pub(crate) fn get_data_id(message: &Message) -> Option<BatchId> {
    match message {
        Message::Batch(batch) => Some(batch.id),
        Message::Fragment(fragment) => Some(fragment.batch),
        _ => None,
    }
}

/// Makes `tip` the entry of its lane in the proposal's cut.
pub(crate) fn insert_tip(proposal: &mut Arc<Proposal>, tip: BatchId) {
    let cut = &mut Arc::make_mut(proposal).cut;
    cut.retain(|other| other.lane != tip.lane);
    cut.insert(cut.partition_point(|other| other.lane < tip.lane), tip);
}

/// Changes the amount of the first transfer, which invalidates its signature.
pub(crate) fn alter_amount(transfers: &TransferList) -> TransferList {
    /// After the id, the sender and the receiver.
    const AMOUNT_OFFSET: usize = 16 + 32 + 32;
    let mut bytes = transfers.as_bytes().to_vec();
    if let Some(byte) = bytes.get_mut(AMOUNT_OFFSET + 1) {
        *byte ^= 1;
    }
    TransferList::decode(bytes.into()).unwrap_or_default()
}

/// Returns a well-formed shard at `index` of a batch that does not exist.
pub(crate) fn forge_fragment(
    member: &mut Member,
    lane: ValidatorIndex,
    index: ValidatorIndex,
    byte_count: usize,
) -> Message {
    Message::Fragment(Arc::new(create_fragment(member, lane, index, byte_count)))
}

fn create_fragment(
    member: &mut Member,
    lane: ValidatorIndex,
    index: ValidatorIndex,
    byte_count: usize,
) -> Fragment {
    let (network, data) = (
        member.network,
        member.draw_digest().0.repeat(byte_count / 32),
    );
    let tree = MerkleTree::new(vec![hash_leaf(&data); network.validator_count]);
    Fragment {
        batch: BatchId {
            lane,
            index: get_max_index(member.view),
            digest: member.draw_digest(),
        },
        root: tree.get_root(),
        index,
        path: tree.get_path(index.as_usize()),
        data,
    }
}
