//! Turns the batches of a finalized cut into a block. The result depends on the chain alone.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{
    BatchId, BlockBody, BlockPart, ClockState, Finality, HashedBatch, Height, IdAge, LogHeader,
    MerkleTree, Network, TransferKey, ValidatorIndex, View, hash_lane_indexes,
};

use super::window::DuplicateWindow;
use crate::lanes::Expansion;
use crate::{JobCache, Work};

/// What sequencing did with one transfer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Placement {
    At(u32),
    /// Storage must answer: a duplicate, or an id that no block can order now or soon.
    Dropped,
    /// A block can order it soon.
    TooEarly,
}

/// What the next block takes from the previous one.
#[derive(Clone)]
pub(super) struct Tip {
    pub height: Height,
    pub view: View,
    pub proposal: Digest,
    pub digest: Digest,
    pub timestamp_ms: u64,
    pub clock: ClockState,
    next_sequence: u64,
}

impl Tip {
    pub fn from_genesis(network: &Network) -> Self {
        Self {
            height: Height(0),
            view: View(0),
            proposal: network.id,
            digest: network.id,
            timestamp_ms: 0,
            clock: ClockState::default(),
            next_sequence: 1,
        }
    }

    pub fn from_block(network: &Network, header: &LogHeader, lane_indexes: &[u64]) -> Self {
        Self {
            height: header.height,
            view: header.view,
            proposal: header.proposal,
            digest: header.compute_digest(),
            timestamp_ms: header.timestamp_ms,
            clock: ClockState::decode(network, lane_indexes),
            next_sequence: header.get_next_sequence(),
        }
    }
}

pub(crate) struct SequenceTask {
    pub(super) previous: Tip,
    pub(super) proposal_digest: Digest,
    pub(super) finality: Finality,
    pub(super) expansion: Expansion,
    pub(super) window: DuplicateWindow,
    pub(super) own_lane: ValidatorIndex,
}

/// A block that awaits its durability certificate.
pub(super) struct SequencedBlock {
    pub header: LogHeader,
    pub lane_indexes: Vec<u64>,
    pub body: BlockBody,
    pub finality: Finality,
    /// For the batches of this validator's lane.
    pub placements: Vec<(BatchId, Vec<Placement>)>,
    /// The data log count at which the block's batches are synced.
    pub write_count: u64,
}

pub(crate) struct SequenceOutcome {
    pub(super) block: SequencedBlock,
    pub(super) window: DuplicateWindow,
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
    timestamp_ms: u64,
    clock: ClockState,
    batches: Vec<Arc<HashedBatch>>,
    window: DuplicateWindow,
}

/// A block's transfers, and the duplicate window after them.
#[derive(Clone)]
pub struct BodyOutput {
    body: BlockBody,
    byte_count: usize,
    /// The highest creation time of an ordered id.
    last_created_ms: u64,
    placements: Arc<[(BatchId, Vec<Placement>)]>,
    window: DuplicateWindow,
}

impl BodyInput {
    fn count_transfers(&self) -> usize {
        self.batches.iter().map(|hashed| hashed.keys.len()).sum()
    }

    /// Orders the transfers that are within their lifetime and not in the window.
    pub fn build_body(mut self, network: &Network) -> BodyOutput {
        let (timestamp_ms, clock) = (self.timestamp_ms, &self.clock);
        self.window.expire(network, timestamp_ms);
        let has_room = !self.window.is_full(network, timestamp_ms);
        // A lane sends a transfer that was too early again with every block. One that was admitted
        // under a wrong clock would take up the lane for as long as that clock was ahead.
        let retry_until_ms = timestamp_ms.saturating_add(network.get_step_budget_ms());
        let mut last_created_ms = 0;
        let mut builder = BodyBuilder::default();
        builder.keys.reserve(self.count_transfers());
        builder.leaves.reserve(self.count_transfers());
        let mut placements = Vec::new();
        for hashed in &self.batches {
            let transfers = hashed.batch.transfers.iter().enumerate();
            let placed = transfers.map(|(index, transfer)| {
                let created_ms = transfer.get_id().get_created_ms();
                let get_age = |time_ms| clock.get_id_age(network, created_ms, time_ms);
                match get_age(timestamp_ms) {
                    IdAge::TooEarly if get_age(retry_until_ms) != IdAge::TooEarly => {
                        Placement::TooEarly
                    }
                    IdAge::Current if has_room && self.window.insert(&hashed.keys[index]) => {
                        last_created_ms = created_ms.max(last_created_ms);
                        Placement::At(builder.push(hashed, index, transfer.as_bytes().len()))
                    }
                    _ => Placement::Dropped,
                }
            });
            placements.push((hashed.batch.id, placed.collect()));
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

impl SequenceTask {
    pub fn run(
        self,
        network: &Network,
        cache: &mut dyn JobCache,
        work: &mut Work,
    ) -> SequenceOutcome {
        let (height, mut clock) = (self.previous.height.plus(1), self.previous.clock);
        let timestamp_ms = clock.advance(
            network,
            self.previous.timestamp_ms,
            self.finality.proposal.timestamp_ms,
            |created_ms| self.window.count_keys(created_ms),
        );
        let input = BodyInput {
            timestamp_ms,
            clock: clock.clone(),
            batches: self.expansion.batches,
            window: self.window,
        };
        work.sequenced_count = input.count_transfers();
        let BodyOutput {
            body,
            byte_count,
            last_created_ms,
            placements,
            window,
        } = cache.build_body(network, input);
        let placements = placements.iter().filter(|(id, _)| id.lane == self.own_lane);
        let placements = placements.cloned().collect();
        let Expansion {
            mut lane_indexes,
            write_count,
            ..
        } = self.expansion;
        clock
            .early_ranges
            .record_block(network, height, timestamp_ms, last_created_ms);
        clock.encode(&mut lane_indexes);
        let header = LogHeader {
            height,
            view: self.finality.proposal.view,
            timestamp_ms,
            proposal: self.proposal_digest,
            previous: self.previous.digest,
            first_sequence: self.previous.next_sequence,
            transfer_count: body.keys.len() as u32,
            transfer_bytes: byte_count as u64,
            transfers_root: body.tree.get_root(),
            lanes_digest: hash_lane_indexes(&lane_indexes),
        };
        let block = SequencedBlock {
            header,
            lane_indexes,
            body,
            finality: self.finality,
            placements,
            write_count,
        };
        SequenceOutcome { block, window }
    }
}
