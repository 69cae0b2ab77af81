//! `echo-amplification`: hostile lanes send the busiest banks' validators shards of batches that do
//! not exist. A validator echoes its shard to everyone, so each byte costs it n bytes of upload.

use std::time::Duration;

use morrow_types::{DurableBlock, MAX_BATCH_BYTES};

use super::Attack;
use crate::Parameter;
use crate::lane::HostileLane;
use crate::member::Member;
use crate::observers::TrafficObserver;

#[derive(Default)]
pub(super) struct EchoAmplification {
    lane: HostileLane,
    traffic: TrafficObserver,
    send_at: Duration,
}

impl Attack for EchoAmplification {
    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
        self.traffic.observe_block(block);
    }

    fn get_deadline(&self) -> Duration {
        self.send_at
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.send_at = member.now.monotonic + member.get_duration(Parameter::ShardPeriod);
        let ranking = self.traffic.rank_honest_lanes(member);
        let targets = ranking
            .iter()
            .cycle()
            .skip(member.get_count(Parameter::ShardTargetRank));
        let target_count = member.get_count(Parameter::ShardTargetCount);
        for &target in targets.take(target_count.min(ranking.len())) {
            let byte_count = MAX_BATCH_BYTES / member.network.quorum;
            let shard = self.lane.forge_next_fragment(member, target, byte_count);
            member.count_action("amplified-shard");
            member.send_to(target, shard);
        }
    }
}
