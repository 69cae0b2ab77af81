//! Key material that a hostile member or dealer could put into genesis.

use bls12_381::{G1Affine, G2Affine, G2Projective};
use morrow_crypto::*;

use crate::{
    fixture::{Validators, create_statement},
    oracle::{self, create_torsion},
};

/// Returns the error of a four-validator key set after `change`.
fn get_error(
    change: impl FnOnce(&mut Vec<GroupKey>, &mut Vec<PublicShare>, &mut Vec<PublicKey>),
) -> KeyError {
    let validators = Validators::<Bls>::new(4);
    let mut polynomial = validators.dealing.public.get_polynomial().to_vec();
    let mut shares = validators.dealing.public.get_public_shares().to_vec();
    let mut identities = validators.list_public_keys();
    change(&mut polynomial, &mut shares, &mut identities);
    KeySet::<Bls>::new(&ThresholdPublic::new(polynomial, shares), &identities).unwrap_err()
}

fn create_off_subgroup_key() -> GroupKey {
    let mut candidates = (1..=u8::MAX).map(|x| {
        let mut bytes = [0; 96];
        (bytes[0], bytes[95]) = (0x80, x);
        bytes
    });
    GroupKey(
        candidates
            .find(|bytes| G2Affine::from_compressed_unchecked(bytes).is_some().into())
            .unwrap(),
    )
}

#[test]
fn identity_and_off_subgroup_keys_are_refused() {
    // Under the identity key, the identity is a textbook signature of everything.
    let message = oracle::hash_to_g1(b"any message");
    assert!(oracle::check_pairing(
        G1Affine::identity().into(),
        message,
        G2Projective::identity()
    ));
    for key in [
        GroupKey(G2Affine::identity().to_compressed()),
        create_off_subgroup_key(),
        GroupKey([0; 96]),
    ] {
        assert_eq!(
            GroupVerifier::new(&key).unwrap_err(),
            KeyError::InvalidGroupKey
        );
        for index in 0..3 {
            assert_eq!(
                get_error(|polynomial, _, _| polynomial[index] = key),
                KeyError::InvalidCoefficient { index }
            );
        }
    }
    for point in [G1Affine::identity().into(), message + create_torsion(11)] {
        let share = PublicShare(oracle::encode_signature(point).0);
        assert_eq!(
            get_error(|_, shares, _| shares[2] = share),
            KeyError::InvalidPublicShare { index: 2 }
        );
    }
}

#[test]
fn rogue_public_shares_are_refused() {
    let shift = |share: &mut PublicShare, offset: G1| {
        share.0 = (G1::from_bytes(&share.0).unwrap() + offset).to_bytes()
    };
    let error = get_error(|_, shares, _| {
        shift(&mut shares[0], G1::generator());
        shift(&mut shares[1], -G1::generator());
    });
    assert_eq!(error, KeyError::InconsistentPublicShares);
    assert_eq!(
        get_error(|_, shares, _| shares.swap(0, 1)),
        KeyError::InconsistentPublicShares
    );
}

#[test]
fn rogue_key_forges_a_summed_signature() {
    let validators = Validators::<Bls>::new(4);
    let (secret, message) = (
        bls12_381::Scalar::from(5),
        oracle::hash_to_g1(b"never signed"),
    );
    let honest_key = oracle::derive_key(&validators.dealing.shares[0]);
    let rogue_key = G2Projective::generator() * secret - honest_key;
    assert!(oracle::check_pairing(
        message * secret,
        message,
        honest_key + rogue_key
    ));

    let error = get_error(|_, shares, _| {
        let honest_share = G1::from_bytes(&shares[0].0).unwrap();
        shares[1].0 = (G1::generator() * Scalar::from_u64(5) - honest_share).to_bytes();
    });
    assert_eq!(error, KeyError::InconsistentPublicShares);
}

