//! An ordered map that stores its greatest entry inline.
//!
//! Most statements are about the newest batch of a lane, and a report names many lanes. Finding that
//! entry without following a pointer saves several cache misses for each statement.

use std::collections::BTreeMap;

pub(super) struct TailMap<K, V> {
    /// If present, its key is greater than all in `rest`.
    tail: Option<(K, V)>,
    rest: BTreeMap<K, V>,
}

impl<K, V> Default for TailMap<K, V> {
    fn default() -> Self {
        Self {
            tail: None,
            rest: BTreeMap::new(),
        }
    }
}

impl<K: Ord, V> TailMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        match &self.tail {
            Some((tail_key, value)) if tail_key == key => Some(value),
            _ => self.rest.get(key),
        }
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        match &mut self.tail {
            Some((tail_key, value)) if tail_key == key => Some(value),
            _ => self.rest.get_mut(key),
        }
    }

    /// Adds an entry for `key`, which must be absent.
    pub fn insert_new(&mut self, key: K, value: V) -> &mut V {
        if self.iter().next_back().is_some_and(|(last, _)| *last > key) {
            return self.rest.entry(key).or_insert(value);
        }
        self.rest.extend(self.tail.take());
        &mut self.tail.insert((key, value)).1
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&K, &V)> {
        (self.rest.iter()).chain(self.tail.iter().map(|(key, value)| (key, value)))
    }

    pub fn len(&self) -> usize {
        self.rest.len() + usize::from(self.tail.is_some())
    }

    /// Removes and returns the entries below `key`, without visiting the others.
    pub fn remove_below(&mut self, key: &K) -> BTreeMap<K, V> {
        let kept = self.rest.split_off(key);
        let mut removed = std::mem::replace(&mut self.rest, kept);
        removed.extend(self.tail.take_if(|(tail_key, _)| *tail_key < *key));
        removed
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        (self.rest.values_mut()).chain(self.tail.iter_mut().map(|(_, value)| value))
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&K, &V) -> bool) {
        self.rest.retain(|key, value| is_kept(key, value));
        self.tail.take_if(|(key, value)| !is_kept(key, value));
    }
}

#[test]
fn entries_stay_ordered_after_the_tail_is_removed() {
    let mut map = TailMap::default();
    for key in [5, 9, 3] {
        map.insert_new(key, key * 10);
    }
    map.retain(|key, _| *key != 9);
    for key in [4, 7] {
        map.insert_new(key, key * 10);
    }
    assert_eq!(
        Vec::from_iter(map.iter().map(|(key, _)| *key)),
        [3, 4, 5, 7]
    );
    assert_eq!(
        [4, 7, 9].map(|key| map.get(&key).copied()),
        [Some(40), Some(70), None]
    );
}
