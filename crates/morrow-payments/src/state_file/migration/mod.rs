//! Converts the state files of earlier releases. Up to format 3, each network's cursor starts again at
//! height 1, so the log supplies whatever the old file lacked.

mod format_3;
mod format_5;
mod json_lines;

use std::ffi::OsString;
use std::fs;
use std::path::Path;

use anyhow::Result;
pub use format_3::migrate_format_3;
pub use format_5::migrate_in_place;
pub use json_lines::{copy_pending_files, migrate_json_lines};

use super::file::{RANDOM_SUFFIX_LENGTH, build_database, sync_parent_directory};
use super::index::Index;
use super::summary::Summary;
use super::{Entry, Tables};
use crate::account::Account;

/// Atomically replaces the file at `path` with the entries that `copy` adds. After an error it is
/// unchanged. `copy` returns the numbers of the networks that the old file has used, the latest last.
pub(super) fn replace_file(
    path: &Path,
    account: &Account,
    copy: impl FnOnce(&mut Tables) -> Result<Vec<u32>>,
) -> Result<()> {
    let (prefix, summary) = (format_temporary_prefix(path), Summary::new(account.sender));
    let database = build_database(path, &prefix, &summary, |connection| {
        let mut index = Index::without_cache_limit();
        let mut tables = Tables::open(connection, account, &mut index)?;
        let opened_number = tables.network_number;
        let used_numbers = copy(&mut tables)?;
        // Earlier releases moved a file to another network without the user's confirmation.
        let other_number = used_numbers.iter().rfind(|it| **it != opened_number);
        tables.summary.current_network = other_number.or(used_numbers.last()).copied();
        tables.write_changes()
    })?;
    database.persist(path).map_err(|cause| cause.error)?;
    tracing::info!("migrated {} to the current format", path.display());
    sync_parent_directory(path)
}

/// Names the state file, so that its lock covers each file with this prefix.
fn format_temporary_prefix(path: &Path) -> OsString {
    let name = path.file_name().unwrap_or_default();
    OsString::from_iter([".".as_ref(), name, ".conversion-".as_ref()])
}

/// Removes the databases and journals that a killed [`replace_file`] has left. No payment has used
/// them, because the rename comes first. The caller must hold the lock of `path` exclusively.
pub fn remove_temporary_files(path: &Path) -> std::io::Result<()> {
    let prefix = format_temporary_prefix(path);
    for entry in fs::read_dir(path.with_file_name(""))? {
        let name = entry?.file_name();
        if let Some(suffix) = name
            .as_encoded_bytes()
            .strip_prefix(prefix.as_encoded_bytes())
            && let suffix = suffix.strip_suffix(b"-journal").unwrap_or(suffix)
            && suffix.len() == RANDOM_SUFFIX_LENGTH
            && suffix.iter().all(u8::is_ascii_alphanumeric)
        {
            fs::remove_file(path.with_file_name(name))?;
        }
    }
    Ok(())
}

/// Passes each entry to `visit`, which may replace it.
fn visit_entries(
    tables: &mut Tables,
    visit: impl Fn(&mut Tables, Entry) -> Result<()>,
) -> Result<()> {
    let mut query = tables
        .connection
        .prepare("SELECT row_id FROM payments ORDER BY row_id")?;
    let row_ids: Vec<u64> = query
        .query_map((), |row| row.get(0))?
        .collect::<Result<_, _>>()?;
    row_ids.into_iter().try_for_each(|row_id| {
        let entry = tables.read_entry(row_id)?;
        visit(tables, entry)
    })
}

/// Release 0.2.0 ignored the spelling in a later release's signature. The block may be pruned by
/// now, so this reads the signature from the stored receipt.
fn restore_spelling(tables: &mut Tables, entry: &Entry) -> Result<()> {
    if !entry.is_exact
        && entry.transfer.is_none()
        && let Some(settlement) = entry.settlement
        && let Some(stored) = tables.get_receipt(settlement)?
        && stored
            .receipt
            .transfer
            .to_ref()
            .verify(&tables.account.network)
            .is_ok()
    {
        tables.settle_transfer(&stored.receipt, false)?;
    }
    Ok(())
}
