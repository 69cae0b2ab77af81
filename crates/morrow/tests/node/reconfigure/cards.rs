//! A card serves one change, and its secret does not outlive that change.

use crate::support::{TestNetwork, assert_failure, wait_until};

#[track_caller]
fn assert_retry_is_refused(network: &TestNetwork, id: usize, expected: &str) {
    let digest = network.read_digest("retry");
    let line = format!("approve --directory . --channel retry --digest {digest}");
    network.assert_member_failure(id, &line, expected);
}

#[test]
fn used_card_is_refused_by_approve_and_by_step() {
    let network = TestNetwork::start(&[]);
    network.approve_refresh("first");
    network.complete_resharing(0..4, "first");
    network.run_members(0..1, "finish --channel first");

    // The retry differs from the first change only in the card of member 3.
    network.run_members(3..4, "card --directory . --output 3.json");
    let parse_file =
        |name| serde_json::from_slice::<serde_json::Value>(&network.read_file(name)).unwrap();
    let mut file = parse_file("first/change.json");
    file["cards"][3] = parse_file("3.json");
    network.run_script("mkdir retry");
    network.write_file("retry/change.json", file.to_string());
    let digest = network.read_digest("retry");
    for id in 0..3 {
        let line = format!("approve --directory . --channel retry --digest {digest}");
        network.assert_member_failure(id, &line, "has already served another change");
        network.approve_without_key_files(id, "retry");
    }
    for id in 0..3 {
        let line = format!("step --channel retry --digest {digest}");
        network.assert_member_failure(id, &line, "has already served another change");
    }
    assert_eq!(network.count_dealings("retry"), 0);
}

#[test]
fn card_secrets_of_stalled_and_unproposed_attempts_are_erased() {
    let network = TestNetwork::start(&[]);
    network.run_members(0..1, "card --directory . --output spare.json --spare");
    network.approve_refresh("stalled");
    network.run_members(0..3, "step --channel stalled");
    assert_eq!(network.count_card_secrets(0), 2);

    network.change_parameters("cancellation");
    wait_until("only the spare card remains", || {
        network.count_card_secrets(0) == 1
    });
    let retry = "reconfigure propose --directory . --channel retry 0.json 1.json 2.json 3.json";
    assert_failure(&network.run_client(retry), 1, "no fresh card");

    network.read_output("reconfigure rehearse --directory . --timeout 90");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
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
        network.complete_resharing(0..4, &channel);
        for command in ["finish", "ready", "skip --members 3"] {
            network.run_members(0..3, &format!("{command} --channel {channel}"));
        }
        network.read_output(&format!(
            "reconfigure submit --directory . --channel {channel} --skip 3 --wait 90"
        ));
        let digest = network.read_digest(&channel);
        wait_until("only the latest card and the identity key remain", || {
            network.list_secret_files(3)
                == format!("retained-identity.key\nused-{epoch}-{digest}.key\n")
        });
        network.wait_for_metric(3, "morrow_retired_keys", 1.0);
    }
    network.wait_for_log(3, "do not delete it");
    network.run_members(3..4, "finish --channel change-3");
    network.wait_until_only_current_secrets_remain(3);
    network.wait_for_metric(3, "morrow_retired_keys", 0.0);
    network.wait_for_metric(3, "morrow_voting", 1.0);
}

