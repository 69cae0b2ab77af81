//! Typed access to the tables of `schema.sql`, inside one transaction.
//!
//! The statements that run for each payment use `OR FAIL` or `OR IGNORE`. The default makes SQLite
//! copy each page that a statement changes, although any error rolls back the whole transaction.

use std::cell::Cell;

use anyhow::Result;
use morrow_crypto::Digest;
use morrow_types::{Height, Receipt, TransferId, TransferRef, encode};
use rusqlite::{Connection, Params, Row};

use super::Account;
use crate::id::{Tag, get_tag};
use crate::payment::truncate_digest;
use crate::{Payment, Reference};

/// Expands to the query for whole entries that satisfy `condition`.
macro_rules! select_entries {
    ($condition:literal) => {
        concat!(
            "SELECT tag, reference, network, id, digest, fingerprint, needs_proof, height, sequence,
             rowid FROM payments WHERE ",
            $condition
        )
    };
}

/// Where a verified receipt or block places a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settlement {
    /// The id that was ordered.
    pub id: TransferId,
    /// The block that holds the transfer.
    pub height: Height,
    /// The transfer's number in the log.
    pub sequence: u64,
}

/// A row of `payments`.
pub struct Entry {
    /// Set in an entry that was read from the table.
    pub row_id: Option<i64>,
    pub reference: Option<Reference>,
    pub network_number: i64,
    pub id: TransferId,
    pub digest: [u8; 16],
    pub fingerprint: Option<i64>,
    pub needs_proof: bool,
    pub settlement: Option<Settlement>,
}

/// A verified transfer of the account.
pub struct OrderedTransfer {
    /// The row that held its attempt. It may be stale, and only spares a search of the index.
    pub row_id: Option<i64>,
    pub settlement: Settlement,
    digest: [u8; 16],
    fingerprint: i64,
}

/// How much of a network's log the record reflects.
#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    /// The record has every reference that a block with an earlier timestamp paid.
    pub read_ms: u64,
    /// The first block at or after `read_ms`, if it is known.
    pub next_height: Option<Height>,
}

pub struct Tables<'a> {
    connection: &'a Connection,
    pub account: &'a Account,
    /// The row of `networks` for the account's network.
    pub network_number: i64,
    /// The row after the latest one that was found. A rerun of a file asks for its rows in the
    /// order of their insertion, and a search of the index misses the processor's cache.
    next_row_id: Cell<Option<i64>>,
}

impl OrderedTransfer {
    pub fn new(transfer: TransferRef, height: Height, sequence: u64) -> Self {
        let (id, payment) = (transfer.get_id(), Payment::from(transfer));
        Self {
            settlement: Settlement {
                id,
                height,
                sequence,
            },
            row_id: None,
            digest: payment.compute_digest(&id),
            fingerprint: payment.compute_fingerprint(),
        }
    }
}

impl From<&Receipt> for OrderedTransfer {
    fn from(receipt: &Receipt) -> Self {
        let height = receipt.certified.header.height;
        Self::new(receipt.transfer.to_ref(), height, receipt.get_sequence())
    }
}

impl<'a> Tables<'a> {
    pub(super) fn new(connection: &'a Connection, account: &'a Account) -> Result<Self> {
        let mut tables = Self {
            connection,
            account,
            network_number: 0,
            next_row_id: Cell::default(),
        };
        tables.network_number = tables.add_network(&account.network.id)?;
        Ok(tables)
    }

    /// Returns the network's number, and adds its row if there is none.
    pub fn add_network(&self, id: &Digest) -> Result<i64> {
        self.execute("INSERT OR IGNORE INTO networks (id) VALUES (?)", [id.0])?;
        let query = "SELECT number FROM networks WHERE id = ?";
        Ok(self
            .connection
            .prepare_cached(query)?
            .query_one([id.0], |row| row.get(0))?)
    }

