//! Reads of intact data that fail once, for a while, or always.

use morrow_storage::{
    Disk, MemoryDisk, Opened, Options, StorageError, StrictDisk, open_reader, read_evidence,
};
use morrow_types::{DataRecord, DurableBlock, Evidence, Height, LogRecord, View, encode};
use rustix::io::Errno;

use crate::chain::*;

const FIRST_FRAME_OFFSET: u64 = 58;
pub const FIRST_BATCH_OFFSET: u64 = 91;

fn write_evidence() -> (MemoryDisk, [Evidence; 3]) {
    let (disk, evidence) = (create_disk(), [0, 1, 3].map(create_evidence));
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    write_records(&mut opened, &evidence.clone().map(DataRecord::Evidence));
    (disk, evidence)
}

#[test]
fn one_failed_read_at_any_offset_loses_no_evidence() {
    let (disk, evidence) = write_evidence();
    for offset in 0..read_file(&disk, "evidence.log").len() as u64 {
        disk.fail_reads("evidence.log", offset, Errno::IO, 1);
        let opened = open_disk(&disk, Options::default()).unwrap();
        assert_eq!(opened.restored.evidence, evidence, "offset {offset}");
        assert_eq!(opened.report, Default::default());
    }
}

#[test]
fn evidence_that_was_unreadable_during_one_start_is_found_by_the_next() {
    let (disk, evidence) = write_evidence();
    let bytes = read_file(&disk, "evidence.log");
    disk.fail_reads("evidence.log", FIRST_FRAME_OFFSET, Errno::IO, u64::MAX);
    assert!(read_evidence(disk.clone(), &create_network()).is_err());
    let report = open_disk(&disk, Options::default()).unwrap().report;
    let disk = disk.take_snapshot();
    assert_eq!(read_file(&disk, &report.damaged_log_copies[0]), bytes);
    let opened = open_disk(&disk, Options::default()).unwrap();
    assert_eq!(opened.unverified_evidence, evidence);
}

#[test]
fn corrupt_extent_is_damage_and_does_not_prevent_a_start() {
    for errno in [Errno::UCLEAN, Errno::BADMSG] {
        let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
        let mut opened = open_disk(&disk, Options::default()).unwrap();
        write_records(&mut opened, &chain.add_blocks(2, 2, 1_000));
        disk.fail_reads("data-0000000000.log", 200, errno, u64::MAX);
        let result = opened.reader.read_chunk(Height(1), 0);
        assert!(matches!(result, Err(StorageError::Damaged(Height(1)))));
        let restored = open_disk(&disk, Options::default()).unwrap().restored;
        assert_eq!(restored.missing, [Height(1)..=Height(1)]);
    }
}

#[test]
fn unreadable_vote_above_the_watermark_is_no_torn_tail() {
    let disk = create_disk();
    let mut log = open_disk(&disk, Options::default()).unwrap().vote_log;
    let subject = morrow_types::Subject::Nullify { view: View(1) };
    log.append(&LogRecord::Vote(subject)).unwrap();
    log.sync().unwrap();
    let disk = disk.take_durable_snapshot();
    let bytes = read_file(&disk, "votes.log");
    let offset = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    disk.fail_reads("votes.log", offset as u64, Errno::IO, u64::MAX);
    let restored = open_disk(&disk, Options::default()).unwrap().restored;
    assert_eq!(
        restored.log,
        [LogRecord::Vote(subject)],
        "a vote floor would allow a second vote"
    );
}

#[test]
fn block_returns_once_it_is_readable_again() {
    for is_restarted in [false, true] {
        let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
        let mut opened = open_disk(&disk, Options::default()).unwrap();
        write_records(&mut opened, &chain.add_blocks(2, 2, 1_000));
        disk.fail_reads("data-0000000000.log", 200, Errno::IO, u64::MAX);
        assert_eq!(scrub_blocks(&opened.reader, usize::MAX), [1]);
        opened.reader.check_files().unwrap();
        write_records(&mut opened, &[]);
        disk.fail_reads("data-0000000000.log", 200, Errno::IO, 0);
        if is_restarted {
            opened = open_disk(&disk, Options::default()).unwrap();
        }
        assert_eq!(opened.reader.get_missing(), [Height(1)..=Height(1)]);
        opened.reader.check_files().unwrap();
        check_block(&opened.reader, chain.get_block(1)).unwrap();
    }
}

#[test]
fn readable_block_returns_although_its_successor_stays_damaged() {
    check_block_below_damage(|block| block.body.get(0).unwrap().as_bytes().to_vec());
}

