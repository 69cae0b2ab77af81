//! The in-memory record of which blocks are stored.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{ClockState, Handover, Network};
use rangemap::RangeInclusiveSet;

use crate::index::IndexEntry;
use crate::unread_frames::UnreadFrames;

/// The index entries kept in memory: the default duplicate window at 5 blocks a second.
const MAX_RECENT_ENTRIES: usize = 2048;
/// A run never crosses a multiple of this power of two, so its entries are in one index file.
const MAX_RUN_HEIGHTS: u64 = 32;

/// Which blocks are readable. It changes only after a sync, and no I/O runs under its lock.
pub(crate) struct Catalog {
    /// The first retained height.
    pub first_height: u64,
    /// The highest stored height, even if that block was then found damaged.
    pub height: u64,
    /// The heights that are stored and not known to be damaged.
    pub held: RangeInclusiveSet<u64>,
    /// The heights that are kept even below `first_height`, because they hold unexpired early ids.
    pub pinned: RangeInclusiveSet<u64>,
    /// See [`crate::ArchivedHeights::intact`].
    pub archived: RangeInclusiveSet<u64>,
    /// See [`crate::ArchivedHeights::verified`].
    pub verified: RangeInclusiveSet<u64>,
    pub is_archive_failing: bool,
    /// The lost heights for which retention no longer waits. See [`crate::LostBlockTimer`].
    pub released: RangeInclusiveSet<u64>,
    /// The heights found damaged in this run and not yet replaced.
    pub damaged: RangeInclusiveSet<u64>,
    /// The heights found damaged since the last [`crate::BlockReader::take_damaged_heights`].
    pub unreported_damage: RangeInclusiveSet<u64>,
    /// Like `damaged`, but of all runs. Other absent heights can still have index entries of abandoned blocks.
    pub previously_held: RangeInclusiveSet<u64>,
    /// The heights that a start has dropped because it could read no block at or above them.
    pub dropped: RangeInclusiveSet<u64>,
    /// See [`crate::manifest::DroppedBlocks::segment_heights`].
    pub segment_heights: BTreeMap<u32, u64>,
    /// By segment number.
    pub unread_frames: BTreeMap<u32, UnreadFrames>,
    /// Every entry that is not in the index files yet, and the highest of the others.
    pub entries: BTreeMap<u64, IndexEntry>,
    /// Counts replaced blocks, so that a slow reader of an old copy does not mark the new one.
    pub replacement_count: u64,
    /// Whether a reader has changed `held` since the last manifest.
    pub is_manifest_outdated: bool,
    /// Whether an index file has lost some of `entries`.
    pub is_index_outdated: bool,
    pub was_damaged_at_start: bool,
    /// Whether the start has found no current vote log, as in a copy of the directory.
    pub lacked_votes_at_start: bool,
    /// The latest epoch after the first.
    pub epoch_network: Option<Network>,
    /// By the height of each stored handover, the block interval after it.
    pub block_intervals_ms: BTreeMap<u64, u64>,
    /// By epoch, the handovers that the data log has restored or appended.
    pub handovers: BTreeMap<u64, Arc<Handover>>,
    /// See [`morrow_types::Inventory::evidence_digest`].
    pub evidence_digest: Option<Digest>,
}

pub(crate) fn to_range(heights: &RangeInclusive<u64>) -> Range<u64> {
    *heights.start()..heights.end().saturating_add(1)
}

impl Catalog {
    pub fn new() -> Self {
        Self {
            first_height: 1,
            height: 0,
            held: RangeInclusiveSet::new(),
            pinned: RangeInclusiveSet::new(),
            archived: RangeInclusiveSet::new(),
            verified: RangeInclusiveSet::new(),
            is_archive_failing: false,
            released: RangeInclusiveSet::new(),
            damaged: RangeInclusiveSet::new(),
            unreported_damage: RangeInclusiveSet::new(),
            previously_held: RangeInclusiveSet::new(),
            dropped: RangeInclusiveSet::new(),
            segment_heights: BTreeMap::new(),
            unread_frames: BTreeMap::new(),
            entries: BTreeMap::new(),
            replacement_count: 0,
            is_manifest_outdated: false,
            is_index_outdated: false,
            was_damaged_at_start: false,
            lacked_votes_at_start: false,
            epoch_network: None,
            block_intervals_ms: BTreeMap::new(),
            handovers: BTreeMap::new(),
            evidence_digest: None,
        }
    }

