//! Every obtainable block ends in an object, whatever happens to other objects.

use std::time::Duration;

use morrow_storage::Lookup;
use morrow_types::DataRecord;

use crate::chain::write_records;
use crate::support::*;

#[test]
fn unreadable_object_is_replaced_and_stops_no_other_repair() {
    let chain = create_chain(1, 100);
    let mut node = Node::from_chain(&chain);
    (node.store).fail_reads(&find_object_name(&node.store, 3, ".archive"));
    remove_object(&node.store, 20, ".index");
    node.restart(1).unwrap();
    assert!(!node.run_repairer(None).is_empty());
    assert!(can_read_block(&node.archive, 20));
    node.run_repairer(Some(&chain));
    node.restart(1).unwrap();
    assert!((1..90).all(|it| can_read_block(&node.archive, it)));
}

#[test]
fn scrub_returns_to_old_objects_while_the_archive_grows_faster() {
    let mut node = Node::from_chain(&create_chain(1, 30));
    let mut repairer = node.create_repairer();
    for step in 0..12 {
        repairer.run_step(&Peer(None), &|| Duration::ZERO, &mut drop);
        if step == 0 {
            flip_bit(&node.store, 1);
            node.follow_chain(&create_chain(1, 200), |_| ());
        }
    }
    assert!(node.archive.get_damaged_heights().contains(&1));
}

#[test]
fn gap_of_an_unpruned_disk_is_fetched_for_the_archive() {
    let (chain, mut node) = (create_chain(1, 80), Node::new(Default::default(), 1));
    node.restart(1).unwrap();
    write_records(
        &mut node.storage,
        &[DataRecord::Block(chain.get_block(80).clone())],
    );
    node.repair_archive(Some(&chain));
    assert!((1..50).all(|it| can_read_block(&node.archive, it)));
}

#[test]
fn reader_follows_a_repair_that_replaces_objects() {
    let chain = create_chain(1, 100);
    let mut node = Node::from_chain(&chain);
    let (reader, _) = open_archive(&node.store, 1, SMALL_LAYOUT);
    reader.load_coverage().unwrap();
    assert!(can_read_block(&reader, 15));
    (node.store).edit_objects(|it| it.retain(|name, _| !name.contains("/000000000000/")));
    node.repair_archive(Some(&chain));
    assert!(can_read_block(&reader, 1) || can_read_block(&reader, 1));
}

#[test]
fn heights_that_another_process_has_cataloged_enter_the_coverage() {
    let (chain, mut node) = (create_chain(1, 12), Node::new(Default::default(), 1));
    node.restart(1).unwrap();
    let import = |heights: std::ops::Range<u64>| {
        let (archive, publisher) = open_archive(&node.store, 1, SMALL_LAYOUT);
        archive.load_coverage().unwrap();
        let chunks = iter_chunks(&chain, heights.clone());
        (publisher.import_blocks(heights, chunks, create_verifier(), &[])).unwrap();
    };
    import(8..13);
    let mut coverage = node.store.edit_objects(|it| it.clone());
    coverage.retain(|name, _| name.ends_with("coverage"));
    import(1..4);
    node.store.edit_objects(|it| it.extend(coverage));
    node.restart(1).unwrap();
    (node.create_repairer()).run_step(&Peer(None), &|| Duration::ZERO, &mut drop);
    assert!(can_read_block(&node.archive, 1));
}

#[test]
fn lookup_in_an_intact_directory_passes_any_lost_directories() {
    let chain = create_chain(1, 200);
    let mut node = Node::from_chain(&chain);
    let objects = node.store.edit_objects(|it| it.clone());
    for lost in [0..32, 0..96, 48..112, 128..208] {
        let is_lost = |name: &str| {
            name.split('/')
                .nth(1)
                .unwrap()
                .parse()
                .is_ok_and(|it| lost.contains(&it))
        };
        node.store.edit_objects(|stored| {
            stored.clone_from(&objects);
            stored.retain(|name, _| !is_lost(name));
        });
        node.restart(1).unwrap();
        node.count_unknown_answers();
        for height in (1..190).filter(|it| !lost.contains(it)) {
            for transfer in chain.get_block(height).body.iter() {
                let (sender, id) = (transfer.get_sender(), transfer.get_id());
                let lookup = node
                    .archive
                    .find_transfer(&sender, &id, |_| Lookup::Pending);
                assert!(
                    matches!(lookup, Ok(Lookup::Found(_))),
                    "{lost:?}, {height}: {lookup:?}"
                );
            }
        }
    }
}

#[test]
fn blocks_after_a_damaged_frame_are_restored_from_their_object() {
    let mut chain = create_chain(1, 0);
    // Each block fills a frame.
    for _ in 0..3 {
        chain.add_batch(0, 1_000, morrow_types::MAX_MEMO_BYTES);
        chain.add_block(1_000);
    }
    let mut node = Node::from_chain(&chain);
    node.upload_blocks(true).unwrap();
    flip_bit(&node.store, 2);
    remove_object(&node.store, 2, ".index");
    node.restart(1).unwrap();
    node.archive.verify_heights(&(1..4)).unwrap();
    (node
        .publisher
        .restore_from_store(&(1..4), &create_verifier(), &[]))
    .unwrap();
    assert_eq!(
        [1, 2, 3].map(|it| can_read_block(&node.archive, it)),
        [true, false, true]
    );
}
