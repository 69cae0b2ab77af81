//! `keygen`, `submit`, `receipt` and `verify`.

use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::time::Duration;

use morrow_client::get_unix_ms;
use morrow_payments::PaymentStatus;
use morrow_types::TransferId;
use rustix::process::Signal;

use crate::client_support::parse_json_lines;
use crate::observer::OBSERVER;
use crate::payments::Account;
use crate::support::{TestNetwork, assert_failure, wait_until};

const SUBMIT_FILE: &str =
    "submit --directory . --key bank.key --file payments.csv --created 2000-01-01T00:00:00Z";

fn generate_key(network: &TestNetwork) -> String {
    network.run_json("keygen --output bank.key")[0]["public_key"]
        .as_str()
        .unwrap()
        .to_owned()
}

/// Row `n` has the amount `n`.
fn format_payments(receiver: &str, row_count: u64) -> String {
    let rows = (1..=row_count).map(|number| format!("r{number},{receiver},{number},EUR,invoice\n"));
    "reference,receiver,amount,currency,memo\n".to_owned() + &rows.collect::<String>()
}

#[track_caller]
fn assert_each_paid_once(network: &TestNetwork, row_count: u64) {
    let transfers = network.read_ordered_transfers();
    let mut amounts: Vec<u64> = transfers
        .iter()
        .map(|transfer| transfer["amount"].as_u64().unwrap())
        .collect();
    amounts.sort_unstable();
    assert!(
        amounts.iter().copied().eq(1..=row_count),
        "{} transfers",
        amounts.len()
    );
}

#[test]
fn key_file_is_private_and_never_overwritten() {
    let network = TestNetwork::initialize(&[]);
    generate_key(&network);
    let (path, contents) = (
        network.directory.path().join("bank.key"),
        network.read_file("bank.key"),
    );
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_failure(&network.run_client("keygen --output bank.key"), 1, "exists");
    assert_eq!(network.read_file("bank.key"), contents);

    let secret = parse_json_lines(&contents)[0]["secret_key"].to_string();
    network.write_file("bank.key", &secret);
    let output = network.run_client(SUBMIT_FILE);
    assert_failure(&output, 1, "not a key file");
    assert!(!String::from_utf8_lossy(&output.stderr).contains(&secret[1..17]));
}

#[test]
fn one_transfer_is_retried_looked_up_and_verified() {
    let mut network = TestNetwork::start(&[]);
    let key = generate_key(&network);
    let submit =
        format!("submit --directory . --key bank.key --receiver {key} --currency eur --amount");
    let first = network
        .run_json(&format!("{submit} 1 --reference a --receipt first.json"))
        .remove(0);
    assert_eq!(
        (&first["status"], &first["sequence"]),
        (&"acknowledged".into(), &1.into())
    );
    let id = first["id"].as_str().unwrap();
    let again = network.run_json(&format!("{submit} 1 --reference a --receipt first.json"));
    assert_eq!(
        (&again[0]["id"], &again[0]["is_recorded"]),
        (&id.into(), &true.into())
    );
    let mut verified = network
        .run_json("verify first.json --genesis genesis.json")
        .remove(0);
    verified["status"] = "acknowledged".into();
    for (field, value) in verified.as_object().unwrap() {
        assert!(field == "timestamp_ms" || first[field] == *value, "{field}");
    }
    assert_failure(
        &network.run_client(&format!("{submit} 1 --reference b --receipt first.json")),
        1,
        "nothing was submitted",
    );

    network.stop_validator(0, Signal::KILL);
    assert_eq!(
        network.run_json(&format!("{submit} 1 --id {id} --receipt first.json"))[0],
        verified
    );
    assert_failure(
        &network.run_client(&format!("{submit} 2 --id {id}")),
        1,
        "other contents",
    );
    let nodes = [0, 1]
        .map(|index| format!("--node http://{}", network.get_address(index, 1)))
        .join(" ");
    let lookup = format!("receipt --genesis genesis.json {nodes} --sender {key} --id");
    assert_eq!(
        network.run_json(&format!("{lookup} {id} --output second.json"))[0],
        verified
    );
    assert_eq!(
        network.read_file("second.json"),
        network.read_file("first.json")
    );

    let old_id = TransferId::new(get_unix_ms() - 3_600_000, &[0; 10]);
    assert_failure(
        &network.run_client(&format!("{submit} 2 --id {old_id}")),
        1,
        "expired",
    );
    assert_failure(
        &network.run_client(&format!("{lookup} {old_id} --trust-validator")),
        1,
        "fewer than f + 1",
    );
    assert_each_paid_once(&network, 1);

    assert_eq!(
        network.run_json("verify first.json --genesis genesis.json")[0]["amount"],
        1
    );
    let text = String::from_utf8(network.read_file("first.json")).unwrap();
    network.write_file(
        "forged.json",
        text.replace("\"amount\": 1", "\"amount\": 2"),
    );
    assert_failure(
        &network.run_client("verify forged.json --genesis genesis.json"),
        1,
        "Merkle path",
    );
    network.write_file(
        "other.json",
        TestNetwork::initialize(&[]).read_file("genesis.json"),
    );
    assert_failure(
        &network.run_client("verify first.json --genesis other.json"),
        1,
        "is for network",
    );
}

