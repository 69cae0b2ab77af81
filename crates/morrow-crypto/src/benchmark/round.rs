//! One key set, its rounds of votes, and the designs that verify them.

use std::{sync::Arc, time::Duration};

use super::{Placement, VoteKind, measure_cpu_time};
use crate::{
    Bls12, CombinedSignature, Curve, Dealing, Forger, G2, Group, KeyError, KeySet, Scalar,
    ShareCollector, ShareSigner, SignedShares, Signer, SigningKey, Statement, Verifier, Weakening,
    deal_keys, hash_parts,
    round::{Candidate, JobRun, ShareCheckFn},
};

/// A way to find the invalid shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Design {
    /// What a validator runs.
    Validator,
    /// One subgroup check and one pairing equation per share, both by `blst`.
    Individual,
    /// The merged batch, then bisection.
    Bisection,
    /// The merged batch, then one pairing equation per signer.
    SignerPairing,
    /// Every proof, and no batch.
    ProofsOnly,
}

/// Where a timed round ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// At the certificate.
    Quorum,
    /// After the late votes too.
    AllVotes,
}

/// A benchmark that cannot run, or that computed a wrong result.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum BenchmarkError {
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error("the {design:?} design produced a wrong certificate or blamed the wrong validators")]
    WrongResult { design: Design },
}

/// The encoded votes of one round, in arrival order.
pub struct Round {
    statement: Statement,
    votes: Vec<(u16, VoteKind, Vec<u8>)>,
    expected: CombinedSignature,
    entropy: [u8; 32],
}

/// The cost and the blame of one round.
#[derive(Clone, Copy, Debug)]
pub struct Measurement {
    /// From the wire bytes to the end of the scope.
    pub cpu_time: Duration,
    /// The number of validators whose votes were rejected.
    pub attributed_count: usize,
}

/// Dealer-made keys, with a key set for each design.
pub struct Benchmark<const ALLOW_IFMA: bool> {
    dealing: Dealing,
    signers: Vec<ShareSigner<Bls12<ALLOW_IFMA>>>,
    verifiers: Vec<(Design, KeySet<Bls12<ALLOW_IFMA>>)>,
    seed: [u8; 32],
}

impl<const ALLOW_IFMA: bool> Benchmark<ALLOW_IFMA> {
    /// Derives every key from `seed`, and builds the tables of `designs`.
    pub fn new(
        validator_count: usize,
        quorum: usize,
        designs: &[Design],
        seed: [u8; 32],
    ) -> Result<Self, BenchmarkError> {
        let dealing = deal_keys::<Bls12<ALLOW_IFMA>>(validator_count, quorum, seed);
        let (mut signers, mut identities) = (Vec::new(), Vec::new());
        for (index, share) in (0u16..).zip(&dealing.shares) {
            let key = SigningKey::from_seed(hash_parts(&[&seed, &index.to_be_bytes()]).0);
            signers.push(ShareSigner::new(&dealing.public, index, share, &key)?);
            identities.push(key.public_key());
        }
        let mut verifiers = Vec::new();
        for &design in designs {
            let keys = KeySet::new(&dealing.public, &identities)?;
            let keys = match design {
                Design::Validator => keys,
                Design::Individual => keys.replace_share_check(create_individual_check(&signers)),
                Design::Bisection => keys.weaken(Weakening::Bisection),
                Design::SignerPairing => keys.replace_share_check(check_by_signer_pairing),
                Design::ProofsOnly => keys.replace_share_check(JobRun::check_proofs),
            };
            verifiers.push((design, keys));
        }
        Ok(Self {
            dealing,
            signers,
            verifiers,
            seed,
        })
    }

    /// Signs a statement and shuffles the senders, both differently for each `round_index`.
    pub fn create_round(
        &self,
        round_index: u64,
        has_seed: bool,
        invalid_count: usize,
        placement: Placement,
    ) -> Round {
        let entropy = hash_parts(&[&self.seed, &round_index.to_be_bytes()]).0;
        let statement = Statement {
            vote: entropy.repeat(4),
            seed: has_seed.then(|| entropy.repeat(2)),
        };
        let mut senders: Vec<_> = (0..self.signers.len() as u16).collect();
        senders.sort_by_cached_key(|sender| hash_parts(&[&entropy, &sender.to_be_bytes()]));
        let kinds = placement.arrange_votes(
            senders.len(),
            self.dealing.public.get_quorum(),
            invalid_count,
        );
        let votes = senders.into_iter().zip(kinds).map(|(sender, kind)| {
            let signer = &self.signers[usize::from(sender)];
            let mut shares = match kind {
                VoteKind::Valid => signer.sign(&statement),
                _ => signer.sign_garbage(&statement, round_index),
            };
            if kind == VoteKind::InvalidIdentity {
                shares.identity.0[32] ^= 1;
            }
            (
                sender,
                kind,
                borsh::to_vec(&shares).expect("writing to a Vec cannot fail"),
            )
        });
        let expected = CombinedSignature {
            vote: self.dealing.sign(&statement.vote),
            seed: statement.seed.as_ref().map(|seed| self.dealing.sign(seed)),
        };
        Round {
            votes: votes.collect(),
            statement,
            expected,
            entropy,
        }
    }

