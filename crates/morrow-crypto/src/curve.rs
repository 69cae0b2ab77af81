//! The algebra that the threshold logic is written against.

use std::{
    fmt::Debug,
    ops::{Add, Mul, Neg, Sub},
};

use zeroize::Zeroize;

use crate::{Digest, ShareBytes, Signature, SignedMessage, SigningKey};

/// An element of an additive group of prime order.
pub trait Element:
    Copy
    + Eq
    + Debug
    + Send
    + Sync
    + Add<Output = Self>
    + Sub<Output = Self>
    + Neg<Output = Self>
    + 'static
{
    /// Returns the additive identity.
    fn zero() -> Self;

    /// Multiplies by a public `factor`; the running time may depend on `factor`.
    fn multiply_small(self, factor: u64) -> Self;
}

/// The scalar field.
pub trait Field: Element + Mul<Output = Self> + Zeroize {
    /// Converts an integer.
    fn from_u64(value: u64) -> Self;

    /// Reduces 64 uniform bytes to a scalar with negligible bias.
    fn from_wide_bytes(bytes: &[u8; 64]) -> Self;

    /// Decodes a big-endian integer, or returns `None` unless it is below the modulus.
    fn from_bytes(bytes: &[u8; 32]) -> Option<Self>;

    /// Returns the big-endian encoding.
    fn to_bytes(self) -> [u8; 32];

    /// Returns the multiplicative inverse, or zero for zero.
    fn invert(self) -> Self;

    /// Converts a signed integer.
    fn from_i64(value: i64) -> Self {
        let magnitude = Self::from_u64(value.unsigned_abs());
        if value < 0 { -magnitude } else { magnitude }
    }
}

/// A prime-order group whose multiplication by a scalar `S` is constant-time.
pub trait Group<S>: Element + Mul<S, Output = Self> {
    /// The compressed encoding.
    type Bytes;

    /// Returns the standard generator.
    fn generator() -> Self;

    /// Accepts only the canonical encoding of a subgroup element other than the identity.
    fn from_bytes(bytes: &Self::Bytes) -> Option<Self>;

    /// Returns the canonical encoding.
    fn to_bytes(self) -> Self::Bytes;
}

/// The scalar `low + high * λ`, where λ is the eigenvalue of the curve's endomorphism.
///
/// On BLS12-381 all 2^128 values are distinct, and multiplying by one takes only 64 doublings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Weight {
    pub low: i64,
    pub high: i64,
}

#[allow(missing_docs)]
impl Weight {
    pub const ONE: Self = Self { low: 1, high: 0 };

    /// Reads the first 16 bytes of `digest`.
    pub fn from_digest(digest: &Digest) -> Self {
        Self::from_bytes(&digest.0.as_chunks().0[0])
    }

    pub fn from_bytes(bytes: &[u8; 16]) -> Self {
        let value = u128::from_be_bytes(*bytes);
        Self {
            low: value as i64,
            high: (value >> 64) as i64,
        }
    }

    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.high as u64) << 64 | u128::from(self.low as u64)).to_be_bytes()
    }
}

/// One equation of a proof, whose commitment is `response * base + challenge * point`.
#[allow(missing_docs)]
pub struct Equation<'a, C: Curve> {
    pub base: &'a C::BaseTable,
    pub point: C::Point,
    pub response: C::Scalar,
    pub challenge: Weight,
}

/// A pairing-friendly curve, with the hash and the identity signature scheme that go with it.
///
/// The hidden items are the verifier's internal interface.
pub trait Curve: Sized + Send + Sync + 'static {
    /// The scalar field.
    type Scalar: Field;
    /// The group of signatures and public shares.
    type G1: Group<Self::Scalar, Bytes = [u8; 48]>;
    /// The group of keys.
    type G2: Group<Self::Scalar, Bytes = [u8; 96]>;

    /// Hashes `message` to G1.
    fn hash_to_group(message: &[u8]) -> Self::G1;

    /// Signs a transfer or another message so that this curve's key set verifies it.
    fn sign_message(key: &SigningKey, message: &[u8]) -> Signature;

    /// Checks one signature made by [`Self::sign_message`].
    fn verify_message(item: &SignedMessage) -> bool;

    /// Returns whether every signature is valid. `entropy` must be fresh and secret.
    fn verify_messages(items: &[SignedMessage], entropy: [u8; 32]) -> bool;

    /// A point on the curve that may have a component outside G1.
    #[doc(hidden)]
    type Point: Copy + Send + Sync;
    /// Precomputed multiples of one G1 point.
    #[doc(hidden)]
    type BaseTable: Send + Sync;
    /// Precomputed multiples of every validator's G2 key.
    #[doc(hidden)]
    type KeyTable: Send + Sync;
    /// A G2 point prepared for pairing.
    #[doc(hidden)]
    type PreparedKey: Send + Sync;

    /// An integer that maps every `Point` into G1.
    #[doc(hidden)]
    const COFACTOR: u64;

    #[doc(hidden)]
    fn hash_parts(parts: &[&[u8]]) -> Digest;

    /// Returns the vote count from which a batch equation costs less than the proofs.
    #[doc(hidden)]
    fn get_min_batch_size() -> usize;

    #[doc(hidden)]
    fn convert_weight(weight: Weight) -> Self::Scalar;

    /// Multiplies in variable time.
    #[doc(hidden)]
    fn apply_weight(point: Self::G1, weight: Weight) -> Self::G1;

    #[doc(hidden)]
    fn encode_share(share: Self::G1) -> ShareBytes;

    /// Accepts canonical curve points other than the identity, with no subgroup check.
    #[doc(hidden)]
    fn decode_share(bytes: &ShareBytes) -> Option<Self::Point>;

    /// Returns `COFACTOR * Σ weights[i] * points[i]`.
    #[doc(hidden)]
    fn sum_weighted(points: &[Self::Point], weights: &[Weight]) -> Self::G1;

    /// Returns `COFACTOR * Σ scalars[i] * points[i]`, in variable time.
    #[doc(hidden)]
    fn sum_scaled(points: &[Self::Point], scalars: &[Self::Scalar]) -> Self::G1;

    #[doc(hidden)]
    fn build_key_table(keys: &[Self::G2]) -> Self::KeyTable;

    /// Returns `Σ weights[i] * keys[signers[i]]`.
    #[doc(hidden)]
    fn sum_keys(table: &Self::KeyTable, signers: &[u16], weights: &[Weight]) -> Self::G2;

    #[doc(hidden)]
    fn build_base_table(base: Self::G1) -> Self::BaseTable;

    /// Returns the encoded commitment of each equation, exact on the whole curve.
    #[doc(hidden)]
    fn compute_commitments(equations: &[Equation<Self>]) -> Vec<ShareBytes>;

    #[doc(hidden)]
    fn prepare_key(key: Self::G2) -> Self::PreparedKey;

    /// Checks `e(signature, g2) = e(message, key)`. Fails if any argument is the identity.
    #[doc(hidden)]
    fn check_pairing(signature: Self::G1, message: Self::G1, key: &Self::PreparedKey) -> bool;

    /// As `check_pairing`, with none of this crate's own field arithmetic. It guards what a
    /// validator or client accepts from others on a signature alone.
    #[doc(hidden)]
    fn check_library_pairing(
        signature: Self::G1,
        message: Self::G1,
        key: &Self::PreparedKey,
    ) -> bool {
        Self::check_pairing(signature, message, key)
    }
}
