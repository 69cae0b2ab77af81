//! Reads format 3, the SQLite database of release 0.2.0.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_crypto::{Digest, PublicKey};
use morrow_types::{Height, TransferId};
use rusqlite::{Connection, Row};

use super::{ROWS_PER_WRITE, replace_file, restore_spelling, write_changes};
use crate::account::Account;
use crate::engine::errors::{Damaged, check_sender, create_damage_error};
use crate::engine::{Engine, Entry};
use crate::store::StoreReader;
use crate::{Reference, Settlement};

/// `old` is a connection to the file at `path`.
pub fn migrate_format_3(path: &Path, account: &Arc<Account>, old: &Connection) -> Result<()> {
    let query = "SELECT sender, created_ms FROM account";
    let (sender, created_ms): (_, u64) = old.query_one(query, (), |row| row.try_into())?;
    check_sender(&PublicKey(sender), &account.sender)?;
    tracing::info!("verifying and converting {}", path.display());
    check_integrity(old)?;
    replace_file(path, account, |engine, reader| {
        // A file from --adopt-state has no creation time.
        engine.summary.may_lack_random_ids = created_ms == 0;
        let (numbers, used_numbers) = copy_networks(old, engine)?;
        copy_receipts(old, &reader.lock_connection(), &numbers)?;
        copy_payments(old, engine, reader, &numbers)?;
        let mut query = old.prepare("SELECT digest, id FROM interrupted_payments")?;
        let interrupted = query.query_map((), |row| <(_, _)>::try_from(row))?;
        engine.summary.interrupted_payments = interrupted.collect::<Result<_, _>>()?;
        Ok(used_numbers)
    })
}

fn check_integrity(old: &Connection) -> Result<()> {
    let report: String = old.query_one("PRAGMA integrity_check(1)", (), |row| row.get(0))?;
    if report != "ok" {
        return Err(create_damage_error(report));
    }
    let query = "SELECT 1 FROM networks
        WHERE paid_count != (SELECT count(height) FROM payments WHERE network = number)";
    if old.prepare(query)?.exists(())? {
        let cause = "paid_count differs from the number of paid references";
        return Err(create_damage_error(cause.to_owned()));
    }
    Ok(())
}

/// Returns the new number of each old one, and the new numbers of the networks that were used.
fn copy_networks(old: &Connection, engine: &mut Engine) -> Result<(BTreeMap<u32, u32>, Vec<u32>)> {
    let (mut numbers, mut used_numbers) = (BTreeMap::new(), Vec::new());
    let mut query = old.prepare(
        "SELECT number, id, read_ms NOT NULL OR paid_count > 0
         FROM networks ORDER BY number",
    )?;
    for row in query.query_map((), |row| row.try_into())? {
        let (old_number, id, is_used) = row?;
        let number = engine.add_network(Digest(id));
        numbers.insert(old_number, number);
        used_numbers.extend(bool::then_some(is_used, number));
    }
    Ok((numbers, used_numbers))
}

fn copy_payments(
    old: &Connection,
    engine: &mut Engine,
    reader: &StoreReader,
    numbers: &BTreeMap<u32, u32>,
) -> Result<()> {
    let mut query = old.prepare(
        "SELECT tag, reference, network, id, digest, fingerprint, needs_proof,
         height, sequence FROM payments ORDER BY rowid",
    )?;
    let sender = engine.account.sender;
    let entries = query.query_and_then((), |row| {
        decode_common_columns(row, sender).context(Damaged)
    })?;
    for (index, entry) in entries.enumerate() {
        let mut entry = entry?;
        entry.network_number = *numbers.get(&entry.network_number).context(Damaged)?;
        // Only an entry from format 1 or 2 has no fingerprint.
        engine.summary.may_lack_random_ids |= entry.fingerprint.is_none();
        engine.insert_entry(entry.clone());
        restore_spelling(engine, &entry)?;
        if (index + 1) % ROWS_PER_WRITE == 0 {
            write_changes(engine, reader)?;
        }
    }
    Ok(())
}

/// Decodes the nine columns that formats 3 to 5 share.
pub fn decode_common_columns(row: &Row, sender: PublicKey) -> Result<Entry> {
    let id = TransferId::from_bytes(row.get(3)?)?;
    let position = Option::zip(row.get(7)?, row.get(8)?);
    Ok(Entry {
        tag: row.get(0)?,
        reference: row.get::<_, Option<_>>(1)?.map(Reference),
        fingerprint: row.get(5)?,
        needs_proof: row.get(6)?,
        settlement: position.map(|(height, sequence)| Settlement {
            sender,
            id,
            height: Height(height),
            sequence,
        }),
        ..Entry::new(row.get(2)?, id, row.get(4)?)
    })
}

fn copy_receipts(old: &Connection, new: &Connection, numbers: &BTreeMap<u32, u32>) -> Result<()> {
    let mut query = old.prepare("SELECT network, sequence, receipt FROM receipts")?;
    let mut insert = new.prepare("INSERT OR FAIL INTO receipts VALUES (?, ?, ?, NULL)")?;
    for row in query.query_map((), |row| row.try_into())? {
        let (old_number, sequence, receipt): (u32, u64, Vec<u8>) = row?;
        insert.execute((
            numbers.get(&old_number).context(Damaged)?,
            sequence,
            receipt,
        ))?;
    }
    Ok(())
}
