//! The core's token bucket, at a fixed rate and on the process's clock.

use std::time::{Duration, Instant};

use morrow_core::TokenBucket;

/// Limits a cost per second, with a burst of one second.
#[derive(Clone, Debug)]
pub struct RateLimiter {
    bucket: TokenBucket,
    cost_per_second: usize,
    burst: Duration,
    /// The bucket's time zero.
    created_at: Instant,
}

const BURST: Duration = Duration::from_secs(1);

impl RateLimiter {
    pub fn new(cost_per_second: usize) -> Self {
        Self {
            bucket: TokenBucket::default(),
            cost_per_second,
            burst: BURST,
            created_at: Instant::now(),
        }
    }

    /// Adds `cost` to the burst.
    pub fn with_extra_burst(mut self, cost: usize) -> Self {
        self.burst += Duration::from_secs_f64(cost as f64 / self.cost_per_second as f64);
        self
    }

    /// Returns `cost` of earlier charges.
    pub fn refund(&mut self, cost: usize) {
        self.bucket.refund(cost, self.cost_per_second);
    }

    pub fn charge(&mut self, now: Instant, cost: usize) {
        self.bucket
            .charge(now - self.created_at, cost, self.cost_per_second);
    }

    /// Returns the time until more work is allowed, which is zero within the limit.
    pub fn get_delay(&self, now: Instant) -> Duration {
        self.bucket
            .get_ready_time(self.burst)
            .saturating_sub(now - self.created_at)
    }

    /// Charges `cost` only if more work is allowed.
    pub fn try_charge(&mut self, now: Instant, cost: usize) -> bool {
        let is_allowed = self.get_delay(now).is_zero();
        if is_allowed {
            self.charge(now, cost);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_accumulates_only_one_burst() {
        let mut limiter = RateLimiter::new(100);
        let now = Instant::now() + Duration::from_secs(60);
        limiter.charge(now, 100);
        assert!(limiter.get_delay(now).is_zero());
        limiter.charge(now, 50);
        assert_eq!(limiter.get_delay(now), Duration::from_millis(500));
        assert!(!limiter.try_charge(now, 1));
        assert!(limiter.try_charge(now + Duration::from_millis(500), 1));
    }
}
