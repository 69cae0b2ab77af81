//! Builds batches and blocks. Signatures are placeholders by default: storage checks none.

use std::sync::Arc;

use morrow_crypto::{
    CombinedSignature, Dealing, Digest, PublicKey, ShareBytes, ShareProof, Signature, SignedShares,
    ThresholdSignature, hash_parts,
};
use morrow_storage::{
    BlockReader, Disk, Lookup, MemoryDisk, Opened, Options, ScrubCursor, StorageError,
};
use morrow_types::{
    Batch, BatchId, BlockBody, BlockPart, Certificate, CertifiedHeader, ClockState, Configuration,
    DataRecord, DurableBlock, EpochRecord, Evidence, Finality, Handover, HashedBatch, Height,
    LogHeader, MerkleTree, Network, Parameters, Proposal, ProposalVersion, Subject, Transfer,
    TransferFields, TransferId, TransferList, TransferRef, ValidatorIndex, View, Vote,
    get_base_index, hash_lane_indexes, hash_leaf,
};

pub const START_MS: u64 = 1_800_000_000_000;
pub const LIFETIME_MS: u64 = 20_000;
pub const VALIDATOR: ValidatorIndex = ValidatorIndex(2);
const PLACEHOLDER: ThresholdSignature = ThresholdSignature([7; 48]);

pub fn create_network() -> Network {
    Network {
        origin: None,
        id: Digest([1; 32]),
        generation: Digest([1; 32]),
        validator_count: 4,
        quorum: 3,
        parameters: Parameters {
            block_interval_ms: 10_000,
            transfer_lifetime_ms: LIFETIME_MS,
            ..Parameters::default()
        },
        initial_seed: PLACEHOLDER,
    }
}

/// Returns options under which a few blocks cause new segments, manifests and compactions.
pub fn create_small_options() -> Options {
    Options {
        segment_bytes: 8 << 10,
        manifest_interval_bytes: 12 << 10,
        manifest_interval_blocks: 5,
        vote_log_bytes: 1 << 10,
        cache_bytes: 2 << 10,
        ..Options::default()
    }
}

pub fn create_disk() -> MemoryDisk {
    let disk = MemoryDisk::new();
    morrow_storage::initialize(disk.clone(), &create_network(), VALIDATOR).unwrap();
    disk
}

pub fn open_disk(disk: &MemoryDisk, options: Options) -> Result<Opened, StorageError> {
    morrow_storage::open(disk.clone(), &create_network(), VALIDATOR, options)
}

pub fn write_records(opened: &mut Opened, records: &[DataRecord]) {
    for record in records {
        opened.data_log.append(record).unwrap();
    }
    opened.data_log.sync().unwrap();
}

pub fn create_transfer(created_ms: u64, serial: u64, memo_bytes: usize) -> Transfer {
    let digest = hash_parts(&[&serial.to_le_bytes()]);
    let fields = TransferFields {
        id: TransferId::new(created_ms, digest.0[..10].try_into().unwrap()),
        sender: PublicKey(digest.0),
        receiver: PublicKey([2; 32]),
        amount: serial,
        currency: "EUR".parse().unwrap(),
        memo: vec![serial as u8; memo_bytes],
    };
    let sign = |_: &[u8]| Signature([3; 64]);
    fields.sign_with(&create_network(), sign).unwrap()
}

pub fn create_finality(version: ProposalVersion, view: u64) -> Finality {
    let proposal = Arc::new(Proposal {
        version,
        view: View(view),
        parent_view: View(view).minus(1),
        parent: Digest([4; 32]),
        timestamp_ms: START_MS + view,
        witnessed_ms: if version >= ProposalVersion::V3 {
            START_MS
        } else {
            0
        },
        seed: PLACEHOLDER,
        cut: Vec::new(),
    });
    let finalization = Arc::new(Certificate {
        subject: Subject::Finalize {
            view: View(view),
            proposal: proposal.compute_digest(),
        },
        signature: CombinedSignature {
            vote: PLACEHOLDER,
            seed: Some(PLACEHOLDER),
        },
    });
    Finality {
        proposal,
        finalization,
    }
}

pub fn create_evidence(signer: u16) -> Evidence {
    let shares = SignedShares {
        vote: ShareBytes([5; 96]),
        seed: None,
        proof: ShareProof([6; 48]),
        identity: Signature([8; 64]),
    };
    Evidence::InvalidShare {
        signer: ValidatorIndex(signer),
        vote: Vote {
            subject: Subject::Nullify { view: View(9) },
            shares: Arc::new(shares),
        },
    }
}

