//! The location of every recent transfer of the log, in about 27 bytes each.

use std::collections::BTreeMap;

use morrow_types::{Height, TransferKey, TransferRef};
use xxhash_rust::xxh3::xxh3_64;

/// The number of newer groups after which a group rarely changes.
const ACTIVE_GROUP_COUNT: usize = 16;

/// Where a transfer is in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LogEntry {
    pub height: u32,
    pub position: u32,
    checksum: u32,
}

impl LogEntry {
    pub fn new(height: Height, position: u32, transfer: TransferRef<'_>) -> Self {
        Self {
            height: height.0 as u32,
            position,
            checksum: xxh3_64(transfer.as_bytes()) as u32,
        }
    }
}

/// Entries are grouped by their id's second.
#[derive(Default)]
pub(super) struct TransferIndex(BTreeMap<u32, BTreeMap<[u8; 12], LogEntry>>);

impl TransferIndex {
    pub fn get(&self, key: &TransferKey) -> Option<&LogEntry> {
        self.0.get(&key.second)?.get(&key.hash)
    }

    /// Returns the first entry that was inserted for `key`.
    pub fn get_or_insert(&mut self, key: TransferKey, entry: LogEntry) -> LogEntry {
        // Random insertions leave a third of each node empty, and a bulk build fills them.
        if !self.0.contains_key(&key.second)
            && let Some((_, group)) = self.0.range_mut(..key.second).nth_back(ACTIVE_GROUP_COUNT)
        {
            *group = std::mem::take(group).into_iter().collect();
        }
        *self
            .0
            .entry(key.second)
            .or_default()
            .entry(key.hash)
            .or_insert(entry)
    }

    pub fn remove_keys_before(&mut self, second: u32) {
        self.0 = self.0.split_off(&second);
    }
}
