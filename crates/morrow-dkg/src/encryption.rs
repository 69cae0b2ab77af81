//! HPKE (RFC 9180) with X25519, HKDF-SHA256 and ChaCha20-Poly1305.
//!
//! Each share has its own key pair, which `key_exchange` derives.

use borsh::{BorshDeserialize, BorshSerialize};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use morrow_crypto::{Field, Scalar};
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use crate::secret::create_generator;

pub const KEY_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
const CIPHERTEXT_BYTES: usize = 32 + TAG_BYTES;

/// The input from which HPKE derives one key pair.
#[derive(Clone, BorshSerialize, BorshDeserialize, Zeroize, ZeroizeOnDrop)]
pub struct DecryptionKey(pub [u8; KEY_BYTES]);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct EncryptedShare {
    pub encapsulated_key: [u8; KEY_BYTES],
    pub ciphertext: [u8; CIPHERTEXT_BYTES],
}

impl DecryptionKey {
    pub fn get_public_key(&self) -> [u8; KEY_BYTES] {
        X25519::derive_keypair(&self.0).1.to_bytes().into()
    }

    /// Returns `None` unless `share` decrypts to a canonical scalar.
    pub fn decrypt(&self, context: &[u8], share: &EncryptedShare) -> Option<Zeroizing<Scalar>> {
        let plaintext = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519>(
            &OpModeR::Base,
            &X25519::derive_keypair(&self.0).0,
            &Deserializable::from_bytes(&share.encapsulated_key).ok()?,
            context,
            &share.ciphertext,
            &[],
        );
        let plaintext = Zeroizing::new(plaintext.ok()?);
        Scalar::from_bytes(plaintext.as_slice().try_into().ok()?).map(Zeroizing::new)
    }
}

impl EncryptedShare {
    /// An empty `public_key`, or one of small order, gets zeros. It has no private key, so its owner cannot
    /// complain, and cannot stop the dealer either.
    pub fn encrypt(public_key: &[u8], context: &[u8], share: &Scalar) -> Self {
        let seal = || {
            let (key, ciphertext) =
                hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519>(
                    &OpModeS::Base,
                    &Deserializable::from_bytes(public_key).ok()?,
                    context,
                    &*Zeroizing::new(share.to_bytes()),
                    &[],
                    &mut create_generator(),
                )
                .ok()?;
            Some(Self {
                encapsulated_key: key.to_bytes().into(),
                ciphertext: ciphertext.try_into().ok()?,
            })
        };
        seal().unwrap_or(Self {
            encapsulated_key: [0; KEY_BYTES],
            ciphertext: [0; CIPHERTEXT_BYTES],
        })
    }
}
