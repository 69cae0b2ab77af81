//! The coordinator's attack on the deadlines of a guarded view.
//!
//! 1. Every validator but one, the victim, gets the certificate that opens a rank as early as the
//!    coalition can form it. The victim enters up to Δ later.
//! 2. The victim alone gets a hostile member's candidate, at any multiple of Δ until it would close
//!    the rank. It alone gets the coalition's confirmations, and so may be the only one to vote.
//! 3. The others get the rank's closure, if one forms, or a proposal that ignores the candidate. They
//!    would then vote for another block.
//!
//! A withheld finalization is released in the middle of an honest leader's view, which ends the
//! guard or moves the pace while timers are running.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_core::{Event, GUARD_AGE};
use morrow_types::{Certificate, Message, Subject, ValidatorIndex, ValidatorSet, View};

use crate::Parameter;
use crate::member::Member;

/// Beyond this age the five-view bound is broken, and a late finalization would hide that.
const MAX_RELEASE_AGE: u64 = 5;

/// A view and a rank.
type Rank = (View, u8);

#[derive(Default)]
pub(super) struct GuardAttack {
    edge_percent: u8,
    pub muted: ValidatorSet,
    finalized_view: View,
    finalization: Option<Arc<Certificate>>,
    ranks: BTreeMap<Rank, RankState>,
    /// The victim of the latest view that needed one.
    victim: Option<(View, ValidatorIndex)>,
}

#[derive(Default)]
struct RankState {
    is_hostile: bool,
    victim_entered_at: Option<Duration>,
    candidate: Option<Arc<Certificate>>,
}

impl GuardAttack {
    pub fn new(edge_percent: u8) -> Self {
        Self {
            edge_percent,
            ..Self::default()
        }
    }

    /// Returns the victim if `view` is guarded and gets this attack.
    fn draw_victim(&mut self, member: &Member, view: View) -> Option<ValidatorIndex> {
        if view < self.finalized_view.plus(GUARD_AGE) {
            return None;
        }
        if self.victim.is_none_or(|(other, _)| other != view) {
            let mut random = member.create_shared_random("victim", view.0);
            let honest: Vec<_> = member
                .coalition
                .honest
                .subtract(self.muted)
                .iter()
                .collect();
            let victim = random
                .choice(honest)
                .filter(|_| random.u8(..100) < self.edge_percent);
            self.victim = victim.map(|victim| (view, victim));
        }
        self.victim.map(|(_, victim)| victim)
    }

    /// Takes a certificate that only the coalition holds.
    pub fn receive_certificate(
        &mut self,
        member: &mut Member,
        audience: ValidatorSet,
        certificate: Arc<Certificate>,
    ) {
        if matches!(certificate.subject, Subject::Finalize { .. }) {
            self.finalization = Some(certificate);
            return;
        }
        let Some(victim) = get_opened_rank(&certificate.subject)
            .and_then(|(view, _)| self.draw_victim(member, view))
        else {
            return;
        };
        match certificate.subject {
            Subject::Endorse { view, rank, .. }
                if let Some(state) = self
                    .ranks
                    .get_mut(&(view, rank))
                    .filter(|state| state.is_hostile) =>
            {
                state.candidate = Some(certificate);
                self.release_candidate(member, (view, rank), victim);
            }
            // The victim proposes late, and an early candidate would make up for that.
            Subject::Endorse { rank, .. } if member.get_proposer(rank) == victim => {}
            // It would finalize a view that can still fail.
            Subject::Notarize { .. } => {}
            _ => {
                member.count_action("skewed-entry");
                let others = audience.subtract(ValidatorSet::from_iter([victim]));
                member.send(others, Message::Certificate(certificate));
            }
        }
    }

    pub fn observe_message(
        &mut self,
        member: &mut Member,
        from: ValidatorIndex,
        message: &Message,
    ) {
        match message {
            Message::Propose { rank, proposal } if member.is_colluder(from) => {
                self.mark_hostile((proposal.view, *rank));
            }
            Message::CandidateHeld { view, rank }
                if self
                    .ranks
                    .get(&(*view, *rank))
                    .is_some_and(|state| state.is_hostile)
                    && self.draw_victim(member, *view) == Some(from) =>
            {
                member.send_to(from, message.clone());
            }
            // A validator forwards a certificate at the moment that it applies it.
            Message::Certificate(certificate) if member.index == member.coalition.coordinator => {
                if let Some(rank) = get_opened_rank(&certificate.subject)
                    && rank.0.0.abs_diff(member.view.0) <= 1
                    && self.draw_victim(member, rank.0) == Some(from)
                {
                    let state = self.ranks.entry(rank).or_default();
                    state.victim_entered_at.get_or_insert(member.now.monotonic);
                    self.release_candidate(member, rank, from);
                }
            }
            _ => {}
        }
    }

    pub fn mark_hostile(&mut self, rank: Rank) {
        self.ranks.entry(rank).or_default().is_hostile = true;
    }

    fn release_candidate(&mut self, member: &mut Member, rank: Rank, victim: ValidatorIndex) {
        let state = self.ranks.entry(rank).or_default();
        if let Some(entered_at) = state.victim_entered_at
            && let Some(candidate) = state.candidate.take()
        {
            let window = member.deadlines.rank_timeout * member.random.u32(0..=3) / 3;
            let margin = member.random.u32(3..8);
            let time = entered_at + member.get_delay(window.saturating_sub(margin));
            member.count_action("candidate-at-deadline");
            member.send_at(
                time,
                ValidatorSet::from_iter([victim]),
                Message::Certificate(candidate),
            );
        }
    }

    pub fn observe_event(&mut self, member: &mut Member, event: &Event) {
        match *event {
            Event::Certified(ref certificate) => {
                if let Subject::Finalize { view, .. } = certificate.subject {
                    self.finalized_view = self.finalized_view.max(view);
                }
            }
            Event::EnteredView { view, leader, .. } => {
                self.ranks
                    .retain(|rank, _| (view..=view.plus(1)).contains(&rank.0));
                if !member.is_colluder(leader) && view <= self.finalized_view.plus(MAX_RELEASE_AGE)
                {
                    self.release_finalization(member);
                }
            }
            _ => {}
        }
    }

    fn release_finalization(&mut self, member: &mut Member) {
        let is_withheld = |certificate: &Arc<Certificate>| {
            certificate.subject.get_view() > Some(self.finalized_view)
        };
        if let Some(finalization) = self.finalization.take().filter(is_withheld) {
            let max_delay = member.get_parameter(Parameter::LateFinalizationDelay);
            let delay = member.random.u32(..max_delay);
            let time = member.now.monotonic + member.get_delay(delay);
            let count = member.random.usize(1..=member.coalition.honest.len());
            let recipients = member
                .draw_honest(member.view.0, count)
                .subtract(self.muted);
            member.count_action("late-finalization");
            member.send_at(time, recipients, Message::Certificate(finalization));
        }
    }
}

fn get_opened_rank(subject: &Subject) -> Option<Rank> {
    match *subject {
        Subject::Endorse { view, rank, .. } | Subject::Close { view, rank } => {
            Some((view, rank.saturating_add(1)))
        }
        _ => subject.get_view().map(|view| (view.plus(1), 0)),
    }
}
