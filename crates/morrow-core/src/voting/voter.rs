//! The one gate through which consensus votes are cast, resends included.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_crypto::Signer;
use morrow_types::{LogRecord, Message, Subject, View, Vote};

use super::phase::{VoteState, VotingPhase};
use crate::io::Context;

pub(crate) struct Voter {
    signer: Arc<dyn Signer>,
    /// Every vote of this and earlier runs, from the prune floor on.
    votes: BTreeMap<View, Vec<Vote>>,
    pub(super) state: VoteState,
}

impl Voter {
    pub fn restore(
        io: &Context,
        signer: Arc<dyn Signer>,
        state: VoteState,
        log: &[LogRecord],
    ) -> Self {
        let mut voter = Self {
            signer,
            votes: BTreeMap::new(),
            state,
        };
        for record in log {
            if let LogRecord::Vote(subject) = record
                && let Some(view) = subject
                    .get_view()
                    .filter(|view| *view >= state.get_prune_floor())
            {
                voter.votes.entry(view).or_default().push(Vote::sign(
                    *subject,
                    &io.network,
                    &*voter.signer,
                ));
            }
        }
        voter
    }

    pub fn get_state(&self) -> VoteState {
        self.state
    }

    pub fn get_vote_floor(&self) -> Option<View> {
        self.state.get_vote_floor()
    }

    /// Returns whether the log would hold `subject` if this data directory had cast it, and does not.
    pub fn is_unknown_vote(&self, subject: &Subject) -> bool {
        self.get_recorded_view(subject)
            .is_some_and(|view| self.iter_votes(view).all(|vote| vote.subject != *subject))
    }

    /// Returns the subject's view if the log holds every vote of that view.
    fn get_recorded_view(&self, subject: &Subject) -> Option<View> {
        let floor = self.state.get_vote_floor()?;
        subject
            .get_view()
            .filter(|view| *view > floor && *view >= self.state.get_prune_floor())
    }

    pub fn iter_votes(&self, view: View) -> impl Iterator<Item = &Vote> {
        self.votes.get(&view).into_iter().flatten()
    }

    pub fn can_cast(&self, subject: &Subject) -> bool {
        let is_compatible =
            |vote: &Vote| vote.subject != *subject && !vote.subject.conflicts_with(subject);
        matches!(self.state.get_phase(), VotingPhase::Active { .. })
            && self
                .get_recorded_view(subject)
                .is_some_and(|view| self.iter_votes(view).all(is_compatible))
    }

    /// Logs and signs a vote unless it repeats or contradicts one, and returns whether it did.
    /// The vote leaves once it and all earlier records, its view's certificate among them, are synced.
    pub fn cast(&mut self, io: &mut Context, subject: Subject) -> bool {
        let Some(view) = subject.get_view().filter(|_| self.can_cast(&subject)) else {
            return false;
        };
        io.write_log(LogRecord::Vote(subject));
        let vote = Vote::sign(subject, &io.network, &*self.signer);
        self.votes.entry(view).or_default().push(vote.clone());
        io.broadcast_after_sync(Message::Vote(vote));
        true
    }

    /// Repeats the logged votes of `view`. It never makes a new one.
    pub fn resend(&self, io: &mut Context, view: View) {
        for vote in self.iter_votes(view) {
            io.broadcast_after_sync(Message::Vote(vote.clone()));
        }
    }

    pub fn prune(&mut self, io: &mut Context, floor: View) {
        if floor > self.state.get_prune_floor() {
            self.state.raise_prune_floor(io, floor);
            self.votes = self.votes.split_off(&floor);
        }
    }
}
