//! Whole files that are missing, truncated, outdated or foreign.

use std::collections::BTreeSet;

use morrow_storage::{BlockReader, Disk, Lookup, MemoryDisk, Opened, Options, StorageError};
use morrow_types::{DataRecord, Height, View};

use crate::chain::*;
use crate::votes::create_view_records;

const INDEX_NAME: &str = "index-0000000000.bin";

/// Returns 30 blocks, far more than the duplicate window that a start reads.
fn write_history(start_ms: u64) -> (MemoryDisk, Chain) {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    chain.now_ms = start_ms;
    let mut opened = reopen_disk(&disk);
    for _ in 0..30 {
        write_records(&mut opened, &chain.add_blocks(1, 9, 10_000));
    }
    (disk, chain)
}

fn reopen_disk(disk: &MemoryDisk) -> Opened {
    open_disk(disk, create_small_options()).unwrap()
}

fn count_missing(reader: &BlockReader) -> usize {
    let held = reader.list_held().into_iter();
    30 - held.flat_map(|it| it.start().0..=it.end().0).count()
}

/// Deletes or halves each old file in turn, through the function that `find_loss` is given.
fn check_each_loss(find_loss: impl Fn(&MemoryDisk, &dyn Fn()) -> BlockReader) {
    let original = write_history(START_MS).0;
    for name in [INDEX_NAME, "data-0000000000.log", "data-0000000002.log"] {
        for is_deleted in [true, false] {
            let (disk, bytes) = (original.take_snapshot(), read_file(&original, name));
            let reader = find_loss(&disk, &|| {
                if is_deleted {
                    disk.remove_file(name).unwrap()
                } else {
                    write_file(&disk, name, &bytes[..bytes.len() / 2])
                }
            });
            let max_count = if name == INDEX_NAME { 30 } else { 5 };
            assert!((1..=max_count).contains(&count_missing(&reader)), "{name}");
            assert_eq!(scrub_blocks(&reader, usize::MAX), [0; 0], "{name}");
        }
    }
}

#[test]
fn start_reads_only_recent_segments_but_finds_a_missing_old_one() {
    const OLD_NAME: &str = "data-0000000000.log";
    let options = Options {
        start_check_file_count: 2,
        ..create_small_options()
    };
    let disk = write_history(START_MS).0;
    let bytes = read_file(&disk, OLD_NAME);
    write_file(&disk, OLD_NAME, &bytes[..bytes.len() / 2]);
    let opened = open_disk(&disk.take_snapshot(), options).unwrap();
    assert_eq!(count_missing(&opened.reader), 0);
    let lost = opened.reader.check_files().unwrap();
    assert_eq!(Vec::from_iter(lost), [OLD_NAME]);
    assert!(count_missing(&opened.reader) > 0);

    disk.remove_file(OLD_NAME).unwrap();
    assert_eq!(
        open_disk(&disk, options).unwrap().report.lost_files,
        [OLD_NAME]
    );
}

#[test]
fn start_finds_every_block_of_a_lost_file() {
    check_each_loss(|disk, lose_file| {
        lose_file();
        let opened = reopen_disk(disk);
        assert_eq!(opened.report.lost_files.len(), 1);
        opened.reader
    });
}

#[test]
fn file_check_finds_every_block_of_a_file_that_is_lost_during_a_run() {
    check_each_loss(|disk, lose_file| {
        let reader = morrow_storage::open_reader(disk.clone(), &create_network()).unwrap();
        reader.check_files().unwrap();
        assert_eq!(reader.take_damaged_heights(), []);
        lose_file();
        reader.check_files().unwrap();
        assert_eq!(reader.take_damaged_heights().len(), count_missing(&reader));
        reader
    });
}

#[test]
fn foreign_index_denies_no_transfer() {
    let foreign_index = read_file(&write_history(START_MS + 1_000_000).0, INDEX_NAME);
    for is_running in [false, true] {
        let (disk, chain) = write_history(START_MS);
        let running = is_running.then(|| reopen_disk(&disk));
        let file = disk.open_file(INDEX_NAME).unwrap().unwrap();
        file.write_at(0, &foreign_index[..20 * 32]).unwrap();
        let reader = running.unwrap_or_else(|| reopen_disk(&disk)).reader;
        let lookup = find_transfer(&reader, chain.get_block(3).body.get(0).unwrap());
        assert!(!matches!(lookup, Ok(Lookup::Expired)));
        reader.check_files().unwrap();
        assert_eq!(reader.get_missing(), [Height(1)..=Height(19)]);
    }
}

fn write_votes(opened: &mut Opened, view: u64) {
    for record in create_view_records(view) {
        opened.vote_log.append(&record).unwrap();
    }
    opened.vote_log.sync().unwrap();
}

