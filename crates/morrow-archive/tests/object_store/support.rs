//! A node with retention and an archive.

use std::ops::Range;
use std::sync::Arc;

use morrow_archive::{
    Archive, ArchiveOptions, MemoryStore, Publisher, ScrubCursor, StoreError, Uploader,
};
use morrow_crypto::{Bls, PublicKey, Signature, SigningKey, deal_keys, hash_parts};
use morrow_storage::{ArchiveLink, BlockReader, ListingQuery, Lookup, MemoryDisk, Opened, Options};
use morrow_types::{
    BlockChunk, DataRecord, Genesis, HeaderVerifier, Height, LogPosition, Parameters, Receipt,
    Transfer, TransferFields, TransferId,
};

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

pub fn create_verifier() -> Arc<dyn HeaderVerifier> {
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

pub struct Node {
    pub store: Arc<MemoryStore>,
    pub archive: Arc<Archive>,
    pub publisher: Arc<Publisher>,
    pub storage: Opened,
    uploader: Uploader,
    unpruned: Opened,
    transfers: Vec<Transfer>,
}

impl Node {
    pub fn new(store: Arc<MemoryStore>, key_seed: u8) -> Self {
        let network = create_genesis().to_network();
        let open = |options| {
            morrow_storage::open(MemoryDisk::new(), &network, VALIDATOR, options).unwrap()
        };
        let storage = open(Options {
            retention_ms: Some(1),
            manifest_interval_blocks: 1,
            archive: Some(ArchiveLink::default()),
            ..Options::default()
        });
        let (archive, publisher) = open_archive(&store, key_seed, SMALL_LAYOUT);
        Self {
            uploader: Uploader::new(publisher.clone(), storage.reader.clone()),
            store,
            archive,
            publisher,
            storage,
            unpruned: open(Options::default()),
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
        Ok(())
    }

    /// Scrubs everything, and repairs it from the store itself, and then from a peer with `chain`.
    pub fn repair_archive(&mut self, chain: Option<&Chain>) {
        let (mut cursor, verifier, blocks) =
            (ScrubCursor::new(0), create_verifier(), &self.storage.reader);
        for _ in 0..blocks.get_height().0 / 4 {
            self.publisher.scrub_object(&mut cursor).unwrap();
        }
        for gap in self.archive.list_gaps(blocks).unwrap() {
            self.publisher
                .restore_from_store(&gap, &verifier, &[])
                .unwrap();
        }
        for gap in self.archive.list_gaps(blocks).unwrap() {
            let chunks = chain.iter().flat_map(|it| iter_chunks(it, gap.clone()));
            (self
                .publisher
                .import_blocks(gap.clone(), chunks, verifier.clone(), &[]))
            .unwrap();
        }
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
