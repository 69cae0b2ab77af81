//! A disk whose calls do not return, or whose files disappear.

use morrow_types::MAX_MEMO_BYTES;
use rustix::process::Signal;

use crate::disk_shim::DiskShim;
use crate::support::*;

const MIB: usize = 1 << 20;

/// After the shim's trigger, each `call` of validator 3 on a path that contains `pattern` blocks.
fn start_network(call: &str, pattern: &str) -> (TestNetwork, DiskShim) {
    let (mut network, shim) = (TestNetwork::initialize(&[]), DiskShim::compile());
    let command = network.create_validator_command(3);
    network.spawn(3, shim.inject_blocking(command, call, pattern));
    network.start_validators(0..3);
    network.wait_until_ready(3);
    network.wait_for_metric(3, "morrow_voting", 1.0);
    (network, shim)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocked_data_log_fails_every_signal_bounds_memory_and_recovers() {
    const LOAD_BYTES: usize = 128 * MIB;
    let (mut network, shim) = start_network("sync", "/data/data");
    shim.create_trigger();
    for path in ["/readyz", "/safez", "/healthz"] {
        network.wait_for_probe_failure(3, path, "does not complete writes");
    }
    network.wait_for_log(3, "does not complete writes");
    network.wait_for_probe_failure(0, "/safez", "out of service: [3]");
    assert_eq!(network.get_metric(3, "morrow_disk_stalled"), 1.0);
    let status = network.run_status_command(3);
    for field in ["is_ready", "is_voting", "is_whole", "is_safe_to_stop"] {
        assert_eq!(status[field], false, "{field}");
    }

    let get_memory_bytes = || network.get_metric(3, "process_resident_memory_bytes");
    let initial_bytes = get_memory_bytes();
    for _ in 0..16 {
        let count = LOAD_BYTES / 16 / MAX_MEMO_BYTES;
        network.submit_transfers(count, MAX_MEMO_BYTES).await;
    }
    let growth_bytes = get_memory_bytes() - initial_bytes;
    assert!(growth_bytes < LOAD_BYTES as f64 / 2.0, "{growth_bytes}");

    shim.remove_trigger();
    network.wait_until_safe_to_stop(3);
    network.stop_validator(1, Signal::KILL);
    network.submit_transfers(10, 0).await;
    assert_eq!(network.get_metric(0, "morrow_offenders"), 0.0);
}

#[test]
fn blocked_vote_log_ends_voting() {
    let (network, shim) = start_network("sync", "/data/votes");
    shim.create_trigger();
    network.wait_for_metric(3, "morrow_voting", 0.0);
    network.wait_for_probe_failure(3, "/readyz", "does not complete writes");
    shim.remove_trigger();
    network.wait_until_safe_to_stop(0);
}

#[test]
fn blocked_read_fails_readiness_and_health() {
    let (network, shim) = start_network("read", "/data/data");
    shim.create_trigger();
    for path in ["/readyz", "/healthz"] {
        network.wait_for_probe_failure(3, path, "does not complete reads");
    }
    shim.remove_trigger();
    network.wait_until_safe_to_stop(3);
}

#[test]
fn sigterm_ends_a_validator_whose_syncs_block() {
    let (mut network, shim) = start_network("sync", "/data");
    shim.create_trigger();
    shim.wait_until_blocked();
    assert_eq!(network.stop_validator(3, Signal::TERM).code(), Some(1));
    assert!(
        network
            .read_log(3)
            .contains("did not sync the queued writes")
    );
    network.start_validators(3..4);
    network.wait_until_safe_to_stop(3);
}

#[test]
fn sigterm_ends_a_validator_that_blocks_while_it_opens_its_data() {
    let (mut network, shim) = (TestNetwork::initialize(&[]), DiskShim::compile());
    shim.create_trigger();
    let command = network.create_validator_command(0);
    network.spawn(0, shim.inject_blocking(command, "sync", "/data"));
    shim.wait_until_blocked();
    assert!(network.stop_validator(0, Signal::TERM).success());
}

/// Validator 2 is down, so the network needs the validator whose messages were dropped.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn network_resumes_when_a_required_validators_disk_does() {
    let (mut network, shim) = start_network("sync", "/data");
    network.stop_validator(2, Signal::KILL);
    shim.create_trigger();
    network.wait_for_metric(3, "morrow_healthy", 0.0);
    shim.remove_trigger();
    network.submit_transfers(10, 0).await;
}

#[test]
fn validator_stops_when_its_data_directory_is_removed() {
    let mut network = TestNetwork::start(&[]);
    std::fs::remove_dir_all(network.get_path(0, "data")).unwrap();
    assert_eq!(network.wait_for_exit(0).code(), Some(1));
    assert!(network.read_log(0).contains("was deleted"));
}

#[test]
fn metrics_show_the_stop_threshold_and_the_damage_that_a_start_finds() {
    let mut network = TestNetwork::start(&[]);
    assert_eq!(network.get_metric(0, "morrow_damaged_reads_total"), 0.0);
    network.stop_validator(0, Signal::TERM);
    std::fs::remove_file(network.get_path(0, "data/data-0000000000.log")).unwrap();
    network.edit_config(0, |config| config.limits.disk_stop_mib = Some(3));
    network.start_validators(0..1);
    network.wait_for_metric(0, "morrow_disk_stop_bytes", 3.0 * MIB as f64);
    assert!(network.get_metric(0, "morrow_damaged_reads_total") > 0.0);
}
