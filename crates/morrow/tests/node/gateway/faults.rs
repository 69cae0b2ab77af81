//! Each reference is paid exactly once while gateways and validators fail.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use super::*;
use crate::payments::{SHORT_LIFETIME, wait_for_time};

const HUB_COUNT: usize = 6;
const ROUND_SIZE: u64 = 21;

/// Runs `inject_faults` while several hubs all pay the same references, singly and in batches. Its
/// argument waits until new references are paid. Then compares every receipt with the log.
pub fn run_under_load(
    network: &mut TestNetwork,
    account: &Account,
    clients: &[HttpClient],
    inject_faults: impl FnOnce(&mut TestNetwork, &dyn Fn()) + Send,
) {
    let (is_finished, round_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let run_hub = |index: usize| {
        let (client, mut receipts) = (&clients[index % clients.len()], Vec::new());
        for round in (0..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
            let first = round * ROUND_SIZE + 1;
            receipts.extend(client.pay_until_acknowledged(first..=first));
            receipts.extend(client.pay_until_acknowledged(first..=(round + 1) * ROUND_SIZE));
            round_count.fetch_max(round + 1, Ordering::Relaxed);
        }
        receipts
    };
    let wait_for_progress = || {
        let expected = round_count.load(Ordering::Relaxed) + 2;
        wait_until("new references are paid", || {
            round_count.load(Ordering::Relaxed) >= expected
        });
    };
    let receipts: Vec<Value> = thread::scope(|scope| {
        let hubs: Vec<_> = (0..HUB_COUNT)
            .map(|index| scope.spawn(move || run_hub(index)))
            .collect();
        let faults = scope
            .spawn(|| inject_faults(network, &wait_for_progress))
            .join();
        is_finished.store(true, Ordering::Relaxed);
        faults.unwrap();
        hubs.into_iter()
            .flat_map(|hub| hub.join().unwrap())
            .collect()
    });
    assert_paid_once(
        network,
        account,
        round_count.into_inner() * ROUND_SIZE,
        &receipts,
    );
}

#[test]
fn killed_gateway_pays_concurrent_repeats_once_across_a_slot_end() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate_before_slot_end(&network, "bank");
    let end_ms = account.get_slot_end_ms(&network) + 1000;
    let mut gateway = GatewayProcess::spawn(&network, &account, 0, "");
    run_under_load(
        &mut network,
        &account,
        &[gateway.client.clone()],
        |network, wait_for_progress| {
            // The delays spread the kills over the stages of a payment.
            for index in
                (0..).take_while(|index| *index < 12 || morrow_client::get_unix_ms() < end_ms)
            {
                if index % 3 == 0 {
                    wait_for_progress();
                }
                thread::sleep(Duration::from_millis(index * 37 % 200));
                gateway.stop(Signal::KILL);
                gateway = GatewayProcess::spawn(network, &account, 0, "");
            }
            wait_for_progress();
        },
    );
}

#[test]
fn two_gateways_pay_once_while_their_validator_fails() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate_before_slot_end(&network, "bank");
    let end_ms = account.get_slot_end_ms(&network);
    network.write_file("copy.state", account.read_state());
    let gateways = [(0, ""), (1, "--state copy.state")]
        .map(|(port_offset, flags)| GatewayProcess::spawn(&network, &account, port_offset, flags));
    let clients = gateways.each_ref().map(|gateway| gateway.client.clone());
    let blocks = clients[0].stream_blocks("from_height=1");
    run_under_load(
        &mut network,
        &account,
        &clients,
        |network, wait_for_progress| {
            for signal in [Signal::STOP, Signal::CONT, Signal::KILL] {
                wait_for_progress();
                network.signal_validator(0, signal);
            }
            wait_for_time(end_ms);
            wait_for_progress();
        },
    );
    let height = network.run_json("status --directory .")[0]["durable_height"]
        .as_u64()
        .unwrap();
    let heights = blocks.map(|block| block["height"].as_u64().unwrap());
    assert!(heights.take(height as usize).eq(1..=height));
}