    /// Adds up the intervals of the blocks after `height` up to `last_height`, each in its own epoch.
    /// None counts for less than the latest interval, by which catch-up stops fetching old blocks.
    pub fn sum_block_intervals_ms(&self, genesis: &Network, height: u64, last_height: u64) -> u64 {
        let epochs = self.block_intervals_ms.range(..last_height).rev();
        let latest_ms =
            (self.epoch_network.as_ref().unwrap_or(genesis).parameters).block_interval_ms;
        let (mut total_ms, mut end) = (0_u64, last_height);
        for (start, interval_ms) in epochs.chain([(&0, &genesis.parameters.block_interval_ms)]) {
            let block_count = end.saturating_sub(height.max(*start));
            (total_ms, end) = (
                total_ms.saturating_add(block_count.saturating_mul(latest_ms.max(*interval_ms))),
                *start,
            );
        }
        total_ms
    }

    pub fn insert_block(&mut self, height: u64, entry: IndexEntry) {
        if self.held.contains(&height) || self.damaged.contains(&height) {
            self.replacement_count += 1;
            self.damaged.remove(height..=height);
        }
        self.previously_held.remove(height..=height);
        self.dropped.remove(height..=height);
        self.held.insert(height..=height);
        self.height = self.height.max(height);
        self.entries.insert(height, entry);
    }

    /// Forgets every block above `height`, because other blocks will take those heights.
    pub fn truncate_blocks(&mut self, height: u64) {
        for heights in [
            &mut self.held,
            &mut self.damaged,
            &mut self.previously_held,
            &mut self.dropped,
        ] {
            heights.remove(height + 1..=u64::MAX);
        }
        for frames in self.unread_frames.values_mut() {
            frames.max_height = frames.max_height.min(height);
        }
        self.entries.split_off(&(height + 1));
        self.height = self.held.last().map_or(0, |range| *range.end());
        self.first_height = self.first_height.min(height + 1);
    }

    /// Keeps retention from deleting `segment` until `height` is pruned.
    pub fn retain_segment(&mut self, segment: u32, height: u64) {
        let highest = self.segment_heights.entry(segment).or_default();
        *highest = height.max(*highest);
    }

    /// Sets `pinned` from the `lane_indexes` of the highest block.
    pub fn pin_blocks(&mut self, network: &Network, lane_indexes: &[u64]) {
        let clock = ClockState::decode(network, lane_indexes);
        self.pinned = clock.early_ranges.iter_heights(0).collect();
    }

    /// Returns the heights whose blocks were stored and are not readable now. Unread frames can hold
    /// any absent height.
    pub fn list_lost_heights(&self) -> RangeInclusiveSet<u64> {
        let mut heights = &self.previously_held | &self.dropped;
        if !self.unread_frames.is_empty() && self.first_height <= self.height {
            heights.extend(self.held.gaps(&(self.first_height..=self.height)));
        }
        heights
    }

    /// Returns the heights that retention keeps until they are uploaded and indexed.
    pub fn list_protected_heights(&self) -> RangeInclusiveSet<u64> {
        let mut heights = self.list_lost_heights();
        (self.released.iter()).for_each(|it| heights.remove(it.clone()));
        &heights | &self.held
    }

    pub fn is_archived(&self, heights: RangeInclusive<u64>) -> bool {
        !self.is_archive_failing && self.archived.gaps(&heights).next().is_none()
    }

    pub fn is_retained(&self, height: u64) -> bool {
        height >= self.first_height || self.pinned.contains(&height)
    }

    /// Forgets the blocks below `first_height` that are not pinned.
    pub fn prune_blocks(&mut self, first_height: u64) {
        self.first_height = self.first_height.max(first_height);
        for heights in self.pinned.gaps(&(0..=self.first_height - 1)) {
            self.held.remove(heights.clone());
            self.previously_held.remove(heights.clone());
            self.dropped.remove(heights.clone());
            self.released.remove(heights.clone());
            self.damaged.remove(heights);
        }
        (self.segment_heights).retain(|_, height| *height >= self.first_height);
    }

    /// Drops the oldest entries. All of them must be in the index files.
    pub fn trim_entries(&mut self) {
        while self.entries.len() > MAX_RECENT_ENTRIES {
            self.entries.pop_first();
        }
    }

    /// Returns the run of held heights that starts with the lowest one at or above `height`.
    pub fn find_next_run(&self, height: u64) -> Option<RangeInclusive<u64>> {
        let range = self.held.overlapping(height..=u64::MAX).next()?;
        let first = height.max(*range.start());
        Some(first..=(first | (MAX_RUN_HEIGHTS - 1)).min(*range.end()))
    }

    /// Returns the run of held heights that ends with the highest one at or below `height`.
    pub fn find_previous_run(&self, height: u64) -> Option<RangeInclusive<u64>> {
        let range = self.held.overlapping(0..=height).next_back()?;
        let last = height.min(*range.end());
        Some((last & !(MAX_RUN_HEIGHTS - 1)).max(*range.start())..=last)
    }
}
