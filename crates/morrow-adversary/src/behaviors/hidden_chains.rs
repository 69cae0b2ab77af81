//! `hide-ancestors` and `release-backlog`: every hostile lane builds a chain at the fewest honest
//! holders, and the members report it to those alone. Fewer than f + 1 validators then echo it, so
//! the others fetch nothing until the members echo its tip, which the next cut must order.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::LaneLimits;
use morrow_types::{Batch, BatchId, DurableBlock, Message, ValidatorIndex, ValidatorSet};

use super::Attack;
use crate::Parameter;
use crate::lane::{HostileLane, create_filler};
use crate::member::Member;
use crate::reports::send_joint_statements;

/// The time between two batches of a chain, in percent of Δ.
const BATCH_PERIOD: u32 = 50;
/// The periods at the end of a round in which the holders report and echo its last batch.
const IDLE_PERIOD_COUNT: u64 = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    /// Each chain has empty batches and its own holders, and only its tip is echoed.
    HideAncestors,
    /// All chains have large batches and the same holders, whose upload limits the fetch.
    ReleaseBacklog,
}

pub(super) struct HiddenChains {
    tactic: Tactic,
    lane: HostileLane,
    holders: ValidatorSet,
    unsent: VecDeque<Arc<Batch>>,
    /// The sent batches in ascending order, each with whether a holder has echoed it.
    sent: Vec<(BatchId, bool)>,
    round: u64,
    send_at: Duration,
}

impl HiddenChains {
    pub fn new(tactic: Tactic) -> Self {
        Self {
            tactic,
            lane: HostileLane::default(),
            holders: ValidatorSet::default(),
            unsent: VecDeque::new(),
            sent: Vec::new(),
            round: 0,
            send_at: Duration::ZERO,
        }
    }

    fn create_chain(&mut self, member: &mut Member, limits: &LaneLimits) {
        let (draw_number, byte_count) = match self.tactic {
            Tactic::HideAncestors => (member.random.u64(..), 0),
            Tactic::ReleaseBacklog => (
                self.round,
                member.get_count(Parameter::BacklogBatchKib) << 10,
            ),
        };
        let holder_count =
            (limits.availability_threshold).saturating_sub(member.coalition.members.len());
        self.holders = member.draw_honest(draw_number, holder_count);
        let contents = vec![create_filler(member, byte_count); limits.unordered_count];
        self.unsent = self.lane.create_chain(member, contents).into();
    }

    fn release_chain(&mut self, member: &mut Member) {
        let echoed = (self.sent.drain(..)).filter(|(_, is_echoed)| *is_echoed);
        let mut ids: Vec<BatchId> = echoed.rev().map(|(id, _)| id).collect();
        if self.tactic == Tactic::HideAncestors {
            ids.truncate(1);
        }
        if !ids.is_empty() {
            member.count_action("released-chain");
        }
        let recipients = [ValidatorSet::default(), member.coalition.honest];
        send_joint_statements(member, &ids, recipients);
    }
}

impl Attack for HiddenChains {
    fn takes_submissions(&self) -> bool {
        false
    }

    fn observe_block(&mut self, member: &mut Member, block: &DurableBlock) {
        self.lane.observe_block(member, block);
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        for id in
            (member.known_batches.read_echoes(message).iter()).filter(|id| id.lane == member.index)
        {
            if let Some((_, is_echoed)) = self.sent.iter_mut().find(|(sent, _)| sent == id) {
                *is_echoed |= self.holders.contains(from);
            }
        }
    }

    fn get_deadline(&self) -> Duration {
        self.send_at
    }

    /// Odd rounds build the chains, and even ones release them.
    fn handle_deadline(&mut self, member: &mut Member) {
        let (period, limits) = (
            member.get_delay(BATCH_PERIOD),
            LaneLimits::new(&member.network),
        );
        self.send_at = member.now.monotonic + period;
        let period_count = limits.unordered_count as u64 + IDLE_PERIOD_COUNT;
        let round = member.now.unix_ms / (period_count * period.as_millis() as u64).max(1);
        if std::mem::replace(&mut self.round, round) != round {
            self.unsent.clear();
            self.release_chain(member);
            if round % 2 == 1 {
                self.create_chain(member, &limits);
            }
        }
        if let Some(batch) = self.unsent.pop_front() {
            self.sent.push((batch.id, false));
            send_joint_statements(member, &[batch.id], [self.holders, ValidatorSet::default()]);
            member.send(member.coalition.members, Message::Batch(Arc::clone(&batch)));
            member.send(self.holders, Message::Batch(batch));
        }
    }
}
