//! Parsing a genesis or a receipt file never panics, and no edit of a receipt proves another one.

#![no_main]

use std::sync::LazyLock;

use morrow_client::ReceiptFile;
use morrow_fuzz::{FIXTURE, apply_edits, create_chain};
use morrow_types::{Genesis, LogVerifier, Receipt};

static RECEIPT: LazyLock<(Receipt, Vec<u8>)> = LazyLock::new(|| {
    let receipt = create_chain().0.get_block(3).get_receipt(9).unwrap();
    let text = serde_json::to_vec(&ReceiptFile::new(&FIXTURE.network, &receipt));
    (receipt, text.unwrap())
});

static GENESIS: LazyLock<Vec<u8>> = LazyLock::new(|| serde_json::to_vec(&FIXTURE.genesis).unwrap());

static VERIFIER: LazyLock<LogVerifier> =
    LazyLock::new(|| LogVerifier::new(FIXTURE.genesis.to_trust_table().unwrap()).unwrap());

fn check_receipt(bytes: &[u8]) {
    let file = serde_json::from_slice::<ReceiptFile>(bytes).ok();
    match file.and_then(|file| file.verify(&FIXTURE.network, &VERIFIER).ok()) {
        Some(receipt) => assert_eq!(receipt, RECEIPT.0),
        None => assert_ne!(bytes, RECEIPT.1),
    }
}

fn check_genesis(bytes: &[u8]) {
    match Genesis::parse(&String::from_utf8_lossy(bytes)) {
        Ok((genesis, _)) => assert_eq!(
            genesis.to_network().id == FIXTURE.network.id,
            genesis == FIXTURE.genesis
        ),
        Err(_) => assert_ne!(bytes, *GENESIS),
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| match bytes.split_first() {
    Some((0..128, edits)) => check_receipt(&apply_edits(&RECEIPT.1, edits)),
    Some((_, edits)) => check_genesis(&apply_edits(&GENESIS, edits)),
    None => {}
});
