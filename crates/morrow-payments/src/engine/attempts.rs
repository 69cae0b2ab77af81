//! The transfers that may have been sent, and have no result. All of them are in memory.

use std::collections::BTreeSet;

use foldhash::{HashMap, HashSet};
use morrow_types::TransferId;

use super::{Entry, IndexKey};
use crate::id::Tag;

/// What one stored update costs a reader, in changes.
const UPDATE_COST: usize = 64;
const MIN_COMPACTED_COST: usize = 1024;

/// What a commit changes in the recorded attempts.
#[derive(Clone, Default)]
pub struct AttemptUpdate {
    /// Whether it replaces all earlier updates.
    pub is_complete: bool,
    /// `None` removes the attempt of its tag.
    pub changes: Vec<(Tag, Option<Entry>)>,
}

/// The `row_id` of an attempt is its number in this process, which rises with each new one.
#[derive(Default)]
pub struct Attempts {
    /// Those that are stored, or that the next commit stores.
    recorded: HashMap<Tag, Box<Entry>>,
    /// The stored value of each tag that has changed in `recorded`.
    originals: HashMap<Tag, Option<Box<Entry>>>,
    /// Those that this service has appended to its attempt log. One in `recorded` hides that of its tag.
    deferred: HashMap<Tag, Box<Entry>>,
    /// The tags of `deferred` whose attempts `recorded` may lack. An overload can leave millions of others.
    unrecorded_tags: HashSet<Tag>,
    /// The further keys of the attempts with random ids, removed ones included.
    random_id_keys: BTreeSet<(IndexKey, Tag)>,
    next_number: u64,
    /// The cost of reading the stored updates.
    stored_cost: usize,
}

impl Attempts {
    pub fn get(&self, tag: &Tag) -> Option<&Entry> {
        (self.recorded.get(tag))
            .or_else(|| self.deferred.get(tag))
            .map(Box::as_ref)
    }

    /// Returns at least half of the number of attempts, because a tag can be both recorded and deferred.
    pub fn get_min_count(&self) -> usize {
        self.recorded.len().max(self.deferred.len())
    }

    pub fn get_next_number(&self) -> u64 {
        self.next_number
    }

    pub fn iter_recorded(&self) -> impl Iterator<Item = &Entry> {
        self.recorded.values().map(Box::as_ref)
    }

    /// Returns the attempts with numbers from `first_number` on, ascending.
    pub fn list_from(&self, first_number: u64) -> Vec<Entry> {
        if first_number == self.next_number {
            return Vec::new();
        }
        let deferred = self.deferred.values().map(Box::as_ref);
        let deferred = deferred.filter(|it| !self.recorded.contains_key(&it.tag));
        let attempts = self.iter_recorded().chain(deferred);
        let mut attempts = Vec::from_iter(attempts.filter(|it| it.row_id >= first_number));
        attempts.sort_unstable_by_key(|it| it.row_id);
        attempts.into_iter().cloned().collect()
    }

    pub fn iter_with_random_id(&self, key: IndexKey) -> impl Iterator<Item = &Entry> {
        (self
            .random_id_keys
            .range((key, [0; _])..=(key, [u8::MAX; _])))
        .filter_map(|(_, tag)| self.get(tag))
        .filter(|it| it.has_random_id())
    }

    pub fn insert(&mut self, mut attempt: Entry) {
        self.register_attempt(&mut attempt);
        self.replace(attempt);
    }

    /// Replaces the attempt of which `attempt` is an edited copy.
    pub fn replace(&mut self, attempt: Entry) {
        let tag = attempt.tag;
        if attempt.is_deferred {
            self.deferred.insert(tag, attempt.into());
            self.unrecorded_tags.insert(tag);
        } else {
            let original = self.recorded.insert(tag, attempt.into());
            self.originals.entry(tag).or_insert(original);
        }
    }

    /// Makes the next commit store `attempt`, unless a recorded one of its tag supersedes it.
    pub fn record(&mut self, attempt: Entry) {
        let attempt = Entry {
            is_deferred: false,
            ..attempt
        };
        match self.recorded.get(&attempt.tag) {
            Some(recorded) if recorded.id == attempt.id => {
                let mut merged = (**recorded).clone();
                if merged.add_spellings(&attempt) {
                    self.replace(merged);
                }
            }
            // An id is signed only after the earlier ones of its tag have expired.
            Some(recorded) if recorded.id.get_created_ms() > attempt.id.get_created_ms() => {}
            _ => self.insert(attempt),
        }
    }

