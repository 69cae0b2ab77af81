//! Health signals are true only while the validator does its job.

#[cfg(target_os = "linux")]
mod disk;
mod history;
mod peers;
mod process;
pub mod recovery;

use serde_json::Value;

use crate::support::*;

impl TestNetwork {
    fn is_probe_failing(&self, index: usize, path: &str, reason: &str) -> bool {
        (self.get_http(index, path))
            .is_some_and(|(code, body)| code == 503 && body.contains(reason))
    }

    #[track_caller]
    fn wait_for_probe_failure(&self, index: usize, path: &str, reason: &str) {
        wait_until(
            &format!("{path} of validator {index} says: {reason}"),
            || self.is_probe_failing(index, path, reason),
        );
    }

    fn run_status_command(&self, index: usize) -> Value {
        let line = format!("status --node http://{}", self.get_address(index, 1));
        self.run_json(&line).remove(0)
    }
}

#[test]
fn alert_rules_and_dashboard_use_only_exported_metrics() {
    let network = TestNetwork::start(&[]);
    network.wait_until_safe_to_stop(0);
    // These have no series until there is an offense or a certificate.
    let absent = [
        "morrow_offender",
        "morrow_certificate_expiry_timestamp_seconds",
    ];
    let text = concat!(
        include_str!("../../../../../deploy/alerts.yml"),
        include_str!("../../../../../deploy/grafana-dashboard.json")
    );
    let words = text.split(|character: char| !character.is_alphanumeric() && character != '_');
    for name in words.filter(|word| word.starts_with("morrow_") && !absent.contains(word)) {
        wait_until(&format!("{name} is exported"), || {
            let (_, metrics) = network.get_http(0, "/metrics").unwrap();
            (metrics.lines()).any(|line| line.split([' ', '{']).next() == Some(name))
        });
    }
}
