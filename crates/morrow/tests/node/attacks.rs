//! `attack` with a strategy file, and `sim search`, which writes one.

use std::fs;

use serde_json::Value;

use crate::support::*;

const ATTACKER: usize = 3;

fn start_attacked_network(strategy: &[u8]) -> TestNetwork {
    let mut network = TestNetwork::initialize(&[]);
    let path = network.get_path(ATTACKER, "strategy.toml");
    fs::write(&path, strategy).unwrap();
    let mut command = create_command(&["attack", "--strategy", to_text(&path)]);
    command.args(["--colluders", &ATTACKER.to_string(), "--config"]);
    command.arg(network.get_path(ATTACKER, "config.toml"));
    network.spawn(ATTACKER, command);
    network.start_validators(0..ATTACKER);
    network
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn search_output_replays_in_the_simulator_and_runs_as_a_process() {
    let arguments = "sim search --validators 4 --views 12 --generations 1 --population 4 --seeds 1 --behaviors deadline-cut,withhold-partial";
    let output = create_command(&[])
        .args(arguments.split(' '))
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let network = start_attacked_network(&output.stdout);
    network.submit_transfers(10, 0).await;
    wait_until("the attacker logs its strategy", || {
        network.read_log(ATTACKER).contains("phases")
    });

    let path = network.get_path(ATTACKER, "strategy.toml");
    let mut replay = create_command(&["sim", "run", "--json", "--scenario", to_text(&path)]);
    let report: Value = serde_json::from_slice(&replay.output().unwrap().stdout).unwrap();
    let expected = format!("# Trace hash: {}\n", report["trace_hash"].as_str().unwrap());
    assert!(
        String::from_utf8(output.stdout)
            .unwrap()
            .contains(&expected)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn saturating_attacker_gets_its_own_transfers_ordered() {
    let network = start_attacked_network(
        b"[strategy]
        format_version = 1
        phases = [{ view_count = 1, lanes = ['saturate-lanes'] }]
        parameters = { saturation_window_kib = 4, saturation_memo_bytes = 0 }",
    );
    let mut height = get_max_height(&network.submit_transfers(10, 0).await);
    wait_until("a transfer of the attacker is in the log", || {
        height += 1;
        network.read_blocks(0, height).contains("\"XTS\"")
    });
}

#[test]
fn attack_refuses_a_file_without_a_strategy() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let path = to_text(file.path());
    let mut command = create_command(&["attack", "--config", path, "--colluders", "3"]);
    assert_failure(
        &command.output().unwrap(),
        2,
        "--behavior <NAME>|--strategy <FILE>",
    );
    let output = command.args(["--strategy", path]).output().unwrap();
    assert_failure(&output, 2, "missing field `strategy`");
}
