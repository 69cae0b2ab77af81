//! Key files that are read-only, unreadable, incomplete or sealed.

use std::fs;

use morrow_api::NodeList;
use morrow_keys::SealingConfig;
use rustix::process::{Signal, geteuid};

use crate::support::{TestNetwork, assert_failure, wait_until};

const SUBMIT: &str = "reconfigure submit --directory . --channel changes/1-1";

/// Seals the files of member 0. Unsealing first runs `script` in the network's directory.
fn start_sealed_network(script: &str) -> TestNetwork {
    let mut network = TestNetwork::initialize(&[]);
    let script = format!(
        "cd {}; {script}; exec base64 -d",
        network.directory.path().display()
    );
    let sealing = SealingConfig {
        seal_command: vec!["base64".into()],
        unseal_command: vec!["sh".into(), "-ec".into(), script],
        timeout_seconds: 3.try_into().ok(),
    };
    network.edit_config(0, |config| config.sealing = Some(sealing));
    network.run_members(0..1, "seal");
    network.start_validators(0..4);
    network
}

#[test]
fn validator_that_cannot_erase_its_share_does_not_prepare() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.stop_validator(0, Signal::TERM);
    network.edit_config(0, |config| config.id_directory = Some("../ids".into()));
    network.run_script("mkdir ids; chmod 555 validator-0");
    let check = network
        .create_unprivileged_command(0)
        .arg("--check")
        .output();
    assert_failure(&check.unwrap(), 1, "a retired share could not be erased");

    network.spawn(0, network.create_unprivileged_command(0));
    network.wait_until_ready(0);
    network.read_output(SUBMIT);
    network.wait_for_log(0, "cannot prepare for the submitted change");
    assert_failure(
        &network.run_client(&format!("{SUBMIT} --wait 3")),
        1,
        "validator-0 (member 0)",
    );
    network.run_script("chmod 700 validator-0");
    network.wait_until_only_current_secrets_remain(0);
}

#[test]
fn unreadable_next_share_does_not_stop_the_validator() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --no-submit");
    for path in ["epochs/*/validator.key", "epochs"] {
        network.stop_validator(0, Signal::TERM);
        network.run_script(&format!("chmod 0 validator-0/{path}"));
        let check = network
            .create_unprivileged_command(0)
            .arg("--check")
            .output();
        assert_failure(&check.unwrap(), 1, "Permission denied");
        network.spawn(0, network.create_unprivileged_command(0));
        network.wait_until_ready(0);
        network.wait_for_log(0, "cannot load a key file");
    }
    network.run_script("chmod 700 validator-0/epochs");

    // Only root can create a directory that another user owns.
    if geteuid().is_root() {
        network.run_script("chown 65534 validator-1");
        network.assert_member_failure(1, "finish --channel changes/1-1", "sudo -u '#65534'");
    }
}

