//! A joiner connects although its own identity key, or those of the members, have changed.

use rustix::process::Signal;

use crate::support::TestNetwork;

impl TestNetwork {
    fn create_joiner(&self) {
        self.read_output(&format!(
            "reconfigure join --genesis genesis.json --address {} --output validator-4",
            self.get_address(4, 0)
        ));
    }

    /// Completes the ceremony of a change that adds member 4. The flags are those of `card`.
    fn run_ceremony_with_joiner(&self, channel: &str, founder_flags: &str, joiner_flags: &str) {
        let (card, address) = (
            "card --directory . --output {id}.json",
            self.get_address(4, 0),
        );
        self.run_members(0..4, &format!("{card}{founder_flags}"));
        self.run_members(
            4..5,
            &format!("{card} --name joiner --address {address}{joiner_flags}"),
        );
        self.run_script(&format!(
            "morrow reconfigure propose --directory . --channel {channel} ?.json"
        ));
        self.approve_change(0..4, channel);
        self.complete_ceremony(0..5, channel);
    }

    pub(super) fn submit_change(&self, member_count: usize, channel: &str) {
        for command in ["finish", "ready"] {
            self.run_members(0..member_count, &format!("{command} --channel {channel}"));
        }
        self.read_output(&format!(
            "reconfigure submit --directory . --channel {channel}"
        ));
    }
}

#[test]
fn running_joiner_prepares_for_the_retry_of_a_submitted_change() {
    let mut network = TestNetwork::start(&[]);
    network.create_joiner();
    network.run_ceremony_with_joiner("stalled", "", "");
    network.run_members(0..5, "finish --channel stalled");
    network.run_members(0..5, "ready --channel stalled");
    network.run_script(
        "rm -r validator-0/epochs/*; morrow reconfigure submit --directory . --channel stalled",
    );
    network.spawn(4, network.create_validator_command(4));
    network.wait_for_status_field(1, "/packages/0/unprepared", serde_json::json!([0]));

    network.run_ceremony_with_joiner("rival", "", " --new-identity");
    network.assert_member_failure(4, "finish --channel rival", "a different identity key");
    network.run_ceremony_with_joiner("retry", "", "");
    network.submit_change(5, "retry");
    network.wait_for_metric(4, "morrow_voting", 1.0);
}

#[test]
fn joiner_that_only_dials_connects_during_a_second_replacement_of_every_identity() {
    let mut network = TestNetwork::initialize(&[]);
    (0..4).for_each(|id| network.edit_config(id, |config| config.peer.addresses.truncate(4)));
    network.start_validators(0..4);
    network.run_members(0..4, "card --directory . --output {id}.json --new-identity");
    network.run_script("morrow reconfigure propose --directory . --channel first ?.json");
    network.approve_change(0..4, "first");
    network.complete_ceremony(0..4, "first");
    network.submit_change(4, "first");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));

    network.create_joiner();
    network.run_ceremony_with_joiner("second", " --new-identity", "");
    network.submit_change(5, "second");
    network.spawn(4, network.create_validator_command(4));
    network.wait_for_metric(4, "morrow_voting", 1.0);
}

#[test]
fn joiner_prepares_if_its_disk_is_filled_before_finish() {
    let mut network = TestNetwork::start(&[]);
    network.create_joiner();
    network.run_ceremony_with_joiner("c", "", "");
    network.read_output(
        "observe --directory . --data-directory validator-4/data --fill-validator 4 --to-height 5",
    );
    network.submit_change(5, "c");
    network.spawn(4, network.create_validator_command(4));
    network.wait_for_metric(4, "morrow_voting", 1.0);
}

