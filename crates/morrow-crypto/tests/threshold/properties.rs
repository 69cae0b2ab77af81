//! Random hostile sets, behaviors, arrival orders and job timings at 150 validators.

use std::sync::Arc;

use morrow_crypto::*;
use proptest::{collection::vec, prelude::*, test_runner::TestRunner};

use crate::fixture::{AUDIT_ENTROPY, RoundResult, Validators, create_statement};

const VALIDATOR_COUNT: usize = 150;

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// Small offsets, so that many subsets cancel.
    Offsets(i64, i64),
    Garbage,
    Undecodable,
    /// Valid shares: after the certificate, a passing batch sees the fault only in an audit.
    BadIdentity,
    /// Valid shares: a passing batch does not see the fault.
    BadProof,
}

#[derive(Debug)]
struct Case {
    has_seed: bool,
    /// The fault of each hostile validator, which is `hostile[i]` for the i-th fault.
    faults: Vec<Fault>,
    hostile: Vec<u16>,
    arrivals: Vec<u16>,
    /// Per arrival: whether a running job completes, and whether a late job starts.
    timings: Vec<(bool, bool)>,
    suspect_count: usize,
    entropy: [u8; 32],
}

fn generate_case() -> impl Strategy<Value = Case> {
    let offset = || prop_oneof![Just(-1), Just(1)];
    let fault = prop_oneof![
        4 => (offset(), -1..=1i64).prop_map(|(vote, seed)| Fault::Offsets(vote, seed)),
        1 => Just(Fault::Garbage),
        1 => Just(Fault::Undecodable),
        1 => Just(Fault::BadIdentity),
        1 => Just(Fault::BadProof),
    ];
    let shuffle = || Just(Vec::from_iter(0..VALIDATOR_COUNT as u16)).prop_shuffle();
    let faults = prop_oneof![
        vec(fault.clone(), 0..=3),
        vec(fault.clone(), 0..=49),
        vec(fault, 49)
    ];
    let timings = vec(
        (prop::bool::weighted(0.6), prop::bool::weighted(0.004)),
        VALIDATOR_COUNT,
    );
    let suspect_count = prop_oneof![Just(0), 0..=60usize];
    (
        any::<bool>(),
        faults,
        shuffle(),
        shuffle(),
        timings,
        suspect_count,
        any::<[u8; 32]>(),
    )
        .prop_map(
            |(has_seed, faults, hostile, arrivals, timings, suspect_count, entropy)| Case {
                has_seed,
                faults,
                hostile,
                arrivals,
                timings,
                suspect_count,
                entropy,
            },
        )
}

fn forge_vote(
    signer: &dyn Forger,
    statement: &Statement,
    mut shares: SignedShares,
    fault: Fault,
) -> SignedShares {
    match fault {
        Fault::Offsets(vote, seed) => return signer.sign_with_offsets(statement, vote, seed),
        Fault::Garbage => return signer.sign_garbage(statement, 0),
        Fault::BadIdentity => {
            return SignedShares {
                identity: Signature([1; 64]),
                ..shares
            };
        }
        Fault::Undecodable => shares.vote.0[95] ^= 1,
        Fault::BadProof => shares.proof.0[3] ^= 1,
    }
    signer.sign_bytes(statement, shares)
}

fn run_case<C: Curve>(
    validators: &Validators<C>,
    statement: &Statement,
    votes: &[SignedShares],
    case: &Case,
    is_audit: bool,
) -> RoundResult {
    let (mut collector, mut result) = (
        ShareCollector::new(statement.clone(), validators.quorum),
        RoundResult::default(),
    );
    let mut entropies = (0u32..).map(|index| {
        let mut entropy = hash_parts(&[&case.entropy, &index.to_be_bytes()]).0;
        if is_audit {
            entropy[0] = AUDIT_ENTROPY[0];
        }
        entropy
    });
    let mut running_jobs = Vec::new();
    for (&signer, &(completes_job, starts_late_job)) in case.arrivals.iter().zip(&case.timings) {
        let is_suspect = case.hostile[..case.suspect_count].contains(&signer);
        collector.add(
            signer,
            Arc::new(votes[usize::from(signer)].clone()),
            is_suspect,
        );
        if starts_late_job {
            running_jobs.extend(collector.take_late_job(entropies.next().unwrap()));
        }
        running_jobs.extend(collector.take_job(entropies.next().unwrap()));
        if completes_job {
            result.run_job(&validators.keys, &mut collector, running_jobs.pop());
        }
    }
    for entropy in entropies {
        let job = running_jobs
            .pop()
            .or_else(|| collector.take_job(entropy))
            .or_else(|| collector.take_late_job(entropy));
        if job.is_none() {
            break;
        }
        result.run_job(&validators.keys, &mut collector, job);
    }
    result
}

fn check_cases<C: Curve>(case_count: u32) {
    let validators = Validators::<C>::new(VALIDATOR_COUNT);
    let statements = [
        Statement {
            seed: None,
            ..create_statement()
        },
        create_statement(),
    ];
    let honest_votes = statements
        .each_ref()
        .map(|statement| validators.sign_all(statement));
    let config = ProptestConfig {
        cases: case_count,
        max_shrink_iters: 200,
        failure_persistence: None,
        ..ProptestConfig::default()
    };
    let outcome = TestRunner::new(config).run(&generate_case(), |case| {
        let statement = &statements[usize::from(case.has_seed)];
        let mut votes = honest_votes[usize::from(case.has_seed)].clone();
        for (&signer, &fault) in case.hostile.iter().zip(&case.faults) {
            let index = usize::from(signer);
            votes[index] = forge_vote(
                &validators.signers[index],
                statement,
                votes[index].clone(),
                fault,
            );
        }
        for is_audit in [true, false] {
            let result = run_case(&validators, statement, &votes, &case, is_audit);
            prop_assert_eq!(result.combined, Some(validators.sign_as_dealer(statement)));
            let offenders = result.list_offenders();
            prop_assert!(offenders.is_sorted_by(|left, right| left < right));
            prop_assert!(
                offenders
                    .iter()
                    .all(|signer| case.hostile[..case.faults.len()].contains(signer))
            );
            for (signer, fault) in case
                .hostile
                .iter()
                .zip(&case.faults)
                .skip(case.suspect_count)
            {
                let may_pass = matches!(
                    (fault, is_audit),
                    (Fault::BadProof, _) | (Fault::BadIdentity, false)
                );
                prop_assert!(offenders.contains(signer) || may_pass);
            }
            prop_assert!(result.sum_work(|work| work.proofs) <= VALIDATOR_COUNT);
            validators.assert_provable(statement, &result);
        }
        Ok(())
    });
    outcome.unwrap();
}

#[test]
fn certificate_and_blame_are_invariant() {
    check_cases::<Bls>(100);
}

#[test]
fn certificate_and_blame_are_invariant_on_the_portable_back_end() {
    check_cases::<PortableBls>(40);
}

#[test]
fn certificate_and_blame_are_invariant_on_the_model() {
    check_cases::<Model>(2000);
}
