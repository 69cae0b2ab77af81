//! With a reference window, a request that may have been forgotten is neither paid nor called unpaid.

use morrow_client::get_unix_ms;
use morrow_payments::Timestamp;

use super::*;
use crate::support::assert_failure;

const HOUR_MS: u64 = 3_600_000;

#[test]
fn window_requires_a_recent_creation_time_from_every_process() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "--reference-window 1h");
    let (client, now_ms) = (&gateway.client, get_unix_ms());
    client.assert_error(PAYMENT, &format_payment(1), 400, "created_at is required");
    client.assert_error(LOOKUP, &format_lookup("r1"), 400, "created_at is required");
    for (created_ms, expected) in [
        (now_ms - 2 * HOUR_MS, [409, 409]),
        (now_ms + HOUR_MS, [404, 504]),
        (now_ms, [404, 200]),
        (now_ms, [200, 200]),
    ] {
        let requests = [
            (LOOKUP, json!({ "reference": "r1" })),
            (PAYMENT, create_payment("r1", 1)),
        ];
        let statuses = requests.map(|(line, mut body)| {
            body["created_at"] = Timestamp(created_ms).to_string().into();
            client.request_json(line, &body.to_string()).0
        });
        assert_eq!(statuses, expected);
    }
    for line in [
        account.format_single("r2", 2),
        account.write_rows(&network, [2]),
    ] {
        assert_failure(&network.run_client(&line), 1, "before the reference window");
    }
    let created = format!(" --created {}", Timestamp(now_ms));
    network.run_json(&(account.format_single("r3", 3) + &created));
    account.assert_paid(&network, [1, 3]);
}

#[test]
fn gateway_that_fails_to_start_sets_no_window() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "");
    let flags = "--reference-window 24h --allowed-receivers missing.csv";
    let log = GatewayProcess::try_spawn(&network, &account, 1, flags)
        .err()
        .unwrap();
    assert!(log.contains("missing.csv"), "{log}");
    assert_eq!(gateway.client.pay_reference("r1", 1).0, 200);
}
