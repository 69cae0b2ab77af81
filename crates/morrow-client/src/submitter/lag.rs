//! Measures how much later than the fastest validator each one delivers.
//!
//! A transfer that is sent just too late for one block, and gets the first receipt of the next, has
//! the highest latency that the network explains. Lag is the latency beyond that. It needs no
//! clock but the client's, and a stall of the whole network adds none.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::Height;

/// The number of recent blocks with which a receipt is compared.
const BLOCK_HISTORY_LENGTH: usize = 32;
/// A lag is remembered for this many times its length. A validator that repeats a delay as soon as
/// it gets transfers again then raises the latency of well under 1% of them.
const MEMORY_FACTOR: u32 = 200;

#[derive(Debug)]
struct BlockTimes {
    first_received_at: Duration,
    /// Among this client's transfers in the block, and in the earlier ones known at its arrival.
    latest_sent_at: Duration,
}

/// The recent blocks that held transfers of this client.
#[derive(Debug, Default)]
pub struct BlockHistory(BTreeMap<Height, BlockTimes>);

impl BlockHistory {
    /// Records the receipt of a transfer that was sent at `sent_at`, and returns its lag.
    pub fn record_receipt(&mut self, now: Duration, height: Height, sent_at: Duration) -> Duration {
        let previous = self.0.range(..height).next_back();
        let previous_sent_at = previous.map_or(Duration::ZERO, |(_, times)| times.latest_sent_at);
        let times = self.0.entry(height).or_insert(BlockTimes {
            first_received_at: now,
            latest_sent_at: previous_sent_at,
        });
        times.latest_sent_at = times.latest_sent_at.max(sent_at);
        let lag = (previous_sent_at + now).saturating_sub(times.first_received_at + sent_at);
        if self.0.len() > BLOCK_HISTORY_LENGTH {
            self.0.pop_first();
        }
        lag
    }
}

/// The highest recent lag of one validator.
#[derive(Debug, Default)]
pub struct PeakLag {
    forgotten_at: Duration,
}

impl PeakLag {
    pub fn record_lag(&mut self, now: Duration, lag: Duration) {
        self.forgotten_at = self.forgotten_at.max(now + MEMORY_FACTOR * lag);
    }

    pub fn get_lag(&self, now: Duration) -> Duration {
        self.forgotten_at.saturating_sub(now) / MEMORY_FACTOR
    }
}
