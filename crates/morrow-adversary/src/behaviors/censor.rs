//! `censor`: hostile leaders finalize blocks that leave transfers out, and try to earn a whole
//! idle block interval with each one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::Event;
use morrow_types::{Message, Proposal, ValidatorIndex, ValidatorSet};

use super::Attack;
use crate::Parameter;
use crate::member::Member;
use crate::observers::TimeoutObserver;
use crate::withholding::Withholding;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    /// Orders nothing.
    Empty,
    /// Orders everything but the busiest bank's lane.
    Bank,
    /// Orders only what validators would see as overdue.
    Stale,
    /// `Stale`, just before the timeout.
    Late,
    /// `Stale`, before the lanes flush their batches for this block.
    Early,
    /// `Stale`, as early as still counts as on time. Hostile leaders that follow then stall the
    /// transfers that it left out.
    Stall,
}

impl Tactic {
    pub const ALL: &[Self] = &[
        Self::Empty,
        Self::Bank,
        Self::Stale,
        Self::Late,
        Self::Early,
        Self::Stall,
    ];
}

pub(super) struct Censor {
    tactics: &'static [Tactic],
    withholding: Withholding,
    timeout: TimeoutObserver,
    /// By lane.
    transfer_counts: BTreeMap<ValidatorIndex, usize>,
    /// A proposal that waits for the end of the timeout.
    late_proposal: Option<Proposal>,
    deadline: Duration,
}

impl Censor {
    pub fn new(tactics: &'static [Tactic]) -> Self {
        Self {
            tactics,
            withholding: Withholding::default(),
            timeout: TimeoutObserver::default(),
            transfer_counts: BTreeMap::new(),
            late_proposal: None,
            deadline: Duration::MAX,
        }
    }

    fn draw_tactic(&self, member: &Member) -> Tactic {
        member.draw_shared("censor", member.view.0, self.tactics)
    }

    fn send_proposal(&mut self, member: &mut Member, rank: u8, mut proposal: Proposal) {
        let (mut action, mut recipients) = ("stale-cut", member.coalition.everyone);
        match self.draw_tactic(member) {
            Tactic::Empty => (action, proposal.cut) = ("empty-cut", Vec::new()),
            Tactic::Bank => {
                let busiest = self.transfer_counts.iter().max_by_key(|(_, count)| **count);
                proposal
                    .cut
                    .retain(|tip| Some(&tip.lane) != busiest.map(|(lane, _)| lane));
                action = "censored-bank";
            }
            Tactic::Stall if member.is_guarded => {
                (action, recipients) = ("stalled-rank", member.draw_minimal_quorum(member.view));
            }
            Tactic::Stall if member.hostile_leader_count > 1 => {
                return member.count_action("silent-leader");
            }
            Tactic::Late if !member.is_guarded => {
                self.late_proposal = Some(proposal);
                return self.schedule_late_proposal(member);
            }
            _ => self.make_stale(member, &mut proposal),
        }
        member.count_action(action);
        let proposal = Arc::new(proposal);
        member.send(recipients, Message::Propose { rank, proposal });
    }

    fn make_stale(&self, member: &Member, proposal: &mut Proposal) {
        proposal.cut = member.tips.build_overdue_cut(member);
    }

    fn schedule_late_proposal(&mut self, member: &Member) {
        if self.late_proposal.is_some()
            && let Some(started_at) = self.timeout.get_start(member.view)
        {
            let margin = member.get_parameter(Parameter::LateProposalMargin);
            let delay = member.deadlines.view_timeout.saturating_sub(margin);
            self.deadline = started_at + member.get_delay(delay);
        }
    }
}

impl Attack for Censor {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        if let Message::Batch(batch) = message {
            *self.transfer_counts.entry(from).or_default() += batch.transfers.len();
        }
        self.timeout.observe_message(member, from, message);
        self.schedule_late_proposal(member);
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Propose { rank, proposal } => {
                self.send_proposal(member, rank, Arc::unwrap_or_clone(proposal));
            }
            _ => self.withholding.filter_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        let Event::EnteredView { leader, .. } = *event else {
            return;
        };
        self.timeout.update_start(member);
        (self.late_proposal, self.deadline) = (None, Duration::MAX);
        if leader == member.index {
            let lead = match self.draw_tactic(member) {
                Tactic::Early => Parameter::EarlyProposalLead,
                Tactic::Stall => Parameter::StaleProposalLead,
                _ => return,
            };
            self.deadline = member.get_time_before_tick(lead);
        }
    }

    fn get_deadline(&self) -> Duration {
        self.deadline
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.deadline = Duration::MAX;
        let Some(mut proposal) = self.late_proposal.take() else {
            member.count_action("early-proposal");
            return member.force_proposal();
        };
        self.make_stale(member, &mut proposal);
        member.count_action("late-stale-cut");
        let proposal = Arc::new(proposal);
        member.broadcast(Message::Propose { rank: 0, proposal });
    }
}
