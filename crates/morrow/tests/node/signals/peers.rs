//! What the signals say about other processes.

use rustix::process::Signal;

use crate::support::*;

#[cfg(feature = "simulation")]
const ATTACK_COMMAND: &str =
    "attack --config validator-3/config.toml --behavior invalid-shares --colluders 3";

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
    network.spawn(3, network.create_client_command(ATTACK_COMMAND));
    network.start_validators(0..3);
    let series = r#"morrow_offender{offense="invalid-share",validator="3"}"#;
    network.wait_for_metric(0, series, 1.0);
    network.wait_for_probe_failure(0, "/safez", "out of service: [3]");
}

#[cfg(feature = "simulation")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_proof_of_an_earlier_epoch_survives_a_wipe_of_its_holder() {
    let export_proofs = |network: &TestNetwork| {
        network.read_output("evidence export --config validator-0/config.toml")
    };
    let mut operators = crate::epochs::Operators::start_network();
    let network = &mut operators.network;
    network.stop_validator(3, Signal::TERM);
    network.spawn(3, network.create_client_command(ATTACK_COMMAND));
    wait_until("a proof is stored", || !export_proofs(network).is_empty());
    network.stop_validator(3, Signal::KILL);
    network.start_validators(3..4);
    let (change, threshold) = (
        operators.current.create_change(),
        operators.current.threshold.clone(),
    );
    let configuration = morrow_types::Configuration { change, threshold };
    operators.activate_under_load(configuration.into()).await;

    let network = &mut operators.network;
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::TERM);
    }
    for index in 1..VALIDATOR_COUNT {
        for name in ["data/evidence.log", "data/evidence-copies.log"] {
            let path = network.get_path(index, name);
            assert!(!path.exists() || std::fs::remove_file(path).is_ok());
        }
    }
    let expected = export_proofs(network);
    network.start_validators(0..VALIDATOR_COUNT);
    network.wait_until_safe_to_stop(0);
    super::recovery::restart_with_empty_disk(network, 0);
    network.wait_until_ready(0);
    wait_until("the proof has returned", || {
        export_proofs(network) == expected
    });
}

#[cfg(feature = "simulation")]
#[test]
fn export_has_the_replicated_one_of_two_proofs_of_an_offense() {
    let mut network = TestNetwork::initialize(&[]);
    let export_proofs = |network: &TestNetwork| {
        network.read_output("evidence export --config validator-0/config.toml")
    };
    let [first_proof, second_proof] = ["first", "second"].map(|name| {
        network.run_script("rm -f validator-?/data/evidence*.log");
        network.spawn(3, network.create_client_command(ATTACK_COMMAND));
        network.start_validators(0..3);
        let series = r#"morrow_offender{offense="invalid-share",validator="3"}"#;
        network.wait_for_metric(0, series, 1.0);
        wait_until("both logs have a proof", || {
            let sizes = network.run_script("stat -c %s validator-0/data/evidence*.log || true");
            sizes.lines().filter(|size| size.parse::<u64>().unwrap() > 200).count() == 2
        });
        network.stop_founders(Signal::KILL);
        network.run_script(&format!("cd validator-0/data && mv evidence.log ../own.log && cp evidence-copies.log ../{name}.log"));
        export_proofs(&network)
    });
    assert_ne!(first_proof, second_proof);
    network.run_script(
        "cd validator-0 && mv own.log data/evidence.log && mv first.log data/evidence-copies.log",
    );
    assert_eq!(export_proofs(&network), first_proof);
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
