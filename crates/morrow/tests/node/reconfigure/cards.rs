//! A card serves any attempt to replace one group key, and its secret is erased with its share.

use crate::support::{TestNetwork, assert_failure, wait_until};

#[track_caller]
fn assert_retry_is_refused(network: &TestNetwork, id: usize, expected: &str) {
    let digest = network.read_digest("retry");
    let line = format!("approve --directory . --channel retry --digest {digest}");
    network.assert_member_failure(id, &line, expected);
}

#[test]
fn cards_of_a_cancelled_change_serve_the_retry_and_unused_ones_are_erased() {
    let network = TestNetwork::start(&[]);
    network.run_members(0..1, "card --directory . --output unused.json");
    network.approve_refresh("cancelled");
    network.complete_ceremony(0..4, "cancelled");
    network.run_members(0..4, "finish --channel cancelled");
    let cancelled_key = network.read_stored_group_key(0);
    network.change_parameters("cancellation");
    wait_until("the cancelled shares are erased", || {
        (0..4).all(|id| network.count_sharings(id) == 1)
    });
    assert_eq!(network.count_card_secrets(0), 4);

    network.run_script("morrow reconfigure propose --directory . --channel retry ?.json");
    network.approve_change(0..4, "retry");
    network.complete_ceremony(0..4, "retry");
    network.submit_change(4, "retry");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    assert_ne!(network.read_stored_group_key(0), cancelled_key);
    let output = network
        .run_client("reconfigure propose --directory . --channel last 0.json 1.json 2.json 3.json");
    assert_failure(&output, 1, "not written under the current group key");
}

#[test]
fn retired_card_that_a_backup_restores_is_erased() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.run_script("cp -Rp validator-3/cards backup");
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.wait_until_only_current_secrets_remain(3);
    network.terminate_validators(3..4);
    network.run_script("cp -p backup/* validator-3/cards; rm -r validator-3/ceremonies");
    assert_eq!(network.count_card_secrets(3), 4);
    network.start_validators(3..4);
    network.wait_until_only_current_secrets_remain(3);
}

#[test]
fn member_without_its_share_keeps_only_the_card_that_yields_it() {
    let network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.wait_until_only_current_secrets_remain(3);
    // The card of epoch 1 has yielded a share, and that of epoch 2 would yield one.
    for epoch in [2, 3] {
        let channel = format!("change-{epoch}");
        network.approve_refresh(&channel);
        network.complete_ceremony(0..4, &channel);
        for command in ["finish", "ready", "skip --members 3"] {
            network.run_members(0..3, &format!("{command} --channel {channel}"));
        }
        network.read_output(&format!(
            "reconfigure submit --directory . --channel {channel} --skip 3 --wait 90"
        ));
        wait_until("only the latest cards and the identity key remain", || {
            network.list_secret_files(3) == "card.key\nnext-card.key\nretained-identity.key\n"
        });
        network.wait_for_metric(3, "morrow_missing_share", 1.0);
    }
    network.run_members(3..4, "finish --channel change-3");
    network.wait_until_only_current_secrets_remain(3);
    network.wait_for_metric(3, "morrow_retired_keys", 0.0);
    network.wait_for_metric(3, "morrow_voting", 1.0);
}

#[test]
fn each_card_has_new_secrets() {
    let network = TestNetwork::start(&[]);
    for (flags, field) in [("", "encryption_keys"), (" --new-identity", "identity")] {
        let write_card = || {
            network.run_members(
                0..1,
                &format!("card --directory . --output card.json{flags}"),
            );
            serde_json::from_slice::<serde_json::Value>(&network.read_file("card.json")).unwrap()
        };
        assert_ne!(write_card()["keys"][field], write_card()["keys"][field]);
    }
}

#[test]
fn member_whose_card_was_substituted_does_not_approve() {
    let network = TestNetwork::start(&[]);
    let card = "card --directory . --new-identity";
    network.run_members(0..4, &format!("{card} --output {{id}}.json"));
    // With its own card and these two, the proposer would receive a quorum of the next shares.
    for id in [1, 2] {
        let address = network.get_address(id, 0);
        network.read_output(&format!(
            "reconfigure join --genesis genesis.json --address {address} --output forger-{id}"
        ));
        network.read_output(&format!(
            "reconfigure {card} --output {id}.json --member {id} --address {address} --config forger-{id}/config.toml"
        ));
    }
    network.read_output(
        "reconfigure propose --directory . --channel retry 0.json 1.json 2.json 3.json",
    );
    for id in [1, 2] {
        assert_retry_is_refused(&network, id, "Otherwise it is forged");
    }
    for ids in [0..1, 3..4] {
        network.approve_change(ids, "retry");
    }
    network.assert_member_failure(0, "step --channel retry", "2 of 4 approval");
}

