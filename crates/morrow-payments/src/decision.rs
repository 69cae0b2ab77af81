//! Decides from the record whether an order is paid, refused, sent again or given a new id.

use anyhow::Result;
use morrow_crypto::Digest;
use morrow_types::{MAX_MEMO_BYTES, TransferId};

use crate::id::Tag;
use crate::record::{Entry, Settlement, Tables};
use crate::similarity::{Similarity, confirm_match};
use crate::{Order, Reference};

/// Why an order is not paid. Each message continues "reference R".
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error(
        "was submitted with other contents. Restore its receiver, amount, currency and memo, or give a further payment a reference that this key has never used"
    )]
    OtherContents,
    #[error(
        "is another spelling of the earlier reference {0}; letter case, Unicode form, invisible characters and leading zeros do not make a new reference. Restore the spelling, or give a further payment another reference"
    )]
    OtherSpelling(Reference),
    #[error(
        "was paid on network {0}, and a key pays a reference once. Remove it, or give a further payment another reference"
    )]
    PaidOnOtherNetwork(Digest),
    #[error(
        "was sent to network {0} with an unknown result. Run `morrow reconcile` for that network first"
    )]
    UnknownOnOtherNetwork(Digest),
    #[error(
        "may be the earlier payment {0}, as a spreadsheet rewrites it. If it is a further payment, name it with --allow-repeat"
    )]
    Similar(Reference),
    #[error(
        "has the contents of an interrupted payment without a reference. Finish that one with --id {0}. If this is a further payment, name it with --allow-repeat"
    )]
    Interrupted(TransferId),
    #[error("has a memo of {0} bytes, above the limit of {MAX_MEMO_BYTES}")]
    MemoTooLong(usize),
}

/// What a record holds for a reference.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReferenceState {
    /// Neither a payment nor an attempt.
    Absent,
    /// An attempt without a known result.
    Attempted,
    /// A payment on this network.
    Paid(Settlement),
    /// An entry with another spelling or network.
    Refused(Refusal),
}

pub enum Decision {
    Paid(Settlement),
    Refused(Refusal),
    /// The record has no attempt. The log may have one from another copy of the record.
    New {
        tag: Tag,
        similarity_key: Option<String>,
        /// The tags of the references that this one may be a rewriting of.
        similar_tags: Vec<Tag>,
    },
    /// The record has an attempt without a receipt.
    Attempted {
        tag: Tag,
        entry: Entry,
    },
}

pub struct Decider<'a> {
    tables: &'a Tables<'a>,
    has_interrupted_payments: bool,
}

impl<'a> Decider<'a> {
    pub fn new(tables: &'a Tables<'a>) -> Result<Self> {
        Ok(Self {
            tables,
            has_interrupted_payments: tables.has_interrupted_payments()?,
        })
    }

    pub fn decide_order(&self, order: &Order) -> Result<Decision> {
        let (
            tables,
            Order {
                reference, payment, ..
            },
        ) = (self.tables, order);
        if payment.memo.len() > MAX_MEMO_BYTES {
            return Ok(Decision::Refused(Refusal::MemoTooLong(payment.memo.len())));
        }
        let (tag, entry) = tables.find_entry(reference)?;
        let Some(mut entry) = entry else {
            let similarity = Similarity::new(reference);
            return Ok(match self.find_repeat(order, &similarity)? {
                Some(refusal) => Decision::Refused(refusal),
                None => Decision::New {
                    tag,
                    similarity_key: similarity.stored_key,
                    similar_tags: (similarity.rewritings.iter())
                        .map(|rewriting| tables.account.tag_key.derive_tag(rewriting))
                        .collect(),
                },
            });
        };
        if let Some(refusal) = self.find_conflict(reference, &entry)? {
            return Ok(Decision::Refused(refusal));
        }
        if entry.digest != payment.compute_digest(&entry.id) {
            return Ok(Decision::Refused(Refusal::OtherContents));
        }
        if entry.reference.is_none() {
            entry.reference = Some(reference.clone());
            tables.put_entry(&tag, &entry, Similarity::new(reference).stored_key)?;
        }
        Ok(match entry.settlement {
            Some(settlement) => Decision::Paid(settlement),
            None => Decision::Attempted { tag, entry },
        })
    }

