//! The own batches that await a durable block, and the rate at which such blocks take them.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_types::Batch;

use crate::io::Context;
use crate::pacemaker::flow::MAX_DELIVERY_DELAY;
use crate::pacemaker::flow::MIN_CONGESTION_DELAY;

/// Returns the wait of a batch or a submission that shows congestion.
pub(crate) fn get_congestion_delay(io: &Context) -> Duration {
    io.get_delay(MAX_DELIVERY_DELAY).max(MIN_CONGESTION_DELAY)
}

/// The rate is the mean of this many target latencies, because an overload makes blocks uneven.
const RATE_PERIOD: u32 = 2;

/// Batches of an earlier run do not count, because an abandoned one stays for a whole lease.
#[derive(Default)]
pub(crate) struct PendingBatches {
    /// The index and the length of each, in ascending order.
    batches: VecDeque<(u64, usize)>,
    /// When recent blocks became durable, with the bytes that they took from `batches`.
    releases: VecDeque<(Duration, usize)>,
}

/// The target latency is the wait for a proposal plus one congestion delay.
fn get_rate_period(io: &Context) -> Duration {
    (io.get_block_interval() + get_congestion_delay(io)) * RATE_PERIOD
}

impl PendingBatches {
    pub fn push(&mut self, batch: &Batch) {
        (self.batches).push_back((batch.id.index, batch.get_byte_count()));
    }

    /// Removes the batches up to `index`, which a durable block has passed.
    pub fn release_batches(&mut self, io: &Context, index: u64) {
        let count = self.batches.partition_point(|(other, _)| *other <= index);
        if count > 0 {
            let byte_count = self.batches.drain(..count).map(|(_, length)| length).sum();
            (self.releases).retain(|(time, _)| io.now < *time + get_rate_period(io));
            self.releases.push_back((io.now, byte_count));
        }
    }

    pub fn count_bytes(&self) -> usize {
        self.batches.iter().map(|(_, length)| length).sum()
    }

    /// Returns the bytes that become durable within the target latency, at the recent rate.
    pub fn estimate_durable_bytes(&self, io: &Context) -> usize {
        let recent =
            (self.releases.iter()).filter(|(time, _)| io.now < *time + get_rate_period(io));
        recent.map(|(_, length)| length).sum::<usize>() / RATE_PERIOD as usize
    }
}
