//! What a recovery restores after the loss of the data directory.

use std::sync::Arc;

use morrow_archive::{MemoryStore, Restoration, StoreFault, UnknownGeneration};
use morrow_crypto::Digest;
use morrow_storage::{MemoryDisk, Opened, Options};
use morrow_types::Height;

use crate::chain::{Chain, VALIDATOR, check_chunks, write_records};
use crate::support::*;

const BLOCK_COUNT: u64 = 200;

fn create_store(chain: &Chain) -> Arc<MemoryStore> {
    let mut node = Node::from_chain(chain);
    node.upload_blocks(true).unwrap();
    node.store
}

fn open_empty_disk(chain: &Chain) -> Opened {
    morrow_storage::open(
        MemoryDisk::new(),
        &chain.network,
        VALIDATOR,
        Options::default(),
    )
    .unwrap()
}

/// Asserts that `storage` has the duplicate window of its last block afterward.
fn restore_blocks(store: &Arc<MemoryStore>, chain: &Chain, mut storage: Opened) -> Restoration {
    let (archive, verifier) = (
        open_archive(store, 1, SMALL_LAYOUT).0,
        create_genesis().create_verifier(),
    );
    let restoration = archive
        .restore_latest_blocks(&mut storage, &verifier.unwrap())
        .unwrap();
    let blocks = &chain.blocks[..storage.reader.get_height().0 as usize];
    let start_ms = (blocks.last()).map(|it| {
        chain
            .network
            .get_window_start_ms(it.certified.header.timestamp_ms)
    });
    for block in blocks
        .iter()
        .filter(|it| Some(it.certified.header.timestamp_ms) >= start_ms)
    {
        check_chunks(&storage.reader, block).unwrap();
    }
    restoration
}

fn list_objects(store: &MemoryStore) -> Vec<String> {
    let names = store.edit_objects(|it| Vec::from_iter(it.keys().cloned()));
    Vec::from_iter(names.into_iter().filter(|it| it.ends_with(".archive")))
}

#[test]
fn objects_are_restored_without_their_coverage_and_catalogs() {
    let chain = create_chain(1, BLOCK_COUNT as usize);
    let store = create_store(&chain);
    store.edit_objects(|it| it.retain(|name, _| name.ends_with(".archive")));
    let expected = Restoration {
        restored_height: Some(Height(BLOCK_COUNT)),
        unrestored_height: None,
    };
    assert_eq!(
        restore_blocks(&store, &chain, open_empty_disk(&chain)),
        expected
    );
    let mut storage = open_empty_disk(&chain);
    write_records(&mut storage, &[chain.fetch_block(BLOCK_COUNT - 1)]);
    assert_eq!(restore_blocks(&store, &chain, storage), expected);
}

#[test]
fn damaged_object_costs_only_the_blocks_from_its_own_on_and_is_reported() {
    let chain = create_chain(1, BLOCK_COUNT as usize);
    let store = create_store(&chain);
    let (names, original) = (list_objects(&store), store.edit_objects(|it| it.clone()));
    for name in &names[names.len() - 4..] {
        let first_height: u64 = name.rsplit(['/', '-']).nth(1).unwrap().parse().unwrap();
        let mut bytes = original[name].to_vec();
        bytes[100] ^= 1;
        for replacement in [None, Some(bytes)] {
            store.edit_objects(|objects| {
                objects.clone_from(&original);
                objects.remove(name);
                objects.extend(replacement.map(|it| (name.clone(), it.into())));
            });
            let restoration = restore_blocks(&store, &chain, open_empty_disk(&chain));
            let height = restoration.restored_height.unwrap().0;
            assert!(height + 1 >= first_height, "{name}: {height}");
            let expected = (height < BLOCK_COUNT).then_some(Height(BLOCK_COUNT));
            assert_eq!(restoration.unrestored_height, expected);
            assert!(expected.is_some() || Some(name) != names.last());
        }
    }
}

#[test]
fn failed_request_is_not_taken_for_damage() {
    let chain = create_chain(1, 60);
    let (store, verifier) = (
        create_store(&chain),
        create_genesis().create_verifier().unwrap(),
    );
    let restore = || {
        let archive = open_archive(&store, 1, SMALL_LAYOUT).0;
        archive.restore_latest_blocks(&mut open_empty_disk(&chain), &verifier)
    };
    let (first_count, expected) = (store.get_request_count(), restore().unwrap());
    assert_eq!(expected.restored_height, Some(Height(60)));
    for index in 0..store.get_request_count() - first_count {
        for (fault, count) in [
            (StoreFault::Refusal, 1),
            (StoreFault::Refusal, 3),
            (StoreFault::Timeout, 1),
        ] {
            store.inject_fault(fault, index..index + count);
            assert!(restore().ok().is_none_or(|it| it == expected), "{index}");
        }
    }
}

#[test]
fn unreadable_object_costs_only_its_own_blocks() {
    let chain = create_chain(1, BLOCK_COUNT as usize);
    let store = create_store(&chain);
    let name = list_objects(&store).pop().unwrap();
    store.fail_reads(&name);
    let restoration = restore_blocks(&store, &chain, open_empty_disk(&chain));
    let first_height = restoration.restored_height.unwrap().0 + 1;
    assert!(name.contains(&format!("{first_height}-")), "{name}");
    assert_eq!(restoration.unrestored_height, Some(Height(BLOCK_COUNT)));
}

#[test]
fn lost_object_is_not_present_although_the_coverage_lists_it() {
    let chain = create_chain(1, BLOCK_COUNT as usize);
    let store = create_store(&chain);
    let name = list_objects(&store).remove(0);
    store.edit_objects(|it| it.remove(&name));
    let archive = open_archive(&store, 1, SMALL_LAYOUT).0;
    let heights = (archive.find_present_heights(&open_empty_disk(&chain).reader, 0)).unwrap();
    assert!(!heights.contains(&1) && heights.contains(&BLOCK_COUNT));
}

#[test]
fn generation_that_the_genesis_file_lacks_is_found() {
    let store = create_store(&create_chain(1, 40));
    let (archive, table) = (
        open_archive(&store, 1, SMALL_LAYOUT).0,
        create_genesis().to_trust_table().unwrap(),
    );
    assert_eq!(archive.list_unknown_generations(&table).unwrap(), []);
    let (id, name) = (Digest([7; 32]), list_objects(&store).pop().unwrap());
    let copy_name = format!("{id}/{}", name.split_once('/').unwrap().1);
    store.edit_objects(|it| it.insert(copy_name, it[&name].clone()));
    let last_height = Height(40);
    assert_eq!(
        archive.list_unknown_generations(&table).unwrap(),
        [UnknownGeneration { id, last_height }]
    );
}

#[test]
fn altered_object_is_not_present_although_it_has_its_size() {
    let chain = create_chain(1, BLOCK_COUNT as usize);
    let store = create_store(&chain);
    [20, 150].into_iter().for_each(|it| flip_bit(&store, it));
    let archive = open_archive(&store, 1, SMALL_LAYOUT).0;
    let start_ms = chain.get_block(100).certified.header.timestamp_ms;
    let heights = archive.find_present_heights(&open_empty_disk(&chain).reader, start_ms);
    let heights = heights.unwrap();
    assert!(!heights.contains(&150) && heights.contains(&100) && heights.contains(&BLOCK_COUNT));
    // Blocks before the retention period are not read.
    assert!(heights.contains(&20));
}
