//! Takes changes to the store, and continues from a version that another process has stored.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use morrow_types::{Height, Receipt, Transfer, encode};

use super::errors::check_sender;
use super::summary::Summary;
use super::{AttemptUpdate, Change, Engine, Entry, IndexKey, LostPayment};
use crate::id::Tag;

#[derive(Clone)]
pub struct LostRow {
    pub tag: Tag,
    pub payment: LostPayment,
    /// See [`Entry::transfer`]. Release 0.5.0 has not kept it.
    pub transfer: Option<Transfer>,
}

#[derive(Default)]
pub struct Additions {
    /// With consecutive row ids.
    pub rows: Vec<Entry>,
    /// The keys of `rows`, each with its row id.
    pub keys: BTreeSet<(IndexKey, u64)>,
    /// By sequence number.
    pub receipts: BTreeMap<u64, Receipt>,
    pub lost_rows: Vec<LostRow>,
    /// The receipts that are already stored are invalid from this height on.
    pub withdrawn_height: Option<Height>,
    /// The deferred changes among their causes.
    changes: Vec<Arc<Change>>,
    change_size: usize,
}

impl Additions {
    pub(super) fn get_row(&self, row_id: u64) -> Option<&Entry> {
        self.rows
            .get(row_id.checked_sub(self.rows.first()?.row_id)? as usize)
    }

    pub(super) fn add_change(&mut self, change: Arc<Change>) {
        self.change_size += change.get_size();
        self.changes.push(change);
    }
}

/// The difference between two versions. It must be stored atomically.
pub struct Commit {
    pub summary: Summary,
    /// That of the receipts and the lost rows.
    pub network_number: u32,
    pub additions: Arc<Additions>,
    pub attempts: Option<AttemptUpdate>,
}

impl Engine {
    /// Iterates over what is not stored, oldest first.
    pub(super) fn iter_additions(&self) -> impl Iterator<Item = &Additions> {
        self.committing
            .as_deref()
            .into_iter()
            .chain([&self.additions])
    }

    /// Returns the size of the changes that are not stored, in receipts.
    pub fn get_backlog_size(&self) -> usize {
        self.iter_additions()
            .map(|it| it.change_size.max(it.receipts.len()))
            .sum()
    }

    pub fn has_unstored_generation(&self) -> bool {
        self.iter_additions()
            .any(|it| it.withdrawn_height.is_some())
    }

    fn has_changes(&self) -> bool {
        self.attempts.has_changes()
            || !self.additions.receipts.is_empty()
            || encode(&self.summary) != encode(&self.stored_summary)
    }

    /// Forgets the deferred changes if the store has their effects. Returns whether a commit is needed.
    pub fn check_for_changes(&mut self) -> bool {
        let has_changes = self.has_changes();
        if !has_changes {
            self.additions = Additions::default();
        }
        has_changes
    }

    /// The caller must keep other writers from the store, whose latest version must be loaded.
    /// [`Self::finish_commit`] must follow, or after a failure [`Self::load_version`].
    pub fn start_commit(&mut self) -> Commit {
        let additions = Arc::new(std::mem::take(&mut self.additions));
        self.committing = Some(additions.clone());
        Commit {
            summary: self.summary.clone(),
            network_number: self.network_number,
            additions,
            attempts: self.attempts.take_update(),
        }
    }

    /// Must be called when the store starts to answer with the version of `commit`.
    pub fn finish_commit(&mut self, commit: &Commit) {
        (self.committing, self.stored_summary) = (None, commit.summary.clone());
    }

    /// Continues from the version that the store now has. It keeps the deferred changes and attempts,
    /// and discards anything else that is not stored. After an error, only this method may be called.
    pub fn load_version(&mut self, summary: Summary, attempts: AttemptUpdate) -> Result<()> {
        check_sender(&summary.sender, &self.account.sender)?;
        let previous = [
            self.committing.take(),
            Some(std::mem::take(&mut self.additions).into()),
        ];
        let previous = || previous.iter().flatten();
        for change in previous().flat_map(|it| &it.changes) {
            self.additions.add_change(change.clone());
        }
        let removed_rows = std::mem::replace(&mut self.summary, summary.clone()).removed_rows;
        self.stored_summary = summary;
        self.attempts.load_update(attempts);
        self.settled_transfers.clear();
        self.network_number = self.add_network(self.account.network.id);
        self.restore_token_guard();
        let fingerprint = self.account.tag_key.compute_fingerprint();
        ensure!(
            *self.summary.tag_key_fingerprint.get_or_insert(fingerprint) == fingerprint,
            "the key derives other ids than at the file's first use, as after a move into another token, so it would pay each reference again"
        );
        self.check_lost_blocks()?;
        // Their attempts are gone, so the changes would add these payments without their references.
        for row in previous().flat_map(|it| &it.rows) {
            if row.is_deferred && !removed_rows.contains(&row.row_id) {
                self.merge_payment(row.clone())?;
            }
        }
        for change in previous().flat_map(|it| &it.changes) {
            self.run_change(change)?;
        }
        self.check_generation()
    }
}
