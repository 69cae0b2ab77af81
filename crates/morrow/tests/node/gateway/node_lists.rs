//! Node lists whose validators are replaced.

use rustix::fs::{Mode, OFlags, open};

use super::*;
use crate::observer::OBSERVER;
use crate::support::assert_failure;

const WARNING: &str = "the node list is running out";

/// Writes `listed.json` with the validators at `indexes`, in that order.
fn write_node_list(network: &TestNetwork, indexes: &[usize]) {
    let to_node = |&index| json!({ "index": index, "url": format!("http://{}", network.get_address(index, 1)) });
    let nodes: Vec<_> = indexes.iter().map(to_node).collect();
    network.write_file(
        "listed.json",
        json!({ "format_version": 1, "nodes": nodes }).to_string(),
    );
}

#[test]
fn services_warn_of_departed_validators_and_reload_their_node_lists() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.read_output("reconfigure rehearse --directory . --add 1");
    network.start_validators(4..5);
    write_node_list(&network, &[0, 1]);
    let gateway = GatewayProcess::start(&network, &account, "--nodes listed.json");
    network.start_observer("--nodes listed.json");
    gateway.client.wait_for_metric("nodes{state=\"current\"} 2");
    assert!(!gateway.read_log().contains(WARNING));

    network.read_output("reconfigure rehearse --directory . --remove 0");
    gateway
        .client
        .wait_for_metric("nodes{state=\"departed\"} 1");
    wait_until("the gateway warns", || gateway.read_log().contains(WARNING));
    network.wait_for_log(OBSERVER, WARNING);

    let status_command = "status --nodes listed.json --genesis genesis.json";
    assert_eq!(network.run_json(status_command)[0]["validator"], 1);
    network.stop_validator(1, Signal::KILL);
    assert_failure(&network.run_client(status_command), 1, "1 are not members");
    gateway.client.wait_for_status("GET /readyz", 503);
    network.wait_for_log(OBSERVER, "not ready");

    write_node_list(&network, &[2, 3, 4]);
    gateway.reload_config();
    network.signal_validator(OBSERVER, Signal::HUP);
    let receipt = gateway.client.pay_until_acknowledged(1..=1).remove(0);
    let height = receipt["header"]["height"].as_u64().unwrap();
    network.wait_until_observer_is_whole(height);
}

#[test]
fn services_warn_of_a_stopped_departed_validator_and_of_a_list_below_the_quorum() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    write_node_list(&network, &[0, 1, 2, 3]);
    let gateway = GatewayProcess::start(&network, &account, "--nodes listed.json");
    network.start_observer("--nodes listed.json");
    gateway.client.wait_for_metric("nodes{state=\"current\"} 4");
    assert!(!gateway.read_log().contains("the node list"));

    network.read_output("reconfigure rehearse --directory . --add 2 --remove 0 --no-submit");
    network.stop_validator(0, Signal::KILL);
    for id in [4, 5] {
        network.spawn(id, network.create_validator_command(id));
    }
    network.read_output("reconfigure submit --directory . --channel changes/1-1 --wait 90");
    network.wait_for_log(OBSERVER, WARNING);
    let wait_for_log = |expected| wait_until(expected, || gateway.read_log().contains(expected));
    wait_for_log(WARNING);
    wait_for_log("has 3 of 5 members under their own index, expected at least 4");

    write_node_list(&network, &[1, 2, 3, 4]);
    network.run_script(r#"sed -i 's/"index":4/"index":5/; s/"index":3/"index":4/' listed.json"#);
    gateway.reload_config();
    wait_for_log("has 2 of 5 members");
}

#[test]
fn reload_that_blocks_does_not_prevent_a_stop() {
    let mut network = TestNetwork::start(&[]);
    network.start_observer("");
    for (index, path) in [(OBSERVER, "nodes.json"), (0, "validator-0/config.toml")] {
        network.run_script(&format!("rm {path} && mkfifo {path}"));
        network.signal_validator(index, Signal::HUP);
        let (path, mut writer) = (network.directory.path().join(path), None);
        wait_until("the service reads the pipe", || {
            writer = open(&path, OFlags::WRONLY | OFlags::NONBLOCK, Mode::empty()).ok();
            writer.is_some()
        });
        assert!(network.stop_validator(index, Signal::TERM).success());
    }
}

#[test]
fn node_that_is_down_at_the_start_is_kept() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.stop_validator(1, Signal::KILL);
    let flags = [0, 1].map(|index| format!("--node http://{}", network.get_address(index, 1)));
    let gateway = GatewayProcess::start(&network, &account, &flags.join(" "));
    gateway
        .client
        .wait_for_metric("nodes{state=\"unavailable\"} 1");
}

#[test]
fn lookup_repeats_a_failed_quorum_read_until_its_timeout() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    write_node_list(&network, &[0, 1]);
    let gateway = GatewayProcess::start(&network, &account, "--nodes listed.json");
    let started_at = std::time::Instant::now();
    gateway.client.wait_for_lookup("r1", 503);
    assert!(started_at.elapsed().as_secs() >= 10);
}

#[test]
fn request_in_progress_moves_to_the_nodes_of_a_reload() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    write_node_list(&network, &[0]);
    let gateway = GatewayProcess::start(&network, &account, "--nodes listed.json");
    network.stop_validator(0, Signal::KILL);
    let payment = (gateway.client).start_request(PAYMENT, &format_payment(1));
    gateway.client.wait_for_metric("pending_payments 1");
    write_node_list(&network, &[1, 2, 3]);
    gateway.reload_config();
    assert_eq!(read_response(payment).unwrap().0, 200);
    network.start_validators(0..1);
    account.assert_paid(&network, [1]);
}

#[test]
fn metric_counts_a_validator_that_stops_while_the_gateway_runs() {
    let mut network = TestNetwork::start(&[]);
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    gateway.client.wait_for_metric("nodes{state=\"current\"} 4");
    network.stop_validator(1, Signal::KILL);
    gateway
        .client
        .wait_for_metric("nodes{state=\"unavailable\"} 1");
}
