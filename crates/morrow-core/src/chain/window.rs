//! The keys of every ordered transfer whose id is still within its lifetime.

use std::collections::BTreeMap;

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use morrow_types::{Network, TransferKey};

/// Keys are grouped by their id's second, so that a whole group expires at once.
pub(crate) struct DuplicateWindow {
    groups: BTreeMap<u32, HashSet<[u8; 12], FixedState>>,
    /// Secret, so that a sender cannot choose keys that collide in a table.
    hash_seed: u64,
    key_count: usize,
}

impl DuplicateWindow {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            groups: BTreeMap::new(),
            hash_seed,
            key_count: 0,
        }
    }

    /// Adds `key` and returns whether it was absent.
    pub fn insert(&mut self, key: &TransferKey) -> bool {
        let create_group = || HashSet::with_hasher(FixedState::with_seed(self.hash_seed));
        let group = self.groups.entry(key.second).or_insert_with(create_group);
        let is_new = group.insert(key.hash);
        self.key_count += usize::from(is_new);
        is_new
    }

    pub fn extend(&mut self, keys: &[TransferKey]) {
        for key in keys {
            self.insert(key);
        }
    }

    /// Drops the keys that no block from `timestamp_ms` on can order.
    pub fn expire(&mut self, network: &Network, timestamp_ms: u64) {
        let oldest_ms = timestamp_ms.saturating_sub(network.parameters.transfer_lifetime_ms);
        let oldest_second = TransferKey::to_second(oldest_ms);
        while let Some(entry) = self
            .groups
            .first_entry()
            .filter(|entry| *entry.key() < oldest_second)
        {
            self.key_count -= entry.remove().len();
        }
    }

    pub fn get_key_count(&self) -> usize {
        self.key_count
    }
}
