//! Eight elements of the field of p = 2^255 - 19, in five vectors of 51-bit limbs.
//!
//! | Value | Limbs are below |
//! |---|---|
//! | [`Element`] | 2^51 + 2^16 |
//! | [`Loose`] from a product | 2^59 |
//! | [`Loose`] from at most three products, added or subtracted once | 2^62 |

use std::arch::x86_64::*;

use crate::avx512::{LANE_COUNT, pack_words};

pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
/// 2^255 modulo p.
const WRAP_FACTOR: u64 = 19;

/// `limbs[i]` holds limb i of every lane.
type Limbs = [__m512i; LIMB_COUNT];

/// Ready to be multiplied.
#[derive(Clone, Copy)]
pub struct Element(Limbs);

/// A value with its carries pending.
#[derive(Clone, Copy)]
pub struct Loose(pub Limbs);

/// 2^10 p, whose limbs exceed those of a sum of three products.
const SUBTRACTION_OFFSET: Limbs = {
    let mut limbs = [splat(LIMB_MASK << 10); LIMB_COUNT];
    limbs[0] = splat((LIMB_MASK + 1 - WRAP_FACTOR) << 10);
    limbs
};

const fn splat(word: u64) -> __m512i {
    pack_words([word; LANE_COUNT])
}

/// Ignores bit 255.
const fn split_limbs(low: u128, high: u128) -> [u64; LIMB_COUNT] {
    let middle = low >> 102 | high << 26;
    [
        low as u64 & LIMB_MASK,
        (low >> 51) as u64 & LIMB_MASK,
        middle as u64 & LIMB_MASK,
        (high >> 25) as u64 & LIMB_MASK,
        (high >> 76) as u64 & LIMB_MASK,
    ]
}

/// Repeats a statement for each limb index, so that every limb stays in a register.
macro_rules! for_each_limb {
    ($index:ident => $body:block) => {
        for_each_limb!($index, $body, 0 1 2 3 4)
    };
    ($index:ident, $body:block, $($value:literal)*) => {
        $({ let $index: usize = $value; $body })*
    };
}

#[inline]
#[target_feature(enable = "avx512f")]
fn double_columns(columns: &mut [__m512i; 2 * LIMB_COUNT]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

/// A low half is below 2^52 and a doubled high half is about 2^51. The largest limb is the first:
/// one low half, and 19 times four low and five high halves, which is below 2^59.
#[inline]
#[target_feature(enable = "avx512f,avx512dq")]
fn fold_columns(columns: [__m512i; 2 * LIMB_COUNT]) -> Loose {
    let mut limbs = [columns[0]; LIMB_COUNT];
    for_each_limb!(i => {
        let wrapped = _mm512_mullo_epi64(columns[LIMB_COUNT + i], splat(WRAP_FACTOR));
        limbs[i] = _mm512_add_epi64(columns[i], wrapped);
    });
    Loose(limbs)
}

impl Element {
    pub const ZERO: Self = Self::from_constant(0, 0);
    pub const ONE: Self = Self::from_constant(0, 1);

    pub const fn from_constant(high: u128, low: u128) -> Self {
        let [a, b, c, d, e] = split_limbs(low, high);
        Self([splat(a), splat(b), splat(c), splat(d), splat(e)])
    }

    /// Reads the low 255 bits of each little-endian integer, which may be p or more.
    pub fn from_bytes(lanes: &[[u8; 32]; LANE_COUNT]) -> Self {
        let lanes = lanes.map(|bytes| {
            let [low, high] = [0, 1].map(|half| u128::from_le_bytes(bytes.as_chunks().0[half]));
            split_limbs(low, high)
        });
        Self(std::array::from_fn(|i| {
            pack_words(lanes.map(|lane| lane[i]))
        }))
    }

    /// Returns the value of `lane` in every lane.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let mut limbs = self.0;
        for_each_limb!(i => { limbs[i] = _mm512_permutexvar_epi64(splat(lane as u64), limbs[i]); });
        Self(limbs)
    }

    /// Takes `other` in the lanes whose bit is set in `lanes`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn blend(mut self, lanes: __mmask8, other: &Self) -> Self {
        for_each_limb!(i => { self.0[i] = _mm512_mask_blend_epi64(lanes, self.0[i], other.0[i]); });
        self
    }

    #[inline]
    pub const fn loosen(&self) -> Loose {
        Loose(self.0)
    }

    /// The high half of a 104-bit product has twice the weight of the next limb.
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Loose {
        let (left, right) = (&self.0, &other.0);
        let mut sum = [splat(0); 2 * LIMB_COUNT];
        for_each_limb!(i => { for_each_limb!(j => {
            sum[i + j + 1] = _mm512_madd52hi_epu64(sum[i + j + 1], left[i], right[j]);
        }); });
        double_columns(&mut sum);
        for_each_limb!(i => { for_each_limb!(j => {
            sum[i + j] = _mm512_madd52lo_epu64(sum[i + j], left[i], right[j]);
        }); });
        fold_columns(sum)
    }

    /// Adds the halves of weight 4, then 2, then 1.
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn square(&self) -> Loose {
        let limbs = &self.0;
        let mut sum = [splat(0); 2 * LIMB_COUNT];
        for_each_limb!(i => { for_each_limb!(j => {
            if i < j {
                sum[i + j + 1] = _mm512_madd52hi_epu64(sum[i + j + 1], limbs[i], limbs[j]);
            }
        }); });
        double_columns(&mut sum);
        for_each_limb!(i => { for_each_limb!(j => {
            if i < j {
                sum[i + j] = _mm512_madd52lo_epu64(sum[i + j], limbs[i], limbs[j]);
            } else if i == j {
                sum[i + j + 1] = _mm512_madd52hi_epu64(sum[i + j + 1], limbs[i], limbs[j]);
            }
        }); });
        double_columns(&mut sum);
        for_each_limb!(i => { sum[2 * i] = _mm512_madd52lo_epu64(sum[2 * i], limbs[i], limbs[i]); });
        fold_columns(sum)
    }

    /// Returns the limbs of the representative below p.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn reduce_fully(&self) -> Limbs {
        // The value is below 2p, and it is p or more exactly if adding 19 carries out of bit 255.
        let mut carry = splat(WRAP_FACTOR);
        for limb in self.0 {
            carry = _mm512_srli_epi64::<LIMB_BITS>(_mm512_add_epi64(limb, carry));
        }
        carry = _mm512_madd52lo_epu64(splat(0), carry, splat(WRAP_FACTOR));
        let mut limbs = self.0;
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            carry = _mm512_srli_epi64::<LIMB_BITS>(sum);
            *limb = _mm512_and_si512(sum, splat(LIMB_MASK));
        }
        limbs
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn find_odd_lanes(&self) -> __mmask8 {
        _mm512_test_epi64_mask(self.reduce_fully()[0], splat(1))
    }
}

