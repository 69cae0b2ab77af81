//! The answers of a gateway that does not fail.

use super::*;

#[test]
fn payment_is_repeatable_and_its_receipt_verifies() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "");
    let client = &gateway.client;
    client.assert_error(LOOKUP, &format_lookup("inv/é"), 404, "not_found");
    let (status, receipt) = client.pay_reference("inv/é", 1);
    assert_eq!(
        (status, &receipt["transfer"]["memo"]),
        (200, &json!("c3a9"))
    );
    assert_eq!(client.look_up("inv/é"), (200, receipt.clone()));
    assert_eq!(client.pay_reference("inv/é", 1), (200, receipt.clone()));
    network.write_file("receipt.json", receipt.to_string());
    network.run_json("verify receipt.json --genesis genesis.json");

    client.assert_error(
        PAYMENT,
        &create_payment("inv/é", 9).to_string(),
        409,
        "other contents",
    );
    client.assert_error(LOOKUP, &format_lookup("INV/é"), 404, "not_found");
    client.assert_error(
        PAYMENT,
        &create_payment("null", 9).to_string(),
        400,
        "reference is invalid",
    );
    client.assert_error(LOOKUP, "{}", 400, "missing field `reference`");
    client.assert_error("GET /v1/other", "", 404, "unknown_path");
    client.wait_for_metric(r#"payments_total{result="repeated"} 1"#);
    client.wait_for_metric(r#"responses_total{status="409"} 1"#);

    // The command line shares the state file.
    network.run_json(&account.format_single("r2", 2));
    let shared = client.look_up("r2").1;
    assert_paid_once(&network, &account, 2, &[receipt, shared]);
}

#[test]
fn batch_reports_each_payment_and_a_malformed_one_pays_nothing() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "--no-stored-receipts");
    let (client, line) = (&gateway.client, "POST /v1/batches");
    let malformed = format_batch([8, 9]).replace("r9", " ");
    client.assert_error(line, &malformed, 400, "index 1: reference is invalid");
    let first = client.pay_until_acknowledged(1..=1).remove(0);
    let (status, response) =
        client.request_json(line, &format_batch([1, 2, 2, 9, 3]).replace("r9", "r2"));
    let results = &response["results"];
    assert_eq!((status, &response["paid_count"]), (200, &json!(4)));
    assert_eq!((&results[0]["receipt"], &results[1]), (&first, &results[2]));
    assert_eq!(
        [&results[3]["reference"], &results[3]["error"]],
        ["r2", "conflict"]
    );

    assert_eq!(client.pay_reference("1.10", 4).0, 200);
    assert_paid_once(&network, &account, 4, &client.pay_until_acknowledged(1..=3));
    assert_eq!(client.pay_reference("1.1", 4).0, 200);
}

#[test]
fn stream_runs_into_live_blocks_and_reports_its_end() {
    let network = TestNetwork::start(&[]);
    let mut gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    let client = gateway.client.clone();
    let mut live = client.stream_blocks("from_height=2");
    let receipt = client.pay_until_acknowledged(1..=2000).remove(1999);
    let height = receipt["header"]["height"].as_u64().unwrap();
    let expected = network.run_json(&format!(
        "follow --directory . --from-height 2 --to-height {height}"
    ));
    assert!(live.by_ref().take(expected.len()).eq(expected.clone()));
    assert!(
        client
            .stream_blocks(&format!("from_height=2&to_height={height}"))
            .eq(expected)
    );
    for query in [
        "",
        "from_height=0",
        "from_height=2&to_height=1",
        "from_height=1&to=2",
    ] {
        for path in ["blocks", "block-pages"] {
            client.assert_error(&format!("GET /v1/{path}?{query}"), "", 400, "from_height");
        }
    }

    client.wait_for_metric("block_streams 1");
    let waiting: Vec<_> = (0..15)
        .map(|_| client.stream_blocks("from_height=18446744073709551615"))
        .collect();
    client.wait_for_metric("block_streams 16");
    client.assert_error(
        "GET /v1/block-pages?from_height=1",
        "",
        429,
        "16 block streams",
    );
    let request = (client.format_request("GET /v1/blocks?from_height=1", ""))
        .replace("HTTP/1.0", "HTTP/1.1\r\nConnection: close");
    let mut status_line = String::new();
    let mut reader = BufReader::new(client.send_bytes(&request).unwrap());
    reader.read_line(&mut status_line).unwrap();
    assert!(status_line.starts_with("HTTP/1.1 429"), "{status_line}");
    drop(waiting);
    client.wait_for_metric("block_streams 1");
    send_signal(gateway.child.id(), Signal::TERM);
    assert_eq!(live.last().unwrap()["message"], "the gateway is stopping");
    assert!(gateway.wait_for_exit().success());
}

