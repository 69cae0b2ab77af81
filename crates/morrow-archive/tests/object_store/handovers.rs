//! Each object has the handovers with which it verifies from genesis.

use std::io::Cursor;
use std::time::Duration;

use morrow_archive::{MemoryStore, StoreError};
use morrow_crypto::{Bls, deal_keys};
use morrow_storage::{ArchiveReader, Disk, export_archive};
use morrow_types::{Configuration, DataRecord, EpochRecord, Height};

use crate::chain::{Chain, add_invalid_key_link, create_fresh_configuration, write_records};
use crate::support::*;

/// Returns 100 blocks, of which the 20th ends epoch 0, and its handover.
fn create_chain_with_handover() -> (Chain, DataRecord) {
    let (mut chain, genesis) = (create_chain(1, 19), create_genesis());
    let current = Configuration::from_genesis(&genesis);
    let [_, handover] = chain.add_handover(Configuration {
        change: current.create_change(),
        threshold: current.threshold,
    });
    (0..80).for_each(|_| drop(chain.add_block(2_000)));
    (chain, handover)
}

/// Returns the number of archive objects, and of those that lack a handover.
fn count_objects(store: &MemoryStore) -> (usize, usize) {
    let mut objects = store.edit_objects(|it| it.clone());
    objects.retain(|name, _| name.ends_with(".archive"));
    let lacks_handover = |bytes: &&_| {
        let mut reader =
            ArchiveReader::new(Cursor::new(bytes), &create_genesis().to_network()).unwrap();
        while reader.read_chunk().unwrap().is_some() {}
        !reader.list_missing_handovers(&create_verifier()).is_empty()
    };
    (
        objects.len(),
        objects.values().filter(lacks_handover).count(),
    )
}

#[test]
fn repair_keeps_the_handovers_that_only_the_replaced_object_has() {
    let ((chain, handover), mut node) = (
        create_chain_with_handover(),
        Node::new(Default::default(), 1),
    );
    write_records(&mut node.storage, &[handover]);
    node.follow_chain(&chain, |_| ());
    let expected = count_objects(&node.store);
    assert_eq!(expected.1, 0);

    let mut wiped = Node::new(node.store, 1);
    write_records(
        &mut wiped.storage,
        &[DataRecord::Block(chain.get_block(100).clone())],
    );
    (wiped.store).edit_objects(|it| it.retain(|name, _| !name.ends_with(".index")));
    wiped.restart(1).unwrap();
    assert!(wiped.run_repairer(None).is_empty());
    assert!((1..90).all(|it| can_read_block(&wiped.archive, it)));
    assert_eq!(count_objects(&wiped.store), expected);
}

#[test]
fn object_waits_for_a_claimed_handover_until_it_arrives_or_the_timeout_ends() {
    for is_delivered in [true, false] {
        let ((chain, handover), mut node) = (
            create_chain_with_handover(),
            Node::new(Default::default(), 1),
        );
        node.restart(1).unwrap();
        let mut repairer = node.create_repairer();
        repairer.run_step(&Peer(None), &|| Duration::ZERO, &mut drop);
        node.follow_chain(&chain, |_| ());
        assert!(matches!(
            node.upload_blocks(true),
            Err(StoreError::MissingHandover(1))
        ));
        assert!(node.storage.reader.get_first_height() <= Height(20));
        match is_delivered {
            true => write_records(&mut node.storage, &[handover]),
            false => repairer.run_step(&Peer(None), &|| Duration::from_secs(600), &mut drop),
        }
        node.upload_blocks(true).unwrap();
        assert!(can_read_block(&node.archive, 100));
        assert_eq!(count_objects(&node.store).1 == 0, is_delivered);
    }
}

#[test]
fn loss_of_the_epoch_log_costs_no_object_its_handover() {
    let ((chain, handover), mut node) = (
        create_chain_with_handover(),
        Node::new(Default::default(), 1),
    );
    write_records(&mut node.storage, &[handover]);
    node.disk.remove_file("epochs.log").unwrap();
    node.follow_chain(&chain, |_| ());
    let (object_count, incomplete_count) = count_objects(&node.store);
    assert!(object_count > 5 && incomplete_count == 0);
}

#[test]
fn handover_without_its_earlier_links_is_not_taken_from_a_file() {
    let (mut chain, dealing) = (create_chain(1, 0), deal_keys::<Bls>(4, 3, [2; 32]));
    let current = Configuration::from_genesis(&create_genesis());
    let first = create_fresh_configuration(&current, dealing.public.clone());
    let mut records = vec![chain.add_block(1_000)];
    records.extend(chain.add_handover(first.clone()));
    chain.dealing = Some(dealing);
    records.push(chain.add_block(1_000));
    // It lacks the link of the first handover.
    records.extend(chain.add_handover(Configuration {
        change: first.create_change(),
        ..first
    }));
    let (mut node, mut bytes) = (Node::new(Default::default(), 1), Vec::new());
    write_records(&mut node.storage, &records);
    export_archive(&node.storage.reader, Height(1)..=Height(4), &mut bytes).unwrap();

    let (mut reader, verifier) = (
        ArchiveReader::new(&bytes[..], &chain.network).unwrap(),
        create_verifier(),
    );
    let handovers = reader.verify_handovers(&chain.network, &verifier).unwrap();
    assert_eq!(
        Vec::from_iter(handovers.iter().map(|it| it.get_epoch())),
        [1]
    );
    while reader.read_chunk().unwrap().is_some() {}
    assert_eq!(reader.list_missing_handovers(&verifier), [2]);
}

#[test]
fn restore_brings_the_handovers_before_the_duplicate_window() {
    let (mut chain, mut node) = (create_chain(1, 0), Node::new(Default::default(), 1));
    let mut configuration = Configuration::from_genesis(&create_genesis());
    for _ in 0..3 {
        configuration.change = configuration.create_change();
        let [_, handover] = chain.add_handover(configuration.clone());
        write_records(&mut node.storage, &[handover]);
        (0..80).for_each(|_| drop(chain.add_block(2_000)));
    }
    node.follow_chain(&chain, |_| ());
    node.upload_blocks(true).unwrap();

    let mut wiped = Node::new(node.store, 1);
    (wiped
        .archive
        .restore_latest_blocks(&mut wiped.storage, &create_verifier()))
    .unwrap();
    let handovers = wiped.storage.reader.read_handovers().unwrap();
    assert_eq!(
        Vec::from_iter(handovers.iter().map(|it| it.get_epoch())),
        [1, 2, 3]
    );
}

#[test]
fn restore_stores_no_added_key_link() {
    let (mut chain, dealing) = (create_chain(1, 19), deal_keys::<Bls>(4, 3, [2; 32]));
    let current = Configuration::from_genesis(&create_genesis());
    let [_, record] =
        chain.add_handover(create_fresh_configuration(&current, dealing.public.clone()));
    chain.dealing = Some(dealing);
    (0..80).for_each(|_| drop(chain.add_block(2_000)));
    let DataRecord::Epoch(EpochRecord::Handover(expected)) = record else {
        unreachable!("the record is a handover");
    };
    let mut node = Node::new(Default::default(), 1);
    write_records(&mut node.storage, &[add_invalid_key_link(&expected)]);
    node.follow_chain(&chain, |_| ());
    node.upload_blocks(true).unwrap();

    let mut wiped = Node::new(node.store, 1);
    (wiped.archive)
        .restore_latest_blocks(&mut wiped.storage, &create_verifier())
        .unwrap();
    assert_eq!(wiped.storage.reader.read_handovers().unwrap(), [expected]);
}
