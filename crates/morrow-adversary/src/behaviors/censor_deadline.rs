//! `censor-deadline`: hostile leaders finalize stale blocks, and send the proposal, the notarization
//! and the finalization each at the last moment at which the block is not late.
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
use crate::observers::{DelayObserver, TimeoutObserver};
use crate::withholding::Withholding;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    /// Every view uses every deadline.
    Sustained,
    /// Views stay unnoticed until the election gives several hostile leaders in a row, who stall.
    Intermittent,
}

pub(super) struct CensorDeadline {
    tactic: Tactic,
    withholding: Withholding,
    combiner: Combiner,
    timeout: TimeoutObserver,
    delay: DelayObserver,
    /// The latest view with an honest leader.
    honest_view: View,
    /// Whether that view had a quorum of `Ready`. The members then wait for the strict timings to end.
    is_strict: bool,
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
            timeout: TimeoutObserver::default(),
            delay: DelayObserver::default(),
            honest_view: View(0),
            is_strict: false,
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
            && !self.is_strict
            && hostile_leader_count >= member.get_parameter(Parameter::StallLeaderCount)
    }

    fn send_to_audience(&self, member: &mut Member, time: Duration, message: Message) {
        let audience = self.withholding.exclude_muted(member.coalition.everyone);
        member.send_at(time, audience, message);
    }

    fn hold_proposal(&mut self, member: &mut Member, rank: u8, proposal: Arc<Proposal>) {
        if member.is_guarded {
            // Those who endorse it wait for the rank's longer timeout.
            let recipients = member.draw_minimal_quorum(member.view);
            let recipients = self.withholding.exclude_muted(recipients);
            member.send(recipients, Message::Propose { rank, proposal });
        } else if self.is_stalling(member, member.hostile_leader_count) {
            member.count_action("silent-leader");
        } else {
            let wait = match self.tactic {
                _ if self.is_strict => Duration::ZERO,
                Tactic::Sustained => self.get_wait(member, member.deadlines.late_block, 3),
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
            let elapsed = member.get_parameter(Parameter::UnnoticedDelay);
            let limit = member.deadlines.late_block.saturating_sub(elapsed);
            return now + self.get_wait(member, limit, 3);
        }
        self.finalization_at = Some(match self.tactic {
            Tactic::Sustained if !self.is_strict => {
                now + self.get_wait(member, member.deadlines.finalization_wait, 2)
            }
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
    fn takes_submissions(&self) -> bool {
        false
    }

    fn intercept_receive(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        match message {
            Message::Vote(vote) => {
                if let Some(certificate) = self.combiner.mirror_vote(member, from, vote) {
                    self.release_certificate(member, certificate);
                }
            }
            Message::Propose { proposal, .. } if member.is_colluder(from) => {
                self.proposed_view = proposal.view;
            }
            _ => {}
        }
        self.timeout.observe_message(member, from, message);
        self.delay.observe_message(member, message);
        Withholding::is_passed(member, from, message)
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.withholding.mute_validators(member);
        match message {
            Message::Propose { rank, proposal } => self.hold_proposal(member, rank, proposal),
            _ => self.withholding.filter_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        let Event::EnteredView { view, leader, .. } = *event else {
            return;
        };
        if self.honest_view.plus(1) == view {
            self.is_strict = self.timeout.get_start(self.honest_view).is_some();
        }
        if !member.is_colluder(leader) {
            self.honest_view = view;
        }
        self.timeout.update_start(member);
        self.held_proposal = None;
        self.withholding.mute_validators(member);
        let honest = self.withholding.exclude_muted(member.coalition.honest);
        DelayObserver::send_probe(member, honest);
    }

    fn get_deadline(&self) -> Duration {
        (self.held_proposal.as_ref()).map_or(Duration::MAX, |(time, _)| *time)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        let Some((_, mut proposal)) = self.held_proposal.take() else {
            return;
        };
        proposal.cut = member.tips.build_overdue_cut(member);
        // A timestamp at the start of an interval moves the next pace time later too.
        let parameters = member.network.parameters;
        let latest_ms = member.now.unix_ms + parameters.clock_skew_ms * 9 / 10;
        proposal.timestamp_ms = latest_ms - latest_ms % parameters.block_interval_ms;
        member.count_action("deadline-proposal");
        self.proposed_view = proposal.view;
        let (now, proposal) = (member.now.monotonic, Arc::new(proposal));
        self.send_to_audience(member, now, Message::Propose { rank: 0, proposal });
    }
}
