//! Shares that outlive their sharing, or that reach somebody who must not hold them.

use rustix::process::Signal;

use crate::support::{TestNetwork, assert_failure, wait_until};

const SUBMIT: &str = "reconfigure submit --directory . --channel changes/1-1 --wait 90";

/// Returns a network in which a change that replaces member 0 is ready for [`SUBMIT`].
fn prepare_replacement() -> TestNetwork {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --add 1 --remove 0 --no-submit");
    network.spawn(4, network.create_validator_command(4));
    network
}

/// Starts the removed member once no peer admits it. It has the addresses of `peer_count` peers.
fn start_member_after_its_removal(peer_count: usize) -> TestNetwork {
    let mut network = prepare_replacement();
    network.stop_validator(0, Signal::KILL);
    network.read_output(SUBMIT);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    (1..5).for_each(|id| network.wait_for_metric(id, "morrow_epoch", 2.0));
    let closed_address = network.get_address(5, 0);
    network.edit_config(0, |config| {
        config.peer.addresses[1 + peer_count..].fill(closed_address.clone())
    });
    network.spawn(0, network.create_validator_command(0));
    network
}

#[test]
fn removed_member_that_reaches_only_one_peer_erases_its_share() {
    let network = start_member_after_its_removal(1);
    wait_until("the share is erased", || network.count_sharings(0) == 0);
}

#[test]
fn member_that_missed_two_removals_erases_its_share() {
    let mut network = prepare_replacement();
    network.stop_validator(0, Signal::KILL);
    network.read_output(SUBMIT);
    network.read_output("reconfigure rehearse --directory . --add 1 --remove 1 --no-submit");
    network.spawn(5, network.create_validator_command(5));
    network.read_output("reconfigure submit --directory . --channel changes/2-1 --wait 90");
    (2..6).for_each(|id| network.wait_for_metric(id, "morrow_epoch", 2.0));
    network.stop_validator(1, Signal::KILL);
    network.spawn(0, network.create_validator_command(0));
    wait_until("the share is erased", || network.count_sharings(0) == 0);
}

#[test]
fn departed_peers_send_notices() {
    let mut network = prepare_replacement();
    network.stop_validator(0, Signal::KILL);
    network.read_output(SUBMIT);
    for id in 1..4 {
        network.wait_for_metric(id + 3, "morrow_voting", 1.0);
        network.read_output(&format!(
            "reconfigure rehearse --directory . --add 1 --remove {id} --no-submit"
        ));
        network.spawn(id + 4, network.create_validator_command(id + 4));
        network.read_output(&format!(
            "reconfigure submit --directory . --channel changes/{}-1 --wait 90",
            id + 1
        ));
        wait_until("the departed member erases its share", || {
            network.count_sharings(id) == 0
        });
    }
    network.terminate_validators(4..8);
    network.spawn(0, network.create_validator_command(0));
    wait_until("the share is erased", || network.count_sharings(0) == 0);
}

#[test]
fn member_that_was_down_at_its_removal_erases_its_share() {
    let network = start_member_after_its_removal(3);
    wait_until("the share is erased", || network.count_sharings(0) == 0);
    // It learns of its removal, and of no later epoch.
    network.wait_for_metric(0, "morrow_epoch", 1.0);
    network.wait_for_metric(0, "morrow_retired_keys", 0.0);
}

/// Restoring the key file has the effect of a stop between the handover and the erasure.
#[test]
fn member_that_restarts_after_its_removal_erases_its_share() {
    let mut network = prepare_replacement();
    network.run_script("cp -p validator-0/validator.key 0.key");
    network.read_output(SUBMIT);
    wait_until("the share is erased", || network.count_sharings(0) == 0);
    network.stop_validator(0, Signal::KILL);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.run_script("mv 0.key validator-0/validator.key");
    network.spawn(0, network.create_validator_command(0));
    wait_until("the share is erased again", || {
        network.count_sharings(0) == 0
    });
}

/// Member 1 is the one hostile member, member 0 leaves with a copy of its keys, and member 3 is honest.
/// That breaks the bound on departed members, so member 3 follows them.
#[test]
fn fork_of_an_old_quorum_does_not_verify_and_stops_the_member_that_followed_it() {
    let mut network = prepare_replacement();
    for id in 0..4 {
        network.stop_validator(id, Signal::TERM);
    }
    network.run_script("mkdir copies; cp -Rp validator-0 validator-1 copies");
    // Like a snapshot, a link keeps the creation time. The next start replaces the original name.
    network.run_script(
        "for path in validator-[01]; do ln -f $path/data/votes.log copies/$path/data; done",
    );
    network.start_validators(0..3);
    for ids in [1..3, 4..5] {
        network.run_members(ids, "skip --channel changes/1-1 --members 3");
    }
    network.read_output(&format!("{SUBMIT} --skip 3"));
    network.wait_for_metric(2, "morrow_epoch", 1.0);
    let height = network.get_metric(2, "morrow_durable_height");
    network.run_script(
        "cp genesis.json updated.json; morrow genesis update --directory . --genesis updated.json",
    );
    for id in [0, 1, 2, 4] {
        network.stop_validator(id, Signal::KILL);
    }
    network.run_script("rm -r validator-0 validator-1; mv copies/* .");
    network.start_validators([0, 1, 3].into_iter());
    wait_until("member 3 passes the end of epoch 0", || {
        network.get_metric(3, "morrow_durable_height") > height
    });
    let export = "archive export --data-directory validator-3/data --output fork.archive";
    let later_range = format!("--from-height {}", height + 1.0);
    for (range, cause) in [
        ("--from-height 1", "a later generation or key excludes it"),
        (&later_range, "certificate"),
    ] {
        let output = network.run_client(&format!("{export} --genesis updated.json {range}"));
        assert_failure(&output, 1, cause);
    }
    // Only the handover tells the two sides apart.
    network.read_output(&format!("{export} --genesis genesis.json {later_range}"));

    for id in [2, 4] {
        network.spawn(id, network.create_validator_command(id));
    }
    network.wait_for_log(3, "the log has forked");
    assert!(!network.wait_for_exit(3).success());
}
