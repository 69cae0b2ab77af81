//! The machine that a driver runs for the whole life of a member.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::{Digest, PublicKey, Signer};
use morrow_types::{
    Configuration, DataRecord, EpochRecord, Handover, LogRecord, MemberId, Network,
    PROTOCOL_VERSIONS, Package, Restored, Transfer,
};

use super::exchange_state::Exchange;
use super::keys::{EpochKeys, KeySlot, Keyring};
use super::packages::{LocalState, Packages};
use super::records::{RecordCounter, StoredState};
use crate::consensus::NextEpoch;
use crate::io::{Input, Job, Now, Output, PeerTable, Priority, Ticket, Worker};
use crate::machine::EpochMachine;
use crate::policy::BoundaryRules;
use crate::policy::delays::{DEPARTURE_PERIOD, EPOCH_STEP_PERIOD, get_heartbeat_period};
use crate::validator::Config;

/// Creates the validator of one epoch.
pub type MachineFactory =
    Box<dyn FnMut(Config, Arc<dyn Signer>, Restored, Now) -> Box<dyn EpochMachine> + Send>;

/// What an [`EpochManager`] starts with.
pub struct ManagerSetup {
    /// The settings for epoch 0, except that `index` is the member id.
    pub config: Config,
    /// The configuration of epoch 0.
    pub genesis: Arc<Configuration>,
    /// The member's secrets.
    pub keyring: Arc<dyn Keyring>,
    /// Called for each epoch in which the member can vote.
    pub create_machine: MachineFactory,
    /// Only the default is safe.
    pub rules: BoundaryRules,
}

/// Runs a member's machine of the current epoch.
///
/// In its inputs, outputs and status, a `ValidatorIndex` that names a peer holds the member id. A
/// `Message::Package` from the member's own id submits that package.
pub struct EpochManager {
    pub(super) setup: ManagerSetup,
    pub(super) now: Now,
    pub(super) epoch: Epoch,
    /// Absent only while it is being replaced.
    pub(super) machine: Option<Box<dyn EpochMachine>>,
    pub(super) is_following: bool,
    pub(super) transition: Option<Transition>,
    pub(super) stored: StoredState,
    pub(super) vote_records: RecordCounter,
    pub(super) data_records: RecordCounter,
    /// The machine's unfinished jobs.
    pub(super) job_count: usize,
    pub(super) peers: Option<Arc<PeerTable>>,
    pub(super) outputs: VecDeque<Output>,
    /// `Duration::MAX` while no reconfiguration is in progress.
    pub(super) step_at: Duration,
}

/// The manager's state that a handover replaces.
pub(super) struct Epoch {
    pub configuration: Arc<Configuration>,
    pub digest: Digest,
    pub network: Network,
    pub handover: Option<Arc<Handover>>,
    pub keys: KeySlot,
    pub packages: Packages,
    pub exchange: Exchange,
    /// What the machine was last told.
    pub next_epochs: Vec<NextEpoch>,
    /// The members that the handover removed, while they may still connect.
    pub departed: Vec<(MemberId, PublicKey)>,
    /// When a block of this epoch was first known to be durable.
    established_at: Option<Duration>,
}

impl Epoch {
    pub fn new(
        setup: &ManagerSetup,
        handover: Option<Arc<Handover>>,
        previous: &Configuration,
    ) -> Self {
        let genesis = setup.config.network;
        let configuration = handover
            .as_ref()
            .map_or(&setup.genesis, |handover| &handover.configuration);
        let departed = previous
            .change
            .members
            .iter()
            .filter(|member| configuration.change.find_index(member.id).is_none());
        Self {
            configuration: Arc::clone(configuration),
            digest: configuration.compute_digest(),
            network: handover
                .as_ref()
                .map_or(genesis, |handover| handover.to_network(&genesis)),
            departed: departed
                .map(|member| (member.id, member.identity))
                .collect(),
            established_at: handover.is_none().then_some(Duration::ZERO),
            handover,
            keys: KeySlot::default(),
            packages: Packages::default(),
            exchange: Exchange::default(),
            next_epochs: Vec::new(),
        }
    }

    /// Returns the member's signer if this build may vote in the epoch.
    pub fn get_signer(&self) -> Option<&Arc<dyn Signer>> {
        let version = self.configuration.change.protocol_version;
        self.keys
            .get_signer()
            .filter(|_| PROTOCOL_VERSIONS.contains(&version))
    }
}

#[derive(Default)]
pub(super) struct Transition {
    /// `None` if the epoch stays.
    pub next: Option<Epoch>,
    /// Those that have arrived since the transition began.
    pub submissions: Vec<(Ticket, Transfer)>,
}

