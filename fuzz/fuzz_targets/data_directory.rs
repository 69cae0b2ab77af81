//! No contents of a data directory make storage panic or allocate without bound.
//!
//! Storage computes no checksums under `cfg(fuzzing)`, so edits reach the decoders behind them.

#![no_main]

use std::sync::LazyLock;

use borsh::BorshDeserialize;
use morrow_fuzz::chain::*;
use morrow_fuzz::{FIXTURE, apply_edits, create_chain};
use morrow_storage::{BlockReader, Disk, MemoryDisk, Options, ScrubCursor, open, open_reader};
use morrow_types::{DataRecord, Height, LogRecord, ProposalVersion, View};

/// Work at a start is linear in the segments and blocks that a manifest claims.
const MAX_CLAIMED_COUNT: u64 = 100;
const MANIFEST_PAYLOAD_OFFSET: usize = 71;

fn create_options(retention_ms: Option<u64>) -> Options {
    Options {
        retention_ms,
        segment_bytes: 1_500,
        manifest_interval_blocks: 2,
        ..create_small_options()
    }
}

/// A directory with every kind of frame, its chain, and records to append later.
static ORIGINAL: LazyLock<(MemoryDisk, Chain, Vec<DataRecord>)> = LazyLock::new(|| {
    let disk = MemoryDisk::new();
    let mut opened = open(
        disk.clone(),
        &FIXTURE.network,
        VALIDATOR,
        create_options(None),
    )
    .unwrap();
    for record in [
        LogRecord::VoteFloor(Some(View(1))),
        LogRecord::PruneFloor(View(2)),
        LogRecord::Proposal(create_finality(ProposalVersion::V2, 3).proposal),
        LogRecord::Certificate(create_finality(ProposalVersion::V2, 3).finalization),
    ] {
        opened.vote_log.append(&record).unwrap();
    }
    opened.vote_log.sync().unwrap();
    let (mut chain, records) = create_chain();
    let evidence = DataRecord::Evidence(create_evidence(1));
    write_records(&mut opened, &[create_stray_batch(0), evidence]);
    records
        .chunks(1)
        .for_each(|record| write_records(&mut opened, record));
    write_records(&mut opened, &[chain.add_batch(1, 4, 0)]);
    let mut later = vec![chain.add_block(1_000), chain.fetch_block(2)];
    later.extend(chain.add_blocks(4, 5, 400_000));
    (disk, chain, later)
});

fn has_large_claim(manifest: &[u8]) -> bool {
    let mut payload = manifest.get(MANIFEST_PAYLOAD_OFFSET..).unwrap_or_default();
    <(u32, [u8; 24], Vec<(u64, u64)>)>::deserialize(&mut payload).is_ok_and(|(segment, _, held)| {
        u64::from(segment) > MAX_CLAIMED_COUNT || held.iter().any(|r| r.1 > MAX_CLAIMED_COUNT)
    })
}

fn read_everything(reader: &BlockReader, chain: &Chain) {
    for height in (0..5).map(Height).chain([reader.get_height()]) {
        let _ = (reader.read_header(height), reader.read_finality(height));
        let _ = [0, 1, 17].map(|position| reader.read_chunk(height, position));
    }
    for transfer in chain
        .blocks
        .iter()
        .flat_map(|block| block.body.iter().step_by(8))
    {
        let _ = find_transfer(reader, transfer);
    }
    let _ = reader.resolve(&create_transfer(START_MS + 9, u64::MAX, 0));
    let _ = (reader.get_missing(), reader.read_evidence());
    let _ = reader.scrub(&mut ScrubCursor::default(), usize::MAX);
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (original, chain, later) = &*ORIGINAL;
    let disk = original.take_snapshot();
    let names = disk.list_files().unwrap();
    for (selector, edits) in bytes.chunks(13).filter_map(<[u8]>::split_first) {
        let name = &names[usize::from(*selector) % names.len()];
        write_file(&disk, name, &apply_edits(&read_file(&disk, name), edits));
    }
    if has_large_claim(&read_file(&disk, "manifest")) {
        return;
    }
    if let Ok(reader) = open_reader(disk.clone(), &chain.network) {
        read_everything(&reader, chain);
    }
    for retention_ms in [Some(0), None] {
        let Ok(mut opened) = open(
            disk.clone(),
            &chain.network,
            VALIDATOR,
            create_options(retention_ms),
        ) else {
            return;
        };
        read_everything(&opened.reader, chain);
        for record in later {
            let _ = (opened.data_log.append(record), opened.data_log.sync());
        }
    }
});
