//! Verified access to the entries, inside one transaction.

use std::ops::Range;

use anyhow::{Result, ensure};
use morrow_crypto::Digest;
use morrow_types::{Height, Receipt};
use rusqlite::Connection;

use super::damage::{LostBlocks, create_damage_error};
use super::entry::{Entry, KeyPrefix};
use super::index::{Index, Key};
use super::read_ahead::ReadAhead;
use super::summary::{Anchors, HAS_LOST_BLOCKS, NetworkState, Summary};
use crate::account::Account;
use crate::id::Tag;

pub struct Tables<'a> {
    pub(super) connection: &'a Connection,
    pub account: &'a Account,
    pub summary: Summary,
    /// The number of the account's network.
    pub network_number: u32,
    index: &'a mut Index,
    /// What this transaction adds to `paid_count`, by network number.
    paid_count_changes: Vec<i64>,
    read_ahead: ReadAhead,
}

impl<'a> Tables<'a> {
    pub(super) fn open(
        connection: &'a Connection,
        account: &'a Account,
        index: &'a mut Index,
    ) -> Result<Self> {
        let summary = Summary::read_row(connection)?;
        super::file::check_sender(&summary.sender, &account.sender)?;
        index.set_root(summary.index_root);
        let mut tables = Self {
            connection,
            account,
            paid_count_changes: vec![0; summary.networks.len()],
            summary,
            network_number: 0,
            index,
            read_ahead: ReadAhead::default(),
        };
        tables.network_number = tables.add_network(account.network.id)?;
        tables.check_lost_blocks()?;
        tables.check_generation()?;
        Ok(tables)
    }

    pub(super) fn check_lost_blocks(&self) -> Result<()> {
        ensure!(
            !self
                .get_network(self.network_number)
                .has_flag(HAS_LOST_BLOCKS),
            LostBlocks
        );
        Ok(())
    }

    /// Must precede the commit.
    pub(super) fn write_changes(mut self) -> Result<()> {
        let statement = "UPDATE OR FAIL networks SET paid_count = paid_count + ? WHERE number = ?";
        for (change, number) in self.paid_count_changes.iter().zip(0..) {
            if *change != 0 {
                self.connection
                    .prepare_cached(statement)?
                    .execute((change, number))?;
            }
        }
        self.summary.index_root = self.index.write_changes(self.connection)?;
        self.summary.write_row(self.connection)
    }

    /// Returns the network's number, and adds the network if it is new.
    pub(super) fn add_network(&mut self, id: Digest) -> Result<u32> {
        let networks = &mut self.summary.networks;
        let number = networks.iter().take_while(|it| it.id != id).count();
        if number == networks.len() {
            networks.push(NetworkState {
                id,
                next_height: Height(1),
                timestamp_ms: 0,
                flags: 0,
                blocks_since_timestamp: 0,
                unknown_id: None,
                anchors: Anchors::default(),
                trust: Default::default(),
            });
            self.paid_count_changes.push(0);
            let statement = "INSERT INTO networks (number, id) VALUES (?, ?)";
            self.connection.execute(statement, (number, id.0))?;
        }
        Ok(number as u32)
    }

    pub fn get_network(&self, number: u32) -> &NetworkState {
        &self.summary.networks[number as usize]
    }

    /// Returns the state of the account's network.
    pub fn get_cursor(&mut self) -> &mut NetworkState {
        &mut self.summary.networks[self.network_number as usize]
    }

    pub fn get_paid_count(&self) -> Result<u64> {
        let query = "SELECT paid_count + ? FROM networks WHERE number = ?";
        let change = self.paid_count_changes[self.network_number as usize];
        Ok((self.connection).query_one(query, (change, self.network_number), |row| row.get(0))?)
    }

    /// Returns the entry of `tag`. An expired attempt is removed instead.
    pub fn get_entry(&mut self, tag: &Tag) -> Result<Option<Entry>> {
        let predicted = self
            .read_ahead
            .take_entry(self.connection, self.account.sender, tag)?;
        let mut entry = predicted.filter(|entry| self.matches_summary(entry));
        if entry.is_none() {
            if let Some((key, row_id)) = self.index.find_next(self.connection, tag)?
                && key == *tag
            {
                entry = Some(self.read_indexed_entry(key, row_id)?);
            }
            self.read_ahead = entry
                .as_ref()
                .map(ReadAhead::from_entry)
                .unwrap_or_default();
        }
        if let Some(expired) = entry.take_if(|entry| self.is_expired(entry)) {
            self.remove_entry(&expired)?;
        }
        Ok(entry)
    }

    /// Returns the first entry that is indexed under `prefix` and satisfies `is_match`.
    pub fn find_entry(
        &mut self,
        prefix: KeyPrefix,
        is_match: impl Fn(&Entry) -> bool,
    ) -> Result<Option<Entry>> {
        let mut entries = self.iter_entries(prefix);
        entries
            .find(|entry| entry.as_ref().map_or(true, &is_match))
            .transpose()
    }

    /// Iterates over the entries that are indexed under `prefix`. The caller must stop at an error.
    pub fn iter_entries(&mut self, prefix: KeyPrefix) -> impl Iterator<Item = Result<Entry>> {
        let mut next_row_id = 0;
        std::iter::from_fn(move || {
            let key = prefix.to_key(next_row_id);
            let entry = self
                .find_next_entry(&key, |next| prefix.starts_key(next))
                .transpose()?;
            Some(entry.inspect(|entry| next_row_id = entry.row_id + 1))
        })
    }

