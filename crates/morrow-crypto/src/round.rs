//! Runs one job: identity signatures, then shares, then interpolation.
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
    batch::check_batch,
    certificate::SignaturePoints,
    curve::Weight,
    job::{RoundVotes, Vote},
    proof::{decode_proof, verify_proofs},
    transcript::{
        MAX_IDENTITY_MESSAGE_LENGTH, RandomStream, append_identity_message, hash_statement,
    },
};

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
    votes: RoundVotes,
    rejected: Vec<Rejected>,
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
            votes: job.votes,
            rejected: Vec::new(),
            work: ShareWork::default(),
        };
        if keys.replaced_share_check.is_some() {
            run.votes.pending.append(&mut run.votes.suspects);
        }
        let combined = match job.quorum {
            Some(quorum) => run.reach_quorum(quorum),
            None => {
                run.check_pending();
                None
            }
        };
        run.votes.cache = Some(run.statement);
        ShareOutcome {
            votes: run.votes,
            rejected: run.rejected,
            combined,
            work: run.work,
        }
    }

    /// Checks the suspects that a quorum needs before the other votes, so that the batch of the
    /// others runs once, when it can complete the round.
    fn reach_quorum(&mut self, quorum: usize) -> Option<CombinedSignature> {
        while self.votes.verified.len() < quorum {
            if self.votes.count_votes() < quorum {
                return None;
            }
            match quorum.saturating_sub(self.votes.verified.len() + self.votes.pending.len()) {
                0 => self.check_pending(),
                missing_count => {
                    let suspects = self.votes.suspects.drain(..missing_count).collect();
                    self.check_votes(suspects, &Self::check_proofs);
                }
            }
        }
        self.combine_shares(quorum)
    }

    fn check_pending(&mut self) {
        let pending = mem::take(&mut self.votes.pending);
        let replacement = self.keys.replaced_share_check.as_deref();
        self.check_votes(
            pending,
            replacement.unwrap_or(&Self::check_batch_then_proofs),
        );
    }

    fn check_votes(&mut self, votes: Vec<Vote>, check_shares: &dyn ShareCheckFn<C>) {
        let mut candidates = Vec::with_capacity(votes.len());
        for vote in self.check_identities(votes) {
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

    fn check_batch_then_proofs(run: &mut JobRun<C>, candidates: &[Candidate<C>]) -> Vec<bool> {
        if !run.votes.has_failed_batch && candidates.len() >= run.keys.min_batch_size {
            if run.check_random_batch(candidates) {
                return vec![true; candidates.len()];
            }
            run.votes.has_failed_batch = true;
        }
        Self::check_proofs(run, candidates)
    }

    pub fn check_proofs(run: &mut JobRun<C>, candidates: &[Candidate<C>]) -> Vec<bool> {
        run.work.proofs += candidates.len();
        verify_proofs(run.keys, &run.statement, candidates)
    }

    pub fn check_random_batch(&mut self, candidates: &[Candidate<C>]) -> bool {
        let weights = self.random.draw_weights::<C>(candidates.len());
        let seed_weight = self.random.draw_weight::<C>();
        self.check_weighted_batch(candidates, &weights, seed_weight)
    }

    pub fn check_weighted_batch(
        &mut self,
        candidates: &[Candidate<C>],
        weights: &[Weight],
        seed_weight: Weight,
    ) -> bool {
        self.work.batches += 1;
        self.work.pairings += 1;
        self.work.batched_shares += candidates.len() * self.count_shares_per_vote();
        check_batch(self.keys, &self.statement, candidates, weights, seed_weight)
    }

    fn combine_shares(&mut self, quorum: usize) -> Option<CombinedSignature> {
        self.work.interpolations += self.count_shares_per_vote();
        self.work.pairings += 1;
        let points = interpolate(self.keys, &self.votes.verified[..quorum])?;
        self.keys
            .certificate_key
            .confirm_result(&self.statement, points)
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

/// Returns the vote and seed signatures, which lie in G1 whatever torsion the shares carry.
fn interpolate<C: Curve>(keys: &KeySet<C>, shares: &[VerifiedShare]) -> Option<SignaturePoints<C>> {
    let signers: Vec<_> = shares.iter().map(|share| share.0.signer).collect();
    let coefficients = keys.interpolator.compute_coefficients(&signers)?;
    let votes: Option<Vec<_>> = shares
        .iter()
        .map(|share| C::decode_share(&share.0.shares.vote))
        .collect();
    let seeds: Option<Vec<_>> = shares
        .iter()
        .map(|share| C::decode_share(share.0.shares.seed.as_ref()?))
        .collect();
    let sum = |points: Vec<_>| C::sum_scaled(&points, &coefficients);
    Some(SignaturePoints {
        vote: sum(votes?),
        seed: seeds.map(sum),
    })
}
