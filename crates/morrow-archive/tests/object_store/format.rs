//! Each object is an ordinary archive, of version 4.

use std::io::Cursor;
use std::sync::Arc;

use bytes::Bytes;
use morrow_archive::MemoryStore;
use morrow_client::ChainVerifier;
use morrow_storage::{ArchiveReader, Lookup};
use morrow_types::{Height, MAX_MEMO_BYTES};

use crate::chain::Chain;
use crate::support::*;

fn upload_chain(chain: &Chain) -> (Node, Bytes) {
    let mut node = Node::from_chain(chain);
    node.upload_blocks(true).unwrap();
    let objects = node.store.edit_objects(|it| it.clone());
    let (_, bytes) = objects
        .into_iter()
        .find(|it| it.0.ends_with(".archive"))
        .unwrap();
    (node, bytes)
}

/// Returns a function that counts the blocks of an archive from a height on, if all of them verify.
fn create_block_counter() -> impl Fn(&[u8], u64) -> Option<usize> {
    let (network, verifier) = (create_genesis().to_network(), create_verifier());
    move |bytes, height| {
        let mut reader = ArchiveReader::new(Cursor::new(bytes), &network).ok()?;
        reader.seek_to_height(Height(height)).ok()?;
        let (mut chain, mut count) = (
            ChainVerifier::new(network, verifier.clone(), Height(height)),
            0,
        );
        while let Some(chunk) = reader.read_chunk().ok()? {
            count += chain.handle_chunk(chunk).ok()?.iter().count();
        }
        Some(count)
    }
}

#[test]
fn blocks_across_frames_verify_and_give_receipts() {
    let mut chain = create_chain(1, 2);
    for (count, memo_bytes) in [(60_001, 0), (257, 9), (2_500, MAX_MEMO_BYTES), (1, 0)] {
        chain.add_batch(1, count, memo_bytes);
        chain.add_block(1_000);
    }
    chain.add_block(1_000);
    let ((node, bytes), count_blocks) = (upload_chain(&chain), create_block_counter());
    (1..=7).for_each(|height| assert_eq!(count_blocks(&bytes, height), Some(8 - height as usize)));
    for transfer in (chain.blocks.iter().flat_map(|it| it.body.iter())).step_by(97) {
        let (sender, id) = (transfer.get_sender(), transfer.get_id());
        let expected = node.storage.reader.find_transfer(&sender, &id).unwrap();
        assert_eq!(
            node.archive
                .find_transfer(&sender, &id, |_| Lookup::Pending)
                .unwrap(),
            expected
        );
    }
}

#[test]
fn any_changed_missing_or_added_byte_is_refused() {
    let ((_, bytes), count_blocks) = (upload_chain(&create_chain(1, 3)), create_block_counter());
    assert_eq!(count_blocks(&bytes, 1), Some(3));
    for index in 0..bytes.len() {
        let mut changed = bytes.to_vec();
        changed[index] ^= 1 << (index % 8);
        assert_eq!(count_blocks(&changed, 1), None, "byte {index}");
        assert_eq!(count_blocks(&bytes[..index], 1), None, "length {index}");
    }
    assert_eq!(count_blocks(&[&bytes[..], &[0]].concat(), 1), None);
}

/// A Borsh map from names to objects.
const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/store-v1.bin");

#[test]
fn store_of_version_1_is_read() {
    let (store, bytes) = (
        Arc::<MemoryStore>::default(),
        std::fs::read(FIXTURE_PATH).unwrap(),
    );
    store.edit_objects(|objects| *objects = borsh::from_slice(&bytes).unwrap());
    let (archive, publisher) = open_archive(&store, 1, SMALL_LAYOUT);
    archive.load_coverage().unwrap();
    let (receipts, end) = list_receipts(&archive, create_sender(0));
    assert!(end.height == Height(32) && receipts.len() > 10);
    assert!(!publisher.update_summary().unwrap());
    for receipt in receipts {
        receipt
            .verify(&create_genesis().to_network(), &*create_verifier())
            .unwrap();
        let id = receipt.transfer.to_ref().get_id();
        let lookup = archive.find_transfer(&create_sender(0), &id, |_| Lookup::Pending);
        assert_eq!(lookup.unwrap(), Lookup::Found(receipt));
    }
}

#[test]
#[ignore = "writes into the source tree"]
fn write_store_fixture() {
    let store = Node::from_chain(&create_chain(1, 32)).store;
    let file = std::fs::File::create_new(FIXTURE_PATH).expect("a fixture never changes");
    store
        .edit_objects(|objects| borsh::to_writer(file, objects))
        .unwrap();
}
