//! The sender index, and listings with and without it.

use std::ops::Range;

use morrow_crypto::{PublicKey, Signature};
use morrow_storage::{
    BlockReader, Disk, Listing, ListingQuery, MemoryDisk, Opened, Options, SenderIndexer,
    SenderScrubCursor, SpaceLevel,
};
use morrow_types::{
    DataRecord, Height, LogPosition, Receipt, SENDER_PREFIX_END, SenderSummary, SenderSummaryQuery,
    TransferFields, TransferId,
};
use rustix::io::Errno;

use crate::chain::*;

const BUSY: PublicKey = PublicKey([1; 32]);
const RARE: PublicKey = PublicKey([2; 32]);
const UNUSED: PublicKey = PublicKey([3; 32]);
/// The index cannot tell this sender from [`RARE`].
const COLLIDING: PublicKey = {
    let mut bytes = RARE.0;
    bytes[31] = 0;
    PublicKey(bytes)
};

fn create_options(retention_ms: Option<u64>) -> Options {
    Options {
        retention_ms,
        sender_run_entries: 64,
        sender_run_blocks: 4,
        ..create_small_options()
    }
}

/// Adds a block with 20 new senders, and then a transfer of each of `senders`.
fn add_block(chain: &mut Chain, senders: &[PublicKey]) -> Vec<DataRecord> {
    let create_transfer = |(sender, serial): (&PublicKey, u8)| {
        let fields = TransferFields {
            id: TransferId::new(chain.now_ms, &[serial; 10]),
            sender: *sender,
            receiver: UNUSED,
            amount: 1,
            currency: "EUR".parse().unwrap(),
            memo: Vec::new(),
        };
        fields
            .sign_with(&chain.network, |_| Signature([3; 64]))
            .unwrap()
    };
    let transfers: Vec<_> = senders.iter().zip(0..).map(create_transfer).collect();
    vec![
        chain.add_batch(0, 21, 0),
        chain.add_transfers(1, &transfers),
        chain.add_block(10_000),
    ]
}

/// [`RARE`] pays in every 50th block.
fn add_mixed_block(chain: &mut Chain) -> Vec<DataRecord> {
    let index = chain.blocks.len();
    let first = [COLLIDING, RARE][usize::from(index % 50 == 9)];
    add_block(
        chain,
        &[
            vec![first; usize::from(index % 25 == 9)],
            vec![BUSY; 1 + index % 40],
        ]
        .concat(),
    )
}

fn write_indexed_blocks(opened: &mut Opened, chain: &mut Chain, block_count: usize) {
    let mut indexer = SenderIndexer::new(&opened.reader);
    for _ in 0..block_count {
        write_records(opened, &add_mixed_block(chain));
        indexer.update_index().unwrap();
    }
}

fn complete_index(reader: &BlockReader) {
    let mut indexer = SenderIndexer::new(reader);
    (0..150).for_each(|_| indexer.update_index().unwrap());
}

fn list_page(
    reader: &BlockReader,
    sender: PublicKey,
    range: Range<LogPosition>,
    max_receipt_count: usize,
) -> Listing {
    let query = ListingQuery {
        sender,
        range,
        max_receipt_count,
        full_page_bytes: 1 << 20,
    };
    reader.list_transfers(&query).unwrap()
}

fn count_from(reader: &BlockReader, sender: PublicKey, height: u64) -> Listing {
    list_page(
        reader,
        sender,
        LogPosition::from_height(Height(height))..LogPosition::END,
        0,
    )
}

/// Returns the receipts from `height` on, or the height at which the listing stops.
fn list_receipts(
    reader: &BlockReader,
    sender: PublicKey,
    height: u64,
) -> Result<Vec<Receipt>, u64> {
    let (mut start, mut receipts) = (LogPosition::from_height(Height(height)), Vec::new());
    loop {
        let page = list_page(reader, sender, start..LogPosition::END, 40).page;
        let counted = list_page(reader, sender, start..page.end, 0).page;
        assert!(page.receipts.len() <= 40);
        assert_eq!(
            (counted.transfer_count, counted.end),
            (page.receipts.len() as u64, page.end)
        );
        receipts.extend(page.receipts);
        match page.is_last {
            true => return Ok(receipts),
            false if page.end == start => return Err(start.height.0),
            false => start = page.end,
        }
    }
}

