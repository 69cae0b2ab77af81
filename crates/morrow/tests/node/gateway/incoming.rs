//! What a receiving bank reads from the log.

use super::*;
use crate::support::get_max_height;

#[tokio::test(flavor = "multi_thread")]
async fn other_senders_transfers_are_found_by_account_sequence_and_time() {
    let network = TestNetwork::start(&[]);
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    let client = &gateway.client;
    let own_receipt = client.pay_until_acknowledged(1..=1).remove(0);
    let receipts = network.submit_transfers(3, 0).await;
    let height = get_max_height(&receipts);
    let blocks = network.run_json(&format!("follow --directory . --to-height {height}"));

    assert_eq!(
        client.request_json("GET /v1/receipts?sequence=1", ""),
        (200, own_receipt.clone())
    );
    for receipt in &receipts {
        let expected = json!(morrow_client::ReceiptFile::new(
            &network.get_network(),
            receipt
        ));
        let sequence = &expected["sequence"];
        assert_eq!(
            client
                .request_json(&format!("GET /v1/receipts?sequence={sequence}"), "")
                .1,
            expected
        );
        let result = network.run_json(&format!("receipt --directory . --sequence {sequence}"));
        assert_eq!(result[0]["id"], expected["transfer"]["id"]);
    }
    client.assert_error("GET /v1/receipts?sequence=0", "", 400, "at least 1");
    client.assert_error("GET /v1/receipts?sequence=5", "", 202, "has not reached");

    let header = &own_receipt["header"];
    let [own_height, own_ms] =
        ["height", "timestamp_ms"].map(|name| header[name].as_u64().unwrap());
    for (time, expected) in [(0, 1), (own_ms, own_height), (own_ms + 1, own_height + 1)] {
        let (_, position) =
            client.request_json(&format!("GET /v1/heights?timestamp_ms={time}"), "");
        assert_eq!(position["height"], expected);
        let time = morrow_payments::Timestamp(time);
        let line = format!("follow --directory . --from-time {time} --to-height {height}");
        assert!(network.run_json(&line) == blocks[expected as usize - 1..]);
    }

    for field in ["sender", "receiver"] {
        let account = own_receipt["transfer"][field].as_str().unwrap();
        let mut expected = blocks.clone();
        for block in &mut expected {
            block["transfers"]
                .as_array_mut()
                .unwrap()
                .retain(|it| it["sequence"] == 1);
        }
        let query = format!(
            "from_height=1&to_height={height}&accounts={},{account}",
            "ab".repeat(32)
        );
        assert!(Vec::from_iter(client.stream_blocks(&query)) == expected);
        let line = format!("follow --directory . --to-height {height} --account {account}");
        assert!(network.run_json(&line) == expected);
    }
    client.assert_error(
        "GET /v1/block-pages?from_height=1&accounts=",
        "",
        400,
        "accounts",
    );
}

#[test]
fn follow_waits_for_a_time_that_the_log_has_not_reached() {
    let network = TestNetwork::start(&[]);
    let time_ms = morrow_client::get_unix_ms() + 2_000;
    let line = format!(
        "follow --directory . --json --from-time {}",
        morrow_payments::Timestamp(time_ms)
    );
    let mut command = crate::support::create_command(&Vec::from_iter(line.split(' ')));
    let mut child = (command
        .current_dir(&network.directory)
        .stdout(std::process::Stdio::piped())
        .spawn())
    .unwrap();
    let mut blocks =
        serde_json::Deserializer::from_reader(child.stdout.take().unwrap()).into_iter::<Value>();
    let block = blocks.next();
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(block.unwrap().unwrap()["timestamp_ms"].as_u64().unwrap() >= time_ms);
}