    /// Times one validator's own vote in `round`.
    pub fn measure_signing(&self, round: &Round) -> Duration {
        measure_cpu_time(|| std::hint::black_box(self.signers[0].sign(&round.statement))).1
    }

    /// Times `round` with no offender known beforehand. Every job runs as soon as it exists.
    ///
    /// # Panics
    ///
    /// If `design` was not passed to [`Self::new`].
    pub fn measure_round(
        &self,
        round: &Round,
        design: Design,
        scope: Scope,
    ) -> Result<Measurement, BenchmarkError> {
        let (_, verifier) = (self.verifiers.iter().find(|entry| entry.0 == design))
            .expect("the design has a key set");
        let quorum = self.dealing.public.get_quorum();
        let (mut result, cpu_time) = measure_cpu_time(|| run_round(verifier, round, quorum, scope));
        let invalid_votes = round.votes[..result.received_count]
            .iter()
            .filter(|vote| vote.1 != VoteKind::Valid);
        let mut expected_offenders: Vec<_> = invalid_votes.map(|vote| vote.0).collect();
        expected_offenders.sort_unstable();
        result.offenders.sort_unstable();
        if result.combined != Some(round.expected) || result.offenders != expected_offenders {
            return Err(BenchmarkError::WrongResult { design });
        }
        Ok(Measurement {
            cpu_time,
            attributed_count: result.offenders.len(),
        })
    }
}

#[derive(Default)]
struct RoundResult {
    combined: Option<CombinedSignature>,
    offenders: Vec<u16>,
    received_count: usize,
}

fn run_round(verifier: &dyn Verifier, round: &Round, quorum: usize, scope: Scope) -> RoundResult {
    let mut result = RoundResult::default();
    let mut collector = ShareCollector::new(round.statement.clone(), quorum);
    for (sender, _, bytes) in &round.votes {
        let shares: SignedShares = borsh::from_slice(bytes).expect("the benchmark encoded it");
        collector.add(*sender, Arc::new(shares), false);
        result.received_count += 1;
        let is_last = result.received_count == round.votes.len();
        let entropy = || hash_parts(&[&round.entropy, bytes]).0;
        let job = if collector.has_job() {
            collector.take_job(entropy())
        } else {
            is_last
                .then(|| collector.take_late_job(entropy()))
                .flatten()
        };
        if let Some(job) = job {
            let progress = collector.complete(verifier.check_shares(job));
            result
                .offenders
                .extend(progress.rejected.iter().map(|rejected| rejected.signer));
            result.combined = result.combined.or(progress.combined);
        }
        if scope == Scope::Quorum && result.combined.is_some() {
            break;
        }
    }
    result
}

/// Prepares each signer's key in advance, as the other designs prepare their tables.
fn create_individual_check<const ALLOW_IFMA: bool>(
    signers: &[ShareSigner<Bls12<ALLOW_IFMA>>],
) -> impl ShareCheckFn<Bls12<ALLOW_IFMA>> + use<ALLOW_IFMA> {
    let prepare_key = |secret: Scalar| Bls12::<ALLOW_IFMA>::prepare_key(G2::generator() * secret);
    let keys: Vec<_> = signers
        .iter()
        .map(|signer| prepare_key(*signer.secret))
        .collect();
    move |run: &mut JobRun<Bls12<ALLOW_IFMA>>, candidates: &[Candidate<Bls12<ALLOW_IFMA>>]| {
        let verdicts = candidates.iter().map(|candidate| {
            let key = &keys[usize::from(candidate.source.signer)];
            let mut shares = [(candidate.vote, run.statement.vote)]
                .into_iter()
                .chain(candidate.seed.zip(run.statement.seed));
            shares.all(|(share, message)| {
                (share.check_subgroup()).is_some_and(|share| {
                    Bls12::<ALLOW_IFMA>::check_library_pairing(share, message, key)
                })
            })
        });
        verdicts.collect()
    }
}

fn check_by_signer_pairing<C: Curve>(
    run: &mut JobRun<C>,
    candidates: &[Candidate<C>],
) -> Vec<bool> {
    if candidates.len() > 1 && run.check_random_batch(candidates) {
        return vec![true; candidates.len()];
    }
    candidates
        .chunks(1)
        .map(|candidate| run.check_random_batch(candidate))
        .collect()
}
