//! Finds the batches that the tags of peers report.
//!
//! A tag cannot name a batch, but only match a *candidate*: a batch whose id this validator has from
//! its owner, from a proposal or from the statements of f + 1 peers. A tag counts for every
//! candidate that it matches, whichever arrives first. So no honest report is lost, and the thresholds
//! allow for false matches.

use morrow_crypto::Digest;
use morrow_types::{BatchId, TagKey, ValidatorIndex, ValidatorSet};

use super::tail_map::TailMap;

struct Candidate {
    digest: Digest,
    /// The peers whose tag matches `digest`.
    senders: ValidatorSet,
}

#[derive(Default)]
struct Position {
    /// Only a peer's first tag counts, so each peer has one chance of a false match.
    senders: ValidatorSet,
    candidates: Vec<Candidate>,
    /// The tags that match no candidate. Any other is recomputed from its candidate.
    unmatched: Vec<(ValidatorIndex, u16)>,
}

pub(super) struct TagTable {
    /// By lane and index.
    positions: Vec<TailMap<u64, Position>>,
    /// By peer, the key of its latest message.
    keys: Vec<TagKey>,
    unmatched_counts: Vec<usize>,
    max_unmatched_count: usize,
}

impl TagTable {
    pub fn new(validator_count: usize, max_unmatched_count: usize) -> Self {
        Self {
            positions: (0..validator_count).map(|_| TailMap::default()).collect(),
            keys: vec![TagKey::default(); validator_count],
            unmatched_counts: vec![0; validator_count],
            max_unmatched_count,
        }
    }

    pub fn set_key(&mut self, sender: ValidatorIndex, key: TagKey) {
        self.keys[sender.as_usize()] = key;
    }

    /// Returns whether so many tags of `sender` match nothing that further such tags are ignored.
    pub fn is_over_limit(&self, sender: ValidatorIndex) -> bool {
        self.unmatched_counts[sender.as_usize()] >= self.max_unmatched_count
    }

    /// Appends the candidates that `tag` matches to `matches`.
    pub fn record_tag(
        &mut self,
        sender: ValidatorIndex,
        (lane, index): (ValidatorIndex, u64),
        tag: u16,
        matches: &mut Vec<BatchId>,
    ) {
        let (is_over_limit, match_count) = (self.is_over_limit(sender), matches.len());
        let positions = &mut self.positions[lane.as_usize()];
        let position = match positions.get_mut(&index) {
            Some(position) if position.senders.contains(sender) => return,
            Some(position) => position,
            None if is_over_limit => return,
            None => positions.insert_new(index, Position::default()),
        };
        for Candidate { digest, senders } in &mut position.candidates {
            if self.keys[sender.as_usize()].compute_tag(digest) == tag {
                senders.insert(sender);
                matches.push(BatchId {
                    lane,
                    index,
                    digest: *digest,
                });
            }
        }
        if matches.len() == match_count {
            if is_over_limit {
                return;
            }
            position.unmatched.push((sender, tag));
            self.unmatched_counts[sender.as_usize()] += 1;
        }
        position.senders.insert(sender);
    }

    /// Returns the senders of the earlier tags that match `id`, unless it is a candidate already.
    /// The caller bounds the number of candidates.
    pub fn add_candidate(&mut self, id: &BatchId) -> Option<ValidatorSet> {
        let positions = &mut self.positions[id.lane.as_usize()];
        let position = match positions.get_mut(&id.index) {
            Some(position) => position,
            None => positions.insert_new(id.index, Position::default()),
        };
        if position
            .candidates
            .iter()
            .any(|other| other.digest == id.digest)
        {
            return None;
        }
        let compute_tag =
            |sender: ValidatorIndex, digest| self.keys[sender.as_usize()].compute_tag(digest);
        let mut senders = ValidatorSet::default();
        for other in &position.candidates {
            for sender in other.senders.iter() {
                if compute_tag(sender, &other.digest) == compute_tag(sender, &id.digest) {
                    senders.insert(sender);
                }
            }
        }
        for (sender, _) in (position.unmatched)
            .extract_if(.., |(sender, tag)| compute_tag(*sender, &id.digest) == *tag)
        {
            senders.insert(sender);
            self.unmatched_counts[sender.as_usize()] -= 1;
        }
        // Nearly every position has one candidate.
        position.candidates.reserve_exact(1);
        position.candidates.push(Candidate {
            digest: id.digest,
            senders,
        });
        Some(senders)
    }

    /// Returns the peers whose tag matches the candidate `id`.
    pub fn get_senders(&self, id: &BatchId) -> ValidatorSet {
        let position = self.positions[id.lane.as_usize()].get(&id.index);
        let mut candidates = position
            .into_iter()
            .flat_map(|position| &position.candidates);
        (candidates.find(|candidate| candidate.digest == id.digest))
            .map(|it| it.senders)
            .unwrap_or_default()
    }

    pub fn count_positions(&self) -> usize {
        self.positions.iter().map(TailMap::len).sum()
    }

