//! Eight points of edwards25519, with the formulas of Hisil, Wong, Carter and Dawson (2008).
//!
//! The curve constant d is not a square, so they have no exceptional case.

use std::{arch::x86_64::*, array};

use super::field::{Element, LIMB_COUNT, Loose, raise_to_root_exponent};
use crate::avx512::{LANE_COUNT, pack_words, transpose};

const D: Element = Element::from_constant(
    0x5203_6cee_2b6f_fe73_8cc7_4079_7779_e898,
    0x0070_0a4d_4141_d8ab_75eb_4dca_1359_78a3,
);
const SQRT_MINUS_ONE: Element = Element::from_constant(
    0x2b83_2480_4fc1_df0b_2b4d_0099_3dfb_d7a7,
    0x2f43_1806_ad2f_e478_c4ee_1b27_4a0e_a0b0,
);
const ZERO: Loose = Element::ZERO.loosen();
const ONE: Loose = Element::ONE.loosen();
const ALL_LANES: __mmask8 = 0xff;

/// The extended coordinates X, Y, Z and T, each with the bound of a product.
#[derive(Clone, Copy)]
pub struct Points([Loose; 4]);

/// The 20 limbs of one lane of [`Points`].
#[derive(Clone, Copy)]
pub struct Bucket([__m512i; 3]);

/// Y + X, Y - X and 2dT, which is all that an addition needs if Z is 1.
#[derive(Clone, Copy)]
pub struct Addends([Element; 3]);

impl Addends {
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn new(x: &Loose, y: &Loose, t: &Loose) -> Self {
        Self([
            y.add(x).normalize(),
            y.subtract(x).normalize(),
            t.add(t).normalize().multiply(&D).normalize(),
        ])
    }

    /// Decodes as ZIP-215 does: y may be unreduced, and x = 0 may have its sign bit set.
    /// Returns `None` if any y belongs to no point.
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn decompress<const N: usize>(
        encodings: &[[[u8; 32]; LANE_COUNT]; N],
    ) -> Option<[Self; N]> {
        let multiply = |left: &Element, right: &Element| left.multiply(right).normalize();
        // x² = u / v, and u (uv)^((p - 5) / 8) is its root up to a fourth root of unity.
        let fractions = encodings.each_ref().map(|encodings| {
            let y = Element::from_bytes(encodings);
            let y_squared = y.square();
            let v = y_squared.normalize().multiply(&D).add(&ONE).normalize();
            (y, y_squared.subtract(&ONE).normalize(), v)
        });
        let powers = raise_to_root_exponent(&fractions.each_ref().map(|(_, u, v)| multiply(u, v)));
        let mut is_valid = true;
        let addends = array::from_fn(|i| {
            let (y, u, v) = &fractions[i];
            let root = multiply(u, &powers[i]);
            let product = root.square().normalize().multiply(v);
            let opposite_lanes = product.add(&u.loosen()).find_zero_lanes();
            is_valid &=
                opposite_lanes | product.subtract(&u.loosen()).find_zero_lanes() == ALL_LANES;
            let root = root.blend(opposite_lanes, &multiply(&root, &SQRT_MINUS_ONE));
            let sign_bits =
                (encodings[i].iter().rev()).fold(0, |bits, bytes| bits << 1 | bytes[31] >> 7);
            let negated = ZERO.subtract(&root.loosen()).normalize();
            let x = root.blend(root.find_odd_lanes() ^ sign_bits, &negated);
            Self::new(&x.loosen(), &y.loosen(), &x.multiply(y))
        });
        is_valid.then_some(addends)
    }

    /// Returns the point of `lane` in every lane.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        let [sum, difference, t] = &self.0;
        Self([
            sum.broadcast_lane(lane),
            difference.broadcast_lane(lane),
            t.broadcast_lane(lane),
        ])
    }
}

impl Points {
    pub const IDENTITY: Self = Self([ZERO, ONE, ONE, ZERO]);

    /// The last step of both an addition and a doubling.
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn from_factors([e, f, g, h]: [Element; 4]) -> Self {
        Self([
            e.multiply(&f),
            g.multiply(&h),
            f.multiply(&g),
            e.multiply(&h),
        ])
    }

