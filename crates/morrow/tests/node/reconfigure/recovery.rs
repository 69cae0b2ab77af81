//! Members that lose their keys or miss a key ceremony.

use rustix::process::Signal;

use crate::support::{TestNetwork, assert_failure, wait_until};

/// With validator 0 stopped, a receipt takes the share of validator 3.
async fn assert_last_member_votes(network: &mut TestNetwork) {
    wait_until("validator 3 votes", || {
        network.run_json("status --directory . --validator 3")[0]["is_voting"] == true
    });
    network.stop_validator(0, Signal::KILL);
    network.submit_transfers(1, 0).await;
}

/// Completes the key ceremony, and activates it with member 3 stopped before its `finish`.
fn activate_without_last_member(network: &mut TestNetwork, channel: &str) {
    network.approve_change(0..4, channel);
    network.complete_ceremony(0..4, channel);
    network.stop_validator(3, Signal::KILL);
    for command in ["finish", "ready", "skip --members 3"] {
        network.run_members(0..3, &format!("{command} --channel {channel}"));
    }
    network.read_output(&format!(
        "reconfigure submit --directory . --channel {channel} --skip 3 --wait 90"
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn member_that_lost_its_disk_gets_a_new_identity_and_share() {
    let mut network = TestNetwork::start(&[]);
    network.stop_validator(3, Signal::KILL);
    std::fs::remove_file(network.get_path(3, "validator.key")).unwrap();
    std::fs::remove_dir_all(network.get_path(3, "data")).unwrap();
    network.run_members(0..3, "card --directory . --output {id}.json");
    network.run_members(
        3..4,
        "card --directory . --output 3.json --member 3 --new-identity",
    );
    let description = network
        .read_output("reconfigure propose --directory . --channel c 0.json 1.json 2.json 3.json");
    assert!(description.contains("Changes the identity key of validator-3 (member 3)"));
    network.approve_change(0..3, "c");
    wait_until("the key ceremony completes", || {
        network
            .run_members(0..4, "step --channel c")
            .contains("Complete")
    });
    for line in [
        "finish --channel c",
        "finish --channel c",
        "ready --channel c",
    ] {
        network.run_members(0..4, line);
    }
    assert!(
        !network.get_path(3, "data").exists(),
        "an empty vote log would deny earlier votes"
    );
    network.spawn(3, network.create_validator_command(3));
    // Its validator can recover its lost votes only in the next epoch, so it does not prepare.
    network.run_members(0..3, "skip --channel c --members 3");
    network.read_output("reconfigure submit --directory . --channel c --skip 3 --wait 90");
    network.wait_until_ready(3);
    assert_last_member_votes(&mut network).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn absent_operator_obtains_its_share_after_the_handover() {
    let mut network = TestNetwork::start(&[]);
    network.run_members(0..4, "card --directory . --output {id}.json");
    network
        .read_output("reconfigure propose --directory . --channel c 0.json 1.json 2.json 3.json");
    network.approve_change(0..3, "c");
    for (flags, expected) in [
        ("", "Waiting for dealings from: validator-3"),
        (
            " --skip-late reviews",
            "Waiting for approvals from: validator-3",
        ),
        (" --skip-late approvals", "Complete"),
    ] {
        wait_until(expected, || {
            network
                .run_members(0..3, &format!("step --channel c{flags}"))
                .contains(expected)
        });
    }
    network.run_members(0..3, "finish --channel c");
    network.run_members(0..3, "ready --channel c");
    let submit = "reconfigure submit --directory . --channel c --wait 90";
    assert_failure(
        &network.run_client(submit),
        1,
        "only 0 hostile ones are tolerated instead of 1",
    );
    let submit = format!("{submit} --skip-late");
    assert_failure(
        &network.run_client(&submit),
        1,
        "reconfigure skip --members 3",
    );
    network.run_members(0..3, "skip --channel c --members 3");
    network.read_output(&submit);
    wait_until("validator 3 erases its retired share", || {
        network.count_sharings(3) == 0
    });
    // Without any share, the validator restarts and the identity key still signs.
    network.stop_validator(3, Signal::TERM);
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_metric(3, "morrow_epoch", 1.0);
    network.run_members(3..4, "card --directory . --output next.json");
    network.run_members(3..4, "step --channel c");
    network.run_members(3..4, "finish --channel c");
    wait_until(
        "the recorded cards and the unused ones of epoch 1 remain",
        || {
            network.count_card_secrets(3) == 4
                && !network.get_path(3, "retained-identity.key").exists()
        },
    );
    assert_last_member_votes(&mut network).await;
}

/// Each directory is what a power cut leaves after one of its two files was deleted.
#[test]
fn restart_finishes_an_interrupted_erasure() {
    let mut network = TestNetwork::initialize(&[]);
    network.run_script(
        "cd validator-0 && mkdir -p epochs/a.retired epochs/b.retired \
         && cp validator.key epochs/a.retired && touch epochs/b.retired/configuration.json",
    );
    assert_eq!(network.count_sharings(0), 3);
    network.start_validators(0..4);
    assert_eq!(network.count_sharings(0), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn late_member_needs_no_restart_after_every_identity_has_changed() {
    let mut network = TestNetwork::start(&[]);
    network.run_members(0..4, "card --directory . --output {id}.json --new-identity");
    network
        .read_output("reconfigure propose --directory . --channel c 0.json 1.json 2.json 3.json");
    activate_without_last_member(&mut network, "c");

    network.spawn(3, network.create_validator_command(3));
    network.wait_for_metric(3, "morrow_epoch", 0.0);
    network.run_members(3..4, "finish --channel c");
    network.wait_until_only_current_secrets_remain(3);
    assert_last_member_votes(&mut network).await;
}

#[test]
fn skipped_member_keeps_its_new_identity_and_gets_its_share_beside_a_pending_one() {
    let mut network = TestNetwork::start(&[]);
    network.run_members(0..3, "card --directory . --output {id}.json");
    network.run_members(3..4, "card --directory . --output 3.json --new-identity");
    network.read_output(
        "reconfigure propose --directory . --channel first 0.json 1.json 2.json 3.json",
    );
    activate_without_last_member(&mut network, "first");
    network.spawn(3, network.create_validator_command(3));
    wait_until("validator 3 erases its retired share", || {
        network.count_sharings(3) == 0
    });

    network.approve_refresh("pending");
    network.complete_ceremony(0..4, "pending");
    network.run_members(3..4, "finish --channel pending");
    network.run_members(3..4, "finish --channel first");
    network.wait_for_metric(3, "morrow_voting", 1.0);
}
