//! The operators that carry out a scenario's changes, and who may connect to whom in each epoch.

use std::sync::Arc;

use morrow_core::{
    Config, EpochManager, Input, LaneLimits, Machine, MachineFactory, ManagerSetup, Now, Validator,
};
use morrow_types::{
    AdminSignature, Change, Configuration, EpochMember, Handover, LanePolicy, MemberId, Message,
    Package, Restored, ValidatorIndex,
};

use super::World;
use crate::boundary_attack::BoundaryAttacker;
use crate::ceremonies::{Ceremonies, MemberKeyring};
use crate::keys::Keys;
use crate::random::derive_seed;
use crate::report::Promise;
use crate::scenario::{Role, ScheduledChange};
use crate::time::{MILLISECOND, Micros, SECOND, to_unix_ms};
use crate::weakening::Weakening;

/// How long before its activation time a package is submitted.
const SUBMISSION_LEAD: Micros = 2 * SECOND;
/// How long after a handover the absent members get their shares.
const LATE_SHARE_DELAY: Micros = SECOND;
/// The time for those shares and for the restart protocol, in units of Δ, after which a new epoch's
/// views must keep the liveness promises.
const SETTLING_DELAY_BOUNDS: u64 = 30;

pub(super) struct Epochs {
    ceremonies: Ceremonies,
    /// The configuration of each epoch that has begun at any validator.
    pub configurations: Vec<Arc<Configuration>>,
    entered_at: Micros,
    /// The packages for the next epoch.
    packages: Vec<Arc<Package>>,
}

impl Epochs {
    pub fn new(keys: &Keys) -> Self {
        Self {
            ceremonies: Ceremonies::new(keys),
            configurations: vec![keys.genesis.clone()],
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

    pub(super) fn create_manager(
        &self,
        role: Role,
        config: Config,
        restored: Restored,
        now: Now,
    ) -> Box<dyn Machine> {
        let (ceremonies, genesis) = (self.epochs.ceremonies.clone(), self.keys.genesis.clone());
        let (timing, weakening) = (
            self.scenario.timing.unwrap_or_default(),
            self.scenario.weaken,
        );
        let adversary = self.adversary.as_ref().filter(|_| role == Role::Byzantine);
        let create_machine: MachineFactory = match adversary {
            Some(adversary) => {
                adversary.create_factory(self.scenario, self.keys, ceremonies.clone())
            }
            None => Box::new(move |config, signer, restored, now| {
                Box::new(Validator::with_rules(
                    config,
                    signer,
                    restored,
                    now,
                    timing,
                    LaneLimits::new(&config.network),
                ))
            }),
        };
        let setup = ManagerSetup {
            config,
            genesis: genesis.clone(),
            keyring: Arc::new(MemberKeyring {
                ceremonies,
                member: MemberId::from_address(config.index),
            }),
            create_machine,
            rules: weakening
                .map(Weakening::to_boundary_rules)
                .unwrap_or_default(),
        };
        let manager = EpochManager::new(setup, restored, now);
        match adversary {
            Some(_) => Box::new(BoundaryAttacker::new(manager, genesis)),
            None => Box::new(manager),
        }
    }

    /// Returns whether the node would admit a connection between `process` and `peer`.
    fn admits_peer(&self, process: u16, peer: u16) -> bool {
        let (member, peer) = (MemberId(process), MemberId(peer));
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
        self.processes[usize::from(sender)]
            .peers
            .as_ref()
            .is_none_or(|table| {
                (to.is_some()
                    || table
                        .configuration
                        .change
                        .find_index(MemberId(receiver))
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
            let settling_time =
                SETTLING_DELAY_BOUNDS * self.scenario.protocol.delay_bound_ms * MILLISECOND;
            let stabilization = self
                .scenario
                .get_stabilization_time()
                .max(self.now + LATE_SHARE_DELAY + settling_time);
            self.checkers
                .enter_epoch(&handover.to_network(&self.keys.network), stabilization);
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
                .add(self.now, Promise::P4, "change-not-activated", message);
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