#[test]
fn readable_block_returns_below_a_damaged_header() {
    check_block_below_damage(|block| encode(&block.certified.header));
}

/// Damages the bytes of block 2 that `select_bytes` returns, and fails the reads of block 1 for one scrub.
fn check_block_below_damage(select_bytes: fn(&DurableBlock) -> Vec<u8>) {
    for restart_count in 0..3 {
        let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
        let mut opened = open_disk(&disk, Options::default()).unwrap();
        write_records(&mut opened, &chain.add_blocks(3, 2, 1_000));
        damage_bytes(&disk, &select_bytes(chain.get_block(2)));
        disk.fail_reads("data-0000000000.log", 200, Errno::IO, u64::MAX);
        assert_eq!(scrub_blocks(&opened.reader, usize::MAX), [2, 1]);
        write_records(&mut opened, &[]);
        disk.fail_reads("data-0000000000.log", 200, Errno::IO, 0);
        for _ in 0..restart_count {
            opened = open_disk(&disk, Options::default()).unwrap();
        }
        opened.reader.check_files().unwrap();
        assert_eq!(opened.reader.get_missing(), [Height(2)..=Height(2)]);
    }
}

#[test]
fn abandoned_block_does_not_return_below_a_damaged_header() {
    let (disk, mut lost_chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    write_records(&mut opened, &lost_chain.add_blocks(1, 2, 1_000));
    disk.fail_reads("data-0000000000.log", 200, Errno::IO, u64::MAX);
    assert_eq!(scrub_blocks(&opened.reader, usize::MAX), [1]);
    write_records(&mut opened, &[]);
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    disk.fail_reads("data-0000000000.log", 200, Errno::IO, 0);
    assert_eq!(opened.reader.get_height(), Height(0));
    let mut chain = Chain::new(create_network());
    chain.add_blocks(3, 1, 2_000);
    write_records(&mut opened, &[3, 2].map(|height| chain.fetch_block(height)));
    damage_bytes(&disk, &encode(&chain.get_block(2).certified.header));
    assert_eq!(scrub_blocks(&opened.reader, usize::MAX), [2]);
    opened.reader.check_files().unwrap();
    assert_eq!(opened.reader.get_missing(), [Height(1)..=Height(2)]);
}

/// Stores 10 blocks, and starts once while their segment is absent. The segment is then back.
pub fn start_without_segment() -> (MemoryDisk, Chain) {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    write_records(&mut opened, &chain.add_blocks(10, 2, 10_000));
    open_disk(&disk, Options::default()).unwrap();
    let opened = open_without_segment(&disk, Options::default());
    assert_eq!(opened.reader.get_height(), Height(0));
    (disk, chain)
}

/// Starts while the first segment is absent, so that the start cannot take its blocks back.
pub fn open_without_segment(disk: &MemoryDisk, options: Options) -> Opened {
    const NAME: &str = "data-0000000000.log";
    let bytes = read_file(disk, NAME);
    disk.remove_file(NAME).unwrap();
    let opened = open_disk(disk, options).unwrap();
    write_file(disk, NAME, &bytes);
    opened
}

/// Stores only the last of 10 further blocks, and runs the periodic check.
pub fn write_block_after_gap(disk: &MemoryDisk, chain: &mut Chain) -> Opened {
    append_block_after_gap(open_without_segment(disk, Options::default()), chain)
}

pub fn append_block_after_gap(mut opened: Opened, chain: &mut Chain) -> Opened {
    chain.add_blocks(10, 1, 10_000);
    write_records(&mut opened, &[chain.fetch_block(chain.blocks.len() as u64)]);
    opened.reader.check_files().unwrap();
    opened
}

#[test]
fn retention_keeps_the_segment_of_blocks_that_a_start_could_not_read() {
    let options = Options {
        retention_ms: Some(200_000),
        manifest_interval_blocks: 1,
        ..Options::default()
    };
    for is_manifest_lost in [false, true] {
        let (disk, mut chain) = start_without_segment();
        let mut opened = open_without_segment(&disk, options);
        write_records(&mut opened, &chain.add_blocks(1, 2, 10_000));
        opened.reader.check_files().unwrap();
        write_records(&mut opened, &[]);
        if is_manifest_lost {
            disk.remove_file("manifest").unwrap();
        }
        let mut opened = open_disk(&disk, options).unwrap();
        while opened.reader.get_first_height() <= Height(10) {
            opened.reader.check_files().unwrap();
            check_block(&opened.reader, chain.get_block(10)).unwrap();
            write_records(&mut opened, &chain.add_blocks(1, 2, 10_000));
        }
        let names = disk.list_files().unwrap();
        assert!(!names.contains(&"data-0000000000.log".into()));
    }
}

#[test]
fn blocks_that_a_start_could_not_read_return_below_a_gap() {
    let (disk, mut chain) = start_without_segment();
    let reader = write_block_after_gap(&disk, &mut chain).reader;
    assert_eq!(reader.get_missing(), [Height(11)..=Height(19)]);
    check_block(&reader, chain.get_block(10)).unwrap();
}

#[test]
fn block_that_a_scrub_could_not_read_returns_below_a_gap() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    write_records(&mut opened, &chain.add_blocks(1, 2, 1_000));
    let opened = open_disk(&disk, Options::default()).unwrap();
    let reader = append_block_after_gap(opened, &mut chain).reader;
    disk.fail_reads("data-0000000000.log", 200, Errno::IO, u64::MAX);
    assert_eq!(scrub_blocks(&reader, usize::MAX), [1]);
    disk.fail_reads("data-0000000000.log", 200, Errno::IO, 0);
    reader.check_files().unwrap();
    assert_eq!(reader.get_missing(), [Height(2)..=Height(10)]);
}

