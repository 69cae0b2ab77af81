//! Ed25519 signatures that commit to a label, which only the signer can recognize.

use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use sha2::Sha512;
use zeroize::Zeroizing;

use crate::{PublicKey, Signature, SigningKey, hash_parts};

/// Signs deterministically, with a nonce that also depends on a label. The result is an ordinary
/// signature. The holder of the key tests a guess at its label by signing the message again.
pub struct LabeledSigner {
    secret: ExpandedSecretKey,
    public: VerifyingKey,
}

impl LabeledSigner {
    /// Expands `key`.
    pub fn new(key: &SigningKey) -> Self {
        let secret = ExpandedSecretKey::from(&*Zeroizing::new(key.to_seed()));
        let public = VerifyingKey::from(&secret);
        Self { secret, public }
    }

    /// Returns the signer of `seed`, with the nonces of this one. No message may be signed publicly by two
    /// such signers, because that relates their secrets.
    pub fn create_sibling(&self, seed: &[u8; 32]) -> Self {
        let mut secret = ExpandedSecretKey::from(seed);
        secret.hash_prefix = self.secret.hash_prefix;
        let public = VerifyingKey::from(&secret);
        Self { secret, public }
    }

    /// Returns the key that verifies the signatures.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.public.to_bytes())
    }

    /// Without a `label`, the result is that of [`SigningKey::sign`].
    ///
    /// RFC 8032 derives the nonce from a secret prefix and the message. A label only replaces that
    /// prefix with another secret one, so two different messages never share a nonce.
    pub fn sign_message(&self, label: Option<&[u8]>, message: &[u8]) -> Signature {
        let prefix = &self.secret.hash_prefix;
        let derive_prefix = |label| hash_parts(&[b"morrow/v1/signature-label", prefix, label]).0;
        let secret = ExpandedSecretKey {
            scalar: self.secret.scalar,
            hash_prefix: label.map_or(*prefix, derive_prefix),
        };
        Signature(raw_sign::<Sha512>(&secret, message, &self.public).to_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SignedMessage, verify_signature};

    #[test]
    fn each_label_and_message_has_its_own_nonce_and_a_valid_signature() {
        let key = SigningKey::from_seed([7; 32]);
        let (signer, mut nonces) = (LabeledSigner::new(&key), std::collections::BTreeSet::new());
        for message in [b"first", b"other"] {
            assert_eq!(signer.sign_message(None, message), key.sign(message));
            for label in [None, Some(&b""[..]), Some(b"a"), Some(b"A")] {
                let (key, signature) = (key.public_key(), signer.sign_message(label, message));
                assert!(verify_signature(&SignedMessage {
                    key,
                    signature,
                    message
                }));
                assert!(nonces.insert(signature.0[..32].to_vec()));
            }
        }
    }
}
