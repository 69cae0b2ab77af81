//! The contents of a simulated file, as the page cache and as the medium hold them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rand_chacha::ChaCha8Rng;

use super::draw_below;

const SECTOR_BYTES: usize = 512;

/// `None` is all zeros. Snapshots share sectors until one side writes.
type Sector = Option<Arc<[u8; SECTOR_BYTES]>>;

#[derive(Clone, Default)]
pub(super) struct FileImage {
    /// What a read sees. Bytes past `length`, and sectors past the end, are zero.
    sectors: Vec<Sector>,
    pub length: usize,
    synced_length: usize,
    /// The durable version of each sector that the next sync writes.
    dirty: BTreeMap<usize, Sector>,
    /// The durable version of each sector whose sync failed. As on Linux, no later sync writes it.
    dropped: BTreeMap<usize, Sector>,
}

/// Splits a byte range into sector indexes, ranges within those sectors, and offsets in the range.
fn split_range(offset: usize, length: usize) -> impl Iterator<Item = (usize, Range<usize>, usize)> {
    let end = offset + length;
    (offset / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES)).map(move |index| {
        let base = index * SECTOR_BYTES;
        let (first, last) = (offset.max(base), end.min(base + SECTOR_BYTES));
        (index, first - base..last - base, first - offset)
    })
}

impl FileImage {
    pub fn read(&self, offset: usize, buffer: &mut [u8]) {
        for (index, range, start) in split_range(offset, buffer.len()) {
            let target = &mut buffer[start..start + range.len()];
            match self.sectors.get(index) {
                Some(Some(sector)) => target.copy_from_slice(&sector[range]),
                _ => target.fill(0),
            }
        }
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        for (index, range, start) in split_range(offset, bytes.len()) {
            self.mark_dirty(index);
            let source = &bytes[start..start + range.len()];
            // The memos of a simulated flood are zeros, and every validator's disk has a copy.
            let sector = self.get_sector_mut(index);
            if sector.is_some() || *source != [0; SECTOR_BYTES][range.clone()] {
                get_bytes_mut(sector)[range].copy_from_slice(source);
            }
        }
        self.length = self.length.max(offset + bytes.len());
    }

    pub fn set_length(&mut self, length: usize) {
        if length < self.length {
            (length / SECTOR_BYTES..self.sectors.len()).for_each(|index| self.mark_dirty(index));
        }
        self.resize(length);
    }

    pub fn sync(&mut self) {
        self.dirty.clear();
        self.synced_length = self.length;
    }

    /// Returns the length without preallocated sectors.
    pub fn get_written_length(&self) -> usize {
        self.length.min(self.sectors.len() * SECTOR_BYTES)
    }

    pub fn is_durable(&self) -> bool {
        self.dirty.is_empty() && self.dropped.is_empty() && self.length == self.synced_length
    }

    pub fn fail_sync(&mut self) {
        self.dropped.append(&mut self.dirty);
    }

    /// Keeps what is durable. With `random`, each dirty sector is instead old, new or torn.
    pub fn lose_power(&mut self, mut random: Option<&mut ChaCha8Rng>) {
        for (index, old) in std::mem::take(&mut self.dropped) {
            *self.get_sector_mut(index) = old;
        }
        // Half of the files keep nearly all sectors, so that long runs of them survive too.
        let mut draw = |bound| random.as_mut().map(|random| draw_below(random, bound));
        let outcome_count = if draw(2) == Some(0) { 3 } else { 32 };
        for (index, mut old) in std::mem::take(&mut self.dirty) {
            let sector = self.get_sector_mut(index);
            match draw(outcome_count) {
                None | Some(0) => *sector = old,
                Some(1) => {
                    let tear = draw(SECTOR_BYTES).unwrap_or(0);
                    get_bytes_mut(sector)[tear..].copy_from_slice(&get_bytes_mut(&mut old)[tear..]);
                }
                Some(_) => {}
            }
        }
        let shorter = self.length.min(self.synced_length);
        let length = match draw(4) {
            None | Some(0) => self.synced_length,
            Some(1) => shorter + draw(self.length.abs_diff(self.synced_length) + 1).unwrap_or(0),
            Some(_) => self.length,
        };
        self.resize(length);
        self.sync();
    }

    /// Flips a bit in the cache and on the medium.
    pub fn flip_bit(&mut self, bit_index: usize) {
        let offset = bit_index / 8;
        let index = offset / SECTOR_BYTES;
        let flip = |sector: &mut Sector| {
            get_bytes_mut(sector)[offset % SECTOR_BYTES] ^= 1 << (bit_index % 8);
        };
        flip(self.get_sector_mut(index));
        if let Some(old) = self.dirty.get_mut(&index).or(self.dropped.get_mut(&index)) {
            flip(old);
        }
    }

    fn resize(&mut self, length: usize) {
        self.length = length;
        self.sectors.truncate(length.div_ceil(SECTOR_BYTES));
        if let Some(sector @ Some(_)) = self.sectors.get_mut(length / SECTOR_BYTES) {
            get_bytes_mut(sector)[length % SECTOR_BYTES..].fill(0);
        }
    }

    fn mark_dirty(&mut self, index: usize) {
        let durable = self.dropped.remove(&index);
        let cached = self.sectors.get(index);
        let get_old = || durable.unwrap_or_else(|| cached.cloned().flatten());
        self.dirty.entry(index).or_insert_with(get_old);
    }

    fn get_sector_mut(&mut self, index: usize) -> &mut Sector {
        if self.sectors.len() <= index {
            self.sectors.resize(index + 1, None);
        }
        &mut self.sectors[index]
    }
}

fn get_bytes_mut(sector: &mut Sector) -> &mut [u8; SECTOR_BYTES] {
    Arc::make_mut(sector.get_or_insert_with(|| Arc::new([0; SECTOR_BYTES])))
}
