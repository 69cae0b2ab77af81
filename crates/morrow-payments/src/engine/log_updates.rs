//! Applies what the log shows to the entries and the cursor.

use anyhow::Result;
use morrow_types::{Height, Receipt, TransferId, TransferRef};

use super::summary::{OMITS_RECEIPTS, STORES_RECEIPTS};
use super::{Engine, Entry, IndexKey, Settlement};
use crate::id::get_tag;
use crate::{Payment, Reference};

impl Engine {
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
            self.forget_old_payments()?;
        }
        Ok(())
    }

    /// Moves the cursor to `height`, on the user's word that no other state file paid below it.
    /// This file's own attempts stay unknown. Returns false, and changes nothing, if it may lack some.
    pub fn skip_blocks(&mut self, height: Height) -> Result<bool> {
        if height > self.get_cursor().next_height {
            if self.may_lack_attempts() {
                return Ok(false);
            }
            for entry in self.remove_expired_attempts()? {
                self.replace_entry(entry, |entry| entry.needs_proof = true);
            }
            self.get_cursor().set_heights(height, None);
        }
        self.get_cursor().trust_read_blocks();
        Ok(true)
    }

    /// Returns the attempts that remain.
    pub fn remove_expired_attempts(&mut self) -> Result<Vec<Entry>> {
        let (expired, remaining): (Vec<_>, _) =
            (self.list_attempts()?.into_iter()).partition(|entry| self.is_expired(entry));
        expired.iter().for_each(|it| self.remove_entry(it));
        Ok(remaining)
    }

    /// Removes the attempt `entry`. A spelling that was sent under the same id takes its row.
    pub fn forget_attempt(&mut self, mut entry: Entry) {
        let Some((text, attempt)) = entry.competitors.pop_first() else {
            return self.remove_entry(&entry);
        };
        let reference = Reference(text);
        self.replace_entry(entry, |entry| {
            entry.field_digests = None;
            (entry.reference, entry.is_exact) = (Some(reference), true);
            (entry.digest, entry.fingerprint) = (attempt.digest, Some(attempt.fingerprint));
        });
    }

    /// Removes the attempt with `id`, which is proven never to be ordered.
    pub fn remove_attempt_by_id(&mut self, id: TransferId) -> Result<()> {
        let entry = self.find_entry_by_id(id)?;
        let attempt = entry.filter(|entry| entry.id == id && entry.settlement.is_none());
        attempt.inspect(|entry| self.remove_entry(entry));
        Ok(())
    }

    /// Records a verified receipt of the account. Returns whether it settled a reference. With
    /// `is_stored`, the receipt of such a reference is kept.
    pub fn settle_transfer(&mut self, receipt: &Receipt, is_stored: bool) -> Result<bool> {
        self.apply_receipt(receipt, |_, _| is_stored)
    }

    /// Like [`Self::settle_transfer`], for a complete receipt from the log or an archive. It is also
    /// kept if a gateway may need it, because a gateway reads no block below the cursor.
    pub fn settle_logged_transfer(&mut self, receipt: &Receipt, is_stored: bool) -> Result<bool> {
        self.apply_receipt(receipt, |engine, has_id| {
            is_stored || engine.stores_receipt(has_id)
        })
    }

    /// It applies to every process that reads this network's log into the file.
    pub fn set_receipt_storage(&mut self, stores_receipts: bool) {
        if !stores_receipts {
            self.summary.unchecked_receipt_rows = 0..0;
        } else if !self.get_cursor().has_flag(STORES_RECEIPTS) {
            let summary = &mut self.summary;
            summary.unchecked_receipt_rows = summary.first_row_id..summary.next_row_id;
        }
        self.get_cursor().set_flag(STORES_RECEIPTS, stores_receipts);
        self.get_cursor().set_flag(OMITS_RECEIPTS, !stores_receipts);
    }

    /// Returns whether a gateway may rely on this file for a receipt in the log. Unless the file
    /// `has_id`, another copy has paid, and this file may be a backup that replaces a gateway's.
    fn stores_receipt(&self, has_id: bool) -> bool {
        let network = self.get_network(self.network_number);
        network.has_flag(STORES_RECEIPTS) || !(has_id || network.has_flag(OMITS_RECEIPTS))
    }

    /// The second argument of `is_stored` is whether an entry has the id of `receipt`.
    fn apply_receipt(
        &mut self,
        receipt: &Receipt,
        is_stored: impl FnOnce(&Self, bool) -> bool,
    ) -> Result<bool> {
        let settlement = Settlement::from(receipt);
        // The sender index confirms the anchors only for the key's own transfers.
        let is_of_announcer = Some(settlement.sender) == self.account.get_listed_announcer();
        let anchors = &mut self.get_cursor().anchors;
        let is_first_of_block =
            settlement.height > anchors.last_transfer_height && !is_of_announcer;
        if is_first_of_block {
            anchors.last_transfer_height = settlement.height;
            anchors.last_transfer_ms = receipt.certified.header.timestamp_ms;
        }
        if is_of_announcer || get_tag(&settlement.id) == self.account.cutover_tag {
            self.apply_announcement(settlement.height, receipt.transfer.to_ref());
            return Ok(false);
        }
        let (id, entry) = (settlement.id, self.find_entry_by_id(settlement.id)?);
        if entry.is_none() && !self.account.schedule.is_derived(&id) {
            let mut interrupted_ids = self.summary.interrupted_payments.values();
            if !interrupted_ids.any(|bytes| bytes == id.as_bytes()) {
                self.get_cursor().unknown_id.get_or_insert(*id.as_bytes());
            }
            return Ok(false);
        }
        self.check_cutover(receipt, is_first_of_block);
        let payment = Payment::from(receipt.transfer.to_ref());
        let digest = payment.compute_digest(&id);
        let recorded = entry
            .as_ref()
            .and_then(|entry| Some((entry, entry.settlement?)));
        let other = recorded
            .map(|(_, recorded)| recorded)
            .filter(|it| it.id != id && it.sequence != settlement.sequence);
        if recorded.is_some_and(|(entry, _)| entry.network_number != self.network_number)
            || other.is_some_and(|it| it.height >= settlement.height)
        {
            return Ok(false);
        }
        // A copy that has forgotten the recorded payment can use its tag again. This file may get a
        // reference window only later, so it keeps both.
        if let Some(earlier) = other
            && !std::mem::replace(&mut self.summary.has_reused_tags, true)
        {
            tracing::warn!(
                earlier_id = %earlier.id,
                %id,
                "the log has a second payment of one reference, as a reference window permits; further ones are not logged"
            );
        }
        if is_stored(self, entry.as_ref().is_some_and(|it| it.id == id)) {
            self.put_receipt(receipt);
        }
        // The rows of older formats had no checksums and no proof of their spelling, so the log
        // corrects them.
        let settled =
            recorded.filter(|(entry, recorded)| (*recorded, entry.digest) == (settlement, digest));
        if settled.is_some_and(|(entry, _)| self.is_complete(entry, receipt)) {
            return Ok(false);
        }
        let is_new = settled.is_none();
        let transfer = receipt.transfer.to_ref();
        match entry {
            Some(attempt)
                if attempt.settlement.is_none()
                    && attempt.digest == digest
                    && self.is_signed_for_attempt(&attempt, transfer) =>
            {
                self.remove_entry(&attempt);
                self.insert_entry(attempt.into_payment(receipt));
            }
            entry => {
                let mut paid =
                    Entry::from_payment(self.network_number, id, &payment).into_payment(receipt);
                paid.transfer = Some(receipt.transfer.clone());
                if let Some(entry) = entry {
                    let is_later_use =
                        entry.settlement.is_none() && self.may_be_forgotten(&paid, &entry);
                    if other.is_none() && !is_later_use {
                        self.remove_entry(&entry);
                    }
                    self.copy_reference(entry, &mut paid, transfer);
                }
                self.insert_entry(paid);
            }
        }
        Ok(is_new)
    }

    /// Returns whether `receipt` adds nothing to `entry`, which has its settlement.
    fn is_complete(&self, entry: &Entry, receipt: &Receipt) -> bool {
        let (account, transfer) = (&self.account, receipt.transfer.to_ref());
        entry.is_exact
            || entry.transfer.is_some()
            || (entry.reference.is_some()
                && entry.fingerprint.is_some()
                && (entry.has_random_id()
                    || account.is_signed_for(transfer, account.network.id, None)))
    }

    /// Returns whether `transfer`, which has the digest of `attempt`, also has its spelling.
    pub(super) fn is_signed_for_attempt(&self, attempt: &Entry, transfer: TransferRef) -> bool {
        let (account, reference) = (&self.account, attempt.reference.as_ref());
        attempt.is_exact
            && attempt.network_number == self.network_number
            && (reference.is_some_and(|it| account.is_in_flight(transfer, it))
                || account.is_signed_for(transfer, account.network.id, reference))
    }

    /// Gives `paid` the spelling of `entry` that won the id, if any.
    fn copy_reference(&self, entry: Entry, paid: &mut Entry, transfer: TransferRef) {
        let account = &self.account;
        let is_signed_for =
            |reference| account.is_signed_for(transfer, account.network.id, reference);
        let is_exact = entry.reference.is_some()
            && !entry.has_random_id()
            && is_signed_for(entry.reference.as_ref());
        // No other spelling has a random id, and only an earlier release's attempt lacks a spelling.
        let is_own_transfer = is_exact
            || (entry.has_random_id() && entry.id == paid.id)
            || (!entry.is_exact && is_signed_for(None));
        if entry.reference.is_some() && is_own_transfer {
            (paid.tag, paid.is_exact, paid.transfer) = (entry.tag, is_exact, None);
            paid.reference = entry.reference;
        } else if let Some(reference) = (entry.competitors.into_keys().map(Reference))
            .find(|it| account.is_signed_for(transfer, account.network.id, Some(it)))
        {
            (paid.reference, paid.is_exact, paid.transfer) = (Some(reference), true, None);
        }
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
        Ok(self
            .list_random_id_entries(|| IndexKey::from_random_id(&id))?
            .into_iter()
            .find(is_match))
    }
}
