//! Pruning and free space.

use morrow_storage::{Disk, DiskSpace, Lookup, Options, Resolution, SpaceLevel, StorageError};
use morrow_types::{Configuration, DataRecord, Genesis, Height};

use crate::chain::*;

fn create_options(retention_ms: u64) -> Options {
    Options {
        retention_ms: Some(retention_ms),
        ..create_small_options()
    }
}

#[test]
fn disk_use_stays_flat_although_a_batch_is_never_ordered() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, create_options(100_000)).unwrap();
    let mut chain = Chain::new(create_network());
    let evidence = DataRecord::Evidence(create_evidence(1));
    write_records(&mut opened, &[create_stray_batch(0), evidence]);
    for _ in 0..500 {
        write_records(&mut opened, &chain.add_blocks(1, 20, 10_000));
        assert!(disk.get_used_bytes() < 160_000);
    }
    let opened = open_disk(&disk.take_durable_snapshot(), create_options(100_000)).unwrap();
    assert_eq!(opened.reader.get_first_height(), Height(489));
    assert_eq!(opened.restored.missing, []);
    assert_eq!(opened.restored.batches.len(), 1);
    assert_eq!(opened.restored.evidence.len(), 1);
    for height in 489..=500 {
        check_block(&opened.reader, chain.get_block(height)).unwrap();
    }
}

#[test]
fn a_pruned_range_says_pruned_even_after_retention_is_turned_off() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, create_options(0)).unwrap();
    let mut chain = Chain::new(create_network());
    write_records(&mut opened, &chain.add_blocks(30, 5, 10_000));
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    assert_eq!(opened.restored.window.last().unwrap().height, Height(24));
    write_records(&mut opened, &[chain.fetch_block(3)]);
    let reader = &opened.reader;
    assert_eq!(reader.get_first_height(), Height(24));
    assert_eq!(reader.read_chunk(Height(3), 0).unwrap(), None);
    let pruned = chain.get_block(23).body.get(0).unwrap().to_transfer();
    assert_eq!(reader.resolve(&pruned).unwrap(), Resolution::Pruned);
    for (offset_ms, expected) in [
        (269_999, Resolution::Pruned),
        (270_000, Resolution::Expired),
    ] {
        let absent = create_transfer(START_MS + offset_ms, u64::MAX, 0);
        assert_eq!(reader.resolve(&absent).unwrap(), expected);
    }
}

#[test]
fn retention_removes_whole_index_files() {
    let disk = create_disk();
    let options = Options {
        retention_ms: Some(0),
        segment_bytes: 1 << 20,
        ..Options::default()
    };
    let mut opened = open_disk(&disk, options).unwrap();
    let mut chain = Chain::new(create_network());
    for _ in 0..220 {
        write_records(&mut opened, &[(); 300].map(|()| chain.add_block(1_000)));
    }
    let names = disk.list_files().unwrap();
    assert!(
        names.len() <= 5 && !names.contains(&"index-0000000000.bin".into()),
        "{names:?}"
    );
    let opened = open_disk(&disk.take_durable_snapshot(), Options::default()).unwrap();
    for height in [1, 65_535, 65_536, 66_000] {
        let expected = chain.get_block(height).certified.header.timestamp_ms;
        assert_eq!(
            opened.reader.read_timestamp_ms(Height(height)).unwrap(),
            Some(expected)
        );
    }
    for height in [0, 66_001, u64::MAX] {
        assert_eq!(
            opened.reader.read_timestamp_ms(Height(height)).unwrap(),
            None
        );
    }
}

#[test]
fn a_filling_disk_warns_then_stops_and_a_retention_period_frees_it() {
    let disk = create_disk();
    disk.set_capacity(Some(500_000));
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    let mut chain = Chain::new(create_network());
    let mut levels = Vec::new();
    while levels.last() != Some(&SpaceLevel::Exhausted) {
        write_records(&mut opened, &chain.add_blocks(1, 10, 10_000));
        levels.push(opened.reader.check_space().unwrap().0);
    }
    levels.dedup();
    assert_eq!(
        levels,
        [
            SpaceLevel::Sufficient,
            SpaceLevel::Low,
            SpaceLevel::Exhausted
        ]
    );
    let opened = open_disk(&disk, create_options(0)).unwrap();
    assert_eq!(
        opened.reader.check_space().unwrap().0,
        SpaceLevel::Sufficient
    );
}

