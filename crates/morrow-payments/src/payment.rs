//! A transfer without its sender and id.

use std::borrow::Cow;
use std::fmt;

use morrow_crypto::{Digest, PublicKey, hash_parts};
use morrow_types::{Currency, Memo, TransferFields, TransferId, TransferRef};
use serde::{Serialize, Serializer};

use crate::{Reference, Timestamp};

const FIELD_NAMES: [&str; 4] = ["receiver", "amount", "currency", "memo"];

/// The contents of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The receiving account.
    pub receiver: PublicKey,
    /// In minor units.
    pub amount: u64,
    /// The unit of `amount`.
    pub currency: Currency,
    /// An encoded [`Memo`]. Two payments that differ only in its deadline have the same contents.
    pub memo: Vec<u8>,
}

/// A request to pay a reference.
#[derive(Clone, Debug)]
pub struct Order {
    /// The payer's name for the payment.
    pub reference: Reference,
    /// What to pay.
    pub payment: Payment,
    /// Who wrote the reference.
    pub origin: Origin,
    /// The user confirms that this is a further payment, although it resembles an earlier one.
    pub is_repeat_allowed: bool,
}

/// The source of an order, which decides how its reference is compared with earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Any difference in the text makes another reference.
    Program,
    /// Like `Program`, with the time that a reference window needs. Such a reference cannot be another
    /// spelling of a much earlier one, because two copies may disagree on whether that is forgotten.
    Request {
        /// When the payment was first requested. Every repeat has the same time.
        created: Timestamp,
    },
    /// A spreadsheet or a person may have rewritten the reference. See [`crate::FilePayment`].
    File {
        /// When the file was first made. Every rerun has the same time, also after an edit.
        created: Timestamp,
    },
}

impl Origin {
    /// Returns the creation time of a row's file.
    pub(crate) fn get_file_time(self) -> Option<Timestamp> {
        match self {
            Self::File { created } => Some(created),
            Self::Program | Self::Request { .. } => None,
        }
    }

    pub(crate) fn get_creation_time(self) -> Option<Timestamp> {
        match self {
            Self::File { created } | Self::Request { created } => Some(created),
            Self::Program => None,
        }
    }
}

/// Some of a payment's fields. In JSON it is an array of their names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FieldSet([bool; 4]);

impl FieldSet {
    fn iter_names(self) -> impl Iterator<Item = &'static str> {
        (FIELD_NAMES.into_iter().zip(self.0)).filter_map(|(name, is_set)| is_set.then_some(name))
    }
}

impl fmt::Display for FieldSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if *self == Self::default() {
            return formatter.write_str(&FIELD_NAMES.join(" or "));
        }
        formatter.write_str(&Vec::from_iter(self.iter_names()).join(", "))
    }
}

impl Serialize for FieldSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter_names())
    }
}

/// Four bytes for each field. They only name the fields of a conflict, and decide nothing.
#[derive(Clone, Copy)]
pub(crate) struct FieldDigests(pub [u8; 16]);

impl FieldDigests {
    pub fn find_differences(&self, payment: &Payment) -> FieldSet {
        let other = payment.compute_field_digests();
        let [left, right] = [self, &other].map(|digests| digests.0.as_chunks::<4>().0);
        FieldSet(std::array::from_fn(|index| left[index] != right[index]))
    }
}

impl Payment {
    /// Returns the transfer that makes this payment under `id`.
    pub fn to_fields(&self, sender: PublicKey, id: TransferId) -> TransferFields {
        TransferFields {
            id,
            sender,
            receiver: self.receiver,
            amount: self.amount,
            currency: self.currency,
            memo: self.memo.clone(),
        }
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        Memo::decode(&self.memo).expires_at_ms.map(Timestamp)
    }

    /// Returns the memo of the same payment without a deadline.
    fn strip_deadline(&self) -> Cow<'_, [u8]> {
        let mut memo = Memo::decode(&self.memo);
        let stripped = memo.expires_at_ms.take().and_then(|_| memo.encode().ok());
        stripped.map_or(Cow::Borrowed(&self.memo), Cow::Owned)
    }

    /// Hashes `prefix` and then every field.
    pub(crate) fn hash_contents(&self, prefix: &[u8]) -> Digest {
        self.hash_with_memo(prefix, &self.strip_deadline())
    }

    fn hash_with_memo(&self, prefix: &[u8], memo: &[u8]) -> Digest {
        hash_parts(&[
            prefix,
            &self.receiver.0,
            &self.amount.to_le_bytes(),
            self.currency.as_bytes(),
            memo,
        ])
    }

    /// Returns the digest that binds `id` to these exact contents.
    pub(crate) fn compute_digest(&self, id: &TransferId) -> [u8; 16] {
        truncate_digest(self.hash_contents(id.as_bytes()))
    }

    /// Like [`Self::compute_digest`], but with the deadline, as in formats up to 5.
    pub(crate) fn compute_legacy_digest(&self, id: &TransferId) -> [u8; 16] {
        truncate_digest(self.hash_with_memo(id.as_bytes(), &self.memo))
    }

    pub(crate) fn compute_field_digests(&self) -> FieldDigests {
        let amount = self.amount.to_le_bytes();
        let memo = self.strip_deadline();
        let fields: [&[u8]; 4] = [&self.receiver.0, &amount, self.currency.as_bytes(), &memo];
        let checksums = fields.map(|bytes| crc32fast::hash(bytes).to_le_bytes());
        FieldDigests(checksums.as_flattened().as_chunks().0[0])
    }

    /// Hashes every field but the memo, which a spreadsheet may rewrite.
    pub(crate) fn compute_fingerprint(&self) -> i64 {
        let amount = self.amount.to_le_bytes();
        let digest = hash_parts(&[&self.receiver.0, &amount, self.currency.as_bytes()]);
        i64::from_le_bytes(truncate_digest(digest))
    }
}

impl From<TransferRef<'_>> for Payment {
    fn from(transfer: TransferRef<'_>) -> Self {
        Self {
            receiver: transfer.get_receiver(),
            amount: transfer.get_amount(),
            currency: transfer.get_currency(),
            memo: transfer.get_memo().to_vec(),
        }
    }
}

/// Returns the first `N` bytes of `digest`.
pub(crate) fn truncate_digest<const N: usize>(digest: Digest) -> [u8; N] {
    digest.0.as_chunks().0[0]
}
