//! A log with real certificates, and two stand-ins for validators that serve it.

pub mod mock;
pub mod model;
pub mod proxy;

use std::collections::HashMap;
use std::sync::Arc;

use morrow_client::get_unix_ms;
use morrow_crypto::{Bls, Dealing, Digest, SigningKey, deal_keys};
use morrow_types::{
    AdminSignature, BlockBody, BlockChunk, CertifiedHeader, Checkpoint, ClockState, Configuration,
    DurableBlock, Generation, Genesis, Handover, Height, KeptSegment, LogHeader, LogVerifier,
    MemberCards, MemberId, MemberReport, MerkleTree, Network, Parameters, Receipt,
    SignedGeneration, Transfer, TransferFields, TransferId, TransferKey, TransferList, View,
    get_default_quorum, hash_lane_indexes, hash_leaf,
};

/// The wall clock at virtual time zero.
pub const START_UNIX_MS: u64 = 1_800_000_000_000;

const SEED: [u8; 32] = [7; 32];

/// Orders each sender and id once, and certifies every block with the group secret.
pub struct TestLog {
    pub genesis: Genesis,
    pub network: Network,
    pub handover: Option<Handover>,
    pub verifier: Arc<LogVerifier>,
    pub blocks: Vec<Arc<DurableBlock>>,
    /// The whole log before the latest [`Self::start_generation`].
    pub previous_blocks: Vec<Arc<DurableBlock>>,
    pub previous_handover: Option<Handover>,
    /// Whether every node's status says that it is not ready.
    pub is_halted: bool,
    /// The number of blocks that all nodes have streamed.
    pub streamed_block_count: usize,
    /// Those of each new block.
    lane_indexes: Vec<u64>,
    epoch: u64,
    dealing: Dealing,
    positions: HashMap<TransferKey, (usize, u32)>,
}

impl TestLog {
    pub fn new(validator_count: usize, parameters: Parameters) -> Self {
        let (quorum, seed) = (get_default_quorum(validator_count), SEED);
        let (genesis, _) = Genesis::deal::<Bls>(validator_count, quorum, parameters, seed);
        Self {
            network: genesis.to_network(),
            verifier: Arc::new(LogVerifier::new(genesis.to_trust_table().unwrap()).unwrap()),
            blocks: Vec::new(),
            lane_indexes: Vec::new(),
            dealing: deal_keys::<Bls>(validator_count, quorum, seed),
            epoch: 0,
            positions: HashMap::new(),
            previous_blocks: Vec::new(),
            previous_handover: None,
            is_halted: false,
            streamed_block_count: 0,
            handover: None,
            genesis,
        }
    }

    pub fn certify(&self, header: LogHeader) -> CertifiedHeader {
        let statement = header.to_subject().to_certificate_statement(&self.network);
        CertifiedHeader {
            header,
            certificate: self.dealing.sign(&statement.vote),
        }
    }

    /// Certifies a handover into epoch 1, with the members of `deal_members(member_count)`.
    pub fn grow_network(&mut self, member_count: usize) {
        let mut configuration = Configuration::from_genesis(&deal_members(member_count).0);
        (configuration.change.epoch, configuration.change.parameters) =
            (1, self.network.parameters);
        self.certify_handover(configuration);
    }

    /// Like [`Self::grow_network`], into the next epoch and with a fresh group key.
    pub fn replace_key(&mut self, member_count: usize) {
        let mut configuration = Configuration::from_genesis(&deal_members(member_count).0);
        let dealing = deal_keys::<Bls>(
            member_count,
            get_default_quorum(member_count),
            [self.epoch as u8; 32],
        );
        let shares = dealing.public.get_public_shares().iter();
        let change = &mut configuration.change;
        (change.epoch, change.parameters) = (self.epoch + 1, self.network.parameters);
        change.next_member_id = MemberId(member_count.max(self.network.validator_count) as u16);
        change.set_fresh_key(
            shares
                .map(|&it| MemberCards {
                    current: it,
                    next: it,
                })
                .collect(),
        );
        configuration.threshold = dealing.public.clone();
        self.certify_handover(configuration);
        self.dealing = dealing;
    }

