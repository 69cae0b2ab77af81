//! The vote log: torn tails, damage, pruning and failed syncs.

use std::fs;

use morrow_storage::{Disk, DiskFault, FileDisk, MemoryDisk, Options, StorageError};
use morrow_types::{LogRecord, ProposalVersion, Subject, View, encode};

use crate::chain::*;
use crate::directory_id::{commit_vote, is_intact, overwrite_file};

const NAME: &str = "votes.log";
/// The bytes of the watermark, which is a hint: a log with an invalid one is still whole.
const WATERMARK: std::ops::Range<usize> = 50..58;
const INITIAL_FLOOR: LogRecord = LogRecord::VoteFloor(Some(View(0)));

pub fn create_view_records(view: u64) -> [LogRecord; 3] {
    create_versioned_records(ProposalVersion::CURRENT, view)
}

pub fn create_versioned_records(version: ProposalVersion, view: u64) -> [LogRecord; 3] {
    let finality = create_finality(version, view);
    [
        LogRecord::Proposal(finality.proposal),
        LogRecord::Certificate(finality.finalization),
        LogRecord::Vote(Subject::Nullify { view: View(view) }),
    ]
}

fn restore_log(disk: &MemoryDisk) -> Vec<LogRecord> {
    open_disk(disk, Options::default()).unwrap().restored.log
}

fn has_vote_floor(log: &[LogRecord]) -> bool {
    log.iter().any(|r| matches!(r, LogRecord::VoteFloor(_)))
}

/// Returns a disk, its four records, and the used part of the file before and after the last record.
fn write_log() -> (MemoryDisk, Vec<LogRecord>, Vec<u8>, Vec<u8>) {
    let disk = create_disk();
    let mut vote_log = open_disk(&disk, Options::default()).unwrap().vote_log;
    let mut files = Vec::new();
    let get_frame_bytes = |record: &LogRecord| 13 + encode(record).len();
    let mut used_bytes = WATERMARK.end + get_frame_bytes(&INITIAL_FLOOR);
    for record in create_view_records(1) {
        vote_log.append(&record).unwrap();
        vote_log.sync().unwrap();
        used_bytes += get_frame_bytes(&record);
        files.push(read_file(&disk, NAME)[..used_bytes].to_vec());
    }
    let records = [&[INITIAL_FLOOR][..], &create_view_records(1)].concat();
    (disk, records, files.swap_remove(1), files.swap_remove(1))
}

/// Replaces the file with one whose two copies are `bytes`.
fn write_copies(disk: &MemoryDisk, bytes: &[u8]) {
    write_file(disk, NAME, &bytes.repeat(2));
}

#[test]
fn only_an_initialized_directory_has_a_vote_floor() {
    assert_eq!(
        restore_log(&create_disk().take_durable_snapshot()),
        [INITIAL_FLOOR]
    );
    let disk = MemoryDisk::new();
    assert_eq!(restore_log(&disk), []);
    assert_eq!(restore_log(&disk), []);
    let result = morrow_storage::initialize(disk, &create_network(), VALIDATOR);
    assert!(matches!(result, Err(StorageError::AlreadyInitialized(_))));
}

#[test]
fn an_unsynced_record_cut_at_every_byte_is_trimmed() {
    let (disk, records, before, after) = write_log();
    for length in before.len()..after.len() {
        for padding in [0, 4096] {
            let torn = [&before, &after[before.len()..length], &vec![0; padding]].concat();
            if torn[before.len()..].starts_with(&after[before.len()..]) {
                continue;
            }
            write_copies(&disk, &torn);
            let mut opened = open_disk(&disk, Options::default()).unwrap();
            assert_eq!(opened.restored.log, records[..3], "length {length}");
            opened.vote_log.append(&records[3]).unwrap();
            opened.vote_log.sync().unwrap();
            assert_eq!(restore_log(&disk.take_durable_snapshot()), records);
        }
    }
}

#[test]
fn synced_records_cut_at_every_byte_are_lost_state() {
    let (disk, _, _, after) = write_log();
    for length in 0..after.len() {
        write_file(&disk, NAME, &after[..length]);
        assert!(!has_vote_floor(&restore_log(&disk)), "length {length}");
        write_copies(&disk, &after[..length]);
        assert!(!has_vote_floor(&restore_log(&disk)), "length {length}");
    }
}

