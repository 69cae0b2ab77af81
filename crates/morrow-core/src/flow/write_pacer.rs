//! Limits the packets of the bulk channel, by letting frames wait for each other.
//!
//! Each forwarded shard is a packet to every peer. Hostile lanes with small batches could otherwise
//! cause so many packets that votes wait behind them. See `journal/flow-control-runs.md`.

use std::time::Duration;

/// The mean time between writes. At 150 validators, each peer then gets one every 45 ms.
const WRITE_INTERVAL: Duration = Duration::from_micros(300);
/// The writes of this much time may happen at once, so the broadcasts of one flush never wait.
const BURST: Duration = Duration::from_millis(200);

/// Decides when a driver writes its queued bulk frames. Each `now` is a monotonic time.
#[derive(Clone, Default)]
pub struct WritePacer {
    /// When the writes so far would have ended at the mean rate.
    charged_until: Duration,
}

impl WritePacer {
    /// Call after a write that has emptied its queue. Any other write is full, and cannot be saved.
    pub fn record_write(&mut self, now: Duration) {
        self.charged_until = self.charged_until.max(now) + WRITE_INTERVAL;
    }

    /// Returns the time until the next round of writes.
    pub fn get_delay(&self, now: Duration) -> Duration {
        self.charged_until.saturating_sub(now + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fifth_broadcast_to_150_peers_delays_the_next_even_after_idle_time() {
        let (mut pacer, now) = (WritePacer::default(), Duration::from_secs(60));
        let delays_ms = [(); 6].map(|()| {
            (0..150).for_each(|_| pacer.record_write(now));
            pacer.get_delay(now).as_millis()
        });
        assert_eq!(delays_ms, [0, 0, 0, 0, 25, 70]);
        assert!(pacer.get_delay(now + Duration::from_millis(70)).is_zero());
    }
}
