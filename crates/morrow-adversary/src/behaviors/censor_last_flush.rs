//! `censor-last-flush`: hostile leaders omit the batches that the tick's block need not order, and
//! propose so that the block is durable just before it would be late.
//!
//! No member is listed and the short interval stays off, so the attack can run for ever.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{BatchId, DurableBlock, Message, Proposal, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::Parameter;
use crate::lane::get_data_id;
use crate::member::Member;
use crate::withholding::Withholding;

/// How many of the latest blocks give the commit time.
const COMMIT_TIME_COUNT: usize = 9;

#[derive(Default)]
pub(super) struct CensorLastFlush {
    withholding: Withholding,
    /// When each unordered batch, or a shard of it, first came from its owner.
    arrivals: BTreeMap<BatchId, Duration>,
    /// The latest proposal's view and arrival time.
    proposed: Option<(View, Duration)>,
    /// The times from a proposal's arrival to its durable block, newest first.
    commit_times: VecDeque<Duration>,
}

impl CensorLastFlush {
    fn get_median_commit_time(&self) -> Option<Duration> {
        let mut times = Vec::from(self.commit_times.clone());
        times.sort_unstable();
        times.get(times.len() / 2).copied()
    }

    /// Replaces each honest tip by its highest ancestor that arrived by `cutoff`.
    fn trim_cut(&self, member: &Member, cut: &[BatchId], cutoff: Duration) -> Vec<BatchId> {
        let find_ancestor = |tip: &BatchId| {
            if member.is_colluder(tip.lane) {
                return Some(*tip);
            }
            let ancestors = self.arrivals.range(..=*tip).rev();
            ancestors
                .take_while(|(id, _)| id.lane == tip.lane)
                .find_map(|(id, arrived_at)| (*arrived_at <= cutoff).then_some(*id))
        };
        cut.iter().filter_map(find_ancestor).collect()
    }

    fn send_proposal(&self, member: &mut Member, rank: u8, mut proposal: Arc<Proposal>) {
        let mut send_at = Duration::ZERO;
        let tick = member.get_nearest_tick();
        let next_short_tick = tick + member.get_delay(member.deadlines.short_interval);
        // A complete and prompt block lets the short interval end, also if only others have it.
        if let Some(commit_time) = self.get_median_commit_time()
            && !member.has_short_interval
            && (tick..next_short_tick).contains(&member.now.monotonic)
        {
            let cutoff = tick.saturating_sub(member.get_duration(Parameter::OmissionLead));
            let cut = self.trim_cut(member, &proposal.cut, cutoff);
            if cut != proposal.cut {
                member.count_action("omitted-flush");
                Arc::make_mut(&mut proposal).cut = cut;
            }
            let late_at = tick + member.get_delay(member.deadlines.late_block_delay);
            let margin = member.get_duration(Parameter::DurabilityMargin);
            send_at = late_at.saturating_sub(commit_time + margin);
        }
        let message = Message::Propose { rank, proposal };
        member.send_at(send_at, member.coalition.everyone, message);
    }
}

impl Attack for CensorLastFlush {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        if let Some(id) = get_data_id(message).filter(|id| id.lane == from) {
            self.arrivals.entry(id).or_insert(member.now.monotonic);
        } else if let Message::Propose { proposal, .. } = message {
            self.proposed = Some((proposal.view, member.now.monotonic));
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Propose { rank, proposal } if !member.is_guarded => {
                self.send_proposal(member, rank, proposal);
            }
            _ => self.withholding.intercept_send(member, to, message),
        }
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.arrivals
            .retain(|id, _| id.index > block.lane_indexes[id.lane.as_usize()]);
        if let Some((view, proposed_at)) = self.proposed
            && view == block.certified.header.view
        {
            self.commit_times
                .push_front(member.now.monotonic - proposed_at);
            self.commit_times.truncate(COMMIT_TIME_COUNT);
        }
    }
}