    /// `z_product` is the product of both Z coordinates.
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn add_scaled(&self, other: &Addends, z_product: &Loose, negated_lanes: __mmask8) -> Self {
        let ([x, y, _, t], [sum, difference, other_t]) = (&self.0, &other.0);
        let a = (y.subtract(x).normalize()).multiply(&difference.blend(negated_lanes, sum));
        let b = (y.add(x).normalize()).multiply(&sum.blend(negated_lanes, difference));
        let (c, d) = (t.normalize().multiply(other_t), z_product.add(z_product));
        let (f, g) = (d.subtract(&c).normalize(), d.add(&c).normalize());
        Self::from_factors([
            b.subtract(&a).normalize(),
            f.blend(negated_lanes, &g),
            g.blend(negated_lanes, &f),
            b.add(&a).normalize(),
        ])
    }

    /// Adds points whose Z is 1, with their `negated_lanes` negated.
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn add_affine(&self, other: &Addends, negated_lanes: __mmask8) -> Self {
        self.add_scaled(other, &self.0[2], negated_lanes)
    }

    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        let [x, y, z, t] = &other.0;
        let z_product = self.0[2].normalize().multiply(&z.normalize());
        self.add_scaled(&Addends::new(x, y, t), &z_product, 0)
    }

    /// Multiplies by `2^count`.
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn double_repeatedly(mut self, count: u32) -> Self {
        for _ in 0..count {
            let [x, y, z, _] = &self.0;
            let (xx, yy) = (x.normalize().square(), y.normalize().square());
            let (zz, h) = (z.normalize().square(), xx.add(&yy));
            self = Self::from_factors([
                x.add(y).normalize().square().subtract(&h).normalize(),
                xx.add(&zz).add(&zz).subtract(&yy).normalize(),
                yy.subtract(&xx).normalize(),
                h.normalize(),
            ]);
        }
        self
    }

    /// Moves lane `i + distance` to lane i, modulo the lane count.
    #[target_feature(enable = "avx512f")]
    pub fn rotate_lanes(mut self, distance: u32) -> Self {
        let indexes = pack_words(array::from_fn(|lane| lane as u64 + u64::from(distance)));
        for limb in self.0.iter_mut().flat_map(|coordinate| &mut coordinate.0) {
            *limb = _mm512_permutexvar_epi64(indexes, *limb);
        }
        self
    }

    /// Requires Z ≠ 0, so that the all-zero result of an arithmetic fault is not the identity.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn find_identity_lanes(&self) -> __mmask8 {
        let [x, y, z, _] = &self.0;
        x.find_zero_lanes() & y.subtract(z).find_zero_lanes() & !z.find_zero_lanes()
    }

    /// Reads lane i from `buckets[indexes[i]]`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn gather(buckets: &[Bucket], indexes: &[u64; LANE_COUNT]) -> Self {
        let mut limbs = [[_mm512_setzero_si512(); LANE_COUNT]; 3];
        for (part, rows) in limbs.iter_mut().enumerate() {
            for (row, &index) in rows.iter_mut().zip(indexes) {
                *row = buckets[index as usize].0[part];
            }
            *rows = transpose(*rows);
        }
        let coordinates = limbs.as_flattened().as_chunks::<LIMB_COUNT>().0;
        Self([
            Loose(coordinates[0]),
            Loose(coordinates[1]),
            Loose(coordinates[2]),
            Loose(coordinates[3]),
        ])
    }

    /// Writes lane i to `buckets[indexes[i]]`.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn scatter(&self, buckets: &mut [Bucket], indexes: &[u64; LANE_COUNT]) {
        let mut limbs = [[_mm512_setzero_si512(); LANE_COUNT]; 3];
        for (target, coordinate) in limbs
            .as_flattened_mut()
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(&self.0)
        {
            *target = coordinate.0;
        }
        for (part, rows) in limbs.into_iter().enumerate() {
            for (row, &index) in transpose(rows).into_iter().zip(indexes) {
                buckets[index as usize].0[part] = row;
            }
        }
    }
}

impl Bucket {
    /// Y = 1 is limb 5, and Z = 1 is limb 10.
    pub const IDENTITY: Self = Self([
        pack_words([0, 0, 0, 0, 0, 1, 0, 0]),
        pack_words([0, 0, 1, 0, 0, 0, 0, 0]),
        pack_words([0; LANE_COUNT]),
    ]);
}
