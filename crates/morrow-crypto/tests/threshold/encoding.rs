//! Identity, off-curve, off-subgroup and non-canonical encodings, and the text form of wire values.

use bls12_381::{G1Affine, G1Projective};
use morrow_crypto::*;

use crate::{
    fixture::{Validators, create_statement},
    oracle::{self, create_torsion},
};

const MODULUS: &str = "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";

/// Adds p to a 48-byte big-endian coordinate; `None` if the sum would reach the flag bits.
fn add_modulus(coordinate: &[u8]) -> Option<Vec<u8>> {
    let mut sum = hex::decode(MODULUS).unwrap();
    let mut carry = 0;
    for (byte, &addend) in sum.iter_mut().zip(coordinate).rev() {
        let value = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (value as u8, value >> 8);
    }
    (sum[0] & 0xe0 == coordinate[0] & 0xe0).then_some(sum)
}

fn flip_bits<const N: usize>(mut bytes: [u8; N], index: usize, mask: u8) -> [u8; N] {
    bytes[index] ^= mask;
    bytes
}

#[test]
fn malformed_shares_are_blamed() {
    let validators = Validators::<Bls>::new(4);
    let (statement, votes, unreduced_x) = (0..=u8::MAX)
        .find_map(|view| {
            let statement = Statement {
                vote: vec![view],
                ..create_statement()
            };
            let votes = validators.sign_all(&statement);
            let unreduced_x = add_modulus(&votes[0].vote.0[..48])?;
            Some((statement, votes, unreduced_x))
        })
        .unwrap();
    let share = votes[0].vote.0;
    let compressed = G1Affine::from(oracle::decode_share(&votes[0].vote)).to_compressed();
    let compressed_with_junk: [u8; 96] = [compressed, [0xab; 48]].concat().try_into().unwrap();
    let malformed_points = [
        [0; 96],
        [0xff; 96],
        G1Affine::identity().to_uncompressed(),
        oracle::encode_share(create_torsion(3)).0,
        flip_bits(share, 95, 1),
        flip_bits(share, 0, 0x20),
        flip_bits(share, 0, 0x40),
        flip_bits(share, 0, 0x80),
        flip_bits(share, 48, 0x80),
        compressed_with_junk,
        [&unreduced_x, &share[48..]].concat().try_into().unwrap(),
    ];
    let honest = &votes[0];
    let mut malformed = vec![
        SignedShares {
            seed: None,
            ..honest.clone()
        },
        SignedShares {
            proof: ShareProof([0xff; 48]),
            ..honest.clone()
        },
        SignedShares {
            proof: ShareProof([0; 48]),
            ..honest.clone()
        },
    ];
    for point in malformed_points.map(ShareBytes) {
        assert!(Bls::decode_share(&point).is_none(), "{point}");
        malformed.push(SignedShares {
            vote: point,
            ..honest.clone()
        });
        malformed.push(SignedShares {
            seed: Some(point),
            ..honest.clone()
        });
    }
    for shares in malformed {
        let mut votes = votes.clone();
        votes[0] = validators.signers[0].sign_bytes(&statement, shares);
        validators.assert_defended(&statement, &votes, &[0]);
    }
}

#[test]
fn unexpected_seed_share_is_blamed() {
    let (validators, statement) = (
        Validators::<Bls>::new(4),
        Statement {
            seed: None,
            ..create_statement()
        },
    );
    let mut votes = validators.sign_all(&statement);
    votes[1] = validators.signers[1].sign_bytes(
        &statement,
        SignedShares {
            seed: Some(votes[1].vote),
            ..votes[1].clone()
        },
    );
    validators.assert_defended(&statement, &votes, &[1]);
}

#[test]
fn a_signature_has_exactly_one_encoding() {
    let validators = Validators::<Bls>::new(4);
    let (statement, signature, unreduced) = (0..=u8::MAX)
        .find_map(|view| {
            let statement = Statement {
                vote: vec![view],
                seed: None,
            };
            let signature = validators.dealing.sign(&statement.vote).0;
            Some((statement, signature, add_modulus(&signature)?))
        })
        .unwrap();
    let is_accepted = |bytes| {
        let signature = CombinedSignature {
            vote: ThresholdSignature(bytes),
            seed: None,
        };
        validators.keys.verify_certificate(&statement, &signature)
    };
    assert!(is_accepted(signature));
    assert!(!is_accepted(unreduced.try_into().unwrap()));
    assert!((0..384).all(|bit| !is_accepted(flip_bits(signature, bit / 8, 1 << (bit % 8)))));
    for point in [
        G1Projective::identity(),
        create_torsion(3),
        create_torsion(11),
    ] {
        assert!(!is_accepted(oracle::encode_signature(point).0));
    }
    assert!(!is_accepted([0; 48]) && !is_accepted([0xff; 48]));
}

#[test]
fn wire_values_round_trip_as_lower_case_hex() {
    let digest = hash_parts(&[b"a", b"bc"]);
    let text = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assert_eq!(serde_json::to_value(digest).unwrap(), text);
    assert_eq!(text.to_uppercase().parse(), Ok(digest));
    let error = text[2..].parse::<Digest>().unwrap_err().to_string();
    assert!(
        error.starts_with("Digest must be 64 hexadecimal digits"),
        "{error}"
    );

    let (validators, statement) = (Validators::<Bls>::new(4), create_statement());
    let values = (
        validators.dealing.public,
        validators.signers[0].sign(&statement),
        statement,
    );
    assert_eq!(
        values,
        serde_json::from_str(&serde_json::to_string(&values).unwrap()).unwrap()
    );
    assert_eq!(
        values,
        borsh::from_slice(&borsh::to_vec(&values).unwrap()).unwrap()
    );
}

#[test]
fn debug_output_holds_no_secret() {
    let validators = Validators::<Bls>::new(4);
    let (share, identity) = (&validators.dealing.shares[0], &validators.identities[0]);
    let scalar: Scalar = share.to_scalar().unwrap();
    let text = format!(
        "{share:?} {identity:?} {scalar:?} {:?} {:?}",
        validators.signers[0], validators.dealing
    );
    for secret in [share.to_bytes(), identity.to_seed()] {
        assert!(
            !text.contains(&hex::encode(secret)) && !text.contains(&format!("{secret:?}")),
            "{text}"
        );
    }
}
