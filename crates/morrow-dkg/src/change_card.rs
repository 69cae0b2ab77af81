//! The card with which a member takes part in the key ceremony of a change.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{
    Digest, GroupKey, PublicKey, PublicShare, Signature, SignedMessage, SigningKey,
    verify_signature,
};
use morrow_types::{Configuration, MemberCards, MemberId, encode};
use serde::{Deserialize, Serialize};

use crate::{Card, FORMAT_VERSION, RosterError, hash_value};

const NO_SIGNATURE: Signature = Signature([0; 64]);

/// A [`Card`] that the member's next admin key and next identity key have both signed, so whoever
/// assembles the cards can keep neither key in a card that it alters. A card that keeps its member's
/// keys and name needs only the identity key, so that a validator can write it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangeCard {
    /// The genesis digest.
    pub network: Digest,
    /// The group key when the card was written. The card serves any attempt to replace that key.
    pub replaced_key: GroupKey,
    /// `None` for a joiner, which has no id yet.
    pub member: Option<MemberId>,
    /// The member's admin key in the next epoch.
    pub admin_key: PublicKey,
    /// A plain Ed25519 signature over [`Self::get_signed_bytes`].
    pub admin_signature: Signature,
    /// The signature of `keys.identity` over the same fields.
    pub identity_signature: Signature,
    /// The format version, the next identity key, the address and the encryption key.
    pub keys: Card,
    /// The encryption key for the ceremony after this one, if the member is absent from it.
    pub next_encryption_key: PublicShare,
}

impl ChangeCard {
    /// Returns a card for a change that replaces the key of `current`. The caller adds the signatures.
    pub fn new(
        current: &Configuration,
        member: Option<MemberId>,
        admin_key: PublicKey,
        keys: Card,
        next_encryption_key: PublicShare,
    ) -> Self {
        Self {
            network: current.change.network,
            replaced_key: current.threshold.get_group_key(),
            member,
            admin_key,
            admin_signature: NO_SIGNATURE,
            identity_signature: NO_SIGNATURE,
            keys,
            next_encryption_key,
        }
    }

    /// Returns the bytes that the admin key signs.
    pub fn get_signed_bytes(&self) -> Vec<u8> {
        let fields = (
            self.network,
            self.replaced_key,
            self.member,
            self.admin_key,
            &self.keys,
            self.next_encryption_key,
        );
        let digest = hash_value("morrow/v2/member-card-fields", &fields);
        encode(&("morrow/v1/member-card", digest))
    }

    /// Returns whether the card was written under the group key of `current`. The secrets of an
    /// older card are erased, and may be in a backup that was stolen with a retired share.
    pub fn is_fresh(&self, current: &Configuration) -> bool {
        self.replaced_key == current.threshold.get_group_key()
    }

    /// Returns what a change records about this card.
    pub fn to_member_cards(&self) -> Result<MemberCards, RosterError> {
        let bytes = self.keys.encryption_keys.as_slice().try_into();
        Ok(MemberCards {
            current: PublicShare(bytes.map_err(|_| RosterError::KeyCount(self.keys.name.clone()))?),
            next: self.next_encryption_key,
        })
    }

    /// Sets `identity_signature`. `identity` is the private key of `keys.identity`.
    pub fn sign_with_identity(&mut self, identity: &SigningKey) {
        self.identity_signature = identity.sign(&self.get_identity_message());
    }

    fn get_identity_message(&self) -> Vec<u8> {
        encode(&("morrow/v1/member-card-identity", self.get_signed_bytes()))
    }

    /// Checks the fields and the signatures, for a change that replaces `current`.
    pub fn validate(&self, current: &Configuration) -> Result<(), RosterError> {
        if self.keys.format_version != FORMAT_VERSION {
            return Err(RosterError::Version(self.keys.format_version));
        }
        self.keys.validate()?;
        let member = self.member.and_then(|id| current.change.find_member(id));
        let is_unchanged = member.is_some_and(|it| {
            (it.identity, it.admin_key, &it.name)
                == (self.keys.identity, self.admin_key, &self.keys.name)
        });
        let is_authorized = (is_unchanged && self.admin_signature == NO_SIGNATURE)
            || verify_signature(&SignedMessage {
                key: self.admin_key,
                signature: self.admin_signature,
                message: &self.get_signed_bytes(),
            });
        let is_valid = is_authorized
            && verify_signature(&SignedMessage {
                key: self.keys.identity,
                signature: self.identity_signature,
                message: &self.get_identity_message(),
            });
        is_valid
            .then_some(())
            .ok_or_else(|| RosterError::Signature(self.keys.name.clone()))
    }
}
