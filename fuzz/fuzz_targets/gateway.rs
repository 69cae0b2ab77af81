//! The gateway's parsers never panic, and an accepted payment is the one that its JSON states.

#![no_main]

use morrow_fuzz::apply_edits;
use morrow_gateway::{
    MAX_BATCH_COUNT, Token, parse_batch, parse_block_query, parse_lookup, parse_order,
};
use morrow_payments::{Order, Reference, parse_decimal_amount};
use morrow_types::{Address, MAX_MEMO_BYTES, Memo};
use serde_json::{Value, json};

fn parse_value(bytes: &[u8]) -> Value {
    serde_json::from_slice(bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)).unwrap()
}

fn check_order(order: &Order, value: &Value) {
    let get_text = |name: &str| value[name].as_str().unwrap_or_default();
    let payment = &order.payment;
    let amount = (value["amount"].as_u64())
        .or_else(|| get_text("amount").parse().ok())
        .or_else(|| parse_decimal_amount(get_text("decimal_amount"), payment.currency).ok());
    assert_eq!(amount, Some(payment.amount));
    assert_eq!(get_text("receiver").parse(), Ok(Address(payment.receiver)));
    assert!(get_text("currency").eq_ignore_ascii_case(&payment.currency.to_string()));
    assert_eq!(
        get_text("memo").as_bytes(),
        Memo::decode(&payment.memo).body
    );
    assert!(payment.memo.len() <= MAX_MEMO_BYTES);
    assert_eq!(value["allow_repeat"] == true, order.is_repeat_allowed);
    assert_eq!(get_text("reference"), order.reference.as_str());
}

fn check_input(bytes: &[u8]) {
    if let Ok((reference, _)) = parse_lookup(bytes) {
        assert_eq!(parse_value(bytes)["reference"], reference.as_str());
    }
    if let Ok(order) = parse_order(bytes) {
        check_order(&order, &parse_value(bytes));
    }
    if let Ok(orders) = parse_batch(bytes) {
        let value = parse_value(bytes);
        let payments = value["payments"].as_array().unwrap();
        assert!(orders.len() == payments.len() && orders.len() <= MAX_BATCH_COUNT);
        (orders.iter().zip(payments)).for_each(|(order, value)| check_order(order, value));
    }
    let text = String::from_utf8_lossy(bytes);
    if let Ok(reference) = text.parse::<Reference>() {
        assert!(!reference.normalize().is_empty());
        assert_eq!(reference.as_str().parse(), Ok(reference));
    }
    if let Ok((range, _)) = parse_block_query(&text) {
        assert!(
            range.from_height.0 >= 1
                && range.to_height.is_none_or(|last| last >= range.from_height)
        );
    }
    if let Ok(token) = Token::parse(bytes) {
        assert!(!token.matches_header(b"Bearer "));
    }
    if Token::parse(b"secret").unwrap().matches_header(bytes) {
        assert!(text.split_ascii_whitespace().skip(1).eq(["secret"]));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let payment = json!({
        "reference": "r1",
        "receiver": "ab".repeat(32),
        "amount": u64::MAX,
        "currency": "EUR",
        "memo": "é\u{1}",
        "allow_repeat": true,
    });
    check_input(bytes);
    for valid in [
        &payment.to_string(),
        &json!({ "payments": [payment, payment] }).to_string(),
        "from_height=10&to_height=20",
        "Bearer secret",
    ] {
        check_input(&apply_edits(valid.as_bytes(), bytes));
    }
});
