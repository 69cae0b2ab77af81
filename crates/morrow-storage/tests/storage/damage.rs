//! Torn and damaged segments, index files and manifests.

use morrow_storage::{Disk, Lookup, MemoryDisk, Opened, Options, Resolution, StorageError};
use morrow_types::{DataRecord, Height, encode};

use crate::chain::*;

const FIRST_SEGMENT: &str = "data-0000000000.log";

/// Returns three segments and five blocks, of which the last two follow the manifest.
fn write_history() -> (MemoryDisk, Chain, Options) {
    let options = Options {
        segment_bytes: 2_500,
        manifest_interval_blocks: 3,
        ..create_small_options()
    };
    let disk = create_disk();
    let mut opened = open_disk(&disk, options).unwrap();
    let mut chain = Chain::new(create_network());
    for _ in 0..5 {
        write_records(&mut opened, &chain.add_blocks(1, 4, 19_000));
    }
    let evidence = DataRecord::Evidence(create_evidence(0));
    write_records(&mut opened, &[chain.add_batch(0, 1, 0), evidence]);
    (disk, chain, options)
}

/// Asserts that every read is right or refused, and that fetching the refused blocks repairs all.
fn check_and_repair(mut opened: Opened, chain: &Chain) -> usize {
    let reader = opened.reader.clone();
    // A start that lost the highest blocks restores their batches as unordered.
    let lost_blocks = &chain.blocks[reader.get_height().0 as usize..];
    for batch in &opened.restored.batches {
        let mut lost_parts = lost_blocks.iter().flat_map(|block| &block.body.parts);
        assert!(
            chain.unordered.contains(batch)
                || lost_parts
                    .any(|part| part.batch == Some(batch.id) && part.transfers == batch.transfers)
        );
    }
    assert!(
        opened
            .restored
            .evidence
            .iter()
            .all(|e| *e == create_evidence(0))
    );
    for block in &opened.restored.window {
        let expected = &chain.get_block(block.height.0).body.keys;
        assert!(
            block.keys.len() == expected.len() && expected.iter().all(|k| block.keys.contains(k))
        );
    }
    for block in &chain.blocks {
        for (transfer, position) in block.body.iter().zip(0..) {
            match find_transfer(&reader, transfer) {
                Ok(Lookup::Found(receipt)) => {
                    assert_eq!(Some(receipt), block.get_receipt(position))
                }
                Ok(Lookup::Incomplete | Lookup::Pending) | Err(StorageError::Damaged(_)) => {}
                other => panic!("unexpected lookup {other:?}"),
            }
        }
        if let Ok(Some(_)) = reader.read_header(block.certified.header.height) {
            let result = check_chunks(&reader, block);
            assert!(matches!(result, Ok(()) | Err(StorageError::Damaged(_))));
        }
    }
    scrub_blocks(&reader, 1);
    let missing = reader
        .get_missing()
        .into_iter()
        .flat_map(|r| r.start().0..=r.end().0);
    // The start and `take_damaged_heights` together name each missing block once.
    let missing_at_start = opened.restored.missing.iter();
    let mut reported = Vec::from_iter(missing_at_start.flat_map(|r| r.start().0..=r.end().0));
    reported.extend(reader.take_damaged_heights().iter().map(|height| height.0));
    reported.sort();
    assert_eq!(reported, Vec::from_iter(missing.clone()));
    let heights = missing.chain(reader.get_height().0 + 1..=chain.blocks.len() as u64);
    let repairs: Vec<_> = heights.map(|height| chain.fetch_block(height)).collect();
    write_records(&mut opened, &repairs);
    for block in &chain.blocks {
        check_block(&reader, block).unwrap();
    }
    assert!(scrub_blocks(&reader, usize::MAX).is_empty());
    repairs.len()
}

