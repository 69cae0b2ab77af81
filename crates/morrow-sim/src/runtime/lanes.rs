//! Gathers what the checkers of the lane invariants need from processes and links.

use std::sync::Arc;

use morrow_core::{Status, VotingState};
use morrow_crypto::Digest;
use morrow_types::{
    Batch, BatchId, Envelope, Fragment, MemberId, Message, Proposal, ValidatorIndex, View,
};

use super::World;
use crate::scenario::Role;
use crate::time::{MILLISECOND, to_milliseconds};
use crate::violation::Check;

/// Returns `status` with its peers by lane instead of by member id, or `None` if it has no lanes.
pub(super) fn index_by_lane(mut status: Status) -> Option<Status> {
    let mut ids = (0..).map(MemberId);
    if status.peers.len() > status.members.len() {
        (status.peers).retain(|_| {
            ids.next()
                .is_some_and(|id| status.members.binary_search(&id).is_ok())
        });
    }
    (status.voting != VotingState::Following).then_some(status)
}

impl World<'_, '_> {
    /// A validator logs a proposal before its vote leaves. Each tip that it lacks must be available.
    pub(super) fn check_logged_proposal(&mut self, process: u16, proposal: &Proposal) {
        let batches = &self.processes[usize::from(process)].synced.restored.batches;
        let is_missing = |tip: &BatchId| batches.iter().all(|batch| batch.id != *tip);
        let key = self.checkers.holders.register_proposal(proposal);
        let unchecked = self.checkers.holders.take_tips(key, is_missing);
        self.check_holders(unchecked);
    }

    /// Every tip must be available once a quorum has voted for it.
    pub(super) fn check_certified_proposal(&mut self, view: View, digest: Digest) {
        let unchecked = self.checkers.holders.take_tips((view, digest), |_| true);
        self.check_holders(unchecked);
        (self.checkers.holders).prune_proposals(self.checkers.views.highest_finalized_view);
    }

    /// Checks invariant 1.
    fn check_holders(&mut self, proposal: Option<Proposal>) {
        let configuration = self.epochs.get_latest();
        let Some(proposal) =
            &proposal.filter(|proposal| proposal.view.get_epoch() == configuration.change.epoch)
        else {
            return;
        };
        let (trusted, quorum_count) = self.list_trusted_disks(configuration);
        // Availability takes a fifteenth of the validators fewer than a quorum.
        let required_count = quorum_count.saturating_sub(configuration.change.members.len() / 15);
        let disks: Vec<_> = trusted
            .iter()
            .map(|index| &self.processes[*index].synced.restored)
            .collect();
        let checkers = &mut self.checkers;
        checkers.holders.check_holders(
            self.now,
            proposal,
            checkers.views.highest_finalized_view,
            &disks,
            required_count,
            &mut checkers.violations,
        );
    }

    /// Observes a message of an honest validator before it enters the link. Checks invariants 1 and 5.
    pub(super) fn observe_honest_send(&mut self, process: u16, message: &Message) {
        let index = usize::from(process);
        match message {
            Message::Fragment(fragment) => self.checkers.budgets[index]
                .charged_ids
                .push(fragment.batch),
            Message::Propose { proposal, .. } => {
                let key = self.checkers.holders.register_proposal(proposal);
                let unchecked = self.checkers.holders.take_tips(key, |_| true);
                self.check_holders(unchecked);
            }
            Message::Vote(_) => {
                let sent_at = self.processes[index].hardware.cpu.get_output_time(self.now);
                let delay = self.links.get_control_backlog(sent_at, index);
                if delay > self.scenario.protocol.delay_bound_ms * MILLISECOND {
                    let message = format!(
                        "a vote of validator {process} waits {} ms behind other control messages, expected at most Δ",
                        to_milliseconds(delay)
                    );
                    self.checkers
                        .violations
                        .add(self.now, Check::VoteQueued, message);
                }
            }
            _ => {}
        }
    }

    /// A status is linear in n, so each batch is checked at about four receivers.
    fn is_admission_checked(&self, process: u16, id: &BatchId) -> bool {
        let draw = usize::from(process) + usize::from(id.digest.0[0]);
        draw.is_multiple_of(self.scenario.validators / 4)
            && self.processes[usize::from(process)].role == Role::Honest
            && self.checkers.member_epochs[usize::from(process)]
                == self.epochs.get_latest().change.epoch
            && self.checkers.stable_batches.contains(id)
    }

    /// Returns whether `fragment` goes from its lane's owner to the validator that must forward it.
    pub(super) fn is_own_shard(
        &self,
        process: u16,
        from: ValidatorIndex,
        fragment: &Fragment,
    ) -> bool {
        let members = &self.epochs.get_latest().change.members;
        let get_id = |index: ValidatorIndex| Some(members.get(index.as_usize())?.id.0);
        get_id(fragment.index) == Some(process) && get_id(fragment.batch.lane) == Some(from.0)
    }

    /// Delivers the shard that `process` must forward. Checks invariant 4.
    pub(super) fn deliver_own_shard(
        &mut self,
        process: u16,
        from: ValidatorIndex,
        fragment: Arc<Fragment>,
        message: Envelope,
    ) {
        self.deliver_message(process, from, message);
        if self.is_admission_checked(process, &fragment.batch)
            && let Some(status) = self.get_status(process).and_then(index_by_lane)
        {
            let checkers = &mut self.checkers;
            checkers.budgets[usize::from(process)].check_shard_admission(
                self.now,
                &fragment,
                &status,
                &mut checkers.violations,
            );
        }
    }

    /// Delivers `batch`. Checks invariant 4.
    pub(super) fn deliver_batch(
        &mut self,
        process: u16,
        from: ValidatorIndex,
        batch: Arc<Batch>,
        message: Envelope,
    ) {
        let is_checked = self.is_admission_checked(process, &batch.id);
        let before = is_checked
            .then(|| self.get_status(process).and_then(index_by_lane))
            .flatten();
        self.deliver_message(process, from, message);
        if let Some(before) = before
            && let Some(after) = self.get_status(process).and_then(index_by_lane)
        {
            let checkers = &mut self.checkers;
            checkers.budgets[usize::from(process)].check_admission(
                self.now,
                &batch,
                [&before, &after],
                &mut checkers.violations,
            );
        }
    }
}
