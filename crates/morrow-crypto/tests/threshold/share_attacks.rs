//! Hostile shares. Each attack first succeeds against the naive check, where one exists.

use std::sync::Arc;

use bls12_381::G1Projective;
use morrow_crypto::*;

use crate::{
    fixture::{RoundResult, Validators, create_statement, test_back_ends},
    oracle::{self, TORSION_ORDERS, create_torsion, decode_share, encode_share},
};

/// Large enough that every back end runs a batch at the quorum of 67.
const BATCHED_COUNT: usize = 100;

test_back_ends!(
    offsets_across_two_signers,
    offsets_across_vote_and_seed,
    offsets_scaled_by_lagrange_coefficients,
    offsets_fitted_to_known_weights,
    torsion_on_shares_changes_no_certificate,
    pure_torsion_shares_are_blamed,
    valid_shares_under_a_bad_proof,
    cost_is_bounded_in_every_placement,
);

fn add_to_vote<C: Curve>(
    validators: &Validators<C>,
    signer: usize,
    offset: G1Projective,
) -> SignedShares {
    let (statement, signer) = (create_statement(), &validators.signers[signer]);
    let mut shares = signer.sign(&statement);
    shares.vote = encode_share(decode_share(&shares.vote) + offset);
    signer.sign_bytes(&statement, shares)
}

fn assert_summed_batch_is_fooled<C: Curve>(validators: Validators<C>, votes: &[SignedShares]) {
    let naive = validators
        .weaken(Weakening::SummedBatch)
        .run_round(&create_statement(), votes);
    assert_eq!((naive.list_offenders(), naive.combined), (vec![], None));
}

fn offsets_across_two_signers<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(BATCHED_COUNT), create_statement());
    let mut votes = validators.sign_all(&statement);
    votes[3] = validators.signers[3].sign_with_offsets(&statement, 1, 5);
    votes[8] = validators.signers[8].sign_with_offsets(&statement, -1, -5);
    assert_eq!(
        validators.assert_defended(&statement, &votes, &[3, 8]).work[0].batches,
        1
    );
    assert_summed_batch_is_fooled(validators, &votes);
}

fn offsets_across_vote_and_seed<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(BATCHED_COUNT), create_statement());
    let mut votes = validators.sign_all(&statement);
    votes[3] = validators.signers[3].sign_with_offsets(&statement, 1, -1);
    assert_eq!(
        validators.assert_defended(&statement, &votes, &[3]).work[0].batches,
        1
    );
    assert_summed_batch_is_fooled(validators, &votes);
}

fn offsets_scaled_by_lagrange_coefficients<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(BATCHED_COUNT), create_statement());
    let quorum: Vec<_> = (0..validators.quorum as u16).collect();
    let get_offset =
        |signer| G1Projective::generator() * oracle::compute_coefficient(&quorum, signer, 0);
    let mut votes = validators.sign_all(&statement);
    votes[0] = add_to_vote(&validators, 0, get_offset(1));
    votes[1] = add_to_vote(&validators, 1, -get_offset(0));
    validators.assert_defended(&statement, &votes, &[0, 1]);

    let validators = validators.weaken(Weakening::UnverifiedInterpolation);
    let naive = validators.run_round(&statement, &votes);
    assert_eq!(naive.combined, Some(validators.sign_as_dealer(&statement)));
    assert!(naive.rejected.is_empty());
}

/// Derives the batch weight of `votes[position]` from leaked entropy.
fn predict_weight(entropy: [u8; 32], votes: &[SignedShares], position: u64) -> Weight {
    let shares = votes
        .iter()
        .flat_map(|vote| [vote.vote.0, vote.seed.unwrap().0]);
    let first_draw = hash_parts(&[&entropy, &1u64.to_be_bytes()]);
    let key = hash_parts(&[
        &first_draw.0,
        &hash_parts(&[&Vec::from_iter(shares).concat()]).0,
    ]);
    let Weight { low, high } =
        Weight::from_digest(&hash_parts(&[&key.0, &(position + 2).to_be_bytes()]));
    Weight {
        low: low >> 24,
        high: high >> 24,
    }
}

