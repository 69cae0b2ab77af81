//! The account that pays, and the sender that is reported, with a master key.

use morrow_types::Address;
use rustix::process::Signal;
use serde_json::json;

use super::Account;
use crate::client_support::parse_json_lines;
use crate::support::{TestNetwork, assert_failure};

const HEADER: &str = "reference,receiver,amount,currency,account\n";

#[test]
fn ambiguous_or_truncated_account_refuses_the_file() {
    let network = TestNetwork::start(&[]);
    let master = Account::generate_with_flags(&network, "bank", "--accounts");
    let write_row = |account: &str| {
        master.write_csv(&network, &format!("{HEADER}a, KEY, 1, EUR,{account}"))
            + " --expected-total EUR=1"
    };
    for (account, expected) in [
        (" \"alice\"\n", "before its opening quote"),
        ("=\"0042\"\n", "before its opening quote"),
        ("customer-12", "the file may be cut"),
    ] {
        assert_failure(&network.run_client(&write_row(account)), 1, expected);
    }
    let paid = network.run_json(&write_row("\"alice\"\n")).remove(0);
    let repeated = network.run_json(&write_row(" alice\n")).remove(0);
    assert_eq!(paid["sequence"], repeated["sequence"]);
    assert_eq!(network.read_ordered_transfers().len(), 1);
}

#[test]
fn allowed_repeat_applies_to_one_account() {
    let network = TestNetwork::start(&[]);
    let master = Account::generate_with_flags(&network, "bank", "--accounts");
    let write_rows = |rows: &str| master.write_csv(&network, &format!("{HEADER}{rows}"));
    network.run_json(&write_rows("0042,KEY,1,EUR,alice\nold,KEY,2,EUR,bob\n"));
    let edited = write_rows("42,KEY,2,EUR,bob\n42,KEY,1,EUR,alice\n");
    for (flags, expected) in [
        ("", "--allow-repeat \"bob:42\""),
        (" --allow-repeat 42", "matches both"),
        (" --allow-repeat bob:42", "--allow-repeat \"alice:42\""),
    ] {
        assert_failure(&network.run_client(&(edited.clone() + flags)), 1, expected);
    }
    let corrected = write_rows("42,KEY,2,EUR,bob\n0042,KEY,1,EUR,alice\n");
    network.run_json(&(corrected + " --allow-repeat bob:42"));
    assert_eq!(network.read_ordered_transfers().len(), 3);
}

#[test]
fn unknown_result_names_the_key_of_its_account() {
    let mut network = TestNetwork::start(&[]);
    let master = Account::generate_with_flags(&network, "bank", "--accounts");
    let address = network.read_output("address --key bank.key --account alice");
    let expected = json!(address.trim().parse::<Address>().unwrap().0);
    for index in [2, 3] {
        network.stop_validator(index, Signal::KILL);
    }
    for command in [
        master.format_single("a", 1) + " --account alice",
        master.write_csv(&network, &format!("{HEADER}b,KEY,2,EUR,alice\n")),
    ] {
        let output = network.run_client(&(command + " --timeout 2 --json"));
        let result = parse_json_lines(&output.stdout).remove(0);
        assert_eq!(result["status"], "unknown");
        assert_eq!(result["sender"], expected);
    }
}