#[test]
fn loss_of_a_batch_is_remembered_across_restarts() {
    let (original, mut chain) = (create_disk(), Chain::new(create_network()));
    let options = Options {
        manifest_interval_bytes: 4 << 10,
        ..create_small_options()
    };
    let mut opened = open_disk(&original, options).unwrap();
    write_votes(&mut opened, 7);
    write_records(&mut opened, &chain.add_blocks(1, 60, 1_000));
    write_records(&mut opened, &[chain.add_batch(0, 1, 0)]);
    let get_loss_view =
        |disk: &MemoryDisk| open_disk(disk, options).unwrap().restored.batch_loss_view;
    assert_eq!(get_loss_view(&original.take_durable_snapshot()), None);
    let names = ["data-0000000001.log", "manifest", "data-0000000000.log"];
    for count in 0..=names.len() {
        let disk = original.take_snapshot();
        damage_bytes(&disk, chain.unordered[0].transfers.as_bytes());
        for name in &names[..count] {
            disk.remove_file(name).unwrap();
        }
        for _ in 0..2 {
            assert_eq!(get_loss_view(&disk), Some(View(7)), "{count} files");
        }
    }
}

#[test]
fn cached_entries_of_a_lost_index_file_are_written_again() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = reopen_disk(&disk);
    write_records(&mut opened, &chain.add_blocks(30, 1, 10_000));
    disk.remove_file(INDEX_NAME).unwrap();
    let lost = opened.reader.check_files().unwrap();
    assert!(lost.contains(INDEX_NAME));
    write_records(&mut opened, &[]);
    assert!(opened.reader.check_files().unwrap().is_empty());
    assert_eq!(count_missing(&reopen_disk(&disk).reader), 0);
}

#[test]
fn truncated_index_file_is_noticed_after_it_has_grown_again() {
    let (disk, mut chain) = write_history(START_MS);
    let mut opened = reopen_disk(&disk);
    write_file(&disk, INDEX_NAME, &read_file(&disk, INDEX_NAME)[..10 * 32]);
    write_records(&mut opened, &chain.add_blocks(5, 1, 10_000));
    opened.reader.check_files().unwrap();
    assert_eq!(opened.reader.take_damaged_heights().pop(), Some(Height(10)));
}

/// After a wipe, another block can have the location that the earlier index gives for a height.
#[test]
fn stale_index_entry_does_not_get_the_cached_head_of_another_block() {
    let mut chain = Chain::new(create_network());
    chain.add_blocks(30, 1, 10_000);
    let write_blocks = |first_heights: [u64; 2]| {
        let disk = create_disk();
        let heights = first_heights.into_iter().chain(3..=30);
        let records = Vec::from_iter(heights.map(|height| chain.fetch_block(height)));
        write_records(&mut reopen_disk(&disk), &records);
        disk
    };
    let (stale_index, disk) = (
        read_file(&write_blocks([1, 2]), INDEX_NAME),
        write_blocks([2, 1]),
    );
    let reader = open_disk(&disk, Options::default()).unwrap().reader;
    reader.read_header(Height(2)).unwrap();
    let file = disk.open_file(INDEX_NAME).unwrap().unwrap();
    file.write_at(0, &stale_index).unwrap();
    assert!(matches!(
        reader.read_header(Height(1)),
        Err(StorageError::Damaged(Height(1)))
    ));
    let lookup = find_transfer(&reader, chain.get_block(1).body.get(0).unwrap());
    assert!(!matches!(lookup, Ok(Lookup::Expired)));
}

#[test]
fn outdated_copy_of_any_segment_of_a_recovery_is_noticed() {
    let (original, mut chain) = (create_disk(), Chain::new(create_network()));
    chain.add_blocks(60, 3, 10_000);
    let options = Options {
        retention_ms: Some(10_000_000),
        ..create_small_options()
    };
    let (mut opened, mut copies) = (open_disk(&original, options).unwrap(), BTreeSet::new());
    for height in (41..=43).chain((1..=40).rev()).chain(44..=60) {
        write_records(&mut opened, &[chain.fetch_block(height)]);
        let mut names = original.list_files().unwrap();
        names.retain(|name| name.starts_with("data-"));
        copies.extend(
            names
                .into_iter()
                .map(|name| (read_file(&original, &name), name)),
        );
    }
    assert_eq!(
        open_disk(&original, options).unwrap().report,
        Default::default()
    );
    for (bytes, name) in copies {
        let disk = original.take_snapshot();
        write_file(&disk, &name, &bytes);
        let reader = open_disk(&disk, options).unwrap().reader;
        assert_eq!(scrub_blocks(&reader, usize::MAX), [0; 0], "{name}");
    }
}

#[test]
fn batch_that_is_damaged_when_it_is_copied_forward_counts_as_lost() {
    for is_damaged in [false, true] {
        let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
        let mut opened = reopen_disk(&disk);
        write_votes(&mut opened, 7);
        let record = create_stray_batch(0);
        write_records(&mut opened, std::slice::from_ref(&record));
        if let (DataRecord::Batch(batch), true) = (record, is_damaged) {
            damage_bytes(&disk, batch.transfers.as_bytes());
        }
        write_records(&mut opened, &chain.add_blocks(40, 9, 10_000));
        let loss_view = reopen_disk(&disk).restored.batch_loss_view;
        assert_eq!(loss_view, is_damaged.then_some(View(7)));
    }
}
