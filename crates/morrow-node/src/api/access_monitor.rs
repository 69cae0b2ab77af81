//! Applies what follows from a reload or from the time: client shares, and certificate expiry.

use std::time::{Duration, Instant};

use super::Authenticator;
use super::backend::Backend;
use super::certificates::CertificateReport;

/// Expiry is polled, because a timer would not follow a step of the wall clock.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);
const SERVER_PROBLEM: &str = "the API certificate is outside its validity period";

struct AccessMonitor {
    backend: Backend,
    authenticator: Authenticator,
    /// The latest published report, and when it was published.
    published: Option<(CertificateReport, Instant)>,
}

pub fn spawn_access_monitor(backend: Backend, authenticator: Authenticator) {
    let mut policies = authenticator.policy.subscribe();
    let mut monitor = AccessMonitor {
        backend,
        authenticator,
        published: None,
    };
    monitor.assign_shares();
    tokio::spawn(async move {
        loop {
            monitor.check_certificates();
            if tokio::time::timeout(CHECK_INTERVAL, policies.changed())
                .await
                .is_ok()
            {
                monitor.assign_shares();
            }
        }
    });
}

impl AccessMonitor {
    fn assign_shares(&self) {
        let (policy, clients) = (self.authenticator.get_policy(), &self.backend.clients);
        let client_count = (0..clients.len())
            .filter(|index| policy.has_client(*index))
            .count();
        for client in clients {
            let share = policy.has_client(client.index).then_some(client_count);
            client.memory.set_share(share);
            client.connections.set_share(share);
        }
    }

    fn check_certificates(&mut self) {
        let report = self.authenticator.check_certificates();
        if let Some((published, published_at)) = &self.published
            && *published == report
            && published_at.elapsed() < WARNING_INTERVAL
        {
            return;
        }
        report.log_warnings();
        let problem = (!report.is_server_valid).then_some(SERVER_PROBLEM);
        self.backend.health.set_api_problem(problem);
        let gauges = &self.backend.metrics.certificate_expiry;
        gauges.reset();
        for (role, path, expiry_time) in &report.expiry_times {
            gauges
                .with_label_values(&[*role, path])
                .set(*expiry_time as i64);
        }
        // Makes every connection check its certificate again.
        self.authenticator.policy.send_modify(|_| {});
        self.published = Some((report, Instant::now()));
    }
}
