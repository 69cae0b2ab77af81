//! What a start does to the sender index before any block is stored.

use std::io::ErrorKind;

use super::entry::read_run_entries;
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
/// The indexer does that later for a run that cannot be read now.
pub(crate) fn truncate_runs(store: &Store) -> Result<()> {
    let (directory, catalog) = (&store.directory, store.get_catalog());
    let known_height = catalog.height.max(catalog.first_height - 1);
    drop(catalog);
    let names = directory.list_files()?;
    let runs = names.iter().filter_map(|name| {
        let postponed = Run::from_unconfirmed_name(name).filter(|it| it.confirmed_height.is_some());
        postponed.or(Run::from_name(name))
    });
    for run in runs.filter(|run| run.confirmed_height.unwrap_or(run.last_height) > known_height) {
        let is_postponed = run.first_height <= known_height
            && (run.load(directory).is_err()
                || ignore_damage(run.write_lower_part(directory, known_height))?.is_none());
        let postponed = Run {
            confirmed_height: Some(known_height),
            ..run
        };
        let name = match is_postponed {
            true => postponed.get_name(),
            false => run.get_unconfirmed_name(),
        };
        if let Some(mut file) = directory.open_file(&run.get_name())? {
            directory.rename_file(&mut file, &name)?;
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
        let held = store.get_catalog().held.clone();
        let mut unindexed = store.list_unindexed(held)?;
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