#[test]
fn every_flipped_bit_is_lost_state_even_in_the_last_record() {
    let (disk, records, _, after) = write_log();
    let copy_bytes = read_file(&disk, NAME).len() / 2;
    let bit_ranges = [0, copy_bytes].map(|start| start * 8..(start + after.len()) * 8);
    for bit_index in bit_ranges.into_iter().flatten() {
        let disk = disk.take_snapshot();
        assert!(disk.flip_bit(NAME, bit_index as u64));
        let log = restore_log(&disk);
        if WATERMARK.contains(&(bit_index / 8 % copy_bytes)) {
            assert_eq!(log, records);
        } else {
            assert!(
                log.iter().all(|r| records[1..].contains(r)),
                "bit {bit_index}"
            );
        }
    }
}

#[test]
fn torn_watermark_hides_no_damage_and_turns_no_torn_tail_into_damage() {
    let (disk, records, before, after) = write_log();
    for split in WATERMARK.start + 1..WATERMARK.end {
        let mut torn = [&after[..split], &before[split..WATERMARK.end]].concat();
        torn.extend(&after[WATERMARK.end..]);
        torn.extend([0xff; 64]);
        write_copies(&disk, &torn);
        assert_eq!(restore_log(&disk), records, "split {split}");
        torn[before.len() - 1] ^= 1;
        write_copies(&disk, &torn);
        assert!(!has_vote_floor(&restore_log(&disk)), "split {split}");
    }
}

#[test]
fn lost_state_survives_a_power_cut_at_every_step_of_the_next_start() {
    let (damaged, _, before, _) = write_log();
    damaged.flip_bit(NAME, before.len() as u64 * 8 - 1);
    for skipped_count in 0.. {
        let mut is_complete = false;
        for seed in 0..20 {
            let disk = damaged.take_snapshot();
            disk.fail_operation(skipped_count, DiskFault::PowerCut);
            is_complete = open_disk(&disk, Options::default()).is_ok();
            disk.lose_power(seed);
            assert!(!has_vote_floor(&restore_log(&disk)));
        }
        if is_complete {
            break;
        }
    }
    let mut vote_log = open_disk(&damaged, Options::default()).unwrap().vote_log;
    let floor = LogRecord::VoteFloor(Some(View(7)));
    vote_log.append(&floor).unwrap();
    vote_log.sync().unwrap();
    assert_eq!(restore_log(&damaged).last(), Some(&floor));
}

#[test]
fn pruning_bounds_the_file_with_or_without_explicit_compaction() {
    for is_compacted in [true, false] {
        let disk = create_disk();
        let options = Options {
            vote_log_bytes: 8 << 10,
            ..Options::default()
        };
        let mut vote_log = open_disk(&disk, options).unwrap().vote_log;
        for view in 1..=500 {
            let floor = LogRecord::PruneFloor(View(view).minus(1));
            for record in create_view_records(view).iter().chain([&floor]) {
                vote_log.append(record).unwrap();
            }
            let sync_count = disk.get_sync_count();
            vote_log.sync().unwrap();
            if is_compacted {
                assert_eq!(disk.get_sync_count(), sync_count + 1);
                vote_log.compact().unwrap();
            }
            assert!(read_file(&disk, NAME).len() <= 8 << 10);
        }
        let expected = [
            &[INITIAL_FLOOR][..],
            &create_view_records(499),
            &create_view_records(500),
            &[LogRecord::PruneFloor(View(499))],
        ];
        assert_eq!(restore_log(&disk), expected.concat());
    }
}

#[test]
fn a_failed_sync_poisons_each_log_although_the_next_would_succeed() {
    for fault in [DiskFault::Io, DiskFault::NoSpace] {
        let disk = create_disk();
        let mut opened = open_disk(&disk, Options::default()).unwrap();
        let mut chain = Chain::new(create_network());
        let (vote, data) = (&create_view_records(1)[0], chain.add_blocks(1, 9, 1_000));
        opened.vote_log.append(vote).unwrap();
        data.iter().for_each(|r| opened.data_log.append(r).unwrap());
        disk.fail_next_sync(fault);
        assert!(matches!(
            opened.vote_log.sync(),
            Err(StorageError::Io { .. })
        ));
        disk.fail_next_sync(fault);
        assert!(matches!(
            opened.data_log.sync(),
            Err(StorageError::Io { .. })
        ));

        let operation_count = disk.get_operation_count();
        let results = [
            opened.vote_log.sync(),
            opened.vote_log.append(vote),
            opened.vote_log.compact(),
            opened.data_log.sync(),
            opened.data_log.append(&data[0]),
        ];
        assert!(
            results
                .iter()
                .all(|r| matches!(r, Err(StorageError::Poisoned)))
        );
        assert_eq!(disk.get_operation_count(), operation_count);
        assert_eq!(opened.reader.get_height().0, 0);

        // The restart reads the records from the cache, so it must make them durable.
        let restarted = open_disk(&disk, Options::default()).unwrap();
        assert_eq!(restarted.restored.log.last(), Some(vote));
        assert_eq!(restarted.reader.get_height().0, 1);
        let durable = open_disk(&disk.take_durable_snapshot(), Options::default()).unwrap();
        assert_eq!(durable.restored.log, restarted.restored.log);
        check_block(&durable.reader, chain.get_block(1)).unwrap();
    }
}

