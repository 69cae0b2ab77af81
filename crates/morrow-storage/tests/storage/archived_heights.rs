//! A block that was ever stored is pruned only when it is past the period, uploaded and indexed.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use morrow_storage::{
    ArchiveLink, ArchivedHeights, LOST_BLOCK_TIMEOUT, LostBlockTimer, MemoryDisk, Opened, Options,
    SenderIndexer,
};
use morrow_types::{DataRecord, Height};
use proptest::prelude::*;
use rustix::io::Errno;

use crate::chain::*;

const SEGMENT_NAME: &str = "data-0000000000.log";

fn create_options(retention_ms: Option<u64>) -> Options {
    Options {
        retention_ms,
        manifest_interval_blocks: 1,
        archive: Some(ArchiveLink::default()),
        ..Options::default()
    }
}

/// `ranges` has the start and the end of each range.
fn set_verified_heights(opened: &Opened, ranges: &[[u64; 2]]) {
    let ranges = Vec::from_iter(ranges.iter().map(|[start, end]| *start..*end));
    opened.reader.set_archived_heights(ArchivedHeights {
        intact: ranges.clone(),
        verified: ranges,
        is_failing: false,
    });
}

fn create_chain() -> Chain {
    let mut chain = Chain::new(create_network());
    chain.add_blocks(60, 1, 10_000);
    chain
}

fn store_blocks(opened: &mut Opened, chain: &Chain, heights: Range<u64>) {
    let records: Vec<DataRecord> = heights.map(|it| chain.fetch_block(it)).collect();
    write_records(opened, &records);
}

/// Fails the reads of the block at `height` once each, which marks it as damaged.
fn fail_block_read(disk: &MemoryDisk, opened: &Opened, chain: &Chain, height: u64) {
    let transfer = chain.get_block(height).body.get(0).unwrap();
    let (bytes, expected) = (read_file(disk, SEGMENT_NAME), transfer.as_bytes());
    let offset = bytes.windows(expected.len()).position(|it| it == expected);
    disk.fail_reads(SEGMENT_NAME, offset.unwrap() as u64, Errno::IO, u64::MAX);
    assert!(opened.reader.read_chunks(Height(height)).is_err());
    disk.fail_reads(SEGMENT_NAME, 0, Errno::IO, 0);
}

#[test]
fn archived_gap_is_skipped_only_below_every_stored_block() {
    let chain = create_chain();
    for (stored, archived, expected_height) in [
        (1..1, [1, 30], 30),
        (1..10, [1, 30], 1),
        (1..10, [10, 30], 1),
        (1..1, [10, 30], 1),
    ] {
        let mut opened = open_disk(&create_disk(), create_options(None)).unwrap();
        set_verified_heights(&opened, &[archived]);
        store_blocks(&mut opened, &chain, stored.clone());
        store_blocks(&mut opened, &chain, 30..61);
        let actual = opened.reader.get_first_height();
        assert_eq!(actual, Height(expected_height), "{stored:?}, {archived:?}");
    }
}

#[test]
fn unreadable_block_awaits_its_upload() {
    let (disk, chain) = (create_disk(), create_chain());
    let mut opened = open_disk(&disk, create_options(Some(1))).unwrap();
    store_blocks(&mut opened, &chain, 1..50);
    fail_block_read(&disk, &opened, &chain, 10);
    set_verified_heights(&opened, &[[1, 10], [11, 50]]);
    store_blocks(&mut opened, &chain, 50..51);
    assert_eq!(opened.reader.get_first_height(), Height(10));
    opened.reader.check_files().unwrap();
    check_block(&opened.reader, chain.get_block(10)).unwrap();
    assert_eq!(opened.reader.list_unarchived_heights(), [10..11, 50..51]);
}

#[test]
fn unreadable_block_delays_pruning_only_until_the_timeout() {
    let indexed_options = Options {
        has_sender_indexer: true,
        archive: None,
        sender_run_blocks: 1,
        ..create_options(Some(1))
    };
    for options in [create_options(Some(1)), indexed_options] {
        let (disk, chain) = (create_disk(), create_chain());
        let mut opened = open_disk(&disk, options).unwrap();
        store_blocks(&mut opened, &chain, 1..50);
        fail_block_read(&disk, &opened, &chain, 10);
        set_verified_heights(&opened, &[[1, 10], [11, 50]]);
        let mut indexer = SenderIndexer::new(&opened.reader);
        (0..60).for_each(|_| indexer.update_index().unwrap());
        let (mut timer, start) = (LostBlockTimer::default(), Duration::from_secs(9_000));
        for (now, height, is_released) in [
            (start, 50, false),
            (start + LOST_BLOCK_TIMEOUT / 2, 51, false),
            (start + LOST_BLOCK_TIMEOUT, 52, true),
        ] {
            let released = timer.release_blocks(&opened.reader, now).unwrap();
            assert_eq!(released, Vec::from_iter(is_released.then_some(10..11)));
            store_blocks(&mut opened, &chain, height..height + 1);
            assert_eq!(opened.reader.get_first_height() > Height(10), is_released);
        }
    }
}

