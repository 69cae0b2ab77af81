//! A conflict says whether the reference is paid.

use super::*;
use crate::client_support::parse_json_lines;
use crate::support::assert_failure;

#[test]
fn conflict_with_a_payment_has_its_receipt_and_the_differing_fields() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "");
    let receipt = gateway.client.pay_until_acknowledged(1..=1).remove(0);
    let (status, single) = gateway.client.pay_reference("r1", 2);
    assert_eq!(status, 409);
    let batch = format_batch([1]).replace("EUR", "USD").replace('é', "e");
    let batch = gateway.client.request_json("POST /v1/batches", &batch).1;
    let output = network.run_client(&(account.format_single("r1", 1) + " --json"));
    assert_failure(&output, 1, "is already paid");
    for (conflict, expected_fields) in [
        (&single, json!(["amount"])),
        (&batch["results"][0], json!(["currency", "memo"])),
        (
            &parse_json_lines(&output.stdout)[0],
            json!(["receiver", "memo"]),
        ),
    ] {
        assert_eq!(
            [&conflict["cause"], &conflict["reference_status"]],
            ["other_contents", "paid"]
        );
        assert_eq!(conflict["differing_fields"], expected_fields);
        assert_eq!(conflict["original"]["receipt"], receipt);
        assert!(conflict["receipt"].is_null() && conflict["sequence"].is_null());
    }
    account.assert_paid(&network, [1]);
}

#[test]
fn conflict_within_a_batch_has_the_receipt_of_the_first_payment() {
    let network = TestNetwork::start(&[]);
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    let batch = format_batch([1, 2]).replace("r2", "r1");
    let results = &gateway.client.request_json("POST /v1/batches", &batch).1["results"];
    assert_eq!(get_amount(&results[0]["receipt"]), 1);
    assert_eq!(results[1]["reference_status"], "paid");
    assert_eq!(results[1]["original"]["receipt"], results[0]["receipt"]);
    assert_eq!(results[1]["differing_fields"], json!(["amount"]));
}

/// Blocks are 5 s apart, so the attempt stays unpaid while the second request is decided.
#[test]
fn conflict_with_an_attempt_is_pending() {
    let mut network = TestNetwork::reserve();
    network.read_output(&format!(
        "init --directory . --block-interval-ms 5000 --base-port {}",
        network.base_port
    ));
    network.start_validators(0..4);
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    gateway.client.pay_until_acknowledged(3..=3);
    let _attempt = gateway.client.start_request(PAYMENT, &format_payment(1));
    gateway.client.wait_for_lookup("r1", 202);
    let conflict = gateway.client.pay_reference("r1", 2).1;
    assert_eq!(conflict["reference_status"], "pending", "{conflict}");
    assert_eq!(conflict["differing_fields"], json!(["amount"]));
}

/// The network may have lost the payment while the gateway was down.
#[test]
fn conflict_claims_no_payment_that_a_repeat_would_not_get() {
    let mut network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    GatewayProcess::start(&network, &account, "")
        .client
        .pay_until_acknowledged(1..=1);
    for index in 0..4 {
        network.stop_validator(index, Signal::KILL);
    }
    let gateway = GatewayProcess::spawn(&network, &account, 0, "--timeout 2");
    assert_eq!(
        [2, 1].map(|amount| gateway.client.pay_reference("r1", amount).0),
        [504; 2]
    );
}
