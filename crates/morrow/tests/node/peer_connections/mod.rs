//! Peer connections that are silent or slow, addresses that misbehave, and the limit on open files.

#[cfg(target_os = "linux")]
mod addresses;
pub mod proxy;
mod relays;

use std::io::Write;
use std::net::TcpStream;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use morrow_types::MAX_MEMO_BYTES;

use self::proxy::{Connection, Proxies};
use crate::support::*;

const CONNECTED_PEERS: &str = "morrow_connected_peers";

/// Starts only a quorum, so that a receipt needs every link. Also returns the bulk connections.
fn start_behind_proxies() -> (TestNetwork, Arc<Proxies>, Vec<Arc<Connection>>) {
    let mut network = TestNetwork::initialize(&[]);
    let proxies = Proxies::install(&network);
    network.start_validators(0..3);
    let mut idle_connections = Vec::new();
    wait_until("only the bulk connections are idle", || {
        idle_connections.clear();
        idle_connections = proxies.list_connections();
        idle_connections.retain(|it| it.get_idle_time() > Duration::from_secs(1));
        idle_connections.len() == 3
    });
    (network, proxies, idle_connections)
}

async fn check_silenced_bulk_connections(directions: &[usize]) {
    let (network, _proxies, connections) = start_behind_proxies();
    for direction in directions {
        (connections.iter()).for_each(|connection| connection.silence_direction(*direction));
    }
    network.submit_transfers(10, 0).await;
    let connections: Vec<_> = connections
        .into_iter()
        .map(|it| Arc::downgrade(&it))
        .collect();
    wait_until("every dead connection is closed", || {
        connections.iter().all(|it| it.strong_count() == 0)
    });
    (0..3).for_each(|index| network.wait_for_metric(index, CONNECTED_PEERS, 2.0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connections_that_a_proxy_discards_are_replaced() {
    check_silenced_bulk_connections(&[0, 1]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_that_are_dead_in_one_direction_are_replaced() {
    check_silenced_bulk_connections(&[1]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn silent_peers_count_as_disconnected_until_the_partition_heals() {
    let (network, proxies, _) = start_behind_proxies();
    proxies.is_partitioned.store(true, Relaxed);
    for connection in proxies.list_connections() {
        (0..2).for_each(|direction| connection.silence_direction(direction));
    }
    (0..3).for_each(|index| network.wait_for_metric(index, CONNECTED_PEERS, 0.0));
    proxies.is_partitioned.store(false, Relaxed);
    network.submit_transfers(10, 0).await;
}

/// The transfers take twice the reply timeout to cross a link.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn saturated_slow_connections_stay_open() {
    let (network, proxies, _) = start_behind_proxies();
    let series = "morrow_peer_disconnects_total{channel=\"bulk\"}";
    let get_disconnect_counts = || [0, 1, 2].map(|index| network.get_metric(index, series));
    let expected = get_disconnect_counts();
    proxies.bytes_per_second.store(64 * 1024, Relaxed);
    network.submit_transfers(100, MAX_MEMO_BYTES).await;
    assert_eq!(get_disconnect_counts(), expected);
}

pub fn limit_open_files(command: &Command, limit: usize) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("ulimit -n {limit} && exec \"$0\" \"$@\"")]);
    shell.arg(command.get_program()).args(command.get_args());
    shell
}

#[test]
fn idle_connections_leave_descriptors_for_storage_and_peers() {
    const PREFACE_AND_SETTINGS: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let _descriptors = reserve_descriptors();
    let mut network = TestNetwork::initialize(&[]);
    network.edit_config(0, |config| {
        config.limits.client_timeout_seconds = 600.try_into().unwrap()
    });
    network.spawn(
        0,
        limit_open_files(&network.create_validator_command(0), 1024),
    );
    network.wait_for_metric(0, CONNECTED_PEERS, 0.0);
    let open_sockets = |port_offset, request: &[u8]| {
        let open_socket = |_| {
            let mut socket = TcpStream::connect(network.get_address(0, port_offset)).unwrap();
            socket.write_all(request).unwrap();
            socket
        };
        Vec::from_iter((0..1_100).map(open_socket))
    };
    let _sockets = [
        open_sockets(1, PREFACE_AND_SETTINGS),
        open_sockets(0, b""),
        open_sockets(2, b""),
    ];
    // Validator 0 must now connect to both peers and create its first index file.
    network.start_validators(1..3);
    network.wait_until_ready(0);
    assert!(network.get_metric(0, "morrow_client_connections") >= 100.0);
    assert!(!network.read_log(0).contains("Too many open files"));
}

#[test]
fn insufficient_limit_on_open_files_is_refused() {
    let mut network = TestNetwork::initialize(&[]);
    network.spawn(
        0,
        limit_open_files(&network.create_validator_command(0), 128),
    );
    assert_eq!(network.wait_for_exit(0).code(), Some(1));
    assert!(
        network
            .read_log(0)
            .contains("the limit on open files is 128")
    );
}
