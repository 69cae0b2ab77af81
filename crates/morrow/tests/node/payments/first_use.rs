//! A state file from before a key's first use pays only on the network of that use.

use std::process::Command;

use morrow_types::{Genesis, KeyOrigin};

use super::Account;
use crate::support::{TestNetwork, assert_failure};

fn run_script(network: &TestNetwork, script: &str) {
    let mut command = Command::new("sh");
    command
        .args(["-ec", script])
        .current_dir(&network.directory);
    assert!(command.status().unwrap().success(), "{script}");
}

#[test]
fn backup_from_before_the_first_use_is_refused_on_another_network() {
    let [network, successor] = [(); 2].map(|()| TestNetwork::start(&[]));
    let account = Account::generate(&network, "bank");
    let command = account.format_single("r1", 1);
    let successor_path = successor.directory.path().display();
    let redirected = command.replace("--directory .", &format!("--directory {successor_path}"));
    run_script(
        &network,
        &format!("mkdir backup; cp -p bank.key* backup; cp -p bank.key* {successor_path}"),
    );
    network.run_json(&command);

    let expected = format!("was used on network {}", network.get_network().id);
    assert_failure(&successor.run_client(&command), 1, &expected);
    for flag in ["", " --adopt-state"] {
        run_script(&network, "cp -p backup/bank.key.state .");
        assert_failure(
            &network.run_client(&(redirected.clone() + flag)),
            1,
            &expected,
        );
    }
    for script in [
        "cp -p backup/* .",
        "rm bank.key*; cp -p backup/* .",
        "cp -p backup/* .; rm bank.key.network",
    ] {
        run_script(&network, script);
        assert_failure(&network.run_client(&redirected), 1, "has never been used");
    }
    let result = network.run_json(&(command + " --adopt-state"));
    assert_eq!(result[0]["is_recorded"], true);
    network.run_json(&account.format_single("r2", 2));
    account.assert_paid(&network, [1, 2]);
    account.assert_paid(&successor, []);
}

#[test]
fn new_key_pays_without_a_flag_from_a_copied_or_renamed_directory() {
    let network = TestNetwork::start(&[]);
    for (name, operation) in [("copied", "cp -r"), ("renamed", "mv")] {
        let mut account = Account::generate(&network, &format!("keys/{name}"));
        run_script(&network, &format!("{operation} keys {name}"));
        account.name = format!("{name}/{name}");
        network.run_json(&account.format_single("r1", 1));
        account.assert_paid(&network, [1]);
    }
}

#[test]
fn unused_state_file_of_release_0_2_0_needs_a_confirmation() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    account.write_format_3_state("");
    run_script(&network, "rm -f bank.key.network");
    let command = account.format_single("r1", 1);
    assert_failure(&network.run_client(&command), 1, "has never been used");
    network.run_json(&(command + " --adopt-state"));
    account.assert_paid(&network, [1]);
}

/// The untouched files from `keygen` equal those of a snapshot that has been rolled back.
#[test]
fn production_network_accepts_only_a_state_file_that_names_a_network() {
    let network = TestNetwork::initialize(&[]);
    let mut genesis = Genesis::load(&network.get_genesis_path()).unwrap().0;
    genesis.key_origin = KeyOrigin::Ceremony;
    genesis.validators[0].name = "bank".to_owned();
    network.write_file("genesis.json", serde_json::to_vec(&genesis).unwrap());
    let account = Account::generate(&network, "bank");
    let command = account.format_single("r1", 1) + " --timeout 1";
    assert_failure(&network.run_client(&command), 1, "names no network");
    network.run_json("keygen --output bound.key --genesis genesis.json");
    for line in [
        command.replace("bank.key", "bound.key"),
        command.clone() + " --adopt-state",
        command,
    ] {
        assert_failure(&network.run_client(&line), 1, "is unknown");
    }
}
