//! Under load, a network goes from 4 to 7 to 4 members, until no founder is left.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use morrow_client::{Client, ClientConfig, Outcome};
use morrow_crypto::SigningKey;
use morrow_types::{Genesis, Receipt, ValidatorIndex};
use rustix::process::Signal;
use serde_json::json;

use crate::commands::Devnet;
use crate::support::{TIMEOUT, TestNetwork, create_fields, wait_until};
use crate::upgrade::extract_network;

/// Returns a client that lists the founders and every later member.
fn create_client(network: &TestNetwork) -> Client {
    let mut list = network.read_nodes();
    for id in 4..8 {
        let mut node = list.nodes[0].clone();
        (node.index, node.url) = (
            ValidatorIndex(id as u16),
            format!("http://{}", network.get_address(id, 1)),
        );
        list.nodes.push(node);
    }
    let (genesis, verifier) = Genesis::load(&network.get_genesis_path()).unwrap();
    let config = ClientConfig {
        timeout: Some(TIMEOUT),
        ..ClientConfig::default()
    };
    Client::new(genesis.to_network(), Arc::new(verifier), &list, config).unwrap()
}

/// Sends 200 transfers per second in an open loop, and returns the receipt of each by its id.
async fn send_load(client: Arc<Client>, is_stopped: Arc<AtomicBool>) -> Vec<(String, Receipt)> {
    let (key, mut tasks) = (SigningKey::from_seed([9; 32]), tokio::task::JoinSet::new());
    let mut interval = tokio::time::interval(Duration::from_millis(5));
    while !is_stopped.load(Ordering::Relaxed) {
        interval.tick().await;
        let (client, mut fields) = (client.clone(), create_fields(&key, 0, 0));
        fields.id = client.generate_id().await;
        let (id, transfer) = (
            fields.id.to_string(),
            fields.sign(client.get_network(), &key).unwrap(),
        );
        tasks.spawn(async move {
            match client.submit(transfer).await {
                Outcome::Acknowledged(receipt) => (id, receipt),
                other => panic!("expected a receipt, got {other:?}"),
            }
        });
    }
    tasks.join_all().await
}

fn replace_every_founder(mut network: TestNetwork) {
    network.start_validators(0..4);
    let (runtime, is_stopped) = (
        tokio::runtime::Runtime::new().unwrap(),
        Arc::new(AtomicBool::new(false)),
    );
    let client = runtime.block_on(async { create_client(&network) });
    let load = runtime.spawn(send_load(Arc::new(client), is_stopped.clone()));
    for (flags, joiners, removed) in [
        ("--add 3", 4..7, 0..0),
        ("--remove 0,1", 0..0, 0..2),
        ("--add 1 --remove 2", 7..8, 2..3),
        ("--remove 3", 0..0, 3..4),
    ] {
        let mut rehearsal = network
            .create_client_command(&format!(
                "reconfigure rehearse --directory . --timeout 90 {flags}"
            ))
            .spawn()
            .unwrap();
        for id in joiners {
            wait_until("the node list has the joiner", || {
                network
                    .read_nodes()
                    .nodes
                    .iter()
                    .any(|node| node.index.as_usize() == id)
            });
            network.spawn(id, network.create_validator_command(id));
        }
        assert!(rehearsal.wait().unwrap().success(), "{flags}");
        for id in removed {
            wait_until("the removed member erases its share", || {
                network.count_sharings(id) == 0
            });
            network.stop_validator(id, Signal::KILL);
        }
    }
    let last_height = runtime
        .block_on(network.submit_with_generated_id())
        .certified
        .header
        .height
        .0;
    is_stopped.store(true, Ordering::Relaxed);
    let receipts = runtime.block_on(load).unwrap();
    let headers = receipts.iter().map(|(_, receipt)| receipt.certified.header);
    assert!((0..=4).all(|epoch| {
        headers
            .clone()
            .any(|header| header.view.get_epoch() == epoch)
    }));

    let marker = runtime
        .block_on(network.submit_with_generated_id())
        .certified
        .header
        .height
        .0;
    assert!(marker > last_height);
    let blocks = network.run_json(&format!(
        "follow --directory . --validator 7 --to-height {marker}"
    ));
    let sender = json!(SigningKey::from_seed([9; 32]).public_key());
    let mut ordered = BTreeMap::new();
    for transfer in blocks
        .iter()
        .flat_map(|block| block["transfers"].as_array().unwrap())
    {
        if transfer["sender"] == sender {
            let previous = ordered.insert(
                transfer["id"].as_str().unwrap(),
                transfer["sequence"].as_u64().unwrap(),
            );
            assert_eq!(previous, None, "{transfer} is ordered twice");
        }
    }
    assert!(
        ordered
            == receipts
                .iter()
                .map(|(id, receipt)| (id.as_str(), receipt.get_sequence()))
                .collect()
    );
    let status = network.run_json("status --directory .").remove(0);
    assert_eq!(
        (&status["epoch"], &status["members"]),
        (&json!(4), &json!([4, 5, 6, 7]))
    );
    for id in 4..8 {
        wait_until("only the current share remains", || {
            network.count_sharings(id) == 1
        });
        assert_eq!(network.count_card_secrets(id), 2);
        network.stop_validator(id, Signal::TERM);
    }
    let _devnet = Devnet::spawn(network.create_client_command("devnet --directory ."));
    runtime.block_on(network.submit_with_generated_id());
}

#[test]
fn every_founder_is_replaced_under_load() {
    replace_every_founder(TestNetwork::initialize(&[]));
}

#[test]
fn every_founder_of_a_version_1_network_is_replaced_under_load() {
    replace_every_founder(extract_network());
}

#[test]
fn joiners_that_the_quorum_needs_can_start_after_the_rehearsal_with_tls() {
    let hosts = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&hosts, "127.0.0.1\n".repeat(4)).unwrap();
    let mut network = TestNetwork::start(&["--hosts", hosts.path().to_str().unwrap()]);
    network.write_file("joiners", "127.0.0.1\n".repeat(3));
    network.read_output("reconfigure rehearse --directory . --add 3 --hosts joiners --timeout 90");
    network.start_validators(4..7);
    assert_eq!(
        network.run_json("status --directory . --validator 6")[0]["epoch"],
        1
    );
    tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(network.submit_with_generated_id());
}
