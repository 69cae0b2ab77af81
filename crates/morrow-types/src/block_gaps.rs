//! Measures a slow network from certified block times, so a reader needs no validator's claim.

use std::time::Duration;

use crate::{Height, Parameters};

/// The median of this many gaps ignores an outage and a step of the clocks.
const GAP_COUNT: usize = 5;
/// A failed turn and the next block take about this many times the delay of a block.
const ALLOWANCE_FACTOR: u64 = 10;
/// The same for the longest timeouts at the default delay bound.
const MAX_ALLOWANCE: Duration = Duration::from_secs(20);

/// The times between the latest blocks that a reader has verified.
#[derive(Clone, Copy, Debug, Default)]
pub struct BlockGaps {
    /// The height and the timestamp of the highest block.
    latest: Option<(Height, u64)>,
    gaps_ms: [u64; GAP_COUNT],
}

impl BlockGaps {
    /// Records a verified block, unless one of at least that `height` is recorded. Heights may be skipped.
    pub fn record_block(&mut self, height: Height, timestamp_ms: u64) {
        if let Some((latest_height, latest_ms)) = self.latest {
            if height <= latest_height {
                return;
            }
            self.gaps_ms.rotate_right(1);
            self.gaps_ms[0] = timestamp_ms.saturating_sub(latest_ms) / (height.0 - latest_height.0);
        }
        self.latest = Some((height, timestamp_ms));
    }

    /// Returns how much longer than on a healthy network a block may take before it is overdue.
    pub fn get_stall_allowance(&self, parameters: Parameters) -> Duration {
        let mut gaps_ms = self.gaps_ms;
        let excess_ms = (gaps_ms.select_nth_unstable(GAP_COUNT / 2).1)
            .saturating_sub(parameters.block_interval_ms + parameters.delay_bound_ms);
        Duration::from_millis(excess_ms.saturating_mul(ALLOWANCE_FACTOR)).min(MAX_ALLOWANCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is a number of blocks, and their milliseconds.
    fn measure_allowance_seconds(steps: &[(u64, u64)]) -> u64 {
        let (mut gaps, mut height, mut timestamp_ms) = (BlockGaps::default(), Height(1), 1 << 40);
        for (block_count, elapsed_ms) in [(0, 0)].iter().chain(steps) {
            (height, timestamp_ms) = (height.plus(*block_count), timestamp_ms + elapsed_ms);
            gaps.record_block(height, timestamp_ms);
        }
        gaps.get_stall_allowance(Parameters::default()).as_secs()
    }

    #[test]
    fn only_a_series_of_slow_blocks_gives_an_allowance() {
        assert_eq!(measure_allowance_seconds(&[(1, 2_000); 3]), 9);
        assert_eq!(measure_allowance_seconds(&[(1, 60_000); 3]), 20);
        assert_eq!(measure_allowance_seconds(&[(1, 60_000); 2]), 0);
        assert_eq!(measure_allowance_seconds(&[(9, 9_000); 5]), 0);
        assert_eq!(measure_allowance_seconds(&[(0, 9_000); 5]), 0);
        let recovery = [[(1, 2_000); 3], [(1, 1_000); 3]];
        assert_eq!(measure_allowance_seconds(recovery.as_flattened()), 0);
    }
}
