//! The end of a key's payments.

use anyhow::{Result, anyhow};
use morrow_types::Receipt;

use super::Engine;
use crate::Timestamp;
use crate::rotation::{LateTransfers, Retirement};

impl Engine {
    /// Returns the cutover if the key may sign no id at the cursor's time, or at `min_time` if that is later.
    pub fn find_passed_cutover(&self, min_time: Timestamp) -> Option<Timestamp> {
        let time = Timestamp(self.get_network(self.network_number).timestamp_ms).max(min_time);
        let retirement = self.summary.retirement?;
        (!retirement.permits_slot(self.account.schedule, time)).then_some(retirement.cutover)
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

    /// Adopts the cutover that the transfer of `receipt` announces, unless the file has a final one.
    pub(super) fn apply_announcement(&mut self, receipt: &Receipt) {
        let Some(announced) = Retirement::parse_announcement(receipt.transfer.to_ref().get_memo())
        else {
            return;
        };
        let (key, previous) = (self.account.sender, self.summary.retirement);
        match self.set_retirement(announced) {
            Err(error) => tracing::error!(
                "{error}, but the log announces another cutover, so two keys may pay its references"
            ),
            Ok(()) if previous != Some(announced) => tracing::warn!(
                "the log announces that key {key} is replaced at {}, so its key file here is outdated",
                announced.cutover
            ),
            Ok(()) => {}
        }
        self.summary.announcement = Some((self.network_number, receipt.certified.header.height));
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