#[test]
fn a_deleted_vote_log_is_lost_state_and_keeps_the_blocks() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    write_records(
        &mut opened,
        &Chain::new(create_network()).add_blocks(2, 3, 1_000),
    );
    disk.remove_file(NAME).unwrap();
    let result = morrow_storage::initialize(disk.clone(), &create_network(), VALIDATOR);
    assert!(matches!(result, Err(StorageError::AlreadyInitialized(_))));
    let opened = open_disk(&disk, Options::default()).unwrap();
    assert_eq!(opened.restored.log, []);
    assert_eq!(opened.reader.get_height().0, 2);
}

/// Its 8 KiB keep the loops below short.
fn create_small_log_options() -> Options {
    Options {
        vote_log_bytes: 0,
        ..Options::default()
    }
}

/// Returns the file as a power cut leaves it just after the last vote has left, and its records.
fn write_log_until_power_cut() -> (Vec<u8>, Vec<LogRecord>) {
    let disk = create_disk();
    let mut vote_log = open_disk(&disk, create_small_log_options())
        .unwrap()
        .vote_log;
    let records = create_view_records(1);
    records
        .iter()
        .for_each(|record| vote_log.append(record).unwrap());
    vote_log.sync().unwrap();
    (
        read_file(&disk.take_durable_snapshot(), NAME),
        [&[INITIAL_FLOOR][..], &records].concat(),
    )
}

fn restore_file(bytes: &[u8]) -> Vec<LogRecord> {
    let disk = create_disk();
    write_file(&disk, NAME, bytes);
    open_disk(&disk, create_small_log_options())
        .unwrap()
        .restored
        .log
}

#[test]
fn flipped_bit_in_the_last_group_before_a_power_cut_loses_no_vote() {
    let (bytes, records) = write_log_until_power_cut();
    let group_start = WATERMARK.end + 13 + encode(&INITIAL_FLOOR).len();
    for copy_start in [0, bytes.len() / 2] {
        for offset in copy_start + group_start..copy_start + bytes.len() / 2 {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1 << (offset % 8);
            assert_eq!(restore_file(&damaged), records, "offset {offset}");
        }
    }
}

/// Flips each bit of `byte_range` in both copies, and returns the first that hides one of `records`.
fn find_undetected_flip(
    bytes: &[u8],
    byte_range: std::ops::Range<usize>,
    records: &[LogRecord],
) -> Option<usize> {
    (byte_range.start * 8..byte_range.end * 8).find(|bit_index| {
        let mut damaged = bytes.to_vec();
        for copy_start in [0, bytes.len() / 2] {
            damaged[copy_start + bit_index / 8] ^= 1 << (bit_index % 8);
        }
        let log = restore_file(&damaged);
        has_vote_floor(&log) && !log.starts_with(records)
    })
}

#[test]
fn damage_to_both_copies_of_a_vote_is_lost_state() {
    let (disk, records, _, after) = write_log();
    // A crash of the process keeps the last watermark, and a power cut keeps the one before it.
    for (disk, expected) in [
        (disk.take_snapshot(), &records[..]),
        (disk.take_durable_snapshot(), &records[..3]),
    ] {
        let bytes = read_file(&disk, NAME)[..after.len()].repeat(2);
        assert_eq!(find_undetected_flip(&bytes, 0..after.len(), expected), None);
    }
}