#[test]
fn only_blocks_that_a_recovery_has_kept_return_below_a_gap() {
    let (disk, mut chain) = (start_without_segment().0, Chain::new(create_network()));
    chain.add_blocks(3, 2, 10_000);
    chain.add_recovery();
    let reader = write_block_after_gap(&disk, &mut chain).reader;
    assert_eq!(reader.get_missing(), [Height(4)..=Height(12)]);
}

#[test]
fn blocks_that_do_not_follow_their_predecessor_do_not_return_below_a_gap() {
    let (disk, mut chain) = (start_without_segment().0, Chain::new(create_network()));
    let mut opened = open_without_segment(&disk, Options::default());
    write_records(&mut opened, &chain.add_blocks(3, 1, 10_000));
    // This start can read the dropped blocks, and must leave them out too.
    let opened = open_disk(&disk, Options::default()).unwrap();
    assert_eq!(opened.reader.get_height(), Height(3));
    let reader = append_block_after_gap(opened, &mut chain).reader;
    assert_eq!(reader.get_missing(), [Height(4)..=Height(12)]);
}

#[test]
fn manifest_rebuild_restores_only_blocks_that_a_recovery_has_kept() {
    for kept_count in [3, 9, 10] {
        let (disk, mut chain) = (start_without_segment().0, Chain::new(create_network()));
        chain.add_blocks(kept_count, 2, 10_000);
        chain.add_recovery();
        let kept_height = chain.blocks.len() as u64;
        write_block_after_gap(&disk, &mut chain);
        disk.remove_file("manifest").unwrap();
        let expected = [Height(kept_height + 1)..=Height(kept_height + 9)];
        let reader = open_reader(disk.clone(), &create_network()).unwrap();
        assert_eq!(reader.get_missing(), expected);
        for _ in 0..2 {
            let reader = open_disk(&disk, Options::default()).unwrap().reader;
            assert_eq!(reader.get_missing(), expected);
            reader.check_files().unwrap();
            assert_eq!(reader.get_missing(), expected);
            check_block(&reader, chain.get_block(kept_height)).unwrap();
        }
    }
}

#[test]
fn manifest_rebuild_keeps_blocks_of_evicted_branches() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    for _ in 0..20 {
        write_records(&mut opened, &chain.add_blocks(2, 1, 1_000));
        chain.add_recovery();
    }
    disk.remove_file("manifest").unwrap();
    let rebuilt = open_disk(&disk, Options::default()).unwrap();
    assert_eq!(rebuilt.restored.missing, []);
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_dropped_block_of_an_unrecorded_fork_does_not_return() {
    let (disk, lost_chain) = start_without_segment();
    let mut chain = Chain::new(create_network());
    chain.add_blocks(3, 2, 10_000);
    let reader = write_block_after_gap(&disk, &mut chain).reader;
    let lost_header = lost_chain.get_block(10).certified.header;
    assert_ne!(chain.get_block(10).certified.header, lost_header);
    let result = check_block(&reader, lost_chain.get_block(10));
    assert!(result.is_err(), "known issue");
}

