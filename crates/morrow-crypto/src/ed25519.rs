//! Ed25519 under the ZIP-215 rules, with small-order keys refused.

use std::fmt;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as vectorized;
use commonware_parallel::Sequential;
use ed25519_zebra::batch;
use rand_chacha::{ChaCha20Rng, rand_core::SeedableRng};
use zeroize::Zeroize;

use crate::{PublicKey, Signature};

/// An Ed25519 secret key, zeroized on drop.
#[derive(Clone)]
pub struct SigningKey(ed25519_zebra::SigningKey);

impl SigningKey {
    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    /// Returns the RFC 8032 seed, which is the secret.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the matching public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(ed25519_zebra::VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs `message` deterministically.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

impl Drop for SigningKey {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SigningKey(for {})", self.public_key())
    }
}

/// A message with its claimed signer and signature.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    /// The claimed signer.
    pub key: PublicKey,
    /// The signature over `message`.
    pub signature: Signature,
    /// The complete signed bytes.
    pub message: &'a [u8],
}

/// The implementation that verifies signatures. Both give the same verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Library {
    /// `commonware-cryptography-curve25519`, the faster one where it has a vector back end.
    Commonware,
    /// `ed25519-zebra`, which uses AVX2 where it can.
    Zebra,
}

/// Below this count, single checks cost less than a batch.
const MIN_BATCH_SIZE: usize = 5;

impl Library {
    pub fn select(allow_ifma: bool) -> Self {
        #[cfg(target_arch = "x86_64")]
        let is_vectorized = allow_ifma && is_x86_feature_detected!("avx512ifma");
        #[cfg(not(target_arch = "x86_64"))]
        let is_vectorized = allow_ifma && cfg!(target_arch = "aarch64");
        if is_vectorized {
            Self::Commonware
        } else {
            Self::Zebra
        }
    }

    pub fn verify_signature(self, item: &SignedMessage) -> bool {
        !has_small_order(&item.key)
            && match self.frame_message(item) {
                Some(framed) => (framed.key).verify(framed.domain, framed.body, &framed.signature),
                None => convert_item(item).verify_single().is_ok(),
            }
    }

    pub fn verify_batch(self, items: &[SignedMessage], entropy: [u8; 32]) -> bool {
        if items.len() < MIN_BATCH_SIZE {
            return items.iter().all(|item| self.verify_signature(item));
        }
        if items.iter().any(|item| has_small_order(&item.key)) {
            return false;
        }
        let mut random = ChaCha20Rng::from_seed(entropy);
        let framed: Option<Vec<_>> = items.iter().map(|item| self.frame_message(item)).collect();
        let Some(framed) = framed else {
            let mut verifier = batch::Verifier::new();
            for item in items {
                verifier.queue(convert_item(item));
            }
            return verifier.verify(random).is_ok();
        };
        vectorized::VerifyingKey::verify_batch(
            &mut random,
            &framed,
            |_, framed| BatchEntry {
                namespace: framed.domain,
                message: framed.body,
                public_key: &framed.key,
                signature: &framed.signature,
            },
            &Sequential,
        )
    }

    /// Returns `None` if `ed25519-zebra` has to verify `item`.
    fn frame_message<'a>(self, item: &SignedMessage<'a>) -> Option<FramedMessage<'a>> {
        (self == Self::Commonware).then(|| FramedMessage::parse(item))?
    }
}

/// Checks one signature.
pub fn verify_signature(item: &SignedMessage) -> bool {
    Library::select(true).verify_signature(item)
}

/// Returns whether [`verify_signature`] holds for every item, except with probability 2^-128.
/// `entropy` must be fresh and secret.
///
/// It is fastest if each message starts with a one-byte length and a domain of that length.
pub fn verify_signature_batch(items: &[SignedMessage], entropy: [u8; 32]) -> bool {
    Library::select(true).verify_batch(items, entropy)
}

/// The vectorized library verifies only `varint(domain length) || domain || body`, so a message
/// is split into the parts that the library joins into the same bytes.
struct FramedMessage<'a> {
    key: vectorized::VerifyingKey,
    signature: vectorized::Signature,
    domain: &'a [u8],
    body: &'a [u8],
}

impl<'a> FramedMessage<'a> {
    fn parse(item: &SignedMessage<'a>) -> Option<Self> {
        let (&length, rest) = item
            .message
            .split_first()
            .filter(|(length, _)| **length < 0x80)?;
        let (domain, body) = rest.split_at_checked(length.into())?;
        Some(Self {
            key: DecodeExt::decode(Copying(&item.key.0[..])).ok()?,
            signature: DecodeExt::decode(Copying(&item.signature.0[..])).ok()?,
            domain,
            body,
        })
    }
}

fn convert_item(item: &SignedMessage) -> batch::Item {
    let signature = ed25519_zebra::Signature::from_bytes(&item.signature.0);
    (item.key.0.into(), signature, item.message).into()
}

/// Every encoding of the y coordinate of a point whose order divides 8: 0, 1, p - 1, the two
/// values of order 8, and the non-canonical p and p + 1.
const SMALL_ORDER_Y: [[u8; 32]; 7] = [
    encode_y(0x00, 0x00, 0x00),
    encode_y(0x01, 0x00, 0x00),
    encode_y(0xec, 0xff, 0x7f),
    encode_y(0xed, 0xff, 0x7f),
    encode_y(0xee, 0xff, 0x7f),
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\
       \xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\
       \x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];

const fn encode_y(first_byte: u8, middle_bytes: u8, last_byte: u8) -> [u8; 32] {
    let mut bytes = [middle_bytes; 32];
    bytes[0] = first_byte;
    bytes[31] = last_byte;
    bytes
}

/// Under ZIP-215 anyone can sign any message for such a key.
pub(crate) fn has_small_order(key: &PublicKey) -> bool {
    let mut y = key.0;
    y[31] &= 0x7f;
    // Comparing the first byte alone settles almost every key.
    SMALL_ORDER_Y
        .iter()
        .any(|small| small[0] == y[0] && *small == y)
}
