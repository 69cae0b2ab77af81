//! `bench explain` and `bench check`, on the files of a real run.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;

use crate::client_support::parse_json_lines;
use crate::support::{TestNetwork, VALIDATOR_COUNT, assert_failure, wait_until};

#[test]
fn timelines_explain_every_transfer_and_show_a_lost_quorum_as_dispersal() {
    let mut network = TestNetwork::initialize(&[]);
    for index in 0..VALIDATOR_COUNT {
        network.edit_config(index, |config| {
            config.timeline_file = Some("timeline".into())
        });
    }
    network.start_validators(0..VALIDATOR_COUNT);
    let mut load = network.create_client_command(
        "bench load --directory . --rate 100 --duration 5 --skip-validators 2,3 --no-failover --slowest 500 --json",
    );
    let load = load.stdout(Stdio::piped()).spawn().unwrap();
    let read_timeline = || String::from_utf8(network.read_file("validator-0/timeline")).unwrap();
    wait_until("the load has started", || {
        read_timeline().contains("created")
    });
    network.signal_validator(3, Signal::STOP);
    network.signal_validator(2, Signal::STOP);
    std::thread::sleep(Duration::from_secs(3));
    network.signal_validator(2, Signal::CONT);
    network.write_file("report", load.wait_with_output().unwrap().stdout);

    let get_stages = |explanation: &Value| explanation["stages"].as_array().unwrap().clone();
    let mut explanations = Vec::new();
    wait_until("the timelines have every transfer's batch", || {
        explanations = network
            .run_json("bench explain --report report validator-0/timeline validator-1/timeline");
        explanations
            .iter()
            .flat_map(get_stages)
            .all(|stage| stage["name"] != "unrecorded")
    });
    assert_eq!(explanations.len(), 500);
    for explanation in &explanations {
        let stages = get_stages(explanation);
        let total_ms: f64 = stages
            .iter()
            .map(|stage| stage["duration_ms"].as_f64().unwrap())
            .sum();
        assert!(
            (total_ms - explanation["latency_ms"].as_f64().unwrap()).abs() < 0.01,
            "{explanation}"
        );
        for queue in stages.iter().filter(|stage| stage["name"] == "queue") {
            let expected = format!("validator {},", explanation["bank"]);
            assert!(
                queue["detail"].as_str().unwrap().starts_with(&expected),
                "{explanation}"
            );
        }
    }
    let mut stages = explanations.iter().flat_map(get_stages);
    assert!(
        stages
            .any(|stage| stage["name"] == "dispersal"
                && stage["duration_ms"].as_f64() > Some(1000.0))
    );
    wait_until("a turn of validator 3 is abandoned", || {
        read_timeline().contains(r#""proposer":3,"cause":"#)
    });
}

#[test]
fn drain_timeout_counts_transfers_without_a_result_as_unfinished() {
    let network = TestNetwork::initialize(&[]);
    let start_at = morrow_client::get_unix_ms() / 1000 + 4;
    let output = network.run_client(&format!(
        "bench load --directory . --rate 50 --duration 1 --start-at {start_at} --drain-timeout 1 --json"
    ));
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(
        parse_json_lines(&output.stdout)[0]["statuses"],
        serde_json::json!({"unfinished": 50})
    );
}

#[test]
fn status_and_metrics_show_the_mode_and_the_upload_limit() {
    let network = TestNetwork::start(&[]);
    let status = network.run_json("status --directory .").remove(0);
    let modes = ["normal", "short-interval", "overloaded"];
    assert!(
        modes.contains(&status["mode"].as_str().unwrap()),
        "{status}"
    );
    assert!(status["upload_bytes_per_second"].as_u64().unwrap() > 0);
    assert!(network.get_metric(0, "morrow_upload_limit_bytes_per_second") > 0.0);
    let get_seconds =
        |mode| network.get_metric(0, &format!("morrow_mode_seconds_total{{mode=\"{mode}\"}}"));
    wait_until("a mode has accumulated time", || {
        modes.into_iter().any(|mode| get_seconds(mode) > 0.0)
    });
}

#[test]
fn check_accepts_the_true_history_and_refuses_altered_ones() {
    let network = TestNetwork::start(&[]);
    let mut load = network.create_client_command(
        "bench load --directory . --rate 200 --duration 2 --history history",
    );
    assert!(load.stdout(Stdio::null()).status().unwrap().success());
    let shards = [0, 1].map(|index| {
        network
            .run_json(&format!(
                "bench check --directory . --history history --shard-count 2 --shard-index {index}"
            ))
            .remove(0)
    });
    for field in ["transfer_count", "sum"] {
        let [first, second] = shards
            .each_ref()
            .map(|shard| shard["log"][field].as_u64().unwrap());
        assert_eq!(first.wrapping_add(second), shards[0]["history"][field]);
    }
    assert_eq!(shards[0]["history"]["transfer_count"], 400);
    for (field, value, expected) in [
        ("amount", Value::from(0), "the history differs from the log"),
        (
            "sequence",
            Value::from(9_999),
            "sequence number 9999 is not in the block",
        ),
        ("status", Value::from("expired"), "was reported as expired"),
    ] {
        let mut lines = parse_json_lines(&network.read_file("history"));
        lines[7][field] = value;
        network.write_file(
            "altered",
            lines
                .iter()
                .map(Value::to_string)
                .collect::<Vec<_>>()
                .join("\n"),
        );
        assert_failure(
            &network.run_client("bench check --directory . --history altered"),
            1,
            expected,
        );
    }
}

#[test]
fn status_and_metrics_show_the_budget_and_usage_of_a_weighted_lane() {
    let network = TestNetwork::start(&["--data-budget", "30000000", "--lane-weight", "0=3"]);
    let get_lane_rate = |index, kind| {
        network.get_metric(
            0,
            &format!("morrow_lane_bytes_per_second{{kind=\"{kind}\",validator=\"{index}\"}}"),
        )
    };
    let status = network
        .run_json("status --directory . --validator 0")
        .remove(0);
    assert_eq!(status["upload_bytes_per_second"], 30_000_000);
    assert_eq!(
        status["lane_guaranteed_bytes_per_second"],
        get_lane_rate(0, "guaranteed") as u64
    );
    assert!(get_lane_rate(0, "guaranteed") > 2.0 * get_lane_rate(1, "guaranteed"));
    assert_eq!(status["data_usage_bytes_per_second"], 0);
    std::thread::scope(|scope| {
        scope.spawn(|| network.read_output("bench load --directory . --rate 500 --duration 4"));
        wait_until("the load shows as usage", || {
            let status = network
                .run_json("status --directory . --validator 0")
                .remove(0);
            status["lane_usage_bytes_per_second"].as_u64() > Some(0)
                && get_lane_rate(0, "usage") > 0.0
                && network.get_metric(0, "morrow_data_usage_bytes_per_second") > 0.0
        });
    });
}
