//! The keys of every ordered transfer whose id is still within its lifetime.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::fast::FixedState;
use hashbrown::HashSet;
use morrow_types::{MAX_ID_LEAD_MS, Network, TransferKey};

/// The limit on keys for each millisecond of an id's range: a million transfers a second. Only
/// clocks that keep block time from advancing let the window reach it.
const MAX_KEYS_PER_MILLISECOND: u64 = 1000;

/// Keys are grouped by their id's second, so that a whole group expires at once. A clone shares
/// each group until one side changes it.
#[derive(Clone)]
pub(crate) struct DuplicateWindow {
    groups: BTreeMap<u32, Arc<HashSet<[u8; 12], FixedState>>>,
    /// Secret, so that a sender cannot choose keys that collide in a table.
    hash_seed: u64,
    key_count: usize,
}

/// Compares the keys. `Arc` skips the groups that both sides share.
impl PartialEq for DuplicateWindow {
    fn eq(&self, other: &Self) -> bool {
        self.groups == other.groups
    }
}

impl DuplicateWindow {
    pub fn new(hash_seed: u64) -> Self {
        Self {
            groups: BTreeMap::new(),
            hash_seed,
            key_count: 0,
        }
    }

    /// Adds each key, and calls `on_added` with the value of each that was absent.
    pub fn insert_each<'a, T>(
        &mut self,
        entries: impl Iterator<Item = (&'a TransferKey, T)>,
        mut on_added: impl FnMut(T),
    ) {
        let create_group = || Arc::new(HashSet::with_hasher(FixedState::with_seed(self.hash_seed)));
        let mut entries = entries.peekable();
        while let Some(second) = entries.peek().map(|(key, _)| key.second) {
            // Once for each key, this atomic operation would keep cache misses from overlapping.
            let group = Arc::make_mut(self.groups.entry(second).or_insert_with(create_group));
            while let Some((key, value)) = entries.next_if(|(key, _)| key.second == second) {
                if group.insert(key.hash) {
                    self.key_count += 1;
                    on_added(value);
                }
            }
        }
    }

    pub fn contains(&self, key: &TransferKey) -> bool {
        (self.groups.get(&key.second)).is_some_and(|group| group.contains(&key.hash))
    }

    pub fn extend(&mut self, keys: &[TransferKey]) {
        self.insert_each(keys.iter().map(|key| (key, ())), drop);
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

    /// Counts the keys of the seconds that `created_ms` touches.
    pub fn count_keys(&self, created_ms: RangeInclusive<u64>) -> usize {
        let last_second = TransferKey::to_second(*created_ms.end());
        self.groups
            .range(TransferKey::to_second(*created_ms.start())..)
            .take_while(|(second, _)| **second <= last_second)
            .map(|(_, group)| group.len())
            .sum()
    }

    /// Returns whether the block at `timestamp_ms` must order nothing. The partly expired second is
    /// not counted, because a window that was rebuilt from blocks may lack its expired keys.
    pub fn is_full(&self, network: &Network, timestamp_ms: u64) -> bool {
        let lifetime_ms = network.parameters.transfer_lifetime_ms;
        let count = self.key_count - self.count_keys(0..=timestamp_ms.saturating_sub(lifetime_ms));
        count as u64 >= (lifetime_ms + MAX_ID_LEAD_MS) * MAX_KEYS_PER_MILLISECOND
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Model;
    use morrow_types::{Genesis, Parameters};

    use super::*;

    #[test]
    fn limit_ignores_the_partly_expired_second() {
        let network = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32])
            .0
            .to_network();
        let mut window = DuplicateWindow::new(1);
        window.key_count = 329_999_999;
        for (second, is_full) in [(700, false), (701, true)] {
            window.extend(&[TransferKey {
                second,
                hash: [0; 12],
            }]);
            assert_eq!(window.is_full(&network, 1_000_500), is_full);
        }
    }
}
