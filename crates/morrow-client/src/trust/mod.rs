//! Decides what a reader believes: which keys, whose claims, and when to stop. It has no I/O.

mod expiry;
#[cfg(feature = "transport")]
mod status_quorum;
mod stop_cause;

use std::sync::Arc;

pub(crate) use expiry::ExpiryRule;
use morrow_types::{
    ClockState, Configuration, Genesis, Handover, Height, LogHeader, LogVerifier, Network,
    SignedGeneration, TrustError, hash_lane_indexes,
};
#[cfg(feature = "transport")]
pub(crate) use status_quorum::{StatusQuorum, StatusReport};
pub use stop_cause::StopCause;

/// A verified configuration.
#[derive(Clone, Debug)]
pub struct VerifiedEpoch {
    /// The members, keys and parameters.
    pub configuration: Arc<Configuration>,
    /// The height of its handover, or 0 for genesis.
    pub handover_height: Height,
}

/// What one reader has verified about the members of its generation.
pub struct TrustState {
    network: Network,
    verifier: Arc<LogVerifier>,
    latest: Option<VerifiedEpoch>,
}

impl TrustState {
    /// In generation 0, it knows no members until it gets genesis or a handover.
    pub fn new(network: Network, verifier: Arc<LogVerifier>) -> Self {
        let latest = verifier.get_generation_document().map(|it| VerifiedEpoch {
            configuration: it.configuration.clone(),
            handover_height: it.get_kept_height().plus(1),
        });
        Self {
            network,
            verifier,
            latest,
        }
    }

    /// Adopts the founders, unless a later epoch is known. The network id is their proof.
    pub fn add_genesis(&mut self, genesis: &Genesis) -> Result<(), TrustError> {
        let (actual, expected) = (genesis.to_network().id, self.network.id);
        if actual != expected {
            return Err(TrustError::WrongNetwork { actual, expected });
        }
        self.adopt_epoch(Arc::new(Configuration::from_genesis(genesis)), Height(0));
        Ok(())
    }

    /// Verifies `handover`, learns its keys, and adopts its members unless a later epoch is known.
    pub fn add_handover(&mut self, handover: &Handover) -> Result<(), TrustError> {
        self.verifier.add_handover(handover)?;
        self.adopt_epoch(
            handover.configuration.clone(),
            handover.certified.header.height,
        );
        Ok(())
    }

    /// Returns whether the configuration of `epoch`, or of a later one, is known.
    pub fn has_reached(&self, epoch: u64) -> bool {
        (self.get_latest()).is_some_and(|it| it.configuration.change.epoch >= epoch)
    }

    /// Returns the epoch whose members and admins are believed. There is none while a header or a
    /// stored key shows that a later epoch has started.
    pub fn get_current_epoch(&self) -> Option<&VerifiedEpoch> {
        (self.get_latest()).filter(|_| self.has_reached(self.verifier.get_epoch()))
    }

    /// Returns the network with the size and the parameters of the latest known configuration.
    pub fn get_network(&self) -> Network {
        let mut network = self.network;
        if let Some(VerifiedEpoch { configuration, .. }) = self.get_latest() {
            network.validator_count = configuration.change.members.len();
            network.quorum = configuration.get_quorum();
            network.parameters = configuration.change.parameters;
        }
        network
    }

    /// Fails if a quorum of the current admins has signed `signed`, and it is later than the reader's
    /// generation. Any node can replay an earlier document, or one that retired admins have signed.
    pub fn check_generation(&mut self, signed: &SignedGeneration) -> Result<(), StopCause> {
        self.check_approvals(signed, false)
    }

    /// Like [`Self::check_generation`], for a generation that more nodes report than can be hostile.
    /// It can have withdrawn the reader's epoch, or replaced its admins offline, so the reports suffice.
    pub fn check_reported_generation(
        &mut self,
        signed: &SignedGeneration,
    ) -> Result<(), StopCause> {
        self.check_approvals(signed, true)
    }

    /// A later key can show that retired shares have certified the latest epoch.
    fn get_latest(&self) -> Option<&VerifiedEpoch> {
        self.latest.as_ref().filter(|it| {
            let Configuration { change, threshold } = &*it.configuration;
            !(self.verifier).is_retired_before(threshold.get_group_key(), change.epoch)
        })
    }

    fn check_approvals(
        &mut self,
        signed: &SignedGeneration,
        is_reported: bool,
    ) -> Result<(), StopCause> {
        let generation = &signed.generation;
        if let Some(handover) = &generation.kept_handover {
            // It fails if the document descends from a sibling of the reader's generation.
            let _ = self.add_handover(handover);
        }
        let min_timestamp_ms = self.verifier.get_table().get_last_row().min_timestamp_ms;
        if generation.network != self.network.id || generation.min_timestamp_ms <= min_timestamp_ms
        {
            return Ok(());
        }
        if (self.get_current_epoch()).is_some_and(|it| signed.is_approved_by(&it.configuration)) {
            return Err(StopCause::GenerationEnded {
                kept_height: generation.get_kept_height(),
                next_generation: generation.compute_id(),
            });
        }
        if is_reported {
            return Err(StopCause::GenerationReported(generation.compute_id()));
        }
        Ok(())
    }

    fn adopt_epoch(&mut self, configuration: Arc<Configuration>, handover_height: Height) {
        if !self.has_reached(configuration.change.epoch) {
            self.latest = Some(VerifiedEpoch {
                configuration,
                handover_height,
            });
        }
    }
}

/// Fails if the block with the verified `header` lists a recovery and the log has no generation.
/// Only a generation's kept segments tell that recovery's abandoned blocks from the others.
pub fn check_recoveries(
    network: &Network,
    header: &LogHeader,
    lane_indexes: &[u64],
) -> Result<(), StopCause> {
    if network.generation == network.id
        && ClockState::decode(network, lane_indexes).lists_recovery()
        && hash_lane_indexes(lane_indexes) == header.lanes_digest
    {
        return Err(StopCause::RecoveryWithoutGeneration(header.height));
    }
    Ok(())
}
