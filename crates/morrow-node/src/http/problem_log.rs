//! Logs each signal when it becomes false, periodically while it is, and when it is true again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Reporter;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Every signal is false for a moment after the start.
const STARTUP_DELAY: Duration = Duration::from_secs(10);

struct SignalLog {
    name: &'static str,
    repeat_interval: Duration,
    next_warning_at: Instant,
    has_warned: bool,
}

impl SignalLog {
    fn new(name: &'static str, repeat_seconds: u64) -> Self {
        Self {
            name,
            repeat_interval: Duration::from_secs(repeat_seconds),
            next_warning_at: Instant::now() + STARTUP_DELAY,
            has_warned: false,
        }
    }

    fn record_state(&mut self, reason: Option<impl AsRef<str>>) {
        let now = Instant::now();
        match reason {
            Some(reason) if now >= self.next_warning_at => {
                tracing::warn!(reason = reason.as_ref(), "not {}", self.name);
                self.next_warning_at = now + self.repeat_interval;
                self.has_warned = true;
            }
            Some(_) => {}
            None => {
                self.next_warning_at = now;
                if std::mem::take(&mut self.has_warned) {
                    tracing::info!("now {}", self.name);
                }
            }
        }
    }
}

pub async fn log_problems(reporter: Arc<Reporter>) {
    let [mut healthy, mut ready, mut voting] =
        ["healthy", "ready", "voting"].map(|name| SignalLog::new(name, 10));
    let [mut whole, mut safe] =
        ["whole", "safe to stop a validator"].map(|name| SignalLog::new(name, 60));
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let snapshot = reporter.snapshot.get();
        healthy.record_state(snapshot.get_unhealthy_reason());
        ready.record_state(reporter.describe_unreadiness(&snapshot));
        voting.record_state(snapshot.get_abstention_reason());
        whole.record_state(snapshot.get_incomplete_reason());
        safe.record_state(snapshot.get_unsafe_reason());
        report_dropped_lines(&reporter);
    }
}

/// If this warning is dropped too, the count rises, so it is repeated until it is written.
fn report_dropped_lines(reporter: &Reporter) {
    let counter = &reporter.metrics.dropped_log_lines;
    let total_count = (reporter.count_dropped_log_lines)();
    if total_count > counter.get() {
        counter.inc_by(total_count - counter.get());
        tracing::warn!(
            total_count,
            "log lines were dropped, because standard error is blocked or slow"
        );
    }
}
