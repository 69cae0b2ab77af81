//! Blocks that a new generation abandons.

use morrow_crypto::Bls;
use morrow_storage::{ArchiveReader, Disk, DiskFault, MemoryDisk, Options, UnopenedDirectory};
use morrow_types::{CertifiedHeader, Configuration, Genesis, Height, Parameters};
use rustix::io::Errno;

use crate::chain::*;
use crate::read_errors::{
    FIRST_BATCH_OFFSET, append_block_after_gap, open_without_segment, start_without_segment,
};

/// Returns the names of the archives, or `None` if the disk fails.
fn abandon_blocks_above(disk: &MemoryDisk, kept_height: u64) -> Option<Vec<String>> {
    let directory = UnopenedDirectory::new(disk.clone(), &create_network(), VALIDATOR);
    let is_abandoned = |certified: &CertifiedHeader| certified.header.height.0 > kept_height;
    Some(
        directory
            .abandon_blocks(is_abandoned, &[Height(kept_height)])
            .ok()?
            .archive_names,
    )
}

fn write_blocks(count: usize, options: Options) -> MemoryDisk {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, options).unwrap();
    (0..count).for_each(|_| write_records(&mut opened, &chain.add_blocks(1, 2, 10_000)));
    disk
}

/// Writes two other blocks after block 3, and checks the log with and without its manifest.
fn check_continuation(disk: &MemoryDisk, options: Options) {
    let mut chain = Chain::new(create_network());
    chain.add_blocks(3, 2, 10_000);
    let mut opened = open_disk(disk, options).unwrap();
    assert!(opened.restored.batches.is_empty());
    write_records(&mut opened, &chain.add_blocks(2, 1, 9_000));
    for _ in 0..2 {
        let reader = open_disk(disk, options).unwrap().reader;
        assert_eq!(reader.get_height(), Height(5));
        assert_eq!(reader.get_missing(), []);
        (4..=5).for_each(|height| check_block(&reader, chain.get_block(height)).unwrap());
        disk.remove_file("manifest").unwrap();
    }
}

#[test]
fn power_cut_at_any_step_leaves_the_abandoned_blocks_in_one_archive() {
    let original = write_blocks(10, create_small_options());
    for operation_count in 0.. {
        let disk = original.take_snapshot();
        disk.fail_operation(operation_count, DiskFault::PowerCut);
        let is_complete = abandon_blocks_above(&disk, 3).is_some();
        disk.lose_power(operation_count);
        abandon_blocks_above(&disk, 3).unwrap();

        let mut names = disk.list_files().unwrap();
        names.retain(|name| name.starts_with("abandoned"));
        assert_eq!(names.len(), 1, "{names:?}");
        let bytes = read_file(&disk, &names[0]);
        let mut archive = ArchiveReader::new(&bytes[..], &create_network()).unwrap();
        let heights = std::iter::from_fn(|| archive.read_chunk().unwrap())
            .map(|chunk| chunk.certified.header.height.0);
        assert!(heights.eq(4..=10));
        check_continuation(&disk, create_small_options());
        if is_complete {
            return assert!(operation_count > 10);
        }
    }
}

#[test]
fn manifest_rebuild_restores_no_abandoned_block_that_a_start_could_not_read() {
    let (disk, mut chain) = (start_without_segment().0, Chain::new(create_network()));
    let mut opened = open_without_segment(&disk, Options::default());
    write_records(&mut opened, &chain.add_blocks(3, 2, 10_000));
    let bytes = read_file(&disk, "data-0000000000.log");
    disk.remove_file("data-0000000000.log").unwrap();
    assert_eq!(abandon_blocks_above(&disk, 3), Some(Vec::new()));
    write_file(&disk, "data-0000000000.log", &bytes);
    check_continuation(&disk, Options::default());
}

#[test]
fn log_continues_below_its_pruned_blocks() {
    let options = Options {
        retention_ms: Some(60_000),
        ..create_small_options()
    };
    let disk = write_blocks(100, options);
    assert!(open_disk(&disk, options).unwrap().reader.get_first_height() > Height(5));
    abandon_blocks_above(&disk, 3).unwrap();
    let mut opened = open_disk(&disk, options).unwrap();
    write_records(
        &mut opened,
        &Chain::new(create_network()).add_blocks(3, 2, 10_000),
    );
    check_continuation(&disk, options);
}

#[test]
fn unread_blocks_return_below_a_gap_unless_they_are_abandoned() {
    for (is_abandoned, first_missing_height) in [(false, 11), (true, 1)] {
        let disk = write_blocks(10, Options::default());
        let fail_reads =
            |count| disk.fail_reads("data-0000000000.log", FIRST_BATCH_OFFSET, Errno::IO, count);
        fail_reads(u64::MAX);
        assert_eq!(
            open_disk(&disk, Options::default())
                .unwrap()
                .reader
                .get_height(),
            Height(0)
        );
        if is_abandoned {
            abandon_blocks_above(&disk, 0).unwrap();
        }
        let opened = open_disk(&disk, Options::default()).unwrap();
        fail_reads(0);
        let mut chain = Chain::new(create_network());
        chain.add_blocks(10, 2, 10_000);
        let reader = append_block_after_gap(opened, &mut chain).reader;
        assert_eq!(
            reader.get_missing(),
            [Height(first_missing_height)..=Height(19)]
        );
    }
}

#[test]
fn blocks_that_exceed_the_free_space_stay_readable_under_second_names() {
    let (original, mut chain) = (
        write_blocks(60, create_small_options()),
        Chain::new(create_network()),
    );
    (0..60).for_each(|_| drop(chain.add_blocks(1, 2, 10_000)));
    let space = original.get_space().unwrap();
    for operation_count in 0.. {
        let disk = original.take_snapshot();
        disk.set_capacity(Some(space.total_bytes - space.free_bytes + (8 << 10)));
        disk.fail_operation(operation_count, DiskFault::PowerCut);
        let is_complete = abandon_blocks_above(&disk, 3).is_some();
        disk.lose_power(operation_count);
        abandon_blocks_above(&disk, 3).unwrap();
        disk.set_capacity(None);
        check_continuation(&disk, create_small_options());

        let evidence = MemoryDisk::new();
        for name in disk.list_files().unwrap() {
            if let Some(index) = name.find("-data-") {
                write_file(&evidence, &name[index + 1..], &read_file(&disk, &name));
            }
        }
        let reader = morrow_storage::open_reader(evidence, &create_network()).unwrap();
        (4..=60).for_each(|height| check_chunks(&reader, chain.get_block(height)).unwrap());
        if is_complete {
            return;
        }
    }
}

#[test]
fn linked_segments_keep_their_abandoned_handovers() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    (0..60).for_each(|_| write_records(&mut opened, &chain.add_blocks(1, 2, 10_000)));
    let genesis = Genesis::deal::<Bls>(4, 3, Parameters::default(), [1; 32]).0;
    let mut configuration = Configuration::from_genesis(&genesis);
    configuration.change = configuration.create_change();
    write_records(&mut opened, &chain.add_handover(configuration));
    let (expected, space) = (read_file(&disk, "epochs.log"), disk.get_space().unwrap());
    drop(opened);
    disk.set_capacity(Some(space.total_bytes - space.free_bytes + (8 << 10)));

    let names = abandon_blocks_above(&disk, 3).unwrap();
    let name = names.iter().find(|it| it.ends_with("-epochs.log"));
    assert!(read_file(&disk, name.expect("the epoch log has a link")) == expected);
    assert!(read_file(&disk, "epochs.log").len() < expected.len());
}
