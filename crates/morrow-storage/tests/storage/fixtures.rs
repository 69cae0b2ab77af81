//! Committed files that pin each format version. A new version adds a directory and keeps these.
//!
//! To write a new one: `cargo test -p morrow-storage -- --ignored write_fixtures`.

use std::fs;
use std::path::PathBuf;

use morrow_storage::{Disk, MemoryDisk, Options, STORAGE_FORMAT_VERSION};
use morrow_types::{DataRecord, HashedBatch, LogRecord, ProposalVersion, View};

use crate::archive::{create_certified_chain, create_verifier, export, verify};
use crate::chain::*;
use crate::votes::create_versioned_records;

const ARCHIVE_NAME: &str = "blocks.archive";

fn get_directory(version: u32) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/v{version}"))
}

fn create_log(version: ProposalVersion) -> Vec<LogRecord> {
    let floors = [
        LogRecord::VoteFloor(Some(View(3))),
        LogRecord::PruneFloor(View(5)),
    ];
    [&floors[..], &create_versioned_records(version, 5)].concat()
}

/// Writes every kind of frame, some before the manifest and some after it.
fn create_files(version: ProposalVersion) -> (MemoryDisk, Chain) {
    let options = Options {
        segment_bytes: 4_000,
        manifest_interval_blocks: 2,
        ..create_small_options()
    };
    let disk = create_disk();
    let mut opened = open_disk(&disk, options).unwrap();
    for record in create_log(version) {
        opened.vote_log.append(&record).unwrap();
    }
    opened.vote_log.sync().unwrap();
    let mut chain = create_certified_chain();
    chain.proposal_version = version;
    chain.add_blocks(1, 2, 1_000);
    write_records(&mut opened, &chain.add_blocks(1, 20, 1_000));
    write_records(&mut opened, &[create_stray_batch(0), chain.fetch_block(1)]);
    let evidence = DataRecord::Evidence(create_evidence(1));
    write_records(
        &mut opened,
        &[chain.add_block(1_000), chain.add_batch(2, 1, 0), evidence],
    );
    write_file(&disk, ARCHIVE_NAME, &export(&opened.reader, 1, 3).unwrap());
    (disk, chain)
}

fn load_fixtures(version: u32) -> MemoryDisk {
    let disk = MemoryDisk::new();
    for entry in fs::read_dir(get_directory(version))
        .unwrap()
        .map(Result::unwrap)
    {
        write_file(
            &disk,
            entry.file_name().to_str().unwrap(),
            &fs::read(entry.path()).unwrap(),
        );
    }
    disk
}

#[test]
fn version_1_files_are_read() {
    check_fixtures(1, ProposalVersion::V1);
}

#[test]
fn version_2_files_are_read() {
    check_fixtures(2, ProposalVersion::V2);
}

#[test]
fn version_3_files_are_read() {
    check_fixtures(3, ProposalVersion::V3);
}

#[test]
fn version_4_files_are_read() {
    check_fixtures(4, ProposalVersion::V4);
}

#[test]
fn version_5_files_are_read() {
    check_fixtures(5, ProposalVersion::V5);
}

#[test]
fn version_6_files_are_read() {
    check_fixtures(6, ProposalVersion::V5);
}

/// A build that reads only version 1 checks this file first, before it writes anything.
#[test]
fn opening_version_1_files_raises_the_version_of_the_vote_log() {
    let disk = load_fixtures(1);
    let expected = open_disk(&disk, Options::default()).unwrap().restored;
    assert_eq!(
        read_file(&disk, "votes.log")[8..12],
        STORAGE_FORMAT_VERSION.to_le_bytes()
    );
    let actual = open_disk(&disk, Options::default()).unwrap().restored;
    assert_eq!(
        (actual.log, actual.batches),
        (expected.log, expected.batches)
    );
}

#[test]
fn earlier_proposals_keep_their_bytes() {
    for (format_version, version) in [
        (1, ProposalVersion::V1),
        (2, ProposalVersion::V2),
        (3, ProposalVersion::V3),
        (4, ProposalVersion::V4),
    ] {
        let bytes = morrow_types::encode(&create_finality(version, 5).proposal);
        let file = read_file(&load_fixtures(format_version), "votes.log");
        assert!(file.windows(bytes.len()).any(|window| window == bytes));
    }
}

fn check_fixtures(format_version: u32, version: ProposalVersion) {
    let (disk, chain) = (load_fixtures(format_version), create_files(version).1);
    let opened = open_disk(&disk, Options::default()).unwrap();
    assert_eq!(opened.restored.log, create_log(version));
    assert_eq!(opened.restored.batches.len(), 2);
    for batch in &opened.restored.batches {
        assert!(
            HashedBatch::from_batch(batch).is_some(),
            "{:?} has another digest",
            batch.id
        );
    }
    assert_eq!(opened.restored.evidence, [create_evidence(1)]);
    for block in &chain.blocks {
        check_block(&opened.reader, block).unwrap();
    }
    morrow_storage::SenderIndexer::new(&opened.reader)
        .update_index()
        .unwrap();
    for transfer in chain.blocks.iter().flat_map(|block| block.body.iter()) {
        crate::senders::check_listing(&opened.reader, &chain, transfer.get_sender(), 1);
    }
    let archive = read_file(&disk, ARCHIVE_NAME);
    assert_eq!(verify(&archive, &create_verifier()).unwrap().len(), 3);
}

#[test]
fn the_current_version_is_written_byte_for_byte() {
    let (actual, expected) = (
        create_files(ProposalVersion::CURRENT).0,
        load_fixtures(STORAGE_FORMAT_VERSION),
    );
    assert_eq!(actual.list_files().unwrap(), expected.list_files().unwrap());
    for name in expected.list_files().unwrap() {
        assert!(
            read_file(&actual, &name) == read_file(&expected, &name),
            "{name} differs"
        );
    }
}

#[test]
#[ignore = "writes into the source tree"]
fn write_fixtures() {
    let (disk, directory) = (
        create_files(ProposalVersion::CURRENT).0,
        get_directory(STORAGE_FORMAT_VERSION),
    );
    fs::create_dir(&directory).expect("the fixtures of a version never change");
    for name in disk.list_files().unwrap() {
        fs::write(directory.join(&name), read_file(&disk, &name)).unwrap();
    }
}