#[test]
fn a_flipped_bit_in_any_byte_is_never_served_and_is_repaired() {
    let (original, chain, options) = write_history();
    let (mut byte_count, mut repaired_count) = (0, 0);
    for name in original.list_files().unwrap() {
        for offset in 0..read_file(&original, &name).len() as u64 {
            for is_running in [false, true] {
                let disk = original.take_snapshot();
                let running = is_running.then(|| open_disk(&disk, options).unwrap());
                disk.flip_bit(&name, offset * 8 + offset % 8);
                let opened = running.unwrap_or_else(|| open_disk(&disk, options).unwrap());
                repaired_count += usize::from(check_and_repair(opened, &chain) > 0);
                let opened = open_disk(&disk.take_durable_snapshot(), options).unwrap();
                assert_eq!(check_and_repair(opened, &chain), 0, "{name} at {offset}");
                // The vote log takes at least two pages, whatever size the options ask for.
                byte_count +=
                    usize::from(name != "votes.log" || offset < options.vote_log_bytes.into());
            }
        }
    }
    assert!(
        repaired_count > byte_count / 2,
        "{repaired_count} of {byte_count}"
    );
}

#[test]
fn a_deleted_or_truncated_file_is_never_served_and_is_repaired() {
    let (original, chain, options) = write_history();
    for name in original.list_files().unwrap() {
        let bytes = read_file(&original, &name);
        for length in (0..bytes.len()).map(Some).chain([None]) {
            let disk = original.take_snapshot();
            match length {
                Some(length) => write_file(&disk, &name, &bytes[..length]),
                None => disk.remove_file(&name).unwrap(),
            }
            check_and_repair(open_disk(&disk, options).unwrap(), &chain);
            let opened = open_disk(&disk.take_durable_snapshot(), options).unwrap();
            assert_eq!(check_and_repair(opened, &chain), 0, "{name} at {length:?}");
        }
    }
}

#[test]
fn an_unsynced_block_cut_at_every_byte_is_trimmed() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    write_records(&mut opened, &chain.add_blocks(1, 4, 1_000));
    write_records(&mut opened, &[chain.add_batch(0, 4, 0)]);
    let (synced, before) = (disk.take_snapshot(), read_file(&disk, FIRST_SEGMENT));
    let block = chain.add_block(1_000);
    write_records(&mut opened, std::slice::from_ref(&block));
    let after = read_file(&disk, FIRST_SEGMENT);
    for length in before.len()..after.len() {
        let disk = synced.take_snapshot();
        write_file(
            &disk,
            FIRST_SEGMENT,
            &[&before, &after[before.len()..length]].concat(),
        );
        let mut opened = open_disk(&disk, Options::default()).unwrap();
        assert_eq!(opened.reader.get_height(), Height(1));
        assert_eq!(opened.restored.batches.len(), 1);
        write_records(&mut opened, std::slice::from_ref(&block));
        let opened = open_disk(&disk.take_durable_snapshot(), Options::default()).unwrap();
        assert_eq!(check_and_repair(opened, &chain), 0);
    }
}

#[test]
fn a_start_without_manifest_and_index_rebuilds_them_from_the_segments() {
    let (disk, chain, options) = write_history();
    disk.remove_file("manifest").unwrap();
    disk.remove_file("index-0000000000.bin").unwrap();
    let opened = open_disk(&disk, options).unwrap();
    assert_eq!(opened.restored.batches, chain.unordered);
    assert_eq!(check_and_repair(opened, &chain), 0);
}

