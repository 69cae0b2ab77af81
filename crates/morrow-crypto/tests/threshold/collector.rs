//! When a collector asks for work, and what it asks for.

use std::sync::Arc;

use morrow_crypto::*;

use crate::fixture::{
    AUDIT_ENTROPY, ENTROPY, RoundResult, Validators, create_statement, test_back_ends,
};

test_back_ends!(
    honest_votes_certify_with_no_fallback,
    a_vote_without_an_identity_signature_never_counts
);

fn honest_votes_certify_with_no_fallback<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(150), create_statement());
    let votes = validators.sign_all(&statement);
    for vote_count in [100, 101, 150] {
        let (mut collector, mut result) = (
            ShareCollector::new(statement.clone(), 101),
            RoundResult::default(),
        );
        for (signer, shares) in (0..vote_count).zip(&votes) {
            collector.add(signer, Arc::new(shares.clone()), false);
        }
        let job = collector.take_job(ENTROPY);
        result.run_job(&validators.keys, &mut collector, job);
        let expected_work = ShareWork {
            batched_keys: vote_count.into(),
            batched_identities: vote_count.into(),
            batches: 1,
            batched_shares: 2 * usize::from(vote_count),
            pairings: 1,
            interpolations: 2,
            ..ShareWork::default()
        };
        let has_quorum = vote_count >= 101;
        assert_eq!(
            result.work,
            Vec::from_iter(has_quorum.then_some(expected_work))
        );
        assert_eq!(
            result.combined,
            has_quorum.then(|| validators.sign_as_dealer(&statement))
        );
        assert!(!collector.has_job());
    }
}

/// Ten validators with a quorum of seven.
struct Scenario {
    validators: Validators<Model>,
    collector: ShareCollector,
    result: RoundResult,
}

impl Scenario {
    fn new() -> Self {
        Self {
            validators: Validators::new(10),
            collector: ShareCollector::new(create_statement(), 7),
            result: RoundResult::default(),
        }
    }

    fn add_votes(&mut self, signers: std::ops::Range<u16>, offset: i64, is_suspect: bool) {
        for signer in signers {
            let shares = self.validators.signers[usize::from(signer)].sign_with_offsets(
                &create_statement(),
                offset,
                0,
            );
            self.collector.add(signer, Arc::new(shares), is_suspect);
        }
    }

    fn run_job(&mut self, job: Option<ShareJob>) -> ShareWork {
        assert!(job.is_some());
        self.result
            .run_job(&self.validators.keys, &mut self.collector, job);
        *self.result.work.last().unwrap()
    }

    fn run_next_job(&mut self) -> ShareWork {
        let job = self.collector.take_job(ENTROPY);
        self.run_job(job)
    }

    fn run_late_job(&mut self) -> ShareWork {
        let job = self.collector.take_late_job(ENTROPY);
        self.run_job(job)
    }
}

#[test]
fn suspects_are_not_checked_if_the_quorum_does_not_need_them() {
    let mut scenario = Scenario::new();
    scenario.add_votes(0..3, 1, true);
    scenario.add_votes(3..10, 0, false);
    let work = scenario.run_next_job();
    assert_eq!((work.batches, work.proofs, work.batched_keys), (1, 0, 7));
    assert!(scenario.result.combined.is_some() && !scenario.collector.has_late_job());
}

#[test]
fn invalid_suspects_neither_fail_nor_split_the_batch() {
    let mut scenario = Scenario::new();
    scenario.add_votes(0..3, 1, true);
    scenario.add_votes(3..7, 0, false);
    let work = scenario.run_next_job();
    assert_eq!((work.batches, work.proofs), (0, 3));
    assert_eq!(scenario.result.list_offenders(), [0, 1, 2]);
    scenario.add_votes(7..10, 0, false);
    let work = scenario.run_next_job();
    assert_eq!((work.batched_shares, work.proofs), (14, 0));
    assert!(scenario.result.combined.is_some());
}

#[test]
fn a_repaired_suspect_counts_again() {
    let mut scenario = Scenario::new();
    scenario.add_votes(0..3, 0, true);
    scenario.add_votes(3..9, 0, false);
    assert_eq!(scenario.run_next_job().proofs, 1);
    assert!(scenario.result.combined.is_some() && scenario.result.rejected.is_empty());
}

#[test]
fn votes_that_arrive_during_a_job_wait_for_its_outcome() {
    let mut scenario = Scenario::new();
    scenario.add_votes(0..1, 1, false);
    scenario.add_votes(1..7, 0, false);
    let job = scenario.collector.take_job(ENTROPY);
    scenario.add_votes(7..10, 0, false);
    assert!(!scenario.collector.has_job());
    scenario.run_job(job);
    let work = scenario.run_next_job();
    assert_eq!((work.batches, work.proofs), (0, 3));
    assert!(scenario.result.combined.is_some());
}