    /// Returns the entry of the first key at or after `key`, if that one `is_in_range`.
    pub(super) fn find_next_entry(
        &mut self,
        key: &Key,
        is_in_range: impl Fn(&Key) -> bool,
    ) -> Result<Option<Entry>> {
        match self.index.find_next(self.connection, key)? {
            Some((key, row_id)) if is_in_range(&key) => {
                self.read_indexed_entry(key, row_id).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Runs `job`, which may add attempts. If it returns `None`, they are removed again. No other job
    /// has seen them, so they were never sent.
    pub fn run_cancellable<T>(
        &mut self,
        job: impl FnOnce(&mut Self) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let first_row_id = self.summary.next_row_id;
        let value = job(self)?;
        if value.is_none() {
            for row_id in first_row_id..self.summary.next_row_id {
                if self.summary.attempt_rows.contains(&row_id) {
                    self.remove_entry(&self.read_entry(row_id)?)?;
                }
            }
        }
        Ok(value)
    }

    /// Returns the unpaid entries of the account's network.
    pub fn list_attempts(&self) -> Result<Vec<Entry>> {
        let row_ids = self.summary.attempt_rows.iter().cloned().flatten();
        let mut entries =
            (row_ids.map(|row_id| self.read_entry(row_id))).collect::<Result<Vec<_>>>()?;
        entries.retain(|entry| entry.network_number == self.network_number);
        Ok(entries)
    }

    /// Returns whether `entry` is an attempt that no block has ordered or can still order.
    pub fn is_expired(&self, entry: &Entry) -> bool {
        let range = self.account.network.get_id_range(entry.id.get_created_ms());
        entry.settlement.is_none()
            && !entry.needs_proof
            && entry.network_number == self.network_number
            && *range.end() < self.get_network(self.network_number).timestamp_ms
    }

    /// Adds `entry` as a new row, and returns its row id. No other entry may have its tag.
    pub fn insert_entry(&mut self, mut entry: Entry) -> Result<u64> {
        entry.row_id = self.summary.next_row_id;
        self.summary.next_row_id += 1;
        entry.insert_row(self.connection)?;
        for key in entry.iter_keys() {
            self.index
                .set_row(self.connection, &key, Some(entry.row_id))?;
        }
        match entry.settlement {
            Some(_) => self.paid_count_changes[entry.network_number as usize] += 1,
            None => (self.summary.attempt_rows).insert(entry.row_id..entry.row_id + 1),
        }
        Ok(entry.row_id)
    }

    pub fn remove_entry(&mut self, entry: &Entry) -> Result<()> {
        // A predicted row may be another copy's, and must not take the key of this copy's row with it.
        if self.index.find_next(self.connection, &entry.tag)? != Some((entry.tag, entry.row_id)) {
            return Err(create_damage_error(format!(
                "row {} is not in the index",
                entry.row_id
            )));
        }
        self.read_ahead.discard_row(entry.row_id);
        let statement = "DELETE FROM payments WHERE row_id = ?";
        self.connection
            .prepare_cached(statement)?
            .execute([entry.row_id])?;
        for key in entry.iter_keys() {
            self.index.set_row(self.connection, &key, None)?;
        }
        match entry.settlement {
            Some(_) => self.paid_count_changes[entry.network_number as usize] -= 1,
            None => (self.summary.attempt_rows).remove(entry.row_id..entry.row_id + 1),
        }
        (self.summary.unfinished_rows).remove(entry.row_id..entry.row_id + 1);
        Ok(())
    }

    pub fn replace_entry(&mut self, mut entry: Entry, edit: impl FnOnce(&mut Entry)) -> Result<()> {
        let unfinished_file = self.summary.unfinished_rows.get(&entry.row_id).copied();
        self.remove_entry(&entry)?;
        edit(&mut entry);
        let row_id = self.insert_entry(entry)?;
        (self.summary.unfinished_rows)
            .extend(unfinished_file.map(|created| (row_id..row_id + 1, created)));
        Ok(())
    }

    /// Records that the attempt `entry` was ordered as it is.
    pub(super) fn settle_attempt(&mut self, mut entry: Entry, receipt: &Receipt) -> Result<()> {
        self.read_ahead.discard_row(entry.row_id);
        entry.settlement = Some(receipt.into());
        entry.timestamp_ms = Some(receipt.certified.header.timestamp_ms);
        (self.summary.attempt_rows).remove(entry.row_id..entry.row_id + 1);
        self.paid_count_changes[entry.network_number as usize] += 1;
        entry.write_settlement(self.connection)
    }

    /// Two copies of a file give the same row id to different references.
    fn read_indexed_entry(&self, key: Key, row_id: u64) -> Result<Entry> {
        let entry = self.read_entry(row_id)?;
        if key != entry.tag && !entry.iter_keys().any(|it| it == key) {
            return Err(create_damage_error(format!(
                "row {row_id} does not have its index key"
            )));
        }
        Ok(entry)
    }

    pub(super) fn read_entry(&self, row_id: u64) -> Result<Entry> {
        Ok(self.read_entries(row_id..row_id + 1)?.remove(0))
    }

    /// Fails unless each of `row_ids` has an intact row.
    pub(super) fn read_entries(&self, row_ids: Range<u64>) -> Result<Vec<Entry>> {
        let entries = Entry::read_rows(self.connection, self.account.sender, row_ids.clone())?;
        for (index, row_id) in row_ids.enumerate() {
            if !(entries.get(index))
                .is_some_and(|it| it.row_id == row_id && self.matches_summary(it))
            {
                return Err(create_damage_error(format!(
                    "row {row_id} is missing, is stale or has a wrong checksum"
                )));
            }
        }
        Ok(entries)
    }

    /// An intact row can still come from another version of the file than the summary.
    fn matches_summary(&self, entry: &Entry) -> bool {
        entry.row_id < self.summary.next_row_id
            && (entry.network_number as usize) < self.summary.networks.len()
            && entry.settlement.is_none() == self.summary.attempt_rows.contains(&entry.row_id)
    }
}
