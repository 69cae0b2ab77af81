//! The values that pass between a collector and the worker that checks its votes.

use std::{any::Any, sync::Arc};

use crate::{CombinedSignature, SignedShares, Statement};

/// A vote that no verifier has checked.
#[derive(Clone, Debug)]
pub(crate) struct Vote {
    pub signer: u16,
    pub shares: Arc<SignedShares>,
}

/// A vote whose shares match the signer's key.
#[derive(Clone, Debug)]
pub struct VerifiedShare(pub(crate) Vote);

/// The votes of one round by verification state, and what earlier jobs learned about the round.
#[derive(Clone, Debug, Default)]
pub(crate) struct RoundVotes {
    pub verified: Vec<VerifiedShare>,
    pub pending: Vec<Vote>,
    pub suspects: Vec<Vote>,
    /// After one failed batch, the round checks proofs only.
    pub has_failed_batch: bool,
    /// The verifier's hashed messages and tables for the statement.
    pub cache: Option<Arc<dyn Any + Send + Sync>>,
}

impl RoundVotes {
    pub fn count_votes(&self) -> usize {
        self.verified.len() + self.pending.len() + self.suspects.len()
    }
}

/// CPU work for [`Verifier::check_shares`](crate::Verifier::check_shares).
#[derive(Clone)]
pub struct ShareJob {
    pub(crate) statement: Arc<Statement>,
    pub(crate) votes: RoundVotes,
    /// The share count to interpolate at; `None` in a late job.
    pub(crate) quorum: Option<usize>,
    /// Whether the round is open, so that the votes can become part of a certificate.
    pub(crate) may_count_votes: bool,
    pub(crate) entropy: [u8; 32],
}

impl ShareJob {
    /// Returns whether the job is off the critical path: it checks votes and never combines.
    pub fn is_late(&self) -> bool {
        self.quorum.is_none()
    }

    /// Returns the statement that the job's votes sign.
    pub fn get_statement(&self) -> &Arc<Statement> {
        &self.statement
    }
}

/// Omits `entropy`, which is secret.
impl std::fmt::Debug for ShareJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("ShareJob")
            .field("vote_count", &self.votes.count_votes())
            .field("quorum", &self.quorum)
            .finish_non_exhaustive()
    }
}

/// The result of a [`ShareJob`], for [`ShareCollector::complete`](crate::ShareCollector::complete).
#[derive(Clone, Debug)]
pub struct ShareOutcome {
    pub(crate) votes: RoundVotes,
    pub(crate) rejected: Vec<Rejected>,
    pub(crate) combined: Option<CombinedSignature>,
    pub(crate) work: ShareWork,
    pub(crate) is_late: bool,
}

impl ShareOutcome {
    /// Returns [`ShareJob::is_late`] of the job.
    pub fn is_late(&self) -> bool {
        self.is_late
    }

    /// Returns the operations that the job ran.
    pub fn get_work(&self) -> &ShareWork {
        &self.work
    }

    /// Iterates over the votes that count as verified after the job, with their signers.
    pub fn iter_verified(&self) -> impl Iterator<Item = (u16, &Arc<SignedShares>)> {
        let votes = self.votes.verified.iter();
        votes.map(|share| (share.0.signer, &share.0.shares))
    }
}

/// Operation counts. A vote with a seed holds two shares.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShareWork {
    /// Identity signatures checked in a batch.
    pub batched_identities: usize,
    /// Identity signatures checked singly, after a failed batch.
    pub single_identities: usize,
    /// Batch equations. Each also counts in `pairings`.
    pub batches: usize,
    /// Keys summed over all batch equations, one per vote.
    pub batched_keys: usize,
    /// Shares summed over all batch equations.
    pub batched_shares: usize,
    /// Proofs checked, one per vote.
    pub proofs: usize,
    /// Pairing equations: two Miller loops and a final exponentiation each.
    pub pairings: usize,
    /// Signatures interpolated, each from a quorum of shares.
    pub interpolations: usize,
}

/// A vote that does not count.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejected {
    /// The validator index that the vote was added with.
    pub signer: u16,
    /// The vote as received.
    pub shares: Arc<SignedShares>,
    /// The check that failed.
    pub reason: RejectReason,
}

/// Why a vote does not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RejectReason {
    /// A share or the proof is invalid under a valid identity signature, so the fault is provable.
    InvalidShare,
    /// The identity signature is invalid. Only the authenticated link ties the vote to its sender.
    InvalidIdentity,
}
