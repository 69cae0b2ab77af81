//! Objects of other keys, and blocks of other logs.

use morrow_archive::StoreError;
use morrow_types::{Height, TransferList};

use crate::support::*;

#[test]
fn index_of_another_bank_counts_only_after_it_is_rebuilt() {
    let mut node = Node::from_chain(&create_chain(1, 90));
    let objects = node.store.edit_objects(|it| it.clone());
    assert!(matches!(
        node.restart(2),
        Err(StoreError::OtherSigner { .. })
    ));
    assert!(node.upload_blocks(true).is_err());
    assert!(node.store.edit_objects(|it| *it == objects));

    node.store
        .edit_objects(|it| it.retain(|name, _| !name.ends_with("coverage")));
    node.restart(2).unwrap();
    assert!(node.count_unknown_answers() > 50);
    node.repair_archive(None);
    assert_eq!(node.count_unknown_answers(), 0);
}

#[test]
fn import_keeps_only_the_blocks_before_an_invalid_one() {
    let chain = create_chain(1, 30);
    let bad_index = (5..30)
        .find(|it| chain.blocks[*it].body.iter().count() > 1)
        .unwrap();
    for change in 0..3 {
        let mut chunks = Vec::from_iter(iter_chunks(&chain, 1..31));
        let chunk = &mut chunks[bad_index];
        match change {
            0 => chunk.certified.header.timestamp_ms += 1,
            1 => chunk.lane_indexes[0] += 1,
            _ => {
                chunk.transfers = TransferList::from_iter(
                    Vec::from_iter(chunk.transfers.iter()).into_iter().rev(),
                )
            }
        }
        let (archive, publisher) = open_archive(&Default::default(), 1, SMALL_LAYOUT);
        archive.load_coverage().unwrap();
        let result = publisher.import_blocks(1..31, chunks.into_iter(), create_verifier(), &[]);
        assert!(matches!(result, Err(StoreError::Chain(_))));
        let covered = archive.get_covered_heights().unwrap();
        assert!(covered.into_iter().flatten().eq(1..=bad_index as u64));
    }
}

#[test]
fn archive_of_another_log_is_neither_served_nor_relied_on() {
    let mut node = Node::new(Node::from_chain(&create_chain(1, 140)).store, 1);
    node.follow_chain(&create_chain(2, 100), |_| ());
    assert_eq!(node.storage.reader.get_first_height(), Height(1));
    assert!(matches!(
        node.archive.get_covered_heights(),
        Err(StoreError::Forked(1))
    ));
}

#[test]
fn isolated_blocks_cannot_grow_the_coverage_without_limit() {
    let (chain, verifier) = (create_chain(1, 600), create_verifier());
    let (archive, publisher) = open_archive(&Default::default(), 1, SMALL_LAYOUT);
    archive.load_coverage().unwrap();
    for height in (2..600).step_by(2) {
        let chunks = iter_chunks(&chain, height..height + 1);
        (publisher.import_blocks(height - 1..600, chunks, verifier.clone(), &[])).unwrap();
    }
    assert_eq!(archive.get_covered_heights().unwrap().len(), 256);
}
