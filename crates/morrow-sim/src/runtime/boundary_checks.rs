//! Checks what a handover waits for, when shares are erased, and what departed members can read.

use morrow_core::Machine;
use morrow_types::{Change, Handover, LogHeader, MemberId, View};

use super::World;
use crate::scenario::Role;
use crate::violation::Check;

/// A member that follows the log is never this many blocks behind.
const MAX_PREPARED_LAG: u64 = 32;

impl World<'_, '_> {
    /// Records whether `process`, which announces its claims, could in fact vote in the next epoch
    /// and serve the log.
    pub(super) fn observe_epoch_status(&mut self, process: u16) {
        let (state, epochs) = (&self.processes[usize::from(process)], &mut self.epochs);
        let Some(instance) = state
            .instance
            .as_ref()
            .filter(|_| !epochs.packages.is_empty())
        else {
            return;
        };
        let status = instance.machine.get_status(state.read_clocks(self.now));
        if !state.synced.has_lost_votes
            && status.durable_height.plus(MAX_PREPARED_LAG) >= epochs.submission_height
            && (epochs.ceremonies).has_share(status.index, &epochs.packages[0].configuration)
        {
            epochs.able_members.insert(status.index);
        }
    }

    /// Checks that `next` has waited for every honest member that no quorum has skipped.
    pub(super) fn check_preparation(&mut self, next: &Change) {
        let epochs = &mut self.epochs;
        let exempt = [&mut epochs.able_members, &mut epochs.skipped_members].map(std::mem::take);
        let is_missing = |id: &MemberId| {
            self.processes[id.as_usize()].role == Role::Honest
                && !exempt.iter().any(|ids| ids.contains(id))
        };
        if let Some(id) = next.iter_member_ids().find(is_missing) {
            let message = format!(
                "epoch {} began although member {id} was neither prepared nor skipped",
                next.epoch
            );
            (self.checkers.violations).add(self.now, Check::UnpreparedHandover, message);
        }
    }

    /// Checks that the handover's certificate has elected `leader`, if `view` follows a handover.
    pub(super) fn check_first_leader(&mut self, view: View, leader: MemberId) {
        if let Some(expected) = self
            .epochs
            .first_leaders
            .get(&view)
            .filter(|expected| **expected != leader)
        {
            let message = format!(
                "member {leader} leads the first view of epoch {}, expected {expected}",
                view.get_epoch()
            );
            (self.checkers.violations).add(self.now, Check::WrongSeed, message);
        }
    }

    /// Checks that genesis alone verifies a `handover` that an honest `process` stores, and so serves.
    pub(super) fn check_key_links(&mut self, process: u16, handover: &Handover) {
        if self.processes[usize::from(process)].role == Role::Honest
            && let Err(error) = self.keys.create_log_verifier(None).add_handover(handover)
        {
            let message = format!(
                "validator {process} stored a handover into epoch {} that genesis cannot verify: {error}",
                handover.get_epoch()
            );
            (self.checkers.violations).add(self.now, Check::MissingKeyLink, message);
        }
    }

    /// Checks that no share is erased before a later epoch has sequenced a block.
    pub(super) fn check_erasures(&mut self) {
        let erased_epoch = self.epochs.ceremonies.find_latest_erased_epoch();
        if let Some(epoch) = erased_epoch.filter(|epoch| *epoch >= self.epochs.sequenced_epoch) {
            let message =
                format!("a share of epoch {epoch} was erased before a later epoch had a block");
            (self.checkers.violations).add(self.now, Check::EarlyErasure, message);
        }
    }

    /// Checks that `recipient` had not left before the block with `header` was made.
    pub(super) fn check_block_recipient(
        &mut self,
        process: u16,
        recipient: MemberId,
        header: &LogHeader,
    ) {
        // A handover's view belongs to the epoch after the one that made it.
        let change = &self.epochs.configurations[header.view.minus(1).get_epoch() as usize].change;
        if self.processes[usize::from(process)].role == Role::Honest
            && recipient < change.next_member_id
            && change.find_index(recipient).is_none()
        {
            let message = format!(
                "validator {process} sent block {} of epoch {} to departed member {recipient}",
                header.height, change.epoch
            );
            (self.checkers.violations).add(self.now, Check::DisclosedBlock, message);
        }
    }
}
