//! Applies what follows from a reload or from the time: client shares, and certificate expiry.

use std::time::Duration;

use morrow_service::certificates::CertificateLog;

use super::Authenticator;
use super::backend::Backend;

/// Expiry is polled, because a timer would not follow a step of the wall clock.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

struct AccessMonitor {
    backend: Backend,
    authenticator: Authenticator,
    log: CertificateLog,
}

pub fn spawn_access_monitor(backend: Backend, authenticator: Authenticator) {
    let mut policies = authenticator.policy.subscribe();
    let mut monitor = AccessMonitor {
        backend,
        authenticator,
        log: CertificateLog::default(),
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
        let Some(report) = self.log.record_report(report) else {
            return;
        };
        self.backend
            .health
            .set_api_problem(report.get_server_problem());
        let gauges = &self.backend.metrics.certificate_expiry;
        gauges.reset();
        for (role, path, expiry_time) in &report.expiry_times {
            gauges
                .with_label_values(&[*role, path])
                .set(*expiry_time as i64);
        }
        // Makes every connection check its certificate again.
        self.authenticator.policy.send_modify(|_| {});
    }
}