    /// Drops every tag of the `restarted` peers, which may no longer hold those batches.
    ///
    /// That renews their limit, so it also frees the positions that only their tags have kept.
    pub fn withdraw_tags(&mut self, restarted: ValidatorSet) {
        for position in self.positions.iter_mut().flat_map(TailMap::values_mut) {
            position.senders = position.senders.subtract(restarted);
            position
                .unmatched
                .retain(|(sender, _)| !restarted.contains(*sender));
            for candidate in &mut position.candidates {
                candidate.senders = candidate.senders.subtract(restarted);
            }
        }
        for positions in &mut self.positions {
            positions.retain(|_, it| !it.unmatched.is_empty() || !it.candidates.is_empty());
        }
        for sender in restarted.iter() {
            self.unmatched_counts[sender.as_usize()] = 0;
        }
    }

    /// Drops the positions of all lanes up to `expired_index`.
    pub fn expire_positions(&mut self, expired_index: u64) {
        for positions in &mut self.positions {
            for position in positions.remove_below(&(expired_index + 1)).into_values() {
                for (sender, _) in position.unmatched {
                    self.unmatched_counts[sender.as_usize()] -= 1;
                }
            }
        }
    }

    /// Drops the positions up to `ordered_index` and above `max_index`, and returns the senders of the latter.
    pub fn prune_lane(
        &mut self,
        lane: ValidatorIndex,
        ordered_index: u64,
        max_index: u64,
    ) -> ValidatorSet {
        let mut distant_senders = ValidatorSet::default();
        self.positions[lane.as_usize()].retain(|&index, position| {
            if index > max_index {
                distant_senders = distant_senders.union(position.senders);
            } else if index > ordered_index {
                return true;
            }
            for (sender, _) in &position.unmatched {
                self.unmatched_counts[sender.as_usize()] -= 1;
            }
            false
        });
        distant_senders
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ValidatorIndex = ValidatorIndex(0);

    fn create_fork(number: u32) -> BatchId {
        BatchId {
            lane: PEER,
            index: 5,
            digest: morrow_crypto::hash_parts(&[&number.to_le_bytes()]),
        }
    }

    fn compute_tag(id: &BatchId) -> u16 {
        TagKey::default().compute_tag(&id.digest)
    }

    #[test]
    fn false_match_does_not_hide_the_reported_batch() {
        let (mut table, mut matches, reported) = (TagTable::new(1, 8), Vec::new(), create_fork(0));
        let fork = (1..)
            .map(create_fork)
            .find(|id| compute_tag(id) == compute_tag(&reported))
            .unwrap();
        table.add_candidate(&fork);
        table.record_tag(PEER, (PEER, 5), compute_tag(&reported), &mut matches);
        assert_eq!(matches, [fork]);
        assert!(table.add_candidate(&reported).unwrap().contains(PEER));
        table.record_tag(PEER, (PEER, 5), compute_tag(&create_fork(1)), &mut matches);
        assert!(table.add_candidate(&create_fork(1)).unwrap().is_empty());
    }

    #[test]
    fn restarted_peer_can_tag_a_position_again() {
        let (mut table, mut matches, id) = (TagTable::new(1, 8), Vec::new(), create_fork(0));
        table.add_candidate(&id);
        table.record_tag(PEER, (PEER, 5), compute_tag(&id), &mut matches);
        table.withdraw_tags(ValidatorSet::from_iter([PEER]));
        assert!(table.get_senders(&id).is_empty());
        table.record_tag(PEER, (PEER, 5), compute_tag(&id), &mut matches);
        assert_eq!(matches, [id, id]);
    }

    #[test]
    fn each_restart_frees_the_positions_whose_limit_it_renews() {
        let (mut table, mut matches) = (TagTable::new(1, 8), Vec::new());
        for index in 0..1000 {
            if index % 100 == 0 {
                table.withdraw_tags(ValidatorSet::from_iter([PEER]));
            }
            table.record_tag(PEER, (PEER, index), 0, &mut matches);
        }
        assert_eq!(table.count_positions(), 8);
    }

    #[test]
    fn expiry_frees_candidates_and_the_limit_of_unmatched_tags() {
        let (mut table, mut matches) = (TagTable::new(1, 8), Vec::new());
        table.add_candidate(&create_fork(0));
        for index in [4, 6] {
            table.record_tag(PEER, (PEER, index), 0, &mut matches);
        }
        for (expired_index, expected_count) in [(5, 1), (6, 0)] {
            table.expire_positions(expired_index);
            assert_eq!(table.count_positions(), expected_count);
            assert_eq!(table.unmatched_counts, [expected_count]);
        }
    }

    #[test]
    fn limit_applies_only_to_unmatched_tags_and_ends_with_their_positions() {
        let (mut table, mut matches, id) = (TagTable::new(1, 2), Vec::new(), create_fork(0));
        for index in [1, 900, 2, 3] {
            table.record_tag(PEER, (PEER, index), 0, &mut matches);
        }
        assert_eq!(table.positions[0].iter().count(), 2);
        table.add_candidate(&id);
        table.record_tag(PEER, (PEER, 5), compute_tag(&id), &mut matches);
        assert_eq!(matches, [id]);
        assert!(table.prune_lane(PEER, 1, 100).contains(PEER));
        assert_eq!(table.unmatched_counts, [0]);
    }
}
