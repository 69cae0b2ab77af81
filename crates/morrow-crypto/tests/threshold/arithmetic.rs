//! The sums of each back end against double-and-add in the independent library, on the whole curve.

use bls12_381::{G1Projective, G2Affine, G2Projective};
use morrow_crypto::*;

use crate::{
    fixture::test_back_ends,
    oracle::{self, TORSION_ORDERS, create_torsion, multiply_by_integer},
};

test_back_ends!(
    share_sums_match,
    key_sums_match,
    commitments_match,
    pairing_checks_match,
    weighted_points_match
);

/// Repeated, opposite and small-order points reach every special case of the group law.
fn create_points(count: usize) -> Vec<G1Projective> {
    let (point, torsion) = (
        oracle::hash_to_g1(b"point"),
        TORSION_ORDERS.map(create_torsion),
    );
    let mut points = vec![
        torsion[1],
        torsion[1],
        -torsion[1],
        point,
        point,
        -point,
        point.double(),
        torsion[1] + torsion[0],
    ];
    points.extend(torsion.map(|torsion| point + torsion));
    points.extend(&torsion[2..]);
    points.extend(
        (0..count).map(|index| oracle::hash_to_g1(&index.to_be_bytes()) + torsion[index % 5]),
    );
    points.truncate(count);
    points
}

/// Selects weights as short as those of a batch.
const SHORT_SALT: usize = 5;

fn create_weights(count: usize, salt: usize) -> Vec<Weight> {
    let extremes = [
        0,
        1,
        -1,
        8,
        -8,
        i64::MAX,
        i64::MIN,
        0x7777_7777_7777_7777,
        0x0888_8888_8888_8888,
    ];
    let weights = (0..count).map(|index| match salt {
        0 => Weight {
            low: 0x1234_5678,
            high: -77,
        },
        1 => Weight {
            low: extremes[index % 9],
            high: extremes[(index + index / 9) % 9],
        },
        SHORT_SALT => {
            let Weight { low, high } = Weight::from_digest(&hash_parts(&[&index.to_be_bytes()]));
            Weight {
                low: low >> 24,
                high: high >> 24,
            }
        }
        _ => Weight::from_digest(&hash_parts(&[&index.to_be_bytes(), &salt.to_be_bytes()])),
    });
    weights.collect()
}

/// Includes the scalars at which splitting into two halves changes branch.
fn create_scalars<C: Curve>(count: usize) -> Vec<C::Scalar> {
    let (one, lambda) = (
        C::Scalar::from_u64(1),
        C::convert_weight(Weight { low: 0, high: 1 }),
    );
    let half = C::Scalar::from_u64(2).invert();
    let half_lambda = (lambda - one) * half;
    let centers = [
        C::Scalar::zero(),
        half,
        lambda,
        half_lambda,
        half_lambda * lambda,
        half_lambda * (lambda + one),
        -lambda,
    ];
    let edges = centers
        .into_iter()
        .flat_map(|center| [center - one, center, center + one]);
    let random = (0..).map(|index: u32| {
        C::Scalar::from_wide_bytes(
            &hash_parts(&[&index.to_be_bytes()])
                .0
                .repeat(2)
                .try_into()
                .unwrap(),
        )
    });
    edges.chain(random).take(count).collect()
}

fn decode_points<C: Curve>(points: &[G1Projective]) -> Vec<C::Point> {
    points
        .iter()
        .map(|&point| C::decode_share(&oracle::encode_share(point)).unwrap())
        .collect()
}

fn sum_with_cofactor<C: Curve>(points: &[G1Projective], scalars: &[C::Scalar]) -> [u8; 48] {
    let terms = points
        .iter()
        .zip(scalars)
        .map(|(&point, scalar)| multiply_by_integer(point, &scalar.to_bytes()));
    oracle::encode_signature(multiply_by_integer(terms.sum(), &C::COFACTOR.to_be_bytes())).0
}

fn share_sums_match<C: Curve>() {
    let all_points = create_points(300);
    for count in [0, 1, 2, 3, 6, 7, 8, 9, 16, 31, 32, 33, 101, 300] {
        let points = &all_points[..count];
        let decoded = decode_points::<C>(points);
        let mut scalar_sets = vec![create_scalars::<C>(count)];
        for weights in [0, 1, 2, SHORT_SALT].map(|salt| create_weights(count, salt)) {
            let scalars: Vec<_> = weights
                .iter()
                .map(|&weight| C::convert_weight(weight))
                .collect();
            assert_eq!(
                C::sum_weighted(&decoded, &weights).to_bytes(),
                sum_with_cofactor::<C>(points, &scalars),
                "{count}"
            );
            scalar_sets.push(scalars);
        }
        for scalars in &scalar_sets[..2] {
            assert_eq!(
                C::sum_scaled(&decoded, scalars).to_bytes(),
                sum_with_cofactor::<C>(points, scalars),
                "{count}"
            );
        }
    }
}