#[track_caller]
pub fn check_listing(reader: &BlockReader, chain: &Chain, sender: PublicKey, height: u64) {
    let expected: Vec<_> = (chain.blocks[height as usize - 1..].iter())
        .flat_map(|block| (0..).map_while(|position| block.get_receipt(position)))
        .filter(|receipt| receipt.transfer.to_ref().get_sender() == sender)
        .collect();
    assert!(
        list_receipts(reader, sender, height) == Ok(expected),
        "{sender} from {height}"
    );
}

fn check_all_senders(reader: &BlockReader, chain: &Chain) {
    for sender in [BUSY, RARE, COLLIDING, UNUSED] {
        check_listing(reader, chain, sender, 1);
    }
}

fn list_runs(disk: &MemoryDisk) -> Vec<String> {
    let mut names = disk.list_files().unwrap();
    names.retain(|name| name.starts_with("senders-"));
    names
}

#[test]
fn listing_is_complete_with_any_state_of_the_index_and_cheap_with_a_whole_one() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, create_options(None)).unwrap();
    (0..150).for_each(|_| write_records(&mut opened, &add_mixed_block(&mut chain)));
    check_all_senders(&opened.reader, &chain);
    let unindexed_bytes = count_from(&opened.reader, RARE, 1).read_bytes;
    for _ in 0..5 {
        write_indexed_blocks(&mut opened, &mut chain, 30);
        check_all_senders(&opened.reader, &chain);
        opened = open_disk(&disk, create_options(None)).unwrap();
    }
    complete_index(&opened.reader);
    check_all_senders(&opened.reader, &chain);
    assert!(list_runs(&disk).len() < 32);
    assert!(count_from(&opened.reader, RARE, 1).read_bytes < unindexed_bytes / 8);
}

#[test]
fn missing_block_ends_the_listing_until_it_is_fetched() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, create_options(None)).unwrap();
    write_indexed_blocks(&mut opened, &mut chain, 9);
    add_mixed_block(&mut chain);
    write_indexed_blocks(&mut opened, &mut chain, 80);
    assert_eq!(list_receipts(&opened.reader, UNUSED, 1), Err(10));
    write_records(&mut opened, &[chain.fetch_block(10)]);
    check_all_senders(&opened.reader, &chain);
    complete_index(&opened.reader);
    check_all_senders(&opened.reader, &chain);
}

#[test]
fn damaged_or_truncated_run_hides_no_transfer_and_is_rebuilt() {
    let (original, mut chain) = (create_disk(), Chain::new(create_network()));
    write_indexed_blocks(
        &mut open_disk(&original, create_options(None)).unwrap(),
        &mut chain,
        70,
    );
    let name = list_runs(&original).remove(0);
    let bytes = read_file(&original, &name);
    assert!(bytes.len() > 3 * 3597, "the run has fewer than three pages");
    // The first frame starts at offset 58, and a full one has 3,597 bytes.
    for offset in (0..bytes.len()).step_by(1499).chain([58 + 3597, 71 + 3597]) {
        let mut flipped = bytes.clone();
        flipped[offset] ^= 1;
        for damaged in [&flipped[..], &bytes[..offset]] {
            let disk = original.take_durable_snapshot();
            write_file(&disk, &name, damaged);
            let reader = open_disk(&disk, create_options(None)).unwrap().reader;
            let mut indexer = SenderIndexer::new(&reader);
            indexer.update_index().unwrap();
            for transfer in chain.get_block(1).body.iter() {
                check_listing(&reader, &chain, transfer.get_sender(), 1);
            }
            (0..40).for_each(|_| indexer.update_index().unwrap());
            assert!(
                count_from(&reader, UNUSED, 1).read_bytes < 200_000,
                "offset {offset}"
            );
        }
    }
}

