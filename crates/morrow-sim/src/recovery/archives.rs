//! Each member's object store, its faults, and the checks of what a member answers from it.

use std::sync::Arc;

use morrow_archive::{
    Archive, ArchiveOptions, MemoryStore, Publisher, ScrubCursor, StoreError, StoreFault, Uploader,
};
use morrow_crypto::SigningKey;
use morrow_storage::{ArchiveLink, BlockReader, ListingQuery, Lookup, Options};
use morrow_types::{BlockChunk, Genesis, HeaderVerifier, Height, LogPosition, LogVerifier};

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
    Arc::new(Archive::new(
        store,
        genesis.to_network(),
        &table,
        key.public_key(),
        options,
    ))
}

/// What a power cut erases of a member's archive.
pub(super) struct Archiver {
    archive: Arc<Archive>,
    publisher: Arc<Publisher>,
    uploader: Uploader,
    verifier: Arc<LogVerifier>,
    cursor: ScrubCursor,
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
        Self {
            archive,
            uploader: Uploader::new(publisher.clone(), blocks),
            publisher,
            verifier,
            cursor: ScrubCursor::new(0),
        }
    }

    fn run_step(&mut self, blocks: &BlockReader, peer: Option<&Source>) -> Result<(), StoreError> {
        self.archive.update_archived_heights(blocks)?;
        self.uploader.upload_object(false)?;
        self.publisher.scrub_suspects()?;
        self.publisher.scrub_object(&mut self.cursor)?;
        let verifier: Arc<dyn HeaderVerifier> = self.verifier.clone();
        for gap in self.archive.list_gaps(blocks)? {
            let handovers = blocks.read_handovers()?;
            self.publisher
                .restore_from_store(&gap, &verifier, &handovers)?;
            for gap in self.archive.list_incomplete_heights(&gap)? {
                let chunks = peer.iter().flat_map(|it| it.iter_chunks(Height(gap.start)));
                (self.publisher).import_blocks(
                    gap.clone(),
                    chunks,
                    verifier.clone(),
                    &handovers,
                )?;
            }
        }
        self.publisher.update_summary().map(drop)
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
            let peer = peer.process.as_ref().map(Process::to_source);
            if let Some(Process {
                archiver: Some(archiver),
                storage,
                ..
            }) = &mut self.nodes[index].process
                && let Err(error @ StoreError::Forked(_)) =
                    archiver.run_step(&storage.reader, peer.as_ref())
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
        store.edit_objects(|objects| {
            let name = random.choice(objects.keys())?.clone();
            let mut bytes = objects.remove(&name).filter(|_| random.bool())?.to_vec();
            *random.choice(&mut bytes)? ^= 1;
            objects.insert(name, bytes.into())
        });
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