#[test]
fn file_is_paid_once_across_kills_and_edits() {
    const ROW_COUNT: u64 = 20_000;
    let network = TestNetwork::start(&[]);
    let key = generate_key(&network);
    network.write_file("payments.csv", format_payments(&key, ROW_COUNT));
    let state_path = network.directory.path().join("bank.key.state");
    for state_bytes in [1_000, 200_000, 800_000, 1_600_000] {
        let mut command = network.create_client_command(SUBMIT_FILE);
        let mut child = command.stdout(Stdio::null()).spawn().unwrap();
        wait_until("the state file grows", || {
            let paths = [state_path.clone(), state_path.with_extension("state-wal")];
            paths
                .iter()
                .filter_map(|path| Some(path.metadata().ok()?.len()))
                .sum::<u64>()
                > state_bytes
        });
        child.kill().unwrap();
        child.wait().unwrap();
    }
    assert_eq!(network.run_json(SUBMIT_FILE).len() as u64, ROW_COUNT);

    let extended = format_payments(&key, ROW_COUNT + 1);
    let resaved = extended
        .replace("amount", " Amount ")
        .replace("EUR", "\"eur\"")
        .replace('\n', "\r\n,,\r\n")
        .replace(',', ";");
    network.write_file("payments.csv", format!("\u{feff}{resaved}"));
    let rows = network.run_json(SUBMIT_FILE);
    assert_eq!(
        rows.iter()
            .filter(|row| row["is_recorded"] == false)
            .count(),
        1
    );
    for (edited, expected) in [
        (extended.replace(",7,EUR", ",8,EUR"), "other contents"),
        (
            extended.replace("r7,", "R7,"),
            "the earlier reference \"r7\"",
        ),
    ] {
        network.write_file("payments.csv", edited);
        assert_failure(&network.run_client(SUBMIT_FILE), 1, expected);
    }
    assert_each_paid_once(&network, ROW_COUNT + 1);
}

#[test]
fn copies_of_a_file_or_of_the_key_pay_nothing_again() {
    let network = TestNetwork::start(&[]);
    let payments = format_payments(&generate_key(&network), 3).replace("\nr", "\n00");
    let directory = network.directory.path();
    let copy_file = |from, to| std::fs::copy(directory.join(from), directory.join(to)).unwrap();
    copy_file("bank.key", "lone.key");
    copy_file("bank.key", "standby.key");
    copy_file("bank.key.state", "standby.key.state");
    network.write_file("payments.csv", &payments);
    network.run_json(SUBMIT_FILE);

    network.write_file("copy.csv", &payments);
    let submit_copy = SUBMIT_FILE.replace("payments", "copy");
    let rows = network.run_json(&submit_copy);
    assert!(rows.len() == 3 && rows.iter().all(|row| row["is_recorded"] == true));
    let output = network.run_client(&submit_copy.replace("bank", "lone"));
    assert_failure(&output, 1, "it is missing");
    network.run_json(&submit_copy.replace("bank", "standby"));
    network.write_file("copy.csv", payments.replace("\n00", "\n"));
    assert_failure(&network.run_client(&submit_copy), 1, "another spelling");
    assert_each_paid_once(&network, 3);

    network.write_file("copy.csv.state", "");
    assert_failure(&network.run_client(&submit_copy), 1, "pass --state");
}

