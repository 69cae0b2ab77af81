//! The public group keys that a member has verified.
//!
//! The handovers that prove them are in the data directory, which can be lost. Without this copy, a
//! wiped validator or a joiner would trust the key of genesis again, whose shares are retired.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use morrow_types::{LogVerifier, TrustRow, TrustTable, read_text_file};

use crate::{KeyDirectory, create_public_file};

fn get_path(key_directory: &KeyDirectory, table: &TrustTable) -> PathBuf {
    let name = format!("group-keys-{}.json", table.get_network_id());
    key_directory.key_file.with_file_name(name)
}

fn read_table(key_directory: &KeyDirectory, trusted: &TrustTable) -> Result<Option<TrustTable>> {
    let path = get_path(key_directory, trusted);
    if matches!(path.try_exists(), Ok(false)) {
        return Ok(None);
    }
    let parse = || {
        let rows: Vec<TrustRow> = serde_json::from_str(&read_text_file(&path)?)?;
        anyhow::Ok(Some(trusted.with_later_rows(&rows)?))
    };
    parse().with_context(|| format!("invalid group keys in {}", path.display()))
}

/// Adds the stored keys to `verifier`. A damaged file is skipped, because peers can prove its keys again.
pub fn load_group_keys(key_directory: &KeyDirectory, verifier: &LogVerifier) -> Result<()> {
    let trusted = verifier.get_table();
    let stored =
        read_table(key_directory, &trusted).inspect_err(|error| tracing::warn!("{error:#}"));
    let Ok(Some(stored)) = stored else {
        return Ok(());
    };
    let (path, genesis_path) = (
        get_path(key_directory, &trusted),
        key_directory.genesis_file.display(),
    );
    (verifier.merge_table(&stored))
        .with_context(|| format!("{} conflicts with {genesis_path}", path.display()))?;
    ensure!(
        verifier.get_table().get_generation() == trusted.get_generation(),
        "the genesis file is outdated: {} has generation {}, which is later than that of {genesis_path}",
        path.display(),
        stored.get_generation()
    );
    Ok(())
}

/// Atomically replaces the stored keys with those of `table`, unless the file already has them.
pub fn save_group_keys(key_directory: &KeyDirectory, table: &TrustTable) -> Result<()> {
    if let Ok(Some(mut stored)) = read_table(key_directory, table)
        && !stored.merge(table)?
    {
        return Ok(());
    }
    if table.get_later_rows().is_empty() {
        return Ok(());
    }
    let path = get_path(key_directory, table);
    let staged = path.with_file_name(format!(".tmp{:x}", rand::random::<u64>()));
    create_public_file(
        &staged,
        serde_json::to_string_pretty(table.get_later_rows())? + "\n",
    )?;
    // A validator repeats a failed write, which must not leave a file each time.
    (fs::rename(&staged, &path).inspect_err(|_| _ = fs::remove_file(&staged)))
        .with_context(|| format!("cannot replace {}", path.display()))?;
    Ok(File::open(key_directory.get_path()?)?.sync_all()?)
}