#[test]
fn pruned_blocks_matter_only_to_the_senders_that_paid_in_them() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let options = create_options(Some(0));
    write_indexed_blocks(&mut open_disk(&disk, options).unwrap(), &mut chain, 200);
    let reader = open_disk(&disk, options).unwrap().reader;
    complete_index(&reader);
    let first_height = reader.get_first_height().0;
    assert!(first_height > 180);
    check_listing(&reader, &chain, UNUSED, 1);
    check_listing(&reader, &chain, BUSY, first_height);
    // The last transfer with the prefix of RARE is at height 185.
    check_listing(&reader, &chain, RARE, 186);
    for height in 1..=160 {
        assert!(list_receipts(&reader, RARE, height).is_err(), "{height}");
    }
    let range = LogPosition::from_height(Height(1))..LogPosition::from_height(Height(11));
    assert_ne!(
        list_page(&reader, RARE, range.clone(), 0).page.end,
        range.end
    );
}

#[test]
fn flood_of_new_senders_does_not_defeat_retention() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let options = Options {
        sender_run_entries: 4,
        ..create_options(Some(0))
    };
    let mut opened = open_disk(&disk, options).unwrap();
    write_indexed_blocks(&mut opened, &mut chain, 400);
    let byte_count: usize = list_runs(&disk)
        .iter()
        .map(|it| read_file(&disk, it).len())
        .sum();
    assert!(byte_count < 40_000, "{byte_count}");
    assert_eq!(list_receipts(&opened.reader, UNUSED, 1), Err(1));
}

/// Returns a directory whose first run covers only pruned blocks, and that run's name.
fn write_pruned_history() -> (MemoryDisk, Chain, String) {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, create_options(Some(0))).unwrap();
    write_indexed_blocks(&mut opened, &mut chain, 100);
    complete_index(&opened.reader);
    let name = list_runs(&disk).remove(0);
    (disk, chain, name)
}

#[test]
fn run_of_pruned_blocks_survives_read_errors() {
    let (disk, chain, name) = write_pruned_history();
    let length = read_file(&disk, &name).len() as u64;
    for offset in (0..length).step_by(1499) {
        disk.fail_reads(&name, offset, Errno::IO, u64::MAX);
        let reader = open_disk(&disk, create_options(None)).unwrap().reader;
        let mut indexer = SenderIndexer::new(&reader);
        for _ in 0..3 {
            indexer.update_index().unwrap();
            assert_eq!(list_receipts(&reader, RARE, 1), Err(1));
            count_from(&reader, UNUSED, 1);
        }
        disk.fail_reads(&name, offset, Errno::IO, 0);
        indexer.update_index().unwrap();
        check_listing(&reader, &chain, UNUSED, 1);
        assert!(indexer.list_suspended_files().is_empty());
    }
}

#[test]
fn run_that_a_start_cannot_truncate_is_truncated_once_it_is_readable() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let options = Options {
        sender_run_entries: 1 << 16,
        sender_run_blocks: 60,
        ..create_options(None)
    };
    write_indexed_blocks(&mut open_disk(&disk, options).unwrap(), &mut chain, 60);
    let name = list_runs(&disk).remove(0);
    assert_eq!(name, "senders-0000000001-0000000060.bin");
    let first_height = open_disk(&disk, create_options(Some(0)))
        .unwrap()
        .reader
        .get_first_height()
        .0;
    assert!((2..60).contains(&first_height));
    (0..40).for_each(|_| drop(add_mixed_block(&mut chain)));
    for segment in disk
        .list_files()
        .unwrap()
        .iter()
        .filter(|it| it.starts_with("data-"))
    {
        disk.remove_file(segment).unwrap();
    }
    disk.fail_reads(&name, 100, Errno::IO, u64::MAX);
    let mut opened = open_disk(&disk, create_options(None)).unwrap();
    let mut indexer = SenderIndexer::new(&opened.reader);
    indexer.update_index().unwrap();
    write_records(&mut opened, &[chain.fetch_block(100)]);
    assert_eq!(
        indexer.list_gaps(),
        std::iter::once(1..100).collect::<Vec<_>>()
    );
    disk.fail_reads(&name, 100, Errno::IO, 0);
    indexer.update_index().unwrap();
    // The entries of the lost blocks stay unused, although the disk has a higher block now.
    assert_eq!(
        indexer.list_gaps(),
        std::iter::once(first_height..100).collect::<Vec<_>>()
    );
}

