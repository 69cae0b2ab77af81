//! Converts the state files of earlier releases. Each network's cursor starts again at height 1, so
//! the log supplies whatever the old file lacked.

mod format_3;
mod json_lines;

use std::path::Path;

use anyhow::Result;
pub use format_3::migrate_format_3;
pub use json_lines::{copy_pending_files, migrate_json_lines};

use super::Tables;
use super::file::{build_database, sync_parent_directory};
use super::index::Index;
use super::summary::Summary;
use crate::account::Account;

/// Atomically replaces the file at `path` with the entries that `copy` adds. After an error it is
/// unchanged. `copy` returns the numbers of the networks that the old file has used, the latest last.
fn replace_file(
    path: &Path,
    account: &Account,
    copy: impl FnOnce(&mut Tables) -> Result<Vec<u32>>,
) -> Result<()> {
    let database = build_database(path, &Summary::new(account.sender), |connection| {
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
