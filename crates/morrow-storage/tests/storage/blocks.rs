//! Writing, reading and restoring blocks without faults.

use morrow_storage::{MemoryDisk, Options, StorageError};
use morrow_types::{
    BatchId, DataRecord, HashedBatch, Height, MAX_CHUNK_BYTES, MAX_MEMO_BYTES, ValidatorIndex,
    get_base_index,
};

use crate::chain::*;

#[test]
fn blocks_of_every_shape_read_back_before_and_after_a_restart() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    let mut chain = Chain::new(create_network());
    for count in [0, 1, 2, 16, 17, 18, 33, 256, 257, 258, 513, 800, 1_300] {
        let records = [chain.add_batch(0, count, 5), chain.add_block(1_000)];
        write_records(&mut opened, &records);
        let mut records: Vec<_> = (0..count / 5)
            .map(|n| chain.add_batch(n % 4, n % 9, n))
            .collect();
        records.push(chain.add_block(1_000));
        write_records(&mut opened, &records);
    }
    for _ in 0..2 {
        for block in &chain.blocks {
            check_block(&opened.reader, block).unwrap();
            let finality = opened.reader.read_finality(block.certified.header.height);
            assert_eq!(finality.unwrap(), block.finality);
        }
        opened = open_disk(&disk.take_durable_snapshot(), create_small_options()).unwrap();
    }
}

#[test]
fn a_chunk_holds_as_many_transfers_as_fit() {
    let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    let memo_lengths = [MAX_MEMO_BYTES, 0, 99, 867, MAX_MEMO_BYTES, 2_000];
    let mut records: Vec<_> = (0..18)
        .map(|n| chain.add_batch(n % 4, 100, memo_lengths[n % 6]))
        .collect();
    records.push(chain.add_block(1_000));
    write_records(&mut opened, &records);
    let block = chain.get_block(1);
    let count = block.certified.header.transfer_count;
    for position in (0..count).step_by(37).chain([count - 1, count]) {
        let mut total_bytes = 0;
        let expected = block
            .body
            .iter()
            .skip(position as usize)
            .take_while(|transfer| {
                total_bytes += transfer.as_bytes().len();
                total_bytes <= MAX_CHUNK_BYTES
            });
        let chunk = opened
            .reader
            .read_chunk(Height(1), position)
            .unwrap()
            .unwrap();
        assert!(chunk.transfers == expected.collect(), "position {position}");
    }
    for (height, position) in [(1, count + 1), (1, u32::MAX), (0, 0), (2, 0), (u64::MAX, 0)] {
        assert_eq!(
            opened.reader.read_chunk(Height(height), position).unwrap(),
            None
        );
    }
}

#[test]
fn transfers_are_written_once_with_one_sync_per_group() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    let (start_bytes, start_syncs) = (disk.get_used_bytes(), disk.get_sync_count());
    let mut records: Vec<_> = (0..20).map(|n| chain.add_batch(n % 4, 500, 13)).collect();
    records.push(records[0].clone());
    records.push(chain.add_block(1_000));
    write_records(&mut opened, &records);
    opened.data_log.sync().unwrap();
    assert_eq!(disk.get_sync_count() - start_syncs, 1);
    let transfer_bytes = chain.get_block(1).certified.header.transfer_bytes;
    assert!(disk.get_used_bytes() - start_bytes < transfer_bytes * 116 / 100);
}

#[test]
fn a_block_is_unreadable_until_it_is_synced() {
    let mut opened = open_disk(&create_disk(), create_small_options()).unwrap();
    let mut chain = Chain::new(create_network());
    for record in chain.add_blocks(3, 100, 1_000) {
        opened.data_log.append(&record).unwrap();
    }
    assert_eq!(opened.reader.get_height(), Height(0));
    assert_eq!(opened.reader.read_header(Height(1)).unwrap(), None);
    opened.data_log.sync().unwrap();
    assert_eq!(opened.reader.get_height(), Height(3));
}

#[test]
fn a_start_restores_the_window_unordered_batches_and_evidence() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    let mut chain = Chain::new(create_network());
    write_records(&mut opened, &chain.add_blocks(30, 6, 10_000));
    let evidence = DataRecord::Evidence(create_evidence(1));
    write_records(
        &mut opened,
        &[chain.add_batch(0, 4, 0), chain.add_batch(3, 1, 0), evidence],
    );

    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    let restored = std::mem::take(&mut opened.restored);
    let checkpoint = restored.checkpoint.unwrap();
    assert_eq!(checkpoint.certified, chain.get_block(30).certified);
    assert_eq!(checkpoint.lane_indexes, chain.get_block(30).lane_indexes);
    let heights: Vec<u64> = restored.window.iter().map(|block| block.height.0).collect();
    assert_eq!(heights, [30, 29, 28, 27, 26, 25, 24]);
    for block in restored.window {
        let mut expected = chain.get_block(block.height.0).body.keys.clone();
        expected.sort();
        assert_eq!(block.keys, expected);
    }
    assert_eq!(restored.batches, chain.unordered);
    assert_eq!(restored.evidence, [create_evidence(1)]);
    assert_eq!(restored.missing, []);

    write_records(&mut opened, &[chain.add_block(1_000)]);
    check_block(&opened.reader, chain.get_block(31)).unwrap();
}

