//! An insecure curve for simulation: every group is the field of 2^61 - 1, a point is its own
//! discrete logarithm and the pairing is a product. All linear relations are those of BLS.

use std::ops::{Add, Mul, Neg, Sub};

use crate::{
    Curve, Digest, Element, Field, Group, PublicKey, ShareBytes, Signature, SignedMessage,
    SigningKey,
    curve::{Equation, Weight},
    ed25519::has_small_order,
};

const MODULUS: u64 = (1 << 61) - 1;
/// The fractional digits of the golden ratio, of π and of e.
const MIX_KEYS: [u64; 3] = [
    0x9e37_79b9_7f4a_7c15,
    0x243f_6a88_85a3_08d3,
    0xb7e1_5162_8aed_2a6b,
];

/// A fast, insecure [`Curve`]. Its message signatures are a checksum of key and message.
#[derive(Clone, Copy, Debug)]
pub struct Model;

impl Model {
    /// Returns an account key without the cost of Ed25519 key generation.
    pub fn derive_public_key(account: u64) -> PublicKey {
        PublicKey(Self::hash_parts(&[b"account", &account.to_be_bytes()]).0)
    }

    /// Signs `message` as the holder of `key`.
    pub fn sign_as(key: &PublicKey, message: &[u8]) -> Signature {
        Signature(encode_word(hash_to_word(&[&key.0, message])))
    }
}

fn mix_words(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

#[inline]
fn hash_to_word(parts: &[&[u8]]) -> u64 {
    let absorb = |state: u64, block: &[u8; 16]| {
        let words = u128::from_le_bytes(*block);
        mix_words(words as u64 ^ MIX_KEYS[1], (words >> 64) as u64 ^ state)
    };
    parts.iter().fold(MIX_KEYS[0], |state, part| {
        let (blocks, remainder) = part.as_chunks();
        let mut state = blocks.iter().fold(state, absorb);
        if !remainder.is_empty() {
            let mut block = [0; 16];
            block[..remainder.len()].copy_from_slice(remainder);
            state = absorb(state, &block);
        }
        mix_words(state ^ part.len() as u64, MIX_KEYS[2])
    })
}

fn encode_word<const N: usize>(word: u64) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..8].copy_from_slice(&word.to_be_bytes());
    bytes
}

/// A field element that encodes to `N` bytes: 32 for a scalar, 48 for G1 and 96 for G2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Residue<const N: usize>(u64);

type Scalar = Residue<32>;

impl<const N: usize> Residue<N> {
    fn reduce(value: u64) -> Self {
        let folded = (value & MODULUS) + (value >> 61);
        Self(if folded >= MODULUS {
            folded - MODULUS
        } else {
            folded
        })
    }

    fn decode(bytes: &[u8; N]) -> Option<Self> {
        let value = u64::from_be_bytes(*bytes.first_chunk()?);
        (value < MODULUS && *bytes == encode_word(value)).then_some(Self(value))
    }
}

impl<const N: usize> zeroize::DefaultIsZeroes for Residue<N> {}

impl<const N: usize> Add for Residue<N> {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self::reduce(self.0 + other.0)
    }
}

impl<const N: usize> Sub for Residue<N> {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self::reduce(self.0 + MODULUS - other.0)
    }
}

impl<const N: usize> Neg for Residue<N> {
    type Output = Self;
    fn neg(self) -> Self {
        Self::reduce(MODULUS - self.0)
    }
}

impl<const N: usize> Mul<Scalar> for Residue<N> {
    type Output = Self;
    fn mul(self, other: Scalar) -> Self {
        let product = u128::from(self.0) * u128::from(other.0);
        Self::reduce((product as u64 & MODULUS) + (product >> 61) as u64)
    }
}

impl<const N: usize> Element for Residue<N> {
    fn zero() -> Self {
        Self(0)
    }

    fn multiply_small(self, factor: u64) -> Self {
        self * Scalar::reduce(factor)
    }
}

impl Field for Scalar {
    fn from_u64(value: u64) -> Self {
        Self::reduce(value)
    }

    fn from_wide_bytes(bytes: &[u8; 64]) -> Self {
        Self::reduce(hash_to_word(&[bytes]))
    }

    fn from_bytes(bytes: &[u8; 32]) -> Option<Self> {
        Self::decode(bytes)
    }

    fn to_bytes(self) -> [u8; 32] {
        encode_word(self.0)
    }

    fn invert(self) -> Self {
        (0..61).rev().fold(Self(1), |power, bit| {
            if (MODULUS - 2) >> bit & 1 == 1 {
                power * power * self
            } else {
                power * power
            }
        })
    }
}

