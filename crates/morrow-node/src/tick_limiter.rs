//! Keeps periodic work from taking every turn of the consensus thread.
//!
//! A turn reads a bounded amount of input. If a tick lasts longer than its own period, one is due in
//! every turn, and the input that would make it cheap again arrives too slowly.

use std::time::Duration;

/// A shorter tick delays no other.
const MIN_SLOW_TICK: Duration = Duration::from_millis(20);
/// The most by which a timer fires late.
const MAX_TICK_DELAY: Duration = Duration::from_secs(1);

/// Gives the input as much time after a slow tick as that tick has used.
#[derive(Default)]
pub struct TickLimiter {
    next_tick_at: Duration,
}

impl TickLimiter {
    /// Returns when to tick a machine whose next timer expires at `deadline`.
    pub fn get_tick_time(&self, deadline: Duration) -> Duration {
        deadline.max(self.next_tick_at)
    }

    /// `cpu_time` excludes pauses of the process, after which the timers must fire at once.
    pub fn record_tick(&mut self, ended_at: Duration, cpu_time: Duration) {
        if cpu_time >= MIN_SLOW_TICK {
            self.next_tick_at = ended_at + cpu_time.min(MAX_TICK_DELAY);
        }
    }
}

#[test]
fn only_a_slow_tick_delays_the_next_one() {
    for (cpu_time_ms, expected_delay_ms) in [(19, 0), (600, 600), (5_000, 1_000)] {
        let (mut limiter, ended_at) = (TickLimiter::default(), Duration::from_secs(10));
        limiter.record_tick(ended_at, Duration::from_millis(cpu_time_ms));
        let delay = limiter.get_tick_time(ended_at) - ended_at;
        assert_eq!(delay, Duration::from_millis(expected_delay_ms));
    }
}
