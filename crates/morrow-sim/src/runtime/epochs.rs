//! The operators that carry out a scenario's changes, and who may connect to whom in each epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use morrow_core::{PackageStatus, PeerTable, elect_committee};

use morrow_types::{
    Configuration, Envelope, Handover, Height, LogHeader, MemberId, Message, Network, Package,
    SkipList, ValidatorIndex, View, get_fault_count,
};

use super::World;
use super::upgrades::MAX_UPGRADE_TIME;
use crate::ceremonies::Ceremonies;
use crate::check::BudgetChecker;
use crate::keys::Keys;

use crate::scenario::{Role, ScheduledChange};
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::violation::Check;

/// How long before its activation time a package is submitted.
const SUBMISSION_LEAD: Micros = 2 * SECOND;
/// How long after a handover the absent members get their shares.
const LATE_SHARE_DELAY: Micros = SECOND;
/// How long operators wait for a handover before they skip the faulty members that block it.
const SKIP_DELAY: Micros = 2 * SECOND;

pub(super) struct Epochs {
    pub ceremonies: Ceremonies,
    /// The configuration of each epoch that has begun at any validator.
    pub configurations: Vec<Arc<Configuration>>,
    /// The network of each of those epochs.
    networks: Vec<Network>,
    /// The handovers into those epochs.
    pub handovers: Vec<Arc<Handover>>,
    /// When every running honest member has had the time to complete the latest upgrade.
    upgraded_at: Micros,
    entered_at: Micros,
    /// The packages for the next epoch, without a skip list.
    pub packages: Vec<Package>,
    /// The highest sequenced block when those packages were made.
    pub submission_height: Height,
    /// The next members that have since been able to vote and to serve the log.
    pub able_members: BTreeSet<MemberId>,
    /// The members on any skip list of those packages.
    pub skipped_members: BTreeSet<MemberId>,
    /// By the first view of each epoch after genesis.
    pub first_leaders: BTreeMap<View, MemberId>,
    sequenced_height: Height,
    /// The latest epoch whose members have sequenced a block.
    pub sequenced_epoch: u64,
}

impl Epochs {
    pub fn new(keys: &Keys) -> Self {
        Self {
            ceremonies: Ceremonies::new(keys),
            configurations: vec![keys.genesis.clone()],
            networks: vec![keys.network],
            handovers: Vec::new(),
            upgraded_at: 0,
            entered_at: 0,
            packages: Vec::new(),
            submission_height: Height(0),
            able_members: BTreeSet::new(),
            skipped_members: BTreeSet::new(),
            sequenced_height: Height(0),
            sequenced_epoch: 0,
            first_leaders: BTreeMap::new(),
        }
    }

    pub fn observe_sequenced(&mut self, header: &LogHeader) {
        self.sequenced_height = self.sequenced_height.max(header.height);
        self.sequenced_epoch = self.sequenced_epoch.max(header.view.minus(1).get_epoch());
    }

    pub fn get_latest(&self) -> &Arc<Configuration> {
        &self.configurations[self.configurations.len() - 1]
    }
}

