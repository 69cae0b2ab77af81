//! The committed test vectors, which the Python client's tests also check.

use std::sync::Arc;

use morrow_client::{ChainVerifier, ReceiptFile};
use morrow_crypto::SigningKey;
use morrow_types::{
    BlockChunk, CertifiedHeader, Genesis, Height, LogVerifier, Network, Transfer, TransferFields,
    TransferList, encode, hash_leaf,
};
use serde_json::{Value, from_value};

struct Vectors {
    document: Value,
    network: Network,
    verifier: Arc<LogVerifier>,
}

impl Vectors {
    fn load() -> Self {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../test-vectors/v1.json");
        let text = std::fs::read_to_string(path).unwrap();
        let document: Value = serde_json::from_str(&text).unwrap();
        let (genesis, verifier) = Genesis::parse(&document["genesis"].to_string()).unwrap();
        Self {
            document,
            network: genesis.to_network(),
            verifier: Arc::new(verifier),
        }
    }

    fn get_cases(&self, group: &str) -> &[Value] {
        let cases = self.document[group].as_array().unwrap();
        assert!(!cases.is_empty());
        cases
    }
}

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

#[test]
fn example_has_the_documented_bytes() {
    let vectors = Vectors::load();
    let (network, example) = (&vectors.network, &vectors.document["example"]);
    let file: ReceiptFile = from_value(example["receipt"].clone()).unwrap();
    let receipt = file.verify(network, &vectors.verifier).unwrap();
    let (ordered, header) = (receipt.transfer.to_ref(), receipt.certified.header);
    let fields = TransferFields {
        id: ordered.get_id(),
        sender: ordered.get_sender(),
        receiver: ordered.get_receiver(),
        amount: ordered.get_amount(),
        currency: ordered.get_currency(),
        memo: ordered.get_memo().to_vec(),
    };
    let key = SigningKey::from_seed(decode_hex(&example["secret_key"]).try_into().unwrap());
    let mut signed_bytes = Vec::new();
    let transfer = fields.sign_with(network, |message| {
        signed_bytes = message.to_vec();
        key.sign(message)
    });
    let statement = header.to_subject().to_certificate_statement(network);
    for (name, bytes) in [
        ("network_id", &network.id.0[..]),
        ("transfer_signed_bytes", &signed_bytes),
        ("transfer_bytes", &transfer.unwrap().to_bytes()),
        ("leaf_hash", &hash_leaf(ordered.as_bytes()).0),
        ("header_bytes", &encode(&header)),
        ("header_digest", &header.compute_digest().0),
        ("certificate_signed_bytes", &statement.vote),
    ] {
        assert_eq!(example[name], hex::encode(bytes), "{name}");
    }
}

#[test]
fn genesis_cases_have_the_expected_network_id() {
    for case in Vectors::load().get_cases("genesis_cases") {
        let result = Genesis::parse(&case["genesis"].to_string());
        let network_id = result.map(|(genesis, _)| genesis.to_network().id.to_string());
        assert_eq!(
            network_id.ok().as_deref(),
            case["network_id"].as_str(),
            "{}",
            case["name"]
        );
    }
}

#[test]
fn transfer_cases_have_the_expected_verdict() {
    let vectors = Vectors::load();
    for case in vectors.get_cases("transfer_cases") {
        let verdict = match Transfer::decode(decode_hex(&case["bytes"]).into()) {
            Ok(transfer) if transfer.to_ref().verify(&vectors.network).is_ok() => "valid",
            Ok(_) => "invalid-signature",
            Err(_) => "malformed",
        };
        assert_eq!(case["verdict"], verdict, "{}", case["name"]);
    }
}

#[test]
fn receipt_cases_have_the_expected_verdict() {
    let vectors = Vectors::load();
    for case in vectors.get_cases("receipt_cases") {
        let is_valid = from_value::<ReceiptFile>(case["receipt"].clone())
            .is_ok_and(|file| file.verify(&vectors.network, &vectors.verifier).is_ok());
        assert_eq!(case["is_valid"], is_valid, "{}", case["name"]);
    }
}

fn decode_chunk(chunk: &Value) -> Option<BlockChunk> {
    Some(BlockChunk {
        certified: CertifiedHeader {
            header: from_value(chunk["header"].clone()).unwrap(),
            certificate: from_value(chunk["certificate"].clone()).unwrap(),
        },
        lane_indexes: Vec::new(),
        first_position: from_value(chunk["first_position"].clone()).unwrap(),
        transfers: TransferList::decode(decode_hex(&chunk["transfers"]).into()).ok()?,
    })
}

#[test]
fn stream_cases_yield_the_expected_blocks() {
    let vectors = Vectors::load();
    for case in vectors.get_cases("stream_cases") {
        let from_height = Height(case["from_height"].as_u64().unwrap());
        let mut chain = ChainVerifier::new(vectors.network, vectors.verifier.clone(), from_height);
        let is_refused = (case["chunks"].as_array().unwrap().iter()).any(|chunk| {
            decode_chunk(chunk).is_none_or(|chunk| chain.handle_chunk(chunk).is_err())
        });
        let block_count = chain.get_next_height().0 - from_height.0;
        assert_eq!(case["block_count"], block_count, "{}", case["name"]);
        assert_eq!(case["is_refused"], is_refused, "{}", case["name"]);
    }
}
