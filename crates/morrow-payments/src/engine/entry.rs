//! A payment or an attempt, and its keys in the index.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::{PublicKey, hash_parts};
use morrow_types::{Height, Receipt, Transfer, TransferId};
use serde::Serialize;

use crate::id::{Tag, get_tag};
use crate::payment::{FieldDigests, truncate_digest};
use crate::{Payment, Reference, Timestamp};

/// Where a verified receipt places a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Settlement {
    /// The key that paid.
    pub sender: PublicKey,
    /// The id that was ordered.
    pub id: TransferId,
    /// The block that holds the transfer.
    pub height: Height,
    /// The transfer's number in the log.
    pub sequence: u64,
}

impl From<&Receipt> for Settlement {
    fn from(receipt: &Receipt) -> Self {
        Self {
            sender: receipt.transfer.to_ref().get_sender(),
            id: receipt.transfer.to_ref().get_id(),
            height: receipt.certified.header.height,
            sequence: receipt.get_sequence(),
        }
    }
}

#[derive(Clone)]
pub struct Entry {
    /// 0 before the entry is inserted.
    pub row_id: u64,
    /// Depends on the sender's secret key, so it identifies both the account and the reference.
    pub tag: Tag,
    /// `None` for a payment that is known only from the log.
    pub reference: Option<Reference>,
    /// Whether the transfer's signature commits to this spelling of the reference.
    pub is_exact: bool,
    /// The ordered transfer while there is no reference, so that a spelling can be tested.
    pub transfer: Option<Transfer>,
    pub network_number: u32,
    /// The id that was ordered, or else the latest one that may have been sent.
    pub id: TransferId,
    pub digest: [u8; 16],
    /// `None` for an entry from format 1 or 2, until the log supplies it.
    pub fingerprint: Option<i64>,
    /// `None` for an entry from format 5 or earlier.
    pub field_digests: Option<FieldDigests>,
    /// Set if the cursor says nothing about the attempt, because its blocks were skipped.
    pub needs_proof: bool,
    /// `None` for an attempt.
    pub settlement: Option<Settlement>,
    /// The time of the payment's block. `None` for an entry from format 5 or earlier.
    pub timestamp_ms: Option<u64>,
    /// The creation time of the file that sent it, until a run has paid all of that file.
    pub unfinished_file: Option<Timestamp>,
    /// The creation time of its request, if this file has sent it under a reference window.
    pub created: Option<Timestamp>,
    /// The other spellings that were sent under the attempt's id.
    pub competitors: BTreeMap<Box<str>, CompetingAttempt>,
    /// Whether this process has sent the transfer with the attempt only in its attempt log.
    pub is_deferred: bool,
}

/// The fields in which a spelling's attempt differs from the entry whose id it shares.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct CompetingAttempt {
    pub digest: [u8; 16],
    pub fingerprint: i64,
}

/// A uniform hash by which rows are found. Several rows can share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexKey(pub u64);

impl IndexKey {
    /// It omits the two bytes that have the UUID's version and variant.
    pub fn from_tag(tag: &Tag) -> Self {
        let mut bytes = tag.as_rchunks().1[0];
        bytes[0] = tag[1];
        Self(u64::from_be_bytes(bytes))
    }

    /// For an id of format 1 or 2, which does not contain its reference's tag.
    pub fn from_random_id(id: &TransferId) -> Self {
        Self::from_bytes(id.as_bytes())
    }

    /// For the same entries, whose tags depend on their order in the old file.
    pub fn from_normalized_reference(normalized: &str) -> Self {
        Self::from_bytes(normalized.as_bytes())
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        Self(u64::from_be_bytes(truncate_digest(hash_parts(&[bytes]))))
    }
}

impl Entry {
    /// Returns an attempt without a reference.
    pub fn new(network_number: u32, id: TransferId, digest: [u8; 16]) -> Self {
        Self {
            row_id: 0,
            tag: get_tag(&id),
            reference: None,
            is_exact: false,
            transfer: None,
            network_number,
            id,
            digest,
            fingerprint: None,
            field_digests: None,
            needs_proof: false,
            settlement: None,
            timestamp_ms: None,
            unfinished_file: None,
            created: None,
            competitors: BTreeMap::new(),
            is_deferred: false,
        }
    }

    /// Like [`Self::new`], with every digest of `payment`.
    pub fn from_payment(network_number: u32, id: TransferId, payment: &Payment) -> Self {
        Self {
            fingerprint: Some(payment.compute_fingerprint()),
            field_digests: Some(payment.compute_field_digests()),
            ..Self::new(network_number, id, payment.compute_digest(&id))
        }
    }

    /// Returns the payment of this attempt, which was ordered as it is.
    pub(super) fn into_payment(self, receipt: &Receipt) -> Self {
        Self {
            settlement: Some(receipt.into()),
            timestamp_ms: Some(receipt.certified.header.timestamp_ms),
            needs_proof: false,
            competitors: BTreeMap::new(),
            ..self
        }
    }

    /// Returns the attempt that this withdrawn payment becomes.
    pub(super) fn into_attempt(self) -> Self {
        Self {
            settlement: None,
            timestamp_ms: None,
            is_deferred: false,
            ..self
        }
    }

    /// Iterates over the references that were sent under the entry's id.
    pub fn iter_spellings(&self) -> impl Iterator<Item = Reference> {
        let competitors = self.competitors.keys().cloned().map(Reference);
        self.reference.clone().into_iter().chain(competitors)
    }

    /// Adds the spellings of `other`, an attempt with the same id. Returns whether any is new.
    pub(super) fn add_spellings(&mut self, other: &Self) -> bool {
        let previous_count = self.competitors.len();
        let first = (other.reference.clone().zip(other.fingerprint)).map(|(text, fingerprint)| {
            let digest = other.digest;
            (
                text.0,
                CompetingAttempt {
                    digest,
                    fingerprint,
                },
            )
        });
        for (text, attempt) in other.competitors.clone().into_iter().chain(first) {
            if self.reference.as_ref().is_none_or(|it| it.0 != text) {
                self.competitors.entry(text).or_insert(attempt);
            }
        }
        self.competitors.len() > previous_count
    }

    /// Returns whether the entry stems from format 1 or 2.
    pub fn has_random_id(&self) -> bool {
        get_tag(&self.id) != self.tag
    }

    /// Returns 0 for an attempt.
    pub fn get_height(&self) -> Height {
        self.settlement.map_or(Height(0), |it| it.height)
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = IndexKey> + use<> {
        let by_id = self
            .has_random_id()
            .then(|| IndexKey::from_random_id(&self.id));
        let by_reference = (by_id.and(self.reference.as_ref()))
            .map(|reference| IndexKey::from_normalized_reference(&reference.normalize()));
        [Some(IndexKey::from_tag(&self.tag)), by_id, by_reference]
            .into_iter()
            .flatten()
    }
}