#[test]
fn a_full_disk_fails_the_write_and_loses_nothing_synced() {
    let disk = create_disk();
    disk.set_capacity(Some(100_000));
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    let mut chain = Chain::new(create_network());
    let error = loop {
        let records = chain.add_blocks(1, 10, 1_000);
        let result = records
            .iter()
            .try_for_each(|record| opened.data_log.append(record));
        if let Err(error) = result.and_then(|()| opened.data_log.sync()) {
            break error;
        }
    };
    assert!(matches!(&error, StorageError::Io { .. }));
    assert!(error.to_string().contains("No space left"), "{error}");
    disk.set_capacity(None);
    let reader = open_disk(&disk, create_small_options()).unwrap().reader;
    for block in &chain.blocks[..chain.blocks.len() - 1] {
        check_block(&reader, block).unwrap();
    }
}

#[test]
fn explicit_thresholds_replace_the_defaults() {
    let options = Options {
        warn_free_bytes: Some(100),
        stop_free_bytes: Some(10),
        ..Options::default()
    };
    let total_bytes = 1 << 40;
    let levels = [100, 99, 10, 9].map(|free_bytes| {
        options.get_space_level(DiskSpace {
            free_bytes,
            total_bytes,
        })
    });
    let expected = [
        SpaceLevel::Sufficient,
        SpaceLevel::Low,
        SpaceLevel::Low,
        SpaceLevel::Exhausted,
    ];
    assert_eq!(levels, expected);
}

#[test]
fn blocks_that_a_wiped_validator_will_never_fetch_are_pruned_at_once() {
    let options = Options {
        retention_ms: Some(0),
        ..Options::default()
    };
    let mut opened = open_disk(&create_disk(), options).unwrap();
    let mut chain = Chain::new(create_network());
    chain.add_blocks(20, 2, 10_000);
    let transfer = chain.get_block(2).body.get(0).unwrap();
    // The duplicate window of 50 s starts at block 15, so block 14 is the first retained one.
    for height in (14..=20).rev() {
        let lookup = find_transfer(&opened.reader, transfer).unwrap();
        assert_ne!(lookup, Lookup::Pruned, "before height {height}");
        write_records(&mut opened, &[chain.fetch_block(height)]);
    }
    let lookup = find_transfer(&opened.reader, transfer).unwrap();
    assert_eq!(lookup, Lookup::Pruned);
    assert_eq!(opened.reader.get_missing(), []);
}

#[test]
fn a_jump_of_block_time_prunes_nothing_until_blocks_fill_the_period() {
    let mut opened = open_disk(&create_disk(), create_options(1_000_000)).unwrap();
    let mut chain = Chain::new(create_network());
    write_records(&mut opened, &chain.add_blocks(20, 1, 10_000));
    chain.now_ms += 365 * 86_400_000;
    write_records(&mut opened, &chain.add_blocks(80, 1, 10_000));
    assert_eq!(opened.reader.get_first_height(), Height(1));
    write_records(&mut opened, &chain.add_blocks(10, 1, 10_000));
    assert_eq!(opened.reader.get_first_height(), Height(9));
}

#[test]
fn a_block_with_an_early_id_outlives_retention_until_the_id_expires() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, create_options(0)).unwrap();
    let mut chain = Chain::new(create_network());
    let early = create_transfer(START_MS + 4_000_000, u64::MAX, 0);
    // The second batch moves the block into a later segment than its first batch.
    let batches = [
        chain.add_transfers(0, std::slice::from_ref(&early)),
        chain.add_batch(1, 100, 0),
    ];
    write_records(&mut opened, &batches);
    for height in 1..=400 {
        write_records(&mut opened, &chain.add_blocks(1, 20, 10_000));
        assert!(disk.get_used_bytes() < 200_000);
        if height % 100 == 0 {
            drop(opened);
            if height == 200 {
                disk.remove_file("manifest").unwrap();
            }
            opened = open_disk(&disk, create_options(0)).unwrap();
            assert!(opened.reader.get_first_height() > Height(height - 10));
            assert_eq!(opened.restored.missing, []);
            assert_eq!(
                opened.restored.window.last().unwrap().keys,
                [early.to_ref().compute_key()]
            );
            check_block(&opened.reader, chain.get_block(1)).unwrap();
        }
    }
    let pruned = chain.get_block(2).body.get(0).unwrap().to_transfer();
    assert_eq!(opened.reader.resolve(&pruned).unwrap(), Resolution::Pruned);
    write_records(&mut opened, &chain.add_blocks(5, 20, 10_000));
    assert_eq!(opened.reader.resolve(&early).unwrap(), Resolution::Pruned);
    assert!(
        !disk
            .list_files()
            .unwrap()
            .contains(&"data-0000000000.log".into())
    );
}