fn is_index_claimed(reader: &BlockReader) -> bool {
    reader.get_inventory().indexed.contains(1)
}

#[test]
fn scrub_withdraws_the_claim_of_a_run_with_any_damaged_page() {
    let (disk, _, name) = write_pruned_history();
    let reader = open_disk(&disk, create_options(None)).unwrap().reader;
    let mut cursor = SenderScrubCursor::default();
    assert!(!reader.scrub_senders(&mut cursor, usize::MAX).unwrap());
    let mut indexer = SenderIndexer::new(&reader);
    let length = read_file(&disk, &name).len() as u64;
    assert!(length > 3 * 3597, "the run has fewer than three pages");
    for offset in (0..length).step_by(1499) {
        for is_intact in [false, true] {
            assert!(disk.flip_bit(&name, offset * 8));
            indexer.update_index().unwrap();
            assert!((0..100).any(|_| reader.scrub_senders(&mut cursor, 5_000).unwrap()));
            indexer.update_index().unwrap();
            assert_eq!(is_index_claimed(&reader), is_intact, "offset {offset}");
            assert_eq!(indexer.list_gaps().is_empty(), is_intact);
        }
    }
}

#[test]
fn file_check_withdraws_the_claim_of_a_deleted_or_truncated_run() {
    for length in [None, Some(0), Some(100), Some(58 + 3597)] {
        let (disk, _, name) = write_pruned_history();
        let reader = open_disk(&disk, create_options(None)).unwrap().reader;
        let mut indexer = SenderIndexer::new(&reader);
        indexer.update_index().unwrap();
        reader.check_files().unwrap();
        assert!(is_index_claimed(&reader));
        let bytes = read_file(&disk, &name);
        match length {
            Some(length) => write_file(&disk, &name, &bytes[..length]),
            None => disk.remove_file(&name).unwrap(),
        }
        reader.check_files().unwrap();
        indexer.update_index().unwrap();
        assert!(!is_index_claimed(&reader), "length {length:?}");
        write_file(&disk, &name, &bytes);
        indexer.update_index().unwrap();
        assert!(is_index_claimed(&reader));
    }
}

#[test]
fn failed_merge_leaves_no_temporary_file() {
    let (disk, mut chain, name) = write_pruned_history();
    assert!(disk.flip_bit(&name, 100 * 8));
    let mut opened = open_disk(&disk, create_options(Some(0))).unwrap();
    write_indexed_blocks(&mut opened, &mut chain, 100);
    assert!(!is_index_claimed(&opened.reader), "no merge has failed");
    let names = list_runs(&disk);
    assert!(names.iter().all(|it| it.ends_with(".bin")), "{names:?}");
}

#[test]
fn run_of_another_validator_is_reported_once_and_stops_nothing() {
    let (disk, chain, _) = write_pruned_history();
    let other = MemoryDisk::new();
    let owner = morrow_types::ValidatorIndex(0);
    morrow_storage::initialize(other.clone(), &create_network(), owner).unwrap();
    let name = "senders-0000000002-0000000003.bin";
    write_file(&disk, name, &read_file(&other, "votes.log"));
    let reader = open_disk(&disk, create_options(None)).unwrap().reader;
    let mut indexer = SenderIndexer::new(&reader);
    assert!(
        indexer
            .update_index()
            .unwrap_err()
            .to_string()
            .contains(name)
    );
    indexer.update_index().unwrap();
    check_listing(&reader, &chain, UNUSED, 1);
}

