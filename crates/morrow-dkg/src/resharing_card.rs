//! The card with which a member takes part in a resharing.

use morrow_crypto::{Digest, PublicKey, Signature, SignedMessage, SigningKey, verify_signature};
use morrow_types::{Configuration, MemberId, encode};
use serde::{Deserialize, Serialize};

use crate::{Card, FORMAT_VERSION, RosterError, compute_sharing_digest, hash_value};

/// A [`Card`] that the member's next admin key and next identity key have both signed, so whoever
/// assembles the cards can keep neither key in a card that it alters.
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
    /// The only epoch in which the card is fresh, because its secret is erased when that one ends.
    /// `None` for a spare card, and before release 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub epoch: Option<u64>,
    /// The member's admin key in the next epoch.
    pub admin_key: PublicKey,
    /// A plain Ed25519 signature over [`Self::get_signed_bytes`].
    pub admin_signature: Signature,
    /// The signature of `keys.identity` over the same fields. Cards before release 0.4.0 have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub identity_signature: Option<Signature>,
    /// The format version, the next identity key, the address and the encryption key.
    pub keys: Card,
}

impl ResharingCard {
    /// Returns a card for the next resharing after `current`. The caller adds the signatures.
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
            epoch: None,
            admin_key,
            admin_signature: Signature([0; 64]),
            identity_signature: None,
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
        let digest = hash_value("morrow/v1/member-card-fields", &fields);
        let digest = (self.epoch).map_or(digest, |epoch| {
            hash_value("morrow/v1/member-card-epoch", &(digest, epoch))
        });
        encode(&("morrow/v1/member-card", digest))
    }

    /// Returns whether no handover up to `current` has retired the secret of this card, if it is unused.
    pub fn is_fresh(&self, current: &Configuration) -> bool {
        self.sharing == compute_sharing_digest(current)
            && self.epoch.is_none_or(|epoch| epoch == current.change.epoch)
    }

    /// Sets `identity_signature`. `identity` is the private key of `keys.identity`.
    pub fn sign_with_identity(&mut self, identity: &SigningKey) {
        self.identity_signature = Some(identity.sign(&self.get_identity_message()));
    }

    /// Returns whether the identity key has signed every field of this valid card.
    pub(crate) fn is_signed_by_identity(&self) -> bool {
        self.identity_signature.is_some() || self.admin_key == self.keys.identity
    }

    fn get_identity_message(&self) -> Vec<u8> {
        encode(&("morrow/v1/member-card-identity", self.get_signed_bytes()))
    }

    /// Checks the fields and every signature that the card has.
    pub fn validate(&self) -> Result<(), RosterError> {
        if self.keys.format_version != FORMAT_VERSION {
            return Err(RosterError::Version(self.keys.format_version));
        }
        self.keys.validate()?;
        let is_valid = verify_signature(&SignedMessage {
            key: self.admin_key,
            signature: self.admin_signature,
            message: &self.get_signed_bytes(),
        }) && self.identity_signature.is_none_or(|signature| {
            verify_signature(&SignedMessage {
                key: self.keys.identity,
                signature,
                message: &self.get_identity_message(),
            })
        });
        is_valid
            .then_some(())
            .ok_or_else(|| RosterError::Signature(self.keys.name.clone()))
    }
}
