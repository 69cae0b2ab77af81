//! The votes of one kind in one view, or at one height.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::{RoundProgress, ShareCollector, ShareOutcome};
use morrow_types::{Certificate, Height, Subject, ValidatorIndex, ValidatorSet, View, Vote};

use super::jobs::start_share_check;
use crate::io::Io;
use crate::policy::delays::ROUND_TRIP;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    Notarize,
    Nullify,
    Finalize,
    Endorse,
    Close,
}

/// A subject without its digest. Each validator has one vote per slot, and at most one subject of
/// a slot is ever certified.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Slot {
    View(View, Kind, u8),
    Stored(Height),
}

impl From<&Subject> for Slot {
    fn from(subject: &Subject) -> Self {
        match *subject {
            Subject::Notarize { view, .. } => Self::View(view, Kind::Notarize, 0),
            Subject::Nullify { view } => Self::View(view, Kind::Nullify, 0),
            Subject::Finalize { view, .. } => Self::for_finalize(view),
            Subject::Endorse { view, rank, .. } => Self::View(view, Kind::Endorse, rank),
            Subject::Close { view, rank } => Self::View(view, Kind::Close, rank),
            Subject::Stored { height, .. } => Self::Stored(height),
        }
    }
}

impl Slot {
    pub fn for_finalize(view: View) -> Self {
        Self::View(view, Kind::Finalize, 0)
    }

    pub fn get_finalize_view(self) -> Option<View> {
        match self {
            Self::View(view, Kind::Finalize, _) => Some(view),
            _ => None,
        }
    }

    /// Returns the other slot in which a vote conflicts with a vote in this one.
    pub fn get_opposite(self) -> Option<Self> {
        match self {
            Self::View(view, Kind::Finalize, _) => Some(Self::View(view, Kind::Nullify, 0)),
            Self::View(view, Kind::Nullify, _) => Some(Self::for_finalize(view)),
            _ => None,
        }
    }
}

pub(super) struct Round {
    pub voters: ValidatorSet,
    /// Each validator's first vote, kept as evidence against a second one.
    votes: Vec<Option<Vote>>,
    /// One collector per distinct subject, so at most one per validator.
    collectors: Vec<(Subject, ShareCollector)>,
    /// Peers' certificates that wait for the running job, at most one per peer.
    deferred: Vec<(ValidatorIndex, Arc<Certificate>)>,
    opened_at: Duration,
    job_count: usize,
    is_closed: bool,
}

impl Round {
    pub fn new(io: &Io, is_closed: bool) -> Self {
        Self {
            voters: ValidatorSet::default(),
            votes: vec![None; io.network.validator_count],
            collectors: Vec::new(),
            deferred: Vec::new(),
            opened_at: io.now,
            job_count: 0,
            is_closed,
        }
    }

    pub fn get_vote(&self, signer: ValidatorIndex) -> Option<&Vote> {
        self.votes[signer.as_usize()].as_ref()
    }

    /// Adds the first vote of `signer`, and returns whether a quorum is ready to be checked.
    pub fn add_vote(&mut self, io: &Io, signer: ValidatorIndex, vote: Vote) -> bool {
        let position = self
            .collectors
            .iter()
            .position(|(subject, _)| *subject == vote.subject);
        let position = position.unwrap_or_else(|| {
            let statement = vote.subject.to_vote_statement(&io.network);
            let mut collector = ShareCollector::new(statement, io.network.quorum);
            if self.is_closed {
                collector.close();
            }
            self.collectors.push((vote.subject, collector));
            self.collectors.len() - 1
        });
        let collector = &mut self.collectors[position].1;
        collector.add(
            signer.0,
            Arc::clone(&vote.shares),
            io.peers.is_suspect(signer),
        );
        self.voters.insert(signer);
        self.votes[signer.as_usize()] = Some(vote);
        collector.has_job()
    }

    pub fn start_combining(&mut self, io: &mut Io) {
        for (subject, collector) in &mut self.collectors {
            if collector.has_job()
                && let Some(job) = collector.take_job(io.draw_bytes())
            {
                self.job_count += 1;
                start_share_check(io, *subject, job);
            }
        }
    }

    /// Waits 2Δ from the round's first vote, so that one batch covers all late votes.
    pub fn start_late_jobs(&mut self, io: &mut Io) {
        if !self.is_closed || io.now < self.opened_at + io.get_delay(ROUND_TRIP) {
            return;
        }
        for (subject, collector) in &mut self.collectors {
            if collector.has_late_job()
                && let Some(job) = collector.take_late_job(io.draw_bytes())
            {
                self.job_count += 1;
                start_share_check(io, *subject, job);
            }
        }
    }

    pub fn complete_job(
        &mut self,
        subject: &Subject,
        outcome: ShareOutcome,
    ) -> Option<RoundProgress> {
        self.job_count = self.job_count.saturating_sub(1);
        let (_, collector) = self
            .collectors
            .iter_mut()
            .find(|(other, _)| other == subject)?;
        Some(collector.complete(outcome))
    }

    pub fn close(&mut self) {
        self.is_closed = true;
        self.deferred = Vec::new();
        for (_, collector) in &mut self.collectors {
            collector.close();
        }
    }

    pub fn is_combining(&self) -> bool {
        !self.is_closed && self.job_count > 0
    }

    /// Returns whether some vote has no verdict yet.
    pub fn is_busy(&self) -> bool {
        self.job_count > 0
            || self
                .collectors
                .iter()
                .any(|(_, collector)| collector.has_late_job())
    }

    pub fn defer(&mut self, source: ValidatorIndex, certificate: Arc<Certificate>) {
        if !self
            .deferred
            .iter()
            .any(|(peer, other)| *peer == source || *other == certificate)
        {
            self.deferred.push((source, certificate));
        }
    }

    pub fn take_deferred(&mut self) -> Vec<(ValidatorIndex, Arc<Certificate>)> {
        std::mem::take(&mut self.deferred)
    }
}
