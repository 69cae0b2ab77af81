//! One validator with its disk. Jobs take no time.

use std::sync::Arc;

use morrow_core::{
    BoundaryRules, EpochKeys, EpochManager, Input, Keyring, ManagerSetup, MemberInput, Now,
    Validator,
};
use morrow_crypto::{KeySet, Model, ShareSigner};
use morrow_recovery::enter_generation;
use morrow_storage::{MemoryDisk, Opened, Options};
use morrow_types::{Configuration, DevelopmentKeys, Genesis, Height, LogRecord, MemberId};

use super::weakening::{RecoveryWeakening, create_verifier};

pub(super) struct Node {
    pub member: MemberId,
    /// The member's own genesis file, which no disaster touches.
    pub genesis: Genesis,
    pub keys: Arc<DevelopmentKeys>,
    pub disk: MemoryDisk,
    pub backups: Vec<MemoryDisk>,
    pub process: Option<Process>,
}

pub(super) struct Process {
    pub machine: EpochManager,
    pub storage: Opened,
    /// The records written to the vote log and to the data log.
    pub written_counts: [u64; 2],
    synced_counts: [u64; 2],
}

struct DealtKeyring(Arc<DevelopmentKeys>, MemberId);

impl Keyring for DealtKeyring {
    fn load_keys(&self, Configuration { change, threshold }: &Configuration) -> Option<EpochKeys> {
        let (Self(keys, member), epoch) = (self, change.epoch);
        let (share, identity) = (
            &keys.shares[member.as_usize()],
            &keys.identities[member.as_usize()],
        );
        let verifier = KeySet::<Model>::new(threshold, &change.get_identities()).ok()?;
        let signer = ShareSigner::<Model>::new(threshold, member.0, share, identity).ok()?;
        Some(EpochKeys {
            verifier: Arc::new(verifier.with_epoch(epoch)),
            signer: Some(Arc::new(signer.with_epoch(epoch))),
        })
    }

    fn erase_retired_keys(&self, _: &Configuration) {}
}

impl Node {
    pub fn start_process(
        &mut self,
        seed: [u8; 32],
        now: Now,
        weakening: Option<RecoveryWeakening>,
    ) {
        let (network, address) = (self.genesis.to_network(), self.member.to_address());
        let verifier = create_verifier(&self.genesis, weakening);
        enter_generation(self.disk.clone(), &self.genesis, &verifier, address)
            .expect("the disk has no fault");
        let mut storage =
            morrow_storage::open(self.disk.clone(), &network, address, Options::default())
                .expect("the disk has no fault");
        let mut restored = std::mem::take(&mut storage.restored);
        for record in &mut restored.log {
            if let (LogRecord::GenerationEnd(end), Some(RecoveryWeakening::FollowAfterPrepare)) =
                (record, weakening)
            {
                end.max_height = Height(u64::MAX);
            }
        }
        let generation = self.genesis.get_latest_generation().cloned();
        let known_seed = (generation.as_ref().and_then(|it| it.kept.as_ref()))
            .filter(|_| weakening == Some(RecoveryWeakening::KnownFirstSeed))
            .map(|kept| kept.certified.certificate);
        let setup = ManagerSetup {
            network,
            genesis: Arc::new(Configuration::from_genesis(&self.genesis)),
            log_verifier: Arc::new(verifier),
            generation,
            member: self.member,
            seed,
            recover: false,
            min_epoch: 0,
            protocol: Default::default(),
            retention_ms: None,
            keyring: Arc::new(DealtKeyring(self.keys.clone(), self.member)),
            create_machine: Box::new(move |mut start| {
                let network = &mut start.config.network;
                network.initial_seed = known_seed.unwrap_or(network.initial_seed);
                Box::new(Validator::new(start))
            }),
            rules: BoundaryRules::default(),
        };
        self.process = Some(Process {
            machine: EpochManager::new(setup, restored, now),
            storage,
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
