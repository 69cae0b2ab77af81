//! A mistyped receiver, currency or amount is not paid.

use morrow_types::Address;

use super::*;
use crate::support::assert_failure;

fn create_payment_with(reference: &str, fields: Value) -> String {
    let mut payment = create_payment(reference, 1);
    (payment.as_object_mut().unwrap()).extend(fields.as_object().unwrap().clone());
    payment.to_string()
}

#[test]
fn mistyped_address_or_currency_is_refused_by_every_interface() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "");
    let address = network.read_output("keygen --output receiver.key");
    let address = address.trim();
    let mistyped = format!(
        "{}{}",
        &address[..64],
        if address.ends_with('q') { 'p' } else { 'q' }
    );
    let format_requests = |receiver: &str, currency: &str| {
        let flags = format!("--reference a --receiver {receiver} --amount 2 --currency {currency}");
        let rows =
            format!("reference,receiver,amount,currency\nb,KEY,3,EUR\nc,{receiver},4,{currency}\n");
        let commands = [
            account.format_command("submit", &flags),
            account.write_csv(&network, &rows),
        ];
        (
            create_payment_with("d", json!({ "receiver": receiver, "currency": currency })),
            commands,
        )
    };
    for (receiver, currency, expected) in [
        (&*mistyped, "EUR", "wrong checksum"),
        (address, "EUE", "ISO 4217"),
    ] {
        let (body, commands) = format_requests(receiver, currency);
        gateway.client.assert_error(PAYMENT, &body, 400, expected);
        for output in commands.map(|command| network.run_client(&command)) {
            let error = String::from_utf8_lossy(&output.stderr);
            assert!(
                !output.status.success() && error.contains(expected),
                "{error}"
            );
        }
    }
    account.assert_paid(&network, []);
    let (body, commands) = format_requests(address, "eur");
    let transfer = &gateway.client.request_json(PAYMENT, &body).1["transfer"];
    let repeat = gateway
        .client
        .request_json(PAYMENT, &format_requests(address, "EUR").0);
    assert_eq!(&repeat.1["transfer"], transfer);
    let key_file: Value = serde_json::from_slice(&network.read_file("receiver.key")).unwrap();
    assert_eq!(transfer["receiver"], key_file["public_key"]);
    let lookup = format!(
        "receipt --directory . --sender {} --id {}",
        Address(account.key),
        transfer["id"].as_str().unwrap()
    );
    for command in commands.iter().chain([&lookup]) {
        network.run_json(command);
    }
    account.assert_paid(&network, 1..=4);
}

#[test]
fn decimal_amount_follows_the_exponent_of_its_currency() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "");
    for (text, expected) in [
        (
            "reference;receiver;decimal_amount;currency\na;KEY;1.250;EUR\n",
            "may mark thousands",
        ),
        (
            "reference,receiver,currency,decimal_amount,memo\na,KEY,EUR,12,50\n",
            "one amount with a comma",
        ),
        (
            "reference,receiver,amount,decimal_amount,currency\na,KEY,1,,EUR\n",
            "exactly one of the columns",
        ),
        (
            "reference,receiver,currency\na,KEY,EUR\n",
            "amount|decimal_amount is missing",
        ),
        (
            "reference;receiver;decimal_amount;currency\na;KEY;1.250;KWD\n",
            "may mark thousands",
        ),
    ] {
        assert_failure(
            &network.run_client(&account.write_csv(&network, text)),
            1,
            expected,
        );
    }
    let rows = "reference;receiver;Decimal Amount;currency\na;KEY;850;EUR\nb;KEY;850;JPY\nc;KEY;12,5;EUR\n";
    network.run_json(
        &(account.write_csv(&network, rows)
            + " --expected-total EUR=862.50 --expected-total JPY=850"),
    );
    network.run_json(
        &account
            .format_single("d", 7)
            .replace("--amount", "--decimal-amount"),
    );
    for (fields, expected) in [
        (json!({ "decimal_amount": "1.005", "currency": "KWD" }), 400),
        (
            json!({ "amount": null, "decimal_amount": 1.005, "currency": "KWD" }),
            400,
        ),
        (
            json!({ "amount": null, "decimal_amount": "1.005", "currency": "KWD" }),
            200,
        ),
    ] {
        assert_eq!(
            gateway
                .client
                .request_json(PAYMENT, &create_payment_with("e", fields))
                .0,
            expected
        );
    }
    account.assert_paid(&network, [700, 850, 1005, 1250, 85_000]);
}