fn offsets_fitted_to_known_weights<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(BATCHED_COUNT), create_statement());
    let leaked_entropy = [9; 32];
    let honest = validators.sign_all(&statement);
    let weights = [0, 1].map(|i| predict_weight(leaked_entropy, &honest[..validators.quorum], i));
    let offsets = weights.map(|weight| {
        G1Projective::generator() * oracle::decode_scalar(C::convert_weight(weight).to_bytes())
    });
    let mut votes = honest.clone();
    votes[0] = add_to_vote(&validators, 0, offsets[1]);
    votes[1] = add_to_vote(&validators, 1, -offsets[0]);
    let sum_shares = |votes: &[SignedShares]| {
        C::sum_weighted(
            &[0, 1].map(|i| C::decode_share(&votes[i].vote).unwrap()),
            &weights,
        )
    };
    assert_eq!(sum_shares(&votes), sum_shares(&honest));

    // The offsets change the weights, so the fit is lost. Late votes have no result to check.
    let leaked = validators.run_round_with_entropy(&statement, &votes, leaked_entropy);
    assert_eq!(leaked.list_offenders(), [0, 1]);
    assert_eq!(leaked.combined, Some(validators.sign_as_dealer(&statement)));
    let mut collector = ShareCollector::new(statement.clone(), validators.quorum);
    for (signer, shares) in (0..).zip(&votes[..validators.quorum]) {
        collector.add(signer, Arc::new(shares.clone()), false);
    }
    let (job, mut late) = (
        collector.take_late_job(leaked_entropy),
        RoundResult::default(),
    );
    late.run_job(&validators.keys, &mut collector, job);
    assert_eq!(late.list_offenders(), [0, 1]);
    validators.assert_defended(&statement, &votes, &[0, 1]);
}

#[test]
fn short_weights_miss_offsets_and_full_weights_do_not() {
    let (validators, statement) = (Validators::<Model>::new(4), create_statement());
    let mut votes = validators.sign_all(&statement);
    votes[0] = validators.signers[0].sign_with_offsets(&statement, 1, 0);
    votes[1] = validators.signers[1].sign_with_offsets(&statement, -1, 0);
    let decode =
        |votes: &[SignedShares]| [0, 1].map(|i| Model::decode_share(&votes[i].vote).unwrap());
    let (forged, honest) = (decode(&votes), decode(&validators.sign_all(&statement)));
    let mut short_pass_count = 0;
    for trial in 0..1500u32 {
        let entropy = hash_parts(&[&trial.to_be_bytes()]).0;
        let weights = [0, 1].map(|i| Weight {
            low: i64::from(entropy[i] % 16) + 1,
            high: 0,
        });
        short_pass_count += u32::from(
            Model::sum_weighted(&forged, &weights) == Model::sum_weighted(&honest, &weights),
        );
        assert_eq!(
            validators
                .run_round_with_entropy(&statement, &votes, entropy)
                .list_offenders(),
            [0, 1]
        );
    }
    assert!(
        short_pass_count > 50,
        "{short_pass_count} of 1500 passed with 4-bit weights"
    );
}

fn torsion_on_shares_changes_no_certificate<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(BATCHED_COUNT), create_statement());
    let mut votes = validators.sign_all(&statement);
    let torsion = TORSION_ORDERS.map(create_torsion);
    for signer in 0..30 {
        votes[signer] = add_to_vote(&validators, signer, torsion[signer % torsion.len()]);
        let seed = votes[signer]
            .seed
            .map(|seed| encode_share(decode_share(&seed) - torsion[signer / 6]));
        votes[signer] = validators.signers[signer].sign_bytes(
            &statement,
            SignedShares {
                seed,
                ..votes[signer].clone()
            },
        );
    }
    let expected = validators.sign_as_dealer(&statement);
    let shares: Vec<_> = votes[..validators.quorum]
        .iter()
        .map(|vote| decode_share(&vote.seed.unwrap()))
        .collect();
    let naive_seed = oracle::interpolate(&shares, 0);
    let seed_message = oracle::hash_to_g1(statement.seed.as_ref().unwrap());
    assert!(oracle::check_pairing(
        naive_seed,
        seed_message,
        oracle::decode_group_key(&validators)
    ));
    assert_ne!(Some(oracle::encode_signature(naive_seed)), expected.seed);

    // The batch sees only the G1 components, which are right, so these very shares are interpolated.
    let result = validators.assert_defended(&statement, &votes, &[]);
    assert_eq!(
        (
            result.work[0].batches,
            result.work[0].proofs,
            result.work[0].interpolations
        ),
        (1, 0, 2)
    );
}

