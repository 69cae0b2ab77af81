//! Unix signals, pauses and a blocked log destination.

use std::io::Write;
use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validator_keeps_ordering_after_sighup() {
    let mut network = TestNetwork::initialize(&[]);
    network.start_validators(0..3);
    network.signal_validator(0, Signal::HUP);
    network.wait_for_log(0, "SIGHUP");
    network.submit_transfers(10, 0).await;
    assert!(network.stop_validator(0, Signal::TERM).success());
}

/// Validator 3 is absent, so every block needs the votes of validator 0.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocked_log_pipe_delays_neither_ordering_nor_the_exit() {
    let mut network = TestNetwork::initialize(&[]);
    let (_unread_end, pipe) = std::io::pipe().unwrap();
    let mut command = network.create_validator_command(0);
    command.args(["--log-level", "debug"]);
    command.stdout(pipe.try_clone().unwrap());
    network.spawn_with_log(0, command, pipe);
    network.start_validators(1..3);
    wait_until("log lines are dropped", || {
        // Each refused connection is logged.
        for _ in 0..50 {
            let mut socket = TcpStream::connect(network.get_address(0, 0)).unwrap();
            socket.write_all(b"not a TLS record").unwrap();
        }
        network.get_metric(0, "morrow_dropped_log_lines_total") > 0.0
    });
    network.submit_transfers(10, 0).await;
    assert!(network.stop_validator(0, Signal::TERM).success());
}

#[test]
fn resumed_validator_is_not_ready_until_it_has_caught_up() {
    let network = TestNetwork::start(&[]);
    let get_network_height = || network.get_metric(0, "morrow_durable_height") as u64;
    network.signal_validator(3, Signal::STOP);
    let height = get_network_height() + 100;
    wait_until("the network is ahead", || {
        get_network_height() > height + 10
    });
    network.signal_validator(3, Signal::CONT);
    wait_until("validator 3 is ready", || {
        let (_, body) = network.get_http(3, "/status.json").unwrap();
        let report: Value = serde_json::from_str(&body).unwrap();
        let is_ready = report["unready_reason"].is_null();
        let own_height = report["status"]["durable_height"].as_u64().unwrap();
        assert!(
            !is_ready || own_height >= height,
            "ready at {own_height} of {height}"
        );
        is_ready
    });
    network.wait_for_log(3, "the process was paused");
    assert!(network.get_metric(3, "morrow_pauses_total") >= 1.0);
}

/// Validator 3 is absent, so every block needs the votes of validator 0.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn validator_logs_and_uses_the_selected_arithmetic() {
    let mut network = TestNetwork::initialize(&[]);
    let mut command = network.create_validator_command(0);
    command.arg("--portable-arithmetic");
    network.spawn(0, command);
    network.start_validators(1..3);
    network.submit_transfers(100, 0).await;
    for (index, name) in [
        (0, "portable"),
        (1, morrow_crypto::Bls::get_arithmetic_name()),
    ] {
        network.wait_for_log(index, &format!("arithmetic={name:?}"));
    }
}

#[test]
fn cpu_time_has_fractions_of_a_second() {
    let network = TestNetwork::start(&[]);
    let [first, second] = [(); 2].map(|()| network.get_metric(0, "morrow_cpu_seconds_total"));
    assert!(
        first < second && first.fract() + second.fract() > 0.0,
        "{first}, {second}"
    );
}

#[cfg(target_os = "linux")]
#[test]
fn validator_uses_no_huge_pages_and_dumps_no_core() {
    use std::os::unix::process::ExitStatusExt;

    let mut network = TestNetwork::initialize(&[]);
    let validator = network.create_validator_command(0);
    let mut command = std::process::Command::new("sh");
    command.args([
        "-c",
        r#"ulimit -c $(ulimit -Hc); echo $$ >pid; exec "$0" "$@""#,
    ]);
    command
        .arg(validator.get_program())
        .args(validator.get_args());
    command.current_dir(&network.directory);
    network.spawn(0, command);
    network.wait_for_log(0, "validator started");
    let process_id = String::from_utf8(network.read_file("pid")).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{}/status", process_id.trim())).unwrap();
    assert!(!status.contains("THP_enabled:\t1"), "{status}");
    assert!(!network.stop_validator(0, Signal::ABORT).core_dumped());
}
