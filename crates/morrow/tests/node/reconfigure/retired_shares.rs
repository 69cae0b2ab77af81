//! Shares that outlive their sharing, or that reach somebody who must not hold them.

use rustix::process::Signal;

use super::ERASURE_TIMEOUT;
use crate::support::{TestNetwork, wait_until};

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
#[should_panic(expected = "known issue")]
fn known_issue_removed_member_that_reaches_only_f_peers_erases_its_share() {
    let network = start_member_after_its_removal(1);
    network.wait_for_log(0, "cannot connect to peer");
    assert_eq!(
        network.count_sharings(0),
        0,
        "known issue: the share remains"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_member_that_missed_two_removals_erases_its_share() {
    let mut network = prepare_replacement();
    network.stop_validator(0, Signal::KILL);
    network.read_output(SUBMIT);
    network.read_output("reconfigure rehearse --directory . --add 1 --remove 1 --no-submit");
    network.spawn(5, network.create_validator_command(5));
    network.read_output("reconfigure submit --directory . --channel changes/2-1 --wait 90");
    (2..6).for_each(|id| network.wait_for_metric(id, "morrow_epoch", 2.0));
    network.stop_validator(1, Signal::KILL);
    network.spawn(0, network.create_validator_command(0));
    network.wait_for_metric(0, "morrow_retired_keys", 1.0);
    std::thread::sleep(ERASURE_TIMEOUT);
    assert_eq!(
        network.count_sharings(0),
        0,
        "known issue: the share remains"
    );
}

/// Peers without a share may have restored an epoch that a recovery has abandoned.
#[test]
fn removed_member_keeps_its_share_while_no_peer_has_one_of_the_next_epoch() {
    let mut network = remove_member_and_next_shares();
    for id in 0..4 {
        network.spawn(id, network.create_validator_command(id));
    }
    (1..4).for_each(|id| network.wait_for_metric(id, "morrow_missing_share", 1.0));
    std::thread::sleep(ERASURE_TIMEOUT);
    assert_eq!(network.count_sharings(0), 1);
}

#[test]
fn peers_without_a_share_confirm_no_removal_below_their_min_epoch() {
    let mut network = remove_member_and_next_shares();
    network.spawn(0, network.create_validator_command(0));
    for id in 1..4 {
        let mut command = network.create_validator_command(id);
        command.args(["--min-epoch", "2"]);
        network.spawn(id, command);
    }
    (1..4).for_each(|id| network.wait_for_metric(id, "morrow_epoch", 1.0));
    std::thread::sleep(ERASURE_TIMEOUT);
    assert_eq!(network.count_sharings(0), 1);
}

/// A departed peer that still has a share may have restored an abandoned removal.
#[test]
fn departed_peers_that_hold_a_share_send_no_notice() {
    let mut network = prepare_replacement();
    network.stop_validator(0, Signal::KILL);
    network.run_script("for id in 1 2 3; do cp -p validator-$id/validator.key $id.key; done");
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
    // These peers have erased their shares, so their notices count.
    network.run_script("cp -Rp validator-0 backup");
    network.spawn(0, network.create_validator_command(0));
    wait_until("the share is erased", || network.count_sharings(0) == 0);

    network.terminate_validators(0..4);
    network.run_script(
        "rm -r validator-0; mv backup validator-0; for id in 1 2 3; do mv $id.key validator-$id/validator.key; done",
    );
    for id in 0..4 {
        network.spawn(id, network.create_validator_command(id));
    }
    (1..4).for_each(|id| network.wait_for_metric(id, "morrow_epoch", id as f64 + 1.0));
    std::thread::sleep(ERASURE_TIMEOUT);
    assert_eq!(network.count_sharings(0), 1);
}

/// Returns a stopped network that has removed member 0 in its absence. Members 1 to 3 have only the
/// shares of genesis.
fn remove_member_and_next_shares() -> TestNetwork {
    let mut network = prepare_replacement();
    network.stop_validator(0, Signal::KILL);
    network.run_script("for id in 1 2 3; do cp -p validator-$id/validator.key $id.key; done");
    network.read_output(SUBMIT);
    (1..5).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    for id in 1..5 {
        network.stop_validator(id, Signal::TERM);
    }
    network.run_script(
        "for id in 1 2 3; do rm -r validator-$id/epochs; mv $id.key validator-$id/validator.key; done",
    );
    network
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
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_old_epoch_certifies_no_block_after_its_handover() {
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
    for id in [0, 1, 2, 4] {
        network.stop_validator(id, Signal::KILL);
    }
    network.run_script("rm -r validator-0 validator-1; mv copies/* .");
    network.start_validators([0, 1, 3].into_iter());
    let is_in_old_epoch = || network.get_metric(3, "morrow_epoch") == 0.0;
    wait_until("member 3 leaves epoch 0, or passes its end", || {
        !is_in_old_epoch() || network.get_metric(3, "morrow_durable_height") > height
    });
    assert!(!is_in_old_epoch(), "known issue: the log has forked");
}
