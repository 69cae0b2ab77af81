//! The card with which a member takes part in a resharing.

use morrow_crypto::{Digest, PublicKey, Signature, SignedMessage, verify_signature};
use morrow_types::{Configuration, MemberId, encode};
use serde::{Deserialize, Serialize};

use crate::{Card, FORMAT_VERSION, RosterError, compute_sharing_digest, hash_value};

/// A [`Card`] that the member's next admin key has signed. An approved change lists that key, so
/// whoever assembles the cards cannot substitute an encryption key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ResharingCard {
    /// The genesis digest.
    pub network: Digest,
    /// The digest of the sharing that the card's ceremony replaces.
    pub sharing: Digest,
    /// `None` for a joiner, which has no id yet.
    pub member: Option<MemberId>,
    /// Whether the card's secret has been stored beside the current share since that was dealt.
    pub is_spare: bool,
    /// The member's admin key in the next epoch.
    pub admin_key: PublicKey,
    /// A plain Ed25519 signature over [`Self::get_signed_bytes`].
    pub admin_signature: Signature,
    /// The format version, the next identity key, the address and the encryption key.
    pub keys: Card,
}

impl ResharingCard {
    /// Returns a card for the next resharing after `current`. The caller sets `admin_signature`.
    pub fn new(
        current: &Configuration,
        member: Option<MemberId>,
        admin_key: PublicKey,
        keys: Card,
    ) -> Self {
        Self {
            network: current.change.network,
            sharing: compute_sharing_digest(current),
            member,
            is_spare: false,
            admin_key,
            admin_signature: Signature([0; 64]),
            keys,
        }
    }

    /// Returns the bytes that the admin key signs.
    pub fn get_signed_bytes(&self) -> Vec<u8> {
        let fields = (
            self.network,
            self.sharing,
            self.member,
            self.is_spare,
            self.admin_key,
            &self.keys,
        );
        encode(&(
            "morrow/v1/member-card",
            hash_value("morrow/v1/member-card-fields", &fields),
        ))
    }

    /// Checks the fields and both signatures.
    pub fn validate(&self) -> Result<(), RosterError> {
        if self.keys.format_version != FORMAT_VERSION {
            return Err(RosterError::Version(self.keys.format_version));
        }
        self.keys.validate()?;
        let is_valid = verify_signature(&SignedMessage {
            key: self.admin_key,
            signature: self.admin_signature,
            message: &self.get_signed_bytes(),
        });
        is_valid
            .then_some(())
            .ok_or_else(|| RosterError::Signature(self.keys.name.clone()))
    }
}