macro_rules! implement_group {
    ($length:literal) => {
        impl Group<Scalar> for Residue<$length> {
            type Bytes = [u8; $length];

            fn generator() -> Self {
                Self(1)
            }

            fn from_bytes(bytes: &Self::Bytes) -> Option<Self> {
                Self::decode(bytes).filter(|point| point.0 != 0)
            }

            fn to_bytes(self) -> Self::Bytes {
                encode_word(self.0)
            }
        }
    };
}

implement_group!(48);
implement_group!(96);

fn sum_products<const N: usize>(terms: impl Iterator<Item = (Residue<N>, Scalar)>) -> Residue<N> {
    terms.fold(Residue(0), |sum, (point, scalar)| sum + point * scalar)
}

impl Curve for Model {
    type Scalar = Scalar;
    type G1 = Residue<48>;
    type G2 = Residue<96>;
    type Point = Self::G1;
    type BaseTable = Self::G1;
    type KeyTable = Vec<Self::G2>;
    type PreparedKey = Self::G2;

    /// Not 1, so that simulations exercise the cofactor's bookkeeping.
    const COFACTOR: u64 = 3;

    fn hash_to_group(message: &[u8]) -> Self::G1 {
        Residue::reduce(hash_to_word(&[message]))
    }

    fn sign_message(key: &SigningKey, message: &[u8]) -> Signature {
        Self::sign_as(&key.public_key(), message)
    }

    fn verify_message(item: &SignedMessage) -> bool {
        !has_small_order(&item.key) && item.signature == Self::sign_as(&item.key, item.message)
    }

    fn verify_messages(items: &[SignedMessage], _entropy: [u8; 32]) -> bool {
        items.iter().all(Self::verify_message)
    }

    #[inline]
    fn hash_parts(parts: &[&[u8]]) -> Digest {
        let mut word = hash_to_word(parts);
        let mut digest = [0; 32];
        for chunk in digest.as_chunks_mut().0 {
            *chunk = word.to_le_bytes();
            word = mix_words(word, MIX_KEYS[0]);
        }
        Digest(digest)
    }

    /// Low enough that small simulated networks run batches too.
    fn get_min_batch_size() -> usize {
        3
    }

    fn convert_weight(weight: Weight) -> Scalar {
        Scalar::reduce((weight.low ^ weight.high.rotate_left(32)) as u64)
    }

    fn apply_weight(point: Self::G1, weight: Weight) -> Self::G1 {
        point * Self::convert_weight(weight)
    }

    fn encode_share(share: Self::G1) -> ShareBytes {
        ShareBytes(encode_word(share.0))
    }

    fn decode_share(bytes: &ShareBytes) -> Option<Self::G1> {
        Self::G2::from_bytes(&bytes.0).map(|point| Residue(point.0))
    }

    fn sum_weighted(points: &[Self::G1], weights: &[Weight]) -> Self::G1 {
        let scalars = weights.iter().map(|&weight| Self::convert_weight(weight));
        sum_products(points.iter().copied().zip(scalars)).multiply_small(Self::COFACTOR)
    }

    fn sum_scaled(points: &[Self::G1], scalars: &[Scalar]) -> Self::G1 {
        sum_products(points.iter().copied().zip(scalars.iter().copied()))
            .multiply_small(Self::COFACTOR)
    }

    fn build_key_table(keys: &[Self::G2]) -> Self::KeyTable {
        keys.to_vec()
    }

    fn sum_keys(table: &Self::KeyTable, signers: &[u16], weights: &[Weight]) -> Self::G2 {
        let keys = signers.iter().map(|&signer| table[usize::from(signer)]);
        sum_products(keys.zip(weights.iter().map(|&weight| Self::convert_weight(weight))))
    }

    fn build_base_table(base: Self::G1) -> Self::G1 {
        base
    }

    fn compute_commitments(equations: &[Equation<Self>]) -> Vec<ShareBytes> {
        let compute = |equation: &Equation<Self>| {
            *equation.base * equation.response
                + equation.point * Self::convert_weight(equation.challenge)
        };
        equations
            .iter()
            .map(compute)
            .map(Self::encode_share)
            .collect()
    }

    fn prepare_key(key: Self::G2) -> Self::G2 {
        key
    }

    fn check_pairing(signature: Self::G1, message: Self::G1, key: &Self::G2) -> bool {
        signature.0 != 0 && signature == message * Residue(key.0)
    }
}
