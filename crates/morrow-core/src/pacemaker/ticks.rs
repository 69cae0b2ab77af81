//! Ticks: the times at which blocks can be due.
//!
//! Ticks are multiples of the block interval on the wall clock, so validators agree on them without
//! a message, and no leader can move them. Only the clock's phase is used: a wrong clock shifts the
//! ticks by less than one interval.

use std::time::Duration;

use crate::io::Context;

/// The wall clock has a resolution of 1 ms, so a smaller change of phase is noise.
const PHASE_TOLERANCE_US: u64 = 2000;

/// An endless series of monotonic times.
#[derive(Clone, Copy)]
pub(crate) struct Ticks {
    interval_us: u64,
    /// The wall clock minus the monotonic clock, modulo the interval.
    phase_us: u64,
    ticks_per_interval: u64,
}

impl Ticks {
    /// Returns one tick per block interval.
    pub fn new(io: &Context) -> Self {
        let interval_us = io.network.parameters.block_interval_ms * 1000;
        let wall_us = io.unix_ms % io.network.parameters.block_interval_ms * 1000;
        let monotonic_us = io.now.as_micros() as u64 % interval_us;
        Self {
            interval_us,
            phase_us: (wall_us + interval_us - monotonic_us) % interval_us,
            ticks_per_interval: 1,
        }
    }

    /// Follows a drift or a step of the wall clock.
    pub fn update_phase(&mut self, io: &Context) {
        let phase_us = Self::new(io).phase_us;
        let change_us = phase_us.abs_diff(self.phase_us);
        if change_us.min(self.interval_us - change_us) > PHASE_TOLERANCE_US {
            self.phase_us = phase_us;
        }
    }

    /// Divides the interval into equal parts of at least `min_period`.
    pub fn divide(self, min_period: Duration) -> Self {
        let ticks_per_interval =
            (self.interval_us / (min_period.as_micros() as u64).max(1000)).max(1);
        Self {
            ticks_per_interval,
            ..self
        }
    }

    pub fn get_period(&self) -> Duration {
        Duration::from_micros(self.interval_us / self.ticks_per_interval)
    }

    /// Returns the first tick at or after `time`.
    pub fn get_next_tick(&self, time: Duration) -> Duration {
        let time_us = time.as_nanos().div_ceil(1000) as u64;
        let offset_us = (time_us + self.phase_us) % self.interval_us;
        let tick_index = (offset_us * self.ticks_per_interval).div_ceil(self.interval_us);
        let tick_offset_us = tick_index * self.interval_us / self.ticks_per_interval;
        Duration::from_micros(time_us + tick_offset_us - offset_us)
    }

    /// Divides each period into equal parts of at most `max_period`.
    pub fn subdivide(self, max_period: Duration) -> Self {
        let max_period_us = (max_period.as_micros() as u64).max(1000);
        let part_count = (self.interval_us / self.ticks_per_interval).div_ceil(max_period_us);
        Self {
            ticks_per_interval: self.ticks_per_interval * part_count,
            ..self
        }
    }
}