#[test]
fn unreadable_block_after_the_manifest_returns() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    write_records(&mut opened, &chain.add_blocks(1, 2, 1_000));
    disk.fail_reads(
        "data-0000000000.log",
        FIRST_BATCH_OFFSET,
        Errno::IO,
        u64::MAX,
    );
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    disk.fail_reads("data-0000000000.log", FIRST_BATCH_OFFSET, Errno::IO, 0);
    write_records(&mut opened, &chain.add_blocks(1, 2, 1_000));
    opened.reader.check_files().unwrap();
    let missing = opened.reader.get_missing();
    disk.remove_file("manifest").unwrap();
    let rebuilt = open_disk(&disk, Options::default()).unwrap();
    assert_eq!(rebuilt.restored.missing, []);
    assert_eq!(missing, []);
}

#[test]
fn highest_blocks_that_a_start_could_not_read_return_at_the_next() {
    const NAME: &str = "data-0000000000.log";
    // The first `indexed_count` blocks are in the manifest, and the others only in the segment.
    for indexed_count in [0, 2, 5] {
        let (original, mut chain) = (create_disk(), Chain::new(create_network()));
        for block_count in [indexed_count, 5 - indexed_count] {
            let mut opened = open_disk(&original, Options::default()).unwrap();
            write_records(&mut opened, &chain.add_blocks(block_count, 2, 1_000));
        }
        let next_records = chain.add_blocks(1, 2, 1_000);
        let mut hidden_count = 0;
        for offset in (FIRST_FRAME_OFFSET..read_file(&original, NAME).len() as u64).step_by(7) {
            let disk = original.take_snapshot();
            disk.fail_reads(NAME, offset, Errno::IO, u64::MAX);
            let height = open_disk(&disk, Options::default())
                .unwrap()
                .reader
                .get_height();
            hidden_count += usize::from(height < Height(5));
            disk.fail_reads(NAME, offset, Errno::IO, 0);
            let reader = open_reader(disk.clone(), &chain.network).unwrap();
            assert_eq!(reader.get_height(), Height(5), "offset {offset}");
            let mut opened = open_disk(&disk, Options::default()).unwrap();
            assert_eq!(opened.reader.get_height(), Height(5), "offset {offset}");
            write_records(&mut opened, &next_records);
            opened.reader.check_files().unwrap();
            write_records(&mut opened, &[]);
            let reader = open_disk(&disk, Options::default()).unwrap().reader;
            (chain.blocks.iter()).for_each(|it| check_block(&reader, it).unwrap());
        }
        assert!(hidden_count > 0);
    }
}

#[test]
fn strict_start_fails_instead_of_omitting_unreadable_data() {
    let (original, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&original, Options::default()).unwrap();
    write_records(&mut opened, &chain.add_blocks(2, 2, 1_000));
    for name in ["data-0000000000.log", "manifest", "votes.log"] {
        let disk = original.take_snapshot();
        let open = || {
            morrow_storage::open(
                StrictDisk(disk.clone()),
                &chain.network,
                VALIDATOR,
                Options::default(),
            )
        };
        let offset = if name.starts_with("data") {
            FIRST_BATCH_OFFSET
        } else {
            FIRST_FRAME_OFFSET
        };
        disk.fail_reads(name, offset, Errno::IO, u64::MAX);
        assert!(matches!(open(), Err(StorageError::ReadFailed { file, .. }) if file == name));
        disk.fail_reads(name, offset, Errno::IO, 0);
        let reopened = open().unwrap();
        assert_eq!(reopened.reader.get_height(), Height(2));
        assert_eq!(reopened.restored.log, opened.restored.log);
        assert_eq!(reopened.report, Default::default());
    }
}

#[test]
fn salvage_stays_due_after_a_read_error() {
    let options = Options {
        has_salvage: true,
        ..Options::default()
    };
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    write_records(
        &mut open_disk(&disk, options).unwrap(),
        &chain.add_blocks(3, 2, 1_000),
    );
    for (failure_count, is_complete) in [(u64::MAX, false), (0, true)] {
        disk.fail_reads(
            "data-0000000000.log",
            FIRST_BATCH_OFFSET,
            Errno::IO,
            failure_count,
        );
        let reader = open_disk(&disk, options).unwrap().reader;
        let names = reader.list_unsalvaged_segments().unwrap();
        assert_eq!(names, ["data-0000000000.log"]);
        let found = reader.salvage_segments(&names).unwrap();
        assert_eq!(reader.finish_salvage(&names, &found).unwrap(), is_complete);
        assert_eq!(
            reader.list_unsalvaged_segments().unwrap().is_empty(),
            is_complete
        );
    }
}
