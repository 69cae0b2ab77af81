//! Turns the batches of a finalized cut into a block. The result depends on the chain alone.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{
    BatchId, BlockBody, ClockState, Finality, HashedBatch, Height, LogHeader, Network,
    ValidatorIndex, View, hash_lane_indexes,
};

use crate::body::{BodyInput, BodyOutput, DuplicateWindow, Placement};
use crate::io::Worker;

/// The batches of one block.
pub(crate) struct Expansion {
    /// Lanes in the order that the block's seed gives, each lane oldest first.
    pub batches: Vec<Arc<HashedBatch>>,
    /// Every lane's ordered index after the block.
    pub lane_indexes: Vec<u64>,
    /// The data log count at which all of `batches` are synced.
    pub write_count: u64,
    /// The block is late if it is not durable soon after the first tick from this time on.
    pub expected_at: Option<Duration>,
}

/// What the next block takes from the previous one.
#[derive(Clone)]
pub(super) struct Tip {
    pub height: Height,
    /// The view that the next proposal names as its parent's.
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

    pub expected_at: Option<Duration>,
}

pub(crate) struct SequenceOutcome {
    pub(super) block: SequencedBlock,
    pub(super) window: DuplicateWindow,
}

impl SequenceTask {
    pub fn run(self, worker: &mut Worker) -> SequenceOutcome {
        let network = worker.network;
        let (height, mut clock) = (self.previous.height.plus(1), self.previous.clock);
        let (proposal, previous_ms) = (&self.finality.proposal, self.previous.timestamp_ms);
        let count_keys = |created_ms| self.window.count_keys(created_ms);
        let timestamp_ms = clock.advance(network, previous_ms, proposal, count_keys);
        let input = BodyInput {
            version: proposal.version,
            timestamp_ms,
            clock: clock.clone(),
            batches: self.expansion.batches,
            window: self.window,
        };
        worker.work.sequenced_count = input.count_transfers();
        let BodyOutput {
            body,
            byte_count,
            last_created_ms,
            placements,
            window,
        } = worker.cache.build_body(network, input);
        let placements = placements.iter().filter(|(id, _)| id.lane == self.own_lane);
        let placements = placements.cloned().collect();
        let Expansion {
            mut lane_indexes,
            write_count,
            expected_at,
            ..
        } = self.expansion;
        clock
            .early_ranges
            .record_block(network, height, timestamp_ms, last_created_ms);
        clock.encode(&mut lane_indexes);
        let header = LogHeader {
            height,
            view: match proposal.get_handover() {
                Some(_) => View::from_epoch(network.get_epoch() + 1),
                None => proposal.view,
            },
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

            expected_at,
        };
        SequenceOutcome { block, window }
    }
}
