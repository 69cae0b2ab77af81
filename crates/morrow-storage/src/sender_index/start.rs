//! What a start does to the sender index before any block is stored.

use super::entry::{Entry, read_run_entries};
use super::run::Run;
use crate::directory::Directory;
use crate::error::{Result, ignore_damage};
use crate::store::Store;

/// With the default options, these runs take up to 120 MB and cover over 1 GB of blocks.
const MAX_START_RUNS: usize = 32;

/// Replaces each run that reaches above the stored blocks with its part below. If the whole network
/// has lost the higher blocks, others will take their heights, and the run would hide their transfers.
pub(crate) fn truncate_runs(store: &Store) -> Result<()> {
    let (directory, catalog) = (&store.directory, store.get_catalog());
    let known_height = catalog.height.max(catalog.first_height - 1);
    drop(catalog);
    let truncate_entry = |entry: Entry| match entry.get_group() {
        _ if entry.get_height() <= known_height => Some(entry),
        Some(_) => None,
        // A tombstone also stands for the earlier transfers of its sender.
        None => Some(Entry::from_prefix(entry.get_sender_prefix(), known_height).to_tombstone()),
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

/// Indexes the lowest blocks up to about `end_height`, so that retention can free a full volume.
/// `store` may be read-only, and `directory` is its writable directory.
pub(crate) fn index_expired_blocks(
    store: &Store,
    directory: &Directory,
    end_height: u64,
) -> Result<()> {
    let min_free_bytes = directory.get_space()?.free_bytes / 2;
    for _ in 0..MAX_START_RUNS {
        let first_height = store.find_first_unindexed()?.unwrap_or(end_height);
        if first_height >= end_height || directory.get_space()?.free_bytes <= min_free_bytes {
            break;
        }
        let result = read_run_entries(store, first_height..end_height);
        if let Some((heights, entries)) = ignore_damage(result)?.flatten() {
            Run::create(directory, heights, entries.into_iter().map(Ok))?;
        }
    }
    Ok(())
}
