//! Committed files that pin format version 1. A new version adds a directory and keeps this one.
//!
//! To write a new one: `cargo test -p morrow-storage -- --ignored write_fixtures`.

use std::fs;
use std::path::PathBuf;

use morrow_storage::{Disk, MemoryDisk, Options, STORAGE_FORMAT_VERSION};
use morrow_types::{DataRecord, LogRecord, View};

use crate::archive::{create_certified_chain, create_verifier, export, verify};
use crate::chain::*;
use crate::votes::create_view_records;

const ARCHIVE_NAME: &str = "blocks.archive";

fn get_directory(version: u32) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/v{version}"))
}

fn create_log() -> Vec<LogRecord> {
    let floors = [
        LogRecord::VoteFloor(Some(View(3))),
        LogRecord::PruneFloor(View(5)),
    ];
    [&floors[..], &create_view_records(5)].concat()
}

/// Writes every kind of frame, some before the manifest and some after it.
fn create_files() -> (MemoryDisk, Chain) {
    let options = Options {
        segment_bytes: 4_000,
        manifest_interval_blocks: 2,
        ..create_small_options()
    };
    let disk = create_disk();
    let mut opened = open_disk(&disk, options).unwrap();
    for record in create_log() {
        opened.vote_log.append(&record).unwrap();
    }
    opened.vote_log.sync().unwrap();
    let mut chain = create_certified_chain();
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
    let (disk, chain) = (load_fixtures(1), create_files().1);
    let opened = open_disk(&disk, Options::default()).unwrap();
    assert_eq!(opened.restored.log, create_log());
    assert_eq!(opened.restored.batches.len(), 2);
    assert_eq!(opened.restored.evidence, [create_evidence(1)]);
    for block in &chain.blocks {
        check_block(&opened.reader, block).unwrap();
    }
    let archive = read_file(&disk, ARCHIVE_NAME);
    assert_eq!(verify(&archive, &create_verifier()).unwrap().len(), 3);
}

#[test]
fn the_current_version_is_written_byte_for_byte() {
    let (actual, expected) = (create_files().0, load_fixtures(STORAGE_FORMAT_VERSION));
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
    let (disk, directory) = (create_files().0, get_directory(STORAGE_FORMAT_VERSION));
    fs::create_dir(&directory).expect("the fixtures of a version never change");
    for name in disk.list_files().unwrap() {
        fs::write(directory.join(&name), read_file(&disk, &name)).unwrap();
    }
}
