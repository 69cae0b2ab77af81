//! The state of an account's references, without I/O or a clock.
//!
//! Payments are *rows* of an append-only list, which the log alone can rebuild. The engine holds the
//! rows that are not stored yet, and reads the others from a [`Store`]. A [`Commit`] takes rows and the
//! cursor to the store together. A crash therefore leaves an earlier state, which is as safe as a backup,
//! and no payment has to wait for a commit.

mod abandoned;
mod attempts;
mod blocking_condition;
mod changes;
mod commit;
mod deferral;
mod entry;
pub mod errors;
mod history;
mod log_updates;
mod losses;
mod retirement;
mod rows;
mod store;
pub mod summary;
mod trust;
mod window;

use std::sync::Arc;

use anyhow::{Result, ensure};
pub use attempts::AttemptUpdate;
use attempts::Attempts;
pub use blocking_condition::BlockingCondition;
use changes::SettledTransfers;
pub use changes::{Change, LogPage, Outcomes};
pub use commit::{Additions, Commit, LostRow};
pub use deferral::LoggedAttempts;
use deferral::Service;
pub use entry::{CompetingAttempt, Entry, IndexKey, Settlement};
use errors::LostBlocks;
pub use history::{HistoryMark, HistoryScan};
pub use losses::LostPayment;
use morrow_crypto::Digest;
use morrow_types::Receipt;
pub use store::{RowBounds, Store, StoredReceipt};
use summary::{HAS_LOST_BLOCKS, NetworkState, Summary};
pub use trust::GenerationStart;
pub use window::MIN_REFERENCE_WINDOW;

use crate::account::Account;
use crate::id::Tag;
use crate::spelling::{is_signed_for, name_entry};

pub struct Engine {
    pub account: Arc<Account>,
    pub summary: Summary,
    /// The number of the account's network.
    pub network_number: u32,
    /// Whether the running job ends before its changes are durable.
    pub is_deferring: bool,
    store: Box<dyn Store>,
    /// The summary of the version in `store`.
    stored_summary: Summary,
    attempts: Attempts,
    /// What the commit in progress adds to `store`.
    committing: Option<Arc<Additions>>,
    /// What the next commit adds.
    additions: Additions,
    settled_transfers: SettledTransfers,
    /// Set in a service, which has an attempt log.
    service: Option<Service>,
}

impl Engine {
    /// `summary` and `attempts` must be those of the version in `store`.
    pub fn new(
        account: Arc<Account>,
        store: Box<dyn Store>,
        summary: Summary,
        attempts: AttemptUpdate,
    ) -> Result<Self> {
        let mut engine = Self {
            account,
            summary: summary.clone(),
            network_number: 0,
            is_deferring: false,
            store,
            stored_summary: summary.clone(),
            attempts: Attempts::default(),
            committing: None,
            additions: Additions::default(),
            settled_transfers: SettledTransfers::default(),
            service: None,
        };
        engine.load_version(summary, attempts)?;
        Ok(engine)
    }

    pub fn check_lost_blocks(&self) -> Result<()> {
        ensure!(
            !self
                .get_network(self.network_number)
                .has_flag(HAS_LOST_BLOCKS),
            LostBlocks
        );
        Ok(())
    }

    /// Returns the network's number, and adds the network if it is new.
    pub fn add_network(&mut self, id: Digest) -> u32 {
        let networks = &mut self.summary.networks;
        let number = networks.iter().take_while(|it| it.id != id).count();
        if number == networks.len() {
            networks.push(NetworkState::new(id));
        }
        number as u32
    }

    pub fn get_network(&self, number: u32) -> &NetworkState {
        &self.summary.networks[number as usize]
    }

    /// Returns the state of the account's network.
    pub fn get_cursor(&mut self) -> &mut NetworkState {
        &mut self.summary.networks[self.network_number as usize]
    }

    pub fn get_paid_count(&self) -> u64 {
        self.get_network(self.network_number).paid_count
    }

    /// Returns a lower bound of the number of attempts in memory, which is at least half of it.
    pub fn get_min_attempt_count(&self) -> usize {
        self.attempts.get_min_count()
    }

    /// Returns the payment of `tag`, or else its attempt. A forgotten or expired one is removed instead.
    pub fn get_entry(&mut self, tag: &Tag) -> Result<Option<Entry>> {
        match self.find_payment(tag)? {
            Some(payment) if self.is_forgotten(&payment) => self.remove_row(payment.row_id),
            Some(payment) => return Ok(Some(payment)),
            None => {}
        }
        while let Some(attempt) = self.attempts.get(tag) {
            if !self.is_expired(attempt) {
                return Ok(Some(attempt.clone()));
            }
            self.attempts.remove(tag, attempt.id);
        }
        Ok(None)
    }

