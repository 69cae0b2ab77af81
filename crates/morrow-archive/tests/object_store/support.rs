//! A node with retention and an archive.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use morrow_archive::{
    Archive, ArchiveOptions, BlockSource, BlockSources, ChunkStream, MemoryStore, Publisher,
    RepairEvent, RepairOptions, Repairer, StoreError, Uploader,
};
use morrow_crypto::{Bls, PublicKey, Signature, SigningKey, deal_keys, hash_parts};
use morrow_storage::{ArchiveLink, BlockReader, ListingQuery, Lookup, MemoryDisk, Opened, Options};
use morrow_types::{
    BlockChunk, DataRecord, Genesis, Height, LogHeader, LogPosition, LogVerifier, Parameters,
    Receipt, Transfer, TransferFields, TransferId,
};
use rangemap::RangeSet;

use crate::chain::{Chain, LIFETIME_MS, VALIDATOR, write_records};

pub const SMALL_LAYOUT: ArchiveOptions = ArchiveOptions {
    first_height: 1,
    directory_heights: 16,
    summary_fanout: 2,
    object_bytes: 64 << 20,
};
const SENDER_COUNT: u64 = 12;

pub fn create_genesis() -> Genesis {
    let parameters = Parameters {
        transfer_lifetime_ms: LIFETIME_MS,
        ..Parameters::default()
    };
    Genesis::deal::<Bls>(4, 3, parameters, [1; 32]).0
}

pub fn create_verifier() -> Arc<LogVerifier> {
    Arc::new(create_genesis().create_verifier().unwrap())
}

pub fn create_sender(number: u64) -> PublicKey {
    PublicKey(hash_parts(&[&number.to_le_bytes()]).0)
}

/// Has empty blocks, outages, frequent and rare senders, and ids that are old or far ahead of block time.
pub fn create_chain(seed: u64, block_count: usize) -> Chain {
    let (mut chain, mut random) = (
        Chain::new(create_genesis().to_network()),
        fastrand::Rng::with_seed(seed),
    );
    chain.dealing = Some(deal_keys::<Bls>(4, 3, [1; 32]));
    for _ in 0..block_count {
        let interval_ms = if random.u8(..20) == 0 {
            50_000
        } else {
            random.u64(1..3_000)
        };
        for _ in 0..random.u8(..4) {
            let max_lead_ms = if random.u8(..15) == 0 { 150_000 } else { 0 };
            let block_ms = chain.now_ms + interval_ms;
            let fields = TransferFields {
                id: TransferId::new(
                    random.u64(block_ms - LIFETIME_MS..=block_ms + max_lead_ms),
                    &std::array::from_fn(|_| random.u8(..)),
                ),
                sender: create_sender(random.u64(..).trailing_zeros().into()),
                receiver: create_sender(random.u64(..20)),
                amount: random.u64(..),
                currency: "EUR".parse().unwrap(),
                memo: vec![7; random.usize(..300)],
            };
            let transfer = fields.sign_with(&chain.network, |_| Signature([3; 64]));
            chain.add_transfers(0, &[transfer.unwrap()]);
        }
        chain.add_block(interval_ms);
    }
    chain
}

pub fn open_archive(
    store: &Arc<MemoryStore>,
    key_seed: u8,
    layout: ArchiveOptions,
) -> (Arc<Archive>, Arc<Publisher>) {
    let (genesis, key) = (create_genesis(), SigningKey::from_seed([key_seed; 32]));
    let table = genesis.to_trust_table().unwrap();
    let archive = Arc::new(Archive::new(
        store.clone(),
        genesis.to_network(),
        &table,
        key.public_key(),
        layout,
    ));
    (archive.clone(), Arc::new(Publisher::new(archive, key)))
}

pub fn iter_chunks(chain: &Chain, heights: Range<u64>) -> impl Iterator<Item = BlockChunk> {
    heights
        .map(|height| chain.get_block(height))
        .map(|block| BlockChunk {
            certified: block.certified,
            lane_indexes: block.lane_indexes.clone(),
            first_position: 0,
            transfers: block.body.iter().collect(),
        })
}

/// Returns the receipts of `sender` from height 1 on, and the position at which the pages have ended.
pub fn list_receipts(archive: &Archive, sender: PublicKey) -> (Vec<Receipt>, LogPosition) {
    let [start, end] = [1, u64::MAX].map(|it| LogPosition::from_height(Height(it)));
    let mut query = ListingQuery {
        sender,
        range: start..end,
        max_receipt_count: 16,
        full_page_bytes: 4_000,
    };
    let mut receipts = Vec::new();
    while let Ok(Some(page)) = archive.list_transfers(&query) {
        assert!(page.end > query.range.start);
        assert_eq!(page.transfer_count, page.receipts.len() as u64);
        query.range.start = page.end;
        receipts.extend(page.receipts);
    }
    (receipts, query.range.start)
}

