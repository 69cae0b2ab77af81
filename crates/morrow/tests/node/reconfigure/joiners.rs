//! A joiner's vote log, its addresses and its second attempt.

use morrow_node::Config;
use rustix::process::Signal;

use crate::support::{TestNetwork, wait_until};

const JOINER: usize = 4;

fn start_network_with_joiner() -> TestNetwork {
    let network = TestNetwork::start(&[]);
    let address = network.get_address(JOINER, 0);
    network.read_output(&format!(
        "reconfigure join --genesis genesis.json --address {address} --output validator-4"
    ));
    network
}

/// Completes the key ceremony of a change in which the joiner replaces member 0, without member 0.
fn complete_ceremony_with_joiner(network: &TestNetwork, channel: &str) {
    approve_joiner(network, channel);
    network.complete_ceremony(1..5, channel);
}

fn approve_joiner(network: &TestNetwork, channel: &str) {
    let address = network.get_address(JOINER, 0);
    network.run_members(1..4, "card --directory . --output {id}.json");
    network.run_members(
        4..5,
        &format!("card --directory . --output 4.json --name joiner --address {address}"),
    );
    network.read_output(&format!("reconfigure propose --directory . --channel {channel} --remove 0 1.json 2.json 3.json 4.json"));
    network.approve_change(1..4, channel);
}

fn activate_change(network: &mut TestNetwork, channel: &str) {
    network.run_members(1..5, &format!("finish --channel {channel}"));
    network.run_members(1..5, &format!("ready --channel {channel}"));
    network.spawn(JOINER, network.create_validator_command(JOINER));
    network.read_output(&format!(
        "reconfigure submit --directory . --channel {channel} --wait 90"
    ));
}

#[test]
fn joiner_gets_a_vote_log_on_a_new_volume_and_the_address_of_a_departing_member() {
    let network = start_network_with_joiner();
    network.run_script("mkdir -p validator-4/data/lost+found");
    complete_ceremony_with_joiner(&network, "change");
    network.run_members(4..5, "finish --channel change");
    assert!(network.get_path(JOINER, "data/votes.log").exists());
    let config = Config::load(&network.get_path(JOINER, "config.toml")).unwrap();
    assert_eq!(
        config.peer.addresses,
        Vec::from_iter((0..5).map(|id| network.get_address(id, 0)))
    );
    assert!(
        network
            .run_members(4..5, "finish --channel change")
            .contains("Created no vote log")
    );
}

#[test]
fn restored_joiner_gets_no_empty_vote_log() {
    let mut network = start_network_with_joiner();
    complete_ceremony_with_joiner(&network, "change");
    network.run_script("cp -Rp validator-4 backup");
    activate_change(&mut network, "change");
    network.stop_validator(JOINER, Signal::KILL);
    network.run_script("rm -r validator-4 && mv backup validator-4");

    assert!(
        network
            .run_members(4..5, "finish --channel change")
            .contains("may have voted")
    );
    for id in 1..4 {
        network.stop_validator(id, Signal::KILL);
    }
    // The departed member's handover proves the activation by itself.
    assert!(
        network
            .run_members(4..5, "finish --channel change")
            .contains("may have voted")
    );
    network.stop_validator(0, Signal::KILL);
    network.assert_member_failure(
        JOINER,
        "finish --channel change",
        &format!("cannot confirm that this joiner has never voted; list at least a quorum of running members in {}", network.get_path(JOINER, "joiner-nodes.json").display()),
    );
    assert!(!network.get_path(JOINER, "data").exists());
}

#[test]
fn joiner_writes_a_new_card_after_a_failed_attempt() {
    let mut network = start_network_with_joiner();
    complete_ceremony_with_joiner(&network, "failed");
    network.run_members(1..5, "finish --channel failed");
    complete_ceremony_with_joiner(&network, "retry");
    activate_change(&mut network, "retry");
    (1..5).for_each(|id| network.wait_until_only_current_secrets_remain(id));
}

/// In the failed attempt, the joiner has `failed_id`, and another one the other of the ids 4 and 5.
fn check_joiner_with_a_share_of_an_earlier_epoch(failed_id: usize) {
    let mut network = start_network_with_joiner();
    network.run_members(0..4, "card --directory . --output {id}.json");
    let address = network.get_address(5, 0);
    network.read_output(&format!(
        "reconfigure join --genesis genesis.json --address {address} --output validator-5"
    ));
    for id in 4..6 {
        let address = network.get_address(id, 0);
        network.run_members(
            id..id + 1,
            &format!(
                "card --directory . --output {id}.json --name joiner-{id} --address {address}"
            ),
        );
    }
    network.read_output(&format!(
        "reconfigure propose --directory . --channel failed 0.json 1.json 2.json 3.json {failed_id}.json {}.json", 9 - failed_id
    ));
    network.approve_change(0..4, "failed");
    network.complete_ceremony(0..6, "failed");
    network.run_members(4..5, "finish --channel failed");
    network.run_script("rm -r validator-5");
    for _ in 0..2 {
        network.read_output("reconfigure rehearse --directory . --timeout 90");
    }
    complete_ceremony_with_joiner(&network, "retry");
    if failed_id != JOINER {
        network.assert_member_failure(JOINER, "finish --channel retry", "delete `epochs`");
        network.run_script("rm -r validator-4/epochs validator-4/data");
    }
    activate_change(&mut network, "retry");
    network.wait_for_metric(JOINER, "morrow_voting", 1.0);
    network.wait_until_only_current_secrets_remain(JOINER);
}

#[test]
fn joiner_with_a_share_of_an_abandoned_change_joins_a_later_epoch() {
    check_joiner_with_a_share_of_an_earlier_epoch(4);
}

#[test]
fn joiner_with_a_share_of_an_abandoned_change_joins_under_another_id() {
    check_joiner_with_a_share_of_an_earlier_epoch(5);
}

#[test]
fn rehearsal_skips_a_joiner_that_starts_afterwards() {
    let mut network = TestNetwork::start(&[]);
    let output = network.run_client("reconfigure rehearse --directory . --add 1 --timeout 90");
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && log.contains("Skipping validator-4 (member 4)"),
        "{log}"
    );
    network.start_validators(JOINER..JOINER + 1);
    network.wait_for_metric(JOINER, "morrow_voting", 1.0);
}

#[test]
fn joiner_prepares_after_pruning_while_a_skipped_member_is_stopped() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "1000"]);
    network.start_with_retention();
    wait_until("every founder has pruned", || {
        (0..4).all(|id| network.get_metric(id, "morrow_first_height") > 1.0)
    });
    network.read_output("reconfigure rehearse --directory . --add 1 --remove 0 --no-submit");
    network.stop_validator(3, Signal::KILL);
    // The joiner needs two refusals of the pruned blocks, so one must be the departing member's.
    network.edit_config(JOINER, |config| config.peer.addresses[2].clear());
    network.spawn(JOINER, network.create_validator_command(JOINER));
    for ids in [1..3, 4..5] {
        network.run_members(ids, "skip --channel changes/1-1 --members 3");
    }
    network.read_output("reconfigure submit --directory . --channel changes/1-1 --skip 3");
    network.wait_for_status_field(JOINER, "/packages/0/preparation", "prepared".into());

    network.edit_config(JOINER, |config| {
        config.peer.addresses[2] = network.get_address(2, 0)
    });
    network.signal_validator(JOINER, Signal::HUP);
    network.wait_for_metric(JOINER, "morrow_voting", 1.0);
}
