//! Logs each signal when it becomes false, periodically while it is, and when it is true again.

use std::sync::Arc;

use morrow_service::health::{CHECK_INTERVAL, SignalLog};
use morrow_service::logging::report_dropped_lines;

use super::Reporter;

const SLOWNESS_REASON: &str = "final blocks are slow to become durable; check CPU, disk and link";

pub async fn log_problems(reporter: Arc<Reporter>) {
    let [mut healthy, mut ready, mut voting] =
        ["healthy", "ready", "voting"].map(|name| SignalLog::new(name, 10));
    let [mut whole, mut safe] =
        ["whole", "safe to stop a validator"].map(|name| SignalLog::new(name, 60));
    let mut capacity = SignalLog::new("keeping up with the load", 60);
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let snapshot = reporter.snapshot.get();
        healthy.record_state(snapshot.get_unhealthy_reason());
        ready.record_state(reporter.describe_unreadiness(&snapshot));
        voting.record_state(snapshot.get_abstention_reason());
        whole.record_state(snapshot.get_incomplete_reason());
        safe.record_state(snapshot.get_unsafe_reason());
        capacity.record_state(snapshot.status.flow.is_too_slow.then_some(SLOWNESS_REASON));
        reporter
            .metrics
            .dropped_log_lines
            .inc_by(report_dropped_lines());
    }
}
