//! Each member's object store, its faults, and the checks of what a member answers from it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use morrow_archive::{
    Archive, ArchiveOptions, BlockSource, BlockSources, ChunkStream, MemoryStore, Publisher,
    RepairEvent, RepairOptions, Repairer, StoreError, StoreFault, Uploader,
};
use morrow_crypto::SigningKey;
use morrow_storage::{ArchiveLink, BlockReader, ListingQuery, Lookup, Options};
use morrow_types::{BlockChunk, Genesis, Height, LogHeader, LogPosition, LogVerifier};
use rangemap::RangeSet;

use super::RecoveryCheck;
use super::cluster::Cluster;
use super::process::Process;

pub(super) const ARCHIVE_INTERVAL_MS: u64 = 250;
/// A store has a fault in one of this many intervals.
const FAULT_PERIOD: u32 = 40;
/// An outage of this many requests outlasts the retention period.
const MAX_FAILED_REQUESTS: u64 = 500;
const REPAIR_TIMEOUT_MS: u64 = 120_000;

/// Prunes everything outside the duplicate window.
pub(super) fn create_storage_options() -> Options {
    Options {
        retention_ms: Some(1),
        manifest_interval_blocks: 8,
        archive: Some(ArchiveLink::default()),
        ..Options::default()
    }
}

pub(super) fn open_archive(
    store: Arc<MemoryStore>,
    genesis: &Genesis,
    key: &SigningKey,
) -> Arc<Archive> {
    let options = ArchiveOptions {
        directory_heights: 64,
        summary_fanout: 2,
        ..ArchiveOptions::default()
    };
    let table = genesis.to_trust_table().expect("the table is valid");
    Arc::new(
        Archive::new(
            store,
            genesis.to_network(),
            &table,
            key.public_key(),
            options,
        )
        .with_curve::<morrow_crypto::Model>(),
    )
}

/// What a power cut erases of a member's archive.
pub(super) struct Archiver {
    archive: Arc<Archive>,
    uploader: Uploader,
    repairer: Repairer,
    verifier: Arc<LogVerifier>,
}

impl Archiver {
    pub fn new(
        store: Arc<MemoryStore>,
        genesis: &Genesis,
        key: SigningKey,
        blocks: BlockReader,
        verifier: Arc<LogVerifier>,
    ) -> Self {
        let archive = open_archive(store, genesis, &key);
        let publisher = Arc::new(Publisher::new(archive.clone(), key));
        // Each step scrubs, and asks another peer.
        let options = RepairOptions {
            scrub_interval: Duration::ZERO,
            max_retry_delay: Duration::ZERO,
            seed: 0,
        };
        Self {
            uploader: Uploader::new(publisher.clone(), blocks.clone()),
            repairer: Repairer::new(
                archive.clone(),
                Some(publisher),
                blocks,
                verifier.clone(),
                options,
            ),
            archive,
            verifier,
        }
    }

    /// Runs one step of each of a node's threads, and returns their errors.
    fn run_step(&mut self, blocks: &BlockReader, peer: &Peer, now: Duration) -> Vec<StoreError> {
        let end_height = blocks.find_expiry_height().expect("the disk has no fault");
        let results = [
            self.archive.update_archived_heights(blocks),
            self.uploader.upload_object(false).map(drop),
            (self
                .archive
                .verify_stored_blocks(blocks, end_height, usize::MAX))
            .map(drop),
        ];
        let mut errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
        self.repairer.run_step(peer, &|| now, &mut |event| {
            if let RepairEvent::Failure(error) = event {
                errors.push(error);
            }
        });
        errors
    }
}

/// The one peer of a step, unless it is down.
struct Peer(Option<Source>);

impl BlockSources for Peer {
    fn list_sources(&self) -> Vec<BlockSource<'_>> {
        let sources = self.0.iter().map(|source| {
            Box::new(|heights: Range<u64>| {
                Box::new(source.iter_chunks(Height(heights.start))) as ChunkStream
            }) as BlockSource
        });
        sources.collect()
    }

    /// No simulated peer forges history with retired shares.
    fn confirm_header(&self, _: &LogHeader) -> bool {
        true
    }

    /// One peer says nothing about the others, so no object waits.
    fn list_claimed_epochs(&self) -> RangeSet<u64> {
        RangeSet::new()
    }
}

/// A member's stored and archived blocks.
pub(super) struct Source {
    pub blocks: BlockReader,
    archive: Option<Arc<Archive>>,
}

impl Source {
    pub fn iter_chunks(&self, height: Height) -> impl Iterator<Item = BlockChunk> {
        let read_chunk = |start: LogPosition| {
            let stored = self.blocks.read_chunk(start.height, start.position).ok()?;
            stored.or_else(|| self.archive.as_ref()?.read_chunk(start).ok()?)
        };
        let mut next = LogPosition::from_height(height);
        std::iter::from_fn(move || read_chunk(next).inspect(|chunk| next = chunk.get_end()))
    }
}

impl Process {
    pub fn to_source(&self) -> Source {
        Source {
            blocks: self.storage.reader.clone(),
            archive: self.archiver.as_ref().map(|it| it.archive.clone()),
        }
    }
}

