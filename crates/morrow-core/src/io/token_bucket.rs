//! A token bucket that takes the time and the rate as arguments.

use std::time::Duration;

/// Costs are charged after the work, so the balance can be negative.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    /// The time at which the bucket is full again.
    full_at: Duration,
}

impl TokenBucket {
    /// Takes `cost` tokens from a bucket that gains `cost_per_second`.
    pub fn charge(&mut self, now: Duration, cost: usize, cost_per_second: usize) {
        let nanoseconds = cost as u128 * 1_000_000_000 / cost_per_second as u128;
        self.full_at = self.full_at.max(now) + Duration::from_nanos(nanoseconds as u64);
    }

    /// Returns the time from which more work is allowed, if the bucket holds `burst` of its rate.
    pub fn get_ready_time(&self, burst: Duration) -> Duration {
        self.full_at.saturating_sub(burst)
    }
}
