//! The credit that one validator has granted to a stream.
//!
//! It is only a cap. It never attracts a transfer, so a hostile validator gains nothing by granting much.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// A token bucket, stored as the time until which its tokens are spent. The submitters of one stream
/// share it, and run on one task.
#[derive(Debug, Default)]
pub struct Credit {
    /// 0 if the validator states no limit.
    bytes_per_second: AtomicU64,
    spent_until_ns: AtomicU64,
}

impl Credit {
    pub fn set_rate(&self, bytes_per_second: u64) {
        self.bytes_per_second.store(bytes_per_second, Relaxed);
    }

    pub fn is_available(&self, now: Duration) -> bool {
        self.spent_until_ns.load(Relaxed) <= now.as_nanos() as u64
    }

    /// Unused credit lasts for `burst_period`. One transfer costs at most a second.
    pub fn spend_bytes(&self, now: Duration, burst_period: Duration, byte_count: usize) {
        let rate = self.bytes_per_second.load(Relaxed);
        if let Some(cost_ns) = (byte_count as u64 * NANOSECONDS_PER_SECOND).checked_div(rate) {
            let earliest_ns = now.saturating_sub(burst_period).as_nanos() as u64;
            let start_ns = self.spent_until_ns.load(Relaxed).max(earliest_ns);
            (self.spent_until_ns).store(start_ns + cost_ns.min(NANOSECONDS_PER_SECOND), Relaxed);
        }
    }
}
