//! `bench load` and `bench merge`, checked against the log.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::process::Stdio;

use morrow_client::get_unix_ms;
use rustix::process::Signal;
use serde_json::Value;

use crate::client_support::parse_json_lines;
use crate::support::{TestNetwork, VALIDATOR_COUNT, assert_failure, wait_until};

const TRACE_HEADER: &str =
    "offset_us,validator,sender,receiver,amount,currency,memo_bytes,retry_of\n";

/// Asserts that the history files and the log hold the same transfers at the same positions.
fn assert_history_matches_log(network: &TestNetwork, files: &[&str], expected_count: usize) {
    let history: Vec<Value> = files
        .iter()
        .flat_map(|name| parse_json_lines(&network.read_file(name)))
        .collect();
    let ordered = network.read_ordered_transfers();
    assert_eq!(
        (history.len(), ordered.len()),
        (expected_count, expected_count)
    );
    let describe =
        |line: &Value| ["sender", "id", "sequence", "amount"].map(|field| line[field].to_string());
    assert!(
        history.iter().map(describe).collect::<BTreeSet<_>>()
            == ordered.iter().map(describe).collect()
    );
}

#[test]
fn every_transfer_is_acknowledged_once_although_the_busiest_validator_is_killed() {
    let mut network = TestNetwork::start(&[]);
    let mut command = network.create_client_command(
        "bench load --directory . --rate 1000 --duration 4 --retry-fraction 0.2 --busiest-validator 2 --history history --json",
    );
    let child = command.stdout(Stdio::piped()).spawn().unwrap();
    let status = format!("status --node http://{}", network.get_address(2, 1));
    wait_until("the load reaches validator 2", || {
        network.run_json(&status)[0]["pending_transfer_count"] != 0
    });
    network.stop_validator(2, Signal::KILL);
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let report = parse_json_lines(&output.stdout).remove(0);
    let counts = ["submitted", "acknowledged", "expired", "failed"]
        .map(|field| report[field].as_u64().unwrap());
    assert_eq!(counts, [4000, 4000, 0, 0]);
    assert!(report["scheduled_retries"].as_u64().unwrap() > 600);
    assert_eq!(report["busiest_bank"]["validator"], 2);
    assert_eq!(report["p99_ms_by_second"].as_array().unwrap().len(), 4);
    assert_history_matches_log(&network, &["history"], 4000);
}

#[test]
fn trace_retries_send_identical_bytes() {
    let network = TestNetwork::start(&[]);
    let rows = "500,0,1,2,10,USD,0,\n0,1,1,2,10,USD,4096,\n500,2,1,2,10,USD,0,0\n900000,3,,,,,,2.0\n7,3,9999999999,0,5,jpy,1,\n";
    network.write_file("trace.csv", format!("{TRACE_HEADER}{rows}"));
    let report = network
        .run_json("bench load --directory . --trace trace.csv --history history")
        .remove(0);
    assert_eq!(
        (&report["submitted"], &report["scheduled_retries"]),
        (&3.into(), &2.into())
    );
    assert_history_matches_log(&network, &["history"], 3);
}

#[test]
fn shards_merge_into_one_report() {
    let network = TestNetwork::start(&[]);
    let start_at = get_unix_ms() / 1000 + 15;
    let spawn_shard = |index| {
        let line = format!(
            "bench load --directory . --rate 501 --duration 2 --warmup 1 --skip-validators 0,1,2 --seed 5 --start-at {start_at} \
             --shard-count 2 --shard-index {index} --history history-{index} --histogram shard-{index}"
        );
        network
            .create_client_command(&line)
            .stdout(Stdio::null())
            .spawn()
            .unwrap()
    };
    for mut child in [0, 1].map(spawn_shard) {
        assert!(child.wait().unwrap().success());
    }
    let report = network.run_json("bench merge shard-0 shard-1").remove(0);
    assert_eq!(report["acknowledged"], 1002);
    assert_eq!(
        (
            &report["worst_bank"]["validator"],
            &report["worst_bank"]["acknowledged"]
        ),
        (&3.into(), &501.into())
    );
    assert_failure(
        &network.run_client("bench merge shard-0"),
        1,
        "shard 1 of 2 is missing",
    );
    assert_failure(
        &network.run_client("bench merge shard-0 shard-0"),
        1,
        "more than once",
    );
    assert_history_matches_log(&network, &["history-0", "history-1"], 1002);
}

#[test]
fn bad_trace_or_stopped_network_is_an_error() {
    let network = TestNetwork::initialize(&[]);
    for (row, expected) in [
        (
            "0,4,1,2,10,USD,0,",
            "line 2: validator 4 is not in this network of 4",
        ),
        ("0,0,1,2,10,USD,4097,", "above the limit of 4096"),
        ("0,0,1,2,10,USD,0,0", "retry_of 0 is not below"),
        ("0,0,1,2,-1,USD,0,", "invalid amount \"-1\""),
        ("0,0,1,2,10,USD,0,", "0 of 4 validators are ready"),
    ] {
        network.write_file("trace.csv", format!("{TRACE_HEADER}{row}"));
        assert_failure(
            &network.run_client("bench load --directory . --trace trace.csv --ready-timeout 0"),
            1,
            expected,
        );
    }
    assert_failure(
        &network.run_client("bench load --directory . --rate 5"),
        2,
        "--duration",
    );
}

#[test]
fn flood_is_refused_in_part_and_its_receipts_match_the_log() {
    let mut network = TestNetwork::initialize(&[]);
    for index in 0..VALIDATOR_COUNT {
        network.edit_config(index, |config| {
            config.limits.client_pending_mib = NonZeroU32::MIN
        });
    }
    network.start_validators(0..VALIDATOR_COUNT);
    let line =
        "bench flood --directory . --rate 40000 --duration 8 --memo-bytes 4096 --history history";
    let report = network.run_json(line).remove(0);
    let [offered, acknowledged, busy] = ["offered_rate", "acknowledged_rate", "busy_rate"]
        .map(|name| report[name].as_f64().unwrap());
    assert!(
        busy > 0.0 && (offered - acknowledged - busy).abs() < 1.0,
        "{report}"
    );
    let describe = |line: &Value| ["id", "sequence"].map(|field| line[field].to_string());
    let ordered: BTreeSet<_> = network
        .read_ordered_transfers()
        .iter()
        .map(describe)
        .collect();
    let mut history = parse_json_lines(&network.read_file("history"));
    history.retain(|line| line["status"] == "acknowledged");
    assert_eq!(history.len() as f64, (8.0 * acknowledged).round());
    assert!(history.iter().all(|line| ordered.contains(&describe(line))));
}

#[test]
fn benchmarks_refuse_a_production_network() {
    let network = TestNetwork::initialize(&[]);
    let genesis = String::from_utf8(network.read_file("genesis.json")).unwrap();
    let genesis = genesis.replace("dealer", "ceremony");
    let load = "bench load --directory . --rate 1 --duration 1 --ready-timeout 0";
    let assert_error =
        |line: &str, expected| assert_failure(&network.run_client(line), 1, expected);
    network.write_file("genesis.json", &genesis);
    assert_error(load, "validators are ready");
    network.write_file("genesis.json", genesis.replace("validator-2", "First Bank"));
    assert_error(load, "--allow-production");
    assert_error(
        "bench flood --directory . --rate 1 --duration 1",
        "--allow-production",
    );
    assert_error(
        &format!("{load} --allow-production"),
        "validators are ready",
    );
}
