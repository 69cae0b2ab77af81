//! What a start does to the sender index before any block is stored.

use std::io::ErrorKind;

use super::entry::{Entry, read_run_entries};
use super::run::Run;
use crate::StorageError;
use crate::directory::Directory;
use crate::error::{Result, ignore_damage};
use crate::store::Store;

/// With the default options, these runs take up to 120 MB and cover over 1 GB of blocks.
const MAX_START_RUNS: usize = 32;
/// Left for the files that the rest of the start creates.
const SPARE_INODE_COUNT: u64 = 6;

/// Replaces each run that reaches above the stored blocks with its part below. If the whole network
/// has lost the higher blocks, others will take their heights, and the run would hide their transfers.
pub(crate) fn truncate_runs(store: &Store) -> Result<()> {
    let (directory, catalog) = (&store.directory, store.get_catalog());
    let known_height = catalog.height.max(catalog.first_height - 1);
    drop(catalog);
    let truncate_entry = |entry: Entry| match entry.get_group() {
        _ if entry.get_height() <= known_height => Some(entry),
        Some(_) => None,
        // A sender summary also stands for the earlier transfers of its sender.
        None => {
            Some(Entry::from_prefix(entry.get_sender_prefix(), known_height).to_sender_summary())
        }
    };
    let names = directory.list_files()?;
    let runs = names.iter().filter_map(|name| Run::from_name(name));
    for run in runs.filter(|run| run.last_height > known_height) {
        if run.first_height <= known_height && run.load(directory).is_ok() {
            let result = run.iter_entries(directory, None).and_then(|entries| {
                let entries = entries.filter_map(|entry| entry.map(truncate_entry).transpose());
                Run::create(directory, run.first_height..=known_height, entries)
            });
            ignore_damage(result)?;
        }
        if let Some(mut file) = directory.open_file(&run.get_name())? {
            directory.rename_file(&mut file, &run.get_unconfirmed_name())?;
            directory.sync()?;
        }
    }
    Ok(())
}

/// Indexes the lowest blocks below `end_height` as far as the volume has room, and returns the height
/// below which the index is durable. `store` may be read-only, and `directory` is its writable directory.
pub(crate) fn index_lowest_blocks(
    store: &Store,
    directory: &Directory,
    end_height: u64,
) -> Result<u64> {
    let find_unindexed = || -> Result<_> {
        let mut unindexed = store.list_unindexed()?;
        unindexed.remove(end_height..=u64::MAX);
        Ok(unindexed.first().cloned())
    };
    for _ in 0..MAX_START_RUNS {
        if directory.count_free_inodes()? <= SPARE_INODE_COUNT {
            break;
        }
        let Some(heights) = find_unindexed()? else {
            break;
        };
        let Some((heights, entries)) = ignore_damage(read_run_entries(store, heights))?.flatten()
        else {
            break;
        };
        match Run::create(directory, heights, entries.into_iter().map(Ok)) {
            Err(StorageError::Io { cause, .. })
                if [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&cause.kind()) =>
            {
                break;
            }
            result => result?,
        };
    }
    Ok(find_unindexed()?.map_or(end_height, |heights| *heights.start()))
}
