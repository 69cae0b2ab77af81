//! Networks with resharings of earlier versions change again. Each fixture has a `README.md`.

use morrow_types::{Genesis, ValidatorIndex};
use serde_json::json;

use crate::support::{TestNetwork, assert_failure, wait_until};

/// Extracts the fixture, and moves it to reserved ports.
fn extract_network(fixture: &str) -> TestNetwork {
    let network = TestNetwork::initialize(&[]);
    let archive = format!(
        "{}/tests/fixtures/{fixture}/network.tar.gz",
        env!("CARGO_MANIFEST_DIR")
    );
    network.run_script(&format!(
        "rm -r validator-? && tar --no-same-owner -xzf '{archive}'"
    ));
    for id in 1..5 {
        network.edit_config(id, |config| {
            [config.peer.listen, config.api.listen, config.http.listen] =
                [0, 1, 2].map(|offset| network.get_address(id, offset).parse().unwrap());
            config.peer.addresses = (0..5).map(|id| network.get_address(id, 0)).collect();
        });
    }
    let mut list = network.read_nodes();
    list.nodes[0].index = ValidatorIndex(4);
    list.nodes[0].url = format!("http://{}", network.get_address(4, 1));
    network.write_file("nodes.json", json!(list).to_string());
    network.confirm_time();
    network
}

#[tokio::test(flavor = "multi_thread")]
async fn network_that_version_0_2_reconfigured_opens_and_changes_again() {
    let mut network = extract_network("network-v2");
    assert!(network.get_path(1, "cards/card-0.key").exists());
    network.start_validators(1..5);
    wait_until("the card secrets of the stalled attempt are erased", || {
        (1..4).all(|id| network.count_card_secrets(id) == 0)
    });
    let output =
        network.run_client("reconfigure propose --directory . --channel retry abandoned-1.json");
    assert_failure(&output, 1, "an earlier release wrote it");

    network.read_output("reconfigure rehearse --directory . --add 1 --remove 3 --no-submit");
    network.spawn(5, network.create_validator_command(5));
    network.read_output("reconfigure submit --directory . --channel changes/3-1 --wait 90");
    for id in [1, 2, 4, 5] {
        network.wait_until_only_current_secrets_remain(id);
    }
    wait_until("the removed member has no secret", || {
        network.list_secret_files(3).is_empty()
    });
    let receipt = network.submit_with_generated_id().await;
    assert_eq!(receipt.certified.header.view.get_epoch(), 3);

    let transfer = network
        .run_json("verify receipt.json --genesis genesis.json")
        .remove(0);
    let [sender, id] = ["sender", "id"].map(|name| transfer[name].as_str().unwrap());
    network.wait_until_ready(5);
    network.read_output(&format!(
        "receipt --genesis genesis.json --node http://{} --sender {sender} --id {id} --output new.json",
        network.get_address(5, 1)
    ));
    assert_eq!(
        network.read_file("new.json"),
        network.read_file("receipt.json")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn network_that_version_0_4_reshared_opens_whole_and_gets_a_fresh_key() {
    let mut network = extract_network("resharings-v4");
    network.run_script("cp genesis.json original.json");
    network.spawn(1, network.create_validator_command(1));
    network.wait_for_log(1, "ignoring a submitted resharing");
    network.wait_for_metric(1, "morrow_epoch", 3.0);
    network.terminate_validators(1..2);
    // Every extracted vote log is a copy.
    network.read_output("recover rehearse --directory .");
    network.start_validators(1..5);
    for line in [
        "step --channel pending",
        "finish --channel pending",
        "ready --channel pending",
    ] {
        network.assert_member_failure(1, line, "is a resharing of an earlier release");
    }
    let output = network.run_client("reconfigure submit --directory . --channel pending");
    assert_failure(&output, 1, "is a resharing of an earlier release");

    network.read_output("reconfigure rehearse --directory . --add 1 --remove 3 --no-submit");
    network.spawn(5, network.create_validator_command(5));
    network.run_script("morrow reconfigure submit --directory . --channel changes/* --wait 90");
    network.read_output("reconfigure rehearse --directory . --timeout 90");
    for id in [1, 2, 4, 5] {
        network.wait_until_only_current_secrets_remain(id);
    }
    wait_until("the removed member has no secret", || {
        network.list_secret_files(3).is_empty()
    });
    let receipt = network.submit_with_generated_id().await;
    let (genesis, _) = Genesis::load(&network.get_genesis_path()).unwrap();
    let table = genesis.to_trust_table().unwrap();
    assert_ne!(
        table.get_row(receipt.certified.header.height).group_key,
        genesis.threshold.get_group_key()
    );

    network.wait_until_ready(5);
    // A ready validator may still be fetching earlier handovers. A whole one must have all of them.
    let ready_at = std::time::Instant::now();
    network.wait_for_metric(5, "morrow_whole", 1.0);
    let delay = ready_at.elapsed();
    assert!(delay.as_secs() < 10, "whole {delay:?} after it was ready");
    for epoch in 0..4 {
        let name = format!("receipt-{epoch}.json");
        network.read_output(&format!("verify {name} --genesis original.json"));
        let transfer = network
            .run_json(&format!("verify {name} --genesis genesis.json"))
            .remove(0);
        let [sender, id] = ["sender", "id"].map(|name| transfer[name].as_str().unwrap());
        network.read_output(&format!(
            "receipt --genesis genesis.json --node http://{} --sender {sender} --id {id} --output new-{name}",
            network.get_address(5, 1)
        ));
        assert_eq!(
            network.read_file(&format!("new-{name}")),
            network.read_file(&name)
        );
    }
    network.read_output("archive verify blocks.archive --genesis genesis.json");
    let export = "archive export --data-directory validator-5/data --genesis genesis.json --from-height 1 --output";
    network.read_output(&format!("{export} new.archive"));
    network.terminate_validators(5..6);
    network.run_script("rm validator-5/data/epochs.log");
    let output = network.run_client(&format!("{export} incomplete.archive"));
    assert_failure(&output, 1, "lacks the handovers of epochs");
}
