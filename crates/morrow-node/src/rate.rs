//! A token bucket.

use std::time::{Duration, Instant};

/// Limits a cost per second, with a burst of one second. Costs are charged after the work, so
/// the balance can be negative.
#[derive(Clone, Debug)]
pub struct RateLimiter {
    rate: f64,
    /// The time at which the bucket is full again.
    full_at: Instant,
}

const BURST: Duration = Duration::from_secs(1);

impl RateLimiter {
    pub fn new(cost_per_second: usize) -> Self {
        Self {
            rate: cost_per_second as f64,
            full_at: Instant::now(),
        }
    }

    pub fn charge(&mut self, now: Instant, cost: usize) {
        self.full_at = self.full_at.max(now) + Duration::from_secs_f64(cost as f64 / self.rate);
    }

    /// Returns the time until more work is allowed, which is zero within the limit.
    pub fn get_delay(&self, now: Instant) -> Duration {
        self.full_at.saturating_duration_since(now + BURST)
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
