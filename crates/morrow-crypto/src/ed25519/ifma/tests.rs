//! The field against big integers, sums against `curve25519-dalek`, and SHA-512 against `sha2`.

#![allow(unsafe_code)]

use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use num_bigint::BigUint;
use sha2::{Digest, Sha512};

use super::{
    ProductSum,
    field::{LIMB_COUNT, Loose},
    sha512::{PaddedMessage, hash_messages},
    split_words,
    sum::{Term, check_sum},
};
use crate::{
    avx512::{Ifma, LANE_COUNT, get_words, pack_words},
    hash_parts,
};

fn run_with_ifma(test: unsafe fn()) {
    assert!(
        Ifma::detect().is_some(),
        "this CPU lacks AVX-512 IFMA; build the tests on it"
    );
    // SAFETY: the CPU has the features, which is all that `test` requires.
    unsafe { test() }
}

fn draw_bytes(index: usize) -> [u8; 32] {
    hash_parts(&[&index.to_be_bytes()]).0
}

fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

/// Returns lane 0 modulo p, after checking that its limbs are below `2^limb_bits`.
fn export_value(value: &Loose, limb_bits: u32) -> BigUint {
    let limbs = value.0.map(|limb| get_words(limb)[0]);
    assert!(
        limbs.iter().all(|limb| limb >> limb_bits == 0),
        "{limbs:x?}"
    );
    let integer = (limbs.iter().rev()).fold(BigUint::ZERO, |sum, &limb| (sum << 51) + limb);
    integer % get_modulus()
}

