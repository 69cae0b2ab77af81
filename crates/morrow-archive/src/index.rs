//! A sorted map from 48-bit fingerprints to frame numbers, of which a lookup reads one page.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_storage::{compress_columns, decompress_columns};

use crate::ObjectStore;
use crate::error::Result;
use crate::store::{Extent, read_adjacent_values};

const PAGE_ENTRIES: usize = 8192;
const ENTRY_BYTES: usize = 8;
/// At most 4 MiB.
const MAX_READ_PAGES: usize = 64;

/// `fingerprint (48 bits) | frame number (16)`. Equal fingerprints cost only further reads.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexEntry(u64);

impl IndexEntry {
    /// `key` is a hash or a public key.
    pub fn new(key: &[u8], frame_number: u16) -> Self {
        Self(u64::from_be_bytes(key.as_chunks().0[0])).with_frame_number(frame_number)
    }

    pub fn with_frame_number(self, frame_number: u16) -> Self {
        Self(self.0 >> u16::BITS << u16::BITS | u64::from(frame_number))
    }
}

/// The first entry and the extent of each page.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Index(Vec<(IndexEntry, Extent)>);

impl Index {
    /// Appends the pages of `entries` to `object`.
    pub fn append_pages(object: &mut Vec<u8>, mut entries: Vec<IndexEntry>) -> Self {
        entries.sort_unstable();
        entries.dedup();
        let append_page =
            |page: &[IndexEntry]| (page[0], Extent::append_bytes(object, &encode_page(page)));
        Self(entries.chunks(PAGE_ENTRIES).map(append_page).collect())
    }

    /// Returns the frames that may have `key`, ascending. `name` is the object with the pages.
    pub fn find_frames(
        &self,
        store: &dyn ObjectStore,
        name: &str,
        key: &[u8],
    ) -> Result<Vec<usize>> {
        let [first, last] = [0, u16::MAX].map(|number| IndexEntry::new(key, number));
        let [start, end] =
            [first, last].map(|entry| self.0.partition_point(|(it, _)| *it <= entry));
        let mut frame_numbers = Vec::new();
        for (_, extent) in &self.0[start.saturating_sub(1)..end] {
            let entries = extent.read_value(store, name, decode_page)?.into_iter();
            let matches = entries.filter(|it| (first..=last).contains(it));
            frame_numbers.extend(matches.map(|it| usize::from(it.0 as u16)));
        }
        Ok(frame_numbers)
    }

    pub fn read_entries(&self, store: &dyn ObjectStore, name: &str) -> Result<Vec<IndexEntry>> {
        let mut entries = Vec::new();
        for extents in self.0.chunks(MAX_READ_PAGES) {
            let extents = Vec::from_iter(extents.iter().map(|(_, extent)| *extent));
            entries.extend(
                read_adjacent_values(store, name, &extents, decode_page)?
                    .into_iter()
                    .flatten(),
            );
        }
        Ok(entries)
    }
}

/// A page has a column for each byte of the differences between its entries.
fn encode_page(entries: &[IndexEntry]) -> Vec<u8> {
    let (mut columns, mut previous) = (vec![vec![0; entries.len()]; ENTRY_BYTES], 0);
    for (index, IndexEntry(value)) in entries.iter().enumerate() {
        for (column, byte) in columns.iter_mut().zip((value - previous).to_le_bytes()) {
            column[index] = byte;
        }
        previous = IndexEntry(*value).with_frame_number(0).0;
    }
    compress_columns(&columns)
}

fn decode_page(bytes: &[u8]) -> Option<Vec<IndexEntry>> {
    let columns = decompress_columns(bytes, PAGE_ENTRIES * ENTRY_BYTES)?;
    let (count, mut entry) = (columns.len() / ENTRY_BYTES, IndexEntry(0));
    let decode_entry = |index| {
        let difference = u64::from_le_bytes(std::array::from_fn(|column| {
            columns[column * count + index]
        }));
        entry = IndexEntry(entry.with_frame_number(0).0.checked_add(difference)?);
        Some(entry)
    };
    (0..count).map(decode_entry).collect()
}