    pub fn certify_handover(&mut self, mut configuration: Configuration) {
        // A sharing of the current key stays, because its threshold is the epoch's quorum.
        if !configuration.change.has_fresh_key()
            && configuration.threshold.get_group_key() != self.dealing.public.get_group_key()
        {
            configuration.threshold = self.dealing.public.clone();
        }
        self.epoch = configuration.change.epoch;
        let header = LogHeader {
            view: View::from_epoch(self.epoch),
            proposal: configuration.compute_digest(),
            ..self.append_block(get_unix_ms(), &[]).certified.header
        };
        self.blocks.pop();
        self.append_handover(Handover {
            certified: self.certify(header),
            lane_indexes: self.lane_indexes.clone(),
            configuration: Arc::new(configuration),
            earlier_links: self
                .handover
                .iter()
                .flat_map(Handover::list_key_links)
                .collect(),
        });
    }

    fn append_handover(&mut self, handover: Handover) {
        self.verifier.add_handover(&handover).unwrap();
        self.blocks.push(Arc::new(handover.to_block()));
        self.handover = Some(handover);
    }

    /// Lets the founders withdraw the blocks above `height`, which must be in epoch 0.
    pub fn start_generation(&mut self, height: Height) {
        self.start_generation_with_segments(height, Vec::new());
    }

    pub fn start_generation_with_segments(
        &mut self,
        height: Height,
        kept_segments: Vec<KeptSegment>,
    ) {
        self.previous_blocks = self.blocks.clone();
        self.previous_handover = self.handover.take();
        self.blocks.truncate(height.0 as usize);
        self.positions.retain(|_, it| it.0 < self.blocks.len());
        self.epoch += 1;
        let mut configuration = Configuration::from_genesis(&self.genesis);
        configuration.change.epoch = self.epoch;
        let create_report = |member| MemberReport {
            member,
            nonce: Digest::ZERO,
            durable_height: height,
            voted_height: height,
            prepared_ms: 0,
        };
        let generation = Generation {
            sender_indexes: Vec::new(),
            format_version: 1,
            network: self.network.id,
            parent: self.network.generation,
            kept: self.blocks.last().map(|it| Checkpoint {
                certified: it.certified,
                lane_indexes: it.lane_indexes.clone(),
            }),
            min_timestamp_ms: get_unix_ms() + 1,
            kept_segments,
            reports: configuration
                .change
                .iter_member_ids()
                .map(create_report)
                .collect(),
            kept_handover: None,
            configuration: Arc::new(configuration),
        };
        let keys = deal_members(self.network.validator_count).1;
        let approvals = (keys.iter().zip(0..)).map(|(key, id)| AdminSignature {
            member: MemberId(id),
            signature: key.sign(&generation.get_approval_message()),
        });
        self.genesis.trust.push(generation.to_trust_row());
        self.genesis.generations.push(SignedGeneration {
            approvals: approvals.collect(),
            generation: generation.clone(),
        });
        self.network = self.genesis.to_network();
        self.verifier = Arc::new(LogVerifier::new(self.genesis.to_trust_table().unwrap()).unwrap());
        let mut handover = generation.to_handover(&self.network, self.network.initial_seed);
        handover.certified = self.certify(handover.certified.header);
        self.append_handover(handover);
    }

    /// Appends a block that lists a recovery, as release 0.4.0 wrote it.
    pub fn append_recovery_block(&mut self) {
        let mut clock = ClockState::decode(&self.network, &self.lane_indexes);
        clock.recoveries = [(Height(self.blocks.len() as u64), 1)]
            .into_iter()
            .collect();
        self.lane_indexes = vec![0; self.network.validator_count];
        clock.encode(&mut self.lane_indexes);
        self.append_block(get_unix_ms(), &[]);
    }

