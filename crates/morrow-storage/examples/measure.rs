//! Measures storage on real files: `cargo run --release -p morrow-storage --example measure -- DIR`.
//!
//! Further arguments select measurements: `votes`, `base`, `skewed`, `peak`, `largest`, `history`,
//! `segments`, `age`, `memory`.

#![allow(clippy::disallowed_types, reason = "a benchmark reads the clock")]

#[path = "../tests/storage/chain.rs"]
#[allow(dead_code)]
mod chain;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use morrow_storage::{ArchiveLink, BlockReader, FileDisk, Lookup, Opened, Options, SenderIndexer};
use morrow_types::{Height, LogRecord, Network, Parameters, Subject, Transfer, View};

use chain::{Chain, START_MS, VALIDATOR, create_transfer, find_transfer, write_records};

const MEMO_BYTES: usize = 13;
const BATCHES_PER_SECOND: usize = 2_000;
const SEGMENTS_PER_DAY: usize = 1_334;
const TEN_YEARS_OF_BLOCKS: u64 = 315_000_000;

#[derive(Default)]
struct Samples(Vec<Duration>);

impl Samples {
    fn time<T>(&mut self, operation: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = operation();
        self.0.push(start.elapsed());
        result
    }

    fn print(&mut self, label: &str) {
        self.0.sort();
        let [p50, p99, max] = [50, 99, 100].map(|p| self.0[(self.0.len() - 1) * p / 100]);
        println!("  {label}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
    }
}

fn create_network() -> Network {
    Network {
        origin: None,
        validator_count: 150,
        quorum: 101,
        parameters: Parameters::default(),
        ..chain::create_network()
    }
}

fn open_directory(path: &Path, options: Options) -> Opened {
    let disk = FileDisk::open(path).unwrap();
    morrow_storage::open(disk, &create_network(), VALIDATOR, options).unwrap()
}

fn measure_votes(path: &Path) {
    let mut vote_log = open_directory(path, Options::default()).vote_log;
    let (mut syncs, mut compactions) = (Samples::default(), Samples::default());
    for view in 1..=3_000 {
        syncs.time(|| {
            let vote = LogRecord::Vote(Subject::Nullify { view: View(view) });
            let certificate = LogRecord::Certificate(
                chain::create_finality(morrow_types::ProposalVersion::V2, view).finalization,
            );
            vote_log.append(&certificate).unwrap();
            vote_log.append(&vote).unwrap();
            vote_log.sync().unwrap();
        });
        let floor = LogRecord::PruneFloor(View(view));
        (0..20).for_each(|_| vote_log.append(&floor).unwrap());
        compactions.time(|| vote_log.compact().unwrap());
    }
    println!("vote log");
    syncs.print("append and sync");
    compactions.print("compact");
}

/// Writes one-second blocks, with a sync for every 50 ms of batches, and then reads them.
/// With `is_skewed`, each block also holds the oldest and the newest id that it can order.
fn measure_rate(path: &Path, rate: usize, block_count: u64, is_skewed: bool) {
    println!("{rate} transfers/s, {block_count} blocks, skewed ids: {is_skewed}");
    let mut opened = open_directory(path, Options::default());
    let mut chain = Chain::new(create_network());
    let (mut groups, mut blocks, mut transfers) = (Samples::default(), Samples::default(), vec![]);
    let mut recent = Vec::new();
    for height in 1..=block_count {
        let add_batch =
            |index| chain.add_batch(index % 150, rate / BATCHES_PER_SECOND + 1, MEMO_BYTES);
        let batches: Vec<_> = (0..BATCHES_PER_SECOND).map(add_batch).collect();
        for group in batches.chunks(BATCHES_PER_SECOND / 20) {
            groups.time(|| write_records(&mut opened, group));
        }
        if is_skewed {
            let times = [chain.now_ms - 299_000, chain.now_ms + 31_000];
            let skewed = times.map(|created_ms| create_transfer(created_ms, created_ms, 0));
            write_records(&mut opened, &[chain.add_transfers(0, &skewed)]);
        }
        let record = chain.add_block(1_000);
        blocks.time(|| write_records(&mut opened, &[record]));
        chain.blocks.drain(..chain.blocks.len() - 1);
        let body = &chain.blocks[0].body;
        transfers.extend(body.iter().step_by(101).map(|t| t.to_transfer()));
        if height + 3 > block_count {
            recent.extend(body.iter().take(rate * 2 / 5).map(|t| t.to_transfer()));
        }
    }
    groups.print("50 ms of batches, append and sync");
    blocks.print("block, append and sync");
    let transfer_bytes = rate as f64 * 170.0 * block_count as f64;
    let files = std::fs::read_dir(path).unwrap();
    let file_bytes: u64 = files.map(|f| f.unwrap().metadata().unwrap().len()).sum();
    println!(
        "  bytes per transfer byte: {:.3}",
        file_bytes as f64 / transfer_bytes
    );
    drop(opened);
    let reader = measure_start(path).reader;
    measure_lookups(&reader, &recent, "40% of the last 3 blocks");
    measure_lookups(&reader, &transfers, "any block");
    measure_absent(&reader, chain.now_ms);
    measure_reads(&reader);
    drop(reader);

    println!("  with the files evicted from the page cache before each:");
    evict_files(path);
    let reader = measure_start(path).reader;
    evict_files(path);
    let sparse: Vec<_> = transfers
        .iter()
        .step_by(transfers.len() / 100)
        .cloned()
        .collect();
    measure_lookups(&reader, &sparse, "any block");
    evict_files(path);
    measure_reads(&reader);
}

fn evict_files(path: &Path) {
    for entry in std::fs::read_dir(path).unwrap() {
        let file = std::fs::File::open(entry.unwrap().path()).unwrap();
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

fn measure_start(path: &Path) -> Opened {
    let start = Instant::now();
    let opened = open_directory(path, Options::default());
    let elapsed = start.elapsed();
    let key_count: usize = opened.restored.window.iter().map(|b| b.keys.len()).sum();
    println!("  start, {key_count} keys in the window: {elapsed:.1?}");
    opened
}

fn measure_lookups(reader: &BlockReader, transfers: &[Transfer], label: &str) {
    let mut samples = Samples::default();
    for index in 0..transfers.len() {
        let transfer = &transfers[index * 1_000_003 % transfers.len()];
        match samples.time(|| find_transfer(reader, transfer.to_ref()).unwrap()) {
            Lookup::Found(receipt) if receipt.transfer == *transfer => {
                receipt.verify_path().unwrap()
            }
            lookup => panic!("expected a receipt, got {lookup:?}"),
        }
    }
    samples.print(&format!("receipt, {label}"));
}

fn measure_absent(reader: &BlockReader, now_ms: u64) {
    for (label, created_ms) in [
        ("new id", now_ms - 500),
        ("old id", START_MS.midpoint(now_ms)),
    ] {
        let mut samples = Samples::default();
        for serial in 0..2_000 {
            let transfer = create_transfer(created_ms, u64::MAX - serial, 0);
            let lookup = samples.time(|| find_transfer(reader, transfer.to_ref()).unwrap());
            assert!(matches!(lookup, Lookup::Pending | Lookup::Expired));
        }
        samples.print(&format!("absent, {label}"));
    }
}

fn measure_reads(reader: &BlockReader) {
    let start = Instant::now();
    let mut transfer_count = 0;
    for height in (1..=reader.get_height().0).map(Height) {
        let mut position = 0;
        while let Some(chunk) = reader.read_chunk(height, position).unwrap()
            && !chunk.transfers.is_empty()
        {
            position += chunk.transfers.len() as u32;
        }
        transfer_count += u64::from(position);
    }
    let rate = transfer_count as f64 / start.elapsed().as_secs_f64();
    println!("  read_chunk: {:.1} million transfers/s", rate / 1e6);
}

fn measure_history(path: &Path, block_count: usize) {
    println!("{block_count} blocks of 2 transfers");
    let mut opened = open_directory(path, Options::default());
    let mut chain = Chain::new(create_network());
    let mut transfers = Vec::new();
    for _ in 0..block_count / 1_000 {
        write_records(&mut opened, &chain.add_blocks(1_000, 2, 1_000));
        let sampled = chain.blocks.drain(..999).step_by(50);
        transfers.extend(sampled.map(|block| block.body.get(0).unwrap().to_transfer()));
        chain.blocks.drain(..chain.blocks.len() - 1);
    }
    drop(opened);
    let reader = measure_start(path).reader;
    measure_lookups(&reader, &transfers, "any block");
    measure_absent(&reader, chain.now_ms);
}

/// Times a start with as many segments as `day_count` days fill at 20,000 transfers a second.
/// Each has one small block, because a start reads only the header of an old segment.
fn measure_segments(path: &Path, day_count: usize) {
    let segment_count = day_count * SEGMENTS_PER_DAY;
    println!("{day_count} days in {segment_count} segments");
    let options = Options {
        segment_bytes: 1 << 10,
        ..Options::for_node(None)
    };
    let (mut opened, mut chain) = (open_directory(path, options), Chain::new(create_network()));
    for _ in 0..segment_count {
        let records = chain.add_blocks(1, 1, 65_000);
        opened.data_log.append(&records[records.len() - 1]).unwrap();
        chain.blocks.drain(..chain.blocks.len() - 1);
    }
    opened.data_log.sync().unwrap();
    drop(opened);
    for label in ["cached", "uncached"].repeat(3) {
        if label == "uncached" {
            evict_files(path);
        }
        let start = Instant::now();
        let reader = open_directory(path, options).reader;
        let start_time = start.elapsed();
        assert!(reader.check_files().unwrap().is_empty());
        let check_time = start.elapsed() - start_time;
        println!("  {label}: start {start_time:.1?}, then the check of all files {check_time:.1?}");
    }
}

/// Fills a wiped directory whose archive has the blocks of ten years.
fn measure_age(path: &Path) {
    println!("1,000 blocks after {TEN_YEARS_OF_BLOCKS} archived ones");
    let options = Options {
        archive: Some(ArchiveLink::default()),
        ..Options::for_node(Some(72 * 3_600_000))
    };
    let (mut opened, mut chain) = (open_directory(path, options), Chain::new(create_network()));
    chain.add_block(1_000);
    let last_archived = Arc::get_mut(&mut chain.blocks[0]).unwrap();
    last_archived.certified.header.height = Height(TEN_YEARS_OF_BLOCKS);
    let reader = opened.reader.clone();
    reader.set_archived_heights(morrow_storage::ArchivedHeights {
        intact: std::iter::once(1..TEN_YEARS_OF_BLOCKS + 1).collect(),
        ..Default::default()
    });
    (reader.write_timestamps(TEN_YEARS_OF_BLOCKS, &[START_MS])).unwrap();
    let (mut indexer, mut blocks) = (SenderIndexer::new(&reader), Samples::default());
    for _ in 0..1_000 {
        let records = chain.add_blocks(1, 2, 1_000);
        blocks.time(|| write_records(&mut opened, &records));
        indexer.update_index().unwrap();
    }
    blocks.print("block, append and sync");
    assert_eq!(reader.get_first_height(), Height(TEN_YEARS_OF_BLOCKS + 1));
    drop((opened, reader, indexer));
    let (mut starts, mut timestamps) = (Samples::default(), Samples::default());
    for _ in 0..5 {
        evict_files(path);
        let reader = starts.time(|| open_directory(path, options)).reader;
        let result = timestamps.time(|| reader.read_timestamp_ms(Height(TEN_YEARS_OF_BLOCKS)));
        assert_eq!(result.unwrap(), Some(START_MS));
    }
    starts.print("start, uncached");
    timestamps.print("timestamp of a pruned block");
}

/// Measures the costs that the simulator pays for each validator.
fn measure_memory_disk() {
    println!("simulated disk, 4 validators, blocks of 5 transfers");
    let [mut opens, mut blocks, mut readers] = [(); 3].map(|()| Samples::default());
    for _ in 0..100 {
        let disk = chain::create_disk();
        let mut opened = opens.time(|| chain::open_disk(&disk, Options::default()).unwrap());
        let mut chain = Chain::new(chain::create_network());
        for records in chain.add_blocks(100, 6, 1_000).chunks(2) {
            blocks.time(|| write_records(&mut opened, records));
        }
        let open = || morrow_storage::open_reader(disk.take_durable_snapshot(), &chain.network);
        readers.time(open).unwrap();
    }
    opens.print("open");
    blocks.print("batch and block, append and sync");
    readers.print("reader of a durable snapshot with 100 blocks");
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let (root, names) = arguments
        .split_first()
        .expect("usage: measure DIR [NAME...]");
    let run = |name: &str, measure: &dyn Fn(&Path)| {
        if names.is_empty() || names.iter().any(|selected| selected == name) {
            measure(tempfile::tempdir_in(root).unwrap().path());
        }
    };
    run("votes", &measure_votes);
    run("base", &|path| measure_rate(path, 20_000, 400, false));
    run("skewed", &|path| measure_rate(path, 20_000, 400, true));
    run("peak", &|path| measure_rate(path, 200_000, 40, false));
    run("largest", &|path| measure_rate(path, 1_200_000, 4, false));
    run("history", &|path| measure_history(path, 1_000));
    run("history", &|path| measure_history(path, 1_000_000));
    run("segments", &|path| measure_segments(path, 3));
    run("segments", &|path| measure_segments(path, 30));
    run("age", &measure_age);
    run("memory", &|_| measure_memory_disk());
}