/// Limbs that maximize carries, and those of the multiples of p and their neighbors.
fn list_edge_values() -> Vec<Loose> {
    const MASK: u64 = (1 << 51) - 1;
    let choices = [
        0,
        1,
        MASK - 19,
        MASK - 18,
        MASK - 17,
        MASK,
        MASK + 1,
        (1 << 62) - 1,
    ];
    let mut values = Vec::new();
    for lowest in choices {
        values.extend(choices.map(|other| [lowest, other, other, other, other]));
    }
    values.extend((0..200).map(|index| {
        let bytes = draw_bytes(index);
        std::array::from_fn(|limb| choices[usize::from(bytes[limb]) % choices.len()])
    }));
    let to_loose =
        |limbs: [u64; LIMB_COUNT]| Loose(limbs.map(|limb| pack_words([limb; LANE_COUNT])));
    values.into_iter().map(to_loose).collect()
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
fn field_operations_match_big_integers_at_the_limb_bounds() {
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn compare_operations() {
        let (values, modulus) = (list_edge_values(), get_modulus());
        for left in &values {
            let (element, integer) = (left.normalize(), export_value(left, 62));
            assert_eq!(export_value(&element.loosen(), 52), integer);
            assert_eq!(left.find_zero_lanes() != 0, integer == BigUint::ZERO);
            assert_eq!(element.find_odd_lanes() != 0, integer.bit(0));
            let (square, squared) = (element.square(), &integer * &integer);
            assert_eq!(export_value(&square, 59), &squared % &modulus);
            for right in &values {
                let product = element.multiply(&right.normalize());
                let expected = &integer * export_value(right, 62) % &modulus;
                assert_eq!(export_value(&product, 59), expected);
                let difference = square.subtract(&product.add(&product).add(&product));
                assert_eq!(
                    export_value(&difference, 62),
                    (&squared + (&modulus - expected) * 3u8) % &modulus
                );
            }
        }
    }
    run_with_ifma(compare_operations);
}

/// Every unreduced y with both signs, then random bytes, of which half decode.
fn list_encodings() -> impl Iterator<Item = [u8; 32]> {
    let unreduced = (0xe8..=0xff).flat_map(|first| [(first, 0x7f), (first, 0xff)]);
    let unreduced = unreduced.map(|(first, last)| {
        let mut bytes = [0xff; 32];
        (bytes[0], bytes[31]) = (first, last);
        bytes
    });
    unreduced.chain((0..).map(draw_bytes))
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
fn the_same_encodings_decode_as_in_the_library() {
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn compare_decodings() {
        for (index, encoding) in list_encodings().take(600).enumerate() {
            // (0, 0, ...) encodes a point of order 4, which moves `encoding` through the lanes.
            let points = std::iter::repeat_n([0; 32], index % 19).chain([encoding]);
            let terms = Vec::from_iter(points.map(|point| Term {
                point,
                scalar: [0; 4],
            }));
            let expected = CompressedEdwardsY(encoding).decompress().is_some();
            assert_eq!(check_sum(&terms), expected, "{encoding:x?}");
        }
    }
    run_with_ifma(compare_decodings);
}

/// Includes the digits at which the signed form carries.
fn create_scalar(index: usize) -> Scalar {
    let mut bytes = match [0, 0x77, 0x7f, 0x80, 0x88, 0xff].get(index % 12) {
        Some(&byte) => [byte; 32],
        None if index % 12 == 6 => return -Scalar::ONE,
        None => return Scalar::from_bytes_mod_order(draw_bytes(index)),
    };
    bytes[31] &= 0x0f;
    Scalar::from_bytes_mod_order(bytes)
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
fn sums_match_the_library_for_both_window_sizes() {
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn compare_sums() {
        let decode = |bytes| Some((bytes, CompressedEdwardsY(bytes).decompress()?));
        let points: Vec<_> = list_encodings().filter_map(decode).take(300).collect();
        for count in [0, 1, 7, 8, 15, 16, 17, 100, 358, 359, 1000] {
            let (mut terms, mut sum) = (Vec::new(), EdwardsPoint::default());
            for (index, &(point, decoded)) in points.iter().cycle().take(count).enumerate() {
                let scalar = create_scalar(index + count);
                sum += decoded * scalar;
                terms.push(Term {
                    point,
                    scalar: split_words(scalar.as_bytes()),
                });
            }
            for error in [0u8, 1] {
                let point = (EdwardsPoint::mul_base(&error.into()) - sum).compress().0;
                terms.push(Term {
                    point,
                    scalar: [1, 0, 0, 0],
                });
                assert_eq!(check_sum(&terms), error == 0, "{count} terms");
                terms.pop();
            }
        }
    }
    run_with_ifma(compare_sums);
}

#[test]
fn product_sums_carry_into_the_upper_words() {
    let (mut sum, weight, scalar) = (ProductSum::default(), u128::MAX >> 2, -Scalar::ONE);
    for _ in 0..1000 {
        sum.add_product(
            [weight as u64, (weight >> 64) as u64],
            super::split_words::<4>(scalar.as_bytes()),
        );
    }
    assert_eq!(
        sum.reduce(),
        Scalar::from(1000u16) * Scalar::from(weight) * scalar
    );
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs AVX-512 IFMA")]
fn digests_match_the_library_for_every_length_in_every_lane() {
    #[target_feature(enable = "avx512f")]
    fn compare_digests() {
        let bytes: Vec<u8> = (0..150).flat_map(draw_bytes).collect();
        let mut messages: [PaddedMessage; LANE_COUNT] = Default::default();
        for step in 0..4_500 {
            let inputs: [_; LANE_COUNT] =
                std::array::from_fn(|lane| &bytes[lane..][..(step + 577 * lane) % 4_500]);
            for (message, input) in messages.iter_mut().zip(inputs) {
                message.set_parts(&<[_; 2]>::from(input.split_at(input.len() / 3)));
            }
            let expected = inputs.map(|input| <[u8; 64]>::from(Sha512::digest(input)));
            for count in [step % LANE_COUNT, LANE_COUNT] {
                assert_eq!(
                    hash_messages(&messages[..count])[..count],
                    expected[..count],
                    "step {step}"
                );
            }
        }
    }
    run_with_ifma(compare_digests);
}

#[test]
fn largest_product_sums_reduce_correctly() {
    let to_scalar = |words: &[u64]| {
        let radix = Scalar::from(1_u128 << 64);
        (words.iter().rev()).fold(Scalar::ZERO, |sum, word| sum * radix + Scalar::from(*word))
    };
    assert_eq!(
        ProductSum([u64::MAX; 11]).reduce(),
        to_scalar(&[u64::MAX; 11])
    );
    let (mut sum, weight, hash) = (ProductSum::default(), [u64::MAX; 2], [u64::MAX; 8]);
    (0..1000).for_each(|_| sum.add_product(weight, hash));
    assert_eq!(
        sum.reduce(),
        to_scalar(&weight) * to_scalar(&hash) * to_scalar(&[1000])
    );
}