#[test]
fn pruned_runs_of_the_largest_size_become_sender_summaries() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let open_with_retention = |retention_ms| {
        let options = Options {
            sender_run_entries: 1,
            ..create_options(retention_ms)
        };
        open_disk(&disk, options).unwrap()
    };
    // Each block's run has more than half of the 256 entries that limit a merged run.
    let senders: Vec<_> = (100..250).map(|byte| PublicKey([byte; 32])).collect();
    let mut opened = open_with_retention(None);
    let mut indexer = SenderIndexer::new(&opened.reader);
    for _ in 0..20 {
        write_records(&mut opened, &add_block(&mut chain, &senders));
        indexer.update_index().unwrap();
    }
    let reader = open_with_retention(Some(0)).reader;
    complete_index(&reader);
    assert!(reader.get_first_height() > Height(10));
    check_listing(&reader, &chain, UNUSED, 1);
    assert!(list_receipts(&reader, senders[0], 1).is_err());
}

#[test]
fn run_of_lost_blocks_hides_no_transfer_of_their_replacements() {
    let (disk, options) = (create_disk(), create_options(None));
    let mut lost_chain = Chain::new(create_network());
    write_indexed_blocks(&mut open_disk(&disk, options).unwrap(), &mut lost_chain, 12);
    for name in disk.list_files().unwrap() {
        if !name.starts_with("senders-") {
            disk.remove_file(&name).unwrap();
        }
    }
    let mut chain = Chain::new(create_network());
    let mut opened = open_disk(&disk, options).unwrap();
    (0..14).for_each(|_| write_records(&mut opened, &add_block(&mut chain, &[UNUSED])));
    let reader = open_disk(&disk, options).unwrap().reader;
    let mut indexer = SenderIndexer::new(&reader);
    for _ in 0..10 {
        indexer.update_index().unwrap();
        check_listing(&reader, &chain, UNUSED, 1);
    }
    assert!(list_runs(&disk).iter().all(|name| name.ends_with(".bin")));
}

#[test]
fn run_of_lost_blocks_does_not_answer_once_their_replacements_are_pruned() {
    let (original, mut lost_chain) = (create_disk(), Chain::new(create_network()));
    let options = create_options(Some(0));
    let mut opened = open_disk(&original, options).unwrap();
    write_indexed_blocks(&mut opened, &mut lost_chain, 50);
    let disk = original.take_snapshot();
    write_indexed_blocks(&mut opened, &mut lost_chain, 50);
    list_runs(&disk)
        .iter()
        .for_each(|name| disk.remove_file(name).unwrap());
    for name in list_runs(&original) {
        write_file(&disk, &name, &read_file(&original, &name));
    }
    let mut chain = Chain::new(create_network());
    (0..50).for_each(|_| drop(add_mixed_block(&mut chain)));
    (0..50).for_each(|_| drop(add_block(&mut chain, &[UNUSED])));
    let mut opened = open_disk(&disk, options).unwrap();
    let blocks: Vec<_> = (90..=100).map(|height| chain.fetch_block(height)).collect();
    write_records(&mut opened, &blocks);
    complete_index(&opened.reader);
    assert_eq!(list_receipts(&opened.reader, UNUSED, 1).err(), Some(51));
    assert_eq!(list_receipts(&opened.reader, RARE, 1).err(), Some(1));
    let mut indexer = SenderIndexer::new(&opened.reader);
    indexer.update_index().unwrap();
    let gap = indexer.list_gaps().remove(0);
    assert_eq!(gap.start, 51);
    indexer.adopt_run(
        opened
            .reader
            .write_sender_summaries(gap, std::iter::empty())
            .unwrap(),
    );
    check_listing(&opened.reader, &chain, PublicKey([4; 32]), 1);
}

fn create_validator_options() -> Options {
    Options {
        has_sender_indexer: true,
        ..create_options(Some(0))
    }
}

/// Returns a directory with 40 indexed blocks, and the name of its first run.
fn write_unpruned_history() -> (MemoryDisk, Chain, String) {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    write_indexed_blocks(
        &mut open_disk(&disk, create_options(None)).unwrap(),
        &mut chain,
        40,
    );
    let name = list_runs(&disk).remove(0);
    (disk, chain, name)
}

