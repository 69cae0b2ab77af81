//! Real files, ownership of a directory, and concurrent readers.

use std::sync::atomic::{AtomicBool, Ordering};

use morrow_crypto::Digest;
use morrow_storage::{
    Disk, FileDisk, Lookup, MemoryDisk, Options, StorageError, UnopenedDirectory, VoteLog, open,
    open_reader, read_evidence,
};
use morrow_types::{DataRecord, LogRecord, Network, ValidatorIndex};

use crate::chain::*;

#[test]
fn a_directory_is_created_and_locked_until_every_part_is_dropped() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("validator/data");
    assert!(FileDisk::open_read_only(&path).is_err());
    let disk = FileDisk::open(&path).unwrap();
    let reader = open(disk, &create_network(), VALIDATOR, Options::default())
        .unwrap()
        .reader;
    let error = FileDisk::open(&path).unwrap_err();
    assert!(error.to_string().contains("locked by another process"));
    assert!(reader.check_space().unwrap().1.total_bytes > 0);
    drop(reader);
    FileDisk::open(&path).unwrap();
    assert!(
        FileDisk::open_read_only(&path)
            .unwrap()
            .create_file("file")
            .is_err()
    );
    assert!(FileDisk::open(path.join("manifest")).is_err());
}

#[test]
fn a_deleted_directory_fails_the_next_sync_and_its_successor_is_untouched() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("data");
    let disk = FileDisk::open(&path).unwrap();
    let mut opened = open(disk, &create_network(), VALIDATOR, create_small_options()).unwrap();
    std::fs::remove_dir_all(&path).unwrap();
    let successor = FileDisk::open(&path).unwrap();

    opened.vote_log.append(&LogRecord::VoteFloor(None)).unwrap();
    let error = opened.vote_log.sync().unwrap_err();
    assert_eq!(
        error.to_string(),
        "cannot sync votes.log: the file was deleted"
    );
    let records = Chain::new(create_network()).add_blocks(9, 50, 1_000);
    assert!(
        records
            .iter()
            .any(|record| opened.data_log.append(record).is_err())
    );
    assert!(successor.list_files().unwrap().is_empty());
}

#[cfg(target_os = "linux")]
#[test]
fn descriptors_do_not_grow_with_the_history() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().canonicalize().unwrap();
    let count_descriptors = || {
        let entries = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        let targets = entries.filter_map(|entry| entry.path().read_link().ok());
        targets.filter(|target| target.starts_with(&path)).count()
    };
    let disk = FileDisk::open(&path).unwrap();
    let mut opened = open(disk, &create_network(), VALIDATOR, create_small_options()).unwrap();
    let initial_count = count_descriptors();
    let mut chain = Chain::new(create_network());
    for _ in 0..4 {
        write_records(&mut opened, &chain.add_blocks(10, 50, 1_000));
        for block in &chain.blocks {
            check_block(&opened.reader, block).unwrap();
        }
        assert!((initial_count + 1..=initial_count + 8).contains(&count_descriptors()));
        opened.reader.clear_caches();
        assert_eq!(count_descriptors(), initial_count);
    }
}

fn read_files(disk: &MemoryDisk) -> Vec<(Vec<u8>, String)> {
    let names = disk.list_files().unwrap().into_iter();
    names.map(|name| (read_file(disk, &name), name)).collect()
}

