//! Places the transfers of a cut's batches in a block.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{
    BatchId, BlockBody, BlockPart, ClockState, HashedBatch, IdAge, MerkleTree, Network,
    ProposalVersion, TransferKey,
};

use super::window::DuplicateWindow;

/// What sequencing did with one transfer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Placement {
    At(u32),
    /// Storage must answer: a duplicate, an expired id, or a full window.
    Dropped,
    /// Only a later block can order its id.
    TooEarly,
    /// No block has ordered it, and its deadline has passed.
    PastDeadline,
}

#[derive(Default)]
struct BodyBuilder {
    parts: Vec<BlockPart>,
    keys: Vec<TransferKey>,
    leaves: Vec<Digest>,
    byte_count: usize,
}

impl BodyBuilder {
    /// Appends the transfer at `index` of a batch, and returns its position.
    fn push(&mut self, hashed: &HashedBatch, index: usize, byte_count: usize) -> u32 {
        let (position, batch) = (self.keys.len() as u32, Some(hashed.batch.id));
        match self.parts.last_mut() {
            Some(part) if part.range.end == index && part.batch == batch => part.range.end += 1,
            _ => {
                let transfers = hashed.batch.transfers.clone();
                self.parts.push(BlockPart {
                    batch,
                    transfers,
                    range: index..index + 1,
                    first_position: position,
                });
            }
        }
        self.keys.push(hashed.keys[index]);
        self.leaves.push(hashed.leaves[index]);
        self.byte_count += byte_count;
        position
    }
}

/// Everything that determines a block's transfers. Equal inputs yield equal outputs.
#[derive(Clone, PartialEq)]
pub struct BodyInput {
    pub(crate) version: ProposalVersion,
    pub(crate) timestamp_ms: u64,
    pub(crate) clock: ClockState,
    pub(crate) batches: Vec<Arc<HashedBatch>>,
    pub(crate) window: DuplicateWindow,
}

/// A block's transfers, and the duplicate window after them.
#[derive(Clone)]
pub struct BodyOutput {
    pub(crate) body: BlockBody,
    pub(crate) byte_count: usize,
    /// The highest creation time of an ordered id.
    pub(crate) last_created_ms: u64,
    pub(crate) placements: Arc<[(BatchId, Vec<Placement>)]>,
    pub(crate) window: DuplicateWindow,
}

impl BodyInput {
    pub(crate) fn count_transfers(&self) -> usize {
        self.batches.iter().map(|hashed| hashed.keys.len()).sum()
    }

    /// Orders the transfers that are within their lifetime and their deadline, and not in the window.
    pub fn build_body(mut self, network: &Network) -> BodyOutput {
        let (timestamp_ms, mut clock) = (self.timestamp_ms, std::mem::take(&mut self.clock));
        if self.version >= ProposalVersion::V4
            && !ClockState::has_early_capacity(timestamp_ms, |range| self.window.count_keys(range))
        {
            clock.lag_ms = 0;
        }
        self.window.expire(network, timestamp_ms);
        let has_capacity =
            self.version == ProposalVersion::V1 || !self.window.is_full(network, timestamp_ms);
        let mut last_created_ms = 0;
        let mut builder = BodyBuilder::default();
        builder.keys.reserve(self.count_transfers());
        builder.leaves.reserve(self.count_transfers());
        let (mut placements, mut candidates) = (Vec::new(), Vec::new());
        for hashed in &self.batches {
            let transfers = hashed.batch.transfers.iter().enumerate();
            let placed = transfers.map(|(index, transfer)| {
                let created_ms = transfer.get_id().get_created_ms();
                match clock.get_id_age(network, created_ms, timestamp_ms) {
                    IdAge::TooEarly => Placement::TooEarly,
                    IdAge::Current
                        if clock.enforces_deadlines
                            && transfer.is_past_deadline(timestamp_ms)
                            && !self.window.contains(&hashed.keys[index]) =>
                    {
                        Placement::PastDeadline
                    }
                    IdAge::Current if has_capacity => {
                        candidates.push((
                            &hashed.keys[index],
                            (index, created_ms, transfer.as_bytes().len()),
                        ));
                        Placement::Dropped
                    }
                    _ => Placement::Dropped,
                }
            });
            let mut placed: Vec<_> = placed.collect();
            self.window
                .insert_each(candidates.drain(..), |(index, created_ms, byte_count)| {
                    last_created_ms = created_ms.max(last_created_ms);
                    placed[index] = Placement::At(builder.push(hashed, index, byte_count));
                });
            placements.push((hashed.batch.id, placed));
        }
        BodyOutput {
            body: BlockBody {
                parts: builder.parts,
                keys: builder.keys,
                tree: MerkleTree::new(builder.leaves),
            },
            byte_count: builder.byte_count,
            last_created_ms,
            placements: placements.into(),
            window: self.window,
        }
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::{Model, PublicKey, Signature};
    use morrow_types::{Genesis, Memo, Parameters, TransferFields, TransferId, ValidatorIndex};

    use super::*;

    #[test]
    fn deadline_is_inclusive_and_applies_only_where_it_is_enforced() {
        let network = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32])
            .0
            .to_network();
        let memo = Memo {
            expires_at_ms: Some(2000),
            ..Memo::default()
        };
        let fields = TransferFields {
            id: TransferId::new(1000, &[0; 10]),
            sender: PublicKey([1; 32]),
            receiver: PublicKey([2; 32]),
            amount: 1,
            currency: "EUR".parse().unwrap(),
            memo: memo.encode().unwrap(),
        };
        let transfer = fields.sign_with(&network, |_| Signature([0; 64])).unwrap();
        let root = BatchId::create_root(ValidatorIndex(0));
        let batch = Arc::new(HashedBatch::new(
            root,
            1,
            [transfer.to_ref()].into_iter().collect(),
        ));
        for (timestamp_ms, enforces_deadlines, count) in
            [(2000, true, 1), (2001, true, 0), (2001, false, 1)]
        {
            let mut clock = ClockState::default();
            clock.enforces_deadlines = enforces_deadlines;
            let input = BodyInput {
                version: ProposalVersion::CURRENT,
                timestamp_ms,
                clock,
                batches: vec![batch.clone()],
                window: DuplicateWindow::new(1),
            };
            let output = input.build_body(&network);
            assert_eq!(
                (output.body.keys.len(), output.window.get_key_count()),
                (count, count)
            );
        }
    }
}