#[test]
fn repeated_command_pays_once_after_an_outage() {
    let mut network = TestNetwork::initialize(&[]);
    let key = generate_key(&network);
    let submit = format!(
        "submit --directory . --key bank.key --reference a --receiver {key} --currency EUR --amount 1"
    );
    let output = network.run_client(&format!("{submit} --timeout 1 --json"));
    assert_failure(&output, 1, "Run the same command again");
    assert_eq!(parse_json_lines(&output.stdout)[0]["status"], "unknown");

    network.start_validators(0..4);
    assert_eq!(
        network.run_json(&submit)[0]["id"],
        network.run_json(&submit)[0]["id"]
    );
    assert_each_paid_once(&network, 1);
}

#[test]
fn rerun_after_an_outage_replaces_expired_ids() {
    let mut network = TestNetwork::start(&["--transfer-lifetime-ms=10000"]);
    let account = Account::generate_before_slot_end(&network, "bank");
    let submit = account.write_rows(&network, 1..=50);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let payer = account.create_payer(&network, Duration::from_secs(10));
    // The check needs a running network, so the outage starts after it.
    let file = runtime.block_on(account.check_rows(&payer, 1..=50));
    for index in 1..4 {
        network.stop_validator(index, Signal::KILL);
    }
    let statuses = runtime
        .block_on(file.pay_chunk(&file.get_chunks()[0]))
        .unwrap();
    let sent_ids = Vec::from_iter(statuses.iter().map(|status| match status {
        PaymentStatus::Unknown { id: Some(id), .. } => id.to_string(),
        _ => panic!("expected an attempt with an unknown result: {status:?}"),
    }));
    assert_eq!(sent_ids.len(), 50);
    drop(payer);
    let expired_at_ms = account.get_slot_end_ms(&network);

    network.stop_validator(0, Signal::KILL);
    network.start_validators(1..4);
    wait_until("the ids expire", || get_unix_ms() > expired_at_ms);
    let rows = network.run_json(&submit);
    assert!(
        rows.iter()
            .all(|row| { sent_ids.iter().all(|id| row["id"] != *id) })
    );
    assert_each_paid_once(&network, 50);
}

/// An observer serves the file's check, and orders nothing.
#[test]
fn file_without_receipts_prints_its_attempts_and_a_rerun_pays_once() {
    let mut network = TestNetwork::start(&[]);
    network.start_observer("");
    let submit = Account::generate(&network, "bank").write_rows(&network, 1..=50);
    let observer_flag = network.get_node_flag(OBSERVER);
    let output = network.run_client(&format!("{submit} {observer_flag} --timeout 15 --json"));
    assert_failure(&output, 1, "Run the same command again");
    let rows = parse_json_lines(&output.stdout);
    assert_eq!(rows.len(), 50);
    assert!(
        (rows.iter()).all(|row| row["status"] == "unknown" && row["id"].is_string()),
        "{output:?}"
    );
    network.run_json(&submit);
    assert_each_paid_once(&network, 50);
}

#[test]
fn bad_row_is_named_before_anything_is_sent() {
    let network = TestNetwork::initialize(&[]);
    let payments = format_payments(&generate_key(&network), 3);
    let initial_state = network.read_file("bank.key.state");
    for (from, to, expected) in [
        (
            ",2,EUR",
            ",2.00,EUR",
            "line 3: invalid amount \"2.00\": expected a whole number of minor units",
        ),
        (
            ",2,EUR",
            ",2,000,EUR",
            "line 3: value \"invoice\" is in column 6",
        ),
        (
            ",2,EUR,",
            ",2,EUR,\"",
            "line 3: the value in column 5 has a line break or an unclosed quote",
        ),
        (
            "r3,",
            "r1,",
            "line 4: reference \"r1\" appears more than once",
        ),
        (
            "r2,",
            "1.23457E+11,",
            "line 3: invalid reference \"1.23457E+11\": it is a number",
        ),
        ("memo", "mmeo", "line 1: unknown column \"mmeo\""),
        (",", "|", "line 1: column reference is missing"),
        ("\nr2,", "\r\n\n\r\n,", "line 5: reference is empty"),
    ] {
        network.write_file("payments.csv", payments.replace(from, to));
        assert_failure(&network.run_client(SUBMIT_FILE), 1, expected);
    }
    assert_eq!(network.read_file("bank.key.state"), initial_state);
}
