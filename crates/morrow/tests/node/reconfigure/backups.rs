//! `backup_command` follows the shares in the key directory, and a deleted share is computed again.

use rustix::process::Signal;

use crate::support::{TestNetwork, assert_failure, wait_until};

/// Lets validator 3 list its shares in `backup/shares`, which fails until that directory exists.
fn start_with_backup_command() -> TestNetwork {
    let network = TestNetwork::start(&[]);
    let script = format!(
        "cd \"$MORROW_KEY_DIRECTORY\" && find . -name validator.key >{}/backup/shares",
        network.directory.path().display()
    );
    network.edit_config(3, |config| {
        config.backup_command = ["sh", "-c", &script].map(String::from).into()
    });
    network
}

fn wait_for_backup_of_current_share(network: &TestNetwork) {
    network.wait_until_only_current_secrets_remain(3);
    let expected = network.run_script("cd validator-3; find . -name validator.key");
    wait_until("the backup has only the current share", || {
        network.run_script("cat backup/shares || true") == expected
    });
}

#[test]
fn backup_is_repeated_once_the_retired_share_is_erased() {
    let network = start_with_backup_command();
    network.run_script("mkdir backup");
    network.approve_digest(0..4, &network.publish_change(0, "--refresh"));
    network.wait_for_durable_epoch(1);
    wait_for_backup_of_current_share(&network);
}

#[test]
fn failed_backup_of_a_share_from_a_change_in_files_is_repeated_after_a_restart() {
    let mut network = start_with_backup_command();
    network.read_output("reconfigure rehearse --directory .");
    network.wait_until_only_current_secrets_remain(3);
    network.wait_for_log(3, "backup_command failed");
    network.stop_validator(3, Signal::TERM);
    network.run_script("mkdir backup");
    network.start_validators(3..4);
    wait_for_backup_of_current_share(&network);
}

#[test]
fn deleted_share_is_computed_from_the_card_after_a_restart() {
    let mut network = TestNetwork::start(&[]);
    network.approve_digest(0..4, &network.publish_change(0, "--refresh"));
    network.wait_for_durable_epoch(1);
    for path in ["epochs/*/validator.key", "epochs"] {
        network.wait_until_only_current_secrets_remain(3);
        network.stop_validator(3, Signal::TERM);
        network.run_script(&format!("rm -r validator-3/{path}"));
        network.spawn(3, network.create_validator_command(3));
        network.wait_for_metric(3, "morrow_voting", 1.0);
    }
}

#[test]
fn backup_of_a_removed_member_loses_its_share() {
    let mut network = start_with_backup_command();
    network.run_script("mkdir backup");
    network.read_output("reconfigure rehearse --directory . --add 1");
    network.start_validators(4..5);
    wait_for_backup_of_current_share(&network);
    network.read_output("reconfigure rehearse --directory . --remove 3");
    wait_until("the backup has no share", || {
        network
            .run_script("find validator-3 -name validator.key; cat backup/shares")
            .is_empty()
    });
}

#[test]
fn hung_backup_does_not_delay_a_change_of_parameters() {
    let network = TestNetwork::start(&[]);
    let path = network.directory.path().join("hung");
    let script = format!(
        "touch {0}; while [ -e {0} ]; do sleep 0.1; done",
        path.display()
    );
    network.edit_config(3, |config| {
        config.backup_command = ["sh", "-c", &script].map(String::from).into()
    });
    network.read_output("reconfigure rehearse --directory .");
    wait_until("the backup runs", || path.exists());
    network.approve_digest(0..4, &network.publish_change(0, "--lane-weight 1=2"));
    network.wait_for_durable_epoch(2);
}

#[test]
fn retries_of_a_card_store_no_further_secrets() {
    let mut network = TestNetwork::initialize(&[]);
    let script = format!(
        "cd {}; case $MORROW_KEY_LABEL in next-card-*) [ -e repaired ] || {{ echo >>failures; exit 1; }}; esac; base64",
        network.directory.path().display()
    );
    network.edit_config(3, |config| {
        config.sealing = Some(morrow_keys::SealingConfig {
            seal_command: ["sh", "-c", &script].map(String::from).into(),
            unseal_command: ["base64", "-d"].map(String::from).into(),
            timeout_seconds: None,
        })
    });
    network.run_script("touch failures");
    network.start_validators(0..4);
    // No card of member 3 arrives, so the proposal fails.
    network.run_client("reconfigure propose --directory . --config validator-0/config.toml --refresh --card-timeout 1");
    wait_until("the card fails twice", || {
        network.read_file("failures").len() >= 2
    });
    assert_eq!(
        network.run_script("ls validator-3/cards | grep -c ^card-"),
        "1\n"
    );
    network.run_script("touch repaired");
    network.approve_digest(0..4, &network.publish_change(0, "--refresh"));
    network.wait_for_durable_epoch(1);
}