impl<'a> World<'a, '_> {
    pub(super) fn get_next_change(&self) -> Option<&'a ScheduledChange> {
        self.scenario
            .changes
            .get(self.epochs.configurations.len() - 1)
    }

    /// Returns the honest members of the latest epoch.
    pub(super) fn list_honest_members(&self) -> Vec<u16> {
        let mut honest = self.scenario.list_honest();
        honest.retain(|id| {
            self.epochs
                .get_latest()
                .change
                .find_index(MemberId(*id))
                .is_some()
        });
        honest
    }

    /// Observes the peers that `process` outputs at its start, in a new epoch, or for a package.
    pub(super) fn update_peers(&mut self, process: u16, table: Arc<PeerTable>) {
        let (index, epoch) = (usize::from(process), table.configuration.change.epoch);
        let previous = self.processes[index].peers.replace(table);
        self.schedule_switch(process);
        if index < self.scenario.validators
            && previous.is_none_or(|table| table.configuration.change.epoch != epoch)
        {
            self.checkers.member_epochs[index] = epoch;
            self.checkers.budgets[index] =
                BudgetChecker::new(&self.epochs.networks[epoch as usize]);
            [self.checkers.budgets[index].control_bytes, _] = self.links.sent_bytes[index];
        }
    }

    /// Returns whether the node would admit a connection between `process` and `peer`.
    fn admits_peer(&self, process: u16, peer: u16) -> bool {
        let [member, peer] =
            [process, peer].map(|process| MemberId(self.scenario.get_validator(process)));
        self.processes[usize::from(process)]
            .peers
            .as_ref()
            .is_none_or(|table| self.epochs.ceremonies.admits_peer(table, member, peer))
    }

    /// Returns whether a message of `sender` to `to`, or to all members, goes to `receiver`.
    #[inline]
    pub(super) fn is_recipient(
        &self,
        sender: u16,
        to: Option<ValidatorIndex>,
        receiver: u16,
    ) -> bool {
        self.scenario.changes.is_empty()
            || self.processes[usize::from(sender)]
                .peers
                .as_ref()
                .is_none_or(|table| {
                    (to.is_some()
                        || table
                            .configuration
                            .change
                            .find_index(MemberId(self.scenario.get_validator(receiver)))
                            .is_some())
                        && self.admits_peer(sender, receiver)
                        && self.admits_peer(receiver, sender)
                })
    }

    /// Observes a handover that any validator writes.
    pub(super) fn observe_handover(&mut self, handover: &Handover) {
        if handover.get_epoch() == self.epochs.configurations.len() as u64 {
            self.check_preparation(&handover.configuration.change);
            (self.epochs.ceremonies).record_handover(self.epochs.get_latest(), handover);
            self.epochs
                .configurations
                .push(handover.configuration.clone());
            (self.epochs.entered_at, self.epochs.packages) = (self.now, Vec::new());
            let network = handover.to_network(&self.keys.network);
            self.epochs.networks.push(network);
            let leader =
                elect_committee(&handover.certified.certificate, network.validator_count, 1)[0];
            let leader = handover.configuration.change.get_member_id(leader);
            (self.epochs.first_leaders).insert(handover.certified.header.view.plus(1), leader);
            let secrets =
                (self.epochs.ceremonies).get_secrets(|other| *other == *handover.configuration);
            // A member without its share is down until it finds the share, for which it looks once a second.
            let mut stabilization = self.scenario.get_stabilization_time();
            if !self.scenario.changes[handover.get_epoch() as usize - 1]
                .absent
                .is_empty()
            {
                stabilization = stabilization
                    .max(self.now + LATE_SHARE_DELAY + SECOND + self.scenario.get_resend_time());
            }
            if self.scenario.changes[handover.get_epoch() as usize - 1].raises_protocol {
                self.epochs.upgraded_at = stabilization.max(self.now)
                    + MAX_UPGRADE_TIME
                    + self.scenario.get_resend_time();
            }
            stabilization = stabilization.max(self.epochs.upgraded_at);
            self.epochs.handovers.push(Arc::new(handover.clone()));
            self.keys.enter_epoch(handover, &secrets);
            self.checkers.enter_epoch(&network, secrets, stabilization);
            self.counters.handovers += 1;
            self.announce_epoch_to_clients();
        }
    }

    /// Submits the next change until it is active. Returns false if that has taken over `timeout`.
    pub(super) fn run_operators(&mut self, timeout: Micros) -> bool {
        self.check_erasures();
        let epoch = self.epochs.get_latest().change.epoch;
        if epoch > 0 {
            if self.now < self.epochs.entered_at + LATE_SHARE_DELAY {
                return true;
            }
            self.epochs
                .ceremonies
                .deliver_shares(epoch, &self.scenario.changes[epoch as usize - 1].absent);
        }
        let Some(change) = self
            .get_next_change()
            .filter(|change| self.now + SUBMISSION_LEAD >= change.at_ms * MILLISECOND)
        else {
            return true;
        };
        if self.epochs.packages.is_empty() {
            self.epochs.submission_height = self.epochs.sequenced_height;
            let variants = 0..=u64::from(change.has_rival);
            self.epochs.packages = variants
                .map(|variant| {
                    let (ceremonies, current) = (&self.epochs.ceremonies, self.epochs.get_latest());
                    ceremonies.create_package(self.keys, self.scenario, current, change, variant)
                })
                .collect();
        }
        let members = self.list_honest_members();
        let activation_at = (change.at_ms * MILLISECOND).max(self.epochs.entered_at);
        let mut skipped = BTreeSet::from_iter(change.absent.iter().copied().map(MemberId));
        if self.now >= activation_at + SKIP_DELAY {
            skipped.extend(self.list_faulty_blockers(&members));
        }
        for mut package in self.epochs.packages.clone() {
            package.skip_list = self.sign_skip_list(&package.configuration, &skipped);
            self.epochs
                .skipped_members
                .extend(&package.skip_list.members);
            if let Some(&process) = self.random.choice(&members) {
                self.submit_package(process, package);
            }
        }
        let due_at = activation_at.max(self.scenario.get_stabilization_time());
        let is_overdue = self.now > due_at + timeout;
        if is_overdue {
            let message = format!(
                "epoch {} has not begun after {} s of a stable network",
                epoch + 1,
                timeout / SECOND
            );
            self.checkers
                .violations
                .add(self.now, Check::ChangeNotActivated, message);
        }
        !is_overdue
    }

    /// Returns the faulty members that one of `observers` takes to be unprepared. Skipping another
    /// member would add a fault that the scenario has not counted.
    fn list_faulty_blockers(&self, observers: &[u16]) -> Vec<MemberId> {
        let statuses = observers
            .iter()
            .filter_map(|process| self.get_status(*process));
        let changes = statuses.flat_map(|status| status.packages);
        let is_faulty = |id: &MemberId| {
            let state = &self.processes[id.as_usize()];
            state.role != Role::Honest || state.has_lost_state
        };
        changes
            .flat_map(|change| [change.unprepared, change.skipped].concat())
            .filter(is_faulty)
            .collect()
    }

    fn sign_skip_list(&self, next: &Configuration, skipped: &BTreeSet<MemberId>) -> SkipList {
        let ids = next
            .change
            .iter_member_ids()
            .filter(|id| skipped.contains(id));
        let members = Vec::from_iter(ids.take(get_fault_count(next.change.members.len())));
        if members.is_empty() {
            return SkipList::default();
        }
        SkipList {
            signatures: self
                .keys
                .collect_signatures(&next.change, next.get_skip_message(&members)),
            members,
        }
    }

    fn submit_package(&mut self, process: u16, package: Package) {
        let digest = package.configuration.compute_digest();
        let is_equivalent = |held: &PackageStatus| {
            held.digest == digest
                && !held
                    .unprepared
                    .iter()
                    .any(|id| package.skip_list.members.contains(id))
        };
        let lacks_package = (self.get_status(process))
            .is_some_and(|status| !status.packages.iter().any(is_equivalent));
        if lacks_package && self.get_process(process).pause_count == 0 {
            let epoch = self.epochs.get_latest().change.epoch;
            let envelope = Envelope::new(epoch, Message::Package(Arc::new(package)));
            self.deliver_message(process, ValidatorIndex(process), envelope);
        }
    }
}