    /// Runs `job`, which may add attempts. If it returns `None`, they are removed again. No other job
    /// has seen them, so they were never sent.
    pub fn run_cancellable<T>(
        &mut self,
        job: impl FnOnce(&mut Self) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let first_number = self.attempts.get_next_number();
        let value = job(self)?;
        if value.is_none() {
            for attempt in self.attempts.list_from(first_number) {
                self.remove_entry(&attempt);
            }
        }
        Ok(value)
    }

    /// Returns the unpaid entries of the account's network.
    pub fn list_attempts(&mut self) -> Result<Vec<Entry>> {
        let mut attempts = Vec::new();
        for attempt in self.attempts.list_from(0) {
            // Another process can store the payment of an attempt that only this one knows.
            if self.match_payment(&attempt)? {
                self.remove_entry(&attempt);
            } else if attempt.network_number == self.network_number {
                attempts.push(attempt);
            }
        }
        Ok(attempts)
    }

    /// Returns whether a payment has ended `attempt`. One that is known only from the log gets the
    /// attempt's reference, if it was signed for that.
    fn match_payment(&mut self, attempt: &Entry) -> Result<bool> {
        let payment = self.find_payment(&attempt.tag)?;
        let Some(mut payment) = payment.filter(|it| !self.may_be_forgotten(it, attempt)) else {
            return Ok(false);
        };
        if payment.reference.is_none()
            && let Some(reference) =
                (attempt.iter_spellings()).find(|it| is_signed_for(self, &payment, Some(it)))
        {
            let is_own = payment.id == attempt.id && attempt.reference.as_ref() == Some(&reference);
            payment.created = attempt.created.filter(|_| is_own);
            name_entry(self, payment, &reference, true);
        }
        Ok(true)
    }

    /// Returns whether the reference or the signature of `entry` tells which spelling it pays.
    fn has_spelling(&self, entry: &Entry) -> bool {
        entry.reference.is_some() || (entry.transfer.is_some() && !is_signed_for(self, entry, None))
    }

    /// Returns whether `entry` is an attempt that no block has ordered or can still order.
    pub fn is_expired(&self, entry: &Entry) -> bool {
        let range = self.account.network.get_id_range(entry.id.get_created_ms());
        entry.settlement.is_none()
            && !entry.needs_proof
            && entry.network_number == self.network_number
            && *range.end() < self.get_network(self.network_number).timestamp_ms
    }

    /// No other entry may have the tag of `entry`.
    pub fn insert_entry(&mut self, entry: Entry) {
        self.summary.has_random_ids |= entry.has_random_id();
        if entry.settlement.is_none() {
            return self.attempts.insert(entry);
        }
        self.summary.networks[entry.network_number as usize].paid_count += 1;
        self.append_row(entry);
    }

    pub fn remove_entry(&mut self, entry: &Entry) {
        if entry.settlement.is_none() {
            return self.attempts.remove(&entry.tag, entry.id);
        }
        self.summary.networks[entry.network_number as usize].paid_count -= 1;
        self.remove_row(entry.row_id);
    }

    pub fn replace_entry(&mut self, mut entry: Entry, edit: impl FnOnce(&mut Entry)) {
        edit(&mut entry);
        match entry.settlement {
            Some(_) => self.append_row(entry),
            None => self.attempts.replace(entry),
        }
    }

    /// Stores a verified receipt.
    pub fn put_receipt(&mut self, receipt: &Receipt) {
        (self.additions.receipts).insert(receipt.get_sequence(), receipt.clone());
    }

    pub fn get_receipt(&mut self, settlement: Settlement) -> Result<Option<StoredReceipt>> {
        let receipts = self
            .iter_additions()
            .filter_map(|it| it.receipts.get(&settlement.sequence));
        if let Some(receipt) = receipts
            .filter(|it| Settlement::from(*it) == settlement)
            .last()
        {
            return Ok(Some(StoredReceipt {
                receipt: receipt.clone(),
                has_valid_checksum: true,
            }));
        }
        let is_withdrawn = |it: &Additions| {
            it.withdrawn_height
                .is_some_and(|it| it <= settlement.height)
        };
        if self.iter_additions().any(is_withdrawn) {
            return Ok(None);
        }
        self.store.read_receipt(self.network_number, settlement)
    }
}