#[test]
fn blocked_unseal_command_is_killed_and_repeated() {
    let network = start_sealed_network("if rm block 2>/dev/null; then exec sleep 600; fi");
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.write_file("block", "");
    network.read_output(&format!("{SUBMIT} --wait 90"));
    network.wait_for_log(0, "did not end within sealing.timeout_seconds = 3");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocked_unseal_command_delays_no_transfer() {
    let mut network = start_sealed_network(
        "if rm block 2>/dev/null; then while kill -0 $PPID; do sleep 0.2; done; fi",
    );
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.run_script("mv validator-0/epochs next-share");
    network.stop_validator(0, Signal::TERM);
    network.edit_config(0, |config| {
        config.worker_threads = 1.try_into().ok();
        config.sealing.as_mut().unwrap().timeout_seconds = 600.try_into().ok();
    });
    network.start_validators(0..1);
    network.run_script("touch block; rm -rf validator-0/epochs; mv next-share validator-0/epochs");
    network.read_output(SUBMIT);
    wait_until("the command blocks", || {
        !network.directory.path().join("block").exists()
    });

    // The quorum now needs member 0 to verify the other members' batches.
    network.stop_validator(3, Signal::KILL);
    let node = &network.read_nodes().nodes[1];
    network.write_file(
        "nodes.json",
        serde_json::to_vec(&NodeList::new(vec![node.clone()])).unwrap(),
    );
    network.submit_transfers(10, 0).await;
}

#[test]
fn abandoned_share_is_erased_without_its_wrapping_key_or_its_configuration() {
    let mut network = start_sealed_network("test ! -e destroyed-$MORROW_KEY_LABEL");
    for channel in ["abandoned", "retry"] {
        network.approve_refresh(channel);
        network.complete_ceremony(0..4, channel);
        network.run_members(1..4, &format!("finish --channel {channel}"));
        let output = network.run_members(0..1, &format!("finish --channel {channel}"));
        if channel == "abandoned" {
            let (_, label) = output.trim().split_once("Its sealing label is ").unwrap();
            network.write_file(&format!("destroyed-{label}"), "");
            network.run_script("rm validator-1/epochs/*/configuration.json");
        }
    }
    network.stop_validator(0, Signal::TERM);
    network.start_validators(0..1);
    network.wait_for_log(0, "cannot unseal");
    network.run_members(0..4, "ready --channel retry");
    network.read_output("reconfigure submit --directory . --channel retry --wait 90");
    (0..4).for_each(|id| network.wait_until_only_current_secrets_remain(id));
}

#[test]
fn unit_can_write_to_the_id_directory_beside_its_configuration() {
    let unit = include_str!("../../../../../deploy/morrow.service");
    assert!(unit.contains(" --config /etc/morrow/config.toml "));
    assert!(unit.contains("\nReadWritePaths=-/etc/morrow/id-directory\n"));
}

#[test]
fn documented_backup_restores_a_member_after_a_change() {
    const KEY_DIRECTORY: &str = "/var/lib/morrow/keys";
    let page = include_str!("../../../../../docs/operate/operations.md");
    assert!(page.contains(&format!("key_file = \"{KEY_DIRECTORY}/validator.key\"")));
    assert!(
        include_str!("../../../../../deploy/morrow.service").contains("\nStateDirectory=morrow\n")
    );
    let find_command = |prefix| {
        let line = page.lines().find(|line| line.starts_with(prefix)).unwrap();
        line.replace("sudo ", "").replace(KEY_DIRECTORY, "keys")
    };

    let mut network = TestNetwork::initialize(&[]);
    let key_directory = network.directory.path().join("keys");
    network.run_script("mkdir keys && mv validator-0/validator.key keys");
    network.edit_config(0, |config| {
        config.key_file = key_directory.join("validator.key")
    });
    network.start_validators(0..4);
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.wait_for_log(0, "erased a retired secret");
    network.run_script(&find_command("(umask 077 && sudo tar --create"));

    network.stop_validator(0, Signal::TERM);
    fs::remove_dir_all(&key_directory).unwrap();
    fs::create_dir(&key_directory).unwrap();
    network.run_script(&find_command("sudo tar --extract"));
    network.start_validators(0..1);
    network.wait_for_metric(0, "morrow_voting", 1.0);
}

#[test]
fn damaged_next_share_withdraws_the_preparation_until_it_is_written_again() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.stop_validator(3, Signal::KILL);
    network.read_output("reconfigure submit --directory . --channel changes/1-1");
    let wait_for_preparation = |expected: &str| {
        network.wait_for_status_field(1, "/packages/0/preparation", expected.into())
    };
    wait_for_preparation("prepared");
    network.run_script("truncate -s 0 validator-1/epochs/*/validator.key");
    let finish = "finish --channel changes/1-1";
    network.assert_member_failure(1, finish, "delete it and repeat this command");
    wait_for_preparation("unusable-key-files");

    network.run_script("rm validator-1/epochs/*/validator.key");
    network.run_members(1..2, finish);
    wait_for_preparation("prepared");
}

