//! The clients of one generator, and the choice between them.
//!
//! A client routes each bank's transfers separately. More than one is needed only for CPU.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use morrow_client::Client;
use morrow_types::MAX_MEMBER_IDS;
use tokio::time::sleep;

use super::schedule::ScheduledSend;

/// A client verifies a block's receipts in one burst, at about 2 µs each. Above this rate the
/// load is split between clients, so that the burst adds about 50 ms at most.
const RATE_PER_CLIENT: u64 = 25_000;
/// Each client has its own connection to every validator.
const MAX_CLIENT_COUNT: u64 = 8;
/// A bank moves to the next client after this many sends in one period. So up to 5,000 transfers a
/// second it stays on one, and all its transfers benefit from what that client learns about faulty validators.
const SENDS_PER_TURN: usize = 500;
const TURN_PERIOD_US: u64 = 100_000;
/// Once a quorum is ready, how long to wait for validators that are reachable and not ready.
const READY_GRACE: Duration = Duration::from_secs(3);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(50);
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);

/// Returns the number of clients that `peak_rate` transfers a second need.
pub fn choose_client_count(peak_rate: u64) -> usize {
    peak_rate
        .div_ceil(RATE_PER_CLIENT)
        .clamp(1, MAX_CLIENT_COUNT) as usize
}

pub struct ClientSelector<'a> {
    clients: &'a [Client],
    period_index: u64,
    /// In this period, by bank.
    send_counts: Vec<usize>,
}

impl<'a> ClientSelector<'a> {
    pub fn new(clients: &'a [Client]) -> Self {
        Self {
            clients,
            period_index: 0,
            send_counts: vec![0; MAX_MEMBER_IDS],
        }
    }

    pub fn select_client(&mut self, send: &ScheduledSend) -> &'a Client {
        if self.period_index != send.offset_us / TURN_PERIOD_US {
            self.period_index = send.offset_us / TURN_PERIOD_US;
            self.send_counts.fill(0);
        }
        let bank = send.validator.as_usize();
        self.send_counts[bank] += 1;
        &self.clients[(bank + self.send_counts[bank] / SENDS_PER_TURN) % self.clients.len()]
    }
}

/// Waits until all but f of the listed validators are ready, then briefly for the others.
pub async fn wait_until_ready(client: &Client, timeout: Duration) -> Result<()> {
    let (network, node_count) = (client.get_network(), client.get_connectors().count());
    let required_count = node_count
        .saturating_sub(network.validator_count - network.quorum)
        .max(1);
    let (started_at, mut quorum_ready_at) = (Instant::now(), None);
    let mut report_at = started_at + READY_GRACE;
    loop {
        client.get_stop_cause().map_or(Ok(()), Err)?;
        let snapshot = client.get_snapshot().await;
        let ready_count = snapshot.ready_count;
        if ready_count >= required_count {
            let waited = quorum_ready_at.get_or_insert_with(Instant::now).elapsed();
            if ready_count + snapshot.failures.len() == node_count || waited >= READY_GRACE {
                tracing::debug!("{ready_count} of {node_count} validators are ready");
                return Ok(());
            }
        } else if started_at.elapsed() >= timeout || Instant::now() >= report_at {
            let failure = snapshot
                .failures
                .values()
                .next()
                .map(|reason| format!("; {reason}"));
            let state = format!(
                "{ready_count} of {node_count} validators are ready, expected {required_count}{}",
                failure.unwrap_or_default()
            );
            ensure!(started_at.elapsed() < timeout, "after {timeout:?}, {state}");
            tracing::info!("waiting: {state}");
            report_at += PROGRESS_INTERVAL;
        }
        sleep(READY_POLL_INTERVAL).await;
    }
}
