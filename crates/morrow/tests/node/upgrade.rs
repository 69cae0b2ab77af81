//! Files of earlier releases open whole. See `fixtures/{network-v1,exports-v2}/README.md`.

use std::process::Command;

use morrow_node::Config;
use serde_json::Value;

use crate::client_support::parse_json_lines;
use crate::support::{TestNetwork, VALIDATOR_COUNT, wait_until};

const LAST_HEIGHT: u64 = 53;

pub fn extract_network() -> TestNetwork {
    extract_fixture("network-v1")
}

/// Extracts the network of the fixture `name`, and moves it to reserved ports.
pub fn extract_fixture(name: &str) -> TestNetwork {
    let network = TestNetwork::initialize(&[]);
    let load_config = |index| Config::load(&network.get_path(index, "config.toml")).unwrap();
    let configs: Vec<_> = (0..VALIDATOR_COUNT).map(load_config).collect();
    let path = format!(
        "{}/tests/fixtures/{name}/network.tar.gz",
        env!("CARGO_MANIFEST_DIR")
    );
    let mut command = Command::new("tar");
    command.args(["--exclude", "nodes.json", "--no-same-owner", "-xzf", &path]);
    assert!(
        command
            .current_dir(&network.directory)
            .status()
            .unwrap()
            .success()
    );
    for (index, reserved) in configs.into_iter().enumerate() {
        network.edit_config(index, |config| {
            config.peer = reserved.peer;
            config.api.listen = reserved.api.listen;
            config.http.listen = reserved.http.listen;
        });
    }
    network.confirm_time();
    network
}

/// Checks that validator `index` serves the archived chain, whose last digest covers every block.
pub fn check_blocks(network: &TestNetwork, index: usize) {
    let parse = |text: &str| serde_json::from_str::<Value>(text).unwrap();
    let archive =
        network.read_output("archive verify blocks.archive --genesis genesis.json --json");
    wait_until("the archived blocks are durable", || {
        network.get_metric(index, "morrow_durable_height") >= LAST_HEIGHT as f64
    });
    let blocks = network.read_blocks(index, LAST_HEIGHT);
    assert_eq!(
        parse(blocks.lines().last().unwrap())["digest"],
        parse(&archive)["last_digest"]
    );
}

/// Only validator 0 has the blocks after the stall, so the others must derive them again.
#[tokio::test(flavor = "multi_thread")]
async fn finalized_version_1_proposals_yield_the_same_headers() {
    let mut network = extract_network();
    for index in 1..VALIDATOR_COUNT {
        network.spawn(index, network.create_validator_command(index));
    }
    (1..VALIDATOR_COUNT).for_each(|index| check_blocks(&network, index));
    network.submit_with_generated_id().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_1_network_keeps_its_blocks_receipts_and_evidence() {
    let mut network = extract_network();
    network.start_validators(0..VALIDATOR_COUNT);
    let receipt = network.submit_with_generated_id().await;
    assert!(receipt.certified.header.first_sequence > 170);
    for index in 0..VALIDATOR_COUNT {
        network.wait_for_metric(index, "morrow_voting", 1.0);
        network.wait_for_metric(index, "morrow_whole", 1.0);
        check_blocks(&network, index);
    }

    let read_file = |name| std::fs::read_to_string(network.directory.path().join(name)).unwrap();
    let verified = network.read_output("verify receipt.json --genesis genesis.json --json");
    let verified: Value = serde_json::from_str(&verified).unwrap();
    let [sender, id] = ["sender", "id"].map(|name| verified[name].as_str().unwrap());
    network.read_output(&format!(
        "receipt --directory . --sender {sender} --id {id} --output new.json"
    ));
    assert_eq!(read_file("new.json"), read_file("receipt.json"));

    network.read_output("evidence verify evidence.jsonl --genesis genesis.json");
    let evidence = network.read_output("evidence export --config validator-0/config.toml");
    assert!(evidence.starts_with(&read_file("evidence.jsonl")));

    // The proven equivocator is the one tolerated fault, until a quorum starts another epoch.
    wait_until("/safez names only the equivocator", || {
        let response = network.get_http(0, "/safez");
        response.is_some_and(|(_, reason)| {
            reason.contains("out of service: [3]; proven faulty in this epoch: [3]")
        })
    });
    network.change_parameters("change");
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_until_safe_to_stop(index));
}

#[test]
fn version_0_2_exports_and_observer_directory_open_whole() {
    let network = TestNetwork::reserve();
    let path = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/exports-v2/exports.tar.gz"
    );
    // Nothing listens at `source`, so the observer can serve only what its directory holds.
    let [source, listen] = [0, 1].map(|index| network.get_address(index, 1));
    network.run_script(&format!(
        "tar --no-same-owner -xzf '{path}'
        morrow verify receipt.json --genesis genesis.json
        morrow evidence verify evidence.jsonl --genesis genesis.json
        morrow observe --genesis genesis.json --node http://{source} --listen {listen} \
            --data-directory observer &
        trap 'kill $!' EXIT
        timeout 120 morrow follow --genesis genesis.json --node http://{listen} --json \
            --from-height 1 --to-height $(wc -l <blocks.jsonl) |
            sed 's/,\"previous\":\"[0-9a-f]*\"//' | cmp - blocks.jsonl"
    ));
    let archive = network.run_json("archive verify blocks.archive --genesis genesis.json");
    let blocks = parse_json_lines(&network.read_file("blocks.jsonl"));
    assert_eq!(archive[0]["last_digest"], blocks.last().unwrap()["digest"]);
    assert_eq!(archive[0]["transfer_count"], 2);
}
