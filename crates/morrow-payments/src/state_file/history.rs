//! Lists the payments that the rule for files needs, and tracks the rows of unfinished files.

use std::collections::BTreeSet;

use anyhow::Result;
use morrow_types::{Network, TransferId};

use super::index::Key;
use super::{Entry, KeyPrefix, Tables};
use crate::Timestamp;
use crate::file_rule::EarlierPayment;

const ROWS_PER_PAGE: u64 = 4096;

/// The start of the next page of a scan.
#[derive(Clone, Copy)]
pub enum HistoryScan {
    /// The entries in the order of their ids' times, from this key of the index on.
    ByTime(Key),
    /// Then the entries of unfinished files, from this row id on.
    Unfinished(u64),
}

impl HistoryScan {
    /// Starts with the first id that a block at `time` can order.
    pub fn new(network: &Network, time: Timestamp) -> Self {
        let id_ms = (time.0).saturating_sub(network.parameters.transfer_lifetime_ms);
        Self::ByTime(KeyPrefix::from_id_time(id_ms).to_key(0))
    }
}

impl Tables<'_> {
    pub fn get_next_row_id(&self) -> u64 {
        self.summary.next_row_id
    }

    pub fn describe_entry(&self, entry: &Entry) -> EarlierPayment {
        let id_range = self.account.network.get_id_range(entry.id.get_created_ms());
        let (start_ms, end_ms) = (entry.timestamp_ms).map_or(id_range.into_inner(), |it| (it, it));
        EarlierPayment {
            reference: entry.reference.clone(),
            id: entry.id,
            fingerprint: entry.fingerprint,
            settlement: entry.settlement,
            times: Timestamp(start_ms)..=Timestamp(end_ms),
            unfinished_file: self.summary.unfinished_rows.get(&entry.row_id).copied(),
        }
    }

    /// Returns the start of the next page, if any.
    pub fn visit_history_page(
        &mut self,
        scan: HistoryScan,
        visit: impl FnMut(EarlierPayment),
    ) -> Result<Option<HistoryScan>> {
        let (entries, next_page) = match scan {
            HistoryScan::ByTime(key) => self.read_page_by_time(key)?,
            HistoryScan::Unfinished(row_id) => {
                let (entries, next_row_id) = self.read_unfinished_page(row_id)?;
                (entries, next_row_id.map(HistoryScan::Unfinished))
            }
        };
        self.visit_unexpired_entries(&entries, visit);
        Ok(next_page)
    }

    /// Visits the rows from `first_row_id` on.
    pub fn visit_new_payments(
        &self,
        first_row_id: u64,
        mut visit: impl FnMut(EarlierPayment),
    ) -> Result<()> {
        let end_row_id = self.summary.next_row_id;
        for row_id in (first_row_id..end_row_id).step_by(ROWS_PER_PAGE as usize) {
            let row_ids = row_id..end_row_id.min(row_id + ROWS_PER_PAGE);
            let entries = Entry::read_rows(self.connection, self.account.sender, row_ids)?;
            self.visit_unexpired_entries(&entries, &mut visit);
        }
        Ok(())
    }

    /// Marks the rows of one page as finished if their id `is_listed`. Returns the first row id of the
    /// next page, if any.
    pub fn finish_file_rows(
        &mut self,
        first_row_id: u64,
        is_listed: impl Fn(&TransferId) -> bool,
    ) -> Result<Option<u64>> {
        let (mut entries, next_row_id) = self.read_unfinished_page(first_row_id)?;
        entries.retain(|entry| is_listed(&entry.id));
        for run in entries.chunk_by(|previous, next| previous.row_id + 1 == next.row_id) {
            let row_id = run[0].row_id;
            (self.summary.unfinished_rows).remove(row_id..row_id + run.len() as u64);
        }
        Ok(next_row_id)
    }

    /// Returns the creation times of the unfinished files.
    pub(super) fn list_unfinished_files(&self) -> BTreeSet<Timestamp> {
        let rows = self.summary.unfinished_rows.iter();
        rows.map(|(_, created)| *created).collect()
    }

    /// Returns whether a file with the creation time `created` was unfinished.
    pub(super) fn abandon_file(&mut self, created: Timestamp) -> bool {
        let was_unfinished = self.list_unfinished_files().contains(&created);
        let rows = std::mem::take(&mut self.summary.unfinished_rows).into_iter();
        self.summary.unfinished_rows = rows.filter(|(_, time)| *time != created).collect();
        was_unfinished
    }

    fn visit_unexpired_entries(&self, entries: &[Entry], visit: impl FnMut(EarlierPayment)) {
        let unexpired = entries.iter().filter(|entry| !self.is_expired(entry));
        unexpired.map(|it| self.describe_entry(it)).for_each(visit);
    }

    fn read_page_by_time(&mut self, mut key: Key) -> Result<(Vec<Entry>, Option<HistoryScan>)> {
        let mut entries = Vec::new();
        for _ in 0..ROWS_PER_PAGE {
            let Some(entry) = self.find_next_entry(&key, KeyPrefix::is_time_key)? else {
                return Ok((entries, Some(HistoryScan::Unfinished(0))));
            };
            key = KeyPrefix::from_id_time(entry.id.get_created_ms()).to_key(entry.row_id + 1);
            entries.push(entry);
        }
        Ok((entries, Some(HistoryScan::ByTime(key))))
    }

    /// Returns the entries, and the first row id of the next page, if any.
    fn read_unfinished_page(&self, first_row_id: u64) -> Result<(Vec<Entry>, Option<u64>)> {
        let mut ranges = (self.summary.unfinished_rows).overlapping(first_row_id..u64::MAX);
        let Some((range, _)) = ranges.next() else {
            return Ok((Vec::new(), None));
        };
        let start = range.start.max(first_row_id);
        let end = range.end.min(start + ROWS_PER_PAGE);
        Ok((self.read_entries(start..end)?, Some(end)))
    }
}
