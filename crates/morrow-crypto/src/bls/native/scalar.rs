//! The scalar field of BLS12-381, in constant time.

use std::{
    fmt,
    ops::{Add, Mul, Neg, Sub},
};

use blst::*;

use super::call_blst;
use crate::{Element, Field};

/// An integer modulo the order of G1 and G2. Wrap a secret one in `Zeroizing`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Scalar(blst_fr);

impl Scalar {
    /// Returns the little-endian integer, which is zeroized on drop.
    pub(in crate::bls) fn to_integer(self) -> blst_scalar {
        call_blst!(blst_scalar_from_fr, &self.0)
    }

    pub(in crate::bls) fn from_u128(value: u128) -> Self {
        let limbs = [value as u64, (value >> 64) as u64, 0, 0];
        let mut output = blst_fr::default();
        // SAFETY: the function reads the four limbs of `limbs`.
        unsafe { blst_fr_from_uint64(&mut output, limbs.as_ptr()) };
        Self(output)
    }
}

impl zeroize::DefaultIsZeroes for Scalar {}

/// Omits the value, which may be secret.
impl fmt::Debug for Scalar {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Scalar(..)")
    }
}

impl Add for Scalar {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self(call_blst!(blst_fr_add, &self.0, &other.0))
    }
}

impl Sub for Scalar {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self(call_blst!(blst_fr_sub, &self.0, &other.0))
    }
}

impl Mul for Scalar {
    type Output = Self;
    fn mul(self, other: Self) -> Self {
        Self(call_blst!(blst_fr_mul, &self.0, &other.0))
    }
}

impl Neg for Scalar {
    type Output = Self;
    fn neg(self) -> Self {
        Self::zero() - self
    }
}

impl Element for Scalar {
    fn zero() -> Self {
        Self::default()
    }

    fn multiply_small(self, factor: u64) -> Self {
        self * Self::from_u64(factor)
    }
}

impl Field for Scalar {
    fn from_u64(value: u64) -> Self {
        Self::from_u128(value.into())
    }

    fn from_wide_bytes(bytes: &[u8; 64]) -> Self {
        let mut integer = blst_scalar::default();
        // SAFETY: the function reads `bytes.len()` bytes.
        unsafe { blst_scalar_from_be_bytes(&mut integer, bytes.as_ptr(), bytes.len()) };
        Self(call_blst!(blst_fr_from_scalar, &integer))
    }

    fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        let mut integer = blst_scalar { b: *bytes };
        integer.b.reverse();
        // SAFETY: the function reads one live scalar.
        let is_canonical = unsafe { blst_scalar_fr_check(&integer) };
        is_canonical.then(|| Self(call_blst!(blst_fr_from_scalar, &integer)))
    }

    fn to_bytes(self) -> [u8; 32] {
        let mut bytes = self.to_integer().b;
        bytes.reverse();
        bytes
    }

    fn invert(self) -> Self {
        Self(call_blst!(blst_fr_inverse, &self.0))
    }
}
