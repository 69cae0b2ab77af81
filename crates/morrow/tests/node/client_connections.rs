//! The client commands with addresses that refuse, hang or never resolve.

use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::support::{TestNetwork, assert_failure, wait_until};

/// It fails only after the test's timeout.
const HANGING_RESOLVER: &str =
    "unsigned sleep(unsigned); int getaddrinfo() { sleep(300); return -3; }";

#[test]
fn status_fails_over_unless_a_validator_is_named() {
    let mut network = TestNetwork::start(&[]);
    for index in [0, 1] {
        network.stop_validator(index, Signal::KILL);
    }
    let _silent = std::net::TcpListener::bind(network.get_address(1, 1)).unwrap();
    let status = network.run_json("status --directory .").remove(0);
    assert!(status["validator"].as_u64().unwrap() >= 2);
    let named = network.run_client("status --directory . --validator 0");
    assert_failure(&named, 1, &network.get_address(0, 1));
}

#[test]
fn name_that_never_resolves_blocks_neither_a_command_nor_its_exit() {
    let network = TestNetwork::start(&[]);
    network.write_file("resolver.c", HANGING_RESOLVER);
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "resolver.c", "-o", "resolver.so"]);
    assert!(
        compiler
            .current_dir(&network.directory)
            .status()
            .unwrap()
            .success()
    );
    let nodes = String::from_utf8(network.read_file("nodes.json")).unwrap();
    network.write_file("nodes.json", nodes.replacen("127.0.0.1", "localhost", 1));
    for line in [
        "follow --to-height 1",
        "status",
        "bench load --rate 20 --duration 1",
    ] {
        let mut command = network.create_client_command(&format!("{line} --directory ."));
        command.env("LD_PRELOAD", network.directory.path().join("resolver.so"));
        let mut child = command.stdout(Stdio::null()).spawn().unwrap();
        wait_until(&format!("{line} exits"), || {
            child.try_wait().unwrap().is_some()
        });
        assert!(child.wait().unwrap().success(), "{line}");
    }
}

#[test]
fn status_passes_over_a_node_of_another_network() {
    let (network, other) = (TestNetwork::start(&[]), TestNetwork::start(&[]));
    let command = format!(
        "status --genesis genesis.json --node http://{}",
        other.get_address(0, 1)
    );
    assert_failure(&network.run_client(&command), 1, "is not in network");
    let status = network.run_json(&format!(
        "{command} --node http://{}",
        network.get_address(2, 1)
    ));
    assert_eq!(status[0]["validator"], 2);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_closed_standard_output_is_an_error() {
    let network = TestNetwork::start(&[]);
    let mut shell = Command::new("sh");
    shell.args([
        "-c",
        "\"$0\" status --directory . >&-",
        env!("CARGO_BIN_EXE_morrow"),
    ]);
    let status = shell.current_dir(&network.directory).status().unwrap();
    assert!(!status.success(), "known issue: the output is discarded");
}
