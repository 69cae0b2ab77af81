//! Changes to a certificate that need no key.

use morrow_crypto::*;

use crate::{
    fixture::{Validators, create_statement},
    oracle::{self, TORSION_ORDERS, create_torsion, decode_signature, encode_signature},
};

fn is_accepted(
    validators: &Validators<Bls>,
    statement: &Statement,
    signature: &CombinedSignature,
) -> bool {
    let verifier = GroupVerifier::new(&validators.dealing.public.get_group_key()).unwrap();
    let verdict = verifier.verify_certificate(statement, signature);
    assert_eq!(
        validators.keys.verify_certificate(statement, signature),
        verdict
    );
    verdict
}

#[test]
fn offset_between_vote_and_seed_is_refused() {
    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let naive = Validators::<Bls>::new(4).weaken(Weakening::SummedCertificate);
    let certificate = validators.sign_as_dealer(&statement);
    assert!(is_accepted(&validators, &statement, &certificate));
    for offset in 1..=32 {
        let shifted = validators.signers[0].shift_certificate(&certificate, offset);
        assert_ne!(shifted.seed, certificate.seed);
        assert!(naive.keys.verify_certificate(&statement, &shifted));
        assert!(!is_accepted(&validators, &statement, &shifted));
    }
}

#[test]
fn offset_between_two_certificates_is_refused() {
    let validators = Validators::<Bls>::new(4);
    let statements = [b"stored 1", b"stored 2"].map(|vote| Statement {
        vote: vote.to_vec(),
        seed: None,
    });
    let shifted = [(0, 1), (1, -1)].map(|(i, offset)| {
        validators.signers[0].shift_certificate(&validators.sign_as_dealer(&statements[i]), offset)
    });
    let signature_sum = shifted
        .iter()
        .map(|signature| decode_signature(&signature.vote))
        .sum();
    let message_sum = statements
        .iter()
        .map(|statement| oracle::hash_to_g1(&statement.vote))
        .sum();
    assert!(oracle::check_pairing(
        signature_sum,
        message_sum,
        oracle::decode_group_key(&validators)
    ));
    assert!(!is_accepted(&validators, &statements[0], &shifted[0]));
    assert!(!is_accepted(&validators, &statements[1], &shifted[1]));
}

#[test]
fn torsion_on_either_signature_is_refused() {
    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let certificate = validators.sign_as_dealer(&statement);
    let seed_message = oracle::hash_to_g1(statement.seed.as_ref().unwrap());
    for torsion in TORSION_ORDERS.map(create_torsion) {
        let seed = decode_signature(&certificate.seed.unwrap()) + torsion;
        assert!(oracle::check_pairing(
            seed,
            seed_message,
            oracle::decode_group_key(&validators)
        ));
        let seed = Some(encode_signature(seed));
        assert!(!is_accepted(
            &validators,
            &statement,
            &CombinedSignature {
                seed,
                ..certificate
            }
        ));
        let vote = encode_signature(decode_signature(&certificate.vote) + torsion);
        assert!(!is_accepted(
            &validators,
            &statement,
            &CombinedSignature {
                vote,
                ..certificate
            }
        ));
    }
}

#[test]
fn seed_presence_and_order_must_match() {
    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let certificate = validators.sign_as_dealer(&statement);
    let bare_statement = Statement {
        seed: None,
        ..statement.clone()
    };
    let bare_certificate = CombinedSignature {
        seed: None,
        ..certificate
    };
    let swapped = CombinedSignature {
        vote: certificate.seed.unwrap(),
        seed: Some(certificate.vote),
    };
    assert!(is_accepted(&validators, &bare_statement, &bare_certificate));
    assert!(!is_accepted(&validators, &bare_statement, &certificate));
    assert!(!is_accepted(&validators, &statement, &bare_certificate));
    assert!(!is_accepted(&validators, &statement, &swapped));
}

/// The election must hash the seed: its raw bytes carry flags and a bounded coordinate.
#[test]
fn raw_seed_bytes_are_uneven_and_their_hash_is_not() {
    let dealing = deal_keys::<Bls>(4, 3, [1; 32]);
    let seeds: Vec<_> = (0..1500u32)
        .map(|view| dealing.sign(&view.to_be_bytes()))
        .collect();
    let count_values = |get_byte: fn(&ThresholdSignature) -> u8| {
        seeds
            .iter()
            .map(get_byte)
            .collect::<std::collections::BTreeSet<_>>()
            .len()
    };
    assert!(count_values(|seed| seed.0[0]) <= 54);
    assert!(count_values(|seed| hash_parts(&[&seed.0]).0[0]) > 245);
}
