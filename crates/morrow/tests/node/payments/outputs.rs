//! Commands destroy no other file, expose no payment and pass no escape code to the terminal.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use morrow_client::get_unix_ms;

use super::Account;
use crate::support::{TestNetwork, assert_failure};

#[test]
fn output_flags_replace_only_their_own_format() {
    let network = TestNetwork::start(&[]);
    Account::generate(&network, "bank");
    let commands = [
        "bench load --directory . --rate 20 --duration 1 --history",
        "bench load --directory . --rate 20 --duration 1 --histogram",
        "bench flood --directory . --rate 100 --duration 1 --warmup 0 --history",
        #[cfg(feature = "simulation")]
        "sim run --scenario honest --seed 1 --validators 4 --views 3 --trace",
        #[cfg(feature = "simulation")]
        "sim report --scenario honest --seed 1 --validators 4 --views 3 --output",
    ];
    for (index, command) in commands.iter().enumerate() {
        for name in ["bank.key", "bank.key.state"] {
            let contents = network.read_file(name);
            assert_failure(
                &network.run_client(&format!("{command} {name}")),
                1,
                "the file exists and is not a",
            );
            assert_eq!(network.read_file(name), contents);
        }
        for _ in 0..2 {
            network.run_json(&format!("{command} output-{index}"));
        }
    }
}

#[test]
fn verify_escapes_the_text_of_an_invalid_file() {
    let network = TestNetwork::initialize(&[]);
    network.write_file(
        "forged.json",
        r#"{"\u001b[2J\u009bH\r\nstatus    verified\n\u001b[8m":1}"#,
    );
    let output = network.run_client("verify forged.json --genesis genesis.json");
    assert_failure(&output, 1, "is not a receipt file");
    for line in String::from_utf8(output.stderr)
        .unwrap()
        .split_terminator('\n')
    {
        assert!(
            line.starts_with("error: ") && !line.contains(char::is_control),
            "{line:?}"
        );
    }
}

#[test]
fn second_keygen_names_the_existing_key() {
    let network = TestNetwork::initialize(&[]);
    Account::generate(&network, "bank");
    assert_failure(
        &network.run_client("keygen --output bank.key"),
        1,
        "bank.key already exists",
    );
    fs::remove_file(network.directory.path().join("bank.key")).unwrap();
    assert_failure(
        &network.run_client("keygen --output bank.key"),
        1,
        "Keep it",
    );
}

#[test]
fn payment_files_are_private_and_a_receipt_shows_its_block_time() {
    let (started_ms, network) = (get_unix_ms(), TestNetwork::start(&[]));
    let account = Account::generate(&network, "bank");
    network.run_json(&account.write_rows(&network, [1]));
    let id = network.read_ordered_transfers()[0]["id"]
        .as_str()
        .unwrap()
        .to_owned();
    network.run_json(&format!(
        "receipt --directory . --sender {} --id {id} --output bank.receipt",
        account.key
    ));
    for name in ["bank.receipt", "bank.key.state"] {
        let metadata = network.directory.path().join(name).metadata().unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600, "{name}");
    }
    let verify = "verify bank.receipt --genesis genesis.json";
    let timestamp_ms = network.run_json(verify)[0]["timestamp_ms"]
        .as_u64()
        .unwrap();
    assert!((started_ms..=get_unix_ms()).contains(&timestamp_ms));
    let text = String::from_utf8(network.run_client(verify).stdout).unwrap();
    let seconds = format!(
        ":{:02}.{:03}Z",
        timestamp_ms / 1000 % 60,
        timestamp_ms % 1000
    );
    assert!(text.contains(&seconds), "{text}");
}

#[test]
fn usage_error_escapes_an_invalid_value() {
    let network = TestNetwork::initialize(&[]);
    let mut command = network.create_client_command("submit --reference \u{1b}[2J\u{9b}8m");
    let output = command
        .env_remove("NO_COLOR")
        .env("CLICOLOR_FORCE", "1")
        .output()
        .unwrap();
    assert_failure(&output, 2, "it has a control character");
    let text = String::from_utf8(output.stderr).unwrap();
    assert!(!text.contains(['\u{1b}', '\u{9b}']), "{text:?}");
}

#[test]
fn keygen_can_be_repeated_after_a_write_error() {
    let network = TestNetwork::initialize(&[]);
    // The file size limit admits the key file, and not the state file.
    let script = "trap '' XFSZ; ulimit -f 1; exec \"$0\" keygen --output bank.key";
    let mut command = Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_morrow")]);
    let output = command
        .current_dir(network.directory.path())
        .output()
        .unwrap();
    assert_failure(&output, 1, "cannot create state file");
    Account::generate(&network, "bank");
}
