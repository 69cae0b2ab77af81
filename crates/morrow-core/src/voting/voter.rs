//! The one gate through which consensus votes are cast, resends included.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_crypto::{Digest, Signer};
use morrow_types::{LogRecord, Message, Subject, View, Vote};

use crate::io::Context;

/// The part of the vote log that spans epochs.
#[derive(Clone, Copy, Default)]
pub(crate) struct VoteFloors {
    /// Views up to this one may hold forgotten votes. `None` while state is lost.
    pub vote: Option<View>,
    /// The log holds no record of a view below this one.
    pub prune: View,
    /// Whether `vote` is `None` only because of a [`LogRecord::CopiedLog`] or [`Voter::mark_copied`].
    pub is_log_copied: bool,
}

impl VoteFloors {
    pub fn restore(log: &[LogRecord]) -> Self {
        let mut floors = Self::default();
        for record in log {
            match *record {
                LogRecord::VoteFloor(floor) => (floors.vote, floors.is_log_copied) = (floor, false),
                LogRecord::CopiedLog => (floors.vote, floors.is_log_copied) = (None, true),
                LogRecord::PruneFloor(floor) => floors.prune = floors.prune.max(floor),
                LogRecord::Vote(_)
                | LogRecord::Proposal(_)
                | LogRecord::Certificate(_)
                | LogRecord::Recovery => {}
            }
        }
        floors
    }
}

pub(crate) struct Voter {
    signer: Arc<dyn Signer>,
    /// Every vote of this and earlier runs, from the prune floor on.
    votes: BTreeMap<View, Vec<Vote>>,
    floors: VoteFloors,
    /// Set by the restart protocol.
    is_enabled: bool,
}

impl Voter {
    pub fn restore(
        io: &Context,
        signer: Arc<dyn Signer>,
        floors: VoteFloors,
        log: &[LogRecord],
    ) -> Self {
        let mut voter = Self {
            signer,
            votes: BTreeMap::new(),
            floors,
            is_enabled: false,
        };
        for record in log {
            if let LogRecord::Vote(subject) = record
                && let Some(view) = subject.get_view().filter(|view| *view >= floors.prune)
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

    pub fn get_floors(&self) -> VoteFloors {
        self.floors
    }

    pub fn get_vote_floor(&self) -> Option<View> {
        self.floors.vote
    }

    /// Stops voting until `enable`, also across a restart.
    pub fn mark_lost(&mut self, io: &mut Context) {
        self.is_enabled = false;
        self.floors.vote = None;
        if !self.floors.is_log_copied {
            io.write_log(LogRecord::VoteFloor(None));
        }
    }

    /// Gives up the floor for this run, as a clean move would. It is still valid, and stays on disk.
    pub fn mark_copied(&mut self) {
        (self.floors.vote, self.floors.is_log_copied) = (None, true);
    }

    /// Allows votes in views above `floor`.
    pub fn enable(&mut self, io: &mut Context, floor: View) {
        if self.floors.vote != Some(floor) {
            io.write_log(LogRecord::VoteFloor(Some(floor)));
        }
        (self.floors.vote, self.floors.is_log_copied) = (Some(floor), false);
        self.is_enabled = true;
    }

    /// Returns whether the log would hold `subject` if this data directory had cast it, and does not.
    pub fn is_unknown_vote(&self, subject: &Subject) -> bool {
        self.get_recorded_view(subject)
            .is_some_and(|view| self.iter_votes(view).all(|vote| vote.subject != *subject))
    }

    /// Returns the subject's view if the log holds every vote of that view.
    fn get_recorded_view(&self, subject: &Subject) -> Option<View> {
        let floor = self.floors.vote?;
        subject
            .get_view()
            .filter(|view| *view > floor && *view >= self.floors.prune)
    }

    pub fn iter_votes(&self, view: View) -> impl Iterator<Item = &Vote> {
        self.votes.get(&view).into_iter().flatten()
    }

    pub fn can_cast(&self, subject: &Subject) -> bool {
        let is_compatible =
            |vote: &Vote| vote.subject != *subject && !vote.subject.conflicts_with(subject);
        self.is_enabled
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
        self.send_vote(io, view, subject);
        true
    }

    /// Votes to resume from the durable `proposal` in the recovery view `view`. No forgotten vote
    /// lies that high, so it needs no floor.
    pub fn cast_recovery_vote(&mut self, io: &mut Context, view: View, proposal: Digest) {
        if self.iter_votes(view).next().is_none() {
            self.send_vote(io, view, Subject::Notarize { view, proposal });
        }
    }

    /// Returns the view of this validator's vote to resume from `proposal` of `view`.
    pub fn find_recovery_vote(&self, (view, proposal): (View, Digest)) -> Option<View> {
        let views = self.votes.keys().rev().copied();
        views
            .take_while(|other| other.has_recovery_since(view))
            .find(|&view| {
                (self.iter_votes(view))
                    .any(|vote| vote.subject == Subject::Notarize { view, proposal })
            })
    }

    fn send_vote(&mut self, io: &mut Context, view: View, subject: Subject) {
        io.write_log(LogRecord::Vote(subject));
        let vote = Vote::sign(subject, &io.network, &*self.signer);
        self.votes.entry(view).or_default().push(vote.clone());
        io.broadcast_after_sync(Message::Vote(vote));
    }

    /// Repeats the logged votes of `view`. It never makes a new one.
    pub fn resend(&self, io: &mut Context, view: View) {
        for vote in self.iter_votes(view) {
            io.broadcast_after_sync(Message::Vote(vote.clone()));
        }
    }

    pub fn prune(&mut self, io: &mut Context, floor: View) {
        if floor > self.floors.prune {
            self.floors.prune = floor;
            self.votes = self.votes.split_off(&floor);
            io.write_log(LogRecord::PruneFloor(floor));
        }
    }
}
