//! Counts which validators have made one kind of statement about each batch of a lane.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use morrow_types::{BatchId, ValidatorIndex, ValidatorSet};

/// How far a sender may exceed its limit before the excess is evicted, which takes a scan.
const EVICTION_MARGIN: usize = 16;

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
    statements: BTreeMap<BatchId, Senders>,
    counts_by_sender: Vec<u32>,
    limit: usize,
}

impl StatementCounter {
    pub fn new(validator_count: usize, limit: usize) -> Self {
        Self {
            statements: BTreeMap::new(),
            counts_by_sender: vec![0; validator_count],
            limit,
        }
    }

    /// Returns the number of senders for `id`, unless the statement is a repetition.
    pub fn record_statement(&mut self, sender: ValidatorIndex, id: BatchId) -> Option<usize> {
        let sender_count = match self.statements.entry(id) {
            Entry::Vacant(entry) => {
                entry.insert(Senders::One(sender));
                1
            }
            Entry::Occupied(mut entry) => match entry.get_mut() {
                Senders::Many(senders) => senders.insert(sender).then(|| senders.len())?,
                Senders::One(first) if *first == sender => return None,
                Senders::One(first) => {
                    let senders = ValidatorSet::from_iter([*first, sender]);
                    entry.insert(Senders::Many(Box::new(senders)));
                    2
                }
            },
        };
        self.counts_by_sender[sender.as_usize()] += 1;
        if self.counts_by_sender[sender.as_usize()] as usize >= self.limit + EVICTION_MARGIN {
            self.evict_statements(sender, EVICTION_MARGIN);
        }
        Some(sender_count)
    }

    pub fn get_senders(&self, id: &BatchId) -> ValidatorSet {
        (self.statements.get(id).map(Senders::to_set)).unwrap_or_default()
    }

    /// Drops the statements up to `ordered_index`, and those above `max_index` that only hostile
    /// validators may have made, which would otherwise never expire.
    pub fn prune(&mut self, ordered_index: u64, max_index: u64, weak_quorum: usize) {
        let is_obsolete = |id: &BatchId, senders: &mut Senders| {
            id.index <= ordered_index
                || (id.index > max_index && senders.to_set().len() < weak_quorum)
        };
        for (_, senders) in self.statements.extract_if(.., is_obsolete) {
            for sender in senders.to_set().iter() {
                self.counts_by_sender[sender.as_usize()] -= 1;
            }
        }
    }

    /// Removes the `count` lowest statements of `sender`.
    fn evict_statements(&mut self, sender: ValidatorIndex, mut count: usize) {
        self.counts_by_sender[sender.as_usize()] -= count as u32;
        self.statements.retain(|_, senders| match senders {
            _ if count == 0 => true,
            Senders::One(other) => {
                count -= usize::from(*other == sender);
                *other != sender
            }
            Senders::Many(senders) => {
                count -= usize::from(senders.remove(sender));
                !senders.is_empty()
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Digest;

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
        let mut counter = StatementCounter::new(4, 8);
        counter.record_statement(honest, create_id(1));
        for index in 1..=1000 {
            counter.record_statement(flooder, create_id(index));
        }
        assert!(counter.statements.len() <= 8 + EVICTION_MARGIN);
        assert!(counter.get_senders(&create_id(1)).iter().eq([honest]));
        assert!((993..=1000).all(|index| counter.get_senders(&create_id(index)).contains(flooder)));
    }

    #[test]
    fn distant_statement_survives_pruning_only_with_a_weak_quorum() {
        let mut counter = StatementCounter::new(4, 8);
        for (sender, index) in [(1, 5), (1, 20), (1, 900), (1, 901), (2, 901)] {
            counter.record_statement(ValidatorIndex(sender), create_id(index));
        }
        counter.prune(10, 100, 2);
        assert!(counter.statements.keys().map(|id| id.index).eq([20, 901]));
        assert_eq!(counter.counts_by_sender, [0, 2, 1, 0]);
    }
}