#[test]
fn substitute_for_the_card_of_a_joiner_is_not_approved() {
    let network = TestNetwork::start(&[]);
    let write_card = || {
        network.run_script("rm -rf validator-4");
        network.create_joiner();
        let address = network.get_address(4, 0);
        let output = network.run_members(
            4..5,
            &format!("card --directory . --output 4.json --name joiner --address {address}"),
        );
        output.split_whitespace().last().unwrap().to_owned()
    };
    let (real_code, forged_code) = (write_card(), write_card());
    network.run_members(0..4, "card --directory . --output {id}.json");
    let public_text = network.run_script(
        "morrow reconfigure propose --directory . --channel c ?.json; cat c/change.json",
    );
    assert!(!public_text.contains(&forged_code));
    let approve = format!(
        "approve --directory . --channel c --digest {}",
        network.read_digest("c")
    );
    for line in [approve.clone(), format!("{approve} --confirm {real_code}")] {
        network.assert_member_failure(0, &line, "matches the card of joiner (member 4)");
    }
    network.run_members(
        0..1,
        &format!("{approve} --confirm {}", forged_code.to_uppercase()),
    );
}

/// Returns a network that has replaced the identity key of member 3 while that was stopped.
fn replace_identity_of_stopped_member() -> TestNetwork {
    let mut network = TestNetwork::start(&[]);
    network.run_members(0..3, "card --directory . --output {id}.json");
    network.run_members(3..4, "card --directory . --output 3.json --new-identity");
    network.run_script("morrow reconfigure propose --directory . --channel c ?.json");
    network.approve_change(0..4, "c");
    network.complete_ceremony(0..4, "c");
    network.stop_validator(3, Signal::TERM);
    for command in ["finish", "ready", "skip --members 3"] {
        network.run_members(0..4, &format!("{command} --channel c"));
    }
    network.read_output("reconfigure submit --directory . --channel c --skip 3 --wait 90");
    network
}

#[test]
fn refused_member_that_has_not_left_reports_its_share_and_keeps_it() {
    let mut network = replace_identity_of_stopped_member();
    network.run_script("rm -r validator-3/epochs validator-3/cards; morrow reconfigure propose --directory . --channel next --lane-weight 0=2");
    // A second handover ends the admission of the replaced key.
    network.approve_change(0..3, "next");
    for command in ["ready", "skip --members 3"] {
        network.run_members(0..3, &format!("{command} --channel next"));
    }
    network.read_output("reconfigure submit --directory . --channel next --skip 3 --wait 90");
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_log(3, "delete its key directory");
    network.wait_for_metric(3, "morrow_retired_keys", 1.0);
    assert_eq!(network.count_sharings(3), 1);
}

#[test]
fn member_that_cannot_dial_connects_after_missing_the_replacement_of_its_identity() {
    let mut network = replace_identity_of_stopped_member();
    let closed_address = network.get_address(4, 0);
    network.edit_config(3, |config| {
        config.peer.addresses[..3].fill(closed_address.clone())
    });
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_metric(3, "morrow_epoch", 1.0);
    network.wait_for_metric(3, "morrow_voting", 1.0);
}

#[test]
fn card_with_a_leaked_identity_key_is_not_approved() {
    let network = TestNetwork::start(&[]);
    network.run_script("morrow keygen --output owner.key; morrow keygen --output thief.key");
    let propose_change = |channel: &str, flags: &str| {
        network.run_members(0..3, "card --directory . --output {id}.json");
        network.run_members(3..4, &format!("card --directory . --output 3.json {flags}"));
        network.run_script(&format!(
            "morrow reconfigure propose --directory . --channel {channel} ?.json"
        ));
        format!(
            "approve --directory . --channel {channel} --digest {}",
            network.read_digest(channel)
        )
    };
    let approve = propose_change("first", "--admin-key owner.key");
    let other_code = "0".repeat(32);
    network.assert_member_failure(
        0,
        &format!("{approve} --confirm {other_code}"),
        "matches no card",
    );
    network.run_members(0..4, &approve);
    network.complete_ceremony(0..4, "first");
    network.run_members(0..4, "finish --channel first");
    network.run_members(3..4, "ready --channel first --admin-key owner.key");
    network.submit_change(3, "first");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));

    let approve = propose_change("second", "--admin-key thief.key");
    network.assert_member_failure(0, &approve, "matches the card of validator-3");
}
