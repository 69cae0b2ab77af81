//! Slow names, names with bad addresses, and addresses that change.

use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;

use super::CONNECTED_PEERS;
use crate::support::*;

pub fn compile_resolver_shim(network: &TestNetwork) -> PathBuf {
    let shim = network.directory.path().join("shim.so");
    let source = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/node/peer_connections/resolver_shim.c"
    );
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", source, "-ldl", "-o", to_text(&shim)]);
    assert!(compiler.status().unwrap().success());
    shim
}

/// Starts validator 0 with `get_address` for each peer, and the last validator on the ports of
/// validator 1. Only validator 0 can dial, and `resolver_shim.c` resolves its names.
fn start_pair(validator_count: usize, get_address: impl Fn(usize, u16) -> String) -> TestNetwork {
    let mut network = TestNetwork::initialize(&["--validators", &validator_count.to_string()]);
    let last_index = validator_count - 1;
    network.edit_config(last_index, |config| {
        config.peer.addresses.fill(network.get_address(2, 0));
        let listeners = [
            &mut config.peer.listen,
            &mut config.api.listen,
            &mut config.http.listen,
        ];
        for (offset, listener) in (0..).zip(listeners) {
            *listener = network.get_address(1, offset).parse().unwrap();
        }
    });
    network.spawn(1, network.create_validator_command(last_index));

    let addresses = (0..validator_count).map(|index| get_address(index, network.base_port + 3));
    network.edit_config(0, |config| config.peer.addresses = addresses.collect());
    let mut command = network.create_validator_command(0);
    command.env("LD_PRELOAD", compile_resolver_shim(&network));
    network.spawn(0, command);
    network
}

#[test]
fn names_that_never_resolve_do_not_block_another_name() {
    let mut network = start_pair(40, |index, port| match index {
        39 => format!("fast.test:{port}"),
        _ => format!("slow.test:{port}"),
    });
    network.wait_for_metric(0, CONNECTED_PEERS, 1.0);
    network.wait_for_log(0, "the name lookup has not finished");
    assert!(network.stop_validator(0, Signal::TERM).success());
}

/// The name's first address accepts TCP and stays silent, and its second refuses connections.
#[test]
fn bad_addresses_of_a_name_do_not_block_the_working_one() {
    let silent_listener = std::cell::OnceCell::new();
    let network = start_pair(4, |index, port| {
        silent_listener.get_or_init(|| TcpListener::bind(("127.0.0.2", port)).unwrap());
        let name = if index == 3 { "several" } else { "slow" };
        format!("{name}.test:{port}")
    });
    network.wait_for_metric(0, CONNECTED_PEERS, 1.0);
}

#[test]
fn hangup_signal_reloads_peer_addresses() {
    let network = start_pair(4, |_, port| format!("slow.test:{port}"));
    network.wait_for_metric(0, CONNECTED_PEERS, 0.0);
    network.edit_config(0, |config| {
        config.peer.addresses[3] = network.get_address(1, 0);
        config.limits.scrub_mib_per_second += 1;
    });
    network.signal_validator(0, Signal::HUP);
    network.wait_for_metric(0, CONNECTED_PEERS, 1.0);
    network.wait_for_log(0, "need a restart");
}