/// The results of the manager's own jobs. `None` is a document that did not verify.
pub(super) enum ManagerOutcome {
    Package(Option<Arc<Package>>),
    Handover(Option<Arc<Handover>>),
    Keys(Digest, Option<EpochKeys>),
    KeysErased,
}

impl EpochManager {
    /// Resumes in the latest epoch that storage holds. It loads that epoch's keys, so it may block.
    pub fn new(setup: ManagerSetup, mut restored: Restored, now: Now) -> Self {
        let records = std::mem::take(&mut restored.epochs);
        let mut handovers = records.iter().filter_map(EpochRecord::get_handover);
        let handover = handovers.next_back().cloned();
        let previous = handovers
            .next_back()
            .map_or(&setup.genesis, |handover| &handover.configuration);
        let mut epoch = Epoch::new(&setup, handover, previous);
        let height = restored
            .checkpoint
            .as_ref()
            .map(|block| block.certified.header.height);
        if height > Some(epoch.network.get_handover_height()) {
            epoch.departed.clear();
        }
        for record in records {
            if let EpochRecord::Package(package) = record
                && package.configuration.change.parent == epoch.digest
            {
                epoch.packages.insert_package(package, 0);
            }
        }
        let keys = setup.keyring.load_keys(&epoch.configuration);
        let mut manager = Self {
            setup,
            now,
            epoch,
            machine: None,
            is_following: true,
            transition: None,
            stored: StoredState::new(restored),
            vote_records: RecordCounter::default(),
            data_records: RecordCounter::default(),
            job_count: 0,
            peers: None,
            outputs: VecDeque::new(),
            step_at: now.monotonic,
        };
        manager.store_keys(manager.epoch.digest, keys);
        if manager.setup.config.recover {
            manager.write_vote_record(LogRecord::VoteFloor(None));
        }
        manager.start_machine(None);
        manager
    }

    pub(super) fn get_member(&self) -> MemberId {
        MemberId::from_address(self.setup.config.index)
    }

    pub(super) fn write_vote_record(&mut self, record: LogRecord) {
        self.stored.observe_record(&record);
        self.vote_records.count_manager_record();
        self.outputs.push_back(Output::WriteLog(record));
    }

    /// Returns the data log count at which `record` is synced.
    pub(super) fn write_epoch_record(&mut self, record: EpochRecord) -> u64 {
        self.outputs
            .push_back(Output::WriteData(DataRecord::Epoch(record)));
        self.data_records.count_manager_record()
    }

    pub(super) fn start_job(
        &mut self,
        priority: Priority,
        task: impl FnOnce(&mut Worker) -> ManagerOutcome + Send + 'static,
    ) {
        self.outputs
            .push_back(Output::Job(Job::new(self.epoch.network, priority, task)));
    }

    pub(super) fn complete_job(&mut self, outcome: ManagerOutcome) {
        match outcome {
            ManagerOutcome::Package(Some(package)) => self.add_package(package),
            ManagerOutcome::Handover(Some(handover)) => self.begin_handover(handover),
            ManagerOutcome::Keys(digest, keys) => self.store_keys(digest, keys),
            ManagerOutcome::Package(None)
            | ManagerOutcome::Handover(None)
            | ManagerOutcome::KeysErased => {}
        }
        self.step_at = self.now.monotonic;
    }

    fn add_package(&mut self, package: Arc<Package>) {
        let configuration = &package.configuration;
        if configuration.change.parent == self.epoch.digest
            && !self
                .epoch
                .packages
                .pending
                .contains_key(&configuration.compute_digest())
        {
            let write_count = self.write_epoch_record(EpochRecord::Package(Arc::clone(&package)));
            self.epoch.packages.insert_package(package, write_count);
        }
    }

    /// Iterates over the configurations whose keys are needed now or may be soon.
    fn iter_key_slots(
        &mut self,
    ) -> impl Iterator<Item = (Digest, &Arc<Configuration>, &mut KeySlot)> {
        let next = self
            .transition
            .as_mut()
            .and_then(|transition| transition.next.as_mut());
        let Epoch {
            digest,
            configuration,
            keys,
            packages,
            ..
        } = next.unwrap_or(&mut self.epoch);
        let pending = packages
            .pending
            .iter_mut()
            .map(|(digest, pending)| (*digest, &pending.package.configuration, &mut pending.keys));
        pending.chain([(*digest, &*configuration, keys)])
    }

