//! A token bucket that takes the time and the rate as arguments.

use std::time::Duration;

/// Costs are charged after the work, so the balance can be negative.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    /// The time at which the bucket is full again. Each peer message touches one bucket, and eight
    /// of this size share a cache line.
    full_at_ns: u64,
}

/// Saturates after 584 years.
#[inline]
pub(super) fn to_nanoseconds(time: Duration) -> u64 {
    time.as_nanos().try_into().unwrap_or(u64::MAX)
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
        let start_ns = self.full_at_ns.max(to_nanoseconds(now));
        self.full_at_ns = start_ns.saturating_add(to_nanoseconds(time));
    }

    /// Returns `cost` tokens of an earlier charge.
    pub fn refund(&mut self, cost: usize, cost_per_second: usize) {
        let refund_ns = to_nanoseconds(get_drain_time(cost, cost_per_second));
        self.full_at_ns = self.full_at_ns.saturating_sub(refund_ns);
    }

    /// Lets a higher rate pay the earlier charges too. A lower one applies only to later charges.
    pub(crate) fn change_rate(&mut self, now: Duration, old_rate: usize, new_rate: usize) {
        let now_ns = to_nanoseconds(now);
        if new_rate > old_rate && self.full_at_ns > now_ns {
            let debt_ns =
                u128::from(self.full_at_ns - now_ns) * old_rate as u128 / new_rate as u128;
            self.full_at_ns = now_ns + debt_ns as u64;
        }
    }

    /// Returns the time from which more work is allowed, if the bucket holds `burst` of its rate.
    pub fn get_ready_time(&self, burst: Duration) -> Duration {
        Duration::from_nanos(self.full_at_ns).saturating_sub(burst)
    }
}
