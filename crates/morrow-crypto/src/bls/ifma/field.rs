//! Eight base field elements in eight vectors of 52-bit limbs, in Montgomery form with R = 2^416.
//!
//! R exceeds p by 35 bits, so linear operations need no reduction. The bounds are:
//!
//! | Value | Range | Limbs |
//! |---|---|---|
//! | [`Loose`], a linear combination of products | above -2^10 p, below 2^11 p | signed |
//! | [`Element`] from `normalize` | 0 to 2^12 p | 52 bits |
//! | [`Element`] from `sum_products` | 0 to 2p | 52 bits |

use std::{arch::x86_64::*, array};

use blst::blst_fp;

use crate::avx512::{LANE_COUNT, get_words, pack_words, transpose};

const LIMB_COUNT: usize = 8;
const LIMB_BITS: u32 = 52;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

pub type Constant = [u64; LIMB_COUNT];
/// `limbs[i]` holds limb i of every lane.
pub type Limbs = [__m512i; LIMB_COUNT];

const MODULUS: Constant = split_limbs(&[
    0xb9fe_ffff_ffff_aaab,
    0x1eab_fffe_b153_ffff,
    0x6730_d2a0_f6b0_f624,
    0x6477_4b84_f385_12bf,
    0x4b1b_a7b6_434b_acd7,
    0x1a01_11ea_397f_e69a,
]);
/// -1/p modulo 2^52.
const REDUCTION_FACTOR: u64 = 0x89f3_fffc_fffc_fffd & LIMB_MASK;
pub const ONE: Constant = compute_power_of_two(416);
/// Factors between this Montgomery form and that of `blst`, whose R is 2^384.
const IMPORT_FACTOR: Constant = compute_power_of_two(448);
const EXPORT_FACTOR: Constant = compute_power_of_two(384);
/// Multiples of p that make a [`Loose`] value and a negated [`Element`] positive.
const LOOSE_OFFSET: Constant = shift_left(MODULUS, 10);
const NEGATION_OFFSET: Constant = shift_left(LOOSE_OFFSET, 2);

const fn split_limbs(words: &[u64; 6]) -> Constant {
    let mut limbs = [0; LIMB_COUNT];
    let mut i = 0;
    while i < LIMB_COUNT {
        let (word, shift) = (i * LIMB_BITS as usize / 64, i * LIMB_BITS as usize % 64);
        let next = if word + 1 < words.len() {
            words[word + 1]
        } else {
            0
        };
        limbs[i] = (((next as u128) << 64 | words[word] as u128) >> shift) as u64 & LIMB_MASK;
        i += 1;
    }
    limbs
}

fn join_limbs(limbs: &Constant) -> [u64; 6] {
    let mut words = [0; 7];
    for (i, &limb) in limbs.iter().enumerate() {
        let bit = i * LIMB_BITS as usize;
        let shifted = u128::from(limb) << (bit % 64);
        words[bit / 64] |= shifted as u64;
        words[bit / 64 + 1] |= (shifted >> 64) as u64;
    }
    array::from_fn(|i| words[i])
}

const fn shift_left(mut limbs: Constant, bit_count: u32) -> Constant {
    let (mut i, mut carry) = (0, 0);
    while i < LIMB_COUNT {
        let shifted = limbs[i] << bit_count | carry;
        (limbs[i], carry) = (shifted & LIMB_MASK, shifted >> LIMB_BITS);
        i += 1;
    }
    limbs
}

/// Returns 2^`exponent` modulo p.
const fn compute_power_of_two(mut exponent: u32) -> Constant {
    let mut power = [1, 0, 0, 0, 0, 0, 0, 0];
    while exponent > 0 {
        power = shift_left(power, 1);
        let (mut difference, mut i, mut borrow) = (power, 0, 0);
        while i < LIMB_COUNT {
            let limb = power[i].wrapping_sub(MODULUS[i] + borrow);
            (difference[i], borrow) = (limb & LIMB_MASK, limb >> 63);
            i += 1;
        }
        if borrow == 0 {
            power = difference;
        }
        exponent -= 1;
    }
    power
}

