//! `saturate-unpaced`, `flood-batches`, `repeat-shards` and `fill-pool`: hostile lanes ignore an
//! owner's rate and window, so only the receivers' budgets limit them. The last two send nothing to
//! the busiest validator, which then borrows capacity that its receivers no longer have.

use std::time::Duration;

use morrow_core::{LaneLimits, encode_fragments};
use morrow_types::{
    BatchId, DurableBlock, HashedBatch, MAX_BATCH_BYTES, Message, ValidatorSet, get_first_index,
};

use super::Attack;
use crate::Parameter;
use crate::lane::{create_filler, forge_fragment};
use crate::member::Member;
use crate::observers::TrafficObserver;

/// The time between a lane's messages, in percent of Δ.
const SEND_PERIOD: u32 = 25;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    /// Sends more bytes than the lane's rate, so that they wait in every receiver's memory pool.
    LargeBatches,
    /// Spends the lane's rate on the reports and echoes of empty batches.
    EmptyBatches,
    /// Repeats the shards of an empty batch whose parent is missing. Receivers pay for forwarding them
    /// from the spare rate, and no block shows that usage.
    RepeatedShards,
    /// Sends shards of large batches that do not exist. The first fill the shared window, and the
    /// others wait in the memory pool until their lease ends.
    WaitingShards,
}

pub(super) struct UnpacedLanes {
    tactic: Tactic,
    /// The unordered batches, in ascending order.
    chain: Vec<BatchId>,
    traffic: TrafficObserver,
    /// The honest validators that get shards.
    targets: ValidatorSet,
    send_at: Duration,
}

impl UnpacedLanes {
    pub fn new(tactic: Tactic) -> Self {
        Self {
            tactic,
            chain: Vec::new(),
            traffic: TrafficObserver::default(),
            targets: ValidatorSet::default(),
            send_at: Duration::ZERO,
        }
    }

    fn create_child(&self, member: &mut Member, min_index: u64) -> HashedBatch {
        let parent = (self.chain.last().copied()).unwrap_or(BatchId::create_root(member.index));
        let byte_count = match self.tactic {
            Tactic::LargeBatches => member.get_count(Parameter::UnpacedBatchKib) << 10,
            Tactic::EmptyBatches | Tactic::RepeatedShards | Tactic::WaitingShards => 0,
        };
        let transfers = create_filler(member, byte_count);
        HashedBatch::new(parent, min_index.max(parent.index + 1), transfers)
    }

    fn send_shards(&mut self, member: &mut Member) {
        if self.chain.is_empty() {
            let parent = self.create_child(member, get_first_index(member.view));
            self.chain.push(parent.batch.id);
        }
        let batch = self.create_child(member, 0).batch;
        for fragment in encode_fragments(&member.network, &batch).unwrap_or_default() {
            if self.targets.contains(fragment.index) {
                member.send_to(fragment.index, Message::Fragment(fragment.into()));
            }
        }
        member.count_action("repeated-shard");
    }
}

impl Attack for UnpacedLanes {
    fn takes_submissions(&self) -> bool {
        false
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.traffic.observe_block(block);
        if let Some(busiest) = self.traffic.rank_honest_lanes(member).first() {
            self.targets = member.coalition.honest;
            self.targets.remove(*busiest);
        }
        self.chain.retain(|id| id.is_unordered(&block.lane_indexes));
    }

    fn get_deadline(&self) -> Duration {
        self.send_at
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.send_at = member.now.monotonic + member.get_delay(SEND_PERIOD);
        if self.tactic == Tactic::RepeatedShards {
            return self.send_shards(member);
        }
        if self.tactic == Tactic::WaitingShards {
            // Each shard takes memory for a whole lease, so a low rate is enough.
            self.send_at += member.get_delay(SEND_PERIOD * 16);
            let shard_length = member.random.usize(..MAX_BATCH_BYTES)
                / member.network.get_thresholds().get_shard_threshold();
            for to in self.targets.iter() {
                let shard = forge_fragment(member, member.index, to, shard_length);
                member.send_to(to, shard);
                member.count_action("waiting-shard");
            }
            return;
        }
        // Receivers would drop a further batch, and the gap would end the attack.
        if self.chain.len() < 2 * LaneLimits::new(&member.network).unordered_count {
            let batch = (self.create_child(member, get_first_index(member.view))).batch;
            self.chain.push(batch.id);
            member.count_action("unpaced-batch");
            member.broadcast(Message::Batch(batch));
        }
    }
}
