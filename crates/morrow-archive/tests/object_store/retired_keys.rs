//! Retired shares can certify other blocks at their own heights.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use morrow_archive::{BlockSource, BlockSources, ChunkStream, RepairOptions, Repairer};
use morrow_crypto::{Bls, deal_keys};
use morrow_types::{
    Configuration, DataRecord, EpochRecord, Height, LogHeader, LogPosition, LogVerifier,
    MemberCards,
};
use rangemap::RangeSet;

use crate::chain::{Chain, write_records};
use crate::support::*;

const HANDOVER_HEIGHT: u64 = 60;
const LAST_HEIGHT: u64 = 140;

/// The peers of a network with f = 1, each with a chain and the heights that it stores.
struct Peers<'a>(Vec<(&'a Chain, Vec<Range<u64>>)>);

impl BlockSources for Peers<'_> {
    fn list_sources(&self) -> Vec<BlockSource<'_>> {
        let sources = self.0.iter().map(|(chain, stored)| {
            Box::new(move |heights: Range<u64>| {
                let mut parts =
                    (stored.iter()).map(|it| it.start.max(heights.start)..it.end.min(heights.end));
                let first_part = parts.find(|it| !it.is_empty()).unwrap_or_default();
                Box::new(iter_chunks(chain, first_part)) as ChunkStream
            }) as BlockSource
        });
        sources.collect()
    }

    fn confirm_header(&self, header: &LogHeader) -> bool {
        let read_chunk = |source: BlockSource| source(header.height.0..header.height.0 + 1).next();
        let chunks = self.list_sources().into_iter().filter_map(read_chunk);
        chunks.filter(|it| it.certified.header == *header).count() > 1
    }

    fn list_claimed_epochs(&self) -> RangeSet<u64> {
        RangeSet::new()
    }
}

/// A node that stores only the last block of `chain`, and whose archive is empty.
struct Scenario {
    chain: Chain,
    forged: Chain,
    verifier: Arc<LogVerifier>,
    node: Node,
}

impl Scenario {
    fn new() -> Self {
        let mut chain = create_chain(1, HANDOVER_HEIGHT as usize - 1);
        let dealing = deal_keys::<Bls>(4, 3, [2; 32]);
        let mut change = Configuration::from_genesis(&create_genesis()).create_change();
        let shares = dealing.public.get_public_shares().iter();
        change.set_fresh_key(
            shares
                .map(|&it| MemberCards {
                    current: it,
                    next: it,
                })
                .collect(),
        );
        // No block of a retired key may be later than its handover.
        chain.now_ms += 3_600_000;
        let threshold = dealing.public.clone();
        let [_, record] = chain.add_handover(Configuration { change, threshold });
        chain.dealing = Some(dealing);
        (HANDOVER_HEIGHT..LAST_HEIGHT).for_each(|_| drop(chain.add_block(2_000)));
        let (mut node, verifier) = (Node::new(Default::default(), 1), create_verifier());
        if let DataRecord::Epoch(EpochRecord::Handover(handover)) = &record {
            verifier.add_handover(handover).unwrap();
        }
        let last_block = DataRecord::Block(chain.get_block(LAST_HEIGHT).clone());
        write_records(&mut node.storage, &[record, last_block]);
        node.restart(1).unwrap();
        let forged = create_chain(2, HANDOVER_HEIGHT as usize);
        Self {
            chain,
            forged,
            verifier,
            node,
        }
    }

    /// Returns the archived heights up to the handover. Panics if one has a forged block.
    fn repair_archive(&self, peers: &Peers) -> Vec<u64> {
        let options = RepairOptions {
            scrub_interval: Duration::ZERO,
            max_retry_delay: Duration::ZERO,
            seed: 0,
        };
        let (node, verifier) = (&self.node, self.verifier.clone());
        let (publisher, blocks) = (Some(node.publisher.clone()), node.storage.reader.clone());
        let mut repairer =
            Repairer::new(node.archive.clone(), publisher, blocks, verifier, options);
        (0..30).for_each(|_| repairer.run_step(peers, &|| Duration::ZERO, &mut drop));
        let is_archived = |height: &u64| {
            let chunk = node
                .archive
                .read_chunk(LogPosition::from_height(Height(*height)));
            let expected = self.chain.get_block(*height).certified;
            let chunk = chunk.expect("the archive is readable");
            chunk
                .inspect(|it| assert!(it.certified == expected, "block {height} is forged"))
                .is_some()
        };
        (1..=HANDOVER_HEIGHT).filter(is_archived).collect()
    }
}

fn list_heights_through(last_height: u64) -> Vec<Range<u64>> {
    std::iter::once(1..last_height + 1).collect()
}

#[test]
fn repair_takes_no_forged_block_from_one_peer() {
    for last_height in [30, HANDOVER_HEIGHT] {
        let scenario = Scenario::new();
        let peers = Peers(vec![(&scenario.forged, list_heights_through(last_height))]);
        assert_eq!(scenario.repair_archive(&peers), [0; 0]);
        assert!(scenario.node.store.edit_objects(|it| it.is_empty()));
    }
}

#[test]
fn one_honest_holder_fills_and_repairs_an_archive_beside_a_forger() {
    let scenario = Scenario::new();
    let peers = Peers(vec![
        (&scenario.forged, list_heights_through(HANDOVER_HEIGHT)),
        (&scenario.chain, list_heights_through(LAST_HEIGHT)),
    ]);
    let expected = Vec::from_iter(1..=HANDOVER_HEIGHT);
    assert_eq!(scenario.repair_archive(&peers), expected);
    remove_object(&scenario.node.store, 20, ".archive");
    assert_eq!(scenario.repair_archive(&peers), expected);
}

#[test]
fn blocks_below_a_lost_one_need_more_holders_than_can_be_hostile() {
    let scenario = Scenario::new();
    let holder = (&scenario.chain, vec![1..25, 26..LAST_HEIGHT]);
    let mut peers = Peers(vec![
        (&scenario.forged, list_heights_through(24)),
        holder.clone(),
    ]);
    let expected = Vec::from_iter(26..=HANDOVER_HEIGHT);
    assert_eq!(scenario.repair_archive(&peers), expected);
    peers.0.push(holder);
    let expected = Vec::from_iter((1..25).chain(expected));
    assert_eq!(scenario.repair_archive(&peers), expected);
}

#[test]
#[should_panic(expected = "is forged")]
fn known_issue_supplied_file_puts_no_forged_block_into_an_archive() {
    let scenario = Scenario::new();
    let (chunks, verifier) = (
        iter_chunks(&scenario.forged, 1..31),
        scenario.verifier.clone(),
    );
    let _ = (scenario.node.publisher).import_blocks(1..31, chunks, verifier, &[]);
    scenario.repair_archive(&Peers(Vec::new()));
}

#[test]
fn hash_chain_adds_no_range_beyond_the_limit_of_the_coverage() {
    let mut scenario = Scenario::new();
    (0..520).for_each(|_| drop(scenario.chain.add_block(2_000)));
    let (chain, node) = (&scenario.chain, &scenario.node);
    for height in (LAST_HEIGHT + 2..).step_by(2).take(256) {
        let (heights, verifier) = (height..height + 1, scenario.verifier.clone());
        let chunks = iter_chunks(chain, heights.clone());
        (node.publisher.import_blocks(heights, chunks, verifier, &[])).unwrap();
    }
    let stored = std::iter::once(50..HANDOVER_HEIGHT + 1).collect();
    scenario.repair_archive(&Peers(vec![(chain, stored)]));
    assert_eq!(node.archive.get_covered_heights().unwrap().len(), 256);
}
