//! Attacks on what binds a vote to its signer and statement: indexes, replay, framing and proofs.

use std::sync::Arc;

use morrow_crypto::*;

use crate::{
    fixture::{ENTROPY, RoundResult, Validators, create_statement},
    oracle::{self, decode_share, encode_share},
};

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
