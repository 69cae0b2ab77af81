//! The two clocks of the machine.

use std::time::{Duration, SystemTime};

use morrow_core::Now;
use rustix::time::{ClockId, clock_gettime};

/// It must run while the computer is suspended. Otherwise that outage would look like a step of
/// the wall clock, and block time would not follow it.
#[cfg(target_os = "linux")]
const MONOTONIC_CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const MONOTONIC_CLOCK: ClockId = ClockId::Monotonic;

/// The origin of the machine's monotonic time.
#[derive(Clone, Copy)]
pub struct Clock(Duration);

impl Clock {
    pub fn start() -> Self {
        Self(read_monotonic_clock())
    }

    pub fn get_now(&self) -> Now {
        Now {
            monotonic: read_monotonic_clock() - self.0,
            unix_ms: read_unix_ms(),
        }
    }
}

pub fn read_unix_ms() -> u64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    unix_time.as_millis() as u64
}

fn read_monotonic_clock() -> Duration {
    let time = clock_gettime(MONOTONIC_CLOCK);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