#[test]
fn a_pruned_directory_with_an_early_id_opens_after_the_loss_of_its_index() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, create_options(0)).unwrap();
    let mut chain = Chain::new(create_network());
    let early = create_transfer(START_MS + 4_000_000, u64::MAX, 0);
    write_records(&mut opened, &[chain.add_transfers(0, &[early])]);
    write_records(&mut opened, &chain.add_blocks(30, 1, 10_000));
    drop(opened);
    // This start writes a manifest, so the next one replays no block.
    drop(open_disk(&disk, create_options(0)).unwrap());
    disk.remove_file("index-0000000000.bin").unwrap();

    let mut opened = open_disk(&disk, create_options(0)).unwrap();
    assert_eq!(opened.report.lost_block_count, 30);
    write_records(
        &mut opened,
        &[30, 1].map(|height| chain.fetch_block(height)),
    );
    for height in [30, 1] {
        check_block(&opened.reader, chain.get_block(height)).unwrap();
    }
}

#[test]
fn an_early_id_is_not_expired_while_its_block_is_missing() {
    let mut opened = open_disk(&create_disk(), create_small_options()).unwrap();
    let mut chain = Chain::new(create_network());
    let early = create_transfer(START_MS + 200_000, u64::MAX, 0);
    chain.add_transfers(0, std::slice::from_ref(&early));
    chain.add_block(10_000);
    write_records(&mut opened, &chain.add_blocks(30, 1, 10_000));
    assert_eq!(
        find_transfer(&opened.reader, early.to_ref()).unwrap(),
        Lookup::Incomplete
    );
    write_records(&mut opened, &[chain.fetch_block(1)]);
    check_block(&opened.reader, chain.get_block(1)).unwrap();
}

#[test]
fn jump_of_block_time_ages_no_block_at_four_blocks_per_interval() {
    let (disk, options) = (create_disk(), create_options(100_000));
    let mut chain = Chain::new(create_network());
    let interval_ms = chain.network.parameters.block_interval_ms / 4;
    let run_for = |chain: &mut Chain, duration_ms: u64| {
        let records = chain.add_blocks((duration_ms / interval_ms) as usize, 1, interval_ms);
        write_records(&mut open_disk(&disk, options).unwrap(), &records);
        open_disk(&disk, options).unwrap().reader.get_first_height()
    };
    assert_eq!(run_for(&mut chain, 60_000), Height(1));
    chain.add_jump(365 * 86_400_000);
    assert_eq!(run_for(&mut chain, 10_000), Height(1));
    assert_eq!(
        run_for(&mut chain, 100_000),
        Height(70_000 / interval_ms - 1)
    );
}

#[test]
fn change_to_a_shorter_interval_does_not_stop_retention() {
    let (disk, options) = (create_disk(), create_options(100_000));
    let mut chain = Chain::new(create_network());
    let genesis = Genesis::deal::<morrow_crypto::Bls>(4, 3, chain.network.parameters, [1; 32]).0;
    let mut configuration = Configuration::from_genesis(&genesis);
    configuration.change.epoch = 1;
    configuration.change.parameters.block_interval_ms = 1_000;
    let mut records = chain.add_blocks(20, 1, 10_000);
    records.extend(chain.add_handover(configuration));
    records.extend((0..54).map(|_| chain.add_block(1_000)));
    write_records(&mut open_disk(&disk, options).unwrap(), &records);
    // Block 15 is 105 s old.
    let opened = open_disk(&disk, options).unwrap();
    assert_eq!(opened.reader.get_first_height(), Height(15));
}

/// Catch-up counts every block with the latest interval, so storage must prune what it gives up.
#[test]
fn change_to_a_longer_interval_keeps_the_period_and_agrees_with_catch_up() {
    // Block 14 is 101 s old. Of the late blocks, 17 is the highest with over 5 successors of 20 s.
    for (earlier_interval_ms, expected_height) in [(10_000, 14), (40_000, 17)] {
        let (disk, options) = (create_disk(), create_options(100_000));
        let mut chain = Chain::new(create_network());
        let genesis =
            Genesis::deal::<morrow_crypto::Bls>(4, 3, chain.network.parameters, [1; 32]).0;
        let mut configuration = Configuration::from_genesis(&genesis);
        configuration.change.epoch = 1;
        configuration.change.parameters.block_interval_ms = 20_000;
        let mut records = chain.add_blocks(20, 1, earlier_interval_ms);
        records.extend(chain.add_handover(configuration));
        records.extend((0..2).map(|_| chain.add_block(20_000)));
        write_records(&mut open_disk(&disk, options).unwrap(), &records);
        let opened = open_disk(&disk, options).unwrap();
        assert_eq!(opened.reader.get_first_height(), Height(expected_height));
    }
}

