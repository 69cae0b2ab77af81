//! The timestamps of pruned blocks, with which a client checks that the log is the one that it read.
//!
//! An index file has them until its deletion, and one sparse file from then on.

use morrow_types::Height;

use crate::BlockReader;
use crate::directory::Directory;
use crate::error::{Result, ignore_damage};
use crate::frame::{CHECKSUM_BYTES, add_checksum, strip_checksum};
use crate::index::{IndexEntry, get_index_name};

const TIMESTAMPS_NAME: &str = "timestamps.bin";
const TIMESTAMP_BYTES: usize = 6;
const ENTRY_BYTES: usize = TIMESTAMP_BYTES + CHECKSUM_BYTES;

/// Durably copies the timestamps of the index file `number`, if it exists.
pub(crate) fn copy_timestamps(directory: &Directory, number: u64) -> Result<()> {
    let Some(index) = directory.open_file(&get_index_name(number))? else {
        return Ok(());
    };
    let entries = IndexEntry::read_file(&index, number)?;
    let file = match directory.open_file(TIMESTAMPS_NAME)? {
        Some(file) => file,
        None => directory.create_file(TIMESTAMPS_NAME)?,
    };
    for run in entries.chunk_by(|left, right| left.0 + 1 == right.0) {
        let bytes = Vec::from_iter(run.iter().flat_map(|(height, entry)| {
            add_checksum(
                *height,
                entry.timestamp_ms.to_le_bytes()[..TIMESTAMP_BYTES].to_vec(),
            )
        }));
        file.write_at(run[0].0 * ENTRY_BYTES as u64, &bytes)?;
    }
    file.sync()?;
    directory.sync()
}

impl BlockReader {
    /// Returns the timestamp of the block at `height` if it is or was stored, as far as that is known.
    pub fn read_timestamp_ms(&self, Height(height): Height) -> Result<Option<u64>> {
        let (store, catalog) = (&self.store, self.store.get_catalog());
        if height >= catalog.first_height && !catalog.held.contains(&height) {
            return Ok(None);
        }
        drop(catalog);
        if let Some(entry) = store.peek_entries(height..=height)?.pop().flatten() {
            return Ok(Some(entry.timestamp_ms));
        }
        let Some(file) = store.directory.open_file(TIMESTAMPS_NAME)? else {
            return Ok(None);
        };
        let mut entry = [0; ENTRY_BYTES];
        let bytes = ignore_damage(file.read_at(height * ENTRY_BYTES as u64, &mut entry))?
            .and_then(|()| strip_checksum(height, &entry));
        Ok(bytes.map(|it| (it.iter().rev()).fold(0, |value, byte| value << 8 | u64::from(*byte))))
    }
}