/// A log that grows by one block at a time.
pub struct Chain {
    pub network: Network,
    pub blocks: Vec<Arc<DurableBlock>>,
    /// The batches that the next block orders.
    pub unordered: Vec<Arc<Batch>>,
    /// The time of the last block. New ids are created shortly after it.
    pub now_ms: u64,
    /// Signs real certificates, if set.
    pub dealing: Option<Dealing>,
    pub proposal_version: ProposalVersion,
    lane_indexes: Vec<u64>,
    clock: ClockState,
    serial: u64,
}

impl Chain {
    pub fn new(network: Network) -> Self {
        Self {
            network,
            blocks: Vec::new(),
            unordered: Vec::new(),
            now_ms: START_MS,
            lane_indexes: vec![0; network.validator_count],
            clock: ClockState::default(),
            serial: 0,
            dealing: None,
            proposal_version: ProposalVersion::CURRENT,
        }
    }

    pub fn add_batch(&mut self, lane: usize, count: usize, memo_bytes: usize) -> DataRecord {
        let serials = self.serial..self.serial + count as u64;
        self.serial = serials.end;
        let transfers = serials.map(|n| create_transfer(self.now_ms + n % 7, n, memo_bytes));
        self.add_transfers(lane, &transfers.collect::<Vec<_>>())
    }

    pub fn add_transfers(&mut self, lane: usize, transfers: &[Transfer]) -> DataRecord {
        self.lane_indexes[lane] += 1;
        let list = transfers.iter().map(Transfer::to_ref).collect();
        let index = self.lane_indexes[lane];
        let parent = BatchId {
            index: index - 1,
            ..BatchId::create_root(ValidatorIndex(lane as u16))
        };
        let batch = HashedBatch::new(parent, index, list).batch;
        self.unordered.push(batch.clone());
        DataRecord::Batch(batch)
    }

    /// Makes block time follow a confirmed clock step of `step_ms`.
    pub fn add_jump(&mut self, step_ms: u64) {
        self.now_ms += step_ms;
        self.advance_clock(step_ms);
    }

    /// Adds the clock words of the current proposal version to later blocks.
    #[allow(dead_code, reason = "the tests of the commands do not call it")]
    pub fn enforce_deadlines(&mut self) {
        self.clock.enforces_deadlines = true;
    }

    /// Makes later blocks list a recovery from the last block.
    #[allow(dead_code, reason = "the tests of the commands do not call it")]
    pub fn add_recovery(&mut self) {
        let height = Height(self.blocks.len() as u64);
        let heights = self.clock.recoveries.iter_heights().chain([height]);
        let mut recoveries = Vec::from_iter(heights.map(|height| (height, height.0)));
        // Release 0.4.0 evicted recoveries in this way.
        if recoveries.len() > 16 {
            recoveries.remove(1);
            recoveries[0].1 = u64::MAX;
        }
        self.clock.recoveries = recoveries.into_iter().collect();
    }

    fn advance_clock(&mut self, elapsed_ms: u64) {
        let proposal = Proposal {
            timestamp_ms: self.now_ms,
            witnessed_ms: self.now_ms,
            // A later version adds clock words, which the blocks of the fixtures lack.
            ..Proposal::clone(&create_finality(ProposalVersion::V4, 1).proposal)
        };
        let enforces_deadlines = self.clock.enforces_deadlines;
        (self.clock).advance(&self.network, self.now_ms - elapsed_ms, &proposal, |_| 0);
        self.clock.enforces_deadlines = enforces_deadlines;
    }

    /// Orders the unordered batches. It drops the third transfer of each, as if a duplicate.
    pub fn add_block(&mut self, interval_ms: u64) -> DataRecord {
        self.add_block_with_proposal(interval_ms, None)
    }

    /// Returns the block that starts the epoch of `configuration`, and its handover.
    #[allow(dead_code, reason = "only the tests of the commands call it")]
    pub fn add_handover(&mut self, configuration: Configuration) -> [DataRecord; 2] {
        self.lane_indexes
            .fill(get_base_index(configuration.change.epoch));
        let record = self.add_block_with_proposal(1_000, Some(configuration.compute_digest()));
        let block = self.blocks.last().unwrap();
        let handover = Handover {
            certified: block.certified,
            lane_indexes: block.lane_indexes.clone(),
            configuration: Arc::new(configuration),
            earlier_links: Vec::new(),
        };
        [
            record,
            DataRecord::Epoch(EpochRecord::Handover(Arc::new(handover))),
        ]
    }

