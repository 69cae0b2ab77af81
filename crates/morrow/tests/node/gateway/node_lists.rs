//! Node lists whose validators are replaced.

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