fn key_sums_match<C: Curve>() {
    let mut secrets = create_scalars::<C>(110);
    secrets.extend_from_within(..10);
    let keys: Vec<_> = secrets
        .iter()
        .map(|&secret| C::G2::generator() * secret)
        .collect();
    let table = C::build_key_table(&keys);
    for count in [0, 1, 3, 8, 9, 49, 120] {
        let signers: Vec<_> = (0..count).map(|index| index * 7 % 120).collect();
        for weights in [0, 1, 2, SHORT_SALT].map(|salt| create_weights(count.into(), salt)) {
            let terms = signers
                .iter()
                .zip(&weights)
                .map(|(&signer, &weight)| secrets[usize::from(signer)] * C::convert_weight(weight));
            let secret = terms.fold(C::Scalar::zero(), |sum, term| sum + term);
            let expected = G2Affine::from(
                G2Projective::generator() * oracle::decode_scalar(secret.to_bytes()),
            );
            assert_eq!(
                C::sum_keys(&table, &signers, &weights).to_bytes(),
                expected.to_compressed(),
                "{count}"
            );
        }
    }
}

/// Outside G1 the endomorphism is not a multiplication by λ, so it is applied to the coordinates.
fn apply_endomorphism(point: G1Projective) -> G1Projective {
    let cube_root = "1a0111ea397fe699ec02408663d4de85aa0d857d89759ad4897d29650fb85f9b409427eb4f49fffd8bfd00000000aaac";
    let modulus = "1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab";
    let parse = |text: &str| num_bigint::BigUint::parse_bytes(text.as_bytes(), 16).unwrap();
    let mut share = oracle::encode_share(point);
    let x = num_bigint::BigUint::from_bytes_be(&share.0[..48]) * parse(cube_root) % parse(modulus);
    hex::decode_to_slice(format!("{x:096x}"), &mut share.0[..48]).unwrap();
    oracle::decode_share(&share)
}

fn commitments_match<C: Curve>() {
    let table = C::build_base_table(C::hash_to_group(b"base"));
    let multiply = |point: G1Projective, factor: i64| {
        multiply_by_integer(
            if factor < 0 { -point } else { point },
            &factor.unsigned_abs().to_be_bytes(),
        )
    };
    for (count, salt) in [
        (1, 2),
        (2, 3),
        (3, 1),
        (3, 4),
        (4, 2),
        (5, 0),
        (8, 2),
        (45, 1),
        (45, 2),
    ] {
        let (points, responses, challenges) = (
            create_points(count),
            create_scalars::<C>(count + 21 * (salt / 2)),
            create_weights(count, salt),
        );
        let responses = &responses[responses.len() - count..];
        let equations: Vec<_> = (decode_points::<C>(&points)
            .into_iter()
            .zip(responses)
            .zip(&challenges))
        .map(|((point, &response), &challenge)| Equation::<C> {
            base: &table,
            point,
            response,
            challenge,
        })
        .collect();
        let expected: Vec<_> = (points.iter().zip(responses).zip(&challenges))
            .map(|((&point, response), challenge)| {
                let base_term =
                    multiply_by_integer(oracle::hash_to_g1(b"base"), &response.to_bytes());
                oracle::encode_share(
                    base_term
                        + multiply(point, challenge.low)
                        + multiply(apply_endomorphism(point), challenge.high),
                )
            })
            .collect();
        assert_eq!(C::compute_commitments(&equations), expected, "{count}");
    }
}

fn pairing_checks_match<C: Curve>() {
    for (index, secret) in create_scalars::<C>(60).into_iter().enumerate() {
        let (message, key) = (
            C::hash_to_group(&index.to_be_bytes()),
            C::prepare_key(C::G2::generator() * secret),
        );
        for check in [C::check_pairing, C::check_library_pairing] {
            assert_eq!(
                check(message * secret, message, &key),
                secret != C::Scalar::zero()
            );
            assert!(!check(message * secret + C::G1::generator(), message, &key));
            assert!(!check(-(message * secret), message, &key));
            assert!(!check(C::G1::zero(), C::G1::zero(), &key));
        }
    }
}

fn weighted_points_match<C: Curve>() {
    for point in [C::G1::zero(), C::hash_to_group(b"point")] {
        for weight in [create_weights(81, 1), create_weights(20, 2)].concat() {
            assert_eq!(
                C::apply_weight(point, weight),
                point * C::convert_weight(weight)
            );
        }
    }
}

#[test]
fn lagrange_coefficients_match_the_textbook_formula() {
    for (validator_count, signer_count) in [
        (1, 1),
        (4, 3),
        (4, 4),
        (5, 1),
        (150, 101),
        (255, 20),
        (256, 20),
        (1024, 30),
    ] {
        let mut signers: Vec<u16> = (0..validator_count).collect();
        signers.sort_by_key(|signer| hash_parts(&[&signer.to_be_bytes()]));
        signers.truncate(signer_count);
        let coefficients = Interpolator::<Scalar>::new(validator_count)
            .compute_coefficients(&signers)
            .unwrap();
        for (&signer, coefficient) in signers.iter().zip(coefficients) {
            assert_eq!(
                oracle::decode_scalar(coefficient.to_bytes()),
                oracle::compute_coefficient(&signers, signer, 0)
            );
        }
    }
    let interpolator = Interpolator::<Scalar>::new(4);
    assert!(interpolator.compute_coefficients(&[0, 1, 1]).is_none());
    assert!(interpolator.compute_coefficients(&[0, 1, 4]).is_none());
}
