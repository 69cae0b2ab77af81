//! The sans-IO state of one round of votes.

use std::{mem, sync::Arc};

use crate::{
    CombinedSignature, Rejected, ShareJob, ShareOutcome, SignedShares, Statement,
    job::{RoundVotes, Vote},
};

/// Collects the votes for one [`Statement`] and turns them into jobs for a worker.
///
/// It holds at most one vote per validator and does no cryptography itself.
#[derive(Debug)]
pub struct ShareCollector {
    statement: Arc<Statement>,
    quorum: usize,
    votes: RoundVotes,
    running_job_count: usize,
    is_closed: bool,
}

/// What one completed job established.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RoundProgress {
    /// The verified certificate signatures. Set at most once per round, and never after `close`.
    pub combined: Option<CombinedSignature>,
    /// The votes that failed a check.
    pub rejected: Vec<Rejected>,
    /// A quorum of verified shares gave an invalid result, which no sender can cause. The round is
    /// closed, so its certificate must come from a peer.
    pub has_arithmetic_fault: bool,
}

impl ShareCollector {
    /// Starts a round that combines at `quorum` verified votes.
    pub fn new(statement: Statement, quorum: usize) -> Self {
        Self {
            statement: Arc::new(statement),
            quorum,
            votes: RoundVotes::default(),
            running_job_count: 0,
            is_closed: false,
        }
    }

    /// Returns the statement that the votes sign.
    pub fn get_statement(&self) -> &Statement {
        &self.statement
    }

    /// Adds an unchecked vote. The caller passes each `signer` at most once.
    ///
    /// A suspect (a known offender) stays out of batches and is checked only when a quorum needs it.
    pub fn add(&mut self, signer: u16, shares: Arc<SignedShares>, is_suspect: bool) {
        let vote = Vote { signer, shares };
        if !is_suspect {
            self.votes.pending.push(vote);
        } else if !self.is_closed {
            self.votes.suspects.push(vote);
        }
    }

    /// Returns whether [`Self::take_job`] would return a job.
    pub fn has_job(&self) -> bool {
        !self.is_closed && self.running_job_count == 0 && self.votes.count_votes() >= self.quorum
    }

    /// Returns whether [`Self::take_late_job`] would return a job.
    pub fn has_late_job(&self) -> bool {
        !self.votes.pending.is_empty()
    }

    /// Returns a job that checks votes and combines a quorum of valid ones.
    /// `entropy` must be fresh and secret.
    pub fn take_job(&mut self, entropy: [u8; 32]) -> Option<ShareJob> {
        if !self.has_job() {
            return None;
        }
        let mut job = self.start_job(Some(self.quorum), entropy);
        job.votes.verified = mem::take(&mut self.votes.verified);
        job.votes.suspects = mem::take(&mut self.votes.suspects);
        Some(job)
    }

    /// Stops combining. Only late jobs remain.
    pub fn close(&mut self) {
        self.is_closed = true;
        self.votes.verified = Vec::new();
        self.votes.suspects = Vec::new();
    }

    /// Returns a job that checks every unchecked vote of non-suspects and never combines.
    /// It may run beside another job. `entropy` must be fresh and secret.
    pub fn take_late_job(&mut self, entropy: [u8; 32]) -> Option<ShareJob> {
        self.has_late_job().then(|| self.start_job(None, entropy))
    }

    /// Applies the outcome of one of this collector's jobs. Check [`Self::has_job`] afterwards.
    pub fn complete(&mut self, outcome: ShareOutcome) -> RoundProgress {
        let combined = outcome.combined.filter(|_| !self.is_closed);
        let has_quorum = !outcome.is_late && outcome.votes.verified.len() >= self.quorum;
        self.running_job_count = self.running_job_count.saturating_sub(1);
        self.votes.has_failed_batch |= outcome.votes.has_failed_batch;
        self.votes.cache = outcome.votes.cache;
        self.votes.pending.extend(outcome.votes.pending);
        if self.is_closed || has_quorum {
            self.close();
        } else {
            self.votes.verified.extend(outcome.votes.verified);
            self.votes.suspects.extend(outcome.votes.suspects);
        }
        RoundProgress {
            has_arithmetic_fault: has_quorum && outcome.combined.is_none(),
            combined,
            rejected: outcome.rejected,
        }
    }

    fn start_job(&mut self, quorum: Option<usize>, entropy: [u8; 32]) -> ShareJob {
        self.running_job_count += 1;
        let votes = RoundVotes {
            pending: mem::take(&mut self.votes.pending),
            has_failed_batch: self.votes.has_failed_batch,
            cache: self.votes.cache.clone(),
            ..RoundVotes::default()
        };
        ShareJob {
            statement: Arc::clone(&self.statement),
            votes,
            quorum,
            may_count_votes: !self.is_closed,
            entropy,
        }
    }
}