/// One peer, which has the blocks of the chain if there is one, and claims every handover.
pub struct Peer<'a>(pub Option<&'a Chain>);

impl BlockSources for Peer<'_> {
    fn list_sources(&self) -> Vec<BlockSource<'_>> {
        let sources = (self.0.iter()).map(|chain| {
            Box::new(|heights| Box::new(iter_chunks(chain, heights)) as ChunkStream) as BlockSource
        });
        sources.collect()
    }

    fn confirm_header(&self, _: &LogHeader) -> bool {
        false
    }

    fn list_claimed_epochs(&self) -> RangeSet<u64> {
        std::iter::once(1..u64::MAX).collect()
    }
}

pub struct Node {
    pub store: Arc<MemoryStore>,
    pub archive: Arc<Archive>,
    pub publisher: Arc<Publisher>,
    pub disk: MemoryDisk,
    pub storage: Opened,
    uploader: Uploader,
    unpruned: Opened,
    transfers: Vec<Transfer>,
}

impl Node {
    pub fn new(store: Arc<MemoryStore>, key_seed: u8) -> Self {
        let network = create_genesis().to_network();
        let open =
            |disk, options| morrow_storage::open(disk, &network, VALIDATOR, options).unwrap();
        let disk = MemoryDisk::new();
        let storage = open(
            disk.clone(),
            Options {
                retention_ms: Some(1),
                manifest_interval_blocks: 1,
                archive: Some(ArchiveLink::default()),
                ..Options::default()
            },
        );
        let (archive, publisher) = open_archive(&store, key_seed, SMALL_LAYOUT);
        Self {
            uploader: Uploader::new(publisher.clone(), storage.reader.clone()),
            store,
            archive,
            publisher,
            disk,
            storage,
            unpruned: open(MemoryDisk::new(), Options::default()),
            transfers: Vec::new(),
        }
    }

    pub fn from_chain(chain: &Chain) -> Self {
        let mut node = Self::new(Arc::default(), 1);
        node.follow_chain(chain, |_| ());
        node
    }

    /// Forgets everything that the archive has in memory.
    pub fn restart(&mut self, key_seed: u8) -> Result<(), StoreError> {
        (self.archive, self.publisher) = open_archive(&self.store, key_seed, SMALL_LAYOUT);
        self.uploader = Uploader::new(self.publisher.clone(), self.storage.reader.clone());
        self.archive.update_archived_heights(&self.storage.reader)
    }

    /// Stores each new block, attempts an upload, and then calls `after_block`.
    pub fn follow_chain(&mut self, chain: &Chain, mut after_block: impl FnMut(&mut Self)) {
        for block in &chain.blocks[self.storage.reader.get_height().0 as usize..] {
            for storage in [&mut self.storage, &mut self.unpruned] {
                write_records(storage, &[DataRecord::Block(block.clone())]);
            }
            self.transfers
                .extend(block.body.iter().map(|it| it.to_transfer()));
            let _ = self.upload_blocks(false);
            after_block(self);
        }
    }

    pub fn upload_blocks(&mut self, is_final: bool) -> Result<(), StoreError> {
        self.archive.update_archived_heights(&self.storage.reader)?;
        while self.uploader.upload_object(is_final)? {}
        while self.publisher.update_summary()? {}
        self.verify_expired_blocks()
    }

    pub fn verify_expired_blocks(&self) -> Result<(), StoreError> {
        let blocks = &self.storage.reader;
        let end_height = blocks.find_expiry_height()?;
        (self
            .archive
            .verify_stored_blocks(blocks, end_height, usize::MAX))
        .map(drop)
    }

    /// Each of its steps scrubs one directory and one object.
    pub fn create_repairer(&self) -> Repairer {
        let options = RepairOptions {
            scrub_interval: Duration::ZERO,
            max_retry_delay: Duration::ZERO,
            seed: 0,
        };
        let (publisher, blocks) = (Some(self.publisher.clone()), self.storage.reader.clone());
        Repairer::new(
            self.archive.clone(),
            publisher,
            blocks,
            create_verifier(),
            options,
        )
    }