#[test]
fn damage_is_reported_until_the_repair_and_is_missing_after_a_restart() {
    let (disk, chain, options) = write_history();
    let mut opened = open_disk(&disk, options).unwrap();
    let transfer = chain.get_block(1).body.get(1).unwrap().to_transfer();
    let absent = create_transfer(START_MS, u64::MAX, 0);
    assert_eq!(opened.reader.resolve(&absent).unwrap(), Resolution::Expired);
    damage_bytes(&disk, &transfer.to_bytes());

    let is_damaged = |error| matches!(error, StorageError::Damaged(Height(1)));
    assert!(is_damaged(opened.reader.resolve(&transfer).unwrap_err()));
    assert!(is_damaged(
        opened.reader.read_chunk(Height(1), 0).unwrap_err()
    ));
    assert_eq!(
        opened.reader.resolve(&transfer).unwrap(),
        Resolution::Unknown
    );
    assert_eq!(opened.reader.resolve(&absent).unwrap(), Resolution::Unknown);

    write_records(
        &mut opened,
        &[2, 3, 4].map(|height| chain.fetch_block(height)),
    );
    let opened = open_disk(&disk, options).unwrap();
    assert_eq!(opened.restored.missing, [Height(1)..=Height(1)]);
    assert_eq!(check_and_repair(opened, &chain), 1);
}

#[test]
fn the_scrub_finds_damage_in_any_page_with_small_steps() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    write_records(&mut opened, &chain.add_blocks(5, 1_000, 1_000));
    for (height, position) in [(5, 998), (3, 0), (2, 600)] {
        damage_bytes(
            &disk,
            chain
                .get_block(height)
                .body
                .get(position)
                .unwrap()
                .as_bytes(),
        );
    }
    let mut cursor = Default::default();
    for _ in 0..3 {
        opened.reader.scrub(&mut cursor, 1).unwrap();
    }
    assert_eq!(scrub_blocks(&opened.reader, 1), [5, 3, 2]);
}

#[test]
fn a_scrub_that_starts_in_the_middle_wraps_around_before_its_pass_ends() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    write_records(&mut opened, &chain.add_blocks(5, 2, 1_000));
    for height in [1, 3, 5] {
        let transfer = chain.get_block(height).body.get(0).unwrap();
        damage_bytes(&disk, transfer.as_bytes());
    }
    let cursor = morrow_storage::ScrubCursor::start_at(Height(3));
    assert_eq!(finish_scrub(&opened.reader, cursor, 1), [3, 1, 5]);
}

#[test]
fn a_zeroed_first_sector_is_reported_and_removes_no_byte() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    write_records(&mut opened, &chain.add_blocks(5, 4, 1_000));
    let mut bytes = read_file(&disk, FIRST_SEGMENT);
    bytes[..512].fill(0);
    write_file(&disk, FIRST_SEGMENT, &bytes);

    let opened = open_disk(&disk, Options::default()).unwrap();
    assert_eq!(opened.report.damaged_segments, [FIRST_SEGMENT]);
    let found = opened
        .reader
        .salvage_segments(&opened.report.damaged_segments)
        .unwrap();
    assert!(check_chunks(&found, &chain.blocks[0]).is_err());
    for block in &chain.blocks[1..] {
        check_chunks(&found, block).unwrap();
    }
    assert_eq!(check_and_repair(opened, &chain), 5);
    open_disk(&disk, Options::default()).unwrap();
    assert_eq!(read_file(&disk, FIRST_SEGMENT)[512..], bytes[512..]);
}

#[test]
fn a_stale_manifest_and_a_deleted_segment_cost_no_later_segment() {
    let (disk, mut chain, options) = write_history();
    let manifest = read_file(&disk, "manifest");
    let mut opened = open_disk(&disk, options).unwrap();
    for _ in 0..10 {
        write_records(&mut opened, &chain.add_blocks(1, 4, 1_000));
    }
    write_file(&disk, "manifest", &manifest);
    disk.remove_file("data-0000000003.log").unwrap();
    let later_segment = read_file(&disk, "data-0000000004.log");

    let opened = open_disk(&disk, options).unwrap();
    assert!(read_file(&disk, "data-0000000004.log") == later_segment);
    assert_eq!(opened.reader.get_height(), Height(15));
    assert_eq!(opened.report.missing_segment_count, 1);
    assert!((1..=3).contains(&check_and_repair(opened, &chain)));
}

