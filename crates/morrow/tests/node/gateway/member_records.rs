//! A gateway keeps its node list current from the member records.

use super::*;

fn publish_api(network: &TestNetwork, id: usize, url: &str) {
    let address = network.get_address(id, 0);
    network.read_output(&format!(
        "member publish --directory . --config validator-{id}/config.toml --address {address} --api-url {url}"
    ));
}

fn get_api_url(network: &TestNetwork, id: usize) -> String {
    format!("http://{}", network.get_address(id, 1))
}

/// Writes `own.json`, which lists only validator 0, and waits until that has every record.
fn write_own_list(network: &TestNetwork) {
    let nodes = [json!({ "index": 0, "url": get_api_url(network, 0) })];
    let list = json!({ "format_version": 1, "nodes": nodes, "member_records": {} });
    network.write_file("own.json", list.to_string());
    wait_until("validator 0 has every record", || {
        !(network.read_output("member list --directory . --nodes own.json")).contains("no record")
    });
}

#[test]
fn gateway_that_lists_one_validator_finds_a_joiner_and_a_moved_member() {
    let mut network = TestNetwork::start(&[]);
    for id in 0..4 {
        publish_api(&network, id, &get_api_url(&network, id));
    }
    write_own_list(&network);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "--nodes own.json");
    gateway.client.pay_until_acknowledged(1..=1);
    // Without SIGHUP, neither file may take effect.
    network.write_file("token", "staged");
    network.write_file("own.json", "{");

    network.read_output("reconfigure rehearse --directory . --add 1");
    network.start_validators(4..5);
    publish_api(&network, 4, &get_api_url(&network, 4));
    publish_api(&network, 1, &get_api_url(&network, 5));
    network.stop_validator(1, Signal::TERM);
    let address = network.get_address(5, 1);
    network.edit_config(1, |config| config.api.listen = address.parse().unwrap());
    network.start_validators(1..2);
    network.stop_validator(0, Signal::KILL);

    // An absence needs a quorum, which is now all of the members that the list does not name.
    wait_until("the gateway proves an absence", || {
        gateway.client.look_up("r2").0 == 404
    });
    let receipts = gateway.client.pay_until_acknowledged(1..=2);
    network.start_validators(0..1);
    assert_paid_once(&network, &account, 2, &receipts);
}

#[test]
fn gateway_starts_from_saved_addresses_while_its_only_listed_validator_is_down() {
    let mut network = TestNetwork::start(&[]);
    for id in 0..4 {
        publish_api(&network, id, &get_api_url(&network, id));
    }
    write_own_list(&network);
    let account = Account::generate(&network, "bank");
    let mut gateway = GatewayProcess::start(&network, &account, "--nodes own.json");
    wait_until("the addresses are saved", || {
        !network
            .run_script("find . -maxdepth 2 -name '*.addresses'")
            .is_empty()
    });
    gateway.stop(Signal::KILL);
    network.stop_validator(0, Signal::KILL);
    let gateway = GatewayProcess::start(&network, &account, "--nodes own.json");
    gateway.client.pay_until_acknowledged(1..=1);
}

#[test]
fn exported_list_omits_a_member_that_claims_the_url_of_another() {
    let mut network = TestNetwork::start(&[]);
    for (id, owner) in [(0, 0), (1, 2), (2, 2), (3, 3)] {
        publish_api(&network, id, &get_api_url(&network, owner));
    }
    write_own_list(&network);
    let export = "member export --directory . --nodes own.json --output-directory";
    network.read_output(&format!("{export} plain"));
    let path = network.directory.path().join("plain/nodes.json");
    let list = morrow_client::NodeList::read_file(&path).unwrap();
    assert!(list.nodes.iter().map(|node| node.index.0).eq([0, 2, 3]));

    network.stop_validator(0, Signal::KILL);
    let output = network.run_client(&format!("{export} later"));
    crate::support::assert_failure(&output, 1, "no listed node gives the member records");
}

#[test]
fn node_list_of_a_rejected_reload_does_not_take_effect_at_a_change_of_members() {
    let network = TestNetwork::start(&[]);
    let write_list = |indexes: &[usize]| {
        let create_node = |id: &usize| json!({ "index": id, "url": get_api_url(&network, *id) });
        let nodes = Vec::from_iter(indexes.iter().map(create_node));
        let list = json!({ "format_version": 1, "nodes": nodes, "member_records": {} });
        network.write_file("own.json", list.to_string());
    };
    write_list(&[0, 1, 2]);
    network.write_file("own-genesis.json", network.read_file("genesis.json"));
    let account = Account::generate(&network, "bank");
    let flags = "--nodes own.json --genesis own-genesis.json";
    let gateway = GatewayProcess::start(&network, &account, flags);

    write_list(&[0]);
    let other_genesis = TestNetwork::initialize(&[]).read_file("genesis.json");
    network.write_file("own-genesis.json", other_genesis);
    send_signal(gateway.child.id(), Signal::HUP);
    gateway.wait_for_log("keeping the previous one");

    publish_api(&network, 3, &get_api_url(&network, 3));
    gateway.client.wait_for_metric("nodes{state=\"current\"} 4");
}

/// With a silent node in a list of two, a new client's first answer takes 5 s.
#[test]
fn member_that_toggles_a_silent_url_does_not_make_the_gateway_unready() {
    let network = TestNetwork::start(&[]);
    let silent_node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let silent_url = format!("http://{}", silent_node.local_addr().unwrap());
    let nodes = [json!({ "index": 0, "url": get_api_url(&network, 0) })];
    let list = json!({ "format_version": 1, "nodes": nodes, "member_records": {} });
    network.write_file("own.json", list.to_string());
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "--nodes own.json");
    gateway.client.wait_for_status("GET /readyz", 200);
    let address = network.get_address(3, 0);
    // Only the first address needs a new client. The gateway reads the records every 5 s.
    for url in [&silent_url, "", &silent_url] {
        network.read_output(&format!(
            "member publish --directory . --config validator-3/config.toml --address {address} --api-url={url}"
        ));
        for _ in 0..24 {
            std::thread::sleep(std::time::Duration::from_millis(500));
            let (status, body) = gateway.client.try_request("GET /readyz", "").unwrap();
            assert_eq!(status, 200, "url={url} {body}");
        }
    }
    assert_eq!(
        gateway
            .read_log()
            .matches("the new members are in use")
            .count(),
        1
    );
    gateway.client.pay_until_acknowledged(1..=1);
}
