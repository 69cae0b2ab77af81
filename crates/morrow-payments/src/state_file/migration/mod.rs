//! Converts the state files of earlier releases. Up to format 3, each network's cursor starts again at
//! height 1, so the log supplies whatever the old file lacked.

mod format_3;
mod format_5;
mod format_6;
mod json_lines;

use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
pub use format_3::migrate_format_3;
pub use format_5::migrate_in_place;
pub use format_6::migrate_format_6;
pub use json_lines::{copy_pending_files, migrate_json_lines};

use super::file::{RANDOM_SUFFIX_LENGTH, build_database, sync_parent_directory};
use super::session::load_engine;
use crate::account::Account;
use crate::engine::summary::Summary;
use crate::engine::{Engine, Entry};
use crate::store::StoreReader;

/// Limits the memory of a conversion.
const ROWS_PER_WRITE: usize = 1 << 18;

/// Atomically replaces the file at `path` with the entries that `copy` adds. After an error it is
/// unchanged. `copy` returns the numbers of the networks that the old file has used, the latest last.
pub(super) fn replace_file(
    path: &Path,
    account: &Arc<Account>,
    copy: impl FnOnce(&mut Engine, &StoreReader) -> Result<Vec<u32>>,
) -> Result<()> {
    let (prefix, summary) = (format_temporary_prefix(path), Summary::new(account.sender));
    let database = build_database(path, &prefix, &summary, |reader| {
        let mut engine = load_engine(account.clone(), reader)?;
        let opened_number = engine.network_number;
        let used_numbers = copy(&mut engine, reader)?;
        // Earlier releases moved a file to another network without the user's confirmation.
        let other_number = used_numbers.iter().rfind(|it| **it != opened_number);
        engine.summary.current_network = other_number.or(used_numbers.last()).copied();
        engine.mark_attempts_as_unfinished_file()?;
        write_changes(&mut engine, reader)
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

/// Writes within the open transaction of `reader`, which is the store of `engine`.
fn write_changes(engine: &mut Engine, reader: &StoreReader) -> Result<()> {
    let (commit, mut manifest) = (engine.start_commit(), reader.create_next_manifest());
    manifest.write_commit(&reader.lock_connection(), &commit)?;
    reader.set_version(&commit.summary, manifest);
    engine.finish_commit(&commit);
    Ok(())
}

/// Release 0.2.0 ignored the spelling in a later release's signature. The block may be pruned by
/// now, so this reads the signature from the stored receipt.
fn restore_spelling(engine: &mut Engine, entry: &Entry) -> Result<()> {
    if !entry.is_exact
        && entry.transfer.is_none()
        && let Some(settlement) = entry.settlement
        && let Some(stored) = engine.get_receipt(settlement)?
        && stored
            .receipt
            .transfer
            .to_ref()
            .verify(&engine.account.network)
            .is_ok()
    {
        engine.settle_transfer(&stored.receipt, false)?;
    }
    Ok(())
}