#[test]
fn recurring_outages_do_not_stop_retention() {
    let mut opened = open_disk(&create_disk(), create_options(1_000_000)).unwrap();
    let mut chain = Chain::new(create_network());
    for outage_ms in [86_400_000, 200_000, 200_000, 200_000] {
        chain.add_jump(outage_ms);
        write_records(&mut opened, &chain.add_blocks(60, 1, 10_000));
    }
    // The last 100 of the 240 blocks fill the period.
    assert_eq!(opened.reader.get_first_height(), Height(139));
}

#[test]
fn start_with_a_retention_period_frees_a_volume_without_a_free_byte() {
    check_start_without_space(|disk| disk.set_capacity(Some(disk.get_used_bytes())));
}

#[test]
fn start_with_a_retention_period_frees_a_full_quota() {
    check_start_without_space(|disk| disk.set_quota(disk.get_used_bytes()));
}

#[test]
fn start_with_a_retention_period_frees_a_volume_without_a_free_inode() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    write_records(&mut opened, &chain.add_blocks(42, 10, 10_000));
    disk.set_inode_limit(disk.list_files().unwrap().len());
    let opened = open_disk(&disk, create_options(0)).unwrap();
    assert_eq!(opened.reader.get_first_height(), Height(36));
}

fn check_start_without_space(limit_space: fn(&morrow_storage::MemoryDisk)) {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    for _ in 0..42 {
        write_records(&mut opened, &chain.add_blocks(1, 10, 10_000));
    }
    limit_space(&disk);
    let opened = open_disk(&disk, create_options(0)).unwrap();
    assert_eq!(opened.report, Default::default());
    assert_eq!(opened.reader.get_first_height(), Height(36));
    for block in &chain.blocks[35..] {
        check_block(&opened.reader, block).unwrap();
    }
}

/// Returns what a wiped validator writes: a new block, then three of the `height` older ones, and so on.
fn create_recovery_records(chain: &mut Chain, height: u64) -> Vec<Vec<DataRecord>> {
    chain.add_blocks(height as usize, 10, 10_000);
    let mut missing = (1..=height).rev();
    let create_group = |_| {
        let mut records = chain.add_blocks(1, 10, 10_000);
        records.extend(missing.by_ref().take(3).map(|it| chain.fetch_block(it)));
        records
    };
    (0..height + 10).map(create_group).collect()
}

#[test]
fn recovery_needs_no_more_space_than_the_retention_period() {
    let measure_peak_bytes = |groups: Vec<Vec<DataRecord>>| {
        let (disk, mut peak_bytes) = (create_disk(), 0);
        for groups in groups.chunks(25) {
            let mut opened = open_disk(&disk, create_options(2_000_000)).unwrap();
            assert_eq!(opened.report, Default::default());
            for records in groups {
                write_records(&mut opened, records);
                peak_bytes = peak_bytes.max(disk.get_used_bytes());
            }
            assert_eq!(scrub_blocks(&opened.reader, usize::MAX), [0; 0]);
        }
        peak_bytes
    };
    let mut chain = Chain::new(create_network());
    let steady_bytes =
        measure_peak_bytes((0..300).map(|_| chain.add_blocks(1, 10, 10_000)).collect());
    let peak_bytes = measure_peak_bytes(create_recovery_records(
        &mut Chain::new(create_network()),
        200,
    ));
    assert!(
        peak_bytes < steady_bytes * 11 / 10,
        "{peak_bytes} against {steady_bytes}"
    );
}

#[test]
fn period_that_is_set_after_a_recovery_frees_the_fetched_blocks() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    chain.add_blocks(100, 10, 10_000);
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    for height in (1..=100).rev() {
        write_records(&mut opened, &[chain.fetch_block(height)]);
    }
    let full_bytes = disk.get_used_bytes();
    disk.set_capacity(Some(full_bytes));
    let reader = open_disk(&disk, create_options(200_000)).unwrap().reader;
    assert!(disk.get_used_bytes() < full_bytes * 3 / 4);
    assert_eq!(scrub_blocks(&reader, usize::MAX), [0; 0]);
}

