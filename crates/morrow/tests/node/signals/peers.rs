//! What the signals say about other processes.

use rustix::process::Signal;

use crate::support::*;

#[test]
fn stopping_is_unsafe_while_a_peer_is_paused_or_down() {
    let mut network = TestNetwork::start(&[]);
    wait_until("status says that stopping is safe", || {
        network.run_status_command(0)["is_safe_to_stop"] == true
    });
    assert_eq!(network.run_status_command(0)["first_height"], 1);

    network.signal_validator(3, Signal::STOP);
    network.wait_for_probe_failure(0, "/safez", "out of service: [3]");
    network.wait_for_log(0, "not safe to stop");
    network.signal_validator(3, Signal::CONT);
    network.wait_for_metric(0, "morrow_safe_to_stop", 1.0);

    network.stop_validator(2, Signal::TERM);
    network.wait_for_metric(0, "morrow_connected_peers", 2.0);
    assert_eq!(network.get_metric(0, "morrow_safe_to_stop"), 0.0);
    network.wait_until_ready(0);

    network.stop_validator(1, Signal::TERM);
    network.wait_for_metric(0, "morrow_connected_peers", 1.0);
    assert_eq!(network.get_metric(0, "morrow_voting"), 0.0);
    assert_eq!(network.get_metric(0, "morrow_healthy"), 1.0);
}

#[cfg(feature = "simulation")]
#[test]
fn peer_with_invalid_votes_is_an_offender_and_out_of_service() {
    let mut network = TestNetwork::initialize(&[]);
    let line = "attack --config validator-3/config.toml --behavior invalid-shares --colluders 3";
    network.spawn(3, network.create_client_command(line));
    network.start_validators(0..3);
    let series = r#"morrow_offender{offense="invalid-share",validator="3"}"#;
    network.wait_for_metric(0, series, 1.0);
    network.wait_for_probe_failure(0, "/safez", "out of service: [3]");
}

#[test]
fn owner_of_a_key_learns_that_a_copy_runs_elsewhere() {
    let mut network = TestNetwork::initialize(&[]);
    network.copy_validator_to_twin(0);
    network.start_validators(0..VALIDATOR_COUNT);
    assert_eq!(network.get_metric(0, "morrow_twin"), 0.0);
    network.spawn(TWIN, network.create_validator_command(TWIN));
    network.wait_for_metric(0, "morrow_twin", 1.0);
    network.wait_for_log(0, "with this validator's key");
    assert!(network.is_probe_failing(0, "/safez", "another process"));
}
