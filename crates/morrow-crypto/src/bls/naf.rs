//! Variable-time sums of shares, with scalars in windowed non-adjacent form.
//!
//! A window of w bits leaves one nonzero digit in w + 1 and needs only odd multiples. Like
//! `multiply`, it is exact for points outside the subgroup.

use blst::{blst_p1, blst_p1_affine};

use super::{multiply::Addend, split::Split};

/// Up to this many bits per half, the smaller table saves more than the larger window.
const MAX_SHORT_SCALAR_BITS: u32 = 48;
const SHORT_WINDOW_BITS: u32 = 4;
const LONG_WINDOW_BITS: u32 = 5;

/// Complete arithmetic on many points of the curve of G1.
pub trait NafBackend: Copy {
    /// One point of a table.
    type Multiple;

    /// Returns, for each point in turn, its first `count` odd multiples and then their images
    /// under the endomorphism.
    fn compute_odd_multiples(self, points: &[blst_p1_affine], count: usize) -> Vec<Self::Multiple>;

    /// Returns `Σ 2^bit * Σ addends[bit]`.
    fn sum_by_bit(self, addends: &[Vec<Addend<Self::Multiple>>]) -> blst_p1;
}

/// Returns `Σ scalars[i] * points[i]`.
pub fn sum_points(
    backend: impl NafBackend,
    points: &[blst_p1_affine],
    scalars: &[Split],
) -> blst_p1 {
    let bit_count = Split::count_bits(scalars.iter().copied());
    let window_bits = if bit_count <= MAX_SHORT_SCALAR_BITS {
        SHORT_WINDOW_BITS
    } else {
        LONG_WINDOW_BITS
    };
    let row_length = 1 << (window_bits - 2);
    let multiples = backend.compute_odd_multiples(points, row_length);
    let mut addends: Vec<_> = (0..bit_count)
        .map(|_| Vec::with_capacity(points.len() / 2))
        .collect();
    let halves = scalars.iter().flat_map(|scalar| [scalar.low, scalar.high]);
    for (row, half) in multiples.chunks(row_length).zip(halves) {
        for (bit, digit) in iter_digits(half.unsigned_abs(), window_bits) {
            addends[bit as usize].push(Addend {
                entry: &row[digit.unsigned_abs() as usize / 2],
                is_negated: (digit < 0) != (half < 0),
            });
        }
    }
    backend.sum_by_bit(&addends)
}

/// Yields each `(bit, digit)` of `value = Σ digit * 2^bit`, with odd digits of a magnitude below
/// `2^(window_bits - 1)`. If `value` is at most 2^n, with n below 128, no bit exceeds n.
fn iter_digits(mut value: u128, window_bits: u32) -> impl Iterator<Item = (u32, i32)> {
    let unused_bits = i32::BITS - window_bits;
    std::iter::from_fn(move || {
        (value != 0).then(|| {
            let bit = value.trailing_zeros();
            let digit = ((value >> bit) as i32) << unused_bits >> unused_bits;
            value = value.wrapping_sub((i128::from(digit) << bit) as u128);
            (bit, digit)
        })
    })
}