/// Stands for the destruction of the wrapping keys `card-*`, once every member has its next share.
fn destroy_cards(network: &TestNetwork) {
    wait_until("every member has its next share", || {
        (0..4).all(|id| {
            network
                .run_script(&format!("find validator-{id} -name validator.key"))
                .lines()
                .count()
                == 2
        })
    });
    network.run_script("truncate -s 0 validator-?/cards/card-*");
}

#[test]
fn member_with_its_next_share_becomes_ready_without_its_card() {
    let mut network = start_with_backup_command();
    network.approve_digest(0..4, &network.publish_change(0, "--refresh"));
    network.wait_until_unready(serde_json::json!([3]));
    destroy_cards(&network);
    network.stop_validator(3, Signal::TERM);
    network.run_script("mkdir backup");
    network.start_validators(3..4);
    network.wait_for_durable_epoch(1);
}

#[test]
fn change_before_a_scheduled_one_gets_new_cards() {
    let network = TestNetwork::start(&[]);
    let flags = "--refresh --activation-time 2090-01-01T00:00:00Z";
    network.approve_digest(0..4, &network.publish_change(0, flags));
    destroy_cards(&network);
    network.approve_digest(0..4, &network.publish_change(1, "--refresh"));
    network.wait_for_durable_epoch(1);
}

#[test]
fn new_archive_key_is_backed_up_and_checked() {
    let mut network = start_with_backup_command();
    network.run_script("mkdir backup");
    network.approve_digest(0..4, &network.publish_change(0, "--refresh"));
    network.wait_for_durable_epoch(1);
    wait_for_backup_of_current_share(&network);
    network.stop_validator(3, Signal::TERM);
    network.run_script(r#"rm backup/shares; mkdir -m 700 store; printf '\n[archive]\nurl = "file://%s/store"\n' "$PWD" >> validator-3/config.toml"#);
    let check_line = "validator --config validator-3/config.toml --check";
    network.read_output(check_line);
    network.run_script("test ! -e validator-3/archive.key");
    network.start_validators(3..4);
    wait_until("the command has run again", || {
        network.directory.path().join("backup/shares").exists()
    });
    network.run_script("echo 00 >validator-3/archive.key");
    assert_failure(&network.run_client(check_line), 1, "is not an archive key");
}

#[test]
fn new_archive_key_does_not_replace_a_backup_with_unknown_contents() {
    let mut network = start_with_backup_command();
    network.stop_validator(3, Signal::TERM);
    network.run_script(r#"mkdir -m 700 backup store; printf '\n[archive]\nurl = "file://%s/store"\n' "$PWD" >> validator-3/config.toml"#);
    network.start_validators(3..4);
    network.wait_for_more_blocks(3, 30);
    network.run_script("test -e validator-3/archive.key && test ! -e backup/shares");
}

#[test]
fn joiner_awaits_its_epoch_for_a_backup_without_an_error() {
    let mut network = TestNetwork::start(&[]);
    network.read_output("reconfigure rehearse --directory . --add 1");
    network.stop_founders(Signal::TERM);
    let marker = network.directory.path().join("backup");
    network.edit_config(4, |config| {
        config.backup_command = vec!["touch".into(), marker.display().to_string()]
    });
    network.spawn(4, network.create_validator_command(4));
    network.wait_for_log(4, "not ready");
    network.start_validators(0..4);
    wait_until("the command has run", || marker.exists());
    assert!(!network.read_log(4).contains("cannot update the backup"));
}

#[test]
fn restored_older_keys_do_not_replace_the_latest_backup() {
    let mut network = start_with_backup_command();
    network.run_script("mkdir backup");
    network.read_output("reconfigure rehearse --directory .");
    wait_for_backup_of_current_share(&network);
    network.stop_validator(3, Signal::TERM);
    // A backup precedes its own record, which the stop may have prevented.
    network.run_script("cp -a validator-3 older; rm -f older/backed-up-files.json");
    network.start_validators(3..4);
    network.read_output("reconfigure rehearse --directory .");
    network.wait_for_durable_epoch(2);
    wait_for_backup_of_current_share(&network);
    network.stop_founders(Signal::TERM);

    let expected = network.read_file("backup/shares");
    network.run_script("rm -r validator-3; mv older validator-3");
    network.spawn(3, network.create_validator_command(3));
    network.wait_for_log(3, "validator started");
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(network.read_file("backup/shares"), expected);
}
