//! The operators that carry out a scenario's changes, and who may connect to whom in each epoch.

use std::sync::Arc;

use morrow_core::{Input, PeerTable};
use morrow_types::{
    AdminSignature, Change, Configuration, EpochMember, Handover, LanePolicy, MemberId, Message,
    Network, Package, ValidatorIndex,
};

use super::World;
use crate::ceremonies::Ceremonies;
use crate::check::BudgetChecker;
use crate::keys::Keys;
use crate::random::derive_seed;
use crate::scenario::ScheduledChange;
use crate::time::{MILLISECOND, Micros, SECOND, to_unix_ms};
use crate::violation::Check;

/// How long before its activation time a package is submitted.
const SUBMISSION_LEAD: Micros = 2 * SECOND;
/// How long after a handover the absent members get their shares.
const LATE_SHARE_DELAY: Micros = SECOND;

pub(super) struct Epochs {
    pub ceremonies: Ceremonies,
    /// The configuration of each epoch that has begun at any validator.
    pub configurations: Vec<Arc<Configuration>>,
    /// The network of each of those epochs.
    networks: Vec<Network>,
    entered_at: Micros,
    /// The packages for the next epoch.
    packages: Vec<Arc<Package>>,
}

impl Epochs {
    pub fn new(keys: &Keys) -> Self {
        Self {
            ceremonies: Ceremonies::new(keys),
            configurations: vec![keys.genesis.clone()],
            networks: vec![keys.network],
            entered_at: 0,
            packages: Vec::new(),
        }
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
        if index < self.scenario.validators
            && previous.is_none_or(|table| table.configuration.change.epoch != epoch)
        {
            self.checkers.member_epochs[index] = epoch;
            self.checkers.budgets[index] =
                BudgetChecker::new(&self.epochs.networks[epoch as usize]);
        }
    }

    /// Returns whether the node would admit a connection between `process` and `peer`.
    fn admits_peer(&self, process: u16, peer: u16) -> bool {
        let [member, peer] =
            [process, peer].map(|process| MemberId(self.scenario.get_validator(process)));
        self.processes[usize::from(process)]
            .peers
            .as_ref()
            .is_none_or(|table| {
                let change = &table.configuration.change;
                change.find_index(peer).is_some()
                    || table.guests.iter().any(|(id, _)| *id == peer)
                    || self
                        .epochs
                        .ceremonies
                        .has_later_peer(member, change.epoch, peer)
            })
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
            self.epochs
                .configurations
                .push(handover.configuration.clone());
            (self.epochs.entered_at, self.epochs.packages) = (self.now, Vec::new());
            let network = handover.to_network(&self.keys.network);
            self.epochs.networks.push(network);
            let secrets =
                (self.epochs.ceremonies).get_secrets(|other| *other == *handover.configuration);
            self.checkers.enter_epoch(&network, secrets);
            self.counters.handovers += 1;
            self.announce_epoch_to_clients();
        }
    }

    /// Submits the next change until it is active. Returns false if that has taken over `timeout`.
    pub(super) fn run_operators(&mut self, timeout: Micros) -> bool {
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
            let variants = 0..=u64::from(change.has_rival);
            self.epochs.packages = variants
                .map(|variant| self.create_package(change, variant))
                .collect();
        }
        let members = self.list_honest_members();
        for package in self.epochs.packages.clone() {
            if let Some(&process) = self.random.choice(&members) {
                self.submit_package(process, package);
            }
        }
        let due_at = (change.at_ms * MILLISECOND)
            .max(self.epochs.entered_at)
            .max(self.scenario.get_stabilization_time());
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

    fn submit_package(&mut self, process: u16, package: Arc<Package>) {
        let digest = package.configuration.compute_digest();
        let lacks_package = self
            .get_status(process)
            .is_some_and(|status| status.packages.iter().all(|held| held.digest != digest));
        if lacks_package && self.get_process(process).pause_count == 0 {
            self.handle_input(
                process,
                Input::Message {
                    from: ValidatorIndex(process),
                    message: Message::Package(package),
                },
            );
        }
    }

    fn create_package(&self, scheduled: &ScheduledChange, variant: u64) -> Arc<Package> {
        let (current, identities) = (self.epochs.get_latest(), &self.keys.identities);
        let mut change = current.create_change();
        change.activation_ms = to_unix_ms(scheduled.at_ms * MILLISECOND) + variant;
        change.reshares = !scheduled.keeps_shares;
        change
            .members
            .retain(|member| !scheduled.removed.contains(&member.id.0));
        for _ in 0..scheduled.join_count {
            let id = change.next_member_id;
            let identity = identities[usize::from(id.0)].public_key();
            change.members.push(EpochMember {
                id,
                name: format!("validator-{id}"),
                identity,
                admin_key: identity,
                lane: LanePolicy::default(),
            });
            change.next_member_id = id.plus(1);
        }
        for member in &mut change.members {
            member.lane.max_bytes_per_second = scheduled.max_lane_bytes_per_second;
        }
        let sharing_seed = match change.reshares {
            true => Some(derive_seed(
                self.scenario.seed,
                "sharing",
                2 * change.epoch + variant,
            )),
            false => {
                self.epochs
                    .ceremonies
                    .get_secrets(|other| other == &**current)
                    .sharing_seed
            }
        };
        let secrets = (self.keys.deal_epoch)(change, sharing_seed);
        let configuration = secrets.configuration.clone();
        self.epochs
            .ceremonies
            .add_secrets(secrets, &scheduled.absent);
        let collect_signatures = |signers: &Change, message: Vec<u8>| {
            let sign = |member: &EpochMember| AdminSignature {
                member: member.id,
                signature: identities[usize::from(member.id.0)].sign(&message),
            };
            signers.members.iter().map(sign).collect()
        };
        Arc::new(Package {
            skip_list: Default::default(),
            cards_digest: morrow_crypto::Digest::ZERO,
            approvals: collect_signatures(
                &current.change,
                configuration
                    .change
                    .get_approval_message(morrow_crypto::Digest::ZERO),
            ),
            readiness: collect_signatures(
                &configuration.change,
                configuration.get_readiness_message(),
            ),
            configuration,
        })
    }
}
