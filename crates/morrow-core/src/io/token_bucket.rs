//! A token bucket that takes the time and the rate as arguments.

use std::time::Duration;

/// Costs are charged after the work, so the balance can be negative.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    /// The time at which the bucket is full again.
    full_at: Duration,
}

/// Returns the time in which a positive `cost_per_second` pays `cost`.
pub(crate) fn get_drain_time(cost: usize, cost_per_second: usize) -> Duration {
    Duration::from_nanos((cost as u64).saturating_mul(1_000_000_000) / cost_per_second as u64)
}

impl TokenBucket {
    /// Takes `cost` tokens from a bucket that gains `cost_per_second`.
    pub fn charge(&mut self, now: Duration, cost: usize, cost_per_second: usize) {
        self.charge_time(now, get_drain_time(cost, cost_per_second));
    }

    /// Takes the tokens that the bucket gains in `time`.
    pub(crate) fn charge_time(&mut self, now: Duration, time: Duration) {
        self.full_at = self.full_at.max(now) + time;
    }

    /// Returns `cost` tokens of an earlier charge.
    pub(crate) fn refund(&mut self, cost: usize, cost_per_second: usize) {
        self.full_at = (self.full_at).saturating_sub(get_drain_time(cost, cost_per_second));
    }

    /// Lets a higher rate pay the earlier charges too. A lower one applies only to later charges.
    pub(crate) fn change_rate(&mut self, now: Duration, old_rate: usize, new_rate: usize) {
        if new_rate > old_rate && self.full_at > now {
            let debt_ns = (self.full_at - now).as_nanos() * old_rate as u128 / new_rate as u128;
            self.full_at = now + Duration::from_nanos(debt_ns as u64);
        }
    }

    /// Returns the time from which more work is allowed, if the bucket holds `burst` of its rate.
    pub fn get_ready_time(&self, burst: Duration) -> Duration {
        self.full_at.saturating_sub(burst)
    }
}