/// f(x) = x - 2 gives validator 1 the zero key; f(x) = 2x - 5 gives four nonzero keys that sum to zero.
#[test]
fn keys_that_sum_to_zero_still_blame_invalid_shares() {
    let create_keys = |coefficients: [i64; 2]| {
        let secret = Polynomial::new(coefficients.map(Scalar::from_i64).to_vec());
        let shares = [0, 1, 2, 3].map(|index| secret.evaluate_share(index));
        let public = ThresholdPublic::from_points::<PortableBls>(
            &secret.commit(),
            &shares.map(|share| G1::generator() * share),
        );
        (public, shares.map(SecretShare::from_scalar))
    };
    let validators = Validators::<Bls>::new(4);
    let identities = validators.list_public_keys();
    let error = KeySet::<Bls>::new(&create_keys([-2, 1]).0, &identities).unwrap_err();
    assert_eq!(error, KeyError::InvalidPublicShare { index: 1 });

    let (public, shares) = create_keys([-5, 2]);
    let keys = KeySet::<Bls>::new(&public, &identities)
        .unwrap()
        .weaken(Weakening::Bisection);
    let statement = create_statement();
    let mut collector = ShareCollector::new(statement.clone(), 2);
    for (index, offset) in (0u16..).zip([1, -1, 0, 0]) {
        let i = usize::from(index);
        let signer =
            ShareSigner::<Bls>::new(&public, index, &shares[i], &validators.identities[i]).unwrap();
        collector.add(
            index,
            signer.sign_with_offsets(&statement, offset, 0).into(),
            false,
        );
    }
    let job = collector.take_job([1; 32]).unwrap();
    let progress = collector.complete(keys.check_shares(job));
    assert_eq!(
        progress
            .rejected
            .iter()
            .map(|rejected| rejected.signer)
            .collect::<Vec<_>>(),
        [0, 1]
    );
    assert!(keys.verify_certificate(&statement, &progress.combined.unwrap()));
}

#[test]
fn a_changed_degree_is_refused() {
    assert_eq!(
        get_error(|polynomial, _, _| polynomial.truncate(2)),
        KeyError::InconsistentPublicShares
    );
    assert_eq!(
        get_error(|polynomial, _, _| polynomial.push(polynomial[0])),
        KeyError::InconsistentPublicShares
    );
    assert_eq!(
        get_error(|polynomial, _, _| polynomial.clear()),
        KeyError::InvalidSize {
            quorum: 0,
            validator_count: 4
        }
    );
    let error = get_error(|polynomial, _, _| polynomial.extend([polynomial[0]; 2]));
    assert_eq!(
        error,
        KeyError::InvalidSize {
            quorum: 5,
            validator_count: 4
        }
    );
    let create_polynomial = |length| Polynomial::new(vec![G2::generator(); length]);
    assert!(
        create_polynomial(3)
            .checked_add(&create_polynomial(4))
            .is_none()
    );
}

#[test]
fn identity_keys_are_validated() {
    assert_eq!(
        get_error(|_, _, keys| keys[3] = keys[0]),
        KeyError::InvalidIdentity { index: 3 }
    );
    assert_eq!(
        get_error(|_, _, keys| keys[1] = PublicKey([0; 32])),
        KeyError::InvalidIdentity { index: 1 }
    );
    let expected = KeyError::IdentityCountMismatch {
        identity_count: 3,
        validator_count: 4,
    };
    assert_eq!(get_error(|_, _, keys| keys.truncate(3)), expected);
}

#[test]
fn a_signer_needs_its_own_share() {
    let Validators {
        dealing,
        identities,
        ..
    } = Validators::<Bls>::new(4);
    let get_error = |index, share| {
        ShareSigner::<Bls>::new(&dealing.public, index, share, &identities[0]).unwrap_err()
    };
    assert_eq!(
        get_error(1, &dealing.shares[0]),
        KeyError::SecretShareMismatch { index: 1 }
    );
    let non_canonical = SecretShare::from_bytes([0xff; 32]);
    assert_eq!(
        get_error(0, &non_canonical),
        KeyError::SecretShareMismatch { index: 0 }
    );
    assert_eq!(
        get_error(4, &dealing.shares[0]),
        KeyError::IndexOutOfRange {
            index: 4,
            validator_count: 4
        }
    );
}
