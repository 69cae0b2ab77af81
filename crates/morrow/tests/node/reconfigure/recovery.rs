//! Members that lose their keys or miss a resharing.

use morrow_storage::{FileDisk, Options};
use morrow_types::{LogRecord, Subject, ValidatorIndex, View};
use rustix::process::Signal;

use crate::support::{TestNetwork, assert_failure, get_max_height, wait_until};

/// With validator 0 stopped, a receipt takes the share of validator 3.
async fn assert_last_member_votes(network: &mut TestNetwork) {
    wait_until("validator 3 votes", || {
        network.run_json("status --directory . --validator 3")[0]["is_voting"] == true
    });
    network.stop_validator(0, Signal::KILL);
    network.submit_transfers(1, 0).await;
}

/// Completes the proposed resharing, and activates it with member 3 stopped before its `finish`.
fn activate_without_last_member(network: &mut TestNetwork, channel: &str) {
    network.approve_change(0..4, channel);
    network.complete_resharing(0..4, channel);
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
    wait_until("the resharing completes", || {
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
    let regular_card = network.read_file("3.json");
    network.run_members(3..4, "card --directory . --output 3.json --spare");
    assert_ne!(network.read_file("3.json"), regular_card);
    network
        .read_output("reconfigure propose --directory . --channel c 0.json 1.json 2.json 3.json");
    network.approve_change(0..3, "c");
    for (flags, expected) in [
        ("", "Waiting for reviews from: validator-3"),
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
    wait_until("only the unused card of epoch 1 remains", || {
        network.count_card_secrets(3) == 1 && !network.get_path(3, "retained-identity.key").exists()
    });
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
    network.complete_resharing(0..4, "pending");
    network.run_members(3..4, "finish --channel pending");
    network.run_members(3..4, "finish --channel first");
    network.wait_for_metric(3, "morrow_voting", 1.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_from_before_a_resharing_resume_through_a_new_handover() {
    let mut network = TestNetwork::start(&[]);
    network.submit_transfers(5, 0).await;
    let stop_all = |network: &mut TestNetwork| {
        for index in 0..4 {
            network.stop_validator(index, Signal::TERM);
        }
    };
    stop_all(&mut network);
    let export =
        "archive export --data-directory validator-0/data --genesis genesis.json --output a";
    let height = network.run_json(export)[0]["last_height"].as_u64().unwrap();
    network.start_validators(0..4);
    let blocks = network.read_blocks(0, height);
    network.approve_refresh("c");
    network.complete_resharing(0..4, "c");
    for line in ["finish --channel c", "ready --channel c"] {
        network.run_members(0..4, line);
    }
    network.run_script("cp -p validator-2/validator.key backup.key");
    network.read_output("reconfigure submit --directory . --channel c --wait 90");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    stop_all(&mut network);
    // The key backup of member 2 is from before the handover, and so has the retired share too.
    network.run_script("cp -p backup.key validator-2/validator.key");
    for id in 0..4 {
        std::fs::remove_dir_all(network.get_path(id, "data")).unwrap();
        network.read_output(&format!(
            "observe --directory . --data-directory validator-{id}/data --fill-validator {id} --import a --to-height {height}"
        ));
    }

    let line = "recover --channel r --discard-above-height";
    network.assert_member_failure(0, &format!("{line} 0"), "the last stored block has height");
    let line = format!("{line} {height}");
    let output = network.run_members(0..2, &line);
    assert!(output.contains("Waiting"));
    network.assert_member_failure(2, &line, "holds share-0, share-1-");
    let label = output.split(' ').find(|word| word.starts_with("share-1-"));
    let line_with_share = format!("{line} --share {}", label.unwrap());
    assert!(
        network
            .run_members(2..3, &line_with_share)
            .contains("Complete")
    );
    network.assert_member_failure(2, &format!("{line} --share share-0"), "has other shares");
    assert!(network.run_members(3..4, &line).contains("Complete"));
    assert!(network.run_members(0..2, &line).contains("Complete"));
    for id in 0..4 {
        let mut command = network.create_validator_command(id);
        command.arg("--accept-lost-votes");
        network.spawn(id, command);
    }
    (0..4).for_each(|id| network.wait_until_ready(id));
    network.submit_transfers(5, 0).await;
    assert!(network.read_blocks(3, height) == blocks);
    network.wait_until_only_current_secrets_remain(2);
}

/// A vote near the end of the epoch replaces the 31 recoveries that would lead there.
#[tokio::test(flavor = "multi_thread")]
async fn epoch_without_a_recovery_left_resumes_through_a_new_handover() {
    let mut network = TestNetwork::start(&[]);
    for epoch in [1, 2] {
        network.submit_transfers(5, 0).await;
        for id in 0..4 {
            network.stop_validator(id, Signal::TERM);
        }
        let export = format!(
            "archive export --data-directory validator-0/data --genesis genesis.json --output {epoch}.archive"
        );
        let height = network.run_json(&export)[0]["last_height"]
            .as_u64()
            .unwrap();
        let view = View::from_epoch(epoch).minus(1000);
        for id in 0..4 {
            let path = network.get_path(id, "data");
            std::fs::remove_dir_all(&path).unwrap();
            network.read_output(&format!(
                "observe --directory . --data-directory validator-{id}/data --fill-validator {id} --import {epoch}.archive --to-height {height}"
            ));
            let (disk, index) = (FileDisk::open(&path).unwrap(), ValidatorIndex(id as u16));
            let mut opened =
                morrow_storage::open(disk, &network.get_network(), index, Options::default())
                    .unwrap();
            opened
                .vote_log
                .append(&LogRecord::Vote(Subject::Nullify { view }))
                .unwrap();
            opened.vote_log.sync().unwrap();
        }
        let line = format!("recover --channel r --discard-above-height {height}");
        network.run_members(0..4, &line);
        let expected = format!("holds the handover into epoch {epoch}");
        assert!(network.run_members(0..4, &line).contains(&expected));
        for id in 0..4 {
            let mut command = network.create_validator_command(id);
            command.arg("--accept-lost-votes");
            network.spawn(id, command);
        }
        (0..4).for_each(|id| network.wait_until_ready(id));
        network.wait_for_metric(0, "morrow_epoch", epoch as f64);
    }
    network.submit_transfers(5, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn recover_refuses_an_abandoned_epoch_and_resumes_below_it() {
    let stop_validators = |network: &mut TestNetwork| {
        for id in 0..4 {
            network.stop_validator(id, Signal::TERM);
        }
    };
    let resume_network = |network: &mut TestNetwork| {
        for id in 0..4 {
            let mut command = network.create_validator_command(id);
            command.arg("--accept-lost-votes");
            network.spawn(id, command);
        }
        (0..4).for_each(|id| network.wait_until_ready(id));
    };
    let export = "archive export --data-directory backup --genesis genesis.json --output";
    let restore_backup = |network: &TestNetwork, height: u64| {
        network.read_output(&format!("{export} {height}.archive --to-height {height}"));
        network.run_script("rm -r validator-?/data");
        for id in 0..4 {
            network.read_output(&format!(
                "observe --directory . --data-directory validator-{id}/data --fill-validator {id} --import {height}.archive --to-height {height}"
            ));
        }
    };
    let mut network = TestNetwork::start(&[]);
    let early_height = get_max_height(&network.submit_transfers(5, 0).await);
    network.change_parameters("abandoned");
    stop_validators(&mut network);
    network.run_script("mv validator-0/data backup; rm -r validator-?/data");
    resume_network(&mut network);
    network.read_output("reconfigure rehearse --directory .");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    stop_validators(&mut network);

    let summary = network.run_json(&format!("{export} all.archive")).remove(0);
    let last_height = summary["last_height"].as_u64().unwrap();
    restore_backup(&network, last_height);
    let line = "recover --channel r --discard-above-height";
    network.assert_member_failure(0, &format!("{line} {last_height}"), "has other shares");

    restore_backup(&network, early_height);
    let line = format!("{line} {early_height}");
    network.run_members(0..4, &line);
    assert!(network.run_members(0..4, &line).contains("Complete"));
    resume_network(&mut network);
    network.submit_transfers(5, 0).await;
}

/// The quorum's files are the same as if every disk had failed before `submit`.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_key_backups_from_before_a_handover_resume_no_retired_shares() {
    let network = resume_under_retired_shares();
    assert_eq!(
        network.get_metric(0, "morrow_epoch"),
        1.0,
        "known issue: the retired shares certify blocks"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn change_that_a_recovery_has_abandoned_activates_again() {
    let network = resume_under_retired_shares();
    network.read_output("reconfigure submit --directory . --channel changes/1-1 --wait 90");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    network.submit_transfers(5, 0).await;
}

/// Activates a resharing, and then resumes without data from key backups that precede its `submit`.
fn resume_under_retired_shares() -> TestNetwork {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.run_script("for id in 0 1 2 3; do cp -p validator-$id/validator.key $id.key; done");
    network.read_output("reconfigure submit --directory . --channel changes/1-1 --wait 90");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
    network.terminate_validators(0..4);
    network.run_script(
        "for id in 0 1 2 3; do rm -r validator-$id/data; mv $id.key validator-$id/validator.key; done",
    );
    network.resume_with_lost_votes();
    network
}
