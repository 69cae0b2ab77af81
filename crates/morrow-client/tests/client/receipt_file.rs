//! The JSON receipt.

use morrow_client::ReceiptFile;
use morrow_types::{Genesis, Parameters, Receipt, parse_strict_json};
use serde_json::{Value, json};

use crate::support::{START_UNIX_MS, TestLog, sign_transfers};

fn verify_json(log: &TestLog, json: Value) -> Option<Receipt> {
    parse_strict_json::<ReceiptFile>(&json.to_string())
        .ok()?
        .verify(&log.network, &log.verifier)
        .ok()
}

fn collect_leaf_pointers(value: &Value, pointer: String) -> Vec<String> {
    let children: Vec<(String, &Value)> = match value {
        Value::Object(fields) => fields
            .iter()
            .map(|(name, child)| (name.clone(), child))
            .collect(),
        Value::Array(items) => items
            .iter()
            .enumerate()
            .map(|(index, child)| (index.to_string(), child))
            .collect(),
        _ => return vec![pointer],
    };
    let descend = |(name, child)| collect_leaf_pointers(child, format!("{pointer}/{name}"));
    children.into_iter().flat_map(descend).collect()
}

#[test]
fn every_field_is_covered_by_verification() {
    let mut log = TestLog::new(4, Parameters::default());
    let block = log.append_block(START_UNIX_MS, &sign_transfers(&log.network, 0..5));
    let receipt = block.get_receipt(2).unwrap();
    let json = serde_json::to_value(ReceiptFile::new(&log.network, &receipt)).unwrap();
    assert_eq!(verify_json(&log, json.clone()), Some(receipt));
    let pointers = collect_leaf_pointers(&json, String::new());
    assert_eq!(pointers.len(), 25);
    for pointer in pointers {
        let mut altered = json.clone();
        let leaf = altered.pointer_mut(&pointer).unwrap();
        *leaf = match leaf.as_str() {
            Some(text) => format!(
                "{}{}",
                &text[..text.len() - 1],
                if text.ends_with('a') { 'b' } else { 'a' }
            )
            .into(),
            None => (leaf.as_u64().unwrap() + 1).into(),
        };
        assert_eq!(verify_json(&log, altered), None, "{pointer}");
    }
}

#[test]
fn other_spellings_of_the_same_values_are_refused() {
    let mut log = TestLog::new(4, Parameters::default());
    let block = log.append_block(START_UNIX_MS, &sign_transfers(&log.network, 0..1));
    let receipt = json!(ReceiptFile::new(
        &log.network,
        &block.get_receipt(0).unwrap()
    ));
    let fields = [
        "id",
        "sender",
        "receiver",
        "amount",
        "currency",
        "memo",
        "signature",
    ];
    for (pointer, value) in [
        (
            "/transfer",
            json!(fields.map(|name| &receipt["transfer"][name])),
        ),
        ("/transfer/currency", json!("eur")),
    ] {
        let mut altered = receipt.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        assert_eq!(verify_json(&log, altered), None, "{pointer}");
    }
    let mut genesis = json!(log.genesis);
    genesis["key_origin"] = json!({ "dealer": null });
    let error = Genesis::parse(&genesis.to_string()).unwrap_err();
    assert!(error.to_string().contains("$.key_origin"), "{error}");
}