    /// Returns the attempt of `tag`. A deferred copy then outlasts a failed commit or another version.
    pub fn defer(&mut self, tag: &Tag) -> Option<&Entry> {
        // A copy of an attempt that needs a proof would outlast the user's decision too.
        if let Some(recorded) = self.recorded.get(tag).filter(|it| !it.needs_proof) {
            let mut copy = recorded.clone();
            copy.is_deferred = true;
            if let Some(previous) = self.deferred.get(tag).filter(|it| it.id == copy.id) {
                copy.add_spellings(previous);
            }
            self.deferred.insert(*tag, copy);
            self.unrecorded_tags.insert(*tag);
        }
        self.get(tag)
    }

    /// Returns the deferred attempts that have changed since the last call, or whose recorded copies
    /// [`Self::load_update`] has changed. The caller must record them.
    pub fn take_unrecorded(&mut self) -> Vec<Entry> {
        let tags = std::mem::take(&mut self.unrecorded_tags).into_iter();
        let mut attempts =
            Vec::from_iter(tags.filter_map(|tag| Some((**self.deferred.get(&tag)?).clone())));
        attempts.sort_unstable_by_key(|it| it.row_id);
        attempts
    }

    pub fn remove(&mut self, tag: &Tag, id: TransferId) {
        self.take_deferred(tag, id);
        if self.recorded.get(tag).is_some_and(|it| it.id == id) {
            let original = self.recorded.remove(tag);
            self.originals.entry(*tag).or_insert(original);
        }
    }

    pub fn take_deferred(&mut self, tag: &Tag, id: TransferId) -> Option<Entry> {
        self.deferred.get(tag).filter(|it| it.id == id)?;
        self.unrecorded_tags.remove(tag);
        self.deferred.remove(tag).map(|it| *it)
    }

    pub fn has_changes(&self) -> bool {
        !self.originals.is_empty()
    }

    /// Returns the changes since the last call. If they are not stored, a complete update must be loaded.
    pub fn take_update(&mut self) -> Option<AttemptUpdate> {
        let originals = Some(std::mem::take(&mut self.originals)).filter(|it| !it.is_empty())?;
        let max_cost = 3 * self.recorded.len() + MIN_COMPACTED_COST;
        let is_complete = self.recorded.len() <= originals.len() || self.stored_cost > max_cost;
        let tags = match is_complete {
            true => Vec::from_iter(self.recorded.keys()),
            false => Vec::from_iter(originals.keys()),
        };
        let mut changes =
            Vec::from_iter(tags.into_iter().map(|tag| (*tag, self.recorded.get(tag))));
        changes.sort_by_cached_key(|(tag, attempt)| (attempt.map(|it| it.row_id), *tag));
        let changes = changes
            .into_iter()
            .map(|(tag, attempt)| (tag, attempt.map(|it| (**it).clone())));
        let update = AttemptUpdate {
            is_complete,
            changes: changes.collect(),
        };
        self.add_stored_cost(&update);
        Some(update)
    }

    /// Discards the changes since [`Self::take_update`], and applies those that others have stored.
    pub fn load_update(&mut self, update: AttemptUpdate) {
        let changed_tags = (self.originals.keys()).chain(update.changes.iter().map(|it| &it.0));
        match update.is_complete {
            true => self.unrecorded_tags.extend(self.deferred.keys()),
            false => (self.unrecorded_tags)
                .extend(changed_tags.filter(|it| self.deferred.contains_key(*it))),
        }
        for (tag, original) in self.originals.drain() {
            self.recorded.remove(&tag);
            self.recorded.extend(original.map(|it| (tag, it)));
        }
        if update.is_complete {
            self.recorded.clear();
        }
        self.add_stored_cost(&update);
        for (tag, attempt) in update.changes {
            self.recorded.remove(&tag);
            if let Some(mut attempt) = attempt {
                self.register_attempt(&mut attempt);
                self.recorded.insert(tag, attempt.into());
            }
        }
    }

    fn add_stored_cost(&mut self, update: &AttemptUpdate) {
        let earlier_cost = if update.is_complete {
            0
        } else {
            self.stored_cost
        };
        self.stored_cost = earlier_cost + UPDATE_COST + update.changes.len();
    }

    fn register_attempt(&mut self, attempt: &mut Entry) {
        attempt.row_id = self.next_number;
        self.next_number += 1;
        if attempt.has_random_id() {
            (self.random_id_keys).extend(attempt.iter_keys().map(|key| (key, attempt.tag)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferred_attempt_is_stored_again_only_if_its_commit_is_discarded() {
        let mut attempts = Attempts::default();
        attempts.insert(Entry {
            is_deferred: true,
            ..Entry::new(0, TransferId::new(1, &[1; 10]), [0; 16])
        });
        let attempt = attempts.take_unrecorded().remove(0);
        attempts.record(attempt);
        assert!(attempts.take_unrecorded().is_empty());
        attempts.load_update(AttemptUpdate::default());
        assert_eq!(attempts.take_unrecorded().len(), 1);
    }
}
