//! The map from a height to its block: fixed-size entries in sparse files.
//!
//! Entries are written before each manifest. The newer ones are rebuilt from the segments.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::{TransferKey, encode};

use crate::directory::{Directory, File};
use crate::error::Result;
use crate::frame::{Location, add_checksum, strip_checksum};
use crate::layout::BlockHead;

pub(crate) const HEIGHTS_PER_INDEX_FILE: u64 = 1 << 16;
const ENTRY_BYTES: usize = 32;

pub(crate) fn get_index_name(number: u64) -> String {
    format!("index-{number:010}.bin")
}

pub(crate) fn parse_index_name(name: &str) -> Option<u64> {
    name.strip_prefix("index-")?
        .strip_suffix(".bin")?
        .parse()
        .ok()
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexEntry {
    pub head: Location,
    pub timestamp_ms: u64,
    /// The block holds no id created before this second.
    first_second: u32,
    /// The block holds no id created after this second.
    last_second: u32,
}

impl IndexEntry {
    pub fn new(location: Location, head: &BlockHead) -> Self {
        let first_page = head.pages.first();
        Self {
            head: location,
            timestamp_ms: head.certified.header.timestamp_ms,
            first_second: first_page.map_or(u32::MAX, |page| page.first_key.second),
            last_second: head.last_second,
        }
    }

    /// Returns whether this is the entry of `head` at `height`. An index file names no network or
    /// validator, so only this comparison shows that an entry belongs to the segments.
    pub fn describes(&self, height: u64, head: &BlockHead) -> bool {
        head.certified.header.height.0 == height && *self == Self::new(self.head, head)
    }

    pub fn may_hold(&self, key: &TransferKey) -> bool {
        (self.first_second..=self.last_second).contains(&key.second)
    }

    pub fn read(file: &File, height: u64) -> Result<Self> {
        let entry = Self::read_run(file, height..=height)?.pop().flatten();
        entry.ok_or_else(|| file.to_damage_error(get_entry_offset(height)))
    }

    /// Returns the valid entries of `file`, which is the index file `number`, with their heights.
    pub fn read_file(file: &File, number: u64) -> Result<Vec<(u64, Self)>> {
        let count = (file.get_length()? / ENTRY_BYTES as u64).clamp(1, HEIGHTS_PER_INDEX_FILE);
        let first_height = number * HEIGHTS_PER_INDEX_FILE;
        let entries = Self::read_run(file, first_height..=first_height + count - 1)?;
        let pairs = (first_height..).zip(entries);
        Ok(pairs
            .filter_map(|(height, entry)| Some((height, entry?)))
            .collect())
    }

    /// Reads the entries at `heights`, which are in one file. An invalid one is `None`.
    pub fn read_run(file: &File, heights: RangeInclusive<u64>) -> Result<Vec<Option<Self>>> {
        let mut entries = vec![[0; ENTRY_BYTES]; heights.clone().count()];
        file.read_at(
            get_entry_offset(*heights.start()),
            entries.as_flattened_mut(),
        )?;
        let decode = |(height, bytes): (u64, &[u8; ENTRY_BYTES])| {
            Self::try_from_slice(strip_checksum(height, bytes)?).ok()
        };
        Ok(heights.zip(&entries).map(decode).collect())
    }
}

fn get_entry_offset(height: u64) -> u64 {
    height % HEIGHTS_PER_INDEX_FILE * ENTRY_BYTES as u64
}

/// Writes and syncs `entries`, whose blocks must be synced.
pub(crate) fn write_index(
    directory: &Directory,
    entries: &BTreeMap<u64, IndexEntry>,
) -> Result<()> {
    let entries: Vec<(u64, IndexEntry)> = entries.iter().map(|(k, v)| (*k, *v)).collect();
    let get_number = |height: u64| height / HEIGHTS_PER_INDEX_FILE;
    for entries in entries.chunk_by(|a, b| get_number(a.0) == get_number(b.0)) {
        let name = get_index_name(get_number(entries[0].0));
        let file = match directory.open_file(&name)? {
            Some(file) => file,
            None => {
                let file = directory.create_file(&name)?;
                directory.sync()?;
                file
            }
        };
        for run in entries.chunk_by(|a, b| a.0 + 1 == b.0) {
            let bytes: Vec<u8> = run
                .iter()
                .flat_map(|(height, entry)| add_checksum(*height, encode(entry)))
                .collect();
            file.write_at(get_entry_offset(run[0].0), &bytes)?;
        }
        file.sync()?;
    }
    Ok(())
}

/// Durably invalidates the entries at `heights`, which would supply the timestamps of abandoned blocks.
pub(crate) fn erase_index_entries(
    directory: &Directory,
    heights: RangeInclusive<u64>,
) -> Result<()> {
    for name in directory.list_files()? {
        let Some(start) =
            parse_index_name(&name).and_then(|it| it.checked_mul(HEIGHTS_PER_INDEX_FILE))
        else {
            continue;
        };
        let first = start.max(*heights.start());
        let last = (start + (HEIGHTS_PER_INDEX_FILE - 1)).min(*heights.end());
        if first <= last
            && let Some(file) = directory.open_file(&name)?
        {
            file.erase_range(get_entry_offset(first)..get_entry_offset(last) + ENTRY_BYTES as u64)?;
        }
    }
    Ok(())
}
