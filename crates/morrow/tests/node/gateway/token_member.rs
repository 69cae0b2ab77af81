//! A gateway that one member operates for the hub of another.

use morrow_types::View;

use super::*;

#[test]
fn hub_of_a_removed_member_reads_no_later_block() {
    let mut network = TestNetwork::start(&[]);
    let accounts = ["remaining", "removed"].map(|name| Account::generate(&network, name));
    let remaining = GatewayProcess::spawn(&network, &accounts[0], 1, "--token-member 2");
    remaining.client.wait_for_status("GET /readyz", 200);
    let mut removed = GatewayProcess::start(&network, &accounts[1], "--token-member 3");
    let [mut remaining_blocks, removed_blocks] =
        [&remaining, &removed].map(|gateway| gateway.client.stream_blocks("from_height=1"));
    let is_later = |line: &Value| line["view"].as_u64() > Some(View::from_epoch(1).0);
    let reader = std::thread::spawn(move || {
        removed_blocks
            .inspect(|line| assert!(!is_later(line)))
            .last()
    });
    let remaining_reader = std::thread::spawn(move || remaining_blocks.find(is_later));

    network.read_output("reconfigure rehearse --directory . --add 1 --remove 3 --no-submit");
    network.spawn(4, network.create_validator_command(4));
    let mut future_blocks = removed.client.stream_blocks("from_height=1000000000");
    let request = (removed.client).format_request(PAYMENT, &format_payment(1));
    let mut unfinished = removed
        .client
        .send_bytes(request.trim_end_matches('}'))
        .unwrap();
    network.read_output("reconfigure submit --directory . --channel changes/1-1 --wait 90");
    wait_until("both streams reach epoch 1", || {
        reader.is_finished() && remaining_reader.is_finished()
    });
    assert_eq!(reader.join().unwrap().unwrap()["error"], "unauthorized");
    assert!(remaining_reader.join().unwrap().is_some());
    assert_eq!(future_blocks.next().unwrap()["error"], "unauthorized");
    // After a slow change of members, the request has timed out.
    let _ = unfinished.write_all(b"}");
    let response = read_response(unfinished);
    assert!(
        matches!(response, None | Some((401 | 408 | 503, _))),
        "{response:?}"
    );
    remaining.client.pay_until_acknowledged(1..=1);

    removed.stop(Signal::TERM);
    let removed = GatewayProcess::start(&network, &accounts[1], "--token-member 3");
    for line in [
        "GET /v1/blocks?from_height=1",
        "GET /metrics",
        LOOKUP,
        PAYMENT,
    ] {
        (removed.client).assert_error(line, &format_payment(1), 401, "member 3, which has left");
    }
}
