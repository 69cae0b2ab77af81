//! Finds, appends and removes the rows of payments. Of several rows with one tag, the last counts.

use anyhow::Result;

use super::errors::create_damage_error;
use super::{Engine, Entry, IndexKey, RowBounds};
use crate::id::Tag;

impl Engine {
    pub(super) fn find_payment(&mut self, tag: &Tag) -> Result<Option<Entry>> {
        let rows = self.list_rows(IndexKey::from_tag(tag))?.into_iter();
        let row = rows.filter(|it| it.tag == *tag).max_by_key(|it| it.row_id);
        Ok(row.filter(|it| !self.summary.removed_rows.contains(&it.row_id)))
    }

    /// Returns the last row of each payment of `tag`, ascending. A reference window permits several.
    pub(super) fn list_payments(&mut self, tag: &Tag) -> Result<Vec<Entry>> {
        if !self.summary.has_reused_tags {
            return Ok(Vec::from_iter(self.find_payment(tag)?));
        }
        let mut payments = Vec::<Entry>::new();
        for row in self.list_rows(IndexKey::from_tag(tag))? {
            if row.tag == *tag {
                payments.retain(|it| it.id != row.id);
                payments.extend((!self.summary.removed_rows.contains(&row.row_id)).then_some(row));
            }
        }
        Ok(payments)
    }

    /// Makes the last remaining payment of `tag` count again, after a later one was removed.
    pub(super) fn restore_earlier_payment(&mut self, tag: &Tag) -> Result<()> {
        if self.summary.has_reused_tags
            && self.find_payment(tag)?.is_none()
            && let Some(row) = self.list_payments(tag)?.pop()
        {
            self.remove_row(row.row_id);
            self.append_row(row);
        }
        Ok(())
    }

    /// Removes the row, and appends it again if it is the one that counts for its tag.
    pub(super) fn move_row_to_end(&mut self, row_id: u64) -> Result<()> {
        if let Some(row) = self.read_row(row_id)?
            && (self.find_payment(&row.tag)?).is_some_and(|it| it.row_id == row_id)
        {
            self.append_row(row);
        }
        self.remove_row(row_id);
        Ok(())
    }

    /// Returns the payments and attempts of formats 1 and 2 that have `key`.
    pub fn list_random_id_entries(&mut self, key: impl FnOnce() -> IndexKey) -> Result<Vec<Entry>> {
        if !self.summary.has_random_ids {
            return Ok(Vec::new());
        }
        let key = key();
        let mut entries = self.list_rows(key)?;
        entries.retain(|it| it.has_random_id() && !self.summary.removed_rows.contains(&it.row_id));
        entries.extend(self.attempts.iter_with_random_id(key).cloned());
        Ok(entries)
    }

    /// Returns `None` for a removed row.
    pub fn read_row(&mut self, row_id: u64) -> Result<Option<Entry>> {
        let is_kept =
            row_id >= self.summary.first_row_id && !self.summary.removed_rows.contains(&row_id);
        is_kept.then(|| self.read_any_row(row_id)).transpose()
    }

    /// Returns a row id below which no row reaches both `bounds`.
    pub(super) fn find_first_row(&mut self, bounds: RowBounds) -> Result<u64> {
        Ok(self
            .store
            .find_first_row(bounds)?
            .max(self.summary.first_row_id))
    }

    pub(super) fn append_row(&mut self, mut row: Entry) {
        row.row_id = self.summary.next_row_id;
        self.summary.next_row_id += 1;
        if let Some(created) = row.unfinished_file {
            (self.summary.unfinished_rows).insert(row.row_id..row.row_id + 1, created);
        }
        (self.additions.keys).extend(row.iter_keys().map(|key| (key, row.row_id)));
        self.additions.rows.push(row);
    }

    pub(super) fn remove_row(&mut self, row_id: u64) {
        self.summary.removed_rows.insert(row_id..row_id + 1);
        self.summary.unfinished_rows.remove(row_id..row_id + 1);
    }

    /// Returns the rows that have `key`, ascending. They include removed ones.
    fn list_rows(&mut self, key: IndexKey) -> Result<Vec<Entry>> {
        let mut row_ids = Vec::new();
        self.store.find_rows(key, &mut row_ids)?;
        for additions in self.iter_additions() {
            let items = additions
                .keys
                .range((key, 0)..)
                .take_while(|it| it.0 == key);
            row_ids.extend(items.map(|(_, row_id)| row_id));
        }
        row_ids.retain(|row_id| *row_id >= self.summary.first_row_id);
        row_ids.sort_unstable();
        let read_row = |row_id| match self.read_any_row(row_id)? {
            row if row.iter_keys().any(|it| it == key) => Ok(row),
            // Two copies of a file give the same row id to different references.
            _ => Err(create_damage_error(format!(
                "row {row_id} does not have its index key"
            ))),
        };
        row_ids.into_iter().map(read_row).collect()
    }

    fn read_any_row(&mut self, row_id: u64) -> Result<Entry> {
        let added = self
            .iter_additions()
            .find_map(|it| it.get_row(row_id))
            .cloned();
        let mut row = added.map_or_else(|| self.store.read_row(row_id), Ok)?;
        if row.network_number as usize >= self.summary.networks.len() {
            return Err(create_damage_error(format!(
                "row {row_id} has an unknown network"
            )));
        }
        row.unfinished_file = self.summary.unfinished_rows.get(&row_id).copied();
        Ok(row)
    }
}
