//! Two gateways of one key give true answers.

use super::property::hostile_api::{PageEditor, start_api, start_hostile_api};
use super::*;
use crate::payments::{SHORT_LIFETIME, wait_for_time};
use crate::support::VALIDATOR_COUNT;

/// The second gateway has its own state file, and prefers validator 3.
fn start_pair(network: &TestNetwork, account: &Account) -> [GatewayProcess; 2] {
    network.write_file("copy.state", account.read_state());
    [(0, ""), (1, "--state copy.state --validator 3")].map(|(port_offset, flags)| {
        let gateway = GatewayProcess::spawn(network, account, port_offset, flags);
        gateway.client.wait_for_status("GET /readyz", 200);
        gateway
    })
}

#[test]
fn lookup_finds_what_another_gateway_has_just_paid_while_its_validator_is_paused() {
    let network = TestNetwork::start(&[]);
    let [first, second] = start_pair(&network, &Account::generate(&network, "bank"));
    // These lookups end when the gateway does. No later one may share their view of the log.
    let poller = second.client.clone();
    std::thread::spawn(move || {
        while poller
            .try_request(LOOKUP, &format_lookup("other"))
            .is_some()
        {}
    });
    for amount in 1..=20 {
        if amount == 10 {
            network.signal_validator(3, Signal::STOP);
        }
        let reference = format!("r{amount}");
        second.client.wait_for_lookup(&reference, 404);
        let receipt = first
            .client
            .pay_until_acknowledged(amount..=amount)
            .remove(0);
        wait_until("the lookup has a result", || {
            let (status, body) = second.client.look_up(&reference);
            assert!(status == 503 || body == receipt, "{body}");
            status == 200
        });
    }
}

#[test]
fn each_spelling_has_its_own_receipt_at_both_gateways() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateways = start_pair(&network, &account);
    let references = ["aB3x", "Ab3X", "ab3x", "aB3x ", "0042", "42"];
    let start_payment = |(index, reference): (usize, &&str)| {
        gateways[index % 2]
            .client
            .start_request(PAYMENT, &create_payment(reference, 1).to_string())
    };
    let [receipts, repeats] = [0, 1].map(|first_index| {
        let sockets = Vec::from_iter((first_index..).zip(&references).map(start_payment));
        Vec::from_iter(
            sockets
                .into_iter()
                .map(|socket| read_response(socket).unwrap()),
        )
    });
    assert_eq!(receipts, repeats);
    assert!(
        receipts.iter().all(|(status, _)| *status == 200),
        "{receipts:?}"
    );
    assert_eq!(
        std::collections::BTreeSet::from_iter(receipts).len(),
        references.len()
    );
    account.assert_paid(&network, references.map(|_| 1));
}

#[test]
fn equal_payments_with_consecutive_long_references_are_all_paid() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "");
    let payments = Vec::from_iter(
        (1000..1100).map(|number| create_payment(&format!("20270108{number:010}"), 1)),
    );
    let body = json!({ "payments": payments }).to_string();
    assert_eq!(
        gateway.client.request_json("POST /v1/batches", &body).1["paid_count"],
        100
    );
    account.assert_paid(&network, [1; 100]);
}

#[test]
fn expired_attempt_frees_its_reference() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let mut accounts = (0..).map(|index| Account::generate(&network, &format!("bank-{index}")));
    let account = accounts
        .find(|it| (12_000..16_000).contains(&it.get_remaining_slot_ms(&network)))
        .unwrap();
    let slot_end_ms = account.get_slot_end_ms(&network);
    let gateway = GatewayProcess::start(&network, &account, "--timeout 2");
    let client = &gateway.client;
    for index in 0..VALIDATOR_COUNT {
        network.stop_validator(index, Signal::TERM);
    }
    client.assert_error(
        PAYMENT,
        &create_payment("r1", 9).to_string(),
        504,
        "unknown_result",
    );
    network.start_validators(0..VALIDATOR_COUNT);
    client.wait_for_lookup("r1", 202);
    wait_for_time(slot_end_ms);
    client.wait_for_lookup("r1", 404);
    assert_paid_once(&network, &account, 1, &client.pay_until_acknowledged(1..=1));
}

