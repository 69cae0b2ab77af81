//! The blocks below the durable height that storage lacks, and whether peers can supply them.
//!
//! A missing range is fetched downward. A peer that refuses its last block names the highest lower
//! block that it holds, which is fetched once a quorum lacks the last one, and splits the range. A
//! peer's store can have any gaps, so only such an answer shows that the peer lacks a whole range.
//!
//! A peer also refuses a block that it cannot read, so pruned heights are requested again if an
//! inventory lists them. They count as pruned until they arrive, because that list can be false.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Height, Inventory, Network, ValidatorIndex};
use rangemap::RangeInclusiveSet;

/// A block stays in the fetch list for this many failures in a row, so that its backoff applies.
const FAILURES_PER_TURN: u32 = 4;
/// Limits the requests that a false inventory causes.
const PRUNED_RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// The highest block that one peer claims, up to the end of a missing range.
#[derive(Default)]
struct HeldClaim {
    height: u64,
    /// How often the peer has not supplied the block that it named.
    failure_count: u32,
}

/// The answers to the requests for the last block of a missing range.
#[derive(Default)]
struct Refusals {
    claims: BTreeMap<ValidatorIndex, HeldClaim>,
    /// How often every reachable peer was asked.
    round_count: u32,
    /// How many peers refused in the latest of those rounds.
    peer_count: usize,
}

impl Refusals {
    /// Returns whether `peer_count` peers have just refused, and hold nothing from `first_height` on.
    fn excludes_range(&self, first_height: u64, peer_count: usize) -> bool {
        let lower_claims = (self.claims.values()).filter(|claim| claim.height < first_height);
        self.peer_count >= peer_count && lower_claims.count() >= peer_count
    }

    /// Returns whether this validator and the peers that have just refused are a `quorum`.
    fn has_quorum(&self, quorum: usize) -> bool {
        self.peer_count + 1 >= quorum
    }

    fn iter_claims_from(&self, first_height: u64) -> impl Iterator<Item = &HeldClaim> {
        (self.claims.values()).filter(move |claim| claim.height >= first_height)
    }
}

#[derive(Default)]
pub(crate) struct History {
    /// What storage last reported.
    pub inventory: Arc<Inventory>,
    missing: RangeInclusiveSet<u64>,
    /// The data log counts of fetched blocks that are not yet synced.
    unsynced: VecDeque<u64>,
    /// By the last height of a missing range.
    refusals: BTreeMap<u64, Refusals>,
    /// The heights that every peer has refused. Those that are requested again are also `missing`.
    pruned: RangeInclusiveSet<u64>,
    pruned_retry_at: Duration,
}

fn count_heights(range: &RangeInclusive<u64>) -> u64 {
    range.end() - range.start() + 1
}

impl History {
    /// A fetched block counts until it is synced.
    pub fn count_missing(&self, network: &Network) -> u64 {
        self.count_unpruned(self.missing.iter())
            - self.count_unpruned(self.iter_left_to_archive(network))
            + self.unsynced.len() as u64
    }

