//! Validators 0 and 1 lose their link, and connect through validator 2 or 3.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::process::Signal;

use super::proxy::{Connection, Proxies};
use crate::support::*;

const RELAYED_TUNNELS: &str = "morrow_relayed_tunnels";
const RELAYED_PEERS: &str = "morrow_relayed_peers";

struct ProxiedNetwork {
    network: TestNetwork,
    /// By dialer and listener.
    proxies: [[Arc<Proxies>; VALIDATOR_COUNT]; VALIDATOR_COUNT],
}

impl ProxiedNetwork {
    fn start(running_count: usize) -> Self {
        Self::start_with_host(running_count, "127.0.0.1", |network| {
            network.start_validators(0..running_count)
        })
    }

    /// `host` is the name of the loopback address in `peer.addresses`.
    fn start_with_host(
        running_count: usize,
        host: &str,
        start_validators: impl FnOnce(&mut TestNetwork),
    ) -> Self {
        let mut network = TestNetwork::initialize(&[]);
        let proxies: [[Arc<Proxies>; VALIDATOR_COUNT]; VALIDATOR_COUNT] = Default::default();
        for (dialer, row) in proxies.iter().enumerate() {
            let start_proxy = |index: usize| {
                row[index]
                    .clone()
                    .start_proxy(network.get_address(index, 0))
                    .replace("127.0.0.1", host)
            };
            let addresses = (0..VALIDATOR_COUNT).map(start_proxy).collect();
            network.edit_config(dialer, |config| config.peer.addresses = addresses);
        }
        start_validators(&mut network);
        for index in 0..running_count {
            network.wait_for_metric(index, super::CONNECTED_PEERS, running_count as f64 - 1.0);
            network.wait_for_metric(index, RELAYED_PEERS, 0.0);
        }
        Self { network, proxies }
    }

    fn set_partition(&self, is_partitioned: bool) {
        for dialer in 0..2 {
            (self.proxies[dialer][1 - dialer].is_partitioned).store(is_partitioned, Relaxed);
        }
    }

    /// Discards what each of `senders` sends to the other end of the link.
    fn break_link(&self, senders: &[usize]) {
        self.set_partition(true);
        for dialer in 0..2 {
            for connection in self.proxies[dialer][1 - dialer].list_connections() {
                senders.iter().for_each(|sender| {
                    connection.silence_direction(usize::from(*sender != dialer))
                });
            }
        }
    }

    /// Returns the connections that `relay` has opened to the two ends.
    fn list_connections(&self, relay: usize) -> Vec<Arc<Connection>> {
        self.proxies[relay][..2]
            .iter()
            .flat_map(|proxies| proxies.list_connections())
            .collect()
    }
}

/// Only a quorum runs, so each receipt needs votes and batches to pass the relay.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn broken_link_is_relayed_until_it_is_repaired() {
    let proxied = ProxiedNetwork::start(3);
    let network = &proxied.network;
    for senders in [&[0, 1][..], &[0], &[1]] {
        proxied.break_link(senders);
        network.submit_transfers(100, 1_000).await;
        network.wait_for_metric(2, RELAYED_TUNNELS, 2.0);
        (0..2).for_each(|index| network.wait_for_metric(index, RELAYED_PEERS, 1.0));
        proxied.set_partition(false);
        (0..2).for_each(|index| network.wait_for_metric(index, RELAYED_PEERS, 0.0));
        network.wait_for_metric(2, RELAYED_TUNNELS, 0.0);
    }
}

/// The proxies pass a few bytes several times a second, so neither end is ever silent.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn throttled_link_is_relayed() {
    let proxied = ProxiedNetwork::start(3);
    for dialer in 0..2 {
        (proxied.proxies[dialer][1 - dialer].is_trickling).store(true, Relaxed);
    }
    proxied.network.wait_for_metric(2, RELAYED_TUNNELS, 2.0);
    proxied.network.submit_transfers(100, 1_000).await;
}