#[test]
fn fetched_blocks_arrive_in_any_order() {
    let disk = MemoryDisk::new();
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    let mut chain = Chain::new(create_network());
    chain.add_blocks(12, 20, 1_000);
    write_records(
        &mut opened,
        &[11, 12, 10, 3, 7, 6].map(|height| chain.fetch_block(height)),
    );

    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    let expected = [(1, 2), (4, 5), (8, 9)].map(|(a, b)| Height(a)..=Height(b));
    assert_eq!(opened.restored.missing, expected);
    assert_eq!(opened.restored.window.len(), 3);
    write_records(
        &mut opened,
        &[9, 8, 5, 4, 2, 1].map(|height| chain.fetch_block(height)),
    );
    assert_eq!(opened.reader.get_missing(), []);
    for block in &chain.blocks {
        check_block(&opened.reader, block).unwrap();
    }
}

#[test]
fn a_part_whose_batch_was_not_written_is_stored_inline() {
    let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
    let mut chain = Chain::new(create_network());
    let written = chain.add_batch(0, 40, 0);
    chain.add_batch(1, 9_000, 0);
    write_records(&mut opened, &[written, chain.add_block(1_000)]);
    check_block(&opened.reader, chain.get_block(1)).unwrap();
}

#[test]
fn unordered_batches_are_not_copied_at_every_append() {
    let disk = create_disk();
    let mut opened = open_disk(&disk, create_small_options()).unwrap();
    // 1,000 batches of about 260 bytes are 32 segments of new data.
    write_records(
        &mut opened,
        &(0..1_000).map(create_stray_batch).collect::<Vec<_>>(),
    );
    let file_count = morrow_storage::Disk::list_files(&disk).unwrap().len();
    assert!(file_count < 60, "{file_count} files");
}

/// The block of the longer gap would go to a history segment.
#[test]
fn block_that_its_successor_does_not_name_is_refused() {
    for height in [2, 30] {
        let [chain, abandoned] = [1_000, 1_001].map(|interval_ms| {
            let mut chain = Chain::new(create_network());
            chain.add_blocks(31, 1, interval_ms);
            chain
        });
        let get_record = |chain: &Chain, height: u64| {
            DataRecord::Block(chain.blocks[height as usize - 1].clone())
        };
        let mut opened = open_disk(&create_disk(), Options::default()).unwrap();
        write_records(
            &mut opened,
            &[get_record(&chain, 1), get_record(&chain, height + 1)],
        );
        let result = opened.data_log.append(&get_record(&abandoned, height));
        assert!(
            matches!(result, Err(StorageError::UnlinkedBlock(it)) if it == Height(height)),
            "{result:?}"
        );
        assert_eq!(opened.reader.read_header(Height(height)).unwrap(), None);
    }
}

/// A member that joins stores batches of its epoch while it still downloads the blocks before it.
#[test]
fn blocks_of_an_earlier_epoch_drop_no_batch_of_an_added_lane() {
    for earlier_block_count in 0..=2 {
        let disk = create_disk();
        let mut opened = open_disk(&disk, create_small_options()).unwrap();
        let mut chain = Chain::new(create_network());
        chain.enforce_deadlines();
        let batches = Vec::from_iter((0..16).map(|lane| {
            let root = BatchId::create_root(ValidatorIndex(lane));
            let transfers = [create_transfer(chain.now_ms, lane.into(), 0)];
            let list = transfers.iter().map(|it| it.to_ref()).collect();
            HashedBatch::new(root, get_base_index(1) + 1, list).batch
        }));
        let mut records = vec![chain.add_block(1_000), chain.add_block(1_000)];
        records.splice(
            earlier_block_count..earlier_block_count,
            batches.iter().cloned().map(DataRecord::Batch),
        );
        write_records(&mut opened, &records);
        let reopened = open_disk(&disk.take_durable_snapshot(), create_small_options()).unwrap();
        assert_eq!(reopened.restored.batches, batches);
    }
}