#[test]
fn card_with_a_new_admin_key_is_refused_without_its_identity_signature() {
    let network = TestNetwork::start(&[]);
    network.read_output("keygen --output admin.key");
    network.run_members(0..3, "card --directory . --output {id}.json");
    network.run_members(
        3..4,
        "card --directory . --output 3.json --admin-key admin.key",
    );
    let propose = "reconfigure propose --directory . 0.json 1.json 2.json 3.json --channel";
    network.read_output(&format!("{propose} c"));
    network.approve_change(0..4, "c");
    let digest = network.read_digest("c");
    network.run_script("sed -i /identity_signature/d 3.json c/change.json");

    let expected = "missing field `identity_signature`";
    assert_failure(
        &network.run_client(&format!("{propose} other")),
        1,
        expected,
    );
    let approve = format!("approve --directory . --channel c --digest {digest}");
    network.assert_member_failure(0, &approve, expected);
    network.assert_member_failure(3, "step --channel c", expected);
    assert_eq!(network.count_dealings("c"), 0);
}

#[test]
fn restored_dealer_adopts_its_dealing() {
    let network = TestNetwork::start(&[]);
    network.approve_refresh("c");
    let step_after = |script| {
        network.run_script(script);
        network.run_members(3..4, "step --channel c");
        network.run_script("ls c/dealing-*")
    };
    let expected = step_after("true");
    assert_eq!(step_after("rm -r validator-3/ceremonies"), expected);
    assert_eq!(step_after("rm c/*.dkg"), expected);
}

/// Member 3 misses a cancelled change and two activated ones, which all use its recorded card.
#[tokio::test(flavor = "multi_thread")]
async fn absent_member_gets_its_share_after_a_cancellation() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.wait_until_only_current_secrets_remain(3);
    let complete_without_member_3 = |network: &TestNetwork, channel: &str| {
        network.run_members(0..3, "card --directory . --output {id}.json");
        let description = network.run_script(&format!(
            "morrow reconfigure propose --directory . --channel {channel} ?.json"
        ));
        assert!(description.contains("no fresh card from validator-3"));
        network.approve_change(0..3, channel);
        network.complete_ceremony(0..3, channel);
    };
    complete_without_member_3(&network, "retry");
    assert_retry_is_refused(&network, 3, "treats member 3 as absent");
    let output =
        network.run_client("reconfigure propose --directory . --channel few 0.json 1.json");
    assert_failure(&output, 1, "limit of f = 1");
    network.run_members(3..4, "step --channel retry");
    network.change_parameters("cancellation");
    network.terminate_validators(3..4);

    for channel in ["first", "second"] {
        complete_without_member_3(&network, channel);
        for command in ["finish", "ready", "skip --members 3"] {
            network.run_members(0..3, &format!("{command} --channel {channel}"));
        }
        network.read_output(&format!(
            "reconfigure submit --directory . --channel {channel} --skip 3 --wait 90"
        ));
    }
    network.run_members(3..4, "step --channel second");
    network.run_members(3..4, "finish --channel second");
    network.start_validators(3..4);
    wait_until("one share and the recorded card remain", || {
        network.list_secret_files(3) == "next-card.key\nvalidator.key\n"
    });
    network.terminate_validators(1..2);
    let receipt = network.submit_with_generated_id().await;
    assert_eq!(receipt.certified.header.view.get_epoch(), 4);
}

#[test]
fn card_whose_secret_is_lost_is_not_approved() {
    let network = TestNetwork::start(&[]);
    network.approve_refresh("retry");
    network.run_script("rm validator-0/cards/*");
    assert_retry_is_refused(&network, 0, "lack the secret of the card");
}

#[test]
fn member_without_a_card_must_leave_in_the_first_change() {
    let mut network = TestNetwork::initialize(&["--validators", "5"]);
    network.start_validators(0..5);
    network.run_members(0..4, "card --directory . --output {id}.json");
    let propose = "reconfigure propose --directory . --channel c 0.json 1.json 2.json 3.json";
    assert_failure(&network.run_client(propose), 1, "member 4 has sent no card");
    network.read_output(&format!("{propose} --remove 4"));
    network.approve_change(0..4, "c");
    network.complete_ceremony(0..4, "c");
}

#[test]
fn repeated_finish_syncs_the_share_of_a_killed_run() {
    let (network, shim) = (
        TestNetwork::start(&[]),
        crate::disk_shim::DiskShim::compile(),
    );
    network.approve_refresh("c");
    network.complete_ceremony(0..4, "c");
    network.run_members(0..1, "finish --channel c");
    let line = "reconfigure finish --channel c --config validator-0/config.toml";
    let calls = shim.record_calls(network.create_client_command(line));
    for path in network
        .run_script("ls -d validator-0/epochs validator-0/epochs/*")
        .lines()
    {
        crate::durability::assert_synced(&calls, &network.directory.path().join(path));
    }
}