#[test]
fn tunnel_needs_no_name_lookup() {
    let directory = tempfile::tempdir().unwrap();
    let stall_path = directory.path().join("stall");
    let proxied = ProxiedNetwork::start_with_host(3, "peer.test", |network| {
        let shim = super::addresses::compile_resolver_shim(network);
        for index in 0..3 {
            let mut command = network.create_validator_command(index);
            command
                .env("LD_PRELOAD", &shim)
                .env("LOOKUP_STALL_FILE", &stall_path);
            network.spawn(index, command);
        }
    });
    proxied.network.wait_for_metric(2, RELAYED_TUNNELS, 0.0);
    std::fs::write(&stall_path, "").unwrap();
    proxied.break_link(&[0, 1]);
    proxied.network.wait_for_metric(2, RELAYED_TUNNELS, 2.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bulk_link_that_keeps_failing_beside_a_working_control_link_is_relayed() {
    let proxied = ProxiedNetwork::start(3);
    for dialer in 0..2 {
        (proxied.proxies[dialer][1 - dialer].loses_large_writes).store(true, Relaxed);
    }
    let network = &proxied.network;
    submit_transfers_until(network, || {
        network.get_metric(2, "morrow_relayed_bytes_total") >= 100_000.0
    })
    .await;
}

/// The tunnel takes longer to open than the direct dial waits for it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bulk_link_that_keeps_failing_gets_a_relay_with_slow_handshakes() {
    let proxied = ProxiedNetwork::start(3);
    for index in 0..2 {
        (proxied.proxies[index][1 - index].loses_large_writes).store(true, Relaxed);
        (proxied.proxies[2][index].handshake_delay_ms).store(1_500, Relaxed);
    }
    submit_transfers_until(&proxied.network, || {
        proxied.network.get_metric(0, RELAYED_PEERS) == 1.0
    })
    .await;
}

/// Submits large batches until `condition` holds.
async fn submit_transfers_until(network: &TestNetwork, condition: impl Fn() -> bool) {
    let submit_transfers = async {
        loop {
            network.submit_transfers(100, 4_000).await;
        }
    };
    let poll_condition = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = submit_transfers => {}
        result = tokio::time::timeout(TIMEOUT, poll_condition) => result.unwrap(),
    }
}

/// Returns four validators, of which 0 loses large packets to 1 and 2, and has bulk tunnels through 3.
async fn start_with_bulk_tunnels() -> ProxiedNetwork {
    let proxied = ProxiedNetwork::start(4);
    for (dialer, listener) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
        (proxied.proxies[dialer][listener].loses_large_writes).store(true, Relaxed);
    }
    let network = &proxied.network;
    submit_transfers_until(network, || {
        network.get_metric(3, RELAYED_TUNNELS) == 2.0 && network.get_metric(0, RELAYED_PEERS) == 2.0
    })
    .await;
    proxied
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bulk_tunnels_stay_until_the_direct_paths_carry_large_packets() {
    let proxied = start_with_bulk_tunnels().await;
    // Each end dials the direct path at least twice in this time.
    for _ in 0..100 {
        assert_eq!(proxied.network.get_metric(0, RELAYED_PEERS), 2.0);
        std::thread::sleep(Duration::from_millis(100));
    }
    for proxies in proxied.proxies.iter().flatten() {
        proxies.loses_large_writes.store(false, Relaxed);
    }
    proxied.network.wait_for_metric(0, RELAYED_PEERS, 0.0);
}

