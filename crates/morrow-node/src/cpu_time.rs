//! The process's CPU time as a metric. The library's `process_cpu_seconds_total` has whole seconds
//! only, so its rate jumps between 0 and several times the true value on a quiet validator.

use std::time::Duration;

use prometheus::Counter;
use prometheus::core::{Collector, Desc};
use prometheus::proto::MetricFamily;
use rustix::time::{ClockId, clock_gettime};

pub struct CpuTimeCollector(Counter);

impl CpuTimeCollector {
    pub fn new() -> prometheus::Result<Self> {
        Counter::new("morrow_cpu_seconds_total", "User and system CPU time.").map(Self)
    }
}

impl Collector for CpuTimeCollector {
    fn desc(&self) -> Vec<&Desc> {
        self.0.desc()
    }

    /// Each scrape fills a counter of its own, so concurrent ones cannot add an interval twice.
    fn collect(&self) -> Vec<MetricFamily> {
        let time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        let Self(counter) = Self::new().expect("the same call has succeeded before");
        counter.inc_by(time.as_secs_f64());
        counter.collect()
    }
}
