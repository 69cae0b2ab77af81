//! A joiner connects although its own identity key, or those of the members, have changed.

use crate::support::TestNetwork;

impl TestNetwork {
    fn create_joiner(&self) {
        self.read_output(&format!(
            "reconfigure join --genesis genesis.json --address {} --output validator-4",
            self.get_address(4, 0)
        ));
    }

    /// Completes a resharing that adds member 4. The flags are those of `card`.
    fn reshare_with_joiner(&self, channel: &str, founder_flags: &str, joiner_flags: &str) {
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
        self.complete_resharing(0..5, channel);
    }

    fn submit_resharing(&self, member_count: usize, channel: &str) {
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
    network.reshare_with_joiner("stalled", "", "");
    network.run_members(0..5, "finish --channel stalled");
    network.run_members(0..5, "ready --channel stalled");
    network.run_script(
        "rm -r validator-0/epochs/*; morrow reconfigure submit --directory . --channel stalled",
    );
    network.spawn(4, network.create_validator_command(4));
    network.wait_for_status_field(1, "/packages/0/unprepared", serde_json::json!([0]));

    network.reshare_with_joiner("rival", "", " --new-identity");
    network.assert_member_failure(4, "finish --channel rival", "a different identity key");
    network.reshare_with_joiner("retry", "", "");
    network.submit_resharing(5, "retry");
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
    network.complete_resharing(0..4, "first");
    network.submit_resharing(4, "first");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));

    network.create_joiner();
    network.reshare_with_joiner("second", " --new-identity", "");
    network.submit_resharing(5, "second");
    network.spawn(4, network.create_validator_command(4));
    network.wait_for_metric(4, "morrow_voting", 1.0);
}

#[test]
fn joiner_prepares_if_its_disk_is_filled_before_finish() {
    let mut network = TestNetwork::start(&[]);
    network.create_joiner();
    network.reshare_with_joiner("c", "", "");
    network.read_output(
        "observe --directory . --data-directory validator-4/data --fill-validator 4 --to-height 5",
    );
    network.submit_resharing(5, "c");
    network.spawn(4, network.create_validator_command(4));
    network.wait_for_metric(4, "morrow_voting", 1.0);
}

/// Nothing relates the keys in a joiner's card to the bank that its name stands for.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_nobody_deals_to_a_substitute_for_the_card_of_a_joiner() {
    let network = TestNetwork::start(&[]);
    network.create_joiner();
    let address = network.get_address(4, 0);
    network.run_members(
        4..5,
        &format!("card --directory . --output 4.json --name joiner --address {address}"),
    );
    network.run_script("mv validator-4 real-joiner");
    network.create_joiner();
    network.reshare_with_joiner("forged", "", "");
    assert_eq!(
        network.count_dealings("forged"),
        0,
        "known issue: the forger has a share"
    );
}
