//! `split-vote`: every view with a hostile leader fails, as slowly as possible, and every guarded
//! view is attacked at its deadlines.
//!
//! One honest validator never hears from the coalition. It votes nullify as soon as a member leads,
//! so such a view can be notarized, and yet only the coalition can form its finalization.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::Event;
use morrow_types::{Certificate, Message, Proposal, Subject, ValidatorIndex, ValidatorSet, View};

use super::Attack;
use super::split_guard::GuardAttack;
use crate::Parameter;
use crate::combiner::Combiner;
use crate::member::Member;
use crate::observers::TimeoutObserver;
use crate::withholding::Withholding;

/// What a hostile leader does in an ordinary view.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Tactic {
    /// Proposes nothing.
    Silent,
    /// Releases the notarization at the last moment at which validators await its finalization.
    Unfinalized,
    /// Proposes to everyone just before the timeout.
    Boundary,
    /// Gives half of the validators the notarization, and the others the nullification.
    TwoCertificates,
}

impl Tactic {
    pub const ALL: &[Self] = &[
        Self::Silent,
        Self::Unfinalized,
        Self::Boundary,
        Self::TwoCertificates,
    ];
}

/// What the coalition holds back in the current view.
#[derive(Default)]
struct Held {
    proposal: Option<Message>,
    proposed_at: Duration,
    notarization: Option<Arc<Certificate>>,
    has_honest_nullify: bool,
}

pub(super) struct SplitVote {
    tactics: &'static [Tactic],
    guard_attack: GuardAttack,
    withholding: Withholding,
    combiner: Combiner,
    timeout: TimeoutObserver,
    /// By view, for the views next to the current one.
    held: BTreeMap<View, Held>,
    /// The latest hostile proposal, whose parent is valid for the whole of its view.
    proposal: Option<Arc<Proposal>>,
}

impl SplitVote {
    /// `edge_percent` of the guarded views get the deadline attack. The others are only stalled.
    pub fn new(tactics: &'static [Tactic], edge_percent: u8) -> Self {
        Self {
            tactics,
            guard_attack: GuardAttack::new(edge_percent),
            withholding: Withholding::default(),
            combiner: Combiner::default(),
            timeout: TimeoutObserver::default(),
            held: BTreeMap::new(),
            proposal: None,
        }
    }

    fn draw_tactic(&self, member: &Member, view: View) -> Tactic {
        member.draw_shared("split-vote", view.0, self.tactics)
    }

    fn send_proposal(&mut self, member: &mut Member, rank: u8, proposal: Arc<Proposal>) {
        let view = proposal.view;
        self.proposal = Some(proposal.clone());
        self.guard_attack.mark_hostile((view, rank));
        let message = Message::Propose { rank, proposal };
        self.held.entry(view).or_default().proposed_at = member.now.monotonic;
        match self.draw_tactic(member, view) {
            Tactic::Silent if !member.is_guarded => member.count_action("silent-leader"),
            Tactic::Boundary if !member.is_guarded => {
                self.held.entry(view).or_default().proposal = Some(message);
                self.release_due(member);
            }
            _ => {
                member.count_action("proposal-to-minimal-quorum");
                member.send(self.withholding.draw_voters(member, view), message);
            }
        }
    }

    fn receive_certificate(&mut self, member: &mut Member, certificate: Certificate) {
        let (subject, certificate) = (certificate.subject, Arc::new(certificate));
        let is_hostile_view = subject.get_view() == Some(member.view)
            && member.is_colluder(member.leader)
            && !member.is_guarded;
        let audience = self.withholding.exclude_muted(member.coalition.everyone);
        let held = self.held.entry(member.view).or_default();
        match subject {
            Subject::Notarize { .. } if is_hostile_view => held.notarization = Some(certificate),
            Subject::Nullify { view } if is_hostile_view && held.notarization.is_some() => {
                let half = member.draw_honest(view.0, member.coalition.honest.len() / 2);
                let half = self.withholding.exclude_muted(half);
                if let Some(notarization) =
                    held.notarization.take().filter(|_| held.has_honest_nullify)
                {
                    member.count_action("two-certificates");
                    member.send(half, Message::Certificate(notarization));
                    member.send(audience.subtract(half), Message::Certificate(certificate));
                }
            }
            _ => self
                .guard_attack
                .receive_certificate(member, audience, certificate),
        }
    }

    /// Schedules what was waiting for the start of the timeout.
    fn release_due(&mut self, member: &mut Member) {
        let view = member.view;
        let Some(started_at) = self.timeout.get_start(view) else {
            return;
        };
        let Some(held) = self
            .held
            .get_mut(&view)
            .filter(|held| held.has_honest_nullify)
        else {
            return;
        };
        if held.proposal.is_none() && held.notarization.is_none() {
            return;
        }
        let audience = self.withholding.exclude_muted(member.coalition.everyone);
        let timeout_at = started_at + member.get_delay(member.deadlines.view_timeout);
        if let Some(message) = held.proposal.take() {
            let max_lead = member.get_parameter(Parameter::BoundaryProposalLead);
            let lead = member.random.u32(..max_lead);
            let lead = member.get_delay(lead);
            member.count_action("proposal-at-timeout");
            member.send_at(timeout_at.saturating_sub(lead), audience, message);
        }
        if member.draw_shared("split-vote", view.0, self.tactics) == Tactic::Unfinalized
            && let Some(notarization) = held.notarization.take()
        {
            let time =
                timeout_at.min(held.proposed_at + member.get_duration(Parameter::UnfinalizedDelay));
            member.count_action("unfinalized-block");
            member.send_at(time, audience, Message::Certificate(notarization));
        }
    }
}

impl Attack for SplitVote {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        match message {
            Message::Vote(vote) => {
                if let Subject::Nullify { view } = vote.subject
                    && view.0.abs_diff(member.view.0) <= 1
                    && !member.is_colluder(from)
                {
                    self.held.entry(view).or_default().has_honest_nullify = true;
                }
                if let Some(certificate) = self.combiner.mirror_vote(member, from, message) {
                    self.receive_certificate(member, certificate);
                }
            }
            Message::Propose { proposal, .. } if member.is_colluder(from) => {
                self.held.entry(proposal.view).or_default().proposed_at = member.now.monotonic;
                self.proposal = Some(proposal.clone());
            }
            _ => {}
        }
        self.timeout.observe_message(member, from, message);
        self.guard_attack.observe_message(member, from, message);
        self.release_due(member);
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        self.withholding.mute_validators(member);
        self.guard_attack.muted = self.withholding.muted;
        match message {
            Message::Propose { rank, proposal } => self.send_proposal(member, rank, proposal),
            // A new block in place of the earlier candidate, for which some validator has voted.
            Message::Repropose { view, rank, .. } => {
                if let Some(mut proposal) = self.proposal.take_if(|other| other.view == view) {
                    Arc::make_mut(&mut proposal).timestamp_ms += 1;
                    member.count_action("unjustified-proposal");
                    self.send_proposal(member, rank, proposal);
                }
            }
            _ => self.withholding.filter_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if let Event::EnteredView { view, .. } = event {
            self.held
                .retain(|other, _| (*view..=view.plus(1)).contains(other));
            self.timeout.update_start(member);
        }
        self.guard_attack.observe_event(member, event);
    }
}
