//! `demo`, `devnet`, `attack`, `evidence` and `completions`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use rustix::process::Signal;

use crate::support::*;

/// Kills the devnet if a test fails.
pub struct Devnet(Child);

impl Devnet {
    fn start(network: &TestNetwork, flags: &[&str]) -> Self {
        let mut command = network.create_network_command("devnet");
        command.args(flags);
        Self::spawn(command)
    }

    /// Runs a `devnet` command until the network is ready.
    pub fn spawn(mut command: Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("is ready")));
        Self(child)
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn demo_uses_the_given_ports() {
    let network = TestNetwork::reserve();
    let mut command = create_command(&["demo", "--base-port", &network.base_port.to_string()]);
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    network.wait_until_ready(3);
    assert!(child.wait().unwrap().success());
}

#[test]
fn demo_verifies_receipts_and_cleans_up() {
    let directory = tempfile::tempdir().unwrap();
    let output = create_command(&["demo"])
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stdout).contains("verifies offline"));
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn devnet_survives_a_killed_child_and_leaves_no_process() {
    let network = TestNetwork::reserve();
    let is_stopped = |index| network.get_http(index, "/healthz").is_none();
    let devnet = Devnet::start(&network, &[]);
    let process_id = fs::read_to_string(network.get_path(1, "validator.pid")).unwrap();
    send_signal(process_id.trim().parse().unwrap(), Signal::KILL);
    wait_until("validator 1 has exited", || is_stopped(1));
    let height = get_max_height(&network.submit_transfers(10, 0).await);
    let blocks = network.read_blocks(0, height);
    drop(devnet);
    // A validator closes its listeners before it releases its data directory.
    let is_unlocked =
        |index| morrow_storage::FileDisk::open(network.get_path(index, "data")).is_ok();
    wait_until("SIGKILL has stopped every child", || {
        (0..VALIDATOR_COUNT).all(|index| is_stopped(index) && is_unlocked(index))
    });

    let mut other_size = network.create_network_command("devnet");
    let output = other_size.args(["--validators", "5"]).output().unwrap();
    assert_failure(&output, 2, "already holds a network with --validators 4");
    let mut devnet = Devnet::start(&network, &[]);
    assert_eq!(network.read_blocks(2, height), blocks);
    send_signal(devnet.0.id(), Signal::TERM);
    assert!(devnet.0.wait().unwrap().success());
    assert!((0..VALIDATOR_COUNT).all(is_stopped));
}

#[test]
fn second_devnet_names_the_port_conflict_and_keeps_the_process_ids() {
    let network = TestNetwork::reserve();
    let _devnet = Devnet::start(&network, &[]);
    let read_process_id = || fs::read_to_string(network.get_path(0, "validator.pid")).unwrap();
    let expected_id = read_process_id();
    for directory in ["other", "."] {
        let port = network.base_port;
        let output = network.run_client(&format!(
            "devnet --directory {directory} --base-port {port}"
        ));
        assert_failure(&output, 1, "cannot listen on");
        assert!(!String::from_utf8_lossy(&output.stdout).contains("is ready"));
        assert_eq!(read_process_id(), expected_id);
    }
}

#[test]
fn json_log_reports_the_cause_of_an_exit_as_json() {
    let arguments = [
        "validator",
        "--config",
        "missing.toml",
        "--log-format",
        "json",
    ];
    let output = create_command(&arguments).output().unwrap();
    let line: serde_json::Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!(line["level"], "ERROR");
    assert!(line["message"].as_str().unwrap().contains("missing.toml"));
}

#[test]
fn devnet_reports_why_a_validator_did_not_start() {
    let network = TestNetwork::reserve();
    let _listener = std::net::TcpListener::bind(network.get_address(2, 1)).unwrap();
    let output = network.create_network_command("devnet").output().unwrap();
    assert_failure(&output, 1, "validator 2 did not start: cannot listen on");
}

#[cfg(feature = "simulation")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attacker_is_named_and_its_evidence_verifies_offline() {
    let network = TestNetwork::reserve();
    let _devnet = Devnet::start(
        &network,
        &["--byzantine", "1", "--behavior", "invalid-shares"],
    );
    network.submit_transfers(10, 0).await;
    let config = network.get_path(0, "config.toml");
    let mut export = create_command(&["evidence", "export", "--config", to_text(&config)]);
    wait_until("evidence is stored", || {
        !export.output().unwrap().stdout.is_empty()
    });
    let exported = String::from_utf8(export.output().unwrap().stdout).unwrap();

    let (path, genesis) = (
        network.get_path(0, "evidence.jsonl"),
        network.get_genesis_path(),
    );
    let verify = |text: &str| {
        fs::write(&path, text).unwrap();
        let mut command = create_command(&["evidence", "verify", to_text(&path)]);
        command.arg("--genesis").arg(&genesis).output().unwrap()
    };
    let output = verify(&exported);
    assert!(output.status.success(), "{output:?}");
    let expected = "validator 3 (\"validator-3\"): invalid-share is proven\n";
    assert_eq!(String::from_utf8(output.stdout).unwrap(), expected);
    let relabeled = exported.replace("\"validator\":3", "\"validator\":2");
    assert_failure(&verify(&relabeled), 1, "differ from those in proof");
    let forged = relabeled.replace("\"proof\":\"0003", "\"proof\":\"0002");
    assert_failure(&verify(&forged), 1, "identity signature of validator 2");
    let output = verify("\n");
    assert!(output.status.success() && output.stdout.ends_with(b"holds no proof\n"));

    let mut attack = create_command(&["attack", "--behavior", "silent", "--colluders", "3"]);
    assert_failure(
        &attack.arg("--config").arg(config).output().unwrap(),
        2,
        "must include",
    );
}

#[test]
fn completions_name_the_subcommands() {
    let output = create_command(&["completions", "bash"]).output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains("devnet"));
}
