//! Single payments that are interrupted and repeated.

use std::process::Stdio;

use super::Account;
use crate::support::{TestNetwork, assert_failure};

#[test]
fn payment_without_a_reference_or_an_id_is_refused() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let command = account.format_single("r1", 1).replace("--reference r1", "");
    assert_failure(&network.run_client(&command), 2, "--reference");
    account.assert_paid(&network, []);
}

#[test]
fn concurrent_equal_payments_with_closed_output_are_each_paid_once() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let commands: Vec<_> = (0..8)
        .map(|index| account.format_single(&format!("r{index}"), 500))
        .collect();
    let spawn = |command: &String| {
        let writer = std::io::pipe().unwrap().1;
        let mut command = network.create_client_command(command);
        command
            .stdout(writer)
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    };
    let children: Vec<_> = commands.iter().chain(&commands).map(spawn).collect();
    for child in children {
        let output = child.wait_with_output().unwrap();
        assert!(
            !String::from_utf8_lossy(&output.stderr).contains("error"),
            "{output:?}"
        );
    }
    for command in &commands {
        assert_eq!(network.run_json(command)[0]["is_recorded"], true);
    }
    let later = network.run_json(&account.format_single("next-month", 500));
    assert_eq!(later[0]["is_recorded"], false);
    account.assert_paid(&network, [500; 9]);
}