#[test]
fn overload_is_refused_and_pays_nothing() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "--max-pending 3");
    let client = &gateway.client;
    client.assert_error("POST /v1/batches", &format_batch(5..=8), 413, "limit of 3");
    let oversized = client
        .format_request("POST /v1/batches", "")
        .replace("Length: 0", "Length: 16777217");
    assert_eq!(
        read_response(client.send_bytes(&oversized).unwrap())
            .unwrap()
            .0,
        413
    );

    (2..4).for_each(|index| network.signal_validator(index, Signal::STOP));
    let pending = client.start_request("POST /v1/batches", &format_batch(1..=3));
    client.wait_for_metric("pending_payments 3");
    client.assert_error(PAYMENT, &format_payment(9), 429, "3 payments");
    (2..4).for_each(|index| network.signal_validator(index, Signal::CONT));
    assert_eq!(read_response(pending).unwrap().0, 200);
    client.wait_for_metric("pending_payments 0");
    assert_paid_once(&network, &account, 4, &client.pay_until_acknowledged(4..=4));
}

#[test]
fn reference_travels_only_in_the_body() {
    let network = TestNetwork::start(&[]);
    let account = Account::generate(&network, "bank");
    let gateway = GatewayProcess::start(&network, &account, "");
    let client = &gateway.client;
    for method in ["GET", "PUT", "POST", "DELETE"] {
        for suffix in ["r9", "r9?1", "r9#1", "inv/9", "/r9", "%FF", ""] {
            let line = format!("{method} /v1/payments/{suffix}");
            client.assert_error(&line, &format_payment(9), 410, "gone");
        }
    }
    client.assert_error(
        "PUT /v1/payments",
        &format_payment(9),
        405,
        "method_not_allowed",
    );
    client.assert_error(
        "POST /v1/payments?dry_run=1",
        &format_payment(9),
        400,
        "query",
    );
    client.assert_error(
        "POST /v1/batches?dry_run=1",
        &format_batch([9]),
        400,
        "query",
    );
    let references = [
        "RENT#1",
        "RENT#2",
        "LOAN-5%30",
        "LOAN-50",
        "A/../FEE",
        "B/../FEE",
        "/FEE",
        "FEE",
    ];
    let receipts =
        (references.iter().zip(1..)).map(|(it, amount)| client.pay_reference(it, amount).1);
    assert_paid_once(&network, &account, 8, &Vec::from_iter(receipts));
}

#[test]
fn http_1_0_gets_blocks_only_in_pages_with_a_length() {
    let network = TestNetwork::start(&[]);
    let gateway = GatewayProcess::start(&network, &Account::generate(&network, "bank"), "");
    let client = &gateway.client;
    client.assert_error(
        "GET /v1/blocks?from_height=1",
        "",
        400,
        "proxy_http_version",
    );
    // These memos fill more than one page.
    let batch = format_batch(1..=600).replace('é', &"m".repeat(4000));
    assert_eq!(
        client.request_json("POST /v1/batches", &batch).1["paid_count"],
        600
    );
    let height = client.pay_until_acknowledged(601..=601)[0]["header"]["height"]
        .as_u64()
        .unwrap();
    let (mut blocks, mut next_height, mut page_count) = (Vec::new(), 1, 0);
    while next_height <= height {
        let line = format!("GET /v1/block-pages?from_height={next_height}&to_height={height}");
        let response = std::io::read_to_string(client.start_request(&line, "")).unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        assert!(
            head.contains(&format!("content-length: {}", body.len())),
            "{head}"
        );
        let page: Value = body.parse().unwrap();
        blocks.extend_from_slice(page["blocks"].as_array().unwrap());
        (next_height, page_count) = (page["next_height"].as_u64().unwrap(), page_count + 1);
    }
    assert!(page_count > 1);
    assert!(blocks == network.run_json(&format!("follow --directory . --to-height {height}")));
}
