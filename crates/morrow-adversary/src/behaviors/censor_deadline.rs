//! `censor-deadline`: hostile leaders finalize stale blocks, and send the proposal, the notarization
//! and the finalization each at the last moment that does not turn on the strict timings.
//!
//! One honest validator never hears from the coalition. It votes nullify as soon as a member leads,
//! so only the coalition can form that view's certificates.

use std::sync::Arc;
use std::time::Duration;

use morrow_core::{Event, elect_committee};
use morrow_types::{
    Certificate, DurableBlock, Message, Proposal, Subject, ValidatorIndex, ValidatorSet, View,
};

use super::Strategy;
use crate::combiner::Combiner;
use crate::member::Member;
use crate::observers::{DelayObserver, TimeoutObserver, TipObserver};
use crate::withholding::Withholding;

/// A view that ends this long after the pace time, in percent of Δ, is late.
const LATE_BLOCK_DELAY: u32 = 300;
/// What each step leaves for signature checks and jitter, in percent of Δ.
const STEP_MARGIN: u32 = 8;

pub(super) struct CensorDeadline {
    /// From this many consecutive hostile leaders, their views fail although that is noticed.
    stall_leader_count: u32,
    withholding: Withholding,
    combiner: Combiner,
    timeout: TimeoutObserver,
    tips: TipObserver,
    delay: DelayObserver,
    /// The number of consecutive hostile leaders, up to the current view.
    hostile_leader_count: u32,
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
    pub fn new(stall_leader_count: u32) -> Self {
        Self {
            stall_leader_count,
            withholding: Withholding::default(),
            combiner: Combiner::default(),
            timeout: TimeoutObserver::default(),
            tips: TipObserver::default(),
            delay: DelayObserver::default(),
            hostile_leader_count: 0,
            honest_view: View(0),
            is_strict: false,
            proposed_view: View(0),
            finalization_at: None,
            held_proposal: None,
        }
    }

    /// Returns when to send a message so that `step_count` message delays end within `limit`.
    fn get_send_time(&self, member: &Member, limit: u32, step_count: u32) -> Duration {
        let step = self.delay.get_delay() + member.get_delay(STEP_MARGIN);
        let wait = member.get_delay(limit).saturating_sub(step * step_count);
        member.now.monotonic + if self.is_strict { Duration::ZERO } else { wait }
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
        } else if self.hostile_leader_count >= self.stall_leader_count && !self.is_strict {
            member.count_action("silent-leader");
        } else {
            let time = self.get_send_time(member, LATE_BLOCK_DELAY, 3);
            self.held_proposal = Some((time, Arc::unwrap_or_clone(proposal)));
        }
    }

    fn release_certificate(&mut self, member: &mut Member, certificate: Certificate) {
        let time = match certificate.subject {
            Subject::Notarize { view, .. } if view == self.proposed_view => {
                let count = member.network.validator_count;
                let is_stalled = !self.is_strict
                    && self.hostile_leader_count + 1 >= self.stall_leader_count
                    && (certificate.signature.seed).is_some_and(|seed| {
                        member.is_colluder(elect_committee(&seed, count, 1)[0])
                    });
                let time = self.get_send_time(member, member.timing.finalization_wait, 2);
                self.finalization_at = (!is_stalled).then_some(time);
                Some(member.now.monotonic)
            }
            Subject::Finalize { view, .. } if view == self.proposed_view => {
                member.count_action("deadline-finalization");
                self.finalization_at
            }
            _ => None,
        };
        if let Some(time) = time {
            self.send_to_audience(member, time, Message::Certificate(Arc::new(certificate)));
        }
    }
}

impl Strategy for CensorDeadline {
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
        self.tips.observe_message(member, from, message);
        self.timeout.observe_message(member, from, message);
        self.delay.observe_message(member, message);
        Withholding::is_passed(member, from, message)
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.withholding.mute_one_validator(member);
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
        if member.is_colluder(leader) {
            self.hostile_leader_count += 1;
        } else {
            (self.hostile_leader_count, self.honest_view) = (0, view);
        }
        self.timeout.update_start(member);
        self.held_proposal = None;
        self.withholding.mute_one_validator(member);
        let honest = self.withholding.exclude_muted(member.coalition.honest);
        DelayObserver::send_probe(member, honest);
    }

    fn observe_block(&mut self, _: &mut Member, block: &DurableBlock) {
        self.tips.remove_ordered(&block.lane_indexes);
    }

    fn get_deadline(&self) -> Duration {
        (self.held_proposal.as_ref()).map_or(Duration::MAX, |(time, _)| *time)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        let Some((_, mut proposal)) = self.held_proposal.take() else {
            return;
        };
        proposal.cut = self.tips.build_overdue_cut(member);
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
