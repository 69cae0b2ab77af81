//! Only the store's latest answer counts as a copy.

use morrow_archive::{MemoryStore, StoreFault};
use morrow_types::{DataRecord, Height};

use crate::chain::write_records;
use crate::support::*;

fn list_claimed_heights(node: &Node) -> Vec<u64> {
    let inventory = node.storage.reader.get_inventory().archive.unwrap();
    inventory
        .heights
        .to_range_set()
        .into_iter()
        .flatten()
        .collect()
}

/// The node uploads nothing after the damage, as with `signer` or a store that accepts no writes.
#[test]
fn damage_that_no_scrub_has_found_stops_pruning_also_after_a_restart() {
    let damages: [fn(&MemoryStore, u64); 4] = [
        flip_bit,
        |store, height| remove_object(store, height, ".archive"),
        |store, height| store.fail_reads(&find_object_name(store, height, ".archive")),
        |store, _| store.edit_objects(|it| it.clear()),
    ];
    let chain = create_chain(1, 140);
    for (index, damage) in damages.into_iter().enumerate() {
        for is_restarted in [false, true] {
            let mut node = Node::from_chain(&create_chain(1, 80));
            node.upload_blocks(true).unwrap();
            damage(&node.store, 80);
            if is_restarted {
                node.restart(1).unwrap();
            }
            for block in &chain.blocks[80..] {
                write_records(&mut node.storage, &[DataRecord::Block(block.clone())]);
                (node.archive.update_archived_heights(&node.storage.reader)).unwrap();
                node.verify_expired_blocks().unwrap();
            }
            let first_height = node.storage.reader.get_first_height();
            assert!(first_height <= Height(80), "{index}: {first_height}");
            assert!(!list_claimed_heights(&node).contains(&80), "{index}");
        }
    }
}

#[test]
fn failing_store_claims_nothing() {
    let mut node = Node::from_chain(&create_chain(1, 40));
    assert!(list_claimed_heights(&node).contains(&1));
    node.store.inject_fault(StoreFault::Refusal, 0..1);
    assert!(node.upload_blocks(false).is_err());
    assert!(list_claimed_heights(&node).is_empty());
    node.upload_blocks(false).unwrap();
    assert!(list_claimed_heights(&node).contains(&1));
}

#[test]
fn every_claimed_height_is_readable_after_the_store_is_emptied() {
    let mut node = Node::from_chain(&create_chain(1, 60));
    node.store.edit_objects(|it| it.clear());
    node.follow_chain(&create_chain(1, 80), |_| ());
    for _ in 0..2 {
        let heights = list_claimed_heights(&node);
        node.restart(1).unwrap();
        assert!(!heights.is_empty());
        assert!(heights.iter().all(|it| can_read_block(&node.archive, *it)));
    }
}

#[test]
fn restart_remembers_damage_until_it_is_repaired() {
    let chain = create_chain(1, 80);
    let mut node = Node::from_chain(&chain);
    flip_bit(&node.store, 3);
    node.repair_archive(None);
    node.restart(1).unwrap();
    assert!(!list_claimed_heights(&node).contains(&3));
    node.repair_archive(Some(&chain));
    node.restart(1).unwrap();
    assert!(list_claimed_heights(&node).contains(&3));
}

#[test]
fn lost_coverage_is_recorded_again_from_the_directories() {
    let mut node = Node::from_chain(&create_chain(1, 80));
    let heights = list_claimed_heights(&node);
    (node.store).edit_objects(|it| it.retain(|name, _| !name.ends_with("coverage")));
    node.upload_blocks(false).unwrap();
    assert!(list_claimed_heights(&node).is_empty());
    assert!(node.run_repairer(None).is_empty());
    node.restart(1).unwrap();
    assert_eq!(list_claimed_heights(&node), heights);
}

#[test]
fn verification_shows_an_upload_which_heights_are_lost() {
    let node = Node::from_chain(&create_chain(1, 60));
    remove_object(&node.store, 3, ".archive");
    flip_bit(&node.store, 20);
    let (archive, _) = open_archive(&node.store, 1, SMALL_LAYOUT);
    archive.load_coverage().unwrap();
    archive.verify_heights(&(1..40)).unwrap();
    let gaps = archive.list_incomplete_heights(&(1..40)).unwrap();
    assert!(gaps.len() == 2 && gaps[0].contains(&3) && gaps[1].contains(&20));
}

#[test]
fn unreadable_damage_record_does_not_stop_pruning() {
    let mut node = Node::from_chain(&create_chain(1, 40));
    let name = format!("{}/damage", create_genesis().to_network().id);
    node.store.fail_reads(&name);
    node.follow_chain(&create_chain(1, 140), |_| ());
    assert!(!node.archive.is_failing());
    assert!(node.storage.reader.get_first_height() > Height(40));
}