#[test]
fn each_card_has_new_secrets() {
    let network = TestNetwork::start(&[]);
    for (flags, field) in [
        ("", "encryption_keys"),
        (" --spare", "encryption_keys"),
        (" --new-identity", "identity"),
    ] {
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
fn member_whose_card_was_substituted_does_not_deal() {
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
    network
        .read_output("reconfigure propose --directory . --channel c 0.json 1.json 2.json 3.json");
    network.approve_change(0..4, "c");
    for id in 0..4 {
        let output = network.run_members(id..id + 1, "step --channel c");
        assert_eq!(
            output.contains("does not deal"),
            [1, 2].contains(&id),
            "{output}"
        );
    }
    assert_eq!(network.count_dealings("c"), 2);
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
    network.run_script("sed -i /identity_signature/d 3.json c/change.json");

    let expected = "the card of member 3 has a new key and no identity_signature";
    assert_failure(
        &network.run_client(&format!("{propose} other")),
        1,
        expected,
    );
    let approve = format!(
        "approve --directory . --channel c --digest {}",
        network.read_digest("c")
    );
    network.assert_member_failure(0, &approve, expected);
    network.assert_member_failure(3, "step --channel c", expected);
    assert_eq!(network.count_dealings("c"), 0);
}

#[test]
fn restored_copy_of_a_used_card_serves_no_other_change_and_is_erased() {
    let network = TestNetwork::start(&[]);
    network.approve_refresh("first");
    network.run_script("cp -Rp validator-3/cards backup");
    network.run_members(3..4, "step --channel first");
    network.run_script("cp -p backup/* validator-3/cards");
    network.read_output(
        "reconfigure propose --directory . --channel retry --lane-weight 1=2 0.json 1.json 2.json 3.json",
    );
    assert_retry_is_refused(&network, 3, "has already served another change");
    network.change_parameters("cancellation");
    wait_until("both copies are erased", || {
        network.count_card_secrets(3) == 0
    });
}

#[test]
fn restored_dealer_adopts_its_dealing() {
    let network = TestNetwork::start(&[]);
    network.approve_refresh("c");
    let step_after = |script| {
        network.run_script(script);
        network.run_members(3..4, "step --channel c --assume-current-epoch");
        network.run_script("ls c/dealing-*")
    };
    let expected = step_after("true");
    assert_eq!(step_after("rm -r validator-3/ceremonies"), expected);
    assert_eq!(step_after("rm c/*.dkg"), expected);
}

#[test]
fn spare_card_of_a_cancelled_change_counts_as_absent() {
    let network = TestNetwork::start(&[]);
    network.run_members(3..4, "card --directory . --output 3.json --spare");
    let approve_with_spare_card = |channel: &str| {
        network.run_members(0..3, "card --directory . --output {id}.json");
        network.run_script(&format!(
            "morrow reconfigure propose --directory . --channel {channel} ?.json"
        ));
        (0..3).for_each(|id| network.approve_without_key_files(id, channel));
    };
    approve_with_spare_card("cancelled");
    network.run_members(3..4, "step --channel cancelled");
    network.change_parameters("cancellation");
    approve_with_spare_card("retry");
    network.approve_change(0..1, "retry");
    let step = "step --channel retry --assume-current-epoch";
    network.assert_member_failure(0, step, "(member 3) has already served another change");
    network.run_members(0..1, &format!("{step} --absent 3"));
    assert_eq!(network.count_dealings("retry"), 1);
}

/// Five members could remove the card's owner, but only the owner has a record of its use.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_nobody_deals_for_a_used_spare_card_whose_owner_can_be_removed() {
    let mut network = TestNetwork::initialize(&["--validators", "5"]);
    network.start_validators(0..5);
    network.run_members(4..5, "card --directory . --output 4.json --spare");
    let propose_change = |channel: &str| {
        network.run_members(0..4, "card --directory . --output {id}.json");
        network.run_script(&format!(
            "morrow reconfigure propose --directory . --channel {channel} ?.json"
        ));
    };
    propose_change("cancelled");
    (0..4).for_each(|id| network.approve_without_key_files(id, "cancelled"));
    network.run_members(4..5, "step --channel cancelled --assume-current-epoch");
    network.read_output("reconfigure propose --directory . --channel weight --lane-weight 0=2");
    network.approve_change(0..5, "weight");
    network.run_members(0..5, "ready --channel weight");
    network.read_output("reconfigure submit --directory . --channel weight --wait 90");
    wait_until("the spare card's secret is erased", || {
        network.count_card_secrets(4) == 0
    });
    (0..5).for_each(|id| network.wait_for_metric(id, "morrow_epoch", 1.0));

    propose_change("retry");
    network.approve_change(0..4, "retry");
    network.run_client(
        "reconfigure step --channel retry --assume-current-epoch --absent 4 --config validator-0/config.toml",
    );
    assert_eq!(network.count_dealings("retry"), 0, "known issue");
}

#[test]
fn card_of_a_rival_change_is_refused_without_its_owner() {
    let network = TestNetwork::start(&[]);
    network.approve_refresh("first");
    network.run_members(0..1, "step --channel first --assume-current-epoch");
    network.run_members(0..3, "card --directory . --output {id}.json");
    network.run_script("morrow reconfigure propose --directory . --channel rival ?.json");
    network.approve_change(0..3, "rival");
    network.assert_member_failure(0, "step --channel rival", "(member 3) has already served");
}

#[test]
fn card_whose_secret_is_lost_is_not_approved() {
    let network = TestNetwork::start(&[]);
    network.approve_refresh("retry");
    network.run_script("rm validator-0/cards/*");
    assert_retry_is_refused(&network, 0, "no longer has the secret of its card");
}

#[test]
fn member_without_a_usable_card_must_be_removed() {
    let mut network = TestNetwork::initialize(&["--validators", "5"]);
    network.start_validators(0..5);
    let expected = "remove them in this change";
    let propose = |channel: &str| {
        format!("reconfigure propose --directory . --channel {channel} 0.json 1.json 2.json 3.json")
    };
    for (channel, ids) in [("first", 0..5), ("retry", 0..4)] {
        network.run_members(ids, "card --directory . --output {id}.json");
        network.read_output(&format!("{} 4.json", propose(channel)));
        network.approve_change(0..4, channel);
        if channel == "first" {
            network.run_members(0..1, "step --channel first --assume-current-epoch");
        }
    }
    let step = "step --channel retry --assume-current-epoch --absent 4";
    network.assert_member_failure(0, step, expected);
    assert_eq!(network.count_dealings("retry"), 0);

    network.run_members(0..4, "card --directory . --output {id}.json");
    let output = network.run_client(&format!("{} --allow-absent", propose("last")));
    assert_failure(&output, 1, expected);
    network.read_output(&format!("{} --remove 4", propose("last")));
    network.approve_change(0..4, "last");
    network.complete_resharing(0..4, "last");
}
