//! Runs one job: the votes' identity signatures, then one batch equation over the shares and their
//! interpolation, or else each vote's proof.
//!
//! A vote is blamed only for a failed decoding or a failed proof, both of which anyone can repeat.
//! After a failed batch the round checks proofs only, each at most once.

use std::{
    mem,
    sync::{Arc, OnceLock},
};

use crate::{
    CombinedSignature, Curve, Digest, KeySet, RejectReason, Rejected, ShareJob, ShareOutcome,
    ShareWork, SignedMessage, Statement, VerifiedShare,
    batch::{BatchWeights, check_batch},
    certificate::SignaturePoints,
    curve::Weight,
    job::{RoundVotes, Vote},
    proof::{decode_proof, verify_proofs},
    transcript::{
        MAX_IDENTITY_MESSAGE_LENGTH, RandomStream, append_identity_message, get_seed_bytes,
        hash_statement,
    },
};

/// A batch with an invalid share passes with probability 2^-78. The weights are secret, so each
/// attempt takes a round.
const BATCH_WEIGHT_BITS: u32 = 80;
/// The weights of votes that arrive after the certificate. An invalid one escapes blame with
/// probability 2^-47, and never counts.
const LATE_WEIGHT_BITS: u32 = 48;
/// Votes that arrive after the certificate never count. One job of them in this many still checks
/// identity signatures, so that a validator with invalid ones becomes a suspect. It divides 256.
const IDENTITY_AUDIT_PERIOD: u8 = 16;

/// A statement with its messages hashed to G1.
pub(crate) struct HashedStatement<C: Curve> {
    pub digest: Digest,
    pub vote: C::G1,
    pub seed: Option<C::G1>,
    tables: OnceLock<(C::BaseTable, Option<C::BaseTable>)>,
}

impl<C: Curve> HashedStatement<C> {
    pub fn new(statement: &Statement) -> Self {
        Self {
            digest: hash_statement::<C>(statement),
            vote: C::hash_to_group(&statement.vote),
            seed: statement.seed.as_deref().map(C::hash_to_group),
            tables: OnceLock::new(),
        }
    }

    /// Returns the tables of `vote` and `seed`, building them on the first call.
    pub fn get_tables(&self) -> &(C::BaseTable, Option<C::BaseTable>) {
        self.tables.get_or_init(|| {
            (
                C::build_base_table(self.vote),
                self.seed.map(C::build_base_table),
            )
        })
    }
}

/// A well-formed vote. It has a seed share exactly if the statement has a seed.
pub(crate) struct Candidate<C: Curve> {
    pub source: Vote,
    pub vote: C::Point,
    pub seed: Option<C::Point>,
    pub challenge: Weight,
    pub response: C::Scalar,
}

impl<C: Curve> Candidate<C> {
    /// Returns `source` as the error if it is malformed.
    pub fn decode(source: Vote, statement: &HashedStatement<C>) -> Result<Self, Vote> {
        let shares = &source.shares;
        let seed = match (&shares.seed, statement.seed) {
            (Some(seed), Some(_)) => C::decode_share(seed).map(Some),
            (None, None) => Some(None),
            _ => None,
        };
        match (
            C::decode_share(&shares.vote),
            seed,
            decode_proof::<C>(&shares.proof),
        ) {
            (Some(vote), Some(seed), Some((challenge, response))) => Ok(Self {
                source,
                vote,
                seed,
                challenge,
                response,
            }),
            _ => Err(source),
        }
    }
}

/// Returns one verdict per candidate.
pub(crate) trait ShareCheckFn<C: Curve>:
    Fn(&mut JobRun<C>, &[Candidate<C>]) -> Vec<bool> + Send + Sync + 'static
{
}

impl<C: Curve, F> ShareCheckFn<C> for F where
    F: Fn(&mut JobRun<C>, &[Candidate<C>]) -> Vec<bool> + Send + Sync + 'static
{
}

/// The state of one running job.
pub(crate) struct JobRun<'a, C: Curve> {
    keys: &'a KeySet<C>,
    pub statement: Arc<HashedStatement<C>>,
    random: RandomStream,
    /// Whether identity signatures are checked before a batch too.
    checks_all_identities: bool,
    weight_bits: u32,
    votes: RoundVotes,
    rejected: Vec<Rejected>,
    combined: Option<CombinedSignature>,
    work: ShareWork,
}

