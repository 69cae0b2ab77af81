//! The changes of members and keys that a disaster interrupts or rolls back.

use std::sync::Arc;

use morrow_storage::Options;
use morrow_types::{
    Configuration, DataRecord, Envelope, EpochRecord, Generation, Height, Message, Package,
};
use serde::Serialize;
use strum::VariantArray;

use super::RecoveryCheck;
use super::cluster::Cluster;
use super::process::{Node, read_block};
use crate::scenario::ScheduledChange;

/// What the operators submit between the backups and a disaster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, VariantArray)]
#[serde(rename_all = "kebab-case")]
pub enum ChangeKind {
    /// The members and the key stay.
    Parameters,
    /// The same members get a fresh key.
    Refresh,
    /// A joiner replaces an honest member, with a fresh key.
    Replacement,
}

/// Enough time for a change to complete, and for the retired shares to be erased.
const MAX_SUBMISSION_COUNT: u32 = 12;
/// How long a joiner follows the log before a delayed change.
const ACTIVATION_DELAY_MS: u64 = 3000;
const ACTIVATION_TIMEOUT_SECONDS: u32 = 60;

impl Cluster {
    /// Runs a change for a random time. The longest runs must complete it.
    pub(super) fn start_change(&mut self, kind: ChangeKind) {
        let submission_count = self.random.u32(1..=MAX_SUBMISSION_COUNT);
        let is_checked =
            submission_count == MAX_SUBMISSION_COUNT && self.scenario.behavior.is_none();
        let package = self.create_package(kind, u64::from(is_checked) * ACTIVATION_DELAY_MS);
        if is_checked {
            self.check_activation(&package);
        }
        for _ in 0..submission_count {
            self.submit_package(&package);
            self.run_up_to(1000);
        }
    }

    /// Deals the shares of the change, and starts its joiner.
    fn create_package(&mut self, kind: ChangeKind, delay_ms: u64) -> Arc<Package> {
        let removed = self
            .random
            .choice(&self.honest_members)
            .map(|it| *it as u16);
        let removed = Vec::from_iter(removed.filter(|_| kind == ChangeKind::Replacement));
        let change = ScheduledChange {
            at_ms: self.read_clocks().monotonic.as_millis() as u64 + delay_ms,
            join_count: removed.len() as u16,
            removed,
            keeps_shares: kind == ChangeKind::Parameters,
            ..Default::default()
        };
        let setup = &self.setup;
        let package = (setup.ceremonies).create_package(
            &setup.keys,
            &setup.scenario,
            &self.configuration,
            &change,
            0,
        );
        if kind == ChangeKind::Replacement {
            let index = self.configuration.change.next_member_id.as_usize();
            self.cut_power(index);
            self.nodes[index].initialize_disk();
        }
        self.enter_configuration(&package.configuration);
        self.start_all();
        Arc::new(package)
    }

    pub(super) fn submit_package(&mut self, package: &Arc<Package>) {
        let epoch = package.configuration.change.epoch - 1;
        for index in self.participants.clone() {
            self.schedule_delivery(
                index,
                index,
                Envelope::new(epoch, Message::Package(package.clone())),
            );
        }
    }

    /// Without an attack, no member can delay a change.
    pub(super) fn check_activation(&mut self, package: &Arc<Package>) {
        let epoch = package.configuration.change.epoch;
        let has_entered = |node: &Node| {
            (node.process.as_ref().and_then(|it| it.peers.as_ref()))
                .is_some_and(|it| it.configuration.change.epoch == epoch)
        };
        self.submit_package(package);
        self.run_for(ACTIVATION_DELAY_MS - 500);
        for index in self.honest_members.clone() {
            let node = &self.nodes[index];
            let records =
                morrow_storage::read_epochs(node.disk.clone(), &node.genesis.to_network());
            if epoch > 1
                && EpochRecord::list_handovers(&records.expect("the disk has no fault")).is_empty()
            {
                self.history.add_violation(
                    RecoveryCheck::Stall,
                    format!("member {index} has no handover"),
                );
            }
        }
        for _ in 0..ACTIVATION_TIMEOUT_SECONDS {
            if self.nodes.iter().any(has_entered) {
                return;
            }
            self.submit_package(package);
            self.run_for(1000);
        }
        let message = format!("epoch {epoch} does not begin");
        self.history.add_violation(RecoveryCheck::Stall, message);
    }

    /// Does what `observe --fill-validator` does, for the members that cannot fetch the kept block: its
    /// epoch does not list them, or only a removed member holds it.
    pub(super) fn fill_disks(&mut self, generation: &Generation) {
        let (handover, height) = (
            generation.kept_handover.as_ref(),
            generation.get_kept_height(),
        );
        let kept = handover
            .map_or(&self.setup.keys.genesis, |it| &it.configuration)
            .clone();
        let sources = Vec::from_iter(self.participants.iter().map(|it| self.open_reader(*it)));
        let has_block = |index: &usize| self.open_reader(*index).get_height() >= height;
        let is_served = self.honest_members.iter().any(has_block);
        let mut members = self.honest_members.clone();
        members.retain(|index| !is_served || *index >= kept.change.next_member_id.as_usize());
        members.retain(|_| self.participants.iter().any(has_block));
        for index in members {
            self.cut_power(index);
            let (node, options) = (&self.nodes[index], Options::default());
            let (network, address) = (node.genesis.to_network(), node.member.to_address());
            let mut storage = morrow_storage::open(node.disk.clone(), &network, address, options)
                .expect("the disk has no fault");
            let blocks = (1..=height.0)
                .filter_map(|height| sources.iter().find_map(|it| read_block(it, Height(height))));
            (handover
                .cloned()
                .map(|it| DataRecord::Epoch(EpochRecord::Handover(it)))
                .into_iter())
            .chain(blocks.map(|it| DataRecord::Block(Arc::new(it))))
            .try_for_each(|record| storage.data_log.append(&record))
            .and_then(|()| storage.data_log.sync())
            .expect("the disk has no fault");
        }
    }

    /// Makes `configuration` the latest one that the operators know.
    fn enter_configuration(&mut self, configuration: &Arc<Configuration>) {
        self.configuration = configuration.clone();
        self.honest_members = self.list_honest_members(configuration);
        self.participants.extend(&self.honest_members);
    }

    pub(super) fn list_honest_members(&self, configuration: &Configuration) -> Vec<usize> {
        let members = configuration
            .change
            .iter_member_ids()
            .map(|id| id.as_usize());
        members
            .filter(|it| !self.hostile_members.contains(it))
            .collect()
    }

    /// Returns the members that have erased their shares of the key of `configuration`.
    pub(super) fn list_erased_shares(&self, configuration: &Configuration) -> Vec<u16> {
        let ceremonies = &self.setup.ceremonies;
        let secrets = ceremonies.get_secrets(|it| it.threshold == configuration.threshold);
        (configuration.change.iter_member_ids())
            .filter(|id| !ceremonies.has_share(*id, &secrets.configuration))
            .map(|id| id.0)
            .collect()
    }

    /// Lets the holders of its key sign in the first epoch of an approved generation.
    pub(super) fn add_generation_keys(&mut self, configuration: &Arc<Configuration>) {
        let ceremonies = &self.setup.ceremonies;
        let key_seed =
            (ceremonies.get_secrets(|it| it.threshold == configuration.threshold)).key_seed;
        let secrets = (self.setup.keys.deal_epoch)(configuration.change.clone(), key_seed);
        ceremonies.add_secrets(secrets, &self.list_erased_shares(configuration));
        self.enter_configuration(configuration);
    }
}
