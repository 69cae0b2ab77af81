//! What the network has shown. A change is true in every version of the state, so it can be applied again.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use foldhash::HashMap;
use morrow_types::{Height, LogHeader, LogVerifier, Receipt, TransferId};

use super::summary::STORES_RECEIPTS;
use super::{Engine, Entry};
use crate::Payment;
use crate::id::get_tag;

pub enum Change {
    Trust(Arc<LogVerifier>),
    Page(Box<LogPage>),
    Outcomes(Outcomes),
    /// The end of the log was no later than about this time, after this process had started.
    EndOfLog(u64),
}

/// All of the account's transfers in the blocks from `first_height` up to `next_height`, except those of
/// earlier pages. It may also have some of the next block.
pub struct LogPage {
    pub first_height: Height,
    pub next_height: Height,
    pub receipts: Vec<Receipt>,
    /// The header of the block before `next_height`.
    pub header: Option<LogHeader>,
    pub stores_receipts: bool,
}

/// The results of submissions.
#[derive(Default)]
pub struct Outcomes {
    pub receipts: Vec<Receipt>,
    pub expired_ids: Vec<TransferId>,
    pub stores_receipts: bool,
}

/// The applied transfers above the cursor, by height and position, and whether each one's receipt is
/// stored. Most transfers arrive twice, as an outcome and in a page.
pub type SettledTransfers = BTreeMap<Height, HashMap<u32, bool>>;

impl Change {
    /// Returns its share of the memory, in receipts.
    pub(super) fn get_size(&self) -> usize {
        match self {
            Self::Page(page) => 1 + page.receipts.len(),
            Self::Outcomes(outcomes) => 1 + outcomes.receipts.len(),
            Self::Trust(_) | Self::EndOfLog(_) => 1,
        }
    }
}

impl Engine {
    pub fn apply_change(&mut self, change: Change) -> Result<()> {
        self.run_change(&change)?;
        if self.is_deferring {
            self.additions.add_change(change.into());
        }
        Ok(())
    }

    pub(super) fn run_change(&mut self, change: &Change) -> Result<()> {
        match change {
            Change::Trust(verifier) => self.synchronize_trust(verifier),
            Change::Page(page) => self.apply_page(page),
            Change::Outcomes(outcomes) => self.apply_outcomes(outcomes),
            Change::EndOfLog(timestamp_ms) => {
                self.limit_unrecorded_attempts(*timestamp_ms);
                Ok(())
            }
        }
    }

    fn apply_page(&mut self, page: &LogPage) -> Result<()> {
        let is_stored = page.stores_receipts || self.get_cursor().has_flag(STORES_RECEIPTS);
        for receipt in &page.receipts {
            if self.register_transfer(receipt, is_stored) {
                self.settle_logged_transfer(receipt, is_stored)?;
            }
        }
        let timestamp_ms = page.header.map_or(0, |it| it.timestamp_ms);
        self.advance_cursor(page.first_height, page.next_height, timestamp_ms)?;
        page.header
            .inspect(|it| self.get_cursor().record_last_block(it));
        self.adopt_network();
        let next_height = self.get_cursor().next_height;
        self.settled_transfers = self.settled_transfers.split_off(&next_height);
        Ok(())
    }

    fn apply_outcomes(&mut self, outcomes: &Outcomes) -> Result<()> {
        for receipt in &outcomes.receipts {
            if self.register_transfer(receipt, outcomes.stores_receipts) {
                self.settle_transfer(receipt, outcomes.stores_receipts)?;
            }
            // The attempt remains if another process has stored its payment first, without the reference.
            let (transfer, id) = (
                receipt.transfer.to_ref(),
                receipt.transfer.to_ref().get_id(),
            );
            if let Some(attempt) = self.attempts.take_deferred(&get_tag(&id), id)
                && attempt.digest == Payment::from(transfer).compute_digest(&id)
                && self.is_signed_for_attempt(&attempt, transfer)
            {
                self.merge_payment(attempt.into_payment(receipt))?;
            }
        }
        (outcomes.expired_ids.iter()).try_for_each(|id| self.remove_attempt_by_id(*id))
    }

    /// Returns whether `receipt` may be new. Otherwise it only stores it, if that `is_stored` is new.
    fn register_transfer(&mut self, receipt: &Receipt, is_stored: bool) -> bool {
        let (cursor, height) = (
            self.get_network(self.network_number),
            receipt.certified.header.height,
        );
        let tag = get_tag(&receipt.transfer.to_ref().get_id());
        let was_stored = if height >= cursor.next_height {
            let transfers = self.settled_transfers.entry(height).or_default();
            transfers.insert(receipt.position, is_stored)
        } else {
            // The user may have skipped the blocks below `trusted_height`.
            (height >= cursor.anchors.trusted_height).then(|| cursor.has_flag(STORES_RECEIPTS))
        };
        if is_stored && was_stored == Some(false) {
            self.put_receipt(receipt);
        }
        was_stored.is_none() || self.attempts.get(&tag).is_some()
    }

    /// Adds `payment`, which has its reference, unless the state has it already.
    pub(super) fn merge_payment(&mut self, mut payment: Entry) -> Result<()> {
        match self.get_entry(&payment.tag)? {
            Some(row) if row.settlement.is_some() => {
                if row.reference.is_none() && row.settlement == payment.settlement {
                    self.append_row(payment);
                }
            }
            attempt => {
                if let Some(attempt) = attempt {
                    self.remove_entry(&attempt);
                    payment.unfinished_file = attempt
                        .unfinished_file
                        .filter(|_| attempt.reference == payment.reference);
                }
                self.insert_entry(payment);
            }
        }
        Ok(())
    }
}