#[test]
fn pruning_stops_only_a_state_file_that_missed_a_payment() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "5000"]);
    network.start_with_retention();
    let [account, idle, unused] =
        ["bank", "idle", "unused"].map(|it| Account::generate(&network, it));
    let ([first, second], backup) = (start_pair(&network, &account), idle.read_state());
    network.run_json(&idle.format_single("r1", 1));
    let receipt = first.client.pay_until_acknowledged(1..=1).remove(0);
    let height = receipt["header"]["height"].as_f64().unwrap();
    wait_until("the payments are pruned", || {
        (0..VALIDATOR_COUNT).all(|it| network.get_metric(it, "morrow_first_height") > height + 10.0)
    });
    let repeat = second.client.pay_reference("r1", 1);
    let outputs = [&idle, &unused].map(|it| network.run_client(&it.format_single("r2", 2)));
    let exit_codes = outputs.each_ref().map(|it| it.status.code());
    assert_eq!(
        (exit_codes, repeat),
        ([Some(0); 2], (200, receipt)),
        "{outputs:?}"
    );
    idle.restore_state(&backup);
    let output = network.run_client(&idle.format_single("r1", 1));
    crate::support::assert_failure(&output, 1, "--skip-pruned");
}

impl TestNetwork {
    /// Starts validators that keep only the duplicate window.
    pub fn start_with_retention(&mut self) {
        for index in 0..VALIDATOR_COUNT {
            self.edit_config(index, |config| {
                config.retention_hours = "0.001".parse().ok()
            });
        }
        self.start_validators(0..VALIDATOR_COUNT);
    }
}

#[test]
fn connection_closes_after_a_body_without_a_token() {
    let network = TestNetwork::start(&[]);
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    for (line, body_bytes, expected) in [
        ("PUT /x", 13, true),
        ("GET /healthz", 13, true),
        ("GET /healthz", 0, false),
    ] {
        let head = format!("{line} HTTP/1.1\r\nContent-Length: {body_bytes}\r\n\r\n");
        let lines = BufReader::new(gateway.client.send_bytes(&head).unwrap()).lines();
        let mut headers = lines.map(Result::unwrap).take_while(|it| !it.is_empty());
        let is_closed = headers.any(|it| it == "connection: close");
        assert_eq!(is_closed, expected, "line={line} body_bytes={body_bytes}");
    }
}

#[test]
fn source_that_lies_about_the_end_of_its_pages_stops_no_payment() {
    let mut network = TestNetwork::initialize(&["--transfer-lifetime-ms", "5000"]);
    network.start_with_retention();
    wait_until("the first blocks are pruned", || {
        (0..VALIDATOR_COUNT).all(|it| network.get_metric(it, "morrow_first_height") > 1.0)
    });
    let editors: [PageEditor; 2] = [
        |page| page.is_last = false,
        |page| {
            page.certified = None;
            page.end.as_mut().unwrap().height += 1_000_000;
        },
    ];
    for (index, edit_page) in (7..).zip(editors) {
        let (mut nodes, address) = (network.read_nodes(), network.get_address(index, 0));
        let _api = start_hostile_api(&address, nodes.nodes[0].url.clone(), edit_page);
        nodes.nodes[0].url = format!("http://{address}");
        network.write_file("clients.json", serde_json::to_vec(&nodes).unwrap());
        let account = Account::generate(&network, &format!("bank-{index}"));
        let line = account.format_single("r1", 1) + " --nodes clients.json";
        let mut child = network.create_client_command(&line).spawn().unwrap();
        wait_until("the command ends", || child.try_wait().unwrap().is_some());
        assert!(child.wait().unwrap().success());
    }
}

/// One such source loses its turn, which would leave a lookup only a moment to see its page.
#[test]
fn pages_without_headers_give_no_lookup_the_end_of_an_earlier_slot() {
    let network = TestNetwork::start(&[]);
    network.wait_for_more_blocks(0, 2);
    let mut nodes = network.read_nodes();
    let start_relay = |(index, node): (usize, &mut morrow_api::Node)| {
        let address = network.get_address(VALIDATOR_COUNT + index, 1);
        let honest_url = std::mem::replace(&mut node.url, format!("http://{address}"));
        start_api(&address, honest_url, |page| page.certified = None, false)
    };
    let _apis = Vec::from_iter(nodes.nodes.iter_mut().enumerate().map(start_relay));
    network.write_file("hostile.json", json!(nodes).to_string());
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::spawn(&network, &account, 0, "--nodes hostile.json");
    let (status, body) = gateway.client.look_up("r1");
    assert_eq!(status, 503, "{body}");
}