    /// Runs enough steps of the repairer to scrub everything, and returns their errors.
    pub fn run_repairer(&self, chain: Option<&Chain>) -> Vec<StoreError> {
        let (mut repairer, mut errors) = (self.create_repairer(), Vec::new());
        for _ in 0..self.storage.reader.get_height().0 / 4 {
            repairer.run_step(&Peer(chain), &|| Duration::ZERO, &mut |event| {
                if let RepairEvent::Failure(error) = event {
                    errors.push(error);
                }
            });
        }
        errors
    }

    /// Scrubs everything, and repairs it from the store itself, and then from a peer with `chain`.
    pub fn repair_archive(&mut self, chain: Option<&Chain>) {
        let errors = self.run_repairer(chain);
        assert!(errors.is_empty(), "{errors:?}");
        self.upload_blocks(true).unwrap();
    }

    /// Panics if the archive gives a wrong answer. Returns how many answers are unknown.
    pub fn count_unknown_answers(&self) -> usize {
        self.count_unknown_lookups() + self.count_incomplete_listings()
    }

    fn count_unknown_lookups(&self) -> usize {
        let transfers = self.transfers.iter().map(Transfer::to_ref);
        let queries = transfers.flat_map(|it| {
            [it.get_sender(), create_sender(99)].map(|sender| (sender, it.get_id()))
        });
        let is_unknown = |(sender, id): &_| {
            let find = |blocks: &BlockReader| blocks.find_transfer(sender, id).unwrap();
            let search_from = |height| {
                self.storage
                    .reader
                    .find_transfer_from(sender, id, height)
                    .unwrap()
            };
            let lookup = match find(&self.storage.reader) {
                Lookup::Pruned => self
                    .archive
                    .find_transfer(sender, id, search_from)
                    .unwrap_or(Lookup::Incomplete),
                lookup => lookup,
            };
            let is_unknown = [Lookup::Incomplete, Lookup::Pruned].contains(&lookup);
            assert!(
                is_unknown || lookup == find(&self.unpruned.reader),
                "{id}: {lookup:?}"
            );
            is_unknown
        };
        queries.filter(is_unknown).count()
    }

    fn count_incomplete_listings(&self) -> usize {
        let is_incomplete = |&sender: &PublicKey| {
            let (receipts, end) = list_receipts(&self.archive, sender);
            let mut query = ListingQuery {
                sender,
                range: LogPosition::from_height(Height(1))..end,
                max_receipt_count: usize::MAX,
                full_page_bytes: usize::MAX,
            };
            assert_eq!(
                receipts,
                self.unpruned
                    .reader
                    .list_transfers(&query)
                    .unwrap()
                    .page
                    .receipts
            );
            query.max_receipt_count = 0;
            if let Ok(Some(page)) = self.archive.list_transfers(&query) {
                query.range.end = page.end;
                assert_eq!(
                    page.transfer_count,
                    self.unpruned
                        .reader
                        .list_transfers(&query)
                        .unwrap()
                        .page
                        .transfer_count
                );
            }
            end.height < self.storage.reader.get_first_height()
        };
        (0..SENDER_COUNT)
            .map(create_sender)
            .filter(is_incomplete)
            .count()
    }
}

/// Returns the name of the object with `suffix` that has `height`.
pub fn find_object_name(store: &MemoryStore, height: u64, suffix: &str) -> String {
    let has_height = |name: &&String| {
        let heights = name
            .rsplit('/')
            .next()
            .and_then(|it| it.strip_suffix(suffix)?.split_once('-'));
        heights.is_some_and(|(first, last)| {
            (first.parse().unwrap()..=last.parse().unwrap()).contains(&height)
        })
    };
    store.edit_objects(|objects| objects.keys().find(has_height).unwrap().clone())
}

pub fn remove_object(store: &MemoryStore, height: u64, suffix: &str) {
    let name = find_object_name(store, height, suffix);
    store.edit_objects(|objects| objects.remove(&name));
}

/// Alters the archive object that has `height`, and keeps its size.
pub fn flip_bit(store: &MemoryStore, height: u64) {
    let name = find_object_name(store, height, ".archive");
    store.edit_objects(|objects| {
        let mut bytes = objects[&name].to_vec();
        bytes[objects[&name].len() / 2] ^= 1;
        objects.insert(name.clone(), bytes.into());
    });
}

pub fn can_read_block(archive: &Archive, height: u64) -> bool {
    let chunk = archive.read_chunk(LogPosition::from_height(Height(height)));
    chunk.is_ok_and(|it| it.is_some())
}
