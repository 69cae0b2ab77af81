//! A configuration's limit on the bytes per second of one lane.

use std::time::Duration;

use super::limits::Role;
use crate::io::TokenBucket;

/// Receivers allow an eighth more than the owner sends, because shards are padded. Their burst
/// holds the owner's, its running admission jobs, and two seconds of delay.
pub(super) struct RateCap {
    bytes_per_second: usize,
    burst: Duration,
    bucket: TokenBucket,
}

impl RateCap {
    pub fn new(max_bytes_per_second: usize, role: Role) -> Self {
        let (bytes_per_second, burst_seconds) = match role {
            Role::Owner => (max_bytes_per_second, 1),
            _ => (max_bytes_per_second / 8 * 9, 4),
        };
        Self {
            bytes_per_second,
            burst: Duration::from_secs(burst_seconds),
            bucket: TokenBucket::default(),
        }
    }

    pub fn charge_bytes(&mut self, now: Duration, byte_count: usize) {
        self.bucket.charge(now, byte_count, self.bytes_per_second);
    }

    /// Returns the time from which the lane may add a batch.
    pub fn get_ready_time(&self) -> Duration {
        self.bucket.get_ready_time(self.burst)
    }

    pub fn get_batch_limit(&self) -> usize {
        self.bytes_per_second / 4
    }
}
