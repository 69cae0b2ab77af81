//! The timestamps of pruned blocks, with which a client checks that the log is the one that it read.
//!
//! An index file has them until its deletion, and one sparse file from then on. A validator that
//! never stored a block fetches its timestamp with the sender index.

use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use morrow_types::Height;

use crate::BlockReader;
use crate::directory::Directory;
use crate::error::{Result, ignore_damage};
use crate::frame::{CHECKSUM_BYTES, add_checksum, strip_checksum};
use crate::index::{HEIGHTS_PER_INDEX_FILE, IndexEntry, get_index_name};
use crate::store::Store;

const TIMESTAMPS_NAME: &str = "timestamps.bin";
const TIMESTAMP_BYTES: usize = 6;
const ENTRY_BYTES: usize = TIMESTAMP_BYTES + CHECKSUM_BYTES;

static CREATION: Mutex<()> = Mutex::new(());

/// Durably copies the timestamps of the index file `number`, if it exists.
pub(crate) fn copy_timestamps(store: &Store, number: u64) -> Result<()> {
    let Some(index) = store.directory.open_file(&get_index_name(number))? else {
        return Ok(());
    };
    let entries = IndexEntry::read_file(&index, number)?.into_iter();
    let timestamps = entries.map(|(height, entry)| (height, entry.timestamp_ms));
    write_timestamps(
        &store.directory,
        timestamps.filter(|(height, it)| !store.precedes_generation(*height, *it)),
    )
}

/// Durably erases the copied timestamps above `height`.
pub(crate) fn truncate_timestamps(directory: &Directory, height: u64) -> Result<()> {
    let offset = height.saturating_add(1).saturating_mul(ENTRY_BYTES as u64);
    (directory.open_file(TIMESTAMPS_NAME)?).map_or(Ok(()), |it| it.erase_range(offset..u64::MAX))
}

impl Store {
    /// Returns whether `timestamp_ms` is that of an abandoned block. Release 0.5.0 did not erase those.
    fn precedes_generation(&self, height: u64, timestamp_ms: u64) -> bool {
        (self.verifier.iter()).any(|it| timestamp_ms < it.get_min_timestamp_ms(Height(height)))
    }
}

/// `timestamps` are pairs of a height and its timestamp, ascending. Those with 0 are ignored.
fn write_timestamps(
    directory: &Directory,
    timestamps: impl Iterator<Item = (u64, u64)>,
) -> Result<()> {
    let timestamps = Vec::from_iter(timestamps.filter(|(_, timestamp_ms)| *timestamp_ms > 0));
    let file = {
        // Retention and a download both write, and a second creation would truncate the file.
        let _guard = CREATION.lock().unwrap_or_else(PoisonError::into_inner);
        match directory.open_file(TIMESTAMPS_NAME)? {
            Some(file) => file,
            None => directory.create_file(TIMESTAMPS_NAME)?,
        }
    };
    for run in timestamps.chunk_by(|left, right| left.0 + 1 == right.0) {
        let bytes = Vec::from_iter(run.iter().flat_map(|(height, timestamp_ms)| {
            add_checksum(
                *height,
                timestamp_ms.to_le_bytes()[..TIMESTAMP_BYTES].to_vec(),
            )
        }));
        file.write_at(run[0].0 * ENTRY_BYTES as u64, &bytes)?;
    }
    file.sync()?;
    directory.sync()
}

/// Returns 0 for each of `heights` that the file lacks.
fn read_copied_timestamps(directory: &Directory, heights: Range<u64>) -> Result<Vec<u64>> {
    let mut bytes = vec![0; heights.clone().count() * ENTRY_BYTES];
    if let Some(file) = directory.open_file(TIMESTAMPS_NAME)? {
        let offset = heights.start.saturating_mul(ENTRY_BYTES as u64);
        let length = (file.get_length()?.saturating_sub(offset)).min(bytes.len() as u64);
        if length > 0 {
            ignore_damage(file.read_at(offset, &mut bytes[..length as usize]))?;
        }
    }
    let decode = |(height, entry)| {
        let bytes = strip_checksum(height, entry).unwrap_or_default().iter();
        bytes.rfold(0, |value, byte| value << 8 | u64::from(*byte))
    };
    Ok(heights.zip(bytes.chunks(ENTRY_BYTES)).map(decode).collect())
}

impl BlockReader {
    /// Returns the timestamp of the block at `height`, which may be pruned, if it is known.
    pub fn read_timestamp_ms(&self, Height(height): Height) -> Result<Option<u64>> {
        let mut timestamps_ms = self.read_timestamps_ms(height..height.saturating_add(1))?;
        Ok(timestamps_ms.pop().filter(|it| *it > 0))
    }

    /// Returns 0 for each of `heights` whose timestamp is unknown.
    pub fn read_timestamps_ms(&self, heights: Range<u64>) -> Result<Vec<u64>> {
        let mut timestamps_ms = read_copied_timestamps(&self.store.directory, heights.clone())?;
        for (height, timestamp_ms) in heights.clone().zip(&mut timestamps_ms) {
            if self.store.precedes_generation(height, *timestamp_ms) {
                *timestamp_ms = 0;
            }
        }
        let mut start = heights.start;
        while start < heights.end {
            let last_of_file =
                (start - start % HEIGHTS_PER_INDEX_FILE).saturating_add(HEIGHTS_PER_INDEX_FILE - 1);
            let run = start..=last_of_file.min(heights.end - 1);
            start = run.end() + 1;
            let entries = self.store.peek_entries(run.clone())?;
            let catalog = self.store.get_catalog();
            for (height, entry) in run.zip(entries) {
                if let Some(entry) = entry
                    && (height < catalog.first_height || catalog.held.contains(&height))
                    && !self.store.precedes_generation(height, entry.timestamp_ms)
                {
                    timestamps_ms[(height - heights.start) as usize] = entry.timestamp_ms;
                }
            }
        }
        Ok(timestamps_ms)
    }

    /// Durably stores the timestamps that peers have confirmed for the absent blocks from
    /// `first_height` on. An unknown one is 0.
    pub fn write_timestamps(&self, first_height: u64, timestamps_ms: &[u64]) -> Result<()> {
        let timestamps = (first_height..).zip(timestamps_ms.iter().copied());
        write_timestamps(&self.store.directory, timestamps)
    }
}
