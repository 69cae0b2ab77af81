//! A store that fails, and that loses and alters objects.

use std::sync::Arc;

use bytes::Bytes;
use morrow_archive::{StoreError, StoreFault};
use morrow_storage::Lookup;
use morrow_types::{Height, LogPosition};

use crate::support::*;

const FAULTS: [StoreFault; 3] = [
    StoreFault::Refusal,
    StoreFault::Timeout,
    StoreFault::Omission,
];

#[test]
fn answers_equal_those_of_a_node_that_never_prunes() {
    for seed in 0..20 {
        let node = Node::from_chain(&create_chain(seed, 140));
        assert!(node.storage.reader.get_first_height() > Height(80));
        assert_eq!(node.count_unknown_answers(), 0, "seed {seed}");
    }
}

#[test]
fn outage_stops_pruning_until_the_store_returns() {
    for fault in FAULTS {
        let mut node = Node::new(Arc::default(), 1);
        node.store.inject_fault(fault, 0..u64::MAX);
        node.follow_chain(&create_chain(1, 100), |_| ());
        assert_eq!(node.storage.reader.get_first_height(), Height(1));
        node.store.inject_fault(fault, 0..0);
        node.follow_chain(&create_chain(1, 102), |_| ());
        assert!(node.storage.reader.get_first_height() > Height(50));
        assert_eq!(node.count_unknown_answers(), 0);
    }
}

#[test]
fn crash_at_any_request_loses_no_pruned_block() {
    let (chain, longer_chain) = (create_chain(2, 45), create_chain(2, 70));
    for request in 0..Node::from_chain(&chain).store.get_request_count() {
        let mut node = Node::new(Arc::default(), 1);
        node.store
            .inject_fault(FAULTS[request as usize % 3], request..u64::MAX);
        node.follow_chain(&chain, |_| ());
        node.store.inject_fault(StoreFault::Refusal, 0..0);
        node.restart(1).unwrap();
        node.follow_chain(&longer_chain, |_| ());
        assert_eq!(node.count_unknown_answers(), 0, "request {request}");
    }
}

#[test]
fn loss_or_change_of_any_object_gives_no_wrong_answer_and_is_repaired() {
    let (chain, mut random) = (create_chain(3, 70), fastrand::Rng::with_seed(0));
    let mut node = Node::from_chain(&chain);
    let (objects, mut unknown_count) = (node.store.edit_objects(|it| it.clone()), 0);
    for (name, bytes) in &objects {
        let mut flipped = bytes.to_vec();
        flipped[random.usize(..bytes.len())] ^= 1;
        let is_same_kind = |other: &String| {
            other != name && other.rsplit(['.', '/']).next() == name.rsplit(['.', '/']).next()
        };
        let swapped = objects
            .iter()
            .find(|(other, _)| is_same_kind(other))
            .map(|it| it.1.clone());
        for replacement in [
            None,
            Some(Bytes::from(flipped)),
            Some(bytes.slice(..bytes.len() / 2)),
            swapped,
        ] {
            node.store.edit_objects(|stored| {
                stored.clone_from(&objects);
                stored.remove(name);
                stored.extend(replacement.map(|it| (name.clone(), it)));
            });
            node.restart(1).unwrap();
            unknown_count += node.count_unknown_answers();
            // Everything but the blocks themselves is restored without a peer.
            node.repair_archive(name.ends_with(".archive").then_some(&chain));
            node.restart(1).unwrap();
            assert_eq!(node.count_unknown_answers(), 0, "{name}");
            for expected in iter_chunks(&chain, 1..71) {
                let start = LogPosition::from_height(expected.certified.header.height);
                assert_eq!(
                    node.archive.read_chunk(start).unwrap(),
                    Some(expected),
                    "{name}"
                );
            }
        }
    }
    assert!(unknown_count > 100, "{unknown_count}");
}

#[test]
fn failed_read_counts_as_damage_only_if_it_repeats() {
    let mut node = Node::from_chain(&create_chain(4, 70));
    let start = LogPosition::from_height(Height(1));
    for is_permanent in [false, true] {
        node.restart(1).unwrap();
        node.store.inject_fault(
            StoreFault::Omission,
            0..if is_permanent { u64::MAX } else { 1 },
        );
        assert!(node.archive.read_chunk(start).is_err());
        node.archive.scrub_suspects().unwrap();
        assert_eq!(
            node.archive.get_damaged_heights().contains(&1),
            is_permanent
        );
    }
}

#[test]
fn rollback_of_the_whole_store_is_repaired() {
    let mut node = Node::from_chain(&create_chain(5, 40));
    let (backup, chain) = (
        node.store.edit_objects(|it| it.clone()),
        create_chain(5, 140),
    );
    node.follow_chain(&chain, |_| ());
    node.store.edit_objects(|it| *it = backup);
    node.restart(1).unwrap();
    assert!(node.count_unknown_answers() > 0);
    node.repair_archive(Some(&chain));
    assert_eq!(node.count_unknown_answers(), 0);
}

#[test]
fn empty_store_stays_empty_until_the_log_has_a_new_block() {
    let (chain, mut node) = (create_chain(1, 101), Node::new(Arc::default(), 1));
    let blocks = node.storage.reader.clone();
    (node.publisher).defer_first_object(move || blocks.get_height() >= Height(101));
    node.follow_chain(&create_chain(1, 100), |_| ());
    node.run_repairer(Some(&chain));
    assert!(matches!(
        node.upload_blocks(true),
        Err(StoreError::EmptyStore)
    ));
    assert!(!node.archive.has_any_generation().unwrap());
    assert_eq!(node.storage.reader.get_first_height(), Height(1));

    node.follow_chain(&chain, |_| ());
    node.upload_blocks(true).unwrap();
    assert_eq!(node.storage.reader.get_archived_height(), Height(101));

    node.publisher.defer_first_object(|| false);
    node.follow_chain(&create_chain(1, 102), |_| ());
    node.upload_blocks(true).unwrap();
    assert_eq!(node.storage.reader.get_archived_height(), Height(102));
}

#[test]
fn store_that_finds_nothing_after_a_restart_proves_no_pruning() {
    let chain = create_chain(6, 140);
    let mut node = Node::from_chain(&chain);
    let transfer = chain.blocks.iter().find_map(|it| it.body.iter().next());
    let (sender, id) = transfer.map(|it| (it.get_sender(), it.get_id())).unwrap();
    let find_transfer =
        |node: &Node| (node.archive.find_transfer(&sender, &id, |_| Lookup::Pruned)).unwrap();
    let mut heights = node.archive.list_expected_heights();
    node.store.inject_fault(StoreFault::Omission, 0..u64::MAX);
    node.restart(1).unwrap();
    node.archive.add_expected_heights(&heights);
    assert_eq!(find_transfer(&node), Lookup::Incomplete);
    assert_eq!(node.archive.list_expected_heights(), heights);

    // The heights of another generation may have been abandoned.
    heights[0].0 = morrow_crypto::Digest::ZERO;
    node.restart(1).unwrap();
    node.archive.add_expected_heights(&heights);
    assert_eq!(find_transfer(&node), Lookup::Pruned);
}
