//! The end of a key's payments.

use anyhow::{Result, anyhow};
use morrow_types::{Height, Receipt, TransferRef};

use super::Engine;
use super::summary::{HAS_WITHDRAWN_CUTOVER, MAY_LACK_ANNOUNCEMENT};
use crate::Timestamp;
use crate::rotation::{Announcement, LateTransfers, Retirement};

impl Engine {
    /// Returns the cutover if the key may sign no id at the cursor's time, or at `min_time` if that is later.
    pub fn find_passed_cutover(&self, min_time: Timestamp) -> Option<Timestamp> {
        let time = Timestamp(self.get_network(self.network_number).timestamp_ms).max(min_time);
        let own_cutover = self.summary.retirement.map(|it| it.cutover);
        let cutover = own_cutover
            .into_iter()
            .chain(self.summary.announced_cutover)
            .min()?;
        let retirement = Retirement {
            cutover,
            successor: None,
        };
        let is_withdrawn = self
            .get_network(self.network_number)
            .has_flag(HAS_WITHDRAWN_CUTOVER);
        (is_withdrawn || !retirement.permits_slot(self.account.schedule, time)).then_some(cutover)
    }

    /// Must be called before a generation rewinds the cursor.
    pub(super) fn keep_passed_cutover(&mut self) {
        // A cutover without a successor can still be cancelled.
        if (self.has_successor() || self.summary.announced_cutover.is_some())
            && self.find_passed_cutover(Timestamp(0)).is_some()
        {
            self.get_cursor().set_flag(HAS_WITHDRAWN_CUTOVER, true);
        }
    }

    /// Returns whether only the unstored cursor has passed the cutover. [`Self::keep_passed_cutover`] needs
    /// it to be stored before a successor pays.
    pub fn has_unstored_cutover(&self) -> bool {
        let stored = (self.stored_summary.networks).get(self.network_number as usize);
        let times_ms = stored.map_or(0, |it| it.timestamp_ms + 1)
            ..=self.get_network(self.network_number).timestamp_ms;
        (self.summary.retirement).is_some_and(|it| times_ms.contains(&it.cutover.0))
    }

    pub fn has_successor(&self) -> bool {
        (self.summary.retirement).is_some_and(|it| it.successor.is_some())
    }

    /// Returns the end of the blocks in which an earlier release may have passed an announcement, unless the
    /// file knows of a successor anyway.
    pub fn get_unchecked_announcement_end(&self) -> Option<Height> {
        let cursor = self.get_network(self.network_number);
        let is_known = self.has_successor() || self.summary.announced_cutover.is_some();
        (cursor.has_flag(MAY_LACK_ANNOUNCEMENT) && !is_known).then_some(cursor.next_height)
    }

    /// Records a payment of the key that its cutover forbids. The error is logged if `is_first_of_block`.
    pub(super) fn check_cutover(&mut self, receipt: &Receipt, is_first_of_block: bool) {
        let (id, header) = (
            receipt.transfer.to_ref().get_id(),
            &receipt.certified.header,
        );
        let retirement = self.summary.retirement.filter(|it| it.successor.is_some());
        if retirement.is_none_or(|it| header.timestamp_ms < it.cutover.0) {
            return;
        }
        if is_first_of_block {
            let (key, height) = (self.account.sender, header.height);
            tracing::error!(%key, %id, %height, "a replaced key has paid after its cutover");
        }
        if self.summary.late_transfers == LateTransfers::None {
            self.summary.late_transfers = LateTransfers::Found(*id.as_bytes());
        }
    }

    /// Returns the retirement if it has a successor, and the blocks that were read lack its announcement.
    /// It needs none in a slot whose id is taken, or a thief could take each and keep the successor from paying.
    pub fn get_unannounced_retirement(&self) -> Option<Retirement> {
        let cursor = Timestamp(self.get_network(self.network_number).timestamp_ms);
        let is_id_taken = (self.get_announcement()).is_some_and(|it| cursor < it.slot_end);
        let is_needed = self.get_announcement_slot_end().is_none() && !is_id_taken;
        (self.summary.retirement).filter(|it| it.successor.is_some() && is_needed)
    }

    /// Returns the end of the slot in which the log has announced the key's own cutover, or an earlier one.
    pub fn get_announcement_slot_end(&self) -> Option<Timestamp> {
        let (announcement, own) = (self.get_announcement()?, self.summary.retirement?);
        (announcement.cutover? <= own.cutover).then_some(announcement.slot_end)
    }

    fn get_announcement(&self) -> Option<Announcement> {
        (self.summary.announcement).filter(|it| it.network_number == self.network_number)
    }

    pub fn apply_announcement(&mut self, height: Height, transfer: TransferRef) {
        let announced = Retirement::parse_announcement(transfer.get_memo());
        if self.get_announcement_slot_end().is_none() {
            self.summary.announcement = Some(Announcement {
                network_number: self.network_number,
                height,
                slot_end: Timestamp(self.get_slot_end_ms(transfer.get_id().get_created_ms())),
                cutover: announced.map(|it| it.cutover),
            });
        }
        let Some(Retirement {
            cutover,
            successor: Some(successor),
        }) = announced
        else {
            return;
        };
        if self.summary.retirement != announced {
            tracing::warn!(
                "the log announces that key {successor} replaces key {} at {cutover}, which this copy of its key file does not say",
                self.account.sender
            );
        }
        let earliest = self.summary.announced_cutover.get_or_insert(cutover);
        *earliest = cutover.min(*earliest);
    }

    /// A release before 0.5.1 stores an announcement as a payment from the log, and reads on.
    pub fn apply_stored_announcement(&mut self) -> Result<()> {
        let tag = self.account.cutover_tag;
        if let Some(row) = self.find_payment(&tag)?
            && let Some(transfer) = row
                .transfer
                .as_ref()
                .filter(|_| row.network_number == self.network_number)
        {
            self.apply_announcement(row.get_height(), transfer.to_ref());
            self.remove_entry(&row);
        }
        Ok(())
    }

    pub fn set_retirement(&mut self, retirement: Retirement) -> Result<()> {
        let other = self.summary.retirement.filter(|it| *it != retirement);
        if let Some(successor) = other.and_then(|it| it.successor) {
            return Err(anyhow!(
                "key {} already has the successor {successor}",
                self.account.sender
            ));
        }
        self.summary.retirement = Some(retirement);
        Ok(())
    }
}
