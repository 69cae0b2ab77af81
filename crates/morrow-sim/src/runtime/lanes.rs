//! Gathers what the checkers of the lane invariants need from processes and links.

use std::sync::Arc;

use morrow_core::Input;
use morrow_types::{Batch, BatchId, Fragment, Message, Proposal, ValidatorIndex};

use super::World;
use crate::report::Promise;
use crate::scenario::Role;
use crate::time::{MILLISECOND, to_milliseconds};

impl World<'_, '_> {
    /// A validator logs a proposal before its vote leaves.
    pub(super) fn check_logged_proposal(&mut self, proposal: &Arc<Proposal>) {
        let configuration = self.epochs.get_latest();
        if proposal.view.get_epoch() != configuration.change.epoch
            || !self.checkers.holders.register_proposal(proposal)
        {
            return;
        }
        let (trusted, required_count) = self.list_trusted_disks(configuration);
        let disks: Vec<_> = trusted
            .iter()
            .map(|index| &self.processes[*index].synced.restored)
            .collect();
        let checkers = &mut self.checkers;
        checkers.holders.check_holders(
            self.now,
            proposal,
            &disks,
            required_count,
            &mut checkers.violations,
        );
    }

    /// Observes a message of an honest validator before it enters the link. Checks invariant 5.
    pub(super) fn observe_honest_send(&mut self, process: u16, message: &Message) {
        let index = usize::from(process);
        match message {
            Message::Fragment(fragment) => self.checkers.budgets[index]
                .charged_ids
                .push(fragment.batch),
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
                        .add(self.now, Promise::P4, "vote-queued", message);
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
            && self.scenario.changes.is_empty()
            && self.checkers.stable_batches.contains(id)
    }

    /// Delivers the shard that `process` must forward. Checks invariant 4.
    pub(super) fn deliver_own_shard(
        &mut self,
        process: u16,
        from: ValidatorIndex,
        fragment: Arc<Fragment>,
    ) {
        let message = Message::Fragment(fragment.clone());
        self.handle_input(process, Input::Message { from, message });
        if from == fragment.batch.lane
            && self.is_admission_checked(process, &fragment.batch)
            && let Some(status) = self.get_status(process)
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
    pub(super) fn deliver_batch(&mut self, process: u16, from: ValidatorIndex, batch: Arc<Batch>) {
        let is_checked = self.is_admission_checked(process, &batch.id);
        let before = is_checked.then(|| self.get_status(process)).flatten();
        let message = Message::Batch(batch.clone());
        self.handle_input(process, Input::Message { from, message });
        if let Some(before) = before
            && let Some(after) = self.get_status(process)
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