impl Cluster {
    /// A hostile peer can be in an earlier generation, and then supplies abandoned blocks.
    pub(super) fn run_archives(&mut self) {
        for index in 0..self.nodes.len() {
            if self.has_store_faults && self.random.u32(..FAULT_PERIOD) == 0 {
                self.inject_store_fault(index);
            }
            let peer = &self.nodes[self.random.usize(..self.nodes.len())];
            let peer = Peer(peer.process.as_ref().map(Process::to_source));
            let now = self.read_clocks().monotonic;
            if let Some(Process {
                archiver: Some(archiver),
                storage,
                ..
            }) = &mut self.nodes[index].process
                && let errors = archiver.run_step(&storage.reader, &peer, now)
                && let Some(error) = errors.iter().find(|it| matches!(it, StoreError::Forked(_)))
            {
                self.history
                    .add_violation(RecoveryCheck::Fork, error.to_string());
            }
            // The history lacks the blocks that only hostile members hold.
            if !self.hostile_members.contains(&index)
                && let Some(message) = self.find_wrong_answer(index)
            {
                let message = format!("member {index} {message}");
                self.history
                    .add_violation(RecoveryCheck::WrongArchiveAnswer, message);
            }
        }
    }

    /// It has none of the process's caches, which would hide damage.
    pub(super) fn open_source(&self, index: usize) -> Source {
        let node = &self.nodes[index];
        let archive = open_archive(
            node.store.clone(),
            &node.genesis,
            &self.setup.keys.identities[index],
        );
        archive.load_coverage().expect("the store has no fault");
        Source {
            blocks: self.open_reader(index),
            archive: Some(archive),
        }
    }

    /// Ends all faults, and waits until every honest member serves its whole log.
    pub(super) fn repair_archives(&mut self) {
        self.has_store_faults = false;
        (self.nodes.iter()).for_each(|it| it.store.inject_fault(StoreFault::Refusal, 0..0));
        for _ in 0..REPAIR_TIMEOUT_MS / 1000 {
            let is_whole = |source: Source| {
                source
                    .iter_chunks(Height(1))
                    .any(|it| it.get_end().height > source.blocks.get_height())
            };
            if (self.honest_members.iter())
                .map(|it| self.open_source(*it))
                .all(is_whole)
            {
                break;
            }
            self.run_for(1000);
        }
    }

    /// Only f honest members lose objects, so a repair always has a source.
    fn inject_store_fault(&mut self, index: usize) {
        let (store, random) = (&self.nodes[index].store, &mut self.random);
        if index >= self.hostile_members.len() || random.u8(..3) == 0 {
            let faults = [
                StoreFault::Refusal,
                StoreFault::Timeout,
                StoreFault::Omission,
            ];
            let request_count = random.u64(..MAX_FAILED_REQUESTS) >> random.u8(..8);
            return store.inject_fault(faults[random.usize(..faults.len())], 0..request_count);
        }
        let unreadable_name = store.edit_objects(|objects| {
            let name = random.choice(objects.keys())?.clone();
            let mut bytes = objects.remove(&name).filter(|_| random.bool())?.to_vec();
            *random.choice(&mut bytes)? ^= 1;
            let has_bad_sector = name.ends_with(".archive") && bytes.len().is_multiple_of(2);
            objects.insert(name.clone(), bytes.into());
            has_bad_sector.then_some(name)
        });
        if let Some(name) = unreadable_name {
            store.fail_reads(&name);
        }
    }

    /// Looks up one transfer, and counts those of one page.
    fn find_wrong_answer(&mut self, index: usize) -> Option<String> {
        let process = self.nodes[index].process.as_ref()?;
        let Archiver {
            archive, verifier, ..
        } = process.archiver.as_ref()?;
        let transfer = self.random.choice(&self.transfers)?.to_ref();
        let (sender, id) = (transfer.get_sender(), transfer.get_id());
        let expected = self
            .history
            .find_ordering_block(transfer.compute_key(), verifier);
        let search_from = |height| {
            (process
                .storage
                .reader
                .find_transfer_from(&sender, &id, height))
            .expect("the disk has no fault")
        };
        match archive.find_transfer(&sender, &id, search_from) {
            Ok(Lookup::Found(receipt)) if Some(receipt.certified) != expected => {
                return Some(format!("has a withdrawn receipt for {id}"));
            }
            Ok(Lookup::Expired) if expected.is_some() => {
                return Some(format!("reports the ordered {id} as expired"));
            }
            Ok(Lookup::Found(_) | Lookup::Expired) => self.history.archive_answer_count += 1,
            _ => {}
        }
        let [start, end] =
            [expected?.header.height, Height(u64::MAX)].map(LogPosition::from_height);
        let query = ListingQuery {
            sender,
            range: start..end,
            max_receipt_count: 0,
            full_page_bytes: 0,
        };
        let page = archive.list_transfers(&query).ok()??;
        let count = self
            .history
            .count_transfers(start.height..page.end.height, verifier);
        // An attacker's blocks can have other senders, and span several frames.
        (page.transfer_count != count && self.scenario.behavior.is_none())
            .then(|| format!("lists {} transfers, expected {count}", page.transfer_count))
    }
}
