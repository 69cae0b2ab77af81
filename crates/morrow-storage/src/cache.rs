//! A bounded first-in first-out cache.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::error::Result;

pub(crate) struct Cache<K, V> {
    capacity: usize,
    contents: Mutex<Contents<K, V>>,
}

struct Contents<K, V> {
    values: BTreeMap<K, V>,
    /// Keys and their weights, oldest first.
    queue: VecDeque<(K, usize)>,
    total_weight: usize,
}

impl<K, V> Default for Contents<K, V> {
    fn default() -> Self {
        Self {
            values: BTreeMap::new(),
            queue: VecDeque::new(),
            total_weight: 0,
        }
    }
}

impl<K: Copy + Ord, V: Clone> Cache<K, V> {
    pub fn new(capacity: usize) -> Self {
        let contents = Mutex::default();
        Self { capacity, contents }
    }

    /// Returns the cached value, or calls `load` for it and its weight, without the lock.
    pub fn get_or_load(&self, key: K, load: impl FnOnce() -> Result<(V, usize)>) -> Result<V> {
        if let Some(value) = self.lock().values.get(&key) {
            return Ok(value.clone());
        }
        let (value, weight) = load()?;
        let mut contents = self.lock();
        if contents.values.insert(key, value.clone()).is_none() {
            contents.queue.push_back((key, weight));
            contents.total_weight += weight;
        }
        while contents.total_weight > self.capacity
            && let Some((key, weight)) = contents.queue.pop_front()
        {
            contents.values.remove(&key);
            contents.total_weight -= weight;
        }
        Ok(value)
    }

    pub fn clear(&self) {
        let contents = std::mem::take(&mut *self.lock());
        // Closing a deleted file can be slow, so the values are dropped without the lock.
        drop(contents);
    }

    fn lock(&self) -> MutexGuard<'_, Contents<K, V>> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