    fn store_keys(&mut self, digest: Digest, keys: Option<EpochKeys>) {
        let (member, retry_at) = (
            self.get_member(),
            self.now.monotonic + get_heartbeat_period(&self.epoch.network),
        );
        if let Some((_, configuration, slot)) =
            self.iter_key_slots().find(|entry| entry.0 == digest)
        {
            slot.complete_load(
                keys,
                configuration.change.find_index(member).map(|_| retry_at),
            );
        }
    }

    /// Builds key tables long before a handover needs them, and looks for shares that are missing.
    fn load_due_keys(&mut self) {
        let now = self.now.monotonic;
        let due = self
            .iter_key_slots()
            .filter_map(|(digest, configuration, slot)| {
                slot.poll_load(now)
                    .then(|| (digest, Arc::clone(configuration)))
            });
        for (digest, configuration) in Vec::from_iter(due) {
            let keyring = Arc::clone(&self.setup.keyring);
            self.start_job(Priority::Bulk, move |_| {
                ManagerOutcome::Keys(digest, keyring.load_keys(&configuration))
            });
        }
    }

    /// Takes the steps of a reconfiguration that are due.
    pub(super) fn step(&mut self) {
        self.load_due_keys();
        if self.transition.is_none() {
            self.retire_previous_epoch();
            self.update_peers();
            self.update_packages();
            self.send_request();
        }
        let epoch = &self.epoch;
        let is_idle = self.transition.is_none()
            && !self.is_following
            && epoch.established_at.is_some()
            && epoch.departed.is_empty()
            && epoch.packages.pending.is_empty()
            && !epoch.exchange.has_sources();
        self.step_at = match is_idle {
            true => Duration::MAX,
            false => self.now.monotonic + epoch.network.get_delay(EPOCH_STEP_PERIOD.0),
        };
    }

    /// The old shares stay until the new ones have certified a block.
    fn retire_previous_epoch(&mut self) {
        let (now, network) = (self.now, self.epoch.network);
        if let Some(established_at) = self.epoch.established_at {
            if now.monotonic >= established_at + network.get_delay(DEPARTURE_PERIOD.0) {
                self.epoch.departed.clear();
            }
        } else if self.machine.as_ref().is_some_and(|machine| {
            machine.get_status(now).network_height > network.get_handover_height()
        }) {
            self.epoch.established_at = Some(now.monotonic);
            let (keyring, configuration) = (
                Arc::clone(&self.setup.keyring),
                Arc::clone(&self.epoch.configuration),
            );
            self.start_job(Priority::Bulk, move |_| {
                keyring.erase_retired_keys(&configuration);
                ManagerOutcome::KeysErased
            });
        }
    }

    pub(super) fn update_peers(&mut self) {
        let Epoch {
            configuration,
            packages,
            departed,
            ..
        } = &self.epoch;
        let next_members = packages
            .pending
            .values()
            .flat_map(|pending| &pending.package.configuration.change.members);
        let mut guests = departed.clone();
        guests.extend(next_members.map(|member| (member.id, member.identity)));
        guests.retain(|(id, identity)| {
            configuration
                .change
                .find_member(*id)
                .is_none_or(|member| member.identity != *identity)
        });
        let is_unchanged = |peers: &Arc<PeerTable>| {
            Arc::ptr_eq(&peers.configuration, configuration) && peers.guests == guests
        };
        if !self.peers.as_ref().is_some_and(is_unchanged) {
            let peers = Arc::new(PeerTable {
                configuration: Arc::clone(configuration),
                guests,
            });
            self.peers = Some(Arc::clone(&peers));
            self.outputs.push_back(Output::Peers(peers));
        }
    }

    fn update_packages(&mut self) {
        let member = self.get_member();
        let (epoch, Some(machine)) = (&mut self.epoch, &mut self.machine) else {
            return;
        };
        let local = LocalState {
            member,
            network: &epoch.network,
            current: &epoch.configuration.change,
            now: self.now,
            synced_count: self.data_records.get_synced_count(),
            has_history: !epoch.packages.pending.is_empty()
                && machine.get_status(self.now).has_history,
        };
        let status = epoch.packages.update_claims(&local);
        let next_epochs = epoch.packages.list_next_epochs(&status, &local);
        let has_changed = next_epochs != epoch.next_epochs;
        if has_changed {
            epoch.next_epochs.clone_from(&next_epochs);
            machine.set_next_epochs(next_epochs);
        }
        // A leader's report must leave before its proposal.
        self.announce_status(status);
        if has_changed {
            self.pass_input(Input::Tick);
        }
    }
}
