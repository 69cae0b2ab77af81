//! Times rounds of votes on one core, through the code that a validator runs and through the
//! designs that it replaces. Every timed round is checked for the right certificate and blame.

mod placement;
mod round;

use std::time::Duration;

pub use placement::{Placement, VoteKind};
pub use round::{Benchmark, BenchmarkError, Design, Measurement, Round, Scope};
use rustix::time::{ClockId, clock_gettime};

/// Returns the result of `run` and the CPU time that this thread spent in it.
pub fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let get_cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = get_cpu_time();
    let result = run();
    (result, get_cpu_time().saturating_sub(start))
}

/// The distribution of repeated measurements, in milliseconds.
#[derive(Clone, Copy, Debug, Default, serde::Serialize)]
pub struct Summary {
    /// The fastest run.
    pub min_ms: f64,
    /// The middle run.
    pub median_ms: f64,
    /// The slowest run.
    pub max_ms: f64,
}

impl Summary {
    /// Summarizes `samples`; all fields are zero if there are none.
    pub fn new(mut samples: Vec<Duration>) -> Self {
        samples.sort();
        let to_ms = |sample: Option<&Duration>| {
            sample.map_or(0.0, |sample| sample.as_micros() as f64 / 1e3)
        };
        Self {
            min_ms: to_ms(samples.first()),
            median_ms: to_ms(samples.get(samples.len() / 2)),
            max_ms: to_ms(samples.last()),
        }
    }
}
