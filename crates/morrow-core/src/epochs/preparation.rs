//! This member's part in a change: it loads the next keys, claims to be prepared, and erases the
//! retired keys.

use std::sync::Arc;

use morrow_crypto::Digest;

use super::epoch::Epoch;
use super::manager::EpochManager;
use super::packages::PendingChange;
use super::role::Role;
use crate::io::{Input, Priority};
use crate::keyring::EpochKeys;
use crate::outcome::ChangeOutcome;
use crate::pacemaker::delays::{DEPARTURE_PERIOD, get_heartbeat_period};
use crate::status::{Participation, Preparation};

impl EpochManager {
    /// Returns the epoch that a transition leads to, or else the current one.
    fn get_latest_epoch(&mut self) -> &mut Epoch {
        let next = self
            .transition
            .as_mut()
            .and_then(|transition| transition.next.as_mut());
        next.unwrap_or(&mut self.epoch)
    }

    /// A missing share is polled until it arrives. The files of a next share are polled until the
    /// handover, because they can become unusable.
    pub(super) fn store_keys(
        &mut self,
        digest: Digest,
        keys: Option<EpochKeys>,
        is_prepared: bool,
    ) {
        let poll_at = self.now.monotonic + get_heartbeat_period(&self.epoch.network);
        let (member, epoch) = (self.setup.member, self.get_latest_epoch());
        let (configuration, slot, is_pending) = match epoch.packages.pending.get_mut(&digest) {
            Some(pending) => (&pending.configuration, &mut pending.keys, true),
            None if digest == epoch.digest => (&epoch.configuration, &mut epoch.keys, false),
            None => return,
        };
        slot.complete_load(keys);
        slot.is_prepared = is_prepared;
        if configuration.change.find_index(member).is_some()
            && (is_pending || slot.get_signer().is_none())
        {
            slot.schedule_load(poll_at);
        }
        if let Role::PassiveMember(follower) = &mut self.role
            && let Some(start) = &mut follower.generation_start
            && let Some(signer) =
                (follower.votes.get_vote_floor()).and(self.epoch.keys.get_signer())
        {
            start.add_signer(&follower.io.network, &**signer);
        }
    }

    /// Builds key tables long before a handover needs them, and looks for shares that are missing.
    pub(super) fn load_due_keys(&mut self) {
        let (now, epoch) = (self.now.monotonic, self.get_latest_epoch());
        let pending = (epoch.packages.pending.iter_mut())
            .map(|(digest, pending)| (*digest, &pending.configuration, &mut pending.keys));
        let slots = pending.chain([(epoch.digest, &epoch.configuration, &mut epoch.keys)]);
        let due = slots.filter_map(|(digest, configuration, slot)| {
            slot.poll_load(now)
                .then(|| (digest, Arc::clone(configuration), slot.keys.clone()))
        });
        let current_digest = epoch.digest;
        for (digest, configuration, loaded) in Vec::from_iter(due) {
            let keyring = Arc::clone(&self.setup.keyring);
            self.start_job(Priority::Keys, move |_| {
                let has_share = |keys: &EpochKeys| keys.signer.is_some();
                let keys = loaded
                    .filter(has_share)
                    .or_else(|| keyring.load_keys(&configuration));
                ChangeOutcome::Keys {
                    configuration: digest,
                    is_prepared: digest != current_digest
                        && keys.as_ref().is_some_and(has_share)
                        && keyring.is_prepared(&configuration),
                    keys,
                }
            });
        }
    }

    /// Returns `None` unless `pending` lists this member.
    fn get_preparation(&self, pending: &PendingChange) -> Option<Preparation> {
        let next = &pending.configuration.change;
        next.find_index(self.setup.member)?;
        let current = &self.epoch.configuration.change;
        if let Some(problem) = self.setup.protocol.find_problem(current, next) {
            return Some(problem);
        }
        Some(if pending.keys.get_signer().is_none() {
            Preparation::MissingShare
        } else if !pending.keys.is_prepared {
            Preparation::UnusableKeyFiles
        } else if self.role.get_vote_state().is_loss_unresolved(&self.rules) {
            Preparation::LostVotes
        } else if !self.role.has_history(self.now) {
            Preparation::MissingBlocks
        } else {
            Preparation::Prepared
        })
    }

    /// Derives every claim again from the present state, so that one that is no longer true ends.
    pub(super) fn update_claims(&mut self) {
        let pending = self.epoch.packages.pending.values();
        let preparations = Vec::from_iter(pending.map(|pending| self.get_preparation(pending)));
        let is_voter = self.get_participation() == Participation::Member;
        let Epoch {
            packages,
            configuration,
            network,
            ..
        } = &mut self.epoch;
        for (pending, preparation) in packages.pending.values_mut().zip(preparations) {
            pending.status.preparation = preparation;
        }
        let (mut status, next_epochs) =
            packages.update_support(self.setup.member, &configuration.change, network, self.now);
        // Epoch 0 retires no share.
        if self.epoch.handover.is_some() {
            status.share_configuration = is_voter.then_some(self.epoch.digest);
            status.expects_answer = self.epoch.erased_with_share.is_none();
        }
        // A leader's report must leave before its proposal.
        self.announce_status(status);
        if next_epochs != self.epoch.next_epochs {
            self.epoch.next_epochs.clone_from(&next_epochs);
            if let Role::Voter(machine) = &mut self.role {
                machine.set_next_epochs(next_epochs);
                self.pass_input(Input::Tick);
            }
        }
    }

    /// The old shares stay until the new ones have certified a block. A member that lacks its share
    /// keeps the secrets that it needs to obtain it, so its arrival starts another erasure.
    ///
    /// A quorum must also claim shares of this configuration, so that the new key is in use.
    pub(super) fn retire_previous_epoch(&mut self) {
        let (now, epoch) = (self.now.monotonic, &mut self.epoch);
        if epoch.handover.is_none()
            || epoch.confirmed_members.len() + 1 < epoch.network.quorum
            || self.role.get_log().sync.network_height <= epoch.network.get_handover_height()
        {
            return;
        }
        if now
            >= *epoch.established_at.get_or_insert(now)
                + epoch.network.get_delay(DEPARTURE_PERIOD.0)
        {
            epoch.departed.clear();
        }
        let has_share = epoch.keys.get_signer().is_some();
        let has_departed = epoch.configuration.change.has_departed(self.setup.member);
        // A departed member may know the addresses of no more than quorum - 1 members.
        if epoch.share_holders.len() + usize::from(has_share || has_departed) < epoch.network.quorum
        {
            return;
        }
        if epoch.erased_with_share.replace(has_share) != Some(has_share) {
            let keyring = Arc::clone(&self.setup.keyring);
            let configuration = Arc::clone(&epoch.configuration);
            let table = self.setup.log_verifier.get_table();
            self.start_job(Priority::Keys, move |_| {
                keyring.store_group_keys(&table);
                keyring.erase_retired_keys(&configuration);
                ChangeOutcome::KeysErased
            });
        }
    }
}