#[test]
fn lists_limit_new_payments_and_never_withhold_a_receipt() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let write_list = |receiver: &str| {
        network.write_file("list.csv", format!("name,receiver\nBank,{receiver}\n"))
    };
    write_list(&"ab".repeat(32));
    let flags = " --allowed-receivers list.csv --max-amount EUR=0.05 --max-amount QQQ=2";
    let gateway = GatewayProcess::start(&network, &account, flags);
    let client = &gateway.client;
    for (fields, expected) in [
        (json!({ "amount": 6 }), "above the maximum of 0.05 EUR"),
        (json!({ "currency": "USD" }), "no maximum amount"),
        (json!({ "receiver": account.key }), "allowed receivers"),
    ] {
        client.assert_error(PAYMENT, &create_payment_with("r5", fields), 400, expected);
    }
    let id = morrow_types::TransferId::new(morrow_client::get_unix_ms(), &[1; 10]);
    let single = account.format_single("r2", 2);
    for command in [
        single.replace("--reference r2", &format!("--id {id}")),
        single,
        account.write_rows(&network, [2]),
    ] {
        assert_failure(
            &network.run_client(&(command + flags)),
            1,
            "allowed receivers",
        );
    }
    let private_currency = create_payment_with("r1", json!({ "currency": "QQQ" }));
    assert_eq!(client.request_json(PAYMENT, &private_currency).0, 200);
    let receipt = client.pay_until_acknowledged(5..=5).remove(0);

    write_list(&Address(account.key).to_string());
    gateway.reload_config();
    assert_eq!(client.pay_reference("r5", 5), (200, receipt));
    client.assert_error(PAYMENT, &format_payment(4), 400, "allowed receivers");
    network.run_json(&(account.write_rows(&network, [2]) + flags));
    account.assert_paid(&network, [1, 2, 5]);
}

#[test]
fn amount_above_2_to_the_53_is_a_string_in_every_output() {
    const AMOUNT: u64 = (1 << 53) + 1;
    let network = TestNetwork::start(&[]);
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    let expected = json!(AMOUNT.to_string());
    let (_, receipt) = gateway.client.pay_reference("a", AMOUNT);
    let repeat = create_payment_with("a", json!({ "amount": expected }));
    assert_eq!(gateway.client.request_json(PAYMENT, &repeat).1, receipt);
    assert_eq!(receipt["transfer"]["amount"], expected);
    network.write_file("receipt.json", receipt.to_string());
    assert_eq!(
        network.run_json("verify receipt.json --genesis genesis.json")[0]["amount"],
        expected
    );
    gateway
        .client
        .pay_until_acknowledged(AMOUNT - 1..=AMOUNT - 1);
    let transfers = network.read_ordered_transfers();
    assert_eq!(
        [&transfers[0]["amount"], &transfers[1]["amount"]],
        [&expected, &json!(AMOUNT - 1)]
    );

    // Release 0.4.0 wrote this receipt, with the amount as a number.
    let fixtures = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../morrow-payments/tests/fixtures/version-5"
    );
    let command = format!("verify {fixtures}/large-amount.json --genesis {fixtures}/genesis.json");
    assert_eq!(network.run_json(&command)[0]["amount"], expected);
}

#[test]
fn zero_amount_needs_a_flag_and_leaves_its_reference_unused() {
    const FLAG: &str = " --allow-zero-amount";
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "");
    gateway
        .client
        .assert_error(PAYMENT, &format_payment(0), 400, FLAG);
    let id = morrow_types::TransferId::new(morrow_client::get_unix_ms(), &[1; 10]);
    let single = account.format_single("r0", 0);
    for command in [
        single.replace("--reference r0", &format!("--id {id}")),
        single,
        account.write_rows(&network, [1, 0]),
    ] {
        assert_failure(&network.run_client(&command), 1, FLAG);
    }
    assert_eq!(gateway.client.pay_reference("r0", 2).0, 200);
    network.run_json(&(account.format_single("a", 0) + FLAG));
    drop(gateway);
    let paid = GatewayProcess::start(&network, &account, FLAG)
        .client
        .pay_reference("b", 0);
    let gateway = GatewayProcess::start(&network, &account, "");
    assert_eq!(gateway.client.pay_reference("b", 0), (200, paid.1));
    account.assert_paid(&network, [0, 0, 2]);
}

#[test]
fn missing_value_or_rounded_number_names_no_account() {
    let network = TestNetwork::start(&[]);
    let master = Account::generate_with_flags(&network, "bank", "--accounts");
    for (name, expected) in [("null", "missing value"), ("2.1E+26", "has rounded")] {
        let text = format!("account,reference,receiver,amount,currency\n{name},r1,KEY,1,EUR\n");
        assert_failure(
            &network.run_client(&master.write_csv(&network, &text)),
            1,
            expected,
        );
    }
    let gateway = GatewayProcess::start(&network, &master, "");
    let payment = create_payment_with("r1", json!({ "account": "undefined" }));
    gateway
        .client
        .assert_error(PAYMENT, &payment, 400, "missing value");
}
