//! What a start does to the sender index before any block is stored.

use std::ops::RangeInclusive;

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

/// The runs for which a full volume has no space until their blocks are deleted.
#[derive(Default)]
pub(crate) struct PendingRuns(Vec<(RangeInclusive<u64>, Vec<Entry>)>);

impl PendingRuns {
    /// Indexes the lowest blocks below `end_height`, and returns the height below which all are indexed.
    /// `store` may be read-only, and `directory` is its writable directory.
    pub fn index_blocks(
        &mut self,
        store: &Store,
        directory: &Directory,
        end_height: u64,
    ) -> Result<u64> {
        let mut run_count = 0;
        loop {
            let mut unindexed = store.list_unindexed()?;
            self.0
                .iter()
                .for_each(|(heights, _)| unindexed.remove(heights.clone()));
            unindexed.remove(end_height..=u64::MAX);
            let Some(heights) = unindexed.first().filter(|_| run_count < MAX_START_RUNS) else {
                return Ok(unindexed
                    .first()
                    .map_or(end_height, |heights| *heights.start()));
            };
            if let Some((heights, entries)) =
                ignore_damage(read_run_entries(store, heights.clone()))?.flatten()
                && Run::create(directory, heights.clone(), entries.iter().copied().map(Ok)).is_err()
            {
                self.0.push((heights, entries));
            }
            run_count += 1;
        }
    }

    pub fn write_runs(self, directory: &Directory) -> Result<()> {
        (self.0.into_iter()).try_for_each(|(heights, entries)| {
            Run::create(directory, heights, entries.into_iter().map(Ok)).map(drop)
        })
    }
}
