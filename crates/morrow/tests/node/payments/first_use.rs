//! A state file pays on one network, and only `reconcile` adopts one.

use morrow_types::{Genesis, KeyOrigin};

use super::Account;
use crate::support::{TestNetwork, assert_failure};

#[test]
fn new_key_pays_without_a_flag_from_a_copied_or_renamed_directory() {
    let network = TestNetwork::start(&[]);
    for (name, operation) in [("copied", "cp -r"), ("renamed", "mv")] {
        let mut account = Account::generate(&network, &format!("keys/{name}"));
        network.run_script(&format!("{operation} keys {name}"));
        account.name = format!("{name}/{name}");
        network.run_json(&account.format_single("r1", 1));
        account.assert_paid(&network, [1]);
    }
}

#[test]
fn backup_of_an_unused_key_with_a_genesis_is_refused_on_another_network() {
    let [network, other_network] = [(); 2].map(|()| TestNetwork::start(&[]));
    let account = Account::generate_with_flags(&network, "bank", "--genesis genesis.json");
    let other_path = other_network.directory.path().display();
    network.run_script(&format!("cp -p bank.key* {other_path}"));
    let command = account.format_single("r1", 1);
    network.run_json(&command);
    let expected = format!("was used on network {}", network.get_network().id);
    assert_failure(&other_network.run_client(&command), 1, &expected);
    account.assert_paid(&other_network, []);
}

/// The files equal those of a key that has never paid, which a development network accepts.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_snapshot_of_an_unused_key_is_refused_on_a_development_network() {
    let [network, other_network] = [(); 2].map(|()| TestNetwork::start(&[]));
    let account = Account::generate(&network, "bank");
    let other_path = other_network.directory.path().display();
    network.run_script(&format!("cp -p bank.key* {other_path}"));
    let command = account.format_single("r1", 1);
    network.run_json(&command);
    let output = other_network.run_client(&command);
    assert!(
        !output.status.success(),
        "known issue: both networks pay the reference"
    );
}

#[test]
fn adoption_names_its_network_and_works_once() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let payment = account.format_single("r1", 1);
    network.run_json(&payment);
    std::fs::remove_file(&account.state_path).unwrap();
    let flag = format!("--adopt-state {}", network.get_network().id);
    let other_flag = format!("--adopt-state {}", "0".repeat(64));
    assert_failure(&network.run_client(&payment), 1, &flag);
    for line in [
        format!("{payment} --adopt-state"),
        account.format_command("gateway", "--adopt-state"),
    ] {
        assert_failure(&network.run_client(&line), 2, "unexpected argument");
    }
    let output = network.run_client(&account.format_command("reconcile", &other_flag));
    assert_failure(&output, 1, "but genesis defines network");
    let adoption = account.format_command("reconcile", &flag);
    assert_eq!(network.run_json(&adoption)[0]["paid_count"], 1);
    assert_failure(&network.run_client(&adoption), 1, "needs no adoption");
    let skip = account.format_command("reconcile", &account.format_skip_flag(&network));
    assert_failure(&network.run_client(&skip), 1, "omit --skip-pruned");
    let switch = adoption.replace("adopt-state", "switch-network");
    assert_failure(&network.run_client(&switch), 1, "omit the flag");
    assert_eq!(network.run_json(&payment)[0]["is_recorded"], true);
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
    let flags = format!(
        "--adopt-state {} --assume-unpaid r1",
        network.get_network().id
    );
    // The second flag only keeps the command from waiting for a validator.
    let output = network.run_client(&account.format_command("reconcile", &flags));
    assert_failure(&output, 1, "has no attempt");
    for line in [command.replace("bank.key", "bound.key"), command] {
        assert_failure(&network.run_client(&line), 1, "is unknown");
    }
}
