//! Failed syncs, full disks, lost disks, twins and connection floods.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use morrow_client::Outcome;
use morrow_types::MAX_MEMO_BYTES;
use rustix::io::Errno;
use rustix::process::Signal;

use crate::support::*;

/// Validator 3 is absent, so no block can become durable without the syncs of validator 0.
#[cfg(target_os = "linux")]
async fn check_failed_sync(file_pattern: &str, error: Errno, expected_log: &str) {
    let mut network = TestNetwork::initialize(&[]);
    let shim = crate::disk_shim::DiskShim::compile();
    let command = network.create_validator_command(0);
    network.spawn(0, shim.inject_sync_error(command, file_pattern, error));
    network.start_validators(1..3);
    let earlier_height = get_max_height(&network.submit_transfers(10, 0).await);
    let earlier_blocks = network.read_blocks(1, earlier_height);

    shim.create_trigger();
    let (client, transfer) = (
        network.create_client(),
        network.create_transfers(1, 0).remove(0),
    );
    let submission = tokio::spawn(async move { client.submit(transfer).await });
    assert_eq!(network.wait_for_exit(0).code(), Some(1));
    assert!(network.read_log(0).contains(expected_log));
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(
        !submission.is_finished(),
        "got a result without a quorum of syncs"
    );

    network.start_validators(0..1);
    assert!(matches!(
        submission.await.unwrap(),
        Outcome::Acknowledged(_)
    ));
    assert_eq!(network.read_blocks(0, earlier_height), earlier_blocks);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_failed_vote_log_sync_stops_the_validator_without_a_receipt() {
    check_failed_sync("/data/votes", Errno::IO, "cannot write the vote log").await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_failed_data_log_sync_stops_the_validator_without_a_receipt() {
    check_failed_sync("/data/data", Errno::NOSPC, "No space left on device").await;
}

#[test]
fn low_disk_space_warns_and_exhausted_space_stops() {
    let mut network = TestNetwork::initialize(&[]);
    network.edit_config(0, |config| config.limits.disk_warning_mib = Some(u32::MAX));
    network.start_validators(0..3);
    assert!(network.read_log(0).contains("disk is filling up"));
    assert!(network.stop_validator(0, Signal::TERM).success());
    assert!(network.read_log(0).contains("validator stopped"));

    network.edit_config(0, |config| config.limits.disk_stop_mib = Some(u32::MAX));
    assert_failure(
        &network.create_validator_command(0).output().unwrap(),
        1,
        "disk_stop_mib",
    );
    network.edit_config(0, |config| config.limits.disk_stop_mib = None);
    network.start_validators(0..1);
}

/// The blocks span several chunks, in lanes, in catch-up and in the client stream.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_validator_recovers_large_blocks_and_votes_again() {
    let mut network = TestNetwork::start(&[]);
    let height = get_max_height(&network.submit_transfers(3_000, MAX_MEMO_BYTES).await);
    network.stop_validator(0, Signal::KILL);
    fs::remove_dir_all(network.get_path(0, "data")).unwrap();
    network.start_validators(0..1);
    assert!(network.read_log(0).contains("the vote log is missing"));
    wait_until("validator 0 votes", || {
        network.get_metric(0, "morrow_voting") == 1.0
    });
    wait_until("its history is whole", || {
        network.get_metric(0, "morrow_missing_blocks") == 0.0
    });
    assert!(network.read_blocks(0, height) == network.read_blocks(1, height));

    network.stop_validator(3, Signal::KILL);
    network.submit_transfers(10, 0).await;
    assert_eq!(network.get_metric(1, "morrow_offenders"), 0.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_than_f_lost_validators_wait_for_a_new_generation() {
    let mut network = TestNetwork::start(&[]);
    let height = get_max_height(&network.submit_transfers(10, 0).await);
    let blocks = network.read_blocks(2, height);
    for index in 0..2 {
        network.stop_validator(index, Signal::KILL);
        fs::remove_dir_all(network.get_path(index, "data")).unwrap();
    }
    (0..2).for_each(|index| network.spawn(index, network.create_validator_command(index)));
    for index in 0..2 {
        wait_until("the wait is logged", || {
            network.read_log(index).contains("2 of 3 required peers")
        });
        assert_eq!(network.get_metric(index, "morrow_voting"), 0.0);
        let get_height = |index| network.get_metric(index, "morrow_durable_height");
        wait_until("it has every block", || {
            get_height(index) >= get_height(2).max(get_height(3))
        });
    }
    for index in 0..4 {
        network.stop_validator(index, Signal::TERM);
    }
    network.start_new_generation();
    network.submit_transfers(10, 0).await;
    for index in 0..2 {
        network.stop_validator(index, Signal::TERM);
        network.start_validators(index..index + 1);
        wait_until("it votes", || {
            network.get_metric(index, "morrow_voting") == 1.0
        });
        assert!(network.read_blocks(index, height) == blocks);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_processes_with_one_key_raise_an_alert_and_cause_no_fork() {
    let mut network = TestNetwork::initialize(&[]);
    network.copy_validator_to_twin(0);
    network.start_validators(0..VALIDATOR_COUNT);
    network.spawn(TWIN, network.create_validator_command(TWIN));
    for index in 1..VALIDATOR_COUNT {
        wait_until("the twin is reported", || {
            network.get_metric(index, "morrow_peer_twins") == 1.0
        });
    }
    let height = get_max_height(&network.submit_transfers(200, 0).await);
    network.stop_validator(TWIN, Signal::KILL);
    let blocks = network.read_blocks(1, height);
    for index in [0, 2, 3] {
        assert!(network.read_blocks(index, height) == blocks);
    }
}

#[test]
fn idle_sockets_and_aborted_handshakes_do_not_keep_peers_out() {
    let _descriptors = reserve_descriptors();
    let mut network = TestNetwork::initialize(&[]);
    // Validator 0 cannot dial out, so every peer must get through its listener.
    let unused_address = network.get_address(VALIDATOR_COUNT, 0);
    network.edit_config(0, |config| config.peer.addresses.fill(unused_address));
    network.spawn(0, network.create_validator_command(0));
    wait_until("validator 0 listens", || {
        network.get_http(0, "/healthz").is_some()
    });
    let baseline_descriptors = network.get_metric(0, "process_open_fds");

    let address = network.get_address(0, 0);
    let connect = || TcpStream::connect(&address).unwrap();
    // More than the validator keeps, so that it has to evict some.
    let _idle_sockets: Vec<TcpStream> = (0..1_200).map(|_| connect()).collect();
    std::thread::scope(|scope| {
        let client_hello_prefix = b"\x16\x03\x01\x02\x00\x01";
        scope.spawn(|| (0..1_000).for_each(|_| connect().write_all(client_hello_prefix).unwrap()));
        network.start_validators(1..VALIDATOR_COUNT);
    });
    wait_until("the mesh is complete", || {
        network.get_metric(0, "morrow_connected_peers") == 3.0
    });
    let failures = "morrow_handshake_failures_total{listener=\"peer\"}";
    wait_until("every bad socket is closed", || {
        network.get_metric(0, failures) >= 2_200.0
    });
    // The first read of a block opens its segment for the store's cache. A peer can cause one at any time.
    network.read_blocks(0, 1);
    let (peer_socket_count, cached_segment_count) = (6.0, 1.0);
    let expected_descriptors = baseline_descriptors + peer_socket_count + cached_segment_count;
    wait_until("the counters are at their baseline", || {
        network.get_metric(0, "morrow_pending_handshakes{listener=\"peer\"}") == 0.0
            && network.get_metric(0, "process_open_fds") <= expected_descriptors
    });
}

#[test]
fn recover_flag_outlasts_a_start_that_fails() {
    let mut network = TestNetwork::initialize(&[]);
    let [key_path, moved_path] = ["validator.key", "moved"].map(|name| network.get_path(0, name));
    fs::rename(&key_path, &moved_path).unwrap();
    let mut command = network.create_validator_command(0);
    assert_failure(
        &command.arg("--recover").output().unwrap(),
        1,
        "validator.key",
    );
    fs::rename(&moved_path, &key_path).unwrap();
    network.start_validators(0..4);
    assert!(network.read_log(0).contains("the vote log is missing"));
    assert!(!network.get_path(0, "data/votes.lost").exists());
}
