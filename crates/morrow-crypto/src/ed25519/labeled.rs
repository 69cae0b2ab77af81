//! Ed25519 signatures that commit to a label, which only the signer can recognize.

use curve25519_dalek::{EdwardsPoint, Scalar};
use ed25519_dalek::hazmat::ExpandedSecretKey;
use sha2::{Digest, Sha512};
use zeroize::Zeroizing;

use crate::{PublicKey, Signature, SigningKey, hash_parts};

/// Signs deterministically, with a nonce that also depends on a label. The result is an ordinary
/// signature. The holder of the key tests a guess at its label by signing the message again.
pub struct LabeledSigner {
    secret: ExpandedSecretKey,
    /// Always the public key of `secret`. Two values for one secret and message would reveal the secret.
    public: PublicKey,
}

impl LabeledSigner {
    /// Expands `key`.
    pub fn new(key: &SigningKey) -> Self {
        let secret = ExpandedSecretKey::from(&*Zeroizing::new(key.to_seed()));
        let public = key.public_key();
        Self { secret, public }
    }

    /// Returns the signer of `seed`, with the nonces of this one. No message may be signed publicly by two
    /// such signers, because that relates their secrets.
    ///
    /// `known_key` saves a scalar multiplication, and must be the public key of `seed`.
    pub fn create_sibling(&self, seed: &[u8; 32], known_key: Option<PublicKey>) -> Self {
        let mut secret = ExpandedSecretKey::from(seed);
        secret.hash_prefix = self.secret.hash_prefix;
        let public = known_key.unwrap_or_else(|| PublicKey(multiply_base(&secret.scalar)));
        Self { secret, public }
    }

    /// Returns the key that verifies the signatures.
    pub fn get_public_key(&self) -> PublicKey {
        self.public
    }

    /// Without a `label`, the result is that of [`SigningKey::sign`].
    ///
    /// RFC 8032 derives the nonce from a secret prefix and the message. A label only replaces that
    /// prefix with another secret one, so two different messages never share a nonce.
    pub fn sign_message(&self, label: Option<&[u8]>, message: &[u8]) -> Signature {
        let prefix = &self.secret.hash_prefix;
        let derive_prefix = |label| hash_parts(&[b"morrow/v1/signature-label", prefix, label]).0;
        let prefix = Zeroizing::new(label.map_or(*prefix, derive_prefix));
        // RFC 8032, section 5.1.6. The library's signer would first decompress the public key.
        let nonce = Zeroizing::new(hash_to_scalar(&[&*prefix, message]));
        let commitment = multiply_base(&nonce);
        let challenge = hash_to_scalar(&[&commitment, &self.public.0, message]);
        let response = challenge * self.secret.scalar + *nonce;
        let mut signature = [0; 64];
        signature.copy_from_slice([commitment, response.to_bytes()].as_flattened());
        Signature(signature)
    }
}

fn multiply_base(scalar: &Scalar) -> [u8; 32] {
    EdwardsPoint::mul_base(scalar).compress().0
}

fn hash_to_scalar(parts: &[&[u8]]) -> Scalar {
    let hasher = parts.iter().fold(Sha512::new(), Sha512::chain_update);
    Scalar::from_bytes_mod_order_wide(&hasher.finalize().into())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SignedMessage, verify_signature};

    #[test]
    fn labeled_signature_of_a_sibling_equals_that_of_the_library() {
        let parent = LabeledSigner::new(&SigningKey::from_seed([7; 32]));
        for length in 0..=255 {
            let (seed, message) = ([length; 32], vec![1; length.into()]);
            let mut secret = ExpandedSecretKey::from(&seed);
            secret.hash_prefix = hash_parts(&[
                b"morrow/v1/signature-label",
                &parent.secret.hash_prefix,
                b"a",
            ])
            .0;
            let public = ed25519_dalek::VerifyingKey::from(&secret);
            let expected = ed25519_dalek::hazmat::raw_sign::<Sha512>(&secret, &message, &public);
            for known_key in [None, Some(PublicKey(public.to_bytes()))] {
                let signer = parent.create_sibling(&seed, known_key);
                assert_eq!(signer.get_public_key().0, public.to_bytes());
                assert_eq!(
                    signer.sign_message(Some(b"a"), &message).0,
                    expected.to_bytes()
                );
            }
        }
    }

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
