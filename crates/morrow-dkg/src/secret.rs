//! The one secret that a member keeps during the ceremony.

use morrow_crypto::{G1, Group, PublicShare, Scalar, SigningKey, hash_parts};
use rand::Rng;
use zeroize::Zeroizing;

use crate::hash_to_scalar;
#[cfg(test)]
pub(crate) use crate::tests::random::create_generator;

const LINE_PREFIX: &[u8] = b"morrow-dkg-secret-1:";

/// The seed of a member's identity key and decryption keys. Its polynomial is not derived from it.
#[derive(Clone)]
pub struct MemberSecret(Zeroizing<[u8; 32]>);

impl MemberSecret {
    /// Draws a secret from the operating system.
    pub fn generate() -> Self {
        Self(draw_secret_bytes())
    }

    /// Wraps stored bytes.
    pub fn from_bytes(bytes: Zeroizing<[u8; 32]>) -> Self {
        Self(bytes)
    }

    /// Reverses [`Self::format_line`].
    pub fn parse_line(line: &[u8]) -> Option<Self> {
        let mut bytes = Zeroizing::new([0; 32]);
        hex::decode_to_slice(line.trim_ascii().strip_prefix(LINE_PREFIX)?, &mut *bytes).ok()?;
        Some(Self(bytes))
    }

    /// Returns the secret as one line of a key file.
    pub fn format_line(&self) -> Zeroizing<Vec<u8>> {
        let digits = Zeroizing::new(hex::encode(self.as_bytes()));
        Zeroizing::new([LINE_PREFIX, digits.as_bytes(), b"\n"].concat())
    }

    /// Returns the bytes to store.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Returns the key that signs the member's messages, and later its votes.
    pub fn derive_identity(&self) -> SigningKey {
        SigningKey::from_seed(hash_parts(&[b"morrow/v1/dkg-identity", &*self.0]).0)
    }

    /// Returns the encryption key of the member's card.
    pub fn derive_encryption_key(&self) -> PublicShare {
        PublicShare((G1::generator() * *self.derive_exchange_secret()).to_bytes())
    }

    pub(crate) fn derive_exchange_secret(&self) -> Zeroizing<Scalar> {
        let seed = Zeroizing::new(hash_parts(&[b"morrow/v2/dkg-key-exchange", &*self.0]).0);
        Zeroizing::new(hash_to_scalar(&seed))
    }
}

/// Reads the operating system directly, so that no generator state in memory can repeat a secret.
#[cfg(not(test))]
pub(crate) fn create_generator() -> impl rand::CryptoRng {
    rand::rand_core::UnwrapErr(rand::rngs::SysRng)
}

pub(crate) fn draw_secret_bytes<const N: usize>() -> Zeroizing<[u8; N]> {
    let mut bytes = Zeroizing::new([0; N]);
    create_generator().fill_bytes(&mut *bytes);
    bytes
}
