//! The heights of the blocks that hold *early ids*: ids created more than [`crate::MAX_ID_LEAD_MS`]
//! after the block's timestamp. A search by timestamp misses those blocks, so the duplicate window,
//! lookups and retention find them here.

use std::ops::RangeInclusive;

use crate::{Height, IdAge, Network};

const MAX_RANGE_COUNT: usize = 32;
pub(crate) const MAX_EARLY_RANGE_WORDS: usize = 1 + 3 * MAX_RANGE_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct EarlyRange {
    first_height: u64,
    last_height: u64,
    /// The latest creation time of an id in these blocks.
    last_created_ms: u64,
}

impl EarlyRange {
    fn is_expired(&self, network: &Network, timestamp_ms: u64) -> bool {
        network.get_id_age(self.last_created_ms, timestamp_ms) == IdAge::Expired
    }
}

/// Ascending, disjoint ranges of heights that cover every block with an unexpired early id.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EarlyRanges {
    ranges: Vec<EarlyRange>,
    /// The timestamp of the highest covered block, or 0 if no range may grow.
    last_block_ms: u64,
}

impl EarlyRanges {
    pub(crate) fn decode(words: &[u64]) -> Self {
        let Some((&last_block_ms, words)) = words.split_first() else {
            return Self::default();
        };
        let to_range = |&[first_height, last_height, last_created_ms]: &[u64; 3]| EarlyRange {
            first_height,
            last_height,
            last_created_ms,
        };
        let ranges = words.as_chunks().0.iter().map(to_range);
        let is_valid = |range: &EarlyRange| {
            (1..=range.last_height).contains(&range.first_height) && range.last_height < u64::MAX
        };
        Self {
            ranges: ranges.filter(is_valid).collect(),
            last_block_ms,
        }
    }

    pub(crate) fn encode(&self, words: &mut Vec<u64>) {
        words.push(self.last_block_ms);
        for range in &self.ranges {
            words.extend([range.first_height, range.last_height, range.last_created_ms]);
        }
    }

    /// Records the next block, whose latest id was created at `last_created_ms`.
    ///
    /// Every validator needs every covered block, so a range never grows over blocks that retention
    /// may have pruned. It grows only within the duplicate window, and therefore with every block
    /// while no further range fits.
    pub fn record_block(
        &mut self,
        network: &Network,
        height: Height,
        timestamp_ms: u64,
        last_created_ms: u64,
    ) {
        let is_early = network.get_id_age(last_created_ms, timestamp_ms) == IdAge::TooEarly;
        let is_full = self.ranges.len() >= MAX_RANGE_COUNT;
        if !is_early && !is_full {
            return;
        }
        let is_near = self.last_block_ms >= network.get_window_start_ms(timestamp_ms);
        self.last_block_ms = timestamp_ms;
        match self.ranges.last_mut() {
            Some(range) if is_near || is_full => {
                range.last_height = height.0;
                if is_early {
                    range.last_created_ms = range.last_created_ms.max(last_created_ms);
                }
            }
            _ => self.ranges.push(EarlyRange {
                first_height: height.0,
                last_height: height.0,
                last_created_ms,
            }),
        }
    }

    /// Call before [`Self::expire`]. If the last range expires, the one before it must not grow,
    /// because the blocks between them may be pruned.
    pub(crate) fn close_expired_range(&mut self, network: &Network, timestamp_ms: u64) {
        if (self.ranges.last()).is_some_and(|range| range.is_expired(network, timestamp_ms)) {
            self.last_block_ms = 0;
        }
    }

    pub(crate) fn expire(&mut self, network: &Network, timestamp_ms: u64) {
        self.ranges
            .retain(|range| !range.is_expired(network, timestamp_ms));
        if self.ranges.is_empty() {
            self.last_block_ms = 0;
        }
    }

    /// Iterates over the ranges of heights that can hold an id created at `created_ms` or later.
    pub fn iter_heights(&self, created_ms: u64) -> impl Iterator<Item = RangeInclusive<u64>> {
        let ranges = self.ranges.iter();
        ranges
            .filter(move |range| range.last_created_ms >= created_ms)
            .map(|range| range.first_height..=range.last_height)
    }

    /// Returns the latest creation time of a covered id, or 0.
    pub fn get_last_created_ms(&self) -> u64 {
        let times = self.ranges.iter().map(|range| range.last_created_ms);
        times.max().unwrap_or(0)
    }

    /// Returns the highest covered height that is at most `limit`, or height 0 if there is none.
    pub fn find_highest(&self, limit: Height) -> Height {
        let range = self
            .ranges
            .iter()
            .rfind(|range| range.first_height <= limit.0);
        Height(range.map_or(0, |range| range.last_height.min(limit.0)))
    }
}