impl Loose {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn add(mut self, other: &Self) -> Self {
        for_each_limb!(i => { self.0[i] = _mm512_add_epi64(self.0[i], other.0[i]); });
        self
    }

    /// Neither operand may be a difference.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn subtract(self, other: &Self) -> Self {
        let mut limbs = self.add(&Self(SUBTRACTION_OFFSET)).0;
        for_each_limb!(i => { limbs[i] = _mm512_sub_epi64(limbs[i], other.0[i]); });
        Self(limbs)
    }

    /// Moves each limb's carry, which is below 2^11, to the next limb.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn normalize(&self) -> Element {
        let mut limbs = self.0;
        for_each_limb!(i => {
            let low = _mm512_and_si512(self.0[i], splat(LIMB_MASK));
            let carry = _mm512_srli_epi64::<LIMB_BITS>(self.0[(i + LIMB_COUNT - 1) % LIMB_COUNT]);
            limbs[i] = match i {
                0 => _mm512_madd52lo_epu64(low, carry, splat(WRAP_FACTOR)),
                _ => _mm512_add_epi64(low, carry),
            };
        });
        Element(limbs)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn find_zero_lanes(&self) -> __mmask8 {
        let limbs = self.normalize().reduce_fully();
        let union = limbs
            .into_iter()
            .fold(splat(0), |union, limb| _mm512_or_si512(union, limb));
        _mm512_testn_epi64_mask(union, union)
    }
}

/// Raises to the power (p - 5) / 8 = 2^252 - 3. One squaring waits for the previous one, so `N`
/// independent chains share the multipliers.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub fn raise_to_root_exponent<const N: usize>(bases: &[Element; N]) -> [Element; N] {
    // Returns `values^(2^count) * factors`.
    let extend = |mut values: [Element; N], count: u32, factors: &[Element; N]| {
        for _ in 0..count {
            for value in &mut values {
                *value = value.square().normalize();
            }
        }
        for (value, factor) in values.iter_mut().zip(factors) {
            *value = value.multiply(factor).normalize();
        }
        values
    };
    // `ones_k` is the power 2^k - 1.
    let ones_2 = extend(*bases, 1, bases);
    let ones_4 = extend(ones_2, 2, &ones_2);
    let ones_5 = extend(ones_4, 1, bases);
    let ones_10 = extend(ones_5, 5, &ones_5);
    let ones_20 = extend(ones_10, 10, &ones_10);
    let ones_40 = extend(ones_20, 20, &ones_20);
    let ones_50 = extend(ones_40, 10, &ones_10);
    let ones_100 = extend(ones_50, 50, &ones_50);
    let ones_200 = extend(ones_100, 100, &ones_100);
    let ones_250 = extend(ones_200, 50, &ones_50);
    extend(ones_250, 2, bases)
}