    fn count_unpruned<'a>(&self, ranges: impl Iterator<Item = &'a RangeInclusive<u64>>) -> u64 {
        (ranges.flat_map(|range| self.pruned.gaps(range)))
            .map(|range| count_heights(&range))
            .sum()
    }

    fn is_archived(&self, height: u64) -> bool {
        (self.inventory.archive.iter()).any(|it| it.heights.contains(height))
    }

    /// Iterates over the unavailable ranges that end in this validator's archive, as after a recovery
    /// from archives. They count as pruned, because no disk needs to have them, but are still requested.
    fn iter_left_to_archive(
        &self,
        network: &Network,
    ) -> impl Iterator<Item = &RangeInclusive<u64>> {
        (self.iter_unavailable(network)).filter(|it| self.is_archived(*it.end()))
    }

    /// Iterates over the missing ranges that no reachable peer supplied, and that a quorum lacks. This
    /// validator is one of that quorum. Each other peer gets one attempt to supply a block that it
    /// names, so that false claims cannot delay the result for long.
    fn iter_unavailable(&self, network: &Network) -> impl Iterator<Item = &RangeInclusive<u64>> {
        let unavailable = self.iter_refused().filter(|(range, refusals)| {
            refusals.excludes_range(*range.start(), network.quorum - 1)
                && (refusals.iter_claims_from(*range.start())).all(|claim| claim.failure_count > 0)
        });
        unavailable.map(|(range, _)| range)
    }

    pub fn count_unavailable(&self, network: &Network) -> u64 {
        let ranges = (self.iter_unavailable(network)).filter(|it| !self.is_archived(*it.end()));
        self.count_unpruned(ranges)
    }

    /// Returns the unavailable and the pruned heights, as ascending ranges that do not touch.
    pub fn list_unavailable_gaps(&self, network: &Network) -> Vec<RangeInclusive<Height>> {
        let mut gaps = self.pruned.clone();
        gaps.extend(self.iter_unavailable(network).cloned());
        Vec::from_iter(
            gaps.iter()
                .map(|gap| Height(*gap.start())..=Height(*gap.end())),
        )
    }

    /// Returns whether every missing block is unavailable, so that waiting would add none.
    pub fn is_complete(&self, network: &Network) -> bool {
        self.count_missing(network) == self.count_unavailable(network)
    }

    /// Leaves out the heights that the archive has, and those that storage has taken back.
    fn list_pruned_heights(&self, network: &Network) -> RangeInclusiveSet<u64> {
        let mut heights = self.pruned.clone();
        heights.extend(self.iter_left_to_archive(network).cloned());
        for stored in self.inventory.list_stored_heights().to_range_set() {
            heights.remove(stored.start..=stored.end - 1);
        }
        heights
    }

    pub fn get_pruned_count(&self, network: &Network) -> u64 {
        (self.list_pruned_heights(network).iter().map(count_heights)).sum()
    }

    /// Returns whether it is time for [`Self::retry_pruned`].
    pub(crate) fn poll_pruned_retry(&mut self, now: Duration) -> bool {
        let is_due = !self.pruned.is_empty() && now >= self.pruned_retry_at;
        if is_due || self.pruned.is_empty() {
            self.pruned_retry_at = now + PRUNED_RETRY_INTERVAL;
        }
        is_due
    }

    /// Requests the pruned heights that one of the `peer_inventories` lists.
    pub(crate) fn retry_pruned(&mut self, network: &Network, peer_inventories: &[Arc<Inventory>]) {
        let listed = (peer_inventories.iter()).flat_map(|it| it.blocks.to_range_set());
        let listed = RangeInclusiveSet::from_iter(listed.map(|it| it.start..=it.end - 1));
        for heights in &self.list_pruned_heights(network) & &listed {
            self.insert_missing(heights);
        }
    }

    pub fn has_refusals(&self) -> bool {
        !self.refusals.is_empty()
    }

    /// Call when the members change, because only the refusals of current members count.
    pub(crate) fn clear_refusals(&mut self) {
        self.refusals.clear();
    }

    pub fn add_missing(&mut self, heights: RangeInclusive<Height>) {
        if !heights.is_empty() {
            self.pruned.remove(heights.start().0..=heights.end().0);
            self.insert_missing(heights.start().0..=heights.end().0);
        }
    }

    fn insert_missing(&mut self, heights: RangeInclusive<u64>) {
        self.missing.insert(heights);
        (self.refusals).retain(|height, _| !self.missing.contains(&(height + 1)));
    }

    pub(crate) fn is_missing(&self, height: Height) -> bool {
        self.missing.contains(&height.0)
    }

    /// Returns whether the block at `height` must wait for its successor, which names its digest.
    /// It does not if a `quorum` lacks the last block of its range, which breaks the hash chain.
    pub(crate) fn awaits_successor(&self, Height(height): Height, quorum: usize) -> bool {
        self.missing.get(&(height + 1)).is_some_and(|range| {
            !self
                .refusals
                .get(range.end())
                .is_some_and(|it| it.has_quorum(quorum))
        })
    }

    /// Records that the block at `height` is safe once `write_count` data records are synced.
    pub(crate) fn record_write(&mut self, height: Height, write_count: u64) {
        self.pruned.remove(height.0..=height.0);
        self.remove_missing(height.0..=height.0);
        self.unsynced.push_back(write_count);
    }

    pub(crate) fn record_sync(&mut self, synced_count: u64) {
        self.unsynced.retain(|count| *count > synced_count);
    }

    /// Stops fetching the blocks up to `height`, which are past this validator's retention. Storage
    /// keeps the `pinned` ones in any case.
    pub(crate) fn expire_through(&mut self, height: Height, pinned: &RangeInclusiveSet<u64>) {
        for heights in pinned.gaps(&(0..=height.0)) {
            self.pruned.remove(heights.clone());
            self.remove_missing(heights);
        }
    }

    fn remove_missing(&mut self, heights: RangeInclusive<u64>) {
        (self.refusals).retain(|height, _| !heights.contains(height));
        self.missing.remove(heights);
    }

    /// Returns the last height and the refusals of the missing range with `height`.
    fn get_refusals_mut(&mut self, height: u64) -> Option<(u64, &mut Refusals)> {
        let last_height = *self.missing.get(&height)?.end();
        Some((last_height, self.refusals.entry(last_height).or_default()))
    }

    /// Records that `peer` has refused `height`, and holds no block between `held_height` and it.
    pub(crate) fn record_held_height(
        &mut self,
        peer: ValidatorIndex,
        Height(height): Height,
        Height(held_height): Height,
    ) {
        if let Some((last_height, refusals)) = self.get_refusals_mut(height) {
            let claim = if height == last_height {
                Some(refusals.claims.entry(peer).or_default())
            } else {
                (refusals.claims.get_mut(&peer)).filter(|claim| claim.height == height)
            };
            if let Some(claim) = claim {
                // A changed claim counts too, or a peer could avoid every attempt.
                let has_failed =
                    claim.height == height || ![0, held_height].contains(&claim.height);
                claim.failure_count = claim.failure_count.saturating_add(has_failed.into());
                claim.height = held_height.min(height);
            }
        }
    }

    /// Records that every reachable peer was asked for `height`, and that `peer_count` refused.
    pub(crate) fn record_refusals(&mut self, Height(height): Height, peer_count: usize) {
        let Some((last_height, refusals)) = self.get_refusals_mut(height) else {
            return;
        };
        if height == last_height {
            refusals.round_count = refusals.round_count.saturating_add(1);
            refusals.peer_count = peer_count;
        }
        for claim in (refusals.claims.values_mut()).filter(|claim| claim.height == height) {
            claim.failure_count = claim.failure_count.saturating_add(1);
        }
    }

    /// Iterates, highest first, over the missing ranges whose last block no reachable peer supplied.
    fn iter_refused(&self) -> impl Iterator<Item = (&RangeInclusive<u64>, &Refusals)> {
        (self.refusals.iter().rev())
            .filter(|(_, refusals)| refusals.round_count > 0)
            .filter_map(|(height, refusals)| Some((self.missing.get(height)?, refusals)))
    }

    /// Counts the blocks that `peer_count` peers lack as pruned instead of missing. A claim up to
    /// `retired_height` that has failed prevents nothing, because too few peers may hold that block
    /// to prove it. [`Self::retry_pruned`] requests it again.
    pub fn abandon_refused(&mut self, peer_count: usize, retired_height: Height) {
        let excluded = self.iter_refused().filter(|(range, refusals)| {
            let void_claims = refusals.claims.values().filter(|claim| {
                claim.height < *range.start()
                    || (claim.height <= retired_height.0 && claim.failure_count > 0)
            });
            refusals.peer_count >= peer_count && void_claims.count() >= peer_count
        });
        for range in Vec::from_iter(excluded.map(|(range, _)| range.clone())) {
            self.pruned.insert(range.clone());
            self.remove_missing(range);
        }
    }

    /// Returns up to `count` heights to fetch, those with the fewest failures first. Refused ones
    /// stay in the list, because a peer may return.
    pub(crate) fn list_next_heights(&self, count: usize, quorum: usize) -> Vec<Height> {
        let is_new = |range: &&RangeInclusive<u64>| {
            (self.refusals.get(range.end())).is_none_or(|refusals| refusals.round_count == 0)
        };
        let new_ranges = self.missing.iter().rev().filter(is_new);
        let new_heights = new_ranges.flat_map(|range| range.clone().rev());
        let mut candidates = Vec::from_iter(new_heights.take(count).map(|height| (0, height)));
        for (range, refusals) in self.iter_refused() {
            if refusals.has_quorum(quorum) {
                let claims = refusals.iter_claims_from(*range.start());
                candidates.extend(claims.map(|claim| (claim.failure_count, claim.height)));
            }
            candidates.push((refusals.round_count, *range.end()));
        }
        candidates.sort_by_key(|(failure_count, _)| failure_count.div_ceil(FAILURES_PER_TURN));
        let mut listed = BTreeSet::new();
        let heights = candidates.into_iter().map(|(_, height)| Height(height));
        (heights.filter(|height| listed.insert(*height)).take(count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Bls;
    use morrow_types::{ArchiveInventory, Genesis, Parameters, RangeList};

    use super::*;

    fn create_network() -> Network {
        (Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]).0).to_network()
    }

    #[test]
    fn refused_range_that_ends_in_the_archive_is_not_missing_and_is_still_requested() {
        let (mut history, network) = (History::default(), create_network());
        history.add_missing(Height(1)..=Height(9));
        let get_counts = |history: &mut History, archived: std::ops::Range<u64>| {
            Arc::make_mut(&mut history.inventory).archive = Some(ArchiveInventory {
                heights: RangeList::from_ascending(std::iter::once(archived)),
                ..Default::default()
            });
            [
                History::count_missing,
                History::count_unavailable,
                History::get_pruned_count,
            ]
            .map(|count| count(history, &network))
        };
        assert_eq!(get_counts(&mut history, 1..20), [9, 0, 0]);
        for peer in [1, 2].map(ValidatorIndex) {
            history.record_held_height(peer, Height(9), Height(0));
        }
        history.record_refusals(Height(9), 2);
        assert_eq!(get_counts(&mut history, 10..20), [9, 9, 0]);
        assert_eq!(get_counts(&mut history, 4..20), [0, 0, 3]);
        assert_eq!(get_counts(&mut history, 1..20), [0, 0, 0]);
        assert_eq!(history.list_next_heights(1, 3), [Height(9)]);
    }

    #[test]
    fn unprovable_block_of_a_retired_key_counts_as_pruned_after_its_attempt() {
        let (mut history, network) = (History::default(), create_network());
        history.add_missing(Height(1)..=Height(9));
        for (peer, held_height) in [(1, 5), (2, 0), (3, 0)] {
            history.record_held_height(ValidatorIndex(peer), Height(9), Height(held_height));
        }
        history.record_refusals(Height(9), 3);
        history.abandon_refused(3, Height(20));
        history.record_refusals(Height(5), 3);
        history.abandon_refused(3, Height(4));
        assert_eq!(history.count_missing(&network), 9);
        history.abandon_refused(3, Height(20));
        assert_eq!(history.count_missing(&network), 0);
    }

    #[test]
    fn expiry_keeps_pinned_blocks_in_the_fetch_list() {
        let mut history = History::default();
        history.add_missing(Height(1)..=Height(9));
        history.expire_through(Height(8), &RangeInclusiveSet::from_iter([3..=4]));
        assert_eq!(history.list_next_heights(12, 3), [9, 4, 3].map(Height));
    }

    #[test]
    fn expired_blocks_no_longer_count_as_pruned_by_peers() {
        let mut history = History::default();
        history.add_missing(Height(1)..=Height(9));
        history.record_held_height(ValidatorIndex(1), Height(9), Height(0));
        history.record_refusals(Height(9), 1);
        history.abandon_refused(1, Height(0));
        assert_eq!(history.get_pruned_count(&create_network()), 9);
        history.expire_through(Height(7), &RangeInclusiveSet::new());
        assert_eq!(history.get_pruned_count(&create_network()), 2);
    }

    #[test]
    fn blocks_that_storage_takes_back_no_longer_count_as_pruned_by_peers() {
        let mut history = History::default();
        history.add_missing(Height(1)..=Height(9));
        history.record_held_height(ValidatorIndex(1), Height(9), Height(0));
        history.record_refusals(Height(9), 1);
        history.abandon_refused(1, Height(0));
        Arc::make_mut(&mut history.inventory).blocks =
            RangeList::from_ascending([1..7, 10..u64::MAX].into_iter());
        assert_eq!(history.get_pruned_count(&create_network()), 3);
    }

    #[test]
    fn refused_ranges_do_not_keep_lower_ones_from_being_fetched() {
        let mut history = History::default();
        for height in [10, 20, 30].map(Height) {
            history.add_missing(height..=height);
        }
        for height in [20, 30].map(Height) {
            history.record_refusals(height, 2);
        }
        assert_eq!(history.list_next_heights(2, 3), [10, 30].map(Height));
    }
}
