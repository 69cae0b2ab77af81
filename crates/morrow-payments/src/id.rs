//! Derives the id of a reference in each slot.

use anyhow::{Result, ensure};
use morrow_crypto::{
    Digest, PublicKey, Signature, SignedMessage, SigningKey, hash_parts, verify_signature,
};
use morrow_types::{MAX_ID_LEAD_MS, Network, TransferId};
use zeroize::Zeroizing;

use crate::payment::truncate_digest;
use crate::{ExternalSigner, Reference};

pub const TAG_KEY_DOMAIN: &[u8] = b"morrow/v1/reference-key";

/// The 74 bits that all ids of one reference share, as the last ten bytes of the UUID.
pub type Tag = [u8; 10];

/// Derives tags. It is secret, so that a reader of the log cannot test guesses at a reference.
pub struct TagKey(Zeroizing<[u8; 32]>);

impl TagKey {
    pub fn new(key: &SigningKey) -> Self {
        let seed = Zeroizing::new(key.to_seed());
        Self(hash_parts(&[TAG_KEY_DOMAIN, &*seed]).0.into())
    }

    /// Every copy of the key gets the same signature, so no further secret must be shared.
    pub fn from_signer(signer: &dyn ExternalSigner) -> Result<Self> {
        let signature = create_tag_signature(signer)?;
        Ok(Self(hash_parts(&[TAG_KEY_DOMAIN, &signature.0]).0.into()))
    }

    /// Lets a state file notice a token that signs differently with the same key.
    pub fn compute_fingerprint(&self) -> Tag {
        self.hash_text(3, "")
    }

    /// Returns the tag of the transfers that announce the key's cutover.
    pub fn derive_cutover_tag(&self) -> Tag {
        self.hash_text(4, "")
    }

    /// Returns the key that announces the cutover of a single key.
    pub fn derive_announcer_key(&self) -> SigningKey {
        SigningKey::from_seed(hash_parts(&[&*self.0, &[5]]).0)
    }

    /// Returns the key that sends the markers of files.
    pub fn derive_marker_key(&self) -> SigningKey {
        SigningKey::from_seed(hash_parts(&[&*self.0, &[6]]).0)
    }

    /// Returns the tag of the marker at `index` in any slot.
    pub fn derive_marker_tag(&self, index: u64) -> Tag {
        self.hash_text(7, &index.to_string())
    }

    /// Returns the tag of a normalized reference, which all of its spellings share.
    pub fn derive_tag(&self, normalized: &str) -> Tag {
        self.hash_text(0, normalized)
    }

    /// Returns the tag of one spelling, for use once another has paid under the shared tag.
    pub fn derive_spelling_tag(&self, reference: &Reference) -> Tag {
        self.hash_text(2, &reference.0)
    }

    /// Returns the tag of one spelling on one network. A migrated record can hold a reference
    /// several times, and all entries but the first have such a tag.
    pub fn derive_migrated_tag(&self, network_id: &Digest, reference: &Reference) -> Tag {
        self.hash_text(1, &format!("{network_id}{}", reference.as_str()))
    }

    fn hash_text(&self, domain: u8, text: &str) -> Tag {
        let digest = hash_parts(&[&*self.0, &[domain], text.as_bytes()]);
        get_tag(&TransferId::new(0, &truncate_digest(digest)))
    }
}

/// Returns the signature from which the ids of `signer` are derived. It lets its holder test guesses
/// at a reference. Fails unless the key is an Ed25519 key that signs deterministically.
pub fn create_tag_signature(signer: &dyn ExternalSigner) -> Result<Signature> {
    let (key, message) = (signer.get_public_key(), TAG_KEY_DOMAIN);
    let signature = signer.sign_message(message)?;
    ensure!(
        verify_signature(&SignedMessage {
            key,
            signature,
            message
        }) && signer.sign_message(message)? == signature,
        "the signatures of key {key} are invalid or not deterministic, so it cannot derive ids"
    );
    Ok(signature)
}

pub fn get_tag(id: &TransferId) -> Tag {
    id.as_bytes().as_rchunks().1[0]
}

/// One account's division of block time into slots, each of which is the range of one id.
#[derive(Clone, Copy)]
pub struct SlotSchedule {
    length_ms: u64,
    /// Differs between accounts, so that their slots do not all end in one block.
    offset_ms: u64,
}

impl SlotSchedule {
    pub fn new(network: &Network, sender: &PublicKey) -> Self {
        let length_ms = MAX_ID_LEAD_MS + network.parameters.transfer_lifetime_ms + 1;
        Self {
            length_ms,
            offset_ms: u64::from_le_bytes(sender.0.as_chunks().0[0]) % length_ms,
        }
    }

    /// Returns a schedule whose ids have other times than those of any other `tag_key` of the sender.
    pub fn bind_to_tag_key(self, tag_key: &TagKey) -> Self {
        let random = u64::from_le_bytes(tag_key.compute_fingerprint().as_rchunks().1[0]);
        Self {
            offset_ms: self.offset_ms + 1 + random % (self.length_ms - 1),
            ..self
        }
    }

    pub fn get_length_ms(&self) -> u64 {
        self.length_ms
    }

    /// Returns the slot that contains the block time `timestamp_ms`.
    pub fn get_slot(&self, timestamp_ms: u64) -> u64 {
        timestamp_ms.saturating_sub(self.offset_ms) / self.length_ms
    }

    /// Returns the first block time of `slot`.
    pub fn get_start_ms(&self, slot: u64) -> u64 {
        self.offset_ms + slot * self.length_ms
    }

    pub fn derive_id(&self, slot: u64, tag: &Tag) -> TransferId {
        TransferId::new(self.get_start_ms(slot) + MAX_ID_LEAD_MS, tag)
    }

    /// Returns whether `id` has the time of a derived id.
    pub fn is_derived(&self, id: &TransferId) -> bool {
        *id == self.derive_id(self.get_slot(id.get_created_ms()), &get_tag(id))
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Bls;
    use morrow_types::{Genesis, Parameters};

    use super::*;

    #[test]
    fn id_is_stable_and_expires_when_its_slot_ends() {
        let (genesis, _) = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]);
        let (network, key) = (genesis.to_network(), SigningKey::from_seed([7; 32]));
        let schedule = SlotSchedule::new(&network, &key.public_key());
        let slot = schedule.get_slot(1_800_000_000_000);
        let id = schedule.derive_id(slot, &TagKey::new(&key).derive_tag("inv-1"));
        // Another value would pay again what a release with this one has paid.
        assert_eq!(id.to_string(), "01a31858-da2a-76ee-bdd3-3f451617c402");
        assert_eq!(
            network.get_id_range(id.get_created_ms()),
            schedule.get_start_ms(slot)..=schedule.get_start_ms(slot + 1) - 1
        );
        assert!(schedule.is_derived(&id));
        assert!(!schedule.is_derived(&TransferId::new(id.get_created_ms() + 1, &[0; 10])));
    }
}
