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
fn generators_of_two_sites_make_up_the_load_of_one() {
    let network = TestNetwork::start(&[]);
    let load = "bench load --directory . --rate 500 --duration 2 --seed 5 --busiest-validator 2 --faulty-validators 0,1,2 --slowest 3";
    let start_at = get_unix_ms() / 1000 + 15;
    let spawn_site = |banks| {
        let line = format!(
            "{load} --start-at {start_at} --banks {banks} --history history-{banks} --histogram site-{banks}"
        );
        let mut command = network.create_client_command(&line);
        command.stdout(Stdio::null()).spawn().unwrap()
    };
    for mut child in ["0,2", "1,3"].map(spawn_site) {
        assert!(child.wait().unwrap().success());
    }
    let histories = ["history-0,2", "history-1,3"];
    assert_history_matches_log(&network, &histories, 1000);
    let merged = network.run_json("bench merge site-0,2 site-1,3").remove(0);
    let single = network.run_json(load).remove(0);
    for (bank, index) in [("busiest_bank", 2), ("worst_honest_bank", 3)] {
        assert_eq!(merged[bank]["validator"], index);
        assert_eq!(merged[bank]["acknowledged"], single[bank]["acknowledged"]);
    }
    let get_median = |latency: &Value| latency["p50"].as_f64().unwrap();
    let ratio = get_median(&merged["honest_latency_ms"])
        / get_median(&merged["worst_honest_bank"]["latency_ms"]);
    assert!((0.99..=1.0).contains(&ratio), "{merged}");

    let history = histories
        .map(|name| parse_json_lines(&network.read_file(name)))
        .concat();
    let mut latencies_ms: Vec<f64> = history
        .iter()
        .map(|line| line["latency_us"].as_f64().unwrap() / 1000.0)
        .collect();
    latencies_ms.sort_by(|left, right| right.total_cmp(left));
    let slowest = merged["slowest"].as_array().unwrap().iter();
    let slowest_ms: Vec<f64> = slowest
        .map(|it| it["latency_ms"].as_f64().unwrap())
        .collect();
    assert_eq!(slowest_ms, latencies_ms[..3]);

    let incomplete = network.run_client("bench merge site-0,2");
    assert_failure(&incomplete, 1, "is missing for bank 1");
    let repeated = network.run_client("bench merge site-0,2 site-1,3 site-1,3");
    assert_failure(&repeated, 1, "more than once");
}

#[test]
fn slowest_transfers_show_a_failover_unless_it_is_disabled() {
    let mut network = TestNetwork::initialize(&[]);
    // It refuses most of a burst of 4 MB.
    network.edit_config(2, |config| {
        config.limits.client_pending_mib = NonZeroU32::MIN
    });
    network.start_validators(0..VALIDATOR_COUNT);
    let rows = "0,2,1,2,10,USD,4096,\n".repeat(1000);
    network.write_file("trace.csv", format!("{TRACE_HEADER}{rows}"));
    for flag in ["", "--no-failover"] {
        let began_unix_us = get_unix_ms() * 1000;
        let line = format!("bench load --directory . --trace trace.csv --slowest 1000 {flag}");
        let report = network.run_json(&line).remove(0);
        let ended_unix_us = (get_unix_ms() + 1) * 1000;
        let slowest = report["slowest"].as_array().unwrap();
        let (mut validators, mut answers) = (BTreeSet::new(), Vec::new());
        for transfer in slowest {
            for attempt in transfer["attempts"].as_array().unwrap() {
                validators.insert(attempt["validator"].as_u64().unwrap());
                answers.push(attempt["answer"].as_str());
                let times = [
                    Some(began_unix_us),
                    transfer["scheduled_unix_us"].as_u64(),
                    attempt["sent_unix_us"].as_u64(),
                    attempt["answered_unix_us"].as_u64(),
                    transfer["finished_unix_us"].as_u64(),
                    Some(ended_unix_us),
                ];
                assert!(
                    times.iter().flatten().is_sorted() && times[2].is_some(),
                    "{transfer}"
                );
            }
        }
        assert_eq!(report["client"]["resend_count"], answers.len() - 1000);
        assert!(answers.contains(&Some("busy_overloaded")));
        assert!(answers.iter().filter(|it| **it == Some("receipt")).count() >= 1000);
        assert_eq!(validators == BTreeSet::from([2]), flag == "--no-failover");

        let (height, position) = (
            &slowest[0]["height"],
            slowest[0]["position"].as_u64().unwrap(),
        );
        let follow = format!("follow --directory . --from-height {height} --to-height {height}");
        let block = network.run_json(&follow).remove(0);
        assert_eq!(
            block["transfers"][position as usize]["id"],
            slowest[0]["id"]
        );
    }
}

#[test]
fn histogram_files_of_earlier_format_versions_are_merged() {
    let network = TestNetwork::reserve();
    let version_1 = include_bytes!("../fixtures/histogram-v1.json").as_slice();
    for fixture in [version_1, include_bytes!("../fixtures/histogram-v2.json")] {
        network.write_file("shard", fixture);
        let report = network.run_json("bench merge shard").remove(0);
        assert_eq!(report["acknowledged"], 10);
        assert_eq!(report["honest_latency_ms"], report["latency_ms"]);
    }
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

#[test]
fn excess_of_a_lasting_overload_is_refused() {
    let network = TestNetwork::start(&["--data-budget", "8000000"]);
    let line = "bench load --directory . --rate 3000 --memo-bytes 4000 --duration 9 --drain-timeout 1 --json";
    let report = parse_json_lines(&network.run_client(line).stdout).remove(0);
    assert!(report["statuses"]["unknown"].as_u64() > Some(0), "{report}");
}