#[test]
fn start_on_a_full_volume_prunes_only_verified_blocks_and_exempts_none_from_upload() {
    let (disk, chain) = (create_disk(), create_chain());
    let mut opened = open_disk(&disk, create_options(None)).unwrap();
    store_blocks(&mut opened, &chain, 1..50);
    let options = Options {
        stop_free_bytes: Some(u64::MAX),
        archive: Some(ArchiveLink {
            verified_end_height: 45,
            ..ArchiveLink::default()
        }),
        ..create_options(Some(300_000))
    };
    let mut opened = open_disk(&disk, options).unwrap();
    let first_height = opened.reader.get_first_height();
    assert!((10..20).contains(&first_height.0));
    set_verified_heights(&opened, &[[1, 22], [25, 50]]);
    store_blocks(&mut opened, &chain, 50..61);
    assert_eq!(opened.reader.get_first_height(), Height(22));
    assert_eq!(opened.reader.list_unarchived_heights(), [22..25, 50..61]);
}

#[test]
fn failing_or_lagging_archive_is_a_backlog() {
    let mut opened = open_disk(&create_disk(), create_options(None)).unwrap();
    store_blocks(&mut opened, &create_chain(), 1..61);
    for (end_height, is_failing, expected) in
        [(59, false, false), (59, true, true), (40, false, true)]
    {
        opened.reader.set_archived_heights(ArchivedHeights {
            intact: std::iter::once(1..end_height).collect(),
            verified: Vec::new(),
            is_failing,
        });
        let history = opened.reader.read_retained_history().unwrap();
        assert_eq!(history.has_upload_backlog, expected);
        let claimed = opened.reader.get_inventory().archive.unwrap().heights;
        assert_eq!(claimed.contains(1), !is_failing);
    }
}

#[test]
fn block_that_fails_again_after_its_return_gets_a_new_timeout() {
    let (disk, chain) = (create_disk(), create_chain());
    let mut opened = open_disk(&disk, create_options(Some(1))).unwrap();
    store_blocks(&mut opened, &chain, 1..50);
    fail_block_read(&disk, &opened, &chain, 10);
    let mut timer = LostBlockTimer::default();
    for now in [Duration::ZERO, LOST_BLOCK_TIMEOUT] {
        timer.release_blocks(&opened.reader, now).unwrap();
    }
    opened.reader.check_files().unwrap();
    fail_block_read(&disk, &opened, &chain, 10);
    assert!(
        (timer
            .release_blocks(&opened.reader, LOST_BLOCK_TIMEOUT)
            .unwrap())
        .is_empty()
    );
    set_verified_heights(&opened, &[[1, 10], [11, 50]]);
    store_blocks(&mut opened, &chain, 50..51);
    assert_eq!(opened.reader.get_first_height(), Height(10));
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    Block {
        is_missed: bool,
    },
    /// The archive gets every block but the one that `choice` selects, and loses that one.
    Upload {
        choice: u64,
    },
    ReadError {
        choice: u64,
    },
    FileCheck,
    Restart,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        10 => proptest::bool::weighted(0.2).prop_map(|is_missed| Operation::Block { is_missed }),
        3 => any::<u64>().prop_map(|choice| Operation::Upload { choice }),
        3 => any::<u64>().prop_map(|choice| Operation::ReadError { choice }),
        1 => Just(Operation::FileCheck),
        1 => Just(Operation::Restart),
    ]
}

proptest! {
    #[test]
    fn stored_block_is_pruned_only_past_the_period_and_with_a_copy(
        operations in proptest::collection::vec(generate_operation(), 1..90),
        retention_ms in proptest::option::of(0..200_000u64),
    ) {
        let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
        let mut opened = open_disk(&disk, create_options(retention_ms)).unwrap();
        let (mut stored, mut archived) = (BTreeSet::new(), BTreeSet::new());
        for operation in operations {
            let end_height = chain.blocks.len() as u64 + 1;
            match operation {
                Operation::Block { is_missed } => {
                    chain.add_blocks(1, 1, 10_000);
                    if !is_missed {
                        store_blocks(&mut opened, &chain, end_height..end_height + 1);
                        stored.insert(end_height);
                    }
                }
                Operation::Upload { choice } => {
                    archived = BTreeSet::from_iter((1..end_height).filter(|it| *it != choice % end_height));
                    set_verified_heights(&opened, &Vec::from_iter(archived.iter().map(|it| [*it, it + 1])));
                }
                Operation::ReadError { choice } => {
                    let height = choice % end_height;
                    if height > 0 && opened.reader.find_held_height(Height(height)).0 == height {
                        fail_block_read(&disk, &opened, &chain, height);
                    }
                }
                Operation::FileCheck => drop(opened.reader.check_files().unwrap()),
                Operation::Restart => opened = open_disk(&disk, create_options(retention_ms)).unwrap(),
            }
            let retained = stored.split_off(&opened.reader.get_first_height().0);
            for height in std::mem::replace(&mut stored, retained) {
                let age_ms = chain.now_ms - chain.get_block(height).certified.header.timestamp_ms;
                prop_assert!(archived.contains(&height), "block {height} has no copy");
                prop_assert!(retention_ms.is_some_and(|it| age_ms > it), "block {height} is {age_ms} ms old");
            }
        }
    }
}