    /// Like [`Self::decide_order`], but records the attempt to send, so it never returns `New`. The
    /// caller has checked that the log holds no unrecorded id of the order from before `slot`.
    pub fn start_attempt(&self, order: &Order, slot: u64) -> Result<Decision> {
        let schedule = &self.tables.account.schedule;
        let (tag, similarity_key) = match self.decide_order(order)? {
            Decision::New {
                tag,
                similarity_key,
                ..
            } => (tag, similarity_key),
            Decision::Attempted { tag, entry }
                if self.tables.is_expired(&entry, schedule.get_start_ms(slot)) =>
            {
                (tag, Similarity::new(&order.reference).stored_key)
            }
            decision => return Ok(decision),
        };
        let id = schedule.derive_id(slot, &tag);
        let mut entry = Entry {
            row_id: None,
            reference: Some(order.reference.clone()),
            network_number: self.tables.network_number,
            id,
            digest: order.payment.compute_digest(&id),
            fingerprint: Some(order.payment.compute_fingerprint()),
            needs_proof: false,
            settlement: None,
        };
        entry.row_id = Some(self.tables.put_entry(&tag, &entry, similarity_key)?);
        if order.is_repeat_allowed {
            self.tables.remove_interrupted_payment(&order.payment)?;
        }
        Ok(Decision::Attempted { tag, entry })
    }

    pub fn find_state(&self, reference: &Reference) -> Result<ReferenceState> {
        let Some(entry) = self.tables.find_entry(reference)?.1 else {
            return Ok(ReferenceState::Absent);
        };
        Ok(
            match (self.find_conflict(reference, &entry)?, entry.settlement) {
                (Some(refusal), _) => ReferenceState::Refused(refusal),
                (None, Some(settlement)) => ReferenceState::Paid(settlement),
                (None, None) => ReferenceState::Attempted,
            },
        )
    }

    fn find_conflict(&self, reference: &Reference, entry: &Entry) -> Result<Option<Refusal>> {
        if let Some(spelling) = entry
            .reference
            .as_ref()
            .filter(|spelling| *spelling != reference)
        {
            return Ok(Some(Refusal::OtherSpelling(spelling.clone())));
        }
        if entry.network_number != self.tables.network_number {
            let network_id = self.tables.get_network_id(entry.network_number)?;
            return Ok(Some(match entry.settlement {
                Some(_) => Refusal::PaidOnOtherNetwork(network_id),
                None => Refusal::UnknownOnOtherNetwork(network_id),
            }));
        }
        Ok(None)
    }

    /// Searches for an earlier payment that a new reference may stand for.
    fn find_repeat(&self, order: &Order, similarity: &Similarity) -> Result<Option<Refusal>> {
        if order.is_repeat_allowed {
            return Ok(None);
        }
        let (tables, fingerprint) = (self.tables, order.payment.compute_fingerprint());
        for rewriting in &similarity.rewritings {
            if let Some(entry) = tables.get_entry(&tables.account.tag_key.derive_tag(rewriting))?
                && entry
                    .fingerprint
                    .is_none_or(|earlier| earlier == fingerprint)
            {
                let earlier = entry
                    .reference
                    .unwrap_or_else(|| Reference(rewriting.as_str().into()));
                return Ok(Some(Refusal::Similar(earlier)));
            }
        }
        for key in &similarity.search_keys {
            let mut candidates = tables.find_similar(key, fingerprint)?.into_iter();
            if let Some(earlier) =
                candidates.find(|earlier| confirm_match(earlier, &order.reference))
            {
                return Ok(Some(Refusal::Similar(earlier)));
            }
        }
        if !self.has_interrupted_payments {
            return Ok(None);
        }
        Ok(tables
            .get_interrupted_id(&order.payment)?
            .map(Refusal::Interrupted))
    }
}
