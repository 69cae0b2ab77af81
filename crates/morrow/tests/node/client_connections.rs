//! The client commands with addresses that refuse, hang or never resolve.

use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use rustix::process::Signal;

use crate::client_support::parse_json_lines;
use crate::peer_connections::proxy::Proxies;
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
fn closed_standard_output_is_an_error() {
    let network = TestNetwork::start(&[]);
    let mut shell = Command::new("sh");
    shell.args([
        "-c",
        "\"$0\" status --directory . >&-",
        env!("CARGO_BIN_EXE_morrow"),
    ]);
    let output = shell.current_dir(&network.directory).output().unwrap();
    assert_failure(&output, 1, "cannot write to standard output");
}

/// The load is ten times what the four connections carry. No transfer reaches its timeout of 60 s,
/// so each `unknown` was shed.
#[test]
fn excess_over_the_capacity_of_the_own_link_is_shed() {
    let network = TestNetwork::start(&[]);
    let (proxies, mut nodes) = (Arc::new(Proxies::default()), network.read_nodes());
    proxies.bytes_per_second.store(100_000, Ordering::Relaxed);
    for (index, node) in nodes.nodes.iter_mut().enumerate() {
        node.url = format!(
            "http://{}",
            proxies.clone().start_proxy(network.get_address(index, 1))
        );
    }
    network.write_file("nodes.json", serde_json::to_vec(&nodes).unwrap());
    let line = "bench load --directory . --rate 1000 --memo-bytes 4000 --duration 20 --drain-timeout 1 --json";
    let report = parse_json_lines(&network.run_client(line).stdout).remove(0);
    assert!(report["statuses"]["unknown"].as_u64() > Some(0), "{report}");
    assert!(report["acknowledged"].as_u64() > Some(0), "{report}");
}