/// The cofactor rule never relies on such a check.
#[test]
fn subgroup_check_of_a_random_combination_misses_order_3_torsion() {
    let (point, torsion) = (G1Projective::generator(), create_torsion(3));
    let is_missed = |trial: &u8| {
        let weight = &hash_parts(&[&[*trial]]).0[..16];
        bool::from(
            bls12_381::G1Affine::from(oracle::multiply_by_integer(point + torsion, weight))
                .is_torsion_free(),
        )
    };
    let miss_count = (0..150).filter(is_missed).count();
    assert!((30..70).contains(&miss_count), "{miss_count} of 150");
}

fn pure_torsion_shares_are_blamed<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(BATCHED_COUNT), create_statement());
    let mut votes = validators.sign_all(&statement);
    for (signer, order) in TORSION_ORDERS.into_iter().enumerate() {
        let shares = SignedShares {
            vote: encode_share(create_torsion(order)),
            ..votes[signer].clone()
        };
        votes[signer] = validators.signers[signer].sign_bytes(&statement, shares);
    }
    validators.assert_defended(&statement, &votes, &[0, 1, 2, 3, 4]);
}

/// Such a vote counts where a batch passes and is blamed where proofs are checked. Neither changes
/// the certificate, and the blame is provable.
fn valid_shares_under_a_bad_proof<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(BATCHED_COUNT), create_statement());
    let mut votes = validators.sign_all(&statement);
    votes[2].proof.0[0] ^= 1;
    votes[2] = validators.signers[2].sign_bytes(&statement, votes[2].clone());
    assert!(!validators.keys.verify_shares(2, &statement, &votes[2]));
    validators.assert_defended(&statement, &votes, &[]);
    votes[5] = validators.signers[5].sign_garbage(&statement, 0);
    validators.assert_defended(&statement, &votes, &[2, 5]);
}

fn cost_is_bounded_in_every_placement<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(150), create_statement());
    let honest = validators.sign_all(&statement);
    let forged: Vec<_> = validators
        .signers
        .iter()
        .map(|signer| signer.sign_garbage(&statement, 0))
        .collect();
    for placement in benchmark::Placement::list_distinct(49) {
        let kinds = placement.arrange_votes(150, 101, 49);
        let offenders: Vec<_> = (0..150)
            .filter(|&i| kinds[usize::from(i)] != benchmark::VoteKind::Valid)
            .collect();
        let mut votes = honest.clone();
        for index in offenders.iter().copied().map(usize::from) {
            votes[index] = forged[index].clone();
        }
        let result = validators.assert_defended(&statement, &votes, &offenders);
        assert_eq!(offenders.len(), 49);
        assert!(result.sum_work(|work| work.pairings) <= 3, "{placement:?}");
        assert!(result.sum_work(|work| work.proofs) <= 150, "{placement:?}");
    }
}

#[test]
fn bisection_pays_per_invalid_share() {
    let (validators, statement) = (
        Validators::<Model>::new(150).weaken(Weakening::Bisection),
        create_statement(),
    );
    let mut votes = validators.sign_all(&statement);
    let offenders: Vec<_> = (0..98).step_by(2).collect();
    for &signer in &offenders {
        votes[usize::from(signer)] =
            validators.signers[usize::from(signer)].sign_garbage(&statement, 0);
    }
    assert!(
        validators
            .assert_defended(&statement, &votes, &offenders)
            .sum_work(|work| work.pairings)
            > 133
    );
}

#[test]
fn one_unverified_share_stalls_the_round() {
    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let mut votes = validators.sign_all(&statement);
    votes[0] = validators.signers[0].sign_garbage(&statement, 0);
    validators.assert_defended(&statement, &votes, &[0]);
    let naive = validators
        .weaken(Weakening::UnverifiedInterpolation)
        .run_round(&statement, &votes);
    assert_eq!(naive.combined, None);
}
