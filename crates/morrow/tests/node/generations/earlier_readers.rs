//! What a gateway of release 0.4.x learns from validators that have started a generation.

use morrow_client::Connector;
use morrow_types::{Genesis, Height, LogHeader};
use rustix::process::Signal;

use crate::support::*;

/// Replays the requests with which that release compares its state file with the log: the status and
/// the latest block of each node, and the block at `height`. Returns the headers that it can verify.
fn fetch_comparable_headers(network: &TestNetwork, height: Height) -> Vec<LogHeader> {
    let path = network.get_path(0, "../previous.json");
    let (genesis, verifier) = Genesis::load(&path).unwrap();
    let previous_network = genesis.to_network();
    let (runtime, mut headers) = (tokio::runtime::Runtime::new().unwrap(), Vec::new());
    for index in 0..VALIDATOR_COUNT {
        let url = format!("http://{}", network.get_address(index, 1));
        let connector = Connector::new(&url, None).unwrap();
        let status = runtime.block_on(connector.get_status()).unwrap();
        // Only a pruned block would lead that release on to the signed timestamps.
        assert!(status.first_height <= height.0);
        for height in [None, Some(height)] {
            let header = connector.fetch_header(height, &previous_network, &verifier);
            headers.extend(runtime.block_on(header));
        }
    }
    headers
}

/// That release serves its stored receipts after every failure but a verified contradiction.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_gateway_of_release_0_4_sees_that_its_payment_is_withdrawn() {
    let mut network = TestNetwork::start(&[]);
    network.run_script("cp genesis.json previous.json");
    network.back_up_founders();
    let height = Height(network.write_receipt("receipt.json"));
    let headers = fetch_comparable_headers(&network, height);
    let paid = *headers.iter().find(|it| it.height == height).unwrap();
    network.stop_founders(Signal::KILL);
    network.restore_data("0-3");
    network.start_new_generation();
    assert!(!network.is_receipt_valid("receipt.json"));
    wait_until("the new generation has the payment's height", || {
        network.write_receipt("later.json") >= height.0
    });
    let contradicts_payment =
        |it: &LogHeader| it.height <= height && it.timestamp_ms > paid.timestamp_ms;
    assert!(
        fetch_comparable_headers(&network, height)
            .iter()
            .any(contradicts_payment),
        "known issue: no answer contradicts the withdrawn receipt under the earlier genesis file"
    );
}
