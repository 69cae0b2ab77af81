//! A map whose keys are inserted consecutively, so that a lookup is an index.

use std::collections::VecDeque;
use std::ops::Index;

/// It takes a word for each tag since the oldest present one, which the timeout bounds.
pub struct TagMap<T> {
    first_tag: u64,
    /// The first slot is never empty.
    slots: VecDeque<Option<Box<T>>>,
    entry_count: usize,
}

impl<T> TagMap<T> {
    pub fn new() -> Self {
        Self {
            first_tag: 0,
            slots: VecDeque::new(),
            entry_count: 0,
        }
    }

    /// Unless the map is empty, `tag` must follow the previous one.
    pub fn push(&mut self, tag: u64, value: Box<T>) {
        if self.slots.is_empty() {
            self.first_tag = tag;
        }
        assert_eq!(
            self.get_index(tag),
            self.slots.len(),
            "tags are consecutive"
        );
        self.slots.push_back(Some(value));
        self.entry_count += 1;
    }

    pub fn get(&self, tag: &u64) -> Option<&T> {
        self.slots.get(self.get_index(*tag))?.as_deref()
    }

    pub fn get_mut(&mut self, tag: &u64) -> Option<&mut T> {
        let index = self.get_index(*tag);
        self.slots.get_mut(index)?.as_deref_mut()
    }

    pub fn remove(&mut self, tag: &u64) -> Option<Box<T>> {
        let index = self.get_index(*tag);
        let value = self.slots.get_mut(index)?.take()?;
        self.entry_count -= 1;
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_tag += 1;
        }
        Some(value)
    }

    /// Returns the entry with the lowest tag.
    pub fn get_first(&self) -> Option<(u64, &T)> {
        Some((self.first_tag, self.slots.front()?.as_deref()?))
    }

    pub fn len(&self) -> usize {
        self.entry_count
    }

    pub fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    fn get_index(&self, tag: u64) -> usize {
        usize::try_from(tag.wrapping_sub(self.first_tag)).unwrap_or(usize::MAX)
    }
}

impl<T> Index<&u64> for TagMap<T> {
    type Output = T;

    fn index(&self, tag: &u64) -> &T {
        self.get(tag).expect("the tag is pending")
    }
}

#[test]
fn removed_and_foreign_tags_are_absent() {
    let mut map = TagMap::new();
    (7..10).for_each(|tag| map.push(tag, Box::new(tag)));
    for (tag, expected_first_tag) in [(8, 7), (7, 9)] {
        assert_eq!(map.remove(&tag).as_deref(), Some(&tag));
        assert_eq!(
            map.get_first(),
            Some((expected_first_tag, &expected_first_tag))
        );
    }
    assert_eq!([0, 7, 8, 10, u64::MAX].map(|tag| map.get(&tag)), [None; 5]);
    assert_eq!((map.len(), map.slots.len()), (1, 1));
}
