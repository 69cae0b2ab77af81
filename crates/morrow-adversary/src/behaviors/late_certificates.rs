//! `deadline-cut`, `stale-candidate` and `withhold-finalization`: a hostile proposer sends an old cut
//! to a minimal quorum, so that only the coordinator can form its certificates. The coordinator
//! releases the notarization just before the view timeout, and the tactic decides on the others.
//!
//! A muted validator votes nullify at once, so the honest finalize votes alone are no quorum.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::{Event, GUARD_AGE};
use morrow_types::{
    BatchId, Certificate, Message, Subject, TransferList, ValidatorIndex, ValidatorSet, View,
    get_first_index,
};

use super::Attack;
use crate::Parameter;
use crate::combiner::Combiner;
use crate::lane::{HostileLane, insert_tip};
use crate::member::Member;
use crate::observers::{DelayObserver, TimeoutObserver};
use crate::withholding::Withholding;

/// A second batch makes the fetch of ancestors necessary.
const HIDDEN_CHAIN_LENGTH: usize = 2;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Tactic {
    /// Orders only the overdue batches, and releases the finalization at its deadline.
    #[default]
    DeadlineCut,
    /// `DeadlineCut`, and the cut has a new batch of each hostile lane that only its voters hold. The
    /// other validators must fetch the proposal, and then those batches, before a receipt can exist.
    HideBlocks,
    /// Proposes in guarded views only. It releases the candidate at the rank timeout. It is then
    /// neither confirmed nor closed, so the first honest member must propose that block again.
    StaleCandidate,
    /// Releases an old finalization when an honest committee member proposes. That ends the guard
    /// and gives the hostile leader a new timeout, and the next view is guarded again.
    WithholdFinalization,
}

#[derive(Default)]
pub(super) struct LateCertificates {
    tactic: Tactic,
    withholding: Withholding,
    combiner: Combiner,
    timeout: TimeoutObserver,
    delay: DelayObserver,
    /// By view and rank, when a hostile member proposed a new block.
    proposal_times: BTreeMap<(View, u8), Duration>,
    /// The current view's notarization, until the start of its timeout is known.
    notarization: Option<Certificate>,
    /// The latest view whose notarization was scheduled, and the start of its timeout.
    notarized: (View, Duration),
    /// The withheld finalizations that can still end a guard.
    finalizations: BTreeMap<View, Certificate>,
    propose_at: Option<Duration>,
    lane: HostileLane,
    /// The tips that the members have made for this member's proposal.
    hidden_tips: Vec<BatchId>,
}

impl LateCertificates {
    pub fn new(tactic: Tactic) -> Self {
        Self {
            tactic,
            ..Self::default()
        }
    }

    /// Returns how long a message waits if it must arrive at `percent` of `timeout`.
    fn get_wait(&self, member: &Member, timeout: u32, percent: Parameter) -> Duration {
        let arrival = member.get_delay(timeout) * member.get_parameter(percent) / 100;
        arrival.saturating_sub(self.delay.get_delay())
    }

    fn release_certificate(&self, member: &mut Member, time: Duration, certificate: Certificate) {
        let audience = self.withholding.get_audience(member);
        member.send_at(time, audience, Message::Certificate(Arc::new(certificate)));
    }

    fn receive_certificate(&mut self, member: &mut Member, certificate: Certificate) {
        match (certificate.subject, self.tactic) {
            (Subject::Notarize { view, .. }, _)
                if view == member.view && member.is_colluder(member.leader) =>
            {
                self.notarization = Some(certificate);
            }
            (Subject::Finalize { view, .. }, Tactic::DeadlineCut | Tactic::HideBlocks)
                if view == self.notarized.0 =>
            {
                let wait = self.get_wait(
                    member,
                    member.deadlines.finalization,
                    Parameter::FinalizationTimePercent,
                );
                member.count_action("finalization-at-deadline");
                self.release_certificate(member, self.notarized.1 + wait, certificate);
            }
            (Subject::Finalize { view, .. }, Tactic::WithholdFinalization) => {
                self.finalizations.insert(view, certificate);
            }
            (Subject::Endorse { view, rank, .. }, Tactic::StaleCandidate) => {
                if let Some(&proposed_at) = self.proposal_times.get(&(view, rank)) {
                    let timeout = member.deadlines.rank_timeout;
                    let wait = self.get_wait(member, timeout, Parameter::CandidateTimePercent);
                    member.count_action("stale-candidate");
                    self.release_certificate(member, proposed_at + wait, certificate);
                }
            }
            _ => {}
        }
    }

