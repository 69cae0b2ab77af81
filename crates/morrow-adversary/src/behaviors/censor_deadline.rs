//! `censor-deadline`: hostile leaders finalize stale blocks, and send the proposal, the notarization
//! and the finalization each at the last moment at which the leader is not listed.
//!
//! One honest validator never hears from the coalition. It votes nullify as soon as a member leads,
//! so only the coalition can form that view's certificates.

use std::sync::Arc;
use std::time::Duration;

use morrow_core::Event;
use morrow_types::{Certificate, Message, Proposal, Subject, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use crate::Parameter;
use crate::combiner::Combiner;
use crate::member::Member;
use crate::observers::DelayObserver;
use crate::withholding::Withholding;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    /// Every view uses every deadline.
    Sustained,
    /// No block is late until the election gives several hostile leaders in a row, who stall.
    Intermittent,
}

pub(super) struct CensorDeadline {
    tactic: Tactic,
    withholding: Withholding,
    combiner: Combiner,
    delay: DelayObserver,
    /// The view of the latest hostile proposal.
    proposed_view: View,
    /// When to release the finalization of that view, unless it is withheld.
    finalization_at: Option<Duration>,
    held_proposal: Option<(Duration, Proposal)>,
}

impl CensorDeadline {
    pub fn new(tactic: Tactic) -> Self {
        Self {
            tactic,
            withholding: Withholding::default(),
            combiner: Combiner::default(),
            delay: DelayObserver::default(),
            proposed_view: View(0),
            finalization_at: None,
            held_proposal: None,
        }
    }

    /// Returns how long a message can wait so that `step_count` message delays end within `limit`.
    fn get_wait(&self, member: &Member, limit: u32, step_count: u32) -> Duration {
        let step = self.delay.get_delay() + member.get_duration(Parameter::StepMargin);
        member.get_delay(limit).saturating_sub(step * step_count)
    }

    fn is_stalling(&self, member: &Member, hostile_leader_count: u32) -> bool {
        self.tactic == Tactic::Intermittent
            && !member.has_short_interval
            && hostile_leader_count >= member.get_parameter(Parameter::StallLeaderCount)
    }

    fn send_to_audience(&self, member: &mut Member, time: Duration, message: Message) {
        let audience = self.withholding.exclude_muted(member.coalition.everyone);
        member.send_at(time, audience, message);
    }

    fn hold_proposal(&mut self, member: &mut Member, rank: u8, proposal: Arc<Proposal>) {
        if member.is_guarded {
            let recipients = member.draw_minimal_quorum(member.view);
            let recipients = self.withholding.exclude_muted(recipients);
            member.send(recipients, Message::Propose { rank, proposal });
        } else if self.is_stalling(member, member.hostile_leader_count) {
            member.count_action("silent-leader");
        } else {
            let wait = match self.tactic {
                Tactic::Intermittent if member.has_short_interval => Duration::ZERO,
                Tactic::Sustained => self.get_wait(member, member.deadlines.view_timeout, 3),
                Tactic::Intermittent => {
                    self.get_wait(member, member.get_parameter(Parameter::UnnoticedDelay), 1)
                }
            };
            let time = member.now.monotonic + wait;
            self.held_proposal = Some((time, Arc::unwrap_or_clone(proposal)));
        }
    }

    /// Returns when to release the notarization, which reveals the next leader to the coordinator.
    fn plan_release(&mut self, member: &Member, notarization: &Certificate) -> Duration {
        let now = member.now.monotonic;
        let is_next_hostile = member.is_colluder_elected(notarization) == Some(true);
        if is_next_hostile && self.is_stalling(member, member.hostile_leader_count + 1) {
            self.finalization_at = None;
            return now + self.get_wait(member, member.deadlines.view_timeout, 1);
        }
        self.finalization_at = Some(match self.tactic {
            Tactic::Sustained => now + self.get_wait(member, member.deadlines.finalization_wait, 2),
            _ => now,
        });
        now
    }

    fn release_certificate(&mut self, member: &mut Member, certificate: Certificate) {
        let time = match certificate.subject {
            subject if subject.get_view() != Some(self.proposed_view) => None,
            Subject::Notarize { .. } => Some(self.plan_release(member, &certificate)),
            Subject::Finalize { .. } => self.finalization_at,
            _ => None,
        };
        if let Some(time) = time {
            member.count_action("deadline-certificate");
            self.send_to_audience(member, time, Message::Certificate(Arc::new(certificate)));
        }
    }
}

impl Attack for CensorDeadline {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        match message {
            Message::Vote(_) => {
                if let Some(certificate) = self.combiner.mirror_vote(member, from, message) {
                    self.release_certificate(member, certificate);
                }
            }
            Message::Propose { proposal, .. } if member.is_colluder(from) => {
                self.proposed_view = proposal.view;
            }
            _ => {}
        }
        self.delay.observe_message(member, message);
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.withholding.mute_validators(member);
        match message {
            Message::Propose { rank, proposal } => self.hold_proposal(member, rank, proposal),
            _ => self.withholding.filter_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if !matches!(event, Event::EnteredView { .. }) {
            return;
        }
        self.held_proposal = None;
        self.withholding.mute_validators(member);
        let honest = self.withholding.get_audience(member);
        DelayObserver::send_probe(member, honest);
    }

    fn get_deadline(&self) -> Duration {
        (self.held_proposal.as_ref()).map_or(Duration::MAX, |(time, _)| *time)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        let Some((_, mut proposal)) = self.held_proposal.take() else {
            return;
        };
        // An omitted batch would make its block late.
        if self.tactic == Tactic::Sustained {
            proposal.cut = member.tips.build_overdue_cut(member);
        }
        member.count_action("deadline-proposal");
        self.proposed_view = proposal.view;
        let (now, proposal) = (member.now.monotonic, Arc::new(proposal));
        self.send_to_audience(member, now, Message::Propose { rank: 0, proposal });
    }
}
