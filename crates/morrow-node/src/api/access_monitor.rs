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

/// Returns the client count from which each of the own bank's `own_count` clients gets its share of
/// memory. Together they get at least a quarter of the guaranteed half, because one share in 150
/// holds only a second of their submissions.
fn count_own_shares(client_count: usize, own_count: usize) -> usize {
    client_count.min(4 * own_count)
}

impl AccessMonitor {
    fn assign_shares(&self) {
        let (policy, clients) = (self.authenticator.get_policy(), &self.backend.clients);
        let client_count = (0..clients.len())
            .filter(|index| policy.has_client(*index))
            .count();
        let own_member = self.backend.health.get_own_member();
        let is_own = |index: usize| {
            policy.has_client(index)
                && own_member.is_some_and(|member| self.authenticator.is_client_of(index, member))
        };
        let own_count = (0..clients.len()).filter(|index| is_own(*index)).count();
        for client in clients {
            let share = policy.has_client(client.index).then_some(client_count);
            let own_share = is_own(client.index).then(|| count_own_shares(client_count, own_count));
            client.memory.set_share(own_share.or(share));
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

#[test]
fn own_bank_is_guaranteed_an_eighth_of_the_memory_among_many_clients() {
    let gauge = prometheus::IntGauge::new("bytes", "bytes").unwrap();
    let pool = super::quota::Pool::new(1536, 1536, "the limit", &gauge);
    let [own, greedy] = [(); 2].map(|()| pool.create_quota());
    own.set_share(Some(count_own_shares(150, 1)));
    let _rest = greedy.reserve(greedy.get_available_amount()).unwrap();
    assert_eq!(own.get_available_amount(), 192);
}
