//! The end of a key's payments.

use anyhow::{Result, anyhow};
use morrow_types::{Height, Receipt, TransferRef};

use super::Engine;
use crate::Timestamp;
use crate::rotation::{LateTransfers, Retirement};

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
        (!retirement.permits_slot(self.account.schedule, time)).then_some(cutover)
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
    pub fn get_unannounced_retirement(&self) -> Option<Retirement> {
        let is_announced =
            (self.summary.announcement).is_some_and(|it| it.0 == self.network_number);
        (self.summary.retirement).filter(|it| it.successor.is_some() && !is_announced)
    }

    /// Any transfer with the announcement's tag counts, or a thief could take that id in every slot and so
    /// keep the successor from paying.
    pub fn apply_announcement(&mut self, height: Height, transfer: TransferRef) {
        self.summary.announcement = Some((self.network_number, height));
        let announced = Retirement::parse_announcement(transfer.get_memo());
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