    fn send_hidden_chain(&mut self, member: &mut Member) {
        let chain = self
            .lane
            .create_chain(member, vec![TransferList::default(); HIDDEN_CHAIN_LENGTH]);
        member.count_action("hidden-chain");
        for batch in chain {
            let voters = self.withholding.draw_voters(member, member.view);
            member.send(voters, Message::Batch(batch));
        }
    }

    fn schedule_notarization(&mut self, member: &mut Member) {
        if let Some(started_at) = self.timeout.get_start(member.view)
            && let Some(notarization) = self.notarization.take()
        {
            let wait = self.get_wait(
                member,
                member.deadlines.view_timeout,
                Parameter::NotarizationTimePercent,
            );
            self.notarized = (member.view, started_at);
            member.count_action("notarization-at-timeout");
            self.release_certificate(member, started_at + wait, notarization);
        }
    }

    fn observe_proposal(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        view: View,
        rank: u8,
    ) {
        if member.is_colluder(from) {
            if view.0.abs_diff(member.view.0) <= 1 {
                self.proposal_times
                    .insert((view, rank), member.now.monotonic);
            }
        } else if view == member.view
            && member.is_colluder(member.leader)
            && let Some((_, finalization)) = self.finalizations.pop_first()
        {
            let time = member.now.monotonic + member.get_duration(Parameter::GuardReleaseDelay);
            let time = time.saturating_sub(self.delay.get_delay() * 2);
            self.timeout.set_start(view, time.max(member.now.monotonic));
            member.count_action("guard-ending-finalization");
            self.release_certificate(member, time, finalization);
        }
    }
}

impl Attack for LateCertificates {
    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        self.timeout.observe_message(member, from, message);
        self.delay.observe_message(member, message);
        if let Message::Propose { rank, proposal } = message {
            self.observe_proposal(member, from, proposal.view, *rank);
        } else if let Message::Batch(batch) = message
            && self.tactic == Tactic::HideBlocks
            && member.is_colluder(from)
        {
            self.hidden_tips.push(batch.id);
        } else if let Some(certificate) = self.combiner.mirror_vote(member, from, message) {
            self.receive_certificate(member, certificate);
        }
        self.schedule_notarization(member);
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, mut message: Message) {
        self.withholding.mute_validators(member);
        match &mut message {
            Message::Propose { .. }
                if self.tactic == Tactic::StaleCandidate && !member.is_guarded =>
            {
                return member.count_action("silent-leader");
            }
            Message::Propose { rank, proposal } => {
                Arc::make_mut(proposal).cut = member.tips.build_overdue_cut(member);
                for tip in self.hidden_tips.drain(..) {
                    insert_tip(proposal, tip);
                }
                self.observe_proposal(member, member.index, proposal.view, *rank);
            }
            Message::Repropose { .. } => {}
            _ => return self.withholding.filter_send(member, to, message),
        }
        member.count_action("proposal-to-minimal-quorum");
        member.send(self.withholding.draw_voters(member, member.view), message);
    }

    fn is_withholding(&self) -> bool {
        true
    }

    fn get_deadline(&self) -> Duration {
        self.propose_at.unwrap_or(Duration::MAX)
    }

    fn handle_deadline(&mut self, member: &mut Member) {
        self.propose_at = None;
        member.force_proposal();
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if let Event::EnteredView { view, leader, .. } = *event {
            let is_proposing = leader == member.index && self.tactic != Tactic::StaleCandidate;
            self.propose_at =
                is_proposing.then(|| member.get_time_before_tick(Parameter::StaleProposalLead));
            self.notarization = None;
            self.proposal_times.retain(|(other, _), _| *other >= view);
            self.finalizations
                .retain(|other, _| other.plus(GUARD_AGE) > view);
            self.timeout.update_start(member);
            self.withholding.mute_validators(member);
            self.hidden_tips
                .retain(|tip| tip.index >= get_first_index(view));
            if self.tactic == Tactic::HideBlocks && member.is_colluder(leader) {
                self.send_hidden_chain(member);
            }
            if member.index == member.coalition.coordinator {
                DelayObserver::send_probe(member, self.withholding.get_audience(member));
            }
        }
    }
}
