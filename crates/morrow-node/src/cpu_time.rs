//! Processor times as metrics.

use std::time::Duration;

use prometheus::core::{Collector, Desc, Describer};
use prometheus::proto::MetricFamily;
use prometheus::{Counter, Opts};
use rustix::time::{ClockId, clock_gettime};

/// Returns the process's CPU time. The library's `process_cpu_seconds_total` has whole seconds
/// only, so its rate jumps between 0 and several times the true value on a quiet validator.
pub fn read_cpu_time() -> Option<Duration> {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).ok()
}

/// Returns the calling thread's CPU time.
pub fn read_thread_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// Returns the mean time for which the hypervisor has kept each of this machine's cores waiting.
#[cfg(target_os = "linux")]
pub fn read_steal_time() -> Option<Duration> {
    let statistics = <procfs::KernelStats as procfs::CurrentSI>::current().ok()?;
    Duration::from_millis(statistics.total.steal_ms()?)
        .checked_div(statistics.cpu_time.len() as u32)
}

#[cfg(not(target_os = "linux"))]
pub fn read_steal_time() -> Option<Duration> {
    None
}

/// A counter that is read at each scrape. It has no series if the system does not report its time.
pub struct TimeCollector {
    description: Desc,
    options: Opts,
    read_time: fn() -> Option<Duration>,
}

impl TimeCollector {
    pub fn new(
        name: &str,
        help: &str,
        read_time: fn() -> Option<Duration>,
    ) -> prometheus::Result<Self> {
        let options = Opts::new(name, help);
        Ok(Self {
            description: options.describe()?,
            options,
            read_time,
        })
    }
}

impl Collector for TimeCollector {
    fn desc(&self) -> Vec<&Desc> {
        vec![&self.description]
    }

    /// Each scrape fills a counter of its own, so concurrent ones cannot add an interval twice.
    fn collect(&self) -> Vec<MetricFamily> {
        let Some(time) = (self.read_time)() else {
            return Vec::new();
        };
        let counter =
            Counter::with_opts(self.options.clone()).expect("`new` has checked the options");
        counter.inc_by(time.as_secs_f64());
        counter.collect()
    }
}
