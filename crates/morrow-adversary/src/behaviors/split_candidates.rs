//! `split-candidates`: a validator that returns from an outage gets a candidate that the rest have closed.
//!
//! While an honest validator is absent, only the coalition can complete a certificate. It nullifies
//! views until one is guarded, keeps the candidate of rank 0 and releases its closure. The present
//! validators vote for the block of a later rank, and the absent one gets the kept candidate when it
//! returns. If it voted for that one without a quorum of confirmations, neither block could be notarized.

use std::sync::Arc;

use morrow_core::Event;
use morrow_types::{Certificate, Message, Subject, ValidatorIndex, ValidatorSet};

use super::Attack;
use crate::Parameter;
use crate::combiner::Combiner;
use crate::member::Member;
use crate::withholding::Withholding;

/// The time in which a restarted validator collects the answers that let it vote, in percent of Δ.
const RESTART_TIME: u32 = 110;

#[derive(Default)]
pub(super) struct SplitCandidates {
    withholding: Withholding,
    combiner: Combiner,
    view: ViewState,
    /// The number of consecutive guarded views, up to the current one.
    guarded_view_count: u32,
}

/// What the coordinator knows about the current view.
#[derive(Default)]
struct ViewState {
    first_candidate: Option<Message>,
    /// The honest validators that have voted notarize, or were sent `first_candidate`.
    voters: ValidatorSet,
}

impl SplitCandidates {
    fn receive_certificate(&mut self, member: &mut Member, certificate: Certificate) {
        let subject = certificate.subject;
        let message = Message::Certificate(Arc::new(certificate));
        match subject {
            Subject::Endorse { rank: 0, .. } => self.view.first_candidate = Some(message),
            // Once the present validators have voted, the remaining ranks are saved for later.
            Subject::Nullify { .. } | Subject::Endorse { .. } | Subject::Close { .. }
                if !member.is_guarded || self.view.voters.is_empty() =>
            {
                member.send(member.coalition.honest, message)
            }
            _ => {}
        }
    }

    fn send_first_candidate(&mut self, member: &mut Member, to: ValidatorIndex, delay: u32) {
        let voter_count = self.view.voters.len() + member.coalition.members.len();
        if voter_count >= member.network.quorum
            && let Some(candidate) = &self.view.first_candidate
            && self.view.voters.insert(to)
        {
            let time = member.now.monotonic + member.get_delay(delay);
            member.count_action("closed-candidate");
            member.send_at(time, ValidatorSet::from_iter([to]), candidate.clone());
        }
    }
}

impl Attack for SplitCandidates {
    fn is_withholding(&self) -> bool {
        true
    }

    fn observe_message(&mut self, member: &mut Member, from: ValidatorIndex, message: &Message) {
        match message {
            Message::Vote(vote) => {
                if matches!(vote.subject, Subject::Notarize { view, .. } if view == member.view)
                    && !member.is_colluder(from)
                {
                    self.view.voters.insert(from);
                }
                if let Some(certificate) = self.combiner.mirror_vote(member, from, message) {
                    self.receive_certificate(member, certificate);
                }
            }
            _ if member.is_colluder(from) => {}
            Message::CandidateHeld { .. } => member.send_to(from, message.clone()),
            Message::RestartQuery { .. } => self.send_first_candidate(member, from, RESTART_TIME),
            _ => self.send_first_candidate(member, from, 0),
        }
    }

    fn intercept_send(&mut self, member: &mut Member, to: ValidatorSet, message: Message) {
        match message {
            Message::Repropose { .. } => {
                member.send(member.draw_minimal_quorum(member.view), message)
            }
            _ => self.withholding.intercept_send(member, to, message),
        }
    }

    fn observe_event(&mut self, member: &mut Member, event: &Event) {
        if let Event::EnteredView { view, .. } = *event {
            self.view = ViewState::default();
            // A timeout starts only on a quorum of `Ready`.
            member.broadcast(Message::Ready(view));
            self.guarded_view_count = (self.guarded_view_count + 1) * u32::from(member.is_guarded);
            if (1..=member.get_parameter(Parameter::AbandonedGuardCount))
                .contains(&self.guarded_view_count)
            {
                member.broadcast(Message::Vote(member.sign_vote(Subject::Nullify { view })));
            }
        }
    }
}