#[test]
fn a_damaged_permanent_log_is_reported_and_keeps_its_bytes() {
    let disk = create_disk();
    let records: Vec<_> = (0..8)
        .map(|index| DataRecord::Evidence(create_evidence(index)))
        .collect();
    // The first damage hides every record. The second leaves some, so the start rewrites the file.
    for (number, damaged_range) in [0..512, 600..601].into_iter().enumerate() {
        write_records(&mut open_disk(&disk, Options::default()).unwrap(), &records);
        let mut bytes = read_file(&disk, "evidence.log");
        let fill_byte = if number == 0 { 0 } else { !bytes[600] };
        bytes[damaged_range].fill(fill_byte);
        write_file(&disk, "evidence.log", &bytes);

        let opened = open_disk(&disk, Options::default()).unwrap();
        let copy_name = format!("evidence.log.damaged-{number}");
        assert_eq!(opened.restored.evidence.len(), number * 7);
        let durable = disk.take_durable_snapshot();
        assert_eq!(read_file(&durable, &copy_name), bytes);
        assert_eq!(opened.report.damaged_log_copies, [copy_name]);
        let reopened = open_disk(&durable, Options::default()).unwrap();
        assert_eq!(reopened.report, Default::default());
        assert_eq!(reopened.restored.evidence, opened.restored.evidence);
    }
}

/// Returns an open store in which the headers at `heights` are damaged and not yet read.
fn damage_headers(heights: &[u64]) -> (Opened, Chain) {
    let (disk, chain, options) = write_history();
    let opened = open_disk(&disk, options).unwrap();
    for height in heights {
        let certified = &chain.get_block(*height).certified;
        damage_bytes(&disk, &encode(&certified.header));
    }
    opened.reader.clear_caches();
    (opened, chain)
}

#[test]
fn damage_that_a_repair_finds_in_the_successor_is_reported() {
    let (mut opened, chain) = damage_headers(&[2, 3]);
    assert!(opened.reader.read_header(Height(2)).is_err());
    assert_eq!(opened.reader.take_damaged_heights(), [Height(2)]);
    write_records(&mut opened, &[chain.fetch_block(2)]);
    assert_eq!(opened.reader.take_damaged_heights(), [Height(3)]);
    assert_eq!(opened.reader.take_damaged_heights(), []);
}

#[test]
fn damage_that_the_file_check_finds_above_a_gap_is_reported() {
    let (opened, _) = damage_headers(&[2, 3]);
    assert!(opened.reader.read_header(Height(2)).is_err());
    opened.reader.check_files().unwrap();
    assert_eq!(opened.reader.take_damaged_heights(), [3, 2].map(Height));
}

#[test]
fn repaired_block_is_not_reported_as_damaged() {
    let (mut opened, chain) = damage_headers(&[2]);
    opened.reader.scrub_block(Height(2)).unwrap();
    write_records(&mut opened, &[chain.fetch_block(2)]);
    assert_eq!(opened.reader.take_damaged_heights(), []);
}

#[test]
fn salvage_stays_due_until_a_run_finishes_it() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let options = morrow_storage::Options {
        has_salvage: true,
        ..Default::default()
    };
    write_records(
        &mut open_disk(&disk, options).unwrap(),
        &chain.add_blocks(9, 2, 1_000),
    );
    damage_bytes(&disk, chain.get_block(4).body.get(0).unwrap().as_bytes());
    let names = open_disk(&disk, options).unwrap().report.damaged_segments;
    let reader = open_disk(&disk.take_durable_snapshot(), options)
        .unwrap()
        .reader;
    assert!(!names.is_empty());
    assert_eq!(reader.list_unsalvaged_segments().unwrap(), names);
    let found = reader.salvage_segments(&names).unwrap();
    assert!(reader.finish_salvage(&names, &found).unwrap());
    assert!(reader.list_unsalvaged_segments().unwrap().is_empty());
}