#[test]
fn finish_and_seal_replace_the_label_that_release_0_2_gave_to_rival_shares() {
    let network = start_sealed_network("true");
    network.read_output("reconfigure rehearse --directory . --no-submit");
    let read_labels = || network.run_script("head -qn1 validator-0/epochs/*/*.key");
    let expected = read_labels();
    for command in ["finish --channel changes/1-1", "seal"] {
        network.run_script("sed -i '1s/share-1-.*/share-1/' validator-0/epochs/*/*.key");
        assert_ne!(read_labels(), expected);
        network.run_members(0..1, command);
        assert_eq!(read_labels(), expected);
    }
}

#[test]
fn signals_are_handled_while_keys_are_unsealed() {
    let mut network = start_sealed_network("if [ -e signal ]; then kill -$(cat signal) $PPID; fi");
    network.stop_validator(0, Signal::TERM);
    network.write_file("signal", "TERM");
    network.spawn(0, network.create_validator_command(0));
    assert!(network.wait_for_exit(0).success());
    network.write_file("signal", "HUP");
    network.spawn(0, network.create_validator_command(0));
    network.wait_for_log(0, "configuration reloaded");
}

#[test]
fn seal_fails_if_one_of_two_shares_does_not_load() {
    let mut network = start_sealed_network("test ! -e fail-$MORROW_KEY_LABEL");
    network.read_output("reconfigure rehearse --directory . --no-submit");
    network.stop_validator(0, Signal::TERM);
    network.run_script("sed -i '1s/share-1-.*/share-1/' validator-0/epochs/*/validator.key");
    network.write_file("fail-share-1", "");
    network.assert_member_failure(0, "seal", "destroy no wrapping key");
    network.run_script("rm fail-share-1");
    network.run_members(0..1, "seal");
}

#[test]
fn card_that_does_not_load_is_not_reported_as_foreign() {
    let network = start_sealed_network("test ! -e fail-${MORROW_KEY_LABEL%%-*}");
    network.approve_refresh("change");
    network.write_file("fail-card", "");
    let expected = "the secret of a card did not load";
    let output = network.run_members(0..1, "step --channel change");
    assert!(output.contains(expected), "{output}");
    network.assert_member_failure(0, "finish --channel change", expected);
}

#[test]
fn diagnostics_of_a_sealing_command_are_log_events_without_keys() {
    let mut network = start_sealed_network("printf 'slot 0, key %064d.' 7 >&2");
    network.stop_validator(0, Signal::TERM);
    let mut command = network.create_validator_command(0);
    command.args(["--log-format", "json"]);
    network.spawn(0, command);
    network.wait_for_log(0, r#""line":"slot 0, key [redacted].""#);
}

#[test]
fn error_of_a_sealing_command_has_its_last_line_without_keys() {
    let mut network = start_sealed_network(
        r"printf 'slot 0\nkey %064d is locked\n\n' 7 >&2; test ! -e fail-unseal",
    );
    network.stop_validator(0, Signal::TERM);
    network.write_file("fail-unseal", "");
    let mut command = network.create_validator_command(0);
    let output = command.args(["--check", "--log-level", "error"]).output();
    assert_failure(&output.unwrap(), 1, "key [redacted] is locked");
}

#[test]
fn next_card_survives_the_destruction_of_the_other_wrapping_keys() {
    let network = start_sealed_network("test ! -e destroyed-${MORROW_KEY_LABEL%%-*}");
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    network.write_file("destroyed-card", "");
    network.run_members(1..4, "card --directory . --output {id}.json");
    network.run_script("morrow reconfigure propose --directory . --channel c ?.json");
    network.approve_change(1..4, "c");
    network.complete_ceremony(1..4, "c");
    for command in ["step", "finish"] {
        network.run_members(0..1, &format!("{command} --channel c"));
    }
    network.submit_change(4, "c");
    network.wait_for_metric(0, "morrow_epoch", 2.0);
    wait_until("the unreadable card is erased", || {
        network.count_card_secrets(0) == 1
    });
}
