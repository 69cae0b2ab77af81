//! Applies what the log shows to the entries and the cursor.

use std::collections::HashSet;

use anyhow::Result;
use morrow_types::{Height, Receipt, TransferId};

use super::{Entry, KeyPrefix, Settlement, Tables};
use crate::id::get_tag;
use crate::{Payment, Reference};

impl Tables<'_> {
    /// Records that every transfer from `first_height` up to `next_height` is settled. The cursor
    /// advances only if that leaves no gap. `timestamp_ms` is that of the block before
    /// `next_height`, or 0.
    pub fn advance_cursor(
        &mut self,
        first_height: Height,
        next_height: Height,
        timestamp_ms: u64,
    ) -> Result<()> {
        let schedule = self.account.schedule;
        let cursor = self.get_cursor();
        if first_height > cursor.next_height {
            return Ok(());
        }
        let has_slot_ended =
            schedule.get_slot(timestamp_ms) > schedule.get_slot(cursor.timestamp_ms);
        let timestamp_height = (timestamp_ms > cursor.timestamp_ms).then(|| next_height.minus(1));
        cursor.set_heights(
            cursor.next_height.max(next_height),
            timestamp_height.or(cursor.get_timestamp_height()),
        );
        cursor.timestamp_ms = cursor.timestamp_ms.max(timestamp_ms);
        if has_slot_ended {
            self.remove_expired_attempts()?;
        }
        Ok(())
    }

    /// Moves the cursor to `height`, on the user's word that no other state file paid below it.
    /// This file's own attempts stay unknown.
    pub fn skip_blocks(&mut self, height: Height) -> Result<()> {
        if height > self.get_cursor().next_height {
            for entry in self.remove_expired_attempts()? {
                self.replace_entry(entry, |entry| entry.needs_proof = true)?;
            }
            self.get_cursor().set_heights(height, None);
        }
        self.get_cursor().trust_read_blocks();
        Ok(())
    }

    /// Returns the attempts that remain.
    pub fn remove_expired_attempts(&mut self) -> Result<Vec<Entry>> {
        let (expired, remaining): (Vec<_>, _) =
            (self.list_attempts()?.into_iter()).partition(|entry| self.is_expired(entry));
        expired.iter().try_for_each(|it| self.remove_entry(it))?;
        let ids = HashSet::<_>::from_iter(remaining.iter().map(|it| it.id.as_bytes()));
        if self.summary.current_network == Some(self.network_number) {
            (self.summary.competing_attempts).retain(|id, _| ids.contains(id));
        }
        Ok(remaining)
    }

    /// Removes the attempt `entry`. A spelling that was sent under the same id takes its row.
    pub fn forget_attempt(&mut self, entry: Entry) -> Result<()> {
        let attempts = self.summary.competing_attempts.get_mut(entry.id.as_bytes());
        let Some((text, attempt)) = attempts.and_then(|it| it.pop_first()) else {
            return self.remove_entry(&entry);
        };
        let reference = Reference(text);
        self.replace_entry(entry, |entry| {
            entry.field_digests = None;
            (entry.reference, entry.is_exact) = (Some(reference), true);
            (entry.digest, entry.fingerprint) = (attempt.digest, Some(attempt.fingerprint));
        })
    }

    /// Removes the attempt with `id`, which is proven never to be ordered.
    pub fn remove_attempt_by_id(&mut self, id: TransferId) -> Result<()> {
        let entry = self.find_entry_by_id(id)?;
        let attempt = entry.filter(|entry| entry.id == id && entry.settlement.is_none());
        attempt.map_or(Ok(()), |entry| self.remove_entry(&entry))
    }

    /// Records a verified receipt of the account. Returns whether it settled a reference. With
    /// `is_stored`, the receipt of such a reference is kept.
    pub fn settle_transfer(&mut self, receipt: &Receipt, is_stored: bool) -> Result<bool> {
        self.apply_receipt(receipt, |_, _| is_stored)
    }

    /// Like [`Self::settle_transfer`], for a complete receipt from the log or an archive. It is also
    /// kept if a gateway may need it, because a gateway reads no block below the cursor.
    pub fn settle_logged_transfer(&mut self, receipt: &Receipt, is_stored: bool) -> Result<bool> {
        self.apply_receipt(receipt, |tables, has_id| {
            is_stored || tables.stores_receipt(has_id)
        })
    }

    /// The second argument of `is_stored` is whether an entry has the id of `receipt`.
    fn apply_receipt(
        &mut self,
        receipt: &Receipt,
        is_stored: impl FnOnce(&Self, bool) -> bool,
    ) -> Result<bool> {
        let settlement = Settlement::from(receipt);
        let anchors = &mut self.get_cursor().anchors;
        if settlement.height > anchors.last_transfer_height {
            anchors.last_transfer_height = settlement.height;
            anchors.last_transfer_ms = receipt.certified.header.timestamp_ms;
        }
        let (id, entry) = (settlement.id, self.find_entry_by_id(settlement.id)?);
        if entry.is_none() && !self.account.schedule.is_derived(&id) {
            let mut interrupted_ids = self.summary.interrupted_payments.values();
            if !interrupted_ids.any(|bytes| bytes == id.as_bytes()) {
                self.get_cursor().unknown_id.get_or_insert(*id.as_bytes());
            }
            return Ok(false);
        }
        let payment = Payment::from(receipt.transfer.to_ref());
        let digest = payment.compute_digest(&id);
        let recorded = entry
            .as_ref()
            .and_then(|entry| Some((entry, entry.settlement?)));
        let is_other_transfer = recorded.is_some_and(|(entry, recorded)| {
            entry.network_number != self.network_number
                || (recorded.id != id && recorded.sequence != settlement.sequence)
        });
        if is_other_transfer {
            return Ok(false);
        }
        if is_stored(self, entry.as_ref().is_some_and(|it| it.id == id)) {
            self.put_receipt(receipt)?;
        }
        // The rows of older formats had no checksums and no proof of their spelling, so the log
        // corrects them.
        let settled =
            recorded.filter(|(entry, recorded)| (*recorded, entry.digest) == (settlement, digest));
        if settled.is_some_and(|(entry, _)| self.is_complete(entry, receipt)) {
            return Ok(false);
        }
        let is_new = settled.is_none();
        let unnamed = Entry {
            row_id: 0,
            tag: get_tag(&id),
            reference: None,
            is_exact: false,
            transfer: Some(receipt.transfer.clone()),
            network_number: self.network_number,
            id,
            digest,
            fingerprint: Some(payment.compute_fingerprint()),
            field_digests: Some(payment.compute_field_digests()),
            needs_proof: false,
            settlement: Some(settlement),
            timestamp_ms: Some(receipt.certified.header.timestamp_ms),
        };
        match entry {
            Some(entry) => self.settle_entry(entry, unnamed, receipt)?,
            None => _ = self.insert_entry(unnamed)?,
        }
        Ok(is_new)
    }

    /// Returns whether `receipt` adds nothing to `entry`, which has its settlement.
    fn is_complete(&self, entry: &Entry, receipt: &Receipt) -> bool {
        let (account, transfer) = (self.account, receipt.transfer.to_ref());
        entry.is_exact
            || entry.transfer.is_some()
            || (entry.reference.is_some()
                && entry.fingerprint.is_some()
                && (entry.has_random_id()
                    || account.is_signed_for(transfer, account.network.id, None)))
    }

    /// Replaces `entry` with `paid`, which keeps the reference unless another spelling won the id.
    fn settle_entry(&mut self, entry: Entry, mut paid: Entry, receipt: &Receipt) -> Result<()> {
        let (account, transfer) = (self.account, receipt.transfer.to_ref());
        let is_signed_for =
            |reference| account.is_signed_for(transfer, account.network.id, reference);
        let is_attempted = entry.is_exact
            && entry.settlement.is_none()
            && (entry.network_number, entry.digest) == (paid.network_number, paid.digest);
        let is_exact = (is_attempted && account.is_in_flight(transfer))
            || (entry.reference.is_some()
                && !entry.has_random_id()
                && is_signed_for(entry.reference.as_ref()));
        if is_attempted && is_exact {
            return self.settle_attempt(entry, receipt);
        }
        self.remove_entry(&entry)?;
        // No other spelling has a random id, and only an earlier release's attempt lacks a spelling.
        let is_own_transfer = is_exact
            || (entry.has_random_id() && entry.id == paid.id)
            || (!entry.is_exact && is_signed_for(None));
        if entry.reference.is_some() && is_own_transfer {
            (paid.tag, paid.is_exact, paid.transfer) = (entry.tag, is_exact, None);
            paid.reference = entry.reference;
        }
        self.insert_entry(paid).map(drop)
    }

    /// Returns the entry of the reference that `id` pays.
    fn find_entry_by_id(&mut self, id: TransferId) -> Result<Option<Entry>> {
        if self.account.schedule.is_derived(&id)
            && let Some(entry) = self.get_entry(&get_tag(&id))?
        {
            return Ok(Some(entry));
        }
        let number = self.network_number;
        let is_match = |entry: &Entry| (entry.id, entry.network_number) == (id, number);
        self.find_entry(KeyPrefix::from_random_id(&id), is_match)
    }
}