impl<'a, C: Curve> JobRun<'a, C> {
    pub fn run_job(keys: &'a KeySet<C>, mut job: ShareJob) -> ShareOutcome {
        let cached = job
            .votes
            .cache
            .take()
            .and_then(|cache| cache.downcast().ok());
        let mut run = Self {
            keys,
            statement: cached.unwrap_or_else(|| Arc::new(HashedStatement::new(&job.statement))),
            random: RandomStream::new(job.entropy),
            checks_all_identities: job.may_count_votes
                || job.entropy[0].is_multiple_of(IDENTITY_AUDIT_PERIOD),
            weight_bits: if job.may_count_votes {
                BATCH_WEIGHT_BITS
            } else {
                LATE_WEIGHT_BITS
            },
            votes: job.votes,
            rejected: Vec::new(),
            combined: None,
            work: ShareWork::default(),
        };
        if keys.replaced_share_check.is_some() {
            run.votes.pending.append(&mut run.votes.suspects);
        }
        match job.quorum {
            Some(quorum) => run.reach_quorum(quorum),
            None => run.check_pending(None),
        }
        run.votes.cache = Some(run.statement);
        ShareOutcome {
            votes: run.votes,
            rejected: run.rejected,
            combined: run.combined,
            work: run.work,
            is_late: job.quorum.is_none(),
        }
    }

    /// Checks the suspects that a quorum needs before the other votes, so that the batch of the
    /// others runs once, when it can complete the round.
    fn reach_quorum(&mut self, quorum: usize) {
        while self.votes.verified.len() < quorum {
            if self.votes.count_votes() < quorum {
                return;
            }
            match quorum.saturating_sub(self.votes.verified.len() + self.votes.pending.len()) {
                0 => self.check_pending(Some(quorum)),
                missing_count => {
                    let suspects = self.votes.suspects.drain(..missing_count).collect();
                    self.check_votes(suspects, &Self::check_proofs);
                }
            }
        }
        if self.combined.is_none() {
            self.work.pairings += 1;
            self.combined = self.interpolate(quorum, &[]).and_then(|points| {
                (self.keys.certificate_key).confirm_result(&self.statement, points)
            });
        }
    }

    fn check_pending(&mut self, quorum: Option<usize>) {
        let mut votes = mem::take(&mut self.votes.pending);
        if let Some(check_shares) = self.keys.replaced_share_check.as_deref() {
            return self.check_votes(votes, check_shares);
        }
        if self.votes.has_failed_batch || votes.len() < self.keys.min_batch_size {
            return self.check_votes(votes, &Self::check_proofs);
        }
        if self.checks_all_identities {
            votes = self.check_identities(votes);
        }
        if votes.is_empty() || self.check_batch_and_combine(&votes, quorum) {
            return (self.votes.verified).extend(votes.into_iter().map(VerifiedShare));
        }
        self.votes.has_failed_batch = true;
        if !self.checks_all_identities {
            votes = self.check_identities(votes);
        }
        self.check_signed_votes(votes, &Self::check_proofs);
    }

    /// Returns whether the shares of all `votes` are valid. If they complete `quorum`, the same
    /// equation checks their interpolation, which is discarded unless it passes.
    fn check_batch_and_combine(&mut self, votes: &[Vote], quorum: Option<usize>) -> bool {
        let decode_vote = |vote: &Vote| {
            let is_member = usize::from(vote.signer) < self.keys.members.len();
            is_member.then(|| Candidate::decode(vote.clone(), &self.statement).ok())?
        };
        let Some(candidates) = votes.iter().map(decode_vote).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let result = quorum.and_then(|quorum| self.interpolate(quorum, &candidates));
        let weights = self.draw_weights(&candidates);
        let is_valid = self.check_batch(&candidates, &weights, result.as_ref());
        self.combined = result.filter(|_| is_valid).map(|points| points.encode());
        is_valid
    }

    fn check_votes(&mut self, votes: Vec<Vote>, check_shares: &dyn ShareCheckFn<C>) {
        let votes = self.check_identities(votes);
        self.check_signed_votes(votes, check_shares);
    }

    /// Every one of `votes` must have passed [`Self::check_identities`].
    fn check_signed_votes(&mut self, votes: Vec<Vote>, check_shares: &dyn ShareCheckFn<C>) {
        let mut candidates = Vec::with_capacity(votes.len());
        for vote in votes {
            match Candidate::decode(vote, &self.statement) {
                Ok(candidate) => candidates.push(candidate),
                Err(vote) => self.reject_vote(vote, RejectReason::InvalidShare),
            }
        }
        if candidates.is_empty() {
            return;
        }
        let verdicts = check_shares(self, &candidates);
        self.votes.verified.reserve(candidates.len());
        for (candidate, is_valid) in candidates.into_iter().zip(verdicts) {
            if is_valid {
                self.votes.verified.push(VerifiedShare(candidate.source));
            } else {
                self.reject_vote(candidate.source, RejectReason::InvalidShare);
            }
        }
    }

