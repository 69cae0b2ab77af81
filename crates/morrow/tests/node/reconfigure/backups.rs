//! `backup_command` follows the shares in the key directory, and a deleted share is computed again.

use rustix::process::Signal;

use crate::support::{TestNetwork, wait_until};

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
