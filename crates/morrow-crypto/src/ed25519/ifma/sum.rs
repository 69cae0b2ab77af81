//! Pippenger's bucket method, with one window of the scalars in each lane.
//!
//! All lanes add the same point, each to a bucket of its own, so no two lanes conflict.

use std::arch::x86_64::*;

use super::point::{Addends, Bucket, Points};
use crate::avx512::{LANE_COUNT, get_words, pack_words};

/// Two vectors of square roots keep the multipliers busy.
const DECOMPRESSED_VECTOR_COUNT: usize = 2;
/// From this many terms, 8-bit windows cost less than 4-bit ones.
const MIN_WIDE_WINDOW_TERM_COUNT: usize = 360;
const COFACTOR_BITS: u32 = 3;

/// A compressed point times an integer below 2^253, in little-endian words.
pub struct Term {
    pub point: [u8; 32],
    pub scalar: [u64; 4],
}

/// Returns whether every point decodes and 8 times the sum of `terms` is the identity.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub fn check_sum(terms: &[Term]) -> bool {
    let Some(points) = decompress_all(terms) else {
        return false;
    };
    let window_bits = if terms.len() < MIN_WIDE_WINDOW_TERM_COUNT {
        4
    } else {
        8
    };
    let scalars: Vec<_> = (terms.iter())
        .map(|term| offset_digits(term.scalar, window_bits))
        .collect();
    let pass_bits = window_bits * LANE_COUNT as u32;
    let mut buckets = Buckets::new(window_bits);
    let mut sum = Points::IDENTITY;
    for bit in (0..256).step_by(pass_bits as usize).rev() {
        if bit + pass_bits < 256 {
            sum = sum.double_repeatedly(pass_bits);
        }
        for (index, scalar) in scalars.iter().enumerate() {
            let digits = scalar[bit as usize / 64] >> (bit % 64);
            buckets.add(&points[index / LANE_COUNT], index % LANE_COUNT, digits);
        }
        sum = sum.add(&buckets.drain_sum());
    }
    for distance in [4, 2, 1] {
        sum = sum.add(&(sum.rotate_lanes(distance)).double_repeatedly(distance * window_bits));
    }
    sum.double_repeatedly(COFACTOR_BITS).find_identity_lanes() & 1 == 1
}

#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn decompress_all(terms: &[Term]) -> Option<Vec<Addends>> {
    let mut points = Vec::with_capacity(terms.len() / LANE_COUNT + DECOMPRESSED_VECTOR_COUNT);
    for chunk in terms.chunks(DECOMPRESSED_VECTOR_COUNT * LANE_COUNT) {
        let mut encodings = [[chunk[0].point; LANE_COUNT]; DECOMPRESSED_VECTOR_COUNT];
        for (encoding, term) in encodings.as_flattened_mut().iter_mut().zip(chunk) {
            *encoding = term.point;
        }
        points.extend(Addends::decompress(&encodings)?);
    }
    Some(points)
}

/// Adds half of the radix to every digit. Subtracting it from each digit of the result gives
/// signed digits, with no carry between them. A scalar below 2^253 does not overflow.
fn offset_digits(scalar: [u64; 4], window_bits: u32) -> [u64; 4] {
    let offset = (u64::MAX / ((1 << window_bits) - 1)) << (window_bits - 1);
    let mut carry = false;
    scalar.map(|word| {
        let sum;
        (sum, carry) = word.carrying_add(offset, carry);
        sum
    })
}

/// One bucket per digit magnitude and lane. Those of magnitude 0 are never summed.
struct Buckets {
    buckets: Vec<Bucket>,
    window_bits: u32,
    max_magnitude: u64,
}

const LANE_INDEXES: [u64; LANE_COUNT] = [0, 1, 2, 3, 4, 5, 6, 7];

impl Buckets {
    fn new(window_bits: u32) -> Self {
        let max_magnitude = 1 << (window_bits - 1);
        Self {
            buckets: vec![Bucket::IDENTITY; (max_magnitude as usize + 1) * LANE_COUNT],
            window_bits,
            max_magnitude,
        }
    }

    /// Adds the point in `lane` of `points` once for each of the lowest eight offset `digits`.
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn add(&mut self, points: &Addends, lane: usize, digits: u64) {
        let shifts = pack_words(LANE_INDEXES.map(|index| index * u64::from(self.window_bits)));
        let shifted = _mm512_srlv_epi64(_mm512_set1_epi64(digits as i64), shifts);
        let offset = self.max_magnitude as i64;
        let digits = _mm512_and_si512(shifted, _mm512_set1_epi64(2 * offset - 1));
        let digits = _mm512_sub_epi64(digits, _mm512_set1_epi64(offset));
        // The upper half of a weight is zero.
        if _mm512_test_epi64_mask(digits, digits) == 0 {
            return;
        }
        let rows = _mm512_slli_epi64::<{ LANE_COUNT.ilog2() }>(_mm512_abs_epi64(digits));
        let indexes = get_words(_mm512_add_epi64(rows, pack_words(LANE_INDEXES)));
        Points::gather(&self.buckets, &indexes)
            .add_affine(&points.broadcast_lane(lane), _mm512_movepi64_mask(digits))
            .scatter(&mut self.buckets, &indexes);
    }

    /// Returns `Σ magnitude * bucket` in each lane, and empties the buckets.
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn drain_sum(&mut self) -> Points {
        let (mut suffix_sum, mut sum) = (Points::IDENTITY, Points::IDENTITY);
        for row in self.buckets.chunks_mut(LANE_COUNT).skip(1).rev() {
            suffix_sum = suffix_sum.add(&Points::gather(row, &LANE_INDEXES));
            sum = sum.add(&suffix_sum);
            row.fill(Bucket::IDENTITY);
        }
        sum
    }
}