    /// Returns the votes whose signer is a member and whose identity signature is valid.
    fn check_identities(&mut self, mut votes: Vec<Vote>) -> Vec<Vote> {
        let members = &self.keys.members;
        for vote in votes.extract_if(.., |vote| usize::from(vote.signer) >= members.len()) {
            self.reject_vote(vote, RejectReason::InvalidIdentity);
        }
        let mut messages = Vec::with_capacity(votes.len() * MAX_IDENTITY_MESSAGE_LENGTH);
        let ranges: Vec<_> = (votes.iter())
            .map(|vote| {
                let start = messages.len();
                append_identity_message(
                    &mut messages,
                    self.keys.epoch,
                    vote.signer,
                    &self.statement.digest,
                    &vote.shares,
                );
                start..messages.len()
            })
            .collect();
        let items: Vec<_> = (votes.iter().zip(ranges))
            .map(|(vote, range)| SignedMessage {
                key: members[usize::from(vote.signer)].identity,
                signature: vote.shares.identity,
                message: &messages[range],
            })
            .collect();
        self.work.batched_identities += items.len();
        if !C::verify_messages(&items, self.random.draw_bytes::<C>()) {
            self.work.single_identities += items.len();
            let mut verdicts = items.iter().map(C::verify_message);
            for vote in votes.extract_if(.., |_| verdicts.next() != Some(true)) {
                self.reject_vote(vote, RejectReason::InvalidIdentity);
            }
        }
        votes
    }

    pub fn check_proofs(run: &mut JobRun<C>, candidates: &[Candidate<C>]) -> Vec<bool> {
        run.work.proofs += candidates.len();
        verify_proofs(run.keys, &run.statement, candidates)
    }

    /// The weights depend on the shares too, so that leaked entropy is not enough to fit offsets.
    pub fn draw_weights(&mut self, candidates: &[Candidate<C>]) -> BatchWeights {
        let shares = candidates.iter().map(|candidate| &candidate.source.shares);
        let parts = shares.flat_map(|shares| [&shares.vote.0, get_seed_bytes(&shares.seed)]);
        self.random.absorb::<C>(&Vec::from_iter(parts));
        BatchWeights {
            votes: (self.random).draw_weights::<C>(candidates.len(), self.weight_bits),
            seed: self.random.draw_weight::<C>(BATCH_WEIGHT_BITS),
        }
    }

    pub fn check_batch(
        &mut self,
        candidates: &[Candidate<C>],
        weights: &BatchWeights,
        result: Option<&SignaturePoints<C>>,
    ) -> bool {
        self.work.batches += 1;
        self.work.pairings += 1;
        self.work.batched_keys += candidates.len();
        self.work.batched_shares += candidates.len() * self.count_shares_per_vote();
        check_batch(self.keys, &self.statement, candidates, weights, result)
    }

    /// Interpolates the first `quorum` of the verified votes and `candidates`, if there are that
    /// many. The result lies in G1, whatever torsion the shares carry.
    fn interpolate(
        &mut self,
        quorum: usize,
        candidates: &[Candidate<C>],
    ) -> Option<SignaturePoints<C>> {
        let verified: Vec<_> = (self.votes.verified.iter().take(quorum))
            .map(|share| Candidate::decode(share.0.clone(), &self.statement).ok())
            .collect::<Option<_>>()?;
        let votes = verified.iter().chain(candidates).take(quorum);
        let signers: Vec<_> = votes.clone().map(|vote| vote.source.signer).collect();
        if signers.len() < quorum {
            return None;
        }
        self.work.interpolations += self.count_shares_per_vote();
        let coefficients = self.keys.interpolator.compute_coefficients(&signers)?;
        let sum_shares = |shares: Vec<_>| C::sum_scaled(&shares, &coefficients);
        let seeds: Option<Vec<_>> = votes.clone().map(|vote| vote.seed).collect();
        Some(SignaturePoints {
            vote: sum_shares(votes.map(|vote| vote.vote).collect()),
            seed: seeds.map(sum_shares),
        })
    }

    fn count_shares_per_vote(&self) -> usize {
        1 + usize::from(self.statement.seed.is_some())
    }

    fn reject_vote(&mut self, vote: Vote, reason: RejectReason) {
        self.rejected.push(Rejected {
            signer: vote.signer,
            shares: vote.shares,
            reason,
        });
    }
}
