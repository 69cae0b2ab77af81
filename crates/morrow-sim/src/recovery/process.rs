//! One validator with its disk. Jobs take no time.

use std::sync::Arc;

use morrow_archive::MemoryStore;
use morrow_core::{EpochManager, Input, ManagerSetup, MemberInput, Now, PeerTable};
use morrow_recovery::enter_generation;
use morrow_storage::{BlockReader, MemoryDisk, Opened, Options};
use morrow_types::{BlockBody, Configuration, DurableBlock, Genesis, Height, LogRecord, MemberId};

use super::archives::{Archiver, create_storage_options};
use super::setup::Setup;
use super::weakening::{RecoveryWeakening, create_verifier};
use crate::ceremonies::MemberKeyring;

pub(super) struct Node {
    pub member: MemberId,
    /// The member's own genesis file, which no disaster touches.
    pub genesis: Genesis,
    /// Whether its next process runs the behavior of the scenario.
    pub is_attacking: bool,
    pub disk: MemoryDisk,
    pub store: Arc<MemoryStore>,
    pub backups: Vec<MemoryDisk>,
    pub process: Option<Process>,
}

pub(super) struct Process {
    pub machine: EpochManager,
    pub storage: Opened,
    pub archiver: Option<Archiver>,
    pub peers: Option<Arc<PeerTable>>,
    /// The records written to the vote log and to the data log.
    pub written_counts: [u64; 2],
    synced_counts: [u64; 2],
}

impl Node {
    pub fn initialize_disk(&self) {
        self.disk.wipe();
        morrow_storage::initialize(
            self.disk.clone(),
            &self.genesis.to_network(),
            self.member.to_address(),
        )
        .expect("the disk is empty");
    }

    pub fn start_process(
        &mut self,
        setup: &Setup,
        seed: [u8; 32],
        now: Now,
        weakening: Option<RecoveryWeakening>,
    ) {
        let (network, address) = (self.genesis.to_network(), self.member.to_address());
        let verifier = create_verifier(&self.genesis, weakening);
        enter_generation(self.disk.clone(), &self.genesis, &verifier, address)
            .expect("the disk has no fault");
        let options = if setup.has_archives {
            create_storage_options()
        } else {
            Options::default()
        };
        let mut storage = morrow_storage::open(self.disk.clone(), &network, address, options)
            .expect("the disk has no fault");
        let mut restored = std::mem::take(&mut storage.restored);
        for record in &mut restored.log {
            if let (LogRecord::GenerationEnd(end), Some(RecoveryWeakening::FollowAfterPrepare)) =
                (record, weakening)
            {
                end.max_height = Height(u64::MAX);
            }
        }
        if let Some(table) = setup.ceremonies.get_stored_table(self.member) {
            verifier
                .merge_table(&table)
                .expect("the stored keys precede or follow the genesis file");
        }
        (verifier.add_stored_handovers(&restored.epochs))
            .expect("a validator stores only verified handovers");
        let mut create_machine = setup.create_factory(self.is_attacking);
        let generation = self.genesis.get_latest_generation().cloned();
        let known_seed = (generation.as_ref().and_then(|it| it.kept.as_ref()))
            .filter(|_| weakening == Some(RecoveryWeakening::KnownFirstSeed))
            .map(|kept| kept.certified.certificate);
        let (verifier, key) = (
            Arc::new(verifier),
            setup.keys.identities[self.member.as_usize()].clone(),
        );
        let genesis = match weakening {
            Some(RecoveryWeakening::SharedArchivePrefix) => &setup.create_genesis(),
            _ => &self.genesis,
        };
        let archiver = (setup.has_archives).then(|| {
            Archiver::new(
                self.store.clone(),
                genesis,
                key,
                storage.reader.clone(),
                verifier.clone(),
            )
        });
        let setup = ManagerSetup {
            network,
            genesis: Arc::new(Configuration::from_genesis(&self.genesis)),
            log_verifier: verifier,
            generation,
            member: self.member,
            seed,
            recover: false,
            min_epoch: 0,
            max_epoch: None,
            protocol: Default::default(),
            retention_ms: options.retention_ms,
            max_outage_ms: None,
            keyring: Arc::new(MemberKeyring {
                ceremonies: setup.ceremonies.clone(),
                member: self.member,
                audit: Default::default(),
            }),
            create_machine: Box::new(move |mut start| {
                let network = &mut start.config.network;
                network.initial_seed = known_seed.unwrap_or(network.initial_seed);
                create_machine(start)
            }),
        };
        self.process = Some(Process {
            machine: EpochManager::new(setup, restored, now),
            storage,
            peers: None,
            archiver,
            written_counts: [0; 2],
            synced_counts: [0; 2],
        });
    }
}

impl Process {
    /// Syncs the log at `log_index` of `written_counts`, and returns the report if it had new records.
    pub fn sync_log(&mut self, log_index: usize) -> Option<MemberInput> {
        let count = self.written_counts[log_index];
        if std::mem::replace(&mut self.synced_counts[log_index], count) == count {
            return None;
        }
        let (result, input) = match log_index {
            0 => (self.storage.vote_log.sync(), Input::LogSynced { count }),
            _ => (self.storage.data_log.sync(), Input::DataSynced { count }),
        };
        result.expect("the disk has no fault");
        Some(input)
    }
}

/// Returns `None` unless the block is stored, and its transfers match its header.
pub(super) fn read_block(reader: &BlockReader, height: Height) -> Option<DurableBlock> {
    let first = reader.read_chunk(height, 0).ok()??;
    let (mut position, mut chunks) = (first.transfers.len() as u32, vec![first.transfers]);
    while position < first.certified.header.transfer_count {
        let transfers = reader.read_chunk(height, position).ok()??.transfers;
        position += transfers.len() as u32;
        chunks.push(transfers);
    }
    Some(DurableBlock {
        body: BlockBody::from_chunks(&first.certified.header, chunks).ok()?,
        certified: first.certified,
        lane_indexes: first.lane_indexes,
        finality: None,
    })
}