/// A torn write leaves the same bytes in the log, so only the vote serial shows the damage.
#[test]
fn damage_to_both_copies_of_the_last_vote_in_a_power_cut_is_lost_state() {
    let (disk, keys) = (create_disk(), MemoryDisk::new());
    let opened = open_disk(&disk, create_small_log_options());
    let mut vote_log = opened.unwrap().vote_log;
    commit_vote(&mut vote_log, &keys, 1).unwrap();
    commit_vote(&mut vote_log, &keys, 2).unwrap();
    let (disk, keys) = (disk.take_durable_snapshot(), keys.take_durable_snapshot());
    let bytes = read_file(&disk, NAME);
    assert!(is_intact(&disk, &keys));
    let copy = &bytes[..bytes.len() / 2];
    let used_bytes = copy.iter().rposition(|byte| *byte != 0).unwrap() + 1;
    for bit_index in WATERMARK.end * 8..used_bytes * 8 {
        let mut damaged = bytes.clone();
        for copy_start in [0, copy.len()] {
            damaged[copy_start + bit_index / 8] ^= 1 << (bit_index % 8);
        }
        overwrite_file(&disk, NAME, &damaged);
        assert!(!is_intact(&disk, &keys), "bit {bit_index}");
    }
}

#[test]
fn no_overwritten_range_and_no_truncation_after_a_power_cut_hides_a_vote() {
    let (bytes, records) = write_log_until_power_cut();
    let is_safe = |log: Vec<LogRecord>| log == records || !has_vote_floor(&log);
    for start in (0..bytes.len()).step_by(37) {
        assert!(is_safe(restore_file(&bytes[..start])), "length {start}");
        for end in (start..=bytes.len()).rev().step_by(211) {
            for value in [0, 0xff] {
                let mut damaged = bytes.clone();
                damaged[start..end].fill(value);
                assert!(is_safe(restore_file(&damaged)), "{start}..{end} = {value}");
            }
        }
    }
}

#[test]
fn power_cut_at_any_step_keeps_each_synced_vote_and_the_floor_while_the_file_grows() {
    let records = Vec::from_iter((1..=20).flat_map(create_view_records));
    for (skipped_count, seed) in (0..140).flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let disk = create_disk();
        let mut vote_log = open_disk(&disk, create_small_log_options())
            .unwrap()
            .vote_log;
        disk.fail_operation(skipped_count, DiskFault::PowerCut);
        let synced_groups = records.chunks(3).take_while(|group| {
            group.iter().all(|record| vote_log.append(record).is_ok()) && vote_log.sync().is_ok()
        });
        let synced_count = 3 * synced_groups.count();
        disk.lose_power(seed);
        let log = restore_log(&disk);
        assert_eq!(log[0], INITIAL_FLOOR, "step {skipped_count}, seed {seed}");
        assert!(log[1..].starts_with(&records[..synced_count]) && records.starts_with(&log[1..]));
    }
}

#[test]
fn copy_of_a_used_log_is_lost_state_but_a_moved_log_is_not() {
    let root = tempfile::tempdir().unwrap();
    let get_path = |name: &str| root.path().join(name).join(NAME);
    let open_directory = |name: &str| FileDisk::open(root.path().join(name)).unwrap();
    let open_store = |name| {
        let (disk, network) = (open_directory(name), create_network());
        morrow_storage::open(disk, &network, VALIDATOR, Options::default()).unwrap()
    };
    let get_creation_time = |name| fs::metadata(get_path(name)).unwrap().created().ok();
    let copy_log = |from, to| {
        drop(open_directory(to));
        fs::copy(get_path(from), get_path(to)).unwrap();
        // File times have the resolution of a kernel tick.
        while get_creation_time(to).is_some_and(|time| Some(time) == get_creation_time(from)) {
            fs::remove_file(get_path(to)).unwrap();
            fs::copy(get_path(from), get_path(to)).unwrap();
        }
    };
    morrow_storage::initialize(open_directory("new"), &create_network(), VALIDATOR).unwrap();
    copy_log("new", "host");
    let mut vote_log = open_store("host").vote_log;
    vote_log.append(&create_view_records(1)[2]).unwrap();
    vote_log.sync().unwrap();
    copy_log("host", "backup");
    drop(vote_log);
    fs::rename(root.path().join("host"), root.path().join("moved")).unwrap();
    for _ in 0..2 {
        assert!(has_vote_floor(&open_store("moved").restored.log));
        let is_detectable = get_creation_time("backup").is_some();
        assert_eq!(
            has_vote_floor(&open_store("backup").restored.log),
            !is_detectable
        );
    }
}