/// Repeats a statement for each limb index, so that every limb stays in a register.
macro_rules! for_each_limb {
    ($index:ident => $body:block) => {
        for_each_limb!($index, $body, 0 1 2 3 4 5 6 7)
    };
    ($index:ident, $body:block, $($value:literal)*) => {
        $({ let $index: usize = $value; $body })*
    };
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn broadcast(constant: &Constant) -> Limbs {
    let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
    for_each_limb!(i => { limbs[i] = _mm512_set1_epi64(constant[i] as i64); });
    limbs
}

/// Leaves 52 bits in every limb but the last, which keeps the sign.
#[inline]
#[target_feature(enable = "avx512f")]
fn propagate_carries(mut limbs: Limbs) -> Limbs {
    for i in 0..LIMB_COUNT - 1 {
        limbs[i + 1] = _mm512_add_epi64(limbs[i + 1], _mm512_srai_epi64::<LIMB_BITS>(limbs[i]));
        limbs[i] = _mm512_and_si512(limbs[i], _mm512_set1_epi64(LIMB_MASK as i64));
    }
    limbs
}

#[inline]
#[target_feature(enable = "avx512f")]
fn add_limbs(mut left: Limbs, right: &Limbs) -> Limbs {
    for_each_limb!(i => { left[i] = _mm512_add_epi64(left[i], right[i]); });
    left
}

#[inline]
#[target_feature(enable = "avx512f")]
fn subtract_limbs(mut left: Limbs, right: &Limbs) -> Limbs {
    for_each_limb!(i => { left[i] = _mm512_sub_epi64(left[i], right[i]); });
    left
}

/// Returns `Σ left * right / R`. Twelve products of values up to 2^12 p sum to less than
/// 2^28 p² < R p, so the result is below 2p. No accumulator exceeds 2^60.
///
/// The reduction is a serial chain, so each of its steps is issued between rows of the products.
#[target_feature(enable = "avx512f,avx512ifma")]
fn sum_limb_products<const N: usize, const M: usize>(pairs: [[(&Limbs, &Limbs); M]; N]) -> Limbs {
    let zero = _mm512_setzero_si512();
    let mut sum = [zero; 2 * LIMB_COUNT];
    let modulus = broadcast(&MODULUS);
    macro_rules! add_row {
        ($i:expr) => {
            for (left, right) in pairs.as_flattened() {
                for_each_limb!(j => { sum[$i + j] = _mm512_madd52lo_epu64(sum[$i + j], left[$i], right[j]); });
                for_each_limb!(j => { sum[$i + j + 1] = _mm512_madd52hi_epu64(sum[$i + j + 1], left[$i], right[j]); });
            }
        };
    }
    add_row!(0);
    for_each_limb!(i => {
        let quotient = _mm512_madd52lo_epu64(zero, sum[i], _mm512_set1_epi64(REDUCTION_FACTOR as i64));
        // The low product rounds limb i up to a multiple of 2^52, so its carry is known without it.
        let rounded = _mm512_add_epi64(sum[i], _mm512_set1_epi64(LIMB_MASK as i64));
        let carry = _mm512_madd52hi_epu64(_mm512_srli_epi64::<LIMB_BITS>(rounded), quotient, modulus[0]);
        if i + 1 < LIMB_COUNT {
            add_row!((i + 1) % LIMB_COUNT);
        }
        for_each_limb!(j => {
            if j > 0 {
                sum[i + j] = _mm512_madd52lo_epu64(sum[i + j], quotient, modulus[j]);
            }
        });
        sum[i + 1] = _mm512_add_epi64(sum[i + 1], carry);
        for_each_limb!(j => {
            if j > 0 {
                sum[i + j + 1] = _mm512_madd52hi_epu64(sum[i + j + 1], quotient, modulus[j]);
            }
        });
    });
    let mut result = [zero; LIMB_COUNT];
    result.copy_from_slice(&sum[LIMB_COUNT..]);
    propagate_carries(result)
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn import_lanes(values: [blst_fp; LANE_COUNT]) -> Limbs {
    let rows = values.map(|value| pack_words(split_limbs(&value.l)));
    sum_limb_products([[(&transpose(rows), &broadcast(&IMPORT_FACTOR))]])
}

/// Returns fully reduced values.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn export_lanes(limbs: &Limbs) -> [blst_fp; LANE_COUNT] {
    let mut value = sum_limb_products([[(limbs, &broadcast(&EXPORT_FACTOR))]]);
    let difference = propagate_carries(subtract_limbs(value, &broadcast(&MODULUS)));
    let is_reducible = _mm512_cmpge_epi64_mask(difference[LIMB_COUNT - 1], _mm512_setzero_si512());
    for_each_limb!(i => { value[i] = _mm512_mask_blend_epi64(is_reducible, value[i], difference[i]); });
    transpose(value).map(|row| blst_fp {
        l: join_limbs(&get_words(row)),
    })
}

/// Converts one value for [`broadcast`].
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn import_constant(value: blst_fp) -> Constant {
    get_words(transpose(import_lanes([value; LANE_COUNT]))[0])
}

/// An element of Fp (`D` = 1) or of Fp2 = Fp(u), u² = -1 (`D` = 2), ready to be multiplied.
#[derive(Clone, Copy)]
pub struct Element<const D: usize>(pub [Limbs; D]);

/// A linear combination of elements, with its carries pending.
#[derive(Clone, Copy)]
pub struct Loose<const D: usize>([Limbs; D]);

impl<const D: usize> Element<D> {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn from_constant(constant: &Constant) -> Self {
        let mut components = [[_mm512_setzero_si512(); LIMB_COUNT]; D];
        components[0] = broadcast(constant);
        Self(components)
    }

    #[inline]
    pub fn loosen(&self) -> Loose<D> {
        Loose(self.0)
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply(&self, other: &Self) -> Self {
        Self::sum_products([(self, other)])
    }

    /// Multiplies each lane by an element of the base field.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn scale(&mut self, factors: &Limbs) {
        for component in &mut self.0 {
            *component = sum_limb_products([[(component, factors)]]);
        }
    }

    /// Reduces once for all `N` products; `N` is at most 6.
    #[inline]
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn sum_products<const N: usize>(pairs: [(&Self, &Self); N]) -> Self {
        if D == 1 {
            return Self(
                [sum_limb_products(pairs.map(|(left, right)| [(&left.0[0], &right.0[0])])); D],
            );
        }
        let mut negated = [broadcast(&NEGATION_OFFSET); N];
        for (negated, (left, _)) in negated.iter_mut().zip(pairs) {
            *negated = propagate_carries(subtract_limbs(*negated, &left.0[D - 1]));
        }
        let mut real = [[(&negated[0], &negated[0]); 2]; N];
        let mut imaginary = real;
        for (i, (left, right)) in pairs.into_iter().enumerate() {
            real[i] = [(&left.0[0], &right.0[0]), (&negated[i], &right.0[D - 1])];
            imaginary[i] = [(&left.0[0], &right.0[D - 1]), (&left.0[D - 1], &right.0[0])];
        }
        let mut components = [sum_limb_products(real); D];
        components[D - 1] = sum_limb_products(imaginary);
        Self(components)
    }
}

impl<const D: usize> Loose<D> {
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn add(mut self, other: Self) -> Self {
        for i in 0..D {
            self.0[i] = add_limbs(self.0[i], &other.0[i]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn subtract(mut self, other: Self) -> Self {
        for i in 0..D {
            self.0[i] = subtract_limbs(self.0[i], &other.0[i]);
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn shift_left<const BIT_COUNT: u32>(mut self) -> Self {
        for component in &mut self.0 {
            for_each_limb!(i => { component[i] = _mm512_slli_epi64::<BIT_COUNT>(component[i]); });
        }
        self
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn triple(self) -> Self {
        self.add(self).add(self)
    }

    /// Negates the lanes whose bit is set in `lanes`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn negate_lanes(mut self, lanes: __mmask8) -> Self {
        for component in &mut self.0 {
            for_each_limb!(i => {
                component[i] = _mm512_mask_sub_epi64(component[i], lanes, _mm512_setzero_si512(), component[i]);
            });
        }
        self
    }

    /// Multiplies by ξ = 1 + u in Fp2, and by 1 in Fp.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn multiply_by_xi(mut self) -> Self {
        if D == 2 {
            let (real, imaginary) = (self.0[0], self.0[D - 1]);
            self.0[0] = subtract_limbs(real, &imaginary);
            self.0[D - 1] = add_limbs(real, &imaginary);
        }
        self
    }

    /// Multiplies by 3b, where the curve constant b is 4ξ.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn multiply_by_3b(self) -> Self {
        self.multiply_by_xi().triple().shift_left::<2>()
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn normalize(mut self) -> Element<D> {
        for component in &mut self.0 {
            *component = propagate_carries(add_limbs(*component, &broadcast(&LOOSE_OFFSET)));
        }
        Element(self.0)
    }
}