#[test]
fn restored_state_file_catches_up_before_it_answers() {
    let network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate_before_slot_end(&network, "bank");
    let backup = account.read_state();
    let receipts = GatewayProcess::spawn(&network, &account, 0, "")
        .client
        .pay_until_acknowledged(1..=5);
    wait_for_time(account.get_slot_end_ms(&network));
    let restore_gateway = || {
        // The kill has left the write-ahead log of the newer file.
        account.restore_state(&backup);
        GatewayProcess::spawn(&network, &account, 0, "")
    };
    let lookup = restore_gateway().client.look_up("r1");
    assert_eq!(lookup, (200, receipts[0].clone()));
    let repeated = restore_gateway().client.pay_until_acknowledged(1..=6);
    assert_eq!(repeated[..5], receipts);
    assert_paid_once(&network, &account, 6, &repeated);
}

#[test]
fn stopped_network_gives_unknown_results_and_stored_receipts() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "--timeout 2");
    let client = &gateway.client;
    let receipt = client.pay_until_acknowledged(1..=1).remove(0);
    for index in 2..4 {
        network.stop_validator(index, Signal::KILL);
    }
    client.assert_error(
        PAYMENT,
        &format_payment(2),
        504,
        "Send the same request again",
    );
    client.wait_for_status("GET /readyz", 503);
    // The validators that still answer may be cut off from a network that has paid them.
    for reference in ["r2", "r3"] {
        client.assert_error(
            LOOKUP,
            &format_lookup(reference),
            503,
            "may or may not be paid",
        );
    }
    assert_eq!(client.pay_reference("r1", 1), (200, receipt.clone()));
    for index in 0..2 {
        network.stop_validator(index, Signal::KILL);
    }
    client.wait_for_status("GET /healthz", 200);
    // Without any node, the gateway cannot tell an outage from a generation that has lost r1.
    wait_until("the receipt is withheld", || {
        client.pay_reference("r1", 1).0 != 200
    });
    assert_eq!(client.pay_reference("r1", 1).0, 504);
    network.start_validators(0..4);
    client.wait_for_status("GET /readyz", 200);
    assert_eq!(client.pay_until_acknowledged(1..=1), [receipt]);
    assert_paid_once(&network, &account, 2, &client.pay_until_acknowledged(1..=2));
}

#[test]
fn gateway_pays_once_while_epochs_replace_its_validator() {
    let mut network = TestNetwork::start(&SHORT_LIFETIME);
    let account = Account::generate_before_slot_end(&network, "bank");
    network.write_file("backup.state", account.read_state());
    let end_ms = account.get_slot_end_ms(&network);
    let mut gateway = GatewayProcess::start(&network, &account, "");
    let clients = [gateway.client.clone()];
    let first_receipts = clients[0].pay_until_acknowledged(1..=ROUND_SIZE);
    let blocks = clients[0].stream_blocks("from_height=1");
    run_under_load(
        &mut network,
        &account,
        &clients,
        |network, wait_for_progress| {
            network.read_output("reconfigure rehearse --directory . --add 1");
            network.start_validators(4..5);
            wait_for_progress();
            network.read_output("reconfigure rehearse --directory . --remove 0");
            wait_for_progress();
            let status = network
                .run_json("status --directory . --validator 1")
                .remove(0);
            assert_eq!(status["members"], json!([1, 2, 3, 4]));
            let height = status["durable_height"].as_u64().unwrap();
            let heights = blocks.map(|block| block["height"].as_u64().unwrap());
            assert!(heights.take(height as usize).eq(1..=height));

            // This state file has to learn the payments of all three epochs from the log.
            wait_for_time(end_ms);
            gateway.stop(Signal::KILL);
            gateway = GatewayProcess::spawn(network, &account, 0, "--state backup.state");
            assert_eq!(
                clients[0].pay_until_acknowledged(1..=ROUND_SIZE),
                first_receipts
            );
            wait_for_progress();
        },
    );
}