    fn add_block_with_proposal(
        &mut self,
        interval_ms: u64,
        proposal: Option<Digest>,
    ) -> DataRecord {
        self.now_ms += interval_ms;
        let body = build_body(&std::mem::take(&mut self.unordered));
        let previous = self.blocks.last().map(|block| block.certified.header);
        let height = previous.map_or(1, |header| header.height.0 + 1);
        let last_created_ms = body.iter().map(|t| t.get_id().get_created_ms()).max();
        // Block time is given, so this only expires ranges.
        self.advance_clock(1);
        self.clock.early_ranges.record_block(
            &self.network,
            Height(height),
            self.now_ms,
            last_created_ms.unwrap_or(0),
        );
        let mut lane_indexes = self.lane_indexes.clone();
        self.clock.encode(&mut lane_indexes);
        let finality = create_finality(self.proposal_version, height);
        let header = LogHeader {
            height: Height(height),
            view: View::from_epoch(morrow_types::get_index_epoch(self.lane_indexes[0]))
                .plus(if proposal.is_some() { 0 } else { height }),
            timestamp_ms: self.now_ms,
            proposal: proposal.unwrap_or_else(|| finality.proposal.compute_digest()),
            previous: previous.map_or(self.network.id, |header| header.compute_digest()),
            first_sequence: previous.map_or(1, |header| header.get_next_sequence()),
            transfer_count: body.keys.len() as u32,
            transfer_bytes: body.iter().map(|t| t.as_bytes().len() as u64).sum(),
            transfers_root: body.tree.get_root(),
            lanes_digest: hash_lane_indexes(&lane_indexes),
        };
        let block = Arc::new(DurableBlock {
            certified: CertifiedHeader {
                header,
                certificate: self.dealing.as_ref().map_or(PLACEHOLDER, |dealing| {
                    dealing.sign(
                        &header
                            .to_subject()
                            .to_certificate_statement(&self.network)
                            .vote,
                    )
                }),
            },
            lane_indexes,
            body,
            finality: Some(finality),
        });
        self.blocks.push(block.clone());
        DataRecord::Block(block)
    }

    /// Adds `block_count` blocks, each after one batch of `batch_size` transfers.
    pub fn add_blocks(
        &mut self,
        block_count: usize,
        batch_size: usize,
        interval_ms: u64,
    ) -> Vec<DataRecord> {
        let add = |index: usize| {
            let batch = self.add_batch(index % 4, batch_size, 13);
            [batch, self.add_block(interval_ms)]
        };
        (0..block_count).flat_map(add).collect()
    }

    pub fn get_block(&self, height: u64) -> &Arc<DurableBlock> {
        &self.blocks[height as usize - 1]
    }

    /// Returns the block at `height` as catch-up delivers it.
    pub fn fetch_block(&self, height: u64) -> DataRecord {
        let block = self.get_block(height);
        let chunks = vec![block.body.iter().collect::<TransferList>()];
        DataRecord::Block(Arc::new(DurableBlock {
            certified: block.certified,
            lane_indexes: block.lane_indexes.clone(),
            body: BlockBody::from_chunks(&block.certified.header, chunks).unwrap(),
            finality: None,
        }))
    }
}

fn build_body(batches: &[Arc<Batch>]) -> BlockBody {
    let (mut parts, mut keys, mut leaves) = (Vec::new(), Vec::new(), Vec::new());
    for batch in batches {
        let count = batch.transfers.len();
        let ranges = [0..count.min(2), count.min(3)..count];
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            parts.push(BlockPart {
                batch: Some(batch.id),
                transfers: batch.transfers.clone(),
                range: range.clone(),
                first_position: keys.len() as u32,
            });
            for transfer in batch.transfers.iter_range(range) {
                keys.push(transfer.compute_key());
                leaves.push(hash_leaf(transfer.as_bytes()));
            }
        }
    }
    let tree = MerkleTree::new(leaves);
    BlockBody { parts, keys, tree }
}

pub fn find_transfer(reader: &BlockReader, transfer: TransferRef) -> Result<Lookup, StorageError> {
    reader.find_transfer(&transfer.get_sender(), &transfer.get_id())
}

