//! A wipe that `/safez` allows loses no history.

use std::sync::Arc;

use morrow_types::{Configuration, Genesis};

use super::recovery::restart_with_empty_disk;
use crate::epochs::Operators;
use crate::support::*;

#[test]
fn validator_with_the_longest_retention_may_restart_but_not_wipe() {
    let mut network = TestNetwork::initialize(&[]);
    for index in 1..VALIDATOR_COUNT {
        network.edit_config(index, |config| config.retention_hours = "1".parse().ok());
    }
    network.start_validators(0..VALIDATOR_COUNT);
    network.wait_for_probe_failure(0, "/safez", "0 of 2 required peers keep all blocks");
    let get_code = |path| network.get_http(0, path).unwrap().0;
    wait_until("a restart is safe", || {
        get_code("/safez?operation=restart") == 200
    });
    assert_eq!(get_code("/safez?operation=reboot"), 400);
    network.wait_until_safe_to_stop(1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn wiped_validator_fetches_earlier_handovers_and_restarts_in_the_latest_epoch() {
    let mut operators = Operators::start_network();
    for _ in 0..3 {
        let change = operators.current.create_change();
        let threshold = operators.current.threshold.clone();
        (operators.activate_under_load(Arc::new(Configuration { change, threshold }))).await;
    }
    restart_with_empty_disk(&mut operators.network, 0);
    operators.network.wait_until_safe_to_stop(0);
    for index in 0..VALIDATOR_COUNT {
        (operators.network).stop_validator(index, rustix::process::Signal::KILL);
    }
    let command = operators.network.create_validator_command(0);
    operators.network.spawn(0, command);
    operators.network.wait_for_metric(0, "morrow_epoch", 3.0);
    operators.network.start_validators(1..VALIDATOR_COUNT);
    let (genesis, verifier) = Genesis::load(&operators.network.get_genesis_path()).unwrap();
    let (network, connector) = (genesis.to_network(), operators.connect(0));
    for epoch in [Some(1), Some(2), None] {
        let handover = connector.get_handover(epoch, &network, &verifier).await;
        assert_eq!(handover.unwrap().unwrap().get_epoch(), epoch.unwrap_or(3));
    }
}

#[test]
fn change_that_removes_the_only_member_with_old_blocks_is_refused() {
    let mut network =
        TestNetwork::initialize(&["--transfer-lifetime-ms", "1000", "--validators", "5"]);
    for index in 0..4 {
        network.edit_config(index, |config| {
            config.retention_hours = "0.001".parse().ok()
        });
    }
    network.start_validators(0..5);
    wait_until("four validators have pruned", || {
        (0..4).all(|index| network.get_metric(index, "morrow_first_height") > 1.0)
    });
    let output = network.run_client("reconfigure rehearse --directory . --remove 4");
    assert_failure(&output, 1, "only a removed member stores heights 1 to");
    network.stop_validator(4, rustix::process::Signal::TERM);
    let output = network.run_client("reconfigure rehearse --directory . --remove 4");
    assert_failure(&output, 1, "member 4 does not answer");
}

#[test]
fn new_key_pays_after_every_validator_was_wiped_with_pruned_history() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "10000"]);
    network.start_with_retention();
    wait_until("every validator has pruned", || {
        (0..VALIDATOR_COUNT).all(|index| network.get_metric(index, "morrow_first_height") > 1.0)
    });
    for index in 0..VALIDATOR_COUNT {
        network.wait_until_safe_to_stop(index);
        restart_with_empty_disk(&mut network, index);
        network.wait_until_safe_to_stop(index);
    }
    let account = network.read_output("keygen --output new.key");
    network.read_output(&format!(
        "submit --directory . --key new.key --reference first --receiver {} --amount 1 --currency EUR --timeout 120",
        account.trim()
    ));
}