    pub fn get_network_id(&self, number: i64) -> Result<Digest> {
        let query = "SELECT id FROM networks WHERE number = ?";
        Ok(Digest(self.connection.query_one(
            query,
            [number],
            |row| row.get(0),
        )?))
    }

    pub fn get_created_ms(&self) -> Result<u64> {
        Ok(self
            .connection
            .query_one("SELECT created_ms FROM account", (), |row| row.get(0))?)
    }

    pub fn get_paid_count(&self) -> Result<u64> {
        let query = "SELECT paid_count FROM networks WHERE number = ?";
        Ok(self
            .connection
            .query_one(query, [self.network_number], |row| row.get(0))?)
    }

    /// Returns `None` before the first use of the network.
    pub fn get_cursor(&self) -> Result<Option<Cursor>> {
        let query =
            "SELECT read_ms, next_height FROM networks WHERE number = ? AND read_ms NOT NULL";
        let mut cursors = self.query(query, [self.network_number], |row| {
            let (read_ms, next_height): (u64, Option<u64>) = row.try_into()?;
            Ok(Cursor {
                read_ms,
                next_height: next_height.map(Height),
            })
        })?;
        Ok(cursors.pop())
    }

    /// Returns the cursor's `read_ms`, or 0 if there is no cursor.
    pub fn get_read_ms(&self) -> Result<u64> {
        Ok(self.get_cursor()?.map_or(0, |cursor| cursor.read_ms))
    }

    /// Does nothing if the stored cursor is further ahead.
    pub fn advance_cursor(&self, cursor: Cursor) -> Result<()> {
        self.execute(
            "UPDATE networks SET read_ms = ?1, next_height = ?2
             WHERE number = ?3 AND (read_ms IS NULL OR read_ms < ?1)",
            (
                cursor.read_ms,
                cursor.next_height.map(|height| height.0),
                self.network_number,
            ),
        )?;
        Ok(())
    }

    /// Returns whether an unpaid entry can never be ordered, given that no block before `read_ms`
    /// holds a derived id of its reference. A migrated id loses `needs_proof` only once it expired.
    pub fn is_expired(&self, entry: &Entry, read_ms: u64) -> bool {
        let range = self.account.network.get_id_range(entry.id.get_created_ms());
        !entry.needs_proof
            && (*range.end() < read_ms || !self.account.schedule.is_derived(&entry.id))
    }

    pub fn get_entry(&self, tag: &Tag) -> Result<Option<Entry>> {
        let mut entries = Vec::new();
        if let Some(row_id) = self.next_row_id.get() {
            entries = self.query(
                select_entries!("rowid = ? AND tag = ?"),
                (row_id, tag),
                read_entry,
            )?;
        }
        if entries.is_empty() {
            entries = self.query(select_entries!("tag = ?"), [tag], read_entry)?;
        }
        let entry = entries.pop().map(|(_, entry)| entry);
        self.next_row_id
            .set(entry.as_ref().and_then(|entry| Some(entry.row_id? + 1)));
        Ok(entry)
    }

    /// Returns the tag of `reference` and its entry, which may have another spelling or network.
    pub fn find_entry(&self, reference: &Reference) -> Result<(Tag, Option<Entry>)> {
        let tag = self.account.tag_key.derive_tag(&reference.normalize());
        let entry = self.get_entry(&tag)?;
        if entry
            .as_ref()
            .is_some_and(|entry| !self.is_exact_match(entry, reference))
        {
            let tag = self.derive_exact_tag(reference)?;
            if let Some(entry) = self.get_entry(&tag)? {
                return Ok((tag, Some(entry)));
            }
        }
        Ok((tag, entry))
    }

    /// Returns whether `entry` has this network and no other spelling than `reference`.
    pub fn is_exact_match(&self, entry: &Entry, reference: &Reference) -> bool {
        entry.network_number == self.network_number
            && (entry.reference.as_ref()).is_none_or(|spelling| spelling == reference)
    }