#[test]
fn closing_during_a_job_keeps_the_blame_and_drops_the_certificate() {
    let mut scenario = Scenario::new();
    scenario.add_votes(0..1, 1, false);
    scenario.add_votes(1..8, 0, false);
    let job = scenario.collector.take_job(ENTROPY);
    scenario.collector.close();
    scenario.add_votes(8..10, 1, false);
    scenario.run_late_job();
    scenario.run_job(job);
    assert_eq!(
        (scenario.result.combined, scenario.result.list_offenders()),
        (None, vec![0, 8, 9])
    );
    assert!(!scenario.collector.has_job() && !scenario.collector.has_late_job());
}

#[test]
fn votes_verified_by_a_late_job_still_count() {
    let mut scenario = Scenario::new();
    scenario.add_votes(0..7, 0, false);
    assert_eq!(scenario.run_late_job().interpolations, 0);
    let work = scenario.run_next_job();
    assert_eq!((work.batches, work.proofs, work.interpolations), (0, 0, 2));
    assert!(scenario.result.combined.is_some());
}

#[test]
fn valid_shares_under_an_invalid_identity_signature_do_not_count() {
    let (validators, statement) = (Validators::<Bls>::new(16), create_statement());
    let mut votes = validators.sign_all(&statement);
    votes[4].identity.0[0] ^= 1;
    let result = validators.run_round(&statement, &votes[..validators.quorum]);
    assert_eq!((result.combined, result.list_offenders()), (None, vec![4]));
    assert_eq!(
        validators
            .assert_defended(&statement, &votes, &[4])
            .rejected[0]
            .reason,
        RejectReason::InvalidIdentity
    );
}

#[test]
fn an_audit_or_a_failed_batch_finds_a_late_invalid_identity_signature() {
    let (validators, statement) = (Validators::<Bls>::new(100), create_statement());
    let mut votes = validators.sign_all(&statement);
    for signer in [4, 90] {
        votes[signer].identity.0[0] ^= 1;
    }
    validators.assert_defended(&statement, &votes, &[4]);

    let audited = validators.run_round_with_entropy(&statement, &votes, AUDIT_ENTROPY);
    assert_eq!(audited.list_offenders(), [4, 90]);
    assert_eq!(
        audited.combined,
        Some(validators.sign_as_dealer(&statement))
    );
    validators.assert_provable(&statement, &audited);

    votes[5] = validators.signers[5].sign_garbage(&statement, 0);
    validators.assert_defended(&statement, &votes, &[4, 5, 90]);
}

#[test]
fn a_suspect_with_an_invalid_identity_signature_does_not_count() {
    let mut scenario = Scenario::new();
    let mut shares = scenario.validators.signers[0].sign(&create_statement());
    shares.identity.0[0] ^= 1;
    scenario.collector.add(0, Arc::new(shares), true);
    scenario.add_votes(1..7, 0, false);
    scenario.run_next_job();
    assert_eq!(
        (scenario.result.combined, scenario.result.list_offenders()),
        (None, vec![0])
    );
}

#[test]
fn an_outcome_tells_whether_its_job_was_late() {
    let mut scenario = Scenario::new();
    scenario.add_votes(0..7, 0, false);
    let job = scenario.collector.take_job(ENTROPY).unwrap();
    scenario.add_votes(7..10, 0, false);
    let late_job = scenario.collector.take_late_job(ENTROPY).unwrap();
    let is_late = |job| scenario.validators.keys.check_shares(job).is_late();
    assert_eq!([job, late_job].map(is_late), [false, true]);
}

fn a_vote_without_an_identity_signature_never_counts<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(150), create_statement());
    let mut votes = validators.sign_all(&statement);
    for shares in &mut votes[..52] {
        shares.identity = Signature([0; 64]);
    }
    // A late job of an open round also adds to the quorum.
    for late_job_signer in [None, Some(60)] {
        let mut collector = ShareCollector::new(statement.clone(), validators.quorum);
        let mut result = RoundResult::default();
        for (signer, shares) in (0..).zip(&votes) {
            collector.add(signer, Arc::new(shares.clone()), false);
            let job = if late_job_signer == Some(signer) {
                collector.take_late_job(ENTROPY)
            } else {
                collector.take_job(ENTROPY)
            };
            result.run_job(&validators.keys, &mut collector, job);
        }
        assert_eq!(result.combined, None);
        assert_eq!(result.list_offenders(), Vec::from_iter(0..52));
    }
}
