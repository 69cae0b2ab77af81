//! The manager's state that a handover replaces, and what it lets each identity do.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{Configuration, Handover, Network, ValidatorIndex, ValidatorSet};

use super::exchange_state::Exchange;
use super::keys::KeySlot;
use super::packages::Packages;
use crate::consensus::NextEpoch;
use crate::io::Sender;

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
    /// The members that have sent a message of this epoch.
    pub confirmed_members: ValidatorSet,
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
            established_at: handover.is_none().then_some(Duration::ZERO),
            handover,
            keys: KeySlot::default(),
            packages: Packages::default(),
            exchange: Exchange::default(),
            next_epochs: Vec::new(),
            confirmed_members: ValidatorSet::default(),
            erased_with_share: None,
        }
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
