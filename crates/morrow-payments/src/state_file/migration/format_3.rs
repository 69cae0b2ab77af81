//! Reads format 3, the SQLite database of release 0.2.0.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use morrow_crypto::{Digest, PublicKey};
use rusqlite::Connection;

use super::{replace_file, restore_spelling, visit_entries};
use crate::account::Account;
use crate::state_file::damage::{Damaged, create_damage_error};
use crate::state_file::file::check_sender;
use crate::state_file::{Entry, Tables};

/// `old` is a connection to the file at `path`.
pub fn migrate_format_3(path: &Path, account: &Account, old: &Connection) -> Result<()> {
    let query = "SELECT sender, created_ms FROM account";
    let (sender, created_ms): (_, u64) = old.query_one(query, (), |row| row.try_into())?;
    check_sender(&PublicKey(sender), &account.sender)?;
    tracing::info!("verifying and converting {}", path.display());
    check_integrity(old)?;
    replace_file(path, account, |tables| {
        // A file from --adopt-state has no creation time.
        tables.summary.may_lack_random_ids = created_ms == 0;
        let (numbers, used_numbers) = copy_networks(old, tables)?;
        copy_payments(old, tables, &numbers)?;
        copy_receipts(old, tables, &numbers)?;
        visit_entries(tables, |tables, entry| restore_spelling(tables, &entry))?;
        let mut query = old.prepare("SELECT digest, id FROM interrupted_payments")?;
        let interrupted = query.query_map((), |row| <(_, _)>::try_from(row))?;
        tables.summary.interrupted_payments = interrupted.collect::<Result<_, _>>()?;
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
fn copy_networks(old: &Connection, tables: &mut Tables) -> Result<(BTreeMap<u32, u32>, Vec<u32>)> {
    let (mut numbers, mut used_numbers) = (BTreeMap::new(), Vec::new());
    let mut query = old.prepare(
        "SELECT number, id, read_ms NOT NULL OR paid_count > 0
         FROM networks ORDER BY number",
    )?;
    for row in query.query_map((), |row| row.try_into())? {
        let (old_number, id, is_used) = row?;
        let number = tables.add_network(Digest(id))?;
        numbers.insert(old_number, number);
        used_numbers.extend(bool::then_some(is_used, number));
    }
    Ok((numbers, used_numbers))
}

fn copy_payments(
    old: &Connection,
    tables: &mut Tables,
    numbers: &BTreeMap<u32, u32>,
) -> Result<()> {
    let mut query = old.prepare(
        "SELECT tag, reference, network, id, digest, fingerprint, needs_proof,
         height, sequence FROM payments ORDER BY rowid",
    )?;
    let mut rows = query.query(())?;
    while let Some(row) = rows.next()? {
        let mut entry =
            Entry::decode_common_columns(row, tables.account.sender).context(Damaged)?;
        entry.network_number = *numbers.get(&entry.network_number).context(Damaged)?;
        // Only an entry from format 1 or 2 has no fingerprint.
        tables.summary.may_lack_random_ids |= entry.fingerprint.is_none();
        tables.insert_entry(entry)?;
    }
    Ok(())
}

fn copy_receipts(old: &Connection, tables: &Tables, numbers: &BTreeMap<u32, u32>) -> Result<()> {
    let mut query = old.prepare("SELECT network, sequence, receipt FROM receipts")?;
    let mut insert =
        (tables.connection).prepare("INSERT OR FAIL INTO receipts VALUES (?, ?, ?, NULL)")?;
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
