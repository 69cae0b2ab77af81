//! The committed vectors of group keys and generations, which the Python client's tests generate.

use std::sync::Arc;

use morrow_client::{ReceiptFile, ReceiptFileError, TrustState};
use morrow_types::{Genesis, LogVerifier, ProofError, SignedGeneration};
use serde_json::{Value, from_value, json};

/// Checks that `evaluate` returns the field `expected` of each case of `group`.
fn check_cases(
    group: &str,
    expected: &str,
    evaluate: impl Fn(&Value, Genesis, LogVerifier) -> Value,
) {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../test-vectors/trust.json");
    let vectors: Value = std::fs::read_to_string(path).unwrap().parse().unwrap();
    let cases = vectors[group].as_array().unwrap();
    assert!(!cases.is_empty());
    for case in cases {
        let mut genesis: Genesis = from_value(vectors["genesis"].clone()).unwrap();
        genesis.trust = from_value(case["trust"].clone()).unwrap();
        let verifier = LogVerifier::new(genesis.to_trust_table().unwrap()).unwrap();
        assert_eq!(
            evaluate(case, genesis, verifier),
            case[expected],
            "{}",
            case["name"]
        );
    }
}

fn decode_bytes<T: borsh::BorshDeserialize>(case: &Value) -> T {
    borsh::from_slice(&hex::decode(case["bytes"].as_str().unwrap()).unwrap()).unwrap()
}

#[test]
fn receipts_have_the_stated_verdicts() {
    check_cases("receipt_cases", "verdict", |case, genesis, verifier| {
        let file: ReceiptFile = from_value(case["receipt"].clone()).unwrap();
        json!(match file.verify(&genesis.to_network(), &verifier) {
            Ok(_) => "valid",
            Err(ReceiptFileError::Proof(ProofError::UnknownKey { .. })) => "unknown-key",
            Err(_) => "invalid",
        })
    });
}

#[test]
fn handovers_add_the_stated_rows() {
    check_cases("handover_cases", "next_trust", |case, _, verifier| {
        let result = verifier.add_handover(&decode_bytes(case));
        result.map_or(Value::Null, |_| {
            json!(verifier.get_table().get_later_rows())
        })
    });
}

#[test]
fn only_the_stated_documents_end_a_generation() {
    check_cases(
        "generation_cases",
        "next_generation",
        |case, genesis, verifier| {
            let mut state = TrustState::new(genesis.to_network(), Arc::new(verifier));
            state.add_genesis(&genesis).unwrap();
            let signed: SignedGeneration = decode_bytes(case);
            json!(
                state
                    .check_generation(&signed)
                    .is_err()
                    .then(|| signed.generation.compute_id())
            )
        },
    );
}