/// Asserts that retention proceeds, and that the index covers every block that it prunes.
fn check_pruning(disk: &MemoryDisk, chain: &mut Chain) {
    let mut opened = open_disk(disk, create_validator_options()).unwrap();
    let (mut indexer, height) = (
        SenderIndexer::new(&opened.reader),
        opened.reader.get_height(),
    );
    // The first update reports an unusable file.
    indexer.update_index().ok();
    for _ in 0..chain.blocks.len() {
        assert_ne!(
            opened.reader.check_space().unwrap().0,
            SpaceLevel::Exhausted
        );
        write_records(&mut opened, &add_mixed_block(chain));
        indexer.update_index().unwrap();
    }
    assert!(opened.reader.get_first_height() > height);
    check_listing(&opened.reader, chain, UNUSED, 1);
}

#[test]
fn run_that_can_never_be_read_does_not_stop_retention() {
    let (disk, mut chain, name) = write_unpruned_history();
    // The fault follows the name, so it needs one that the indexer does not use again.
    let unreadable_name = "senders-0000000001-0000000033.bin";
    write_file(&disk, unreadable_name, &read_file(&disk, &name));
    disk.fail_reads(unreadable_name, 0, Errno::ACCESS, u64::MAX);
    check_pruning(&disk, &mut chain);
}

#[test]
fn start_does_not_prune_the_blocks_of_a_truncated_run() {
    for length in [0, 100] {
        let (disk, mut chain, name) = write_unpruned_history();
        write_file(&disk, &name, &read_file(&disk, &name)[..length]);
        check_pruning(&disk, &mut chain);
    }
}

fn write_unindexed_history(used_percent: u64, has_reserve: bool) -> (MemoryDisk, Chain) {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, create_options(None)).unwrap();
    (0..400).for_each(|_| write_records(&mut opened, &add_block(&mut chain, &[BUSY])));
    assert!(!has_reserve || opened.reader.create_reserve().unwrap());
    disk.set_capacity(Some(disk.get_used_bytes() * 100 / used_percent));
    (disk, chain)
}

#[test]
fn unindexed_directory_on_a_full_volume_is_pruned() {
    for (used_percent, has_reserve) in [(99, false), (100, true)] {
        let (disk, mut chain) = write_unindexed_history(used_percent, has_reserve);
        check_pruning(&disk, &mut chain);
    }
}

/// Release 0.4.0 wrote the index, but no reserve.
#[test]
fn indexed_directory_without_a_free_byte_or_a_reserve_is_pruned() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, create_options(None)).unwrap();
    write_indexed_blocks(&mut opened, &mut chain, 400);
    drop(opened);
    disk.set_capacity(Some(disk.get_used_bytes()));
    check_pruning(&disk, &mut chain);
}

#[test]
fn unindexed_directory_without_a_reserve_is_pruned_once_one_percent_is_freed() {
    let (disk, mut chain) = write_unindexed_history(100, false);
    assert!(open_disk(&disk, create_validator_options()).is_err());
    disk.set_capacity(Some(disk.get_used_bytes() * 100 / 99));
    check_pruning(&disk, &mut chain);
}

#[test]
fn unindexed_directory_without_a_free_inode_is_pruned() {
    let (disk, mut chain) = write_unindexed_history(50, true);
    disk.set_inode_limit(disk.list_files().unwrap().len());
    check_pruning(&disk, &mut chain);
}

#[test]
fn start_without_a_free_byte_or_a_reserve_deletes_no_unindexed_block() {
    let disk = write_unindexed_history(100, false).0;
    assert!(open_disk(&disk, create_validator_options()).is_err());
    disk.set_capacity(None);
    let reader = open_disk(&disk, create_options(None)).unwrap().reader;
    assert!(reader.get_first_height() == Height(1) && reader.get_missing().is_empty());
}

#[test]
fn crash_while_a_volume_without_a_free_byte_is_pruned_loses_no_index_entry() {
    let is_index_complete = |skipped_count| {
        let disk = write_unindexed_history(100, true).0;
        disk.fail_operation(skipped_count, morrow_storage::DiskFault::PowerCut);
        open_disk(&disk, create_validator_options()).err()?;
        disk.lose_power(skipped_count);
        disk.set_capacity(None);
        let reader = open_disk(&disk, create_options(None)).unwrap().reader;
        let mut indexer = SenderIndexer::new(&reader);
        indexer.update_index().unwrap();
        Some(indexer.list_gaps().is_empty())
    };
    let mut results = (0..).step_by(5).map_while(is_index_complete);
    assert!(results.all(|is_complete| is_complete));
}