    pub fn derive_exact_tag(&self, reference: &Reference) -> Result<Tag> {
        let network_id = self.get_network_id(self.network_number)?;
        Ok(self
            .account
            .tag_key
            .derive_exact_tag(&network_id, reference))
    }

    /// Returns the references with `similarity_key` whose fingerprint is equal or unknown.
    pub fn find_similar(&self, similarity_key: &str, fingerprint: i64) -> Result<Vec<Reference>> {
        self.query(
            "SELECT reference FROM payments
             WHERE similarity_key = ?1 AND coalesce(fingerprint, ?2) = ?2",
            (similarity_key, fingerprint),
            |row| Ok(Reference(row.get(0)?)),
        )
    }

    /// Returns the unpaid entries of the account's network. It reads the whole table.
    pub fn list_attempts(&self) -> Result<Vec<(Tag, Entry)>> {
        let query = select_entries!("height IS NULL AND network = ?");
        self.query(query, [self.network_number], read_entry)
    }

    /// Adds or replaces an entry, and returns its row id. It does not change `paid_count`.
    pub fn put_entry(
        &self,
        tag: &Tag,
        entry: &Entry,
        similarity_key: Option<String>,
    ) -> Result<i64> {
        let values = (
            tag,
            entry.reference.as_ref().map(Reference::as_str),
            similarity_key.as_deref(),
            entry.network_number,
            entry.id.as_bytes(),
            entry.digest,
            entry.fingerprint,
            entry.needs_proof,
            entry.settlement.map(|settlement| settlement.height.0),
            entry.settlement.map(|settlement| settlement.sequence),
        );
        let insert = "INSERT OR IGNORE INTO payments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
        let replace = "REPLACE INTO payments VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
        if self.execute(insert, values)? == 0 {
            self.execute(replace, values)?;
        }
        Ok(self.connection.last_insert_rowid())
    }

    /// Returns whether `tag` had an unpaid entry.
    pub fn remove_attempt(&self, tag: &Tag) -> Result<bool> {
        Ok(self.execute(
            "DELETE FROM payments WHERE tag = ? AND height IS NULL",
            [tag],
        )? > 0)
    }

    pub fn require_proof(&self, tag: &Tag) -> Result<()> {
        self.execute("UPDATE payments SET needs_proof = 1 WHERE tag = ?", [tag])?;
        Ok(())
    }

    /// Records that `id` is proven never to be ordered.
    pub fn mark_expired(&self, id: &TransferId) -> Result<()> {
        self.execute(
            "UPDATE payments SET needs_proof = 0 WHERE needs_proof AND id = ? AND network = ?",
            (id.as_bytes(), self.network_number),
        )?;
        Ok(())
    }

    /// Marks the references of `transfers` as paid, and returns how many were not yet. A transfer
    /// whose id is neither derived nor recorded has no reference, and is ignored.
    pub fn settle_transfers(&self, transfers: &[OrderedTransfer]) -> Result<usize> {
        let mut settled_count = 0;
        for transfer in transfers {
            settled_count += self.settle_transfer(transfer)?;
        }
        self.execute(
            "UPDATE networks SET paid_count = paid_count + ?1 WHERE number = ?2 AND ?1 > 0",
            (settled_count, self.network_number),
        )?;
        Ok(settled_count)
    }

