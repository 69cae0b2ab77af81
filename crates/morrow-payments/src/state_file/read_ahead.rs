//! Predicts the next row that a transaction will ask for.
//!
//! A file's rows and a block's transfers mostly come in the order of their insertion. Reading on
//! from the previous row then saves a search of the index, and many rows share one query.

use std::collections::VecDeque;

use anyhow::Result;
use morrow_crypto::PublicKey;
use rusqlite::Connection;

use super::Entry;
use crate::id::Tag;

const MAX_ROW_COUNT: u64 = 256;

#[derive(Default)]
pub struct ReadAhead {
    next_row_id: u64,
    /// The rows that the next query reads. Each correct prediction adds one, so that random
    /// lookups waste at most one row each.
    row_count: u64,
    /// Ascending by row id.
    entries: VecDeque<Entry>,
}

impl ReadAhead {
    /// Predicts the rows that follow `entry`.
    pub fn from_entry(entry: &Entry) -> Self {
        Self {
            next_row_id: entry.row_id + 1,
            row_count: 1,
            entries: VecDeque::new(),
        }
    }

    /// Returns the predicted entry if it has `tag`. Only its checksum is verified.
    pub fn take_entry(
        &mut self,
        connection: &Connection,
        sender: PublicKey,
        tag: &Tag,
    ) -> Result<Option<Entry>> {
        if self.entries.is_empty() && self.row_count > 0 {
            let row_ids = self.next_row_id..self.next_row_id + self.row_count;
            self.entries = Entry::read_rows(connection, sender, row_ids)?.into();
        }
        let entry = self.entries.pop_front_if(|entry| entry.tag == *tag);
        if let Some(entry) = &entry {
            self.next_row_id = entry.row_id + 1;
            self.row_count = MAX_ROW_COUNT.min(self.row_count + 1);
        }
        Ok(entry)
    }

    /// Must be called when the row `row_id` changes or is deleted.
    pub fn discard_row(&mut self, row_id: u64) {
        if row_id >= self.next_row_id {
            *self = Self::default();
        }
    }
}
