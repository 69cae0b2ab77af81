//! `flood-kinds`: each second, all members spend their whole read rate at the targets on one kind of
//! message. The kinds take turns, and each is as costly as its limits allow.

use std::time::Duration;

use morrow_types::{DurableBlock, Message, ValidatorIndex, ValidatorSet, encode};

use super::Attack;
use crate::Parameter;
use crate::costly_messages::{BUILDERS, Samples};
use crate::member::Member;

const BURSTS_PER_SECOND: u32 = 20;
/// What the node's transport adds to each message's size when it charges a peer's read rate.
const MESSAGE_COST: usize = 256;

#[derive(Default)]
pub(super) struct FloodKinds {
    samples: Samples,
    first_target: ValidatorSet,
    burst_at: Duration,
    /// The bytes by which earlier bursts have exceeded the rate.
    excess_bytes: usize,
}

impl Attack for FloodKinds {
    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        if self.first_target.is_empty() {
            self.first_target = member.draw_honest(0, 1);
        }
        if self.first_target.contains(from) {
            self.samples.observe_message(message);
        }
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.samples.observe_block(member, block);
    }

    fn get_deadline(&self) -> Duration {
        self.burst_at
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.burst_at = member.now.monotonic + Duration::from_secs(1) / BURSTS_PER_SECOND;
        let burst_bytes =
            (member.get_count(Parameter::KindFloodKib) << 10) / BURSTS_PER_SECOND as usize;
        let targets = member.draw_honest(0, member.get_count(Parameter::KindFloodTargetCount));
        let build_message = BUILDERS[(member.now.unix_ms / 1_000) as usize % BUILDERS.len()];
        while self.excess_bytes < burst_bytes
            && let Some(mut factory) = self.samples.create_factory(member)
        {
            let message = build_message(&mut factory);
            self.excess_bytes += encode(&message).len() + MESSAGE_COST;
            member.count_action(message.get_kind_name());
            member.send(targets, message);
        }
        self.excess_bytes = self.excess_bytes.saturating_sub(burst_bytes);
    }
}
