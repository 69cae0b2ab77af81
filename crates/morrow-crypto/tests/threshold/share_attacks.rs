//! Hostile shares. Each attack first succeeds against the naive check, where one exists.

use std::sync::Arc;

use bls12_381::{G1Projective, Scalar as OracleScalar};
use morrow_crypto::*;

use crate::{
    fixture::{ENTROPY, RoundResult, Validators, create_statement, test_back_ends},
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

/// Derives the batch weight of the vote at `position` from leaked entropy.
fn predict_weight<C: Curve>(entropy: [u8; 32], position: u64) -> OracleScalar {
    let digest = hash_parts(&[&entropy, &(position + 2).to_be_bytes()]);
    oracle::decode_scalar(C::convert_weight(Weight::from_digest(&digest)).to_bytes())
}

fn offsets_fitted_to_known_weights<C: Curve>() {
    let (validators, statement) = (Validators::<C>::new(BATCHED_COUNT), create_statement());
    let leaked_entropy = [9; 32];
    let get_offset =
        |position| G1Projective::generator() * predict_weight::<C>(leaked_entropy, position);
    let mut votes = validators.sign_all(&statement);
    votes[0] = add_to_vote(&validators, 0, get_offset(1));
    votes[1] = add_to_vote(&validators, 1, -get_offset(0));

    // The batch is fooled; the check of the result still withholds the wrong certificate.
    let leaked = validators.run_round_with_entropy(&statement, &votes, leaked_entropy);
    assert_eq!((leaked.list_offenders(), leaked.combined), (vec![], None));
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

#[test]
fn borrowed_repeated_and_out_of_range_indexes_do_not_count() {
    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let votes = validators.sign_all(&statement);
    let run_votes = |entries: &[(u16, &SignedShares)]| {
        let (mut collector, mut result) = (
            ShareCollector::new(statement.clone(), 3),
            RoundResult::default(),
        );
        for &(signer, shares) in entries {
            collector.add(signer, Arc::new(shares.clone()), false);
        }
        let job = collector.take_job(ENTROPY);
        result.run_job(&validators.keys, &mut collector, job);
        validators.assert_provable(&statement, &result);
        assert_eq!(result.combined, None);
        result
            .rejected
            .iter()
            .map(|rejected| (rejected.signer, rejected.reason))
            .collect::<Vec<_>>()
    };
    let signed_copy = validators.signers[2].sign_bytes(&statement, votes[1].clone());
    for (signer, shares, reason) in [
        (2, &votes[1], RejectReason::InvalidIdentity),
        (2, &signed_copy, RejectReason::InvalidShare),
        (4, &votes[2], RejectReason::InvalidIdentity),
        (u16::MAX, &votes[2], RejectReason::InvalidIdentity),
    ] {
        assert_eq!(
            run_votes(&[(0, &votes[0]), (1, &votes[1]), (signer, shares)]),
            [(signer, reason)]
        );
        assert!(!validators.keys.verify_shares(signer, &statement, shares));
    }
    assert_eq!(
        run_votes(&[(0, &votes[0]), (1, &votes[1]), (1, &votes[1])]),
        []
    );
    // Index 0 is evaluated at 1, so no validator holds the group secret.
    let first_share = oracle::encode_signature(decode_share(&votes[0].vote));
    assert_ne!(first_share, validators.dealing.sign(&statement.vote));
}

#[test]
fn votes_do_not_replay_under_another_statement() {
    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let shares = validators.signers[0].sign(&statement);
    let create = |vote: &[u8], seed: Option<&[u8]>| Statement {
        vote: vote.to_vec(),
        seed: seed.map(<[u8]>::to_vec),
    };
    for other in [
        create(b"notarize 8", Some(b"seed 7")),
        create(b"notarize 7", Some(b"seed 8")),
        create(b"seed 7", Some(b"notarize 7")),
        create(b"notarize 7s", Some(b"eed 7")),
        create(b"notarize 7", None),
    ] {
        assert!(!validators.keys.verify_identity(0, &other, &shares));
        assert!(!validators.keys.verify_shares(0, &other, &shares));
        assert!(
            !validators
                .keys
                .verify_certificate(&other, &validators.sign_as_dealer(&statement))
        );
    }
}

#[test]
fn a_share_computed_from_a_quorum_frames_nobody() {
    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let shares: Vec<_> = validators.sign_all(&statement)[..3]
        .iter()
        .map(|vote| decode_share(&vote.vote))
        .collect();
    let framed_share = oracle::interpolate(&shares, 4);
    let victim_key = oracle::derive_key(&validators.dealing.shares[3]);
    assert!(oracle::check_pairing(
        framed_share,
        oracle::hash_to_g1(&statement.vote),
        victim_key
    ));

    let other_vote = validators.signers[3].sign(&Statement {
        vote: b"another block".to_vec(),
        ..statement.clone()
    });
    let framed = SignedShares {
        vote: encode_share(framed_share),
        ..other_vote
    };
    assert!(!validators.keys.verify_identity(3, &statement, &framed));
    assert!(!validators.keys.verify_identity(
        3,
        &statement,
        &validators.signers[0].sign_bytes(&statement, framed)
    ));
}

#[test]
fn identity_signature_covers_every_byte_of_a_vote() {
    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let bytes = borsh::to_vec(&validators.signers[1].sign(&statement)).unwrap();
    let is_accepted = |bytes: &[u8]| {
        borsh::from_slice(bytes)
            .is_ok_and(|shares| validators.keys.verify_identity(1, &statement, &shares))
    };
    assert!(is_accepted(&bytes));
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1 << (index % 8);
        assert!(!is_accepted(&changed), "byte {index}");
    }
}

fn split_proof(shares: &SignedShares) -> (Scalar, Scalar) {
    let challenge = Bls::convert_weight(Weight::from_bytes(shares.proof.0.first_chunk().unwrap()));
    (
        challenge,
        Scalar::from_bytes(shares.proof.0.last_chunk().unwrap()).unwrap(),
    )
}

#[test]
fn proof_nonces_never_repeat() {
    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let secret: Scalar = validators.dealing.shares[0].to_scalar().unwrap();
    let signer = &validators.signers[0];
    let proofs = [
        signer.sign(&statement),
        signer.sign(&Statement {
            vote: b"nullify 7".to_vec(),
            ..statement.clone()
        }),
        signer.sign(&Statement {
            seed: Some(b"seed 8".to_vec()),
            ..statement.clone()
        }),
        signer.sign(&Statement {
            seed: None,
            ..statement.clone()
        }),
        signer.sign_with_offsets(&statement, 1, 0),
        signer.sign_with_offsets(&statement, 0, 1),
    ]
    .map(|shares| split_proof(&shares));
    let extract_secret =
        |(c1, z1): (Scalar, Scalar), (c2, z2): (Scalar, Scalar)| (z1 - z2) * (c2 - c1).invert();
    let nonce = proofs[0].1 + proofs[0].0 * secret;
    assert_eq!(
        extract_secret(proofs[0], (proofs[1].0, nonce - proofs[1].0 * secret)),
        secret
    );
    for (index, &first) in proofs.iter().enumerate() {
        assert!(
            proofs[..index]
                .iter()
                .all(|&second| extract_secret(first, second) != secret)
        );
    }
    assert_eq!(signer.sign(&statement), signer.sign(&statement));
}

/// With a challenge that omits the shares, a prover could fix a wrong commitment, learn the
/// challenge, and solve the verification equation for a wrong share.
#[test]
fn shares_chosen_after_the_challenge_fail() {
    let statement = Statement {
        seed: None,
        ..create_statement()
    };
    let validators = Validators::<Bls>::new(4);
    let secret: Scalar = validators.dealing.shares[0].to_scalar().unwrap();
    let honest = validators.signers[0].sign(&statement);
    let (message, nonce) = (Bls::hash_to_group(&statement.vote), Scalar::from_u64(5));
    let forge = |commitment: G1| {
        let length = (statement.vote.len() as u64).to_be_bytes();
        let digest = hash_parts(&[
            b"\x19morrow/v1/share-statement",
            &length,
            &statement.vote,
            &[0],
        ]);
        let public_share = validators.dealing.public.get_public_shares()[0];
        let commitments =
            [G1::generator() * nonce, commitment].map(|point| Bls::encode_share(point).0);
        let parts: [&[u8]; 5] = [
            b"\x19morrow/v1/share-challenge",
            &public_share.0,
            &digest.0,
            &honest.vote.0,
            commitments.as_flattened(),
        ];
        let challenge = Weight::from_digest(&hash_parts(&parts));
        let response = nonce - Bls::convert_weight(challenge) * secret;
        let share = (commitment - message * response) * Bls::convert_weight(challenge).invert();
        let proof = ShareProof(
            [&challenge.to_bytes()[..], &response.to_bytes()]
                .concat()
                .try_into()
                .unwrap(),
        );
        SignedShares {
            vote: Bls::encode_share(share),
            proof,
            ..honest.clone()
        }
    };
    assert!(
        validators
            .keys
            .verify_shares(0, &statement, &forge(message * nonce))
    );
    let forged = forge(message * nonce + G1::generator());
    assert_ne!(forged.vote, honest.vote);
    assert!(!validators.keys.verify_shares(0, &statement, &forged));
}
