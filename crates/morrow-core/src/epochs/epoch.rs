//! The manager's state that a handover replaces, and what it lets each identity do.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{
    Configuration, EpochRecord, Generation, Handover, LogHeader, MemberId, Network, ValidatorIndex,
    ValidatorSet,
};

use super::exchange_state::Exchange;
use super::keys::KeySlot;
use super::packages::Packages;
use crate::consensus::NextEpoch;
use crate::io::Sender;
use crate::pacemaker::delays::DEPARTURE_PERIOD;

/// What verified state says about a peer's identity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// A current member, with its identity of this epoch or of a pending change.
    Member(ValidatorIndex),
    /// A pending change adds it. It may read the log.
    Joiner,
    /// The latest handover removed it. It may read the log up to that handover.
    Departed,
    /// Only a local key file lists it. It gets nothing, but may prove that a later epoch has begun.
    Unverified,
}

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
    pub departed: Vec<Sender>,
    /// The peers that have sent this member's removal or a later epoch, which each may do once without a request.
    pub removal_senders: BTreeSet<MemberId>,
    /// The members that have sent a message of this epoch.
    pub confirmed_members: ValidatorSet,
    /// Those that have claimed a share of this configuration.
    pub share_holders: ValidatorSet,
    /// When a block of this epoch was first known to be durable.
    pub established_at: Option<Duration>,
    /// Whether the member had its share when the retired keys were last erased.
    pub erased_with_share: Option<bool>,
}

impl Epoch {
    /// `previous` is the latest earlier configuration that the validator knows, or that of genesis.
    pub fn new(
        genesis: &Network,
        handover: Option<Arc<Handover>>,
        previous: &Arc<Configuration>,
    ) -> Self {
        let configuration = handover
            .as_ref()
            .map_or(previous, |handover| &handover.configuration);
        let change = &configuration.change;
        // After a gap, a member may have left at an earlier handover, and must not read up to this one.
        let is_successor = previous.change.epoch + 1 == change.epoch;
        let departed = (previous.change.members.iter())
            .filter(|member| is_successor && change.find_index(member.id).is_none());
        Self {
            configuration: Arc::clone(configuration),
            digest: configuration.compute_digest(),
            network: handover
                .as_ref()
                .map_or(*genesis, |handover| handover.to_network(genesis)),
            departed: departed.map(Sender::from).collect(),
            removal_senders: BTreeSet::new(),
            established_at: handover.is_none().then_some(Duration::ZERO),
            handover,
            keys: KeySlot::default(),
            packages: Packages::default(),
            exchange: Exchange::default(),
            next_epochs: Vec::new(),
            confirmed_members: ValidatorSet::default(),
            share_holders: ValidatorSet::default(),
            erased_with_share: None,
        }
    }

    /// Returns the first epoch of `generation`, before its handover is certified. It has no seed yet.
    pub fn from_generation(genesis: &Network, generation: &Generation) -> Self {
        let handover = Arc::new(generation.to_handover(genesis, genesis.initial_seed));
        Self {
            handover: None,
            ..Self::new(genesis, Some(handover), &generation.configuration)
        }
    }

    /// Returns whether this is the result of [`Self::from_generation`].
    pub fn awaits_handover(&self) -> bool {
        self.network.origin.is_some() && self.handover.is_none()
    }

    /// Applies what an earlier run stored: the header of its last block, and its epoch log.
    pub fn restore_state(&mut self, last_header: Option<&LogHeader>, records: &[EpochRecord]) {
        if let (Some(last), Some(handover)) = (last_header, &self.handover)
            && has_departure_period_ended(&self.network, &handover.certified.header, last)
        {
            self.departed.clear();
        }
        for record in records {
            if let EpochRecord::Package(package) = record
                && package.configuration.change.parent == self.digest
            {
                match package.verify(&self.configuration) {
                    Ok(()) => self.packages.insert_package(Arc::clone(package), 0),
                    // An earlier release accepted it. Peers would refuse it, and its digest would
                    // hide a valid one. But its handover may already be final.
                    Err(_) => _ = self.packages.insert_change(&package.configuration),
                }
            }
        }
        self.packages.record_sync(0);
    }

    #[inline]
    pub fn get_access(&self, sender: &Sender) -> Access {
        let change = &self.configuration.change;
        let is_pending = || self.packages.lists_sender(sender);
        match change.find_index(sender.member) {
            Some(index)
                if change.members[index.as_usize()].identity == sender.identity || is_pending() =>
            {
                Access::Member(index)
            }
            None if is_pending() => Access::Joiner,
            None if self.departed.contains(sender) => Access::Departed,
            Some(_) | None => Access::Unverified,
        }
    }
}

/// Returns whether the blocks up to `last` have left departed members the whole period to connect.
/// Block time alone would count an outage, and the height alone would count short intervals in full.
fn has_departure_period_ended(network: &Network, handover: &LogHeader, last: &LogHeader) -> bool {
    let period_ms = network.get_delay(DEPARTURE_PERIOD.0).as_millis() as u64;
    let interval_count = last.height.0.saturating_sub(handover.height.0 + 1);
    last.timestamp_ms.saturating_sub(handover.timestamp_ms) >= period_ms
        && interval_count.saturating_mul(network.parameters.block_interval_ms) >= period_ms
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use morrow_crypto::Model;
    use morrow_types::{CertifiedHeader, Genesis, Height, Package, Parameters, SkipList};

    use super::*;

    /// Returns epoch 0, and a configuration that removes its last member.
    fn create_removal() -> (Epoch, Arc<Configuration>) {
        let (genesis, _) = Genesis::deal::<Model>(5, 4, Parameters::default(), [1; 32]);
        let mut next = Configuration::from_genesis(&genesis);
        let epoch = Epoch::new(&genesis.to_network(), None, &Arc::new(next.clone()));
        next.change = next.create_change();
        next.change.members.pop();
        (epoch, Arc::new(next))
    }

    #[test]
    fn restart_admits_departed_members_until_blocks_have_covered_the_period() {
        let (previous, configuration) = create_removal();
        let certified = CertifiedHeader::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        let handover = Arc::new(Handover {
            certified,
            lane_indexes: Vec::new(),
            configuration,
            earlier_links: Vec::new(),
        });
        for (height, timestamp_ms, expected_count) in [
            (1, 100, 1),
            (1, 3_600_000, 1),
            (20, 1_000, 1),
            (20, 20_000, 0),
        ] {
            let mut epoch = Epoch::new(
                &previous.network,
                Some(handover.clone()),
                &previous.configuration,
            );
            let last = LogHeader {
                height: Height(height),
                timestamp_ms,
                ..certified.header
            };
            epoch.restore_state(Some(&last), &[]);
            assert_eq!(epoch.departed.len(), expected_count, "{last:?}");
        }
    }

    #[test]
    fn stored_package_that_no_longer_verifies_does_not_hide_a_valid_one() {
        let (mut epoch, configuration) = create_removal();
        let package = Arc::new(Package {
            configuration,
            cards_digest: Digest::ZERO,
            approvals: Vec::new(),
            readiness: Vec::new(),
            skip_list: SkipList::default(),
        });
        epoch.restore_state(None, &[EpochRecord::Package(package.clone())]);
        assert!(
            epoch
                .packages
                .find_package(&package.compute_digest())
                .is_none()
        );
        assert_eq!(epoch.packages.pending.len(), 1);
    }
}