    pub fn append_block(
        &mut self,
        timestamp_ms: u64,
        candidates: &[Transfer],
    ) -> Arc<DurableBlock> {
        let mut ordered = Vec::new();
        for transfer in candidates.iter().map(Transfer::to_ref) {
            self.positions
                .entry(transfer.compute_key())
                .or_insert_with(|| {
                    ordered.push(transfer);
                    (self.blocks.len(), ordered.len() as u32 - 1)
                });
        }
        let transfers: TransferList = ordered.into_iter().collect();
        let leaves = transfers
            .iter()
            .map(|transfer| hash_leaf(transfer.as_bytes()));
        let previous = self.blocks.last().map(|block| block.certified.header);
        let height = self.blocks.len() as u64 + 1;
        let header = LogHeader {
            height: Height(height),
            view: View::from_epoch(self.epoch).plus(height),
            timestamp_ms,
            proposal: Digest::ZERO,
            previous: previous.map_or(self.network.id, |header| header.compute_digest()),
            first_sequence: previous.map_or(1, |header| header.get_next_sequence()),
            transfer_count: transfers.len() as u32,
            transfer_bytes: transfers.as_bytes().len() as u64,
            transfers_root: MerkleTree::new(leaves.collect()).get_root(),
            lanes_digest: hash_lane_indexes(&self.lane_indexes),
        };
        let block = Arc::new(DurableBlock {
            certified: self.certify(header),
            lane_indexes: self.lane_indexes.clone(),
            body: BlockBody::from_chunks(&header, vec![transfers]).unwrap(),
            finality: None,
        });
        self.blocks.push(block.clone());
        block
    }

    pub fn find_receipt(&self, key: TransferKey) -> Option<Receipt> {
        let (block_index, position) = *self.positions.get(&key)?;
        self.blocks[block_index].get_receipt(position)
    }

    /// Returns the last receipt of the log before the latest generation.
    pub fn get_abandoned_receipt(&self) -> Receipt {
        self.previous_blocks.last().unwrap().get_receipt(0).unwrap()
    }

    pub fn count_transfers(&self) -> usize {
        self.positions.len()
    }
}

/// Each index has the same identity key, whatever `member_count` is.
pub fn deal_members(member_count: usize) -> (Genesis, Vec<SigningKey>) {
    let (genesis, keys) = Genesis::deal::<Bls>(
        member_count,
        get_default_quorum(member_count),
        Parameters::default(),
        SEED,
    );
    (genesis, keys.identities)
}

pub fn split_block(block: &DurableBlock, chunk_length: usize) -> Vec<BlockChunk> {
    let count = block.certified.header.transfer_count as usize;
    let to_chunk = |first: usize| BlockChunk {
        certified: block.certified,
        lane_indexes: block.lane_indexes.clone(),
        first_position: first as u32,
        transfers: block.body.iter().skip(first).take(chunk_length).collect(),
    };
    (0..count.max(1))
        .step_by(chunk_length)
        .map(to_chunk)
        .collect()
}

pub fn get_key() -> &'static SigningKey {
    static KEY: std::sync::LazyLock<SigningKey> =
        std::sync::LazyLock::new(|| SigningKey::from_seed([1; 32]));
    &KEY
}

pub fn create_fields(created_ms: u64, number: u64) -> TransferFields {
    let mut random = [0; 10];
    random[3..].copy_from_slice(&number.to_le_bytes()[..7]);
    let sender = get_key().public_key();
    TransferFields {
        id: TransferId::new(created_ms, &random),
        sender,
        receiver: sender,
        amount: number,
        currency: "EUR".parse().unwrap(),
        memo: b"invoice".to_vec(),
    }
}

pub fn sign_transfer(network: &Network, created_ms: u64, number: u64) -> Transfer {
    create_fields(created_ms, number)
        .sign(network, get_key())
        .unwrap()
}

pub fn sign_transfers(network: &Network, numbers: std::ops::Range<u64>) -> Vec<Transfer> {
    numbers
        .map(|number| sign_transfer(network, START_UNIX_MS, number))
        .collect()
}
