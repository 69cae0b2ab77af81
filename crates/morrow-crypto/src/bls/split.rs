//! Scalars as `low + high * λ`, and their signed digits.

use super::Scalar;
use crate::curve::Weight;

/// λ = z² - 1, where z is the curve parameter. The group order is λ² + λ + 1.
pub const EIGENVALUE: u128 = 0xac45_a401_0001_a402_0000_0000_ffff_ffff;

/// floor(2^256 / λ) - 2^128.
const RECIPROCAL: u128 = 0x7c6b_ecf1_e01f_aadd_63f6_e522_f6cf_ee30;

/// The scalar `low + high * λ`.
#[derive(Clone, Copy, Debug)]
pub struct Split {
    pub low: i128,
    pub high: i128,
}

impl Split {
    /// Both halves have a magnitude of at most λ / 2 + 2. Variable-time.
    pub fn from_scalar(scalar: Scalar) -> Self {
        let integer = scalar.to_integer();
        let [low, high] = [0, 1].map(|half| u128::from_le_bytes(integer.b.as_chunks().0[half]));
        // The estimate is at most 3 below the quotient.
        let mut quotient = high + high.carrying_mul(RECIPROCAL, 0).1;
        let (product_low, product_high) = quotient.carrying_mul(EIGENVALUE, 0);
        let (mut remainder, has_borrow) = low.overflowing_sub(product_low);
        let mut remainder_high = high - product_high - u128::from(has_borrow);
        while remainder_high > 0 || remainder >= EIGENVALUE {
            remainder_high -= u128::from(remainder < EIGENVALUE);
            remainder = remainder.wrapping_sub(EIGENVALUE);
            quotient += 1;
        }
        if remainder > EIGENVALUE / 2 {
            remainder = remainder.wrapping_sub(EIGENVALUE);
            quotient += 1;
        }
        // (λ + 1) λ = -1 modulo the group order.
        if quotient > EIGENVALUE / 2 {
            quotient = quotient.wrapping_sub(EIGENVALUE + 1);
            remainder = remainder.wrapping_sub(1);
        }
        Self {
            low: remainder as i128,
            high: quotient as i128,
        }
    }

    /// Returns the bit count in which each half of `scalars` fits with its sign.
    pub fn count_bits(scalars: impl IntoIterator<Item = Self>) -> u32 {
        let halves = scalars
            .into_iter()
            .flat_map(|scalar| [scalar.low, scalar.high]);
        let magnitudes = halves.fold(0, |union, half| union | (half ^ half >> 127));
        i128::BITS + 1 - magnitudes.leading_zeros()
    }

    /// Returns `[a, b]` with 64-bit halves and `self = a + 2^64 b`.
    pub fn split_words(self) -> [Self; 2] {
        let bottom = Self {
            low: (self.low as i64).into(),
            high: (self.high as i64).into(),
        };
        let top = Self {
            low: (self.low - bottom.low) >> 64,
            high: (self.high - bottom.high) >> 64,
        };
        [bottom, top]
    }
}

impl From<Weight> for Split {
    fn from(weight: Weight) -> Self {
        Self {
            low: weight.low.into(),
            high: weight.high.into(),
        }
    }
}

/// Returns the Booth digit of `value` at `bit`, of magnitude at most `2^(window_bits - 1)`.
///
/// A `value` that fits in `n` signed bits is the sum of `digit * 2^bit` over the multiples of
/// `window_bits` below `n`.
pub fn get_digit(value: i128, bit: u32, window_bits: u32) -> i32 {
    let unused_bits = i32::BITS - window_bits;
    let window = ((value >> bit) as i32) << unused_bits >> unused_bits;
    window + i32::from(bit > 0 && value >> (bit - 1) & 1 == 1)
}
