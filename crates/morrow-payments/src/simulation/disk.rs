//! A state file and its attempt logs in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use morrow_types::Receipt;
use parking_lot::Mutex;

use crate::Settlement;
use crate::engine::summary::Summary;
use crate::engine::{
    AttemptUpdate, Commit, Entry, IndexKey, LoggedAttempts, LostRow, RowBounds, Store,
    StoredReceipt,
};
use crate::id::Tag;

#[derive(Clone)]
pub struct Version {
    pub number: u64,
    pub summary: Summary,
    pub rows: Vec<Entry>,
    attempts: BTreeMap<Tag, Option<Entry>>,
    receipts: Vec<Receipt>,
    lost_rows: Vec<LostRow>,
}

impl Version {
    pub fn new(summary: Summary) -> Self {
        Self {
            number: 0,
            summary,
            rows: Vec::new(),
            attempts: BTreeMap::new(),
            receipts: Vec::new(),
            lost_rows: Vec::new(),
        }
    }

    pub fn get_attempts(&self) -> AttemptUpdate {
        AttemptUpdate {
            is_complete: true,
            changes: self.attempts.clone().into_iter().collect(),
        }
    }

    pub fn apply_commit(&mut self, commit: &Commit) {
        let additions = &commit.additions;
        (self.number, self.summary) = (self.number + 1, commit.summary.clone());
        (self.rows).extend(additions.rows.iter().map(|row| Entry {
            is_deferred: false,
            ..row.clone()
        }));
        if let Some(height) = additions.withdrawn_height {
            self.receipts
                .retain(|it| it.certified.header.height < height);
        }
        self.receipts.extend(additions.receipts.values().cloned());
        self.lost_rows.extend_from_slice(&additions.lost_rows);
        if let Some(update) = &commit.attempts {
            self.attempts.retain(|_, _| !update.is_complete);
            self.attempts.extend(update.changes.clone());
        }
    }
}

impl Store for Arc<Mutex<Version>> {
    fn find_rows(&mut self, key: IndexKey, row_ids: &mut Vec<u64>) -> Result<()> {
        let has_key = |row: &&Entry| row.iter_keys().any(|it| it == key);
        row_ids.extend(self.lock().rows.iter().filter(has_key).map(|it| it.row_id));
        Ok(())
    }

    fn read_row(&mut self, row_id: u64) -> Result<Entry> {
        Ok(self.lock().rows[row_id as usize - 1].clone())
    }

    fn find_first_row(&mut self, bounds: RowBounds) -> Result<u64> {
        let mut maxima = RowBounds::default();
        let is_below = |row: &&Entry| {
            maxima.raise_to_row(row);
            !maxima.reaches(bounds)
        };
        Ok(1 + self.lock().rows.iter().take_while(is_below).count() as u64)
    }

    fn read_receipt(&mut self, _: u32, settlement: Settlement) -> Result<Option<StoredReceipt>> {
        let receipt = (self.lock().receipts.iter())
            .find(|it| Settlement::from(*it) == settlement)
            .cloned();
        Ok(receipt.map(|receipt| StoredReceipt {
            receipt,
            has_valid_checksum: true,
        }))
    }

    fn list_lost_rows(&mut self, _: u32, tag: Option<&Tag>) -> Result<Vec<LostRow>> {
        let mut rows = self.lock().lost_rows.clone();
        rows.retain(|row| tag.is_none_or(|it| *it == row.tag));
        Ok(rows)
    }
}

/// The segments of a service's attempt log, by number.
pub struct AttemptLog(BTreeMap<u64, Vec<Entry>>);

impl AttemptLog {
    pub fn new() -> Self {
        Self([(0, Vec::new())].into())
    }

    pub fn append_attempt(&mut self, attempt: Entry) {
        self.0.last_entry().unwrap().into_mut().push(attempt);
    }

    /// Returns the number of the new segment.
    pub fn end_segment(&mut self) -> u64 {
        let number = self.0.last_key_value().unwrap().0 + 1;
        self.0.insert(number, Vec::new());
        number
    }

    pub fn delete_segments(&mut self, first_segment: u64) {
        self.0 = self.0.split_off(&first_segment);
    }

    pub fn read_attempts(&self, first_segment: u64) -> LoggedAttempts {
        let segments = self.0.range(first_segment..);
        LoggedAttempts {
            attempts: segments.flat_map(|(_, it)| it.clone()).collect(),
            is_complete: self.0.contains_key(&first_segment),
        }
    }
}