/// Padding takes over 1 s on these paths.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn repaired_long_path_replaces_its_bulk_tunnel() {
    let proxied = start_with_bulk_tunnels().await;
    for (dialer, listener) in [(0, 1), (1, 0), (0, 2), (2, 0)] {
        (proxied.proxies[dialer][listener].latency_ms).store(600, Relaxed);
    }
    proxied.network.wait_for_metric(0, RELAYED_PEERS, 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_of_only_bulk_links_is_not_safe_to_stop() {
    let network = &start_with_bulk_tunnels().await.network;
    let height = network.get_metric(0, "morrow_durable_height") + 20.0;
    wait_until("20 more blocks are durable", || {
        network.get_metric(0, "morrow_durable_height") >= height
    });
    assert_eq!(network.get_metric(3, "morrow_safe_to_stop"), 0.0);
}

/// Validator 2 is the first relay, and `disturb` applies to its tunnels but not to its own links.
async fn check_relay_is_replaced(disturb: impl Fn(&Connection)) {
    let mut proxied = ProxiedNetwork::start(3);
    let own_links = proxied.list_connections(2);
    proxied.break_link(&[0, 1]);
    proxied.network.wait_for_metric(2, RELAYED_TUNNELS, 2.0);
    proxied.network.submit_transfers(10, 0).await;
    proxied.network.start_validators(3..4);
    wait_until("validator 3 relays both channels", || {
        let is_tunnel = |connection: &&Arc<Connection>| {
            !own_links.iter().any(|link| Arc::ptr_eq(link, connection))
        };
        proxied
            .list_connections(2)
            .iter()
            .filter(is_tunnel)
            .for_each(|tunnel| disturb(tunnel));
        proxied.network.get_metric(3, RELAYED_TUNNELS) == 2.0
    });
    proxied.network.submit_transfers(10, 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_that_drops_one_direction_is_replaced() {
    check_relay_is_replaced(|tunnel| tunnel.silence_direction(0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_that_stalls_is_replaced() {
    check_relay_is_replaced(|tunnel| tunnel.delay_ms.store(600_000, Relaxed)).await;
}

/// This delay is far below the timeout that closes a silent link.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relay_that_slows_its_tunnels_is_replaced() {
    check_relay_is_replaced(|tunnel| tunnel.delay_ms.store(200, Relaxed)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relayed_link_makes_no_stop_safe_and_survives_the_crash_of_its_relay() {
    let mut proxied = ProxiedNetwork::start(4);
    (0..4).for_each(|index| proxied.network.wait_until_safe_to_stop(index));
    proxied.break_link(&[0, 1]);
    let network = &mut proxied.network;
    network.wait_for_metric(0, RELAYED_PEERS, 1.0);
    // The votes through the relay have then made the two ends timely for each other again.
    let height = network.get_metric(0, "morrow_durable_height") + 20.0;
    wait_until("20 more blocks are durable", || {
        network.get_metric(0, "morrow_durable_height") >= height
    });
    let relay = (2..4)
        .find(|index| network.get_metric(*index, RELAYED_TUNNELS) > 0.0)
        .unwrap();
    assert_eq!(network.get_metric(relay, "morrow_safe_to_stop"), 0.0);
    network.stop_validator(relay, Signal::KILL);
    network.submit_transfers(100, 0).await;
    network.wait_for_metric(5 - relay, RELAYED_TUNNELS, 2.0);
}

#[test]
fn nobody_keeps_requesting_tunnels_to_a_validator_that_is_down() {
    let network = ProxiedNetwork::start(4).network;
    network.wait_until_safe_to_stop(3);
    network.signal_validator(3, Signal::STOP);
    (0..3).for_each(|index| network.wait_for_metric(index, super::CONNECTED_PEERS, 2.0));
    let count_requests =
        || [0, 1, 2].map(|index| network.get_metric(index, "morrow_tunnel_requests_total"));
    let expected = count_requests();
    std::thread::sleep(Duration::from_secs(6));
    assert_eq!(count_requests(), expected);
}

/// Two handshake timeouts alone would take 10 s.
#[test]
fn relay_that_stalls_after_the_tls_handshake_does_not_block_further_attempts() {
    let proxied = ProxiedNetwork::start(3);
    for proxies in &proxied.proxies[2] {
        proxies.stalls_after_hello.store(true, Relaxed);
    }
    proxied.break_link(&[0, 1]);
    let count_requests = || {
        proxied
            .network
            .get_metric(0, "morrow_tunnel_requests_total")
    };
    let (first_count, start) = (count_requests(), std::time::Instant::now());
    wait_until("three tunnels are requested", || {
        count_requests() >= first_count + 3.0
    });
    assert!(
        start.elapsed() < Duration::from_secs(10),
        "{:?}",
        start.elapsed()
    );
}