#[test]
fn any_one_file_of_another_owner_or_version_is_refused_and_nothing_changes() {
    let original = create_disk();
    let mut opened = open_disk(&original, Options::default()).unwrap();
    write_records(&mut opened, &[DataRecord::Evidence(create_evidence(0))]);
    for (mut bytes, name) in read_files(&original) {
        let disk = MemoryDisk::new();
        write_file(&disk, &name, &bytes);
        let other_network = Network {
            id: Digest::ZERO,
            ..create_network()
        };
        let result = open(disk.clone(), &other_network, VALIDATOR, Options::default());
        assert!(matches!(result, Err(StorageError::WrongNetwork { .. })));
        let result = open(
            disk.clone(),
            &create_network(),
            ValidatorIndex(0),
            Options::default(),
        );
        assert!(matches!(result, Err(StorageError::WrongValidator { .. })));

        bytes[8] = 7;
        let checksum = crc32fast::hash(&[&[0; 8], &bytes[..46]].concat());
        bytes[46..50].copy_from_slice(&checksum.to_le_bytes());
        assert_eq!(read_files(&disk).len(), 1);
        write_file(&disk, &name, &bytes);
        let result = open_disk(&disk, Options::default());
        assert!(matches!(
            result,
            Err(StorageError::UnsupportedVersion { version: 7, .. })
        ));
        assert_eq!(read_files(&disk), [(bytes, name)]);
    }
}

#[test]
fn readers_run_concurrently_with_writes() {
    read_during_writes(None);
}

#[test]
fn readers_run_concurrently_with_retention() {
    read_during_writes(Some(0));
}

fn read_during_writes(retention_ms: Option<u64>) {
    let root = tempfile::tempdir().unwrap();
    let network = create_network();
    let options = Options {
        retention_ms,
        ..create_small_options()
    };
    let disk = FileDisk::open(root.path()).unwrap();
    let mut opened = open(disk, &network, VALIDATOR, options).unwrap();
    write_records(&mut opened, &[DataRecord::Evidence(create_evidence(3))]);
    let mut chain = Chain::new(network);
    let records = chain.add_blocks(150, 12, 5_000);
    let (reader, is_done) = (opened.reader.clone(), AtomicBool::new(false));
    let open_read_only = || FileDisk::open_read_only(root.path()).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                for block in &chain.blocks[..reader.get_height().0 as usize] {
                    match find_transfer(&reader, block.body.get(0).unwrap()).unwrap() {
                        Lookup::Found(receipt) => assert_eq!(Some(receipt), block.get_receipt(0)),
                        lookup => assert_eq!(lookup, Lookup::Pruned),
                    }
                }
                assert!(scrub_blocks(&reader, 1).is_empty());
            }
        });
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                let height = reader.get_height();
                let outside = open_reader(open_read_only(), &network).unwrap();
                if retention_ms.is_none() {
                    assert!(outside.get_height() >= height);
                    assert_eq!(outside.get_missing(), []);
                }
                let evidence = read_evidence(open_read_only(), &network).unwrap();
                assert_eq!(evidence, [create_evidence(3)]);
            }
        });
        records
            .chunks(2)
            .for_each(|pair| write_records(&mut opened, pair));
        is_done.store(true, Ordering::Relaxed);
    });
    let outside = open_reader(open_read_only(), &network).unwrap();
    check_block(&outside, chain.get_block(150)).unwrap();
}

#[test]
fn no_step_of_a_start_takes_an_unreadable_vote_log_for_a_lost_one() {
    let (root, network) = (tempfile::tempdir().unwrap(), create_network());
    let disk = std::sync::Arc::new(FileDisk::open(root.path()).unwrap().with_readable_votes());
    // A read at the start of that file gives EIO.
    std::os::unix::fs::symlink("/proc/self/mem", root.path().join("votes.log")).unwrap();
    let directory = UnopenedDirectory::new(disk.clone(), &network, VALIDATOR);
    let open_log = || open(disk.clone(), &network, VALIDATOR, Options::default()).map(drop);
    for result in [
        VoteLog::read_records(disk.clone(), &network).map(drop),
        directory.read_vote_log().map(drop),
        directory.replace_vote_log(Vec::new()),
        open_log(),
    ] {
        assert!(
            matches!(result, Err(StorageError::ReadFailed { .. })),
            "{result:?}"
        );
    }
    VoteLog::mark_lost(disk.clone()).unwrap();
    open_log().unwrap();
}