#[test]
fn entries_that_are_only_in_memory_do_not_allow_pruning() {
    let (disk, mut chain) = (create_disk(), Chain::new(create_network()));
    let mut opened = open_disk(&disk, create_validator_options()).unwrap();
    for _ in 0..20 {
        write_records(&mut opened, &add_mixed_block(&mut chain));
        count_from(&opened.reader, UNUSED, 1);
    }
    check_pruning(&disk, &mut chain);
}

#[test]
fn expired_blocks_that_await_the_index_count_as_history() {
    let mut opened = open_disk(&create_disk(), create_validator_options()).unwrap();
    write_records(
        &mut opened,
        &Chain::new(create_network()).add_blocks(30, 1, 10_000),
    );
    let history = opened.reader.read_retained_history().unwrap();
    assert_eq!(history.indexed.first(), Some(&(1..history.blocks[0].start)));
}

fn read_all_sender_summaries(
    reader: &BlockReader,
    heights: Range<u64>,
) -> Option<Vec<SenderSummary>> {
    let (mut query, mut sender_summaries) = (
        SenderSummaryQuery {
            heights,
            first_prefix: 0,
        },
        Vec::new(),
    );
    while query.first_prefix < SENDER_PREFIX_END {
        let page = reader.read_sender_summaries(&query, &mut 0).unwrap()?;
        assert!(page.is_well_formed());
        sender_summaries.extend(page.sender_summaries);
        query.first_prefix = page.end_prefix;
    }
    Some(sender_summaries)
}

#[test]
fn sender_summaries_of_a_peer_replace_the_index_of_absent_blocks() {
    check_sender_summary_transfer(create_options(None));
    // One run has too many entries of the busy sender to scan them.
    check_sender_summary_transfer(Options {
        sender_run_entries: 1 << 20,
        sender_run_blocks: 76,
        ..create_options(None)
    });
}

fn check_sender_summary_transfer(options: Options) {
    let mut chain = Chain::new(create_network());
    let [mut source, mut target] = [(); 2].map(|()| open_disk(&create_disk(), options).unwrap());
    let (mut indexer, mut old_records) = (SenderIndexer::new(&source.reader), Vec::new());
    for height in 1..=80 {
        let senders = [
            vec![RARE; usize::from(height == 10)],
            vec![BUSY; 254 * usize::from(height % 10 != 0)],
        ];
        let records = add_block(&mut chain, &senders.concat());
        write_records(&mut source, &records);
        indexer.update_index().unwrap();
        if height <= 70 {
            old_records.push(chain.fetch_block(height))
        } else {
            write_records(&mut target, &records)
        }
    }
    assert_eq!(read_all_sender_summaries(&source.reader, 1..90), None);
    let sender_summaries = read_all_sender_summaries(&source.reader, 1..71).unwrap();
    assert_eq!(sender_summaries.len(), 70 * 20 + 2);
    let has_rare_transfer = |height| source.reader.has_indexed_transfer(0x0202_0202_0202, height);
    assert!(has_rare_transfer(10) && !has_rare_transfer(11));

    let mut indexer = SenderIndexer::new(&target.reader);
    indexer.update_index().unwrap();
    assert_eq!(indexer.list_gaps().pop(), Some(1..71));
    assert_eq!(list_receipts(&target.reader, UNUSED, 1), Err(1));
    let run = target
        .reader
        .write_sender_summaries(1..71, sender_summaries.into_iter().map(Ok));
    indexer.adopt_run(run.unwrap());
    assert_eq!(indexer.list_gaps(), []);
    for (sender, last_height) in [(RARE, 10), (BUSY, 69)] {
        assert_eq!(
            list_receipts(&target.reader, sender, last_height),
            Err(last_height)
        );
    }
    for (sender, height) in [(UNUSED, 1), (RARE, 11), (BUSY, 70)] {
        let expected = list_receipts(&source.reader, sender, height);
        assert_eq!(list_receipts(&target.reader, sender, height), expected);
    }
    write_records(&mut target, &old_records);
    assert_eq!(list_receipts(&target.reader, RARE, 1).unwrap().len(), 1);
}

