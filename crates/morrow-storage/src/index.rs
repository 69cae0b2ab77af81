//! The map from a height to its block: fixed-size entries in sparse files.
//!
//! Entries are written before each manifest. The newer ones are rebuilt from the segments.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::encode;

use crate::directory::{Directory, File};
use crate::error::Result;
use crate::frame::{Location, add_checksum, strip_checksum};
use crate::layout::BlockHead;

pub(crate) const HEIGHTS_PER_INDEX_FILE: u64 = 1 << 16;
const ENTRY_BYTES: usize = 32;

pub(crate) fn get_index_name(number: u64) -> String {
    format!("index-{number:010}.bin")
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexEntry {
    pub head: Location,
    pub timestamp_ms: u64,
    /// The block holds no id created before this second.
    pub first_second: u32,
    /// The block holds no id created after this second.
    pub last_second: u32,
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

    pub fn read(file: &File, height: u64) -> Result<Self> {
        let mut bytes = [0; ENTRY_BYTES];
        file.read_at(get_entry_offset(height), &mut bytes)?;
        strip_checksum(height, &bytes)
            .and_then(|bytes| Self::try_from_slice(bytes).ok())
            .ok_or_else(|| file.to_damage_error(get_entry_offset(height)))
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
