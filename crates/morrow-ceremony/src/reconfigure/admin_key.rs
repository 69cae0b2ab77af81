//! Signing with an admin key, which can be in a file or outside Morrow.

use anyhow::{Result, ensure};
use morrow_crypto::{PublicKey, Signature, SignedMessage, SigningKey, verify_signature};

use crate::InvalidArgument;

/// The source of an admin key's signature.
pub enum AdminSigner {
    /// The member's identity key, which is its admin key until a card names another.
    Identity,
    /// A separate key.
    Key(Box<SigningKey>),
    /// Signs nothing, and returns the message for a device such as an HSM.
    External,
    /// That device's answer.
    Detached(Signature),
}

/// The result of a step that needs an admin key's signature.
pub enum SigningOutcome {
    /// The step is done. The text describes it to the operator.
    Signed(String),
    /// The step must be repeated with [`AdminSigner::Detached`].
    Unsigned {
        /// The key that must sign.
        key: PublicKey,
        /// The bytes to sign.
        message: Vec<u8>,
    },
}

impl AdminSigner {
    /// Returns a verified signature by `key`, or `None` for [`Self::External`].
    pub(super) fn sign_message(
        &self,
        key: PublicKey,
        identity: Option<SigningKey>,
        message: &[u8],
    ) -> Result<Option<Signature>> {
        let signature = match self {
            Self::External => return Ok(None),
            Self::Detached(signature) => *signature,
            Self::Key(signing_key) => signing_key.sign(message),
            Self::Identity => identity
                .ok_or_else(|| InvalidArgument(format!("admin key {key} must sign: pass --admin-key, --write-message or --signature")))?
                .sign(message),
        };
        ensure!(
            verify_signature(&SignedMessage {
                key,
                signature,
                message
            }),
            "the signature is not that of admin key {key} over this command's message"
        );
        Ok(Some(signature))
    }
}