    fn settle_transfer(&self, transfer: &OrderedTransfer) -> Result<usize> {
        let Settlement {
            id,
            height,
            sequence,
        } = transfer.settlement;
        let values = (
            get_tag(&id),
            self.network_number,
            id.as_bytes(),
            transfer.digest,
            transfer.fingerprint,
            height.0,
            sequence,
        );
        if let Some(row_id) = transfer.row_id {
            let settle_row = "UPDATE OR FAIL payments SET height = ?, sequence = ?
                WHERE rowid = ? AND digest = ? AND network = ? AND height IS NULL AND NOT needs_proof";
            let values = (
                height.0,
                sequence,
                row_id,
                transfer.digest,
                self.network_number,
            );
            if self.execute(settle_row, values)? > 0 {
                return Ok(1);
            }
        }
        let is_derived = self.account.schedule.is_derived(&id);
        let settle_attempt = "UPDATE OR FAIL payments
            SET (network, id, digest, fingerprint, needs_proof, height, sequence)
                = (?2, ?3, ?4, ?5, 0, ?6, ?7)
            WHERE tag = ?1 AND height IS NULL";
        let settle_migrated_attempt = "UPDATE OR FAIL payments
            SET (digest, fingerprint, needs_proof, height, sequence) = (?4, ?5, 0, ?6, ?7)
            WHERE needs_proof AND id = ?3 AND network = ?2";
        let add_unnamed_payment =
            "INSERT OR IGNORE INTO payments VALUES (?1, NULL, NULL, ?2, ?3, ?4, ?5, 0, ?6, ?7)";
        for (applies, statement) in [
            (is_derived, settle_attempt),
            (true, settle_migrated_attempt),
            (is_derived, add_unnamed_payment),
        ] {
            if applies && self.execute(statement, values)? > 0 {
                return Ok(1);
            }
        }
        Ok(0)
    }

    pub fn put_receipt(&self, receipt: &Receipt) -> Result<()> {
        self.execute(
            "INSERT OR IGNORE INTO receipts VALUES (?, ?, ?)",
            (self.network_number, receipt.get_sequence(), encode(receipt)),
        )?;
        Ok(())
    }

    pub fn get_receipt(&self, sequence: u64) -> Result<Option<Receipt>> {
        let mut receipts = self.query(
            "SELECT receipt FROM receipts WHERE network = ? AND sequence = ?",
            (self.network_number, sequence),
            |row| Ok(borsh::from_slice(row.get_ref(0)?.as_blob()?)?),
        )?;
        Ok(receipts.pop())
    }

    pub fn has_interrupted_payments(&self) -> Result<bool> {
        Ok(self
            .connection
            .prepare_cached("SELECT 1 FROM interrupted_payments")?
            .exists(())?)
    }

    /// Returns the id of a migrated `.pending` file with the contents of `payment`.
    pub fn get_interrupted_id(&self, payment: &Payment) -> Result<Option<TransferId>> {
        let mut ids = self.query(
            "SELECT id FROM interrupted_payments WHERE digest = ?",
            [self.hash_interrupted_payment(payment)],
            |row| Ok(TransferId::from_bytes(row.get(0)?)?),
        )?;
        Ok(ids.pop())
    }

    pub fn remove_interrupted_payment(&self, payment: &Payment) -> Result<()> {
        let digest = self.hash_interrupted_payment(payment);
        self.execute(
            "DELETE FROM interrupted_payments WHERE digest = ?",
            [digest],
        )?;
        Ok(())
    }

    fn hash_interrupted_payment(&self, payment: &Payment) -> [u8; 12] {
        truncate_digest(payment.hash_contents(&self.account.network.id.0))
    }

    fn execute(&self, statement: &str, parameters: impl Params) -> Result<usize> {
        Ok(self
            .connection
            .prepare_cached(statement)?
            .execute(parameters)?)
    }

    fn query<T>(
        &self,
        query: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        let mut statement = self.connection.prepare_cached(query)?;
        statement.query_and_then(parameters, read_row)?.collect()
    }
}

fn read_entry(row: &Row) -> Result<(Tag, Entry)> {
    let id = TransferId::from_bytes(row.get(3)?)?;
    let position = Option::zip(row.get(7)?, row.get(8)?);
    let entry = Entry {
        row_id: row.get(9)?,
        reference: row.get::<_, Option<_>>(1)?.map(Reference),
        network_number: row.get(2)?,
        id,
        digest: row.get(4)?,
        fingerprint: row.get(5)?,
        needs_proof: row.get(6)?,
        settlement: position.map(|(height, sequence)| Settlement {
            id,
            height: Height(height),
            sequence,
        }),
    };
    Ok((row.get(0)?, entry))
}
