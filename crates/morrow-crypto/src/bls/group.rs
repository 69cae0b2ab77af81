//! The prime-order subgroups.

use std::{
    fmt,
    ops::{Add, Mul, Neg, Sub},
};

use blst::{blst_p1, blst_p2};

use super::{Scalar, native::CurvePoint};
use crate::{Element, Group};

/// A point that is known to lie in the prime-order subgroup.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Subgroup<P>(pub(super) P);

/// The BLS12-381 group of signatures and public shares.
pub type G1 = Subgroup<blst_p1>;
/// The BLS12-381 group of keys.
pub type G2 = Subgroup<blst_p2>;

/// Double-and-add, exact on the whole curve.
pub fn multiply_small<P: CurvePoint>(point: &P, factor: u64) -> P {
    let Some(top_bit) = factor.checked_ilog2() else {
        return P::default();
    };
    (0..top_bit).rev().fold(*point, |sum, bit| {
        if factor >> bit & 1 == 1 {
            sum.double().add(point)
        } else {
            sum.double()
        }
    })
}

impl<P: CurvePoint> Element for Subgroup<P> {
    fn zero() -> Self {
        Self(P::default())
    }

    fn multiply_small(self, factor: u64) -> Self {
        Self(multiply_small(&self.0, factor))
    }
}

impl<P: CurvePoint> Group<Scalar> for Subgroup<P> {
    type Bytes = P::Compressed;

    fn generator() -> Self {
        Self(P::generator())
    }

    fn from_bytes(bytes: &Self::Bytes) -> Option<Self> {
        P::decompress(bytes).map(Self)
    }

    fn to_bytes(self) -> Self::Bytes {
        self.0.compress()
    }
}

impl<P: CurvePoint> Add for Subgroup<P> {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(self.0.add(&other.0))
    }
}

impl<P: CurvePoint> Sub for Subgroup<P> {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(self.0.add(&other.0.negate()))
    }
}

impl<P: CurvePoint> Neg for Subgroup<P> {
    type Output = Self;
    fn neg(self) -> Self {
        Self(self.0.negate())
    }
}

impl<P: CurvePoint> Mul<Scalar> for Subgroup<P> {
    type Output = Self;
    fn mul(self, scalar: Scalar) -> Self {
        Self(self.0.multiply(scalar))
    }
}

impl<P: CurvePoint> fmt::Debug for Subgroup<P> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0.compress()))
    }
}
