//! Counts which validators have made one kind of statement about each batch of a lane.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use morrow_crypto::Digest;
use morrow_types::{BatchId, MAX_VALIDATORS, ValidatorIndex, ValidatorSet};

/// Hostile validators can invent batches, and one that a single validator names must stay small.
enum Senders {
    One(ValidatorIndex),
    Many(Box<ValidatorSet>),
}

impl Senders {
    fn to_set(&self) -> ValidatorSet {
        match self {
            Self::One(sender) => ValidatorSet::from_iter([*sender]),
            Self::Many(senders) => **senders,
        }
    }
}

/// Keeps each sender's highest statements. An honest sender has at most `limit` about batches that
/// it has not ordered, and those are its highest, so eviction drops only what is already ordered.
pub(super) struct StatementCounter {
    statements: BTreeMap<(u64, Digest), Senders>,
    limit: usize,
    /// The number of entries at which the next eviction runs. Evictions take a scan, so they are rare.
    eviction_length: usize,
}

impl StatementCounter {
    pub fn new(limit: usize) -> Self {
        Self {
            statements: BTreeMap::new(),
            limit,
            eviction_length: limit + 1,
        }
    }

    /// Returns the number of senders for `id`, unless the statement is a repetition.
    pub fn record_statement(&mut self, sender: ValidatorIndex, id: BatchId) -> Option<usize> {
        let senders = match self.statements.entry((id.index, id.digest)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(Senders::One(sender));
                if self.statements.len() >= self.eviction_length {
                    self.evict_excess();
                }
                return Some(1);
            }
        };
        match senders {
            Senders::Many(senders) => senders.insert(sender).then(|| senders.len()),
            Senders::One(first) if *first == sender => None,
            Senders::One(first) => {
                *senders = Senders::Many(Box::new(ValidatorSet::from_iter([*first, sender])));
                Some(2)
            }
        }
    }

    /// Removes `sender` from a statement that others have made too, and returns how many remain.
    pub fn withdraw_statement(&mut self, sender: ValidatorIndex, id: &BatchId) -> usize {
        if let Some(Senders::Many(senders)) = self.statements.get_mut(&(id.index, id.digest)) {
            senders.remove(sender);
        }
        self.get_senders(id).len()
    }

    pub fn get_senders(&self, id: &BatchId) -> ValidatorSet {
        (self
            .statements
            .get(&(id.index, id.digest))
            .map(Senders::to_set))
        .unwrap_or_default()
    }

    /// Drops the statements up to `ordered_index`, and those above `max_index` that only hostile
    /// validators may have made, which would otherwise never expire.
    pub fn prune(&mut self, ordered_index: u64, max_index: u64, weak_quorum: usize) {
        self.statements.retain(|(index, _), senders| {
            *index > ordered_index && (*index <= max_index || senders.to_set().len() >= weak_quorum)
        });
        self.eviction_length = self.eviction_length.min(self.get_next_eviction_length());
    }

    fn get_next_eviction_length(&self) -> usize {
        (self.statements.len() * 9 / 8).max(self.limit) + 1
    }

    /// Removes each sender from all but its `limit` highest entries.
    fn evict_excess(&mut self) {
        let mut counts_by_sender = [0; MAX_VALIDATORS];
        let mut emptied = Vec::new();
        for (key, senders) in self.statements.iter_mut().rev() {
            let is_kept = |sender: &ValidatorIndex| {
                counts_by_sender[sender.as_usize()] += 1;
                counts_by_sender[sender.as_usize()] <= self.limit
            };
            let kept: ValidatorSet = senders.to_set().iter().filter(is_kept).collect();
            match senders {
                _ if kept.is_empty() => emptied.push(*key),
                Senders::Many(senders) => **senders = kept,
                Senders::One(_) => {}
            }
        }
        for key in emptied {
            self.statements.remove(&key);
        }
        self.eviction_length = self.get_next_eviction_length();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_id(index: u64) -> BatchId {
        BatchId {
            lane: ValidatorIndex(0),
            index,
            digest: Digest::ZERO,
        }
    }

    #[test]
    fn flooding_sender_evicts_only_its_own_lowest_statements() {
        let (honest, flooder) = (ValidatorIndex(1), ValidatorIndex(2));
        let mut counter = StatementCounter::new(8);
        counter.record_statement(honest, create_id(1));
        for index in 1..=1000 {
            counter.record_statement(flooder, create_id(index));
        }
        assert!(counter.statements.len() <= 11);
        assert!(counter.get_senders(&create_id(1)).iter().eq([honest]));
        assert!((993..=1000).all(|index| counter.get_senders(&create_id(index)).contains(flooder)));
    }

    #[test]
    fn distant_statement_survives_pruning_only_with_a_weak_quorum() {
        let mut counter = StatementCounter::new(8);
        for (sender, index) in [(1, 5), (1, 20), (1, 900), (1, 901), (2, 901)] {
            counter.record_statement(ValidatorIndex(sender), create_id(index));
        }
        counter.prune(10, 100, 2);
        assert!(counter.statements.keys().map(|key| key.0).eq([20, 901]));
    }
}
