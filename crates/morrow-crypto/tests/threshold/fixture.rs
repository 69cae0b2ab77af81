//! A validator set with every secret, and a driver for one round.

use std::sync::Arc;

use morrow_crypto::*;

pub const ENTROPY: [u8; 32] = [7; 32];
/// A first byte of zero makes a job of a closed round check identity signatures before its batch.
pub const AUDIT_ENTROPY: [u8; 32] = [0; 32];

pub struct Validators<C: Curve> {
    pub dealing: Dealing,
    pub identities: Vec<SigningKey>,
    pub signers: Vec<ShareSigner<C>>,
    pub keys: KeySet<C>,
    pub quorum: usize,
}

/// What a round established.
#[derive(Debug, Default)]
pub struct RoundResult {
    pub combined: Option<CombinedSignature>,
    pub rejected: Vec<Rejected>,
    pub work: Vec<ShareWork>,
}

impl RoundResult {
    pub fn run_job(
        &mut self,
        keys: &dyn Verifier,
        collector: &mut ShareCollector,
        job: Option<ShareJob>,
    ) {
        let Some(job) = job else { return };
        let outcome = keys.check_shares(job);
        self.work.push(*outcome.get_work());
        let progress = collector.complete(outcome);
        assert!(
            self.combined.is_none() || progress.combined.is_none(),
            "combined twice"
        );
        self.combined = self.combined.or(progress.combined);
        self.rejected.extend(progress.rejected);
    }

    pub fn list_offenders(&self) -> Vec<u16> {
        let mut offenders: Vec<_> = self
            .rejected
            .iter()
            .map(|rejected| rejected.signer)
            .collect();
        offenders.sort_unstable();
        offenders
    }

    pub fn sum_work(&self, get_count: fn(&ShareWork) -> usize) -> usize {
        self.work.iter().map(get_count).sum()
    }
}

pub fn create_statement() -> Statement {
    Statement {
        vote: b"notarize 7".to_vec(),
        seed: Some(b"seed 7".to_vec()),
    }
}

impl<C: Curve> Validators<C> {
    pub fn new(validator_count: usize) -> Self {
        let quorum = validator_count - (validator_count - 1) / 3;
        let dealing = deal_keys::<C>(validator_count, quorum, [1; 32]);
        let identities: Vec<_> = (0..validator_count as u16)
            .map(|index| SigningKey::from_seed(hash_parts(&[&index.to_be_bytes()]).0))
            .collect();
        let signers = (0..)
            .zip(&identities)
            .zip(&dealing.shares)
            .map(|((index, identity), share)| {
                ShareSigner::new(&dealing.public, index, share, identity).unwrap()
            })
            .collect();
        let public_keys: Vec<_> = identities.iter().map(SigningKey::public_key).collect();
        let keys = KeySet::new(&dealing.public, &public_keys).unwrap();
        Self {
            dealing,
            identities,
            signers,
            keys,
            quorum,
        }
    }

    pub fn list_public_keys(&self) -> Vec<PublicKey> {
        self.identities.iter().map(SigningKey::public_key).collect()
    }

    pub fn weaken(self, weakening: Weakening) -> Self {
        Self {
            keys: self.keys.weaken(weakening),
            ..self
        }
    }

    pub fn sign_all(&self, statement: &Statement) -> Vec<SignedShares> {
        self.signers
            .iter()
            .map(|signer| signer.sign(statement))
            .collect()
    }

    pub fn sign_as_dealer(&self, statement: &Statement) -> CombinedSignature {
        CombinedSignature {
            vote: self.dealing.sign(&statement.vote),
            seed: statement.seed.as_ref().map(|seed| self.dealing.sign(seed)),
        }
    }

    /// Delivers `votes` in index order, runs each job at once, and ends with the late check.
    pub fn run_round(&self, statement: &Statement, votes: &[SignedShares]) -> RoundResult {
        self.run_round_with_entropy(statement, votes, ENTROPY)
    }

    pub fn run_round_with_entropy(
        &self,
        statement: &Statement,
        votes: &[SignedShares],
        entropy: [u8; 32],
    ) -> RoundResult {
        let mut collector = ShareCollector::new(statement.clone(), self.quorum);
        let mut result = RoundResult::default();
        for (signer, shares) in (0..).zip(votes) {
            collector.add(signer, Arc::new(shares.clone()), false);
            let job = collector.take_job(entropy);
            result.run_job(&self.keys, &mut collector, job);
        }
        let job = collector.take_late_job(entropy);
        result.run_job(&self.keys, &mut collector, job);
        result
    }

    /// Asserts the one right certificate, and blame for exactly `offenders` that a third party confirms.
    pub fn assert_defended(
        &self,
        statement: &Statement,
        votes: &[SignedShares],
        offenders: &[u16],
    ) -> RoundResult {
        let result = self.run_round(statement, votes);
        assert_eq!(result.combined, Some(self.sign_as_dealer(statement)));
        assert_eq!(result.list_offenders(), offenders);
        self.assert_provable(statement, &result);
        result
    }

    pub fn assert_provable(&self, statement: &Statement, result: &RoundResult) {
        for Rejected {
            signer,
            shares,
            reason,
        } in &result.rejected
        {
            let is_signed = self.keys.verify_identity(*signer, statement, shares);
            assert_eq!(is_signed, *reason == RejectReason::InvalidShare);
            assert!(!is_signed || !self.keys.verify_shares(*signer, statement, shares));
        }
    }
}

/// Defines one test per real arithmetic back end, from a function that is generic over the curve.
macro_rules! test_back_ends {
    ($($name:ident),* $(,)?) => {$(
        mod $name {
            #[test]
            fn detected() {
                super::$name::<morrow_crypto::Bls>();
            }

            #[test]
            fn portable() {
                super::$name::<morrow_crypto::PortableBls>();
            }
        }
    )*};
}
pub(crate) use test_back_ends;