/// Without a period, release 0.3.0 wrote every fetched block to an ordinary segment. Gaps of 9
/// blocks, which are too short for a history segment, produce that layout.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_period_frees_fetched_blocks_in_ordinary_segments() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    chain.add_blocks(100, 10, 10_000);
    let gap_heights = (1..100).rev().filter(|height| height % 10 != 0);
    let heights = (10..=100).step_by(10).chain(gap_heights);
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    for height in heights {
        write_records(&mut opened, &[chain.fetch_block(height)]);
    }
    let full_bytes = disk.get_used_bytes();
    let reader = open_disk(&disk, create_options(200_000)).unwrap().reader;
    assert!(reader.get_first_height() > Height(70));
    let used_bytes = disk.get_used_bytes();
    assert!(
        used_bytes < full_bytes * 3 / 4,
        "known issue: {used_bytes} of {full_bytes} bytes stay in use"
    );
}

#[test]
fn power_cut_during_a_recovery_loses_no_synced_block() {
    let (mut chain, options) = (Chain::new(create_network()), create_options(300_000));
    let groups = create_recovery_records(&mut chain, 30);
    for skipped_count in 0.. {
        let disk = create_disk();
        let mut log = open_disk(&disk, options).unwrap().data_log;
        disk.fail_operation(skipped_count, morrow_storage::DiskFault::PowerCut);
        let Some(synced_count) = groups.iter().position(|records| {
            let result = records.iter().try_for_each(|record| log.append(record));
            result.and_then(|()| log.sync()).is_err()
        }) else {
            return;
        };
        disk.lose_power(skipped_count);
        let opened = open_disk(&disk, options).unwrap();
        assert_eq!(opened.report.lost_files, [""; 0]);
        for record in groups[..synced_count].iter().flatten() {
            if let DataRecord::Block(block) = record
                && block.certified.header.height >= opened.reader.get_first_height()
            {
                check_chunks(&opened.reader, block).unwrap();
            }
        }
    }
}

#[test]
fn retention_waits_for_the_sender_index() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let options = Options {
        has_sender_indexer: true,
        sender_run_blocks: 4,
        ..create_options(0)
    };
    write_records(
        &mut open_disk(&disk, options).unwrap(),
        &chain.add_blocks(30, 5, 10_000),
    );
    let reader = open_disk(&disk, options).unwrap().reader;
    assert_eq!(reader.get_first_height(), Height(1));
    morrow_storage::SenderIndexer::new(&reader)
        .update_index()
        .unwrap();
    let reader = open_disk(&disk, options).unwrap().reader;
    assert_eq!(reader.get_first_height(), Height(24));
}

#[test]
fn node_prunes_on_time_if_blocks_are_far_slower_than_their_interval() {
    const RETENTION_MS: u64 = 60_000;
    const BLOCK_GAP_MS: u64 = 2_000;
    let mut network = create_network();
    network.parameters.block_interval_ms = 1_000;
    let (mut chain, options) = (Chain::new(network), Options::for_node(Some(RETENTION_MS)));
    let mut opened = morrow_storage::open(create_disk(), &network, VALIDATOR, options).unwrap();
    let mut indexer = morrow_storage::SenderIndexer::new(&opened.reader);
    for height in 1..=100_u64 {
        write_records(&mut opened, &chain.add_blocks(1, 1, BLOCK_GAP_MS));
        indexer.update_index().unwrap();
        let retained_count = height + 1 - opened.reader.get_first_height().0;
        assert!(
            (height.min(61)..=68).contains(&retained_count),
            "{retained_count} of {height}"
        );
    }
}

#[test]
fn export_names_retention_if_that_deletes_its_blocks() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let records = chain.add_blocks(30, 5, 10_000);
    write_records(
        &mut open_disk(&disk, create_small_options()).unwrap(),
        &records,
    );
    let reader = morrow_storage::open_reader(disk.clone(), &chain.network).unwrap();
    open_disk(&disk, create_options(0)).unwrap();
    let error = crate::archive::export(&reader, 1, 30).unwrap_err();
    assert!(
        error.to_string().contains("retention has pruned"),
        "{error}"
    );
}

#[test]
fn flood_of_one_lane_fills_no_disk_with_a_retention_period() {
    assert_flood_fills_no_disk(create_options(100_000));
}

#[test]
#[should_panic(expected = "one lane stops the validator")]
fn known_issue_flood_of_one_lane_fills_no_disk_without_retention() {
    assert_flood_fills_no_disk(Options::default());
}

fn assert_flood_fills_no_disk(options: Options) {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    disk.set_capacity(Some(8 << 20));
    let mut opened = open_disk(&disk, options).unwrap();
    for _ in 0..400 {
        let batch = chain.add_batch(3, 10, morrow_types::MAX_MEMO_BYTES);
        write_records(&mut opened, &[batch, chain.add_block(1_000)]);
        let level = opened.reader.check_space().unwrap().0;
        assert_ne!(level, SpaceLevel::Exhausted, "one lane stops the validator");
    }
}
