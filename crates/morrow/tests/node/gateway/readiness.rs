//! `/readyz` and the deadline of a payment, while the network or the gateway's own output is slow.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::Duration;

use morrow_client::{Connector, NodeList};
use morrow_types::Genesis;
use tokio::runtime::Runtime;

use super::*;
use crate::peer_connections::proxy::Proxies;

#[test]
fn readiness_uses_the_block_interval_of_the_current_epoch() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.read_output("reconfigure propose --directory . --channel c --block-interval-ms 10000");
    network.approve_change(0..4, "c");
    network.run_members(0..4, "ready --channel c");
    network.read_output("reconfigure submit --directory . --channel c --wait 60");
    let gateway = GatewayProcess::start(&network, &account, "");
    // An epoch can begin with extra blocks, so this runs until a later block has grown old.
    let height = network.get_metric(0, "morrow_durable_height");
    wait_until("a new block is 8 s old", || {
        assert_eq!(
            gateway.client.try_request("GET /readyz", "").unwrap().0,
            200
        );
        network.get_metric(0, "morrow_durable_height") > height
            && network.get_metric(0, "morrow_block_age_seconds") > 8.0
    });
}

/// Writes `slow.json`, which lists a proxy for each validator.
fn start_api_proxies(network: &TestNetwork) -> Arc<Proxies> {
    let (proxies, mut nodes) = (Arc::new(Proxies::default()), network.read_nodes());
    for (index, node) in nodes.nodes.iter_mut().enumerate() {
        node.url = format!(
            "http://{}",
            proxies.clone().start_proxy(network.get_address(index, 1))
        );
    }
    network.write_file("slow.json", json!(nodes).to_string());
    proxies
}

/// Each request for the latest header takes longer than the follower's `MAX_UNCHECKED_GAP`.
#[test]
fn gateway_with_slow_handshakes_reaches_the_end_of_the_log() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.format_single("r1", 1));
    let proxies = start_api_proxies(&network);
    proxies.handshake_delay_ms.store(1_600, Ordering::Relaxed);
    let gateway = GatewayProcess::start(&network, &account, "--nodes slow.json");
    gateway.client.pay_until_acknowledged(2..=2);
}

/// The latest header takes two connections, which together exceed the timeout of one request.
#[test]
fn latest_header_arrives_although_each_handshake_takes_half_a_timeout() {
    let network = TestNetwork::start(&[]);
    let proxies = start_api_proxies(&network);
    proxies.handshake_delay_ms.store(2_600, Ordering::Relaxed);
    let nodes: NodeList = serde_json::from_slice(&network.read_file("slow.json")).unwrap();
    let connector = Connector::from_node(&nodes.nodes[0]).unwrap();
    let (genesis, verifier) = Genesis::load(&network.get_genesis_path()).unwrap();
    let (runtime, values) = (Runtime::new().unwrap(), genesis.to_network());
    wait_until("a header arrives", || {
        (runtime.block_on(connector.fetch_header(None, &values, &verifier))).is_ok()
    });
}

#[test]
fn gateway_on_slow_links_is_ready_only_if_current_and_answers_within_its_timeout() {
    let network = TestNetwork::start(&[]);
    let proxies = start_api_proxies(&network);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "--nodes slow.json --timeout 5");
    let client = &gateway.client;
    // Each block crosses a link within a second, and all of them take 30 s.
    proxies.bytes_per_second.store(40_000, Ordering::Relaxed);
    network.read_output("bench load --directory . --rate 60 --memo-bytes 4000 --duration 5");
    let height = network.get_metric(0, "morrow_durable_height");
    sleep(Duration::from_secs(8));

    let is_ready = client.try_request("GET /readyz", "").unwrap().0 == 200;
    let metrics = client.try_request("GET /metrics", "").unwrap().1;
    let followed = metrics
        .lines()
        .find_map(|line| line.strip_prefix("morrow_gateway_height "));
    let followed_height: f64 = followed.unwrap().parse().unwrap();
    assert!(
        !is_ready || followed_height >= height,
        "ready at height {followed_height}, expected {height}"
    );
    proxies.bytes_per_second.store(10, Ordering::Relaxed);
    client.wait_for_status("GET /readyz", 503);
    client.assert_error(PAYMENT, &format_payment(1), 504, "unknown_result");
}

