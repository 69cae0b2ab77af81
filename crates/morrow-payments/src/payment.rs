//! A transfer without its sender and id.

use morrow_crypto::{Digest, PublicKey, hash_parts};
use morrow_types::{Currency, TransferFields, TransferId, TransferRef};

use crate::Reference;

/// The contents of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    /// The receiving account.
    pub receiver: PublicKey,
    /// In minor units.
    pub amount: u64,
    /// The unit of `amount`.
    pub currency: Currency,
    /// Opaque, at most `MAX_MEMO_BYTES`.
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
    /// A spreadsheet may have rewritten the reference, so one that resembles another is refused.
    Spreadsheet,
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

    /// Hashes `prefix` and then every field.
    pub(crate) fn hash_contents(&self, prefix: &[u8]) -> Digest {
        hash_parts(&[
            prefix,
            &self.receiver.0,
            &self.amount.to_le_bytes(),
            self.currency.as_bytes(),
            &self.memo,
        ])
    }

    /// Returns the digest that binds `id` to these exact contents.
    pub(crate) fn compute_digest(&self, id: &TransferId) -> [u8; 16] {
        truncate_digest(self.hash_contents(id.as_bytes()))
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
