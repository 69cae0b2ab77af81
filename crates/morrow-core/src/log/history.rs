//! The blocks below the durable height that storage lacks, and whether peers can supply them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use morrow_types::{Height, Network};
use rangemap::RangeInclusiveSet;

#[derive(Default)]
pub(crate) struct History {
    missing: RangeInclusiveSet<u64>,
    /// The data log counts of fetched blocks that are not yet synced.
    unsynced: VecDeque<u64>,
    /// For the ends of missing ranges that no reachable peer supplied, how many peers refused.
    refusal_counts: BTreeMap<u64, usize>,
    pruned_count: u64,
}

fn count_heights(range: &RangeInclusive<u64>) -> u64 {
    range.end() - range.start() + 1
}

impl History {
    /// A fetched block counts until it is synced.
    pub fn count_missing(&self) -> u64 {
        self.missing.iter().map(count_heights).sum::<u64>() + self.unsynced.len() as u64
    }

    /// Counts the missing blocks that no reachable peer supplied, and that a quorum lacks. This
    /// validator is one of that quorum, and the others have refused the block.
    pub fn count_unavailable(&self, network: &Network) -> u64 {
        self.iter_refused(network.quorum - 1)
            .map(count_heights)
            .sum()
    }

    /// Returns whether every missing block is unavailable, so that waiting would add none.
    pub fn is_complete(&self, network: &Network) -> bool {
        self.count_missing() == self.count_unavailable(network)
    }

    pub fn get_pruned_count(&self) -> u64 {
        self.pruned_count
    }

    pub fn has_refusals(&self) -> bool {
        !self.refusal_counts.is_empty()
    }

    pub fn add_missing(&mut self, heights: RangeInclusive<Height>) {
        if !heights.is_empty() {
            self.missing.insert(heights.start().0..=heights.end().0);
        }
    }

    pub(super) fn is_missing(&self, height: Height) -> bool {
        self.missing.contains(&height.0)
    }

    /// Records that the block at `height` is safe once `write_count` data records are synced.
    pub(super) fn record_write(&mut self, height: Height, write_count: u64) {
        self.remove_missing(height.0..=height.0);
        self.unsynced.push_back(write_count);
    }

    pub(super) fn record_sync(&mut self, synced_count: u64) {
        self.unsynced.retain(|count| *count > synced_count);
    }

    /// Stops fetching the blocks up to `height`, which are past this validator's retention.
    pub(super) fn expire_through(&mut self, height: Height) {
        self.remove_missing(0..=height.0);
    }

    fn remove_missing(&mut self, heights: RangeInclusive<u64>) {
        (self.refusal_counts).retain(|height, _| !heights.contains(height));
        self.missing.remove(heights);
    }

    /// Records that every reachable peer was asked for `height`, and that `peer_count` refused.
    pub(super) fn record_refusals(&mut self, Height(height): Height, peer_count: usize) {
        let range = self.missing.get(&height);
        if range.is_some_and(|range| [*range.start(), *range.end()].contains(&height)) {
            self.refusal_counts.insert(height, peer_count);
        }
    }

    /// Retention removes a prefix, so the last block decides. The first is checked too, because a
    /// peer that keeps all history also refuses a block that is damaged.
    fn iter_refused(&self, peer_count: usize) -> impl Iterator<Item = &RangeInclusive<u64>> {
        let is_refused = move |height| self.refusal_counts.get(height) >= Some(&peer_count);
        (self.missing.iter())
            .filter(move |range| is_refused(range.start()) && is_refused(range.end()))
    }

    /// Counts the blocks that `peer_count` peers refused as pruned instead of missing.
    pub fn abandon_refused(&mut self, peer_count: usize) {
        for range in Vec::from_iter(self.iter_refused(peer_count).cloned()) {
            self.pruned_count += count_heights(&range);
            self.remove_missing(range);
        }
    }

    /// Returns up to `count` heights to fetch. Each range is fetched downward until a block is
    /// refused, then upward until another is. Both stay in the list, because a peer may return.
    pub(super) fn list_next_heights(&self, count: usize) -> Vec<Height> {
        let mut heights = Vec::new();
        for range in self.missing.iter().rev().take(count) {
            let (start, end) = (*range.start(), *range.end());
            if self.refusal_counts.contains_key(&end) {
                let is_start_refused = self.refusal_counts.contains_key(&start);
                heights.push(end);
                heights.extend((start..end).take(if is_start_refused { 1 } else { count }));
            } else {
                heights.extend((start..=end).rev().take(count));
            }
        }
        heights.into_iter().take(count).map(Height).collect()
    }
}
