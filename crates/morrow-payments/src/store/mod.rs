//! Stores an engine's commits as immutable pages. SQLite only makes a commit atomic, and lets several
//! processes and a backup share the file: a payment changes no page that an earlier commit has written.

mod attempt_records;
mod entries;
mod filter;
mod index;
mod page;
mod reader;
mod receipt_group;
mod receipts;
mod run;

use anyhow::Result;
pub use attempt_records::AttemptRecord;
use borsh::{BorshDeserialize, BorshSerialize};
use entries::EntryCodec;
use index::Index;
use morrow_types::encode;
use page::{ATTEMPT_PAGES, ROW_PAGES};
pub use reader::StoreReader;
use rusqlite::Connection;

use crate::engine::errors::create_damage_error;
use crate::engine::summary::Summary;
use crate::engine::{AttemptUpdate, Commit, RowBounds};

/// A read decodes a whole page.
const ROWS_PER_PAGE: usize = 64;
const MIN_DELETED_PAGE_COUNT: usize = 256;

/// Identifies the pages of one version.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// Random, and new in each commit.
    pub version: u64,
    index: Index,
    /// The maxima over all rows. Each page of rows starts with those up to its end.
    row_bounds: RowBounds,
    /// That of the summary.
    first_row_id: u64,
    /// The updates that give the recorded attempts, oldest first.
    attempt_page_ids: Vec<u64>,
}

pub fn create_tables(connection: &Connection, summary: &Summary) -> Result<()> {
    create_missing_tables(connection)?;
    connection.execute_batch("DELETE FROM account; INSERT INTO account VALUES (x'', 0, 0)")?;
    Manifest::default().write_root(connection, summary)
}

pub fn create_missing_tables(connection: &Connection) -> Result<()> {
    Ok(connection.execute_batch(include_str!("schema.sql"))?)
}

/// Replaces the contents of `account`.
pub fn write_root(connection: &Connection, bytes: &[u8]) -> Result<()> {
    let statement = "UPDATE OR FAIL account SET summary = ?, checksum = ?";
    (connection.prepare_cached(statement)?).execute((bytes, crc32fast::hash(bytes)))?;
    Ok(())
}

/// Returns the verified contents of `account`, in any format since 4.
pub fn read_root(connection: &Connection) -> Result<Vec<u8>> {
    let query = "SELECT summary, checksum, is_damaged FROM account";
    let (bytes, checksum, is_damaged): (Vec<u8>, u32, bool) =
        (connection.prepare_cached(query)?).query_one((), |row| row.try_into())?;
    if is_damaged || crc32fast::hash(&bytes) != checksum {
        let cause = "its summary has a wrong checksum, or records earlier damage";
        return Err(create_damage_error(cause.to_owned()));
    }
    Ok(bytes)
}

impl Manifest {
    /// `connection` must be in a transaction, which found the pages of this manifest.
    pub fn write_commit(&mut self, connection: &Connection, commit: &Commit) -> Result<()> {
        let (summary, additions) = (&commit.summary, &commit.additions);
        self.delete_forgotten_pages(connection, commit)?;
        for rows in additions.rows.chunks(ROWS_PER_PAGE) {
            rows.iter()
                .for_each(|row| self.row_bounds.raise_to_row(row));
            let (mut bytes, mut codec) =
                (encode(&self.row_bounds), EntryCodec::new(summary.sender));
            (rows.iter()).try_for_each(|row| codec.encode_entry(row, &mut bytes))?;
            ROW_PAGES.write_page(connection, rows[0].row_id, 0, bytes)?;
        }
        let items = Vec::from_iter(additions.keys.iter().copied());
        (self.index).add_items(connection, &items, summary.first_row_id)?;
        receipts::withdraw_receipts(connection, commit)?;
        receipts::write_receipts(connection, commit)?;
        if let Some(update) = &commit.attempts {
            self.write_attempts(connection, update, EntryCodec::new(summary.sender))?;
        }
        self.write_root(connection, summary)
    }

    /// It spares the rows of the previous version, which this process reads during the commit.
    fn delete_forgotten_pages(&mut self, connection: &Connection, commit: &Commit) -> Result<()> {
        let first_row_id = std::mem::replace(&mut self.first_row_id, commit.summary.first_row_id);
        if first_row_id <= 1 {
            return Ok(());
        }
        let max_count = MIN_DELETED_PAGE_COUNT + 4 * commit.additions.rows.len() / ROWS_PER_PAGE;
        connection.execute(
            "DELETE FROM row_pages WHERE id IN (SELECT id FROM row_pages WHERE id <= ? - ? ORDER BY id LIMIT ?)",
            (first_row_id, ROWS_PER_PAGE, max_count),
        )?;
        connection.execute(
            "DELETE FROM receipt_groups WHERE timestamp_ms < ?
             AND rowid IN (SELECT rowid FROM receipt_groups ORDER BY rowid LIMIT ?)",
            (commit.summary.forgotten_before_ms, max_count),
        )?;
        Ok(())
    }

    fn write_attempts(
        &mut self,
        connection: &Connection,
        update: &AttemptUpdate,
        mut codec: EntryCodec,
    ) -> Result<()> {
        if update.is_complete {
            self.attempt_page_ids.clear();
            connection.execute("DELETE FROM attempt_pages", ())?;
        }
        let (id, mut bytes) = (rand::random::<u64>() >> 1, Vec::new());
        for (tag, attempt) in &update.changes {
            (tag, attempt.is_some()).serialize(&mut bytes)?;
            (attempt.iter()).try_for_each(|it| codec.encode_entry(it, &mut bytes))?;
        }
        self.attempt_page_ids.push(id);
        ATTEMPT_PAGES.write_page(connection, id, 0, bytes)
    }

    /// The version comes last, so that a reader can compare it without decoding the rest.
    fn write_root(&self, connection: &Connection, summary: &Summary) -> Result<()> {
        write_root(connection, &encode(&(summary, self, self.version)))
    }
}
