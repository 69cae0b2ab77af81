//! BLS12-381 through an independent library.

use bls12_381::{
    G1Affine, G1Projective, G2Affine, G2Projective, Scalar,
    hash_to_curve::{ExpandMsgXmd, HashToCurve},
    pairing,
};
use morrow_crypto::{
    Bls, CertificateVerifier, Curve, Group, GroupVerifier, SecretShare, ShareBytes,
    ThresholdSignature, hash_parts,
};

use crate::fixture::{Validators, create_statement};

/// The prime factors of the effective cofactor.
pub const TORSION_ORDERS: [u64; 5] = [3, 11, 10177, 859_267, 52_437_899];

pub fn hash_to_g1(message: &[u8]) -> G1Projective {
    let tag = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
    <G1Projective as HashToCurve<ExpandMsgXmd<sha2_oracle::Sha256>>>::hash_to_curve([message], tag)
}

/// Multiplies by a big-endian integer, with no assumption about the point's order.
pub fn multiply_by_integer(point: G1Projective, integer: &[u8]) -> G1Projective {
    let bits = integer
        .iter()
        .flat_map(|byte| (0..8).rev().map(move |bit| byte >> bit & 1 == 1));
    bits.fold(G1Projective::identity(), |sum, is_set| {
        if is_set {
            sum.double() + point
        } else {
            sum.double()
        }
    })
}

/// Returns a curve point of the prime `order`.
pub fn create_torsion(order: u64) -> G1Projective {
    let mut group_order_minus_one = (-Scalar::one()).to_bytes();
    group_order_minus_one.reverse();
    let mut candidates = (0..=u8::MAX).filter_map(|x| {
        let mut bytes = [0; 48];
        (bytes[0], bytes[46], bytes[47]) = (0x80, 1, x);
        let point = G1Projective::from(G1Affine::from_compressed_unchecked(&bytes).into_option()?);
        let torsion = multiply_by_integer(point, &group_order_minus_one) + point;
        Some(multiply_by_integer(
            torsion,
            &(Bls::COFACTOR / order).to_be_bytes(),
        ))
    });
    let point = candidates
        .find(|point| *point != G1Projective::identity())
        .unwrap();
    assert_eq!(
        multiply_by_integer(point, &order.to_be_bytes()),
        G1Projective::identity()
    );
    point
}

pub fn decode_share(share: &ShareBytes) -> G1Projective {
    G1Affine::from_uncompressed_unchecked(&share.0)
        .unwrap()
        .into()
}

pub fn encode_share(point: G1Projective) -> ShareBytes {
    ShareBytes(G1Affine::from(point).to_uncompressed())
}

pub fn decode_signature(signature: &ThresholdSignature) -> G1Projective {
    G1Affine::from_compressed_unchecked(&signature.0)
        .unwrap()
        .into()
}

pub fn encode_signature(point: G1Projective) -> ThresholdSignature {
    ThresholdSignature(G1Affine::from(point).to_compressed())
}

pub fn decode_scalar(mut big_endian: [u8; 32]) -> Scalar {
    big_endian.reverse();
    Scalar::from_bytes(&big_endian).unwrap()
}

pub fn derive_key(share: &SecretShare) -> G2Projective {
    G2Projective::generator() * decode_scalar(share.to_bytes())
}

pub fn decode_group_key<C: Curve>(validators: &Validators<C>) -> G2Projective {
    G2Affine::from_compressed(&validators.dealing.public.get_group_key().0)
        .unwrap()
        .into()
}

/// The textbook equation, with no subgroup check.
pub fn check_pairing(signature: G1Projective, message: G1Projective, key: G2Projective) -> bool {
    pairing(&signature.into(), &G2Affine::generator()) == pairing(&message.into(), &key.into())
}

/// The textbook Lagrange coefficient of `signer` among `signers`, at `x`.
pub fn compute_coefficient(signers: &[u16], signer: u16, x: u64) -> Scalar {
    let to_point = |index: u16| Scalar::from(u64::from(index) + 1);
    let factors = signers
        .iter()
        .filter(|&&other| other != signer)
        .map(|&other| {
            (Scalar::from(x) - to_point(other))
                * (to_point(signer) - to_point(other)).invert().unwrap()
        });
    factors.product()
}

/// Interpolates the shares of validators 0, 1, ... at `x`, with no check at all.
pub fn interpolate(shares: &[G1Projective], x: u64) -> G1Projective {
    let signers: Vec<_> = (0..shares.len() as u16).collect();
    let terms = signers.iter().zip(shares).map(|(&signer, &share)| {
        let mut coefficient = compute_coefficient(&signers, signer, x).to_bytes();
        coefficient.reverse();
        multiply_by_integer(share, &coefficient)
    });
    terms.sum()
}

#[test]
fn hash_to_curve_matches() {
    for length in [0, 1, 31, 32, 55, 56, 64, 130, 5000] {
        let message: Vec<_> = hash_parts(&[&[length as u8]])
            .0
            .into_iter()
            .cycle()
            .take(length)
            .collect();
        assert_eq!(
            Bls::hash_to_group(&message).to_bytes(),
            encode_signature(hash_to_g1(&message)).0
        );
    }
}

#[test]
fn independent_library_accepts_certificates() {
    for validator_count in [4, 150] {
        let validators = Validators::<Bls>::new(validator_count);
        let statement = create_statement();
        let combined = validators
            .run_round(&statement, &validators.sign_all(&statement))
            .combined
            .unwrap();
        let key = decode_group_key(&validators);
        let decode_strictly =
            |signature: ThresholdSignature| G1Affine::from_compressed(&signature.0).unwrap().into();
        let (vote, seed) = (
            decode_strictly(combined.vote),
            decode_strictly(combined.seed.unwrap()),
        );
        assert!(check_pairing(vote, hash_to_g1(&statement.vote), key));
        assert!(check_pairing(
            seed,
            hash_to_g1(statement.seed.as_ref().unwrap()),
            key
        ));
        assert!(!check_pairing(seed, hash_to_g1(&statement.vote), key));
        let verifier = GroupVerifier::new(&validators.dealing.public.get_group_key()).unwrap();
        assert!(verifier.verify_certificate(&statement, &combined));
    }
}
