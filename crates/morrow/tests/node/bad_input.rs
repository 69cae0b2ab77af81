//! Bad flags, files and addresses get an error that names the cause, and lose nothing.

use std::fs;
use std::net::TcpListener;

use crate::support::*;

#[test]
fn init_refuses_bad_flags_and_never_overwrites() {
    let network = TestNetwork::reserve();
    let run_init = |flags: &[&str]| {
        network
            .create_network_command("init")
            .args(flags)
            .output()
            .unwrap()
    };
    assert_failure(&run_init(&["--validators", "3"]), 2, "4..=640");
    assert_failure(
        &run_init(&["--delay-bound-ms", "0"]),
        2,
        "delay_bound_ms is 0",
    );
    let hosts = tempfile::NamedTempFile::new().unwrap();
    fs::write(&hosts, "localhost\n").unwrap();
    assert_failure(
        &run_init(&["--hosts", to_text(hosts.path())]),
        2,
        "lists 1 hosts",
    );
    assert_eq!(fs::read_dir(&network.directory).unwrap().count(), 0);

    assert!(run_init(&[]).status.success());
    let key = fs::read(network.get_path(0, "validator.key")).unwrap();
    assert_failure(&run_init(&[]), 1, "already exists");
    fs::remove_file(network.get_genesis_path()).unwrap();
    assert_failure(&run_init(&[]), 1, "already exists");
    assert_eq!(fs::read(network.get_path(0, "validator.key")).unwrap(), key);
}

#[test]
fn validator_refuses_files_that_do_not_belong_together() {
    let (network, other) = (TestNetwork::initialize(&[]), TestNetwork::initialize(&[]));
    let config_path = network.get_path(0, "config.toml");
    let original = fs::read_to_string(&config_path).unwrap();
    let expect_error = |expected: &str| {
        assert_failure(
            &network.create_validator_command(0).output().unwrap(),
            1,
            expected,
        );
        fs::write(&config_path, &original).unwrap();
    };
    fs::write(&config_path, format!("retention_days = 1\n{original}")).unwrap();
    expect_error("unknown field `retention_days`");
    fs::remove_file(&config_path).unwrap();
    expect_error("config.toml: No such file");
    network.edit_config(0, |config| config.genesis = other.get_genesis_path());
    expect_error("the key file is for another network");
    network.edit_config(0, |config| {
        config.data_directory = other.get_path(0, "data")
    });
    expect_error("belongs to network");
    network.edit_config(0, |config| {
        config.data_directory = network.get_path(1, "data")
    });
    expect_error("belongs to validator 1");
    network.edit_config(0, |config| config.peer.addresses.truncate(3));
    expect_error("peer.addresses has 3 entries");
    network.edit_config(0, |config| config.api.listen.set_ip([0, 0, 0, 0].into()));
    expect_error("[api.tls] is required");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn used_port_and_locked_directory_are_refused_without_loss() {
    let mut network = TestNetwork::initialize(&[]);
    for (offset, setting) in [(0, "peer.listen"), (1, "api.listen"), (2, "http.listen")] {
        let address = network.get_address(0, offset);
        let listener = TcpListener::bind(&address).unwrap();
        let output = network.create_validator_command(0).output().unwrap();
        assert_failure(
            &output,
            75,
            &format!("{address} ({setting}): Address already in use"),
        );
        // A child process of another test holds the listener until it has executed its program.
        drop(listener);
        crate::support::wait_until("the port is closed", || {
            std::net::TcpStream::connect(&address).is_err()
        });
    }
    network.start_validators(0..3);
    let output = network.create_validator_command(0).output().unwrap();
    assert_failure(&output, 1, "locked by another process");
    // With one validator absent, a receipt needs the votes of validator 0.
    network.submit_transfers(1, 0).await;
}

#[test]
fn peer_of_another_network_is_named_in_the_log() {
    let (mut network, mut other) = (TestNetwork::initialize(&[]), TestNetwork::initialize(&[]));
    network.edit_config(0, |config| {
        config.peer.addresses[1] = other.get_address(1, 0)
    });
    other.spawn(1, other.create_validator_command(1));
    network.spawn(0, network.create_validator_command(0));
    wait_until("the mismatch is logged", || {
        network.read_log(0).contains("belongs to another network")
    });
    assert_eq!(network.get_metric(0, "morrow_connected_peers"), 0.0);
    assert_eq!(network.get_http(0, "/healthz").unwrap().0, 200);
    assert_eq!(network.get_http(0, "/readyz").unwrap().0, 503);
}