#[test]
fn blocked_standard_error_stops_neither_payments_nor_reloads_nor_the_exit() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let mut gateway = GatewayProcess::spawn(&network, &account, 0, "");
    gateway.stop(Signal::KILL);
    let (_reader, mut writer) = std::io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![0; capacity]).unwrap();
    let flags = format!("--listen {} --token-file token", gateway.client.address);
    let mut command = network.create_client_command(&account.format_command("gateway", &flags));
    gateway.child = command.stderr(writer).spawn().unwrap();
    gateway.client.pay_until_acknowledged(1..=1);
    network.write_file("token", "renewed");
    send_signal(gateway.child.id(), Signal::HUP);
    gateway.client.wait_for_lookup("r1", 401);
    assert!(gateway.stop(Signal::TERM).success());
}

/// With two of three listed nodes answering, each attempt at a listing waits 10 s and then fails.
#[test]
fn failing_listing_does_not_interrupt_the_download_of_blocks() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let silent_node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut nodes = network.read_nodes();
    nodes.nodes.truncate(3);
    nodes.nodes[2].url = format!("http://{}", silent_node.local_addr().unwrap());
    network.write_file("short.json", serde_json::to_vec(&nodes).unwrap());
    let gateway = GatewayProcess::start(&network, &account, "--nodes short.json");
    let is_ready = || gateway.client.try_request("GET /readyz", "").unwrap().0 == 200;
    let end_ms = morrow_client::get_unix_ms() + 25_000;
    while morrow_client::get_unix_ms() < end_ms {
        assert!(is_ready());
        sleep(Duration::from_millis(200));
    }
}

#[test]
fn reload_does_not_end_an_outage_of_every_listed_validator() {
    let mut network = TestNetwork::initialize(&[]);
    // Like one with a full disk, this validator is unready, and still serves new blocks.
    let mut command = network.create_validator_command(3);
    command.args(["--min-epoch", "1"]);
    network.spawn(3, command);
    network.start_validators(0..3);
    network.wait_for_more_blocks(3, 1);
    let mut nodes = network.read_nodes();
    nodes.nodes.drain(..3);
    network.write_file("own.json", json!(nodes).to_string());
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::spawn(&network, &account, 0, "--nodes own.json");
    gateway.wait_for_log("no listed validator is ready");

    gateway.reload_config();
    // Until the first block arrives, the reason is another one.
    wait_until("the outage is the reason again", || {
        let (status, body) = gateway.client.try_request("GET /readyz", "").unwrap();
        assert_eq!(status, 503);
        body.contains("no listed validator is ready")
    });
    network.write_file("own.json", network.read_file("nodes.json"));
    gateway.reload_config();
    gateway.client.wait_for_status("GET /readyz", 200);
}

#[test]
fn gateway_that_pays_over_long_round_trips_stays_ready() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    network.run_json(&account.format_single("r1", 1));
    let proxies = start_api_proxies(&network);
    proxies.latency_ms.store(700, Ordering::Relaxed);
    let gateway = GatewayProcess::spawn(&network, &account, 0, "--nodes slow.json");
    gateway.client.pay_until_acknowledged(2..=2);
    // The first 10 s are left to the start.
    for second in 0..60 {
        let (status, body) = gateway.client.try_request("GET /readyz", "").unwrap();
        assert!(status == 200 || second < 10, "{body}");
        sleep(Duration::from_secs(1));
    }
    for index in 2..4 {
        network.stop_validator(index, Signal::KILL);
    }
    gateway.client.wait_for_status("GET /readyz", 503);
}