/// Asserts that the chunks of `block` are the written ones, unless a read fails.
pub fn check_chunks(reader: &BlockReader, block: &DurableBlock) -> Result<(), StorageError> {
    let header = block.certified.header;
    let mut expected = block.body.iter();
    let mut position = 0;
    loop {
        let chunk = reader.read_chunk(header.height, position)?;
        let chunk = chunk.unwrap_or_else(|| panic!("height {} is missing", header.height));
        assert_eq!(chunk.certified, block.certified);
        assert_eq!(chunk.lane_indexes, block.lane_indexes);
        assert_eq!(chunk.first_position, position);
        let count = chunk.transfers.len();
        let expected: TransferList = expected.by_ref().take(count).collect();
        assert!(chunk.transfers == expected, "height {}", header.height);
        position += count as u32;
        if position == header.transfer_count {
            return Ok(());
        }
        assert_ne!(count, 0);
    }
}

/// Asserts that the chunks and receipts of `block` are the written ones, unless a read fails.
pub fn check_block(reader: &BlockReader, block: &DurableBlock) -> Result<(), StorageError> {
    check_chunks(reader, block)?;
    for (transfer, position) in block.body.iter().zip(0..) {
        let expected = Lookup::Found(block.get_receipt(position).unwrap());
        assert_eq!(find_transfer(reader, transfer)?, expected);
    }
    Ok(())
}

/// Returns the successor of `current` with the fresh key `threshold`.
#[allow(dead_code, reason = "only the tests of other crates call it")]
pub fn create_fresh_configuration(
    current: &Configuration,
    threshold: morrow_crypto::ThresholdPublic,
) -> Configuration {
    let cards = (threshold.get_public_shares().iter()).map(|&it| morrow_types::MemberCards {
        current: it,
        next: it,
    });
    let mut change = current.create_change();
    change.set_fresh_key(cards.collect());
    Configuration { change, threshold }
}

/// Returns the record of `handover` with a link that no certificate covers, as a hostile node can send it.
#[allow(dead_code, reason = "only the tests of other crates call it")]
pub fn add_invalid_key_link(handover: &Handover) -> DataRecord {
    let mut handover = handover.clone();
    handover.earlier_links.push(morrow_types::KeyLink {
        certified: handover.certified,
        content_digest: Digest::ZERO,
        group_key: handover.configuration.threshold.get_group_key(),
    });
    DataRecord::Epoch(EpochRecord::Handover(Arc::new(handover)))
}

pub fn read_file(disk: &impl Disk, name: &str) -> Vec<u8> {
    let file = disk.open_file(name).unwrap().unwrap();
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_at(0, &mut bytes).unwrap();
    bytes
}

pub fn write_file(disk: &impl Disk, name: &str, bytes: &[u8]) {
    disk.remove_file(name).unwrap();
    let file = disk.create_file(name).unwrap();
    file.write_at(0, bytes).unwrap();
    file.sync().unwrap();
    disk.sync_directory().unwrap();
}

/// Flips one bit of the first copy of `bytes` in the segments.
pub fn damage_bytes(disk: &MemoryDisk, bytes: &[u8]) {
    let find = |name: String| {
        let contents = read_file(disk, &name);
        let offset = contents
            .windows(bytes.len())
            .position(|window| window == bytes)?;
        Some((name, offset as u64))
    };
    let (name, offset) = disk
        .list_files()
        .unwrap()
        .into_iter()
        .find_map(find)
        .unwrap();
    assert!(disk.flip_bit(&name, offset * 8));
}

/// Runs one pass of the scrub and returns the damaged heights.
pub fn scrub_blocks(reader: &BlockReader, step_bytes: usize) -> Vec<u64> {
    finish_scrub(reader, ScrubCursor::default(), step_bytes)
}

/// Scrubs from `cursor` to the end of the first pass, and returns the damaged heights.
pub fn finish_scrub(reader: &BlockReader, mut cursor: ScrubCursor, step_bytes: usize) -> Vec<u64> {
    let mut heights = Vec::new();
    while cursor.get_pass_count() == 0 {
        match reader.scrub(&mut cursor, step_bytes) {
            Err(StorageError::Damaged(height)) => heights.push(height.0),
            result => result.unwrap(),
        }
    }
    heights
}

/// Returns a batch whose index no block reaches.
pub fn create_stray_batch(serial: u64) -> DataRecord {
    let transfer = create_transfer(START_MS, u64::MAX - 1 - serial, 0);
    let transfers = [transfer.to_ref()].into_iter().collect();
    let index = 1_000_000 + serial;
    let parent = BatchId::create_root(ValidatorIndex(3));
    DataRecord::Batch(HashedBatch::new(parent, index, transfers).batch)
}
