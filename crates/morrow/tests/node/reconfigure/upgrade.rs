//! A network that version 0.2.0 reconfigured changes again. See `fixtures/network-v2/README.md`.

use morrow_types::ValidatorIndex;
use serde_json::json;

use crate::support::{TestNetwork, wait_until};

/// Extracts the fixture, and moves it to reserved ports.
fn extract_network() -> TestNetwork {
    let network = TestNetwork::initialize(&[]);
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/network-v2/network.tar.gz"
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
    let mut network = extract_network();
    assert!(network.get_path(1, "cards/card-0.key").exists());
    network.start_validators(1..5);
    wait_until("the card secrets of the stalled attempt are erased", || {
        (1..4).all(|id| network.count_card_secrets(id) == 0)
    });
    network.run_script("morrow reconfigure propose --directory . --channel retry abandoned-?.json");
    let line = format!(
        "approve --directory . --channel retry --digest {}",
        network.read_digest("retry")
    );
    network.assert_member_failure(1, &line, "has already served another change");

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
