//! A payment is made by its deadline, or is rejected for good.

use morrow_client::get_unix_ms;
use morrow_payments::Timestamp;

use super::*;
use crate::payments::wait_for_time;
use crate::support::assert_failure;

fn create_expiring_payment(amount: u64, expires_at_ms: u64) -> Value {
    let mut payment = create_payment(&format!("r{amount}"), amount);
    payment["expires_at_ms"] = expires_at_ms.into();
    payment["end_to_end_id"] = "E2E-1".into();
    payment
}

#[test]
fn repeat_gets_its_receipt_with_any_deadline() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let backup = account.read_state();
    let mut gateway = GatewayProcess::start(&network, &account, "");
    let expires_at_ms = get_unix_ms() + 600_000;
    let mut payment = create_expiring_payment(1, expires_at_ms);
    let expected = gateway.client.request_json(PAYMENT, &payment.to_string());
    assert_eq!(expected.0, 200);
    for deadline in [json!(1), Value::Null, json!(expires_at_ms + 1)] {
        payment["expires_at_ms"] = deadline;
        assert_eq!(
            gateway.client.request_json(PAYMENT, &payment.to_string()),
            expected
        );
        gateway.stop(Signal::KILL);
        account.restore_state(&backup);
        gateway = GatewayProcess::start(&network, &account, "");
    }
    payment["end_to_end_id"] = "E2E-2".into();
    (gateway.client).assert_error(PAYMENT, &payment.to_string(), 409, "memo");
    let transfers = network.read_ordered_transfers();
    let fields = Vec::from_iter(
        transfers
            .iter()
            .map(|it| json!([it["expires_at_ms"], it["end_to_end_id"]])),
    );
    assert_eq!(fields, [json!([expires_at_ms, "E2E-1"])]);
}

#[test]
fn payment_that_an_outage_delays_past_its_deadline_is_rejected() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "");
    let client = &gateway.client;
    let pay = |amount, deadline_ms| {
        client
            .request_json(
                PAYMENT,
                &create_expiring_payment(amount, deadline_ms).to_string(),
            )
            .0
    };
    assert_eq!(pay(1, get_unix_ms() + 600_000), 200);
    (2..4).for_each(|index| network.signal_validator(index, Signal::STOP));
    // A block that was proposed before the outage could still order the payment in time.
    wait_for_time(get_unix_ms() + 1000);
    let deadline_ms = get_unix_ms() + 1000;
    let batch =
        json!({ "payments": [create_expiring_payment(2, deadline_ms), create_payment("r3", 3)] });
    let request = client.start_request("POST /v1/batches", &batch.to_string());
    wait_for_time(deadline_ms + 1000);
    (2..4).for_each(|index| network.signal_validator(index, Signal::CONT));
    let response: Value = read_response(request).unwrap().1.parse().unwrap();
    assert_eq!(
        response["results"][0]["error"], "deadline_passed",
        "{response}"
    );
    assert_eq!(pay(2, deadline_ms), 422);
    let command =
        account.format_single("r4", 4) + &format!(" --expires-at {}", Timestamp(deadline_ms));
    assert_failure(
        &network.run_client(&command),
        1,
        "was not paid by its deadline",
    );
    account.assert_paid(&network, [1, 3]);
    assert_eq!(pay(2, deadline_ms + 600_000), 200);
    account.assert_paid(&network, 1..=3);
}