#[test]
fn shorter_copy_does_not_limit_the_imported_index() {
    let (mut source, mut chain) = (
        open_disk(&create_disk(), create_options(None)).unwrap(),
        Chain::new(create_network()),
    );
    let copies = [20, 52].map(|block_count| {
        write_indexed_blocks(&mut source, &mut chain, block_count);
        source.reader.export_sender_index().unwrap().remove(0)
    });
    let mut target = open_disk(&create_disk(), create_options(None)).unwrap();
    write_records(&mut target, &[chain.fetch_block(71), chain.fetch_block(72)]);
    target.reader.import_sender_index(&copies).unwrap();
    let mut indexer = SenderIndexer::new(&target.reader);
    indexer.update_index().unwrap();
    assert_eq!(indexer.list_gaps(), []);
    assert_eq!(list_receipts(&target.reader, UNUSED, 1), Ok(Vec::new()));
    assert_eq!(list_receipts(&target.reader, RARE, 60), Err(60));
}

#[test]
fn every_part_of_the_index_and_every_unindexed_block_refutes_a_false_copy() {
    let create_store = |find_sender: &dyn Fn(u64) -> _| {
        let mut opened = open_disk(&create_disk(), create_options(None)).unwrap();
        let mut chain = Chain::new(create_network());
        let mut indexer = SenderIndexer::new(&opened.reader);
        for height in 1..=60 {
            write_records(&mut opened, &add_block(&mut chain, &[find_sender(height)]));
            indexer.update_index().unwrap();
        }
        drop(indexer);
        (opened, chain)
    };
    let false_copies = create_store(&|_| BUSY)
        .0
        .reader
        .export_sender_index()
        .unwrap();
    let (source, chain) = create_store(&|height| if height == 2 { RARE } else { BUSY });
    let true_copies = source.reader.export_sender_index().unwrap();

    let mut unindexed = open_disk(&create_disk(), create_options(None)).unwrap();
    write_records(&mut unindexed, &[chain.fetch_block(2)]);
    let mut split = open_disk(&create_disk(), create_options(None)).unwrap();
    write_records(&mut split, &[chain.fetch_block(60)]);
    let heights = (1..4).chain(10..40);
    let blocks = heights.map(|it| morrow_storage::SenderIndexCopy::from_block(chain.get_block(it)));
    split
        .reader
        .import_sender_index(&Vec::from_iter(blocks))
        .unwrap();
    assert_eq!(split.reader.export_sender_index().unwrap().len(), 2);
    for reader in [&unindexed.reader, &split.reader] {
        assert_eq!(
            reader.find_omitted_height(&false_copies).unwrap(),
            Some(Height(2))
        );
        assert_eq!(reader.find_omitted_height(&true_copies).unwrap(), None);
    }
}

/// Nothing certifies a copy, so this one is as valid as that of a log in which the sender never paid.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_imported_index_hides_no_sender_that_every_copy_omits() {
    let [(chain, _), (_, false_copy)] = [RARE, BUSY].map(|sender| {
        let mut source = open_disk(&create_disk(), create_options(None)).unwrap();
        let (mut chain, mut indexer) = (
            Chain::new(create_network()),
            SenderIndexer::new(&source.reader),
        );
        for _ in 0..12 {
            write_records(&mut source, &add_block(&mut chain, &[sender]));
            indexer.update_index().unwrap();
        }
        drop(indexer);
        (
            chain,
            source.reader.export_sender_index().unwrap().remove(0),
        )
    });
    let mut target = open_disk(&create_disk(), create_options(None)).unwrap();
    write_records(&mut target, &[chain.fetch_block(12)]);
    target.reader.import_sender_index(&[false_copy]).unwrap();
    SenderIndexer::new(&target.reader).update_index().unwrap();
    let listed_count = list_receipts(&target.reader, RARE, 1).map(|it| it.len());
    assert_ne!(
        listed_count,
        Ok(1),
        "known issue: the listing omits 11 payments"
    );
}
