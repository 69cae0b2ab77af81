//! Replaces the machine: at a handover, and when a missing share arrives.
//!
//! The old machine gets no more messages or ticks. Once its jobs have finished and all records are
//! synced, nothing in flight refers to it, and the next machine takes over its log.

use std::sync::Arc;

use morrow_types::{CertifiedHeader, EpochRecord, Handover, Restored, Transfer};

use super::epoch::Epoch;
use super::follower::PassiveMember;
use super::generation::GenerationStart;
use super::manager::{EpochManager, Transition};
use super::records::take_epoch_records;
use super::role::Role;
use crate::io::{Input, Ticket};
use crate::keyring::EpochKeys;
use crate::status::Participation;
use crate::validator::EpochStart;

impl EpochManager {
    /// Begins the handover if the durable block with these fields activates a pending package.
    pub(super) fn observe_block(&mut self, certified: CertifiedHeader, lane_indexes: &[u64]) {
        if let Some(pending) = self.epoch.packages.pending.get(&certified.header.proposal) {
            let configuration = Arc::clone(&pending.configuration);
            self.begin_handover(Arc::new(Handover {
                certified,
                lane_indexes: lane_indexes.to_vec(),
                configuration,
                earlier_links: (self.epoch.handover.as_ref())
                    .map_or(Vec::new(), |previous| previous.list_successor_links()),
            }));
        }
    }

    /// Begins the verified `handover`, or only stores it if its epoch has ended.
    pub(super) fn add_handover(&mut self, handover: Arc<Handover>) {
        if handover.get_epoch() < self.epoch.network.get_epoch() {
            self.store_handover(&handover)
        } else {
            self.begin_handover(handover)
        }
    }

    fn store_handover(&mut self, handover: &Arc<Handover>) {
        if self.handovers.get(handover.get_epoch()).is_none() {
            let write_count = self.write_epoch_record(EpochRecord::Handover(Arc::clone(handover)));
            self.handovers.insert(Arc::clone(handover), write_count);
        }
    }

    /// `handover` must be verified.
    pub(super) fn begin_handover(&mut self, handover: Arc<Handover>) {
        let min_epoch = self.epoch.network.get_epoch() + u64::from(!self.epoch.awaits_handover());
        if self.transition.is_some()
            || handover.get_epoch() < min_epoch
            || handover.certified.header.height > self.role.get_log().sync.max_height
            || !self.adopt_group_keys(&handover)
        {
            return;
        }
        self.check_last_block_key();
        self.store_handover(&handover);
        let mut next = Epoch::new(
            &self.setup.network,
            Some(handover),
            &self.epoch.configuration,
        );
        if let Some(pending) = self.epoch.packages.pending.get(&next.digest) {
            next.keys = pending.keys.clone();
        }
        self.transition = Some(Transition {
            next: Some(next),
            submissions: Vec::new(),
        });
        self.step_at = self.now.monotonic;
    }

    #[inline]
    pub(super) fn advance_transition(&mut self) {
        if let Role::PassiveMember(follower) = &self.role
            && let Some(start) = &follower.generation_start
            && let Some(handover) = start.get_handover()
        {
            self.begin_handover(handover);
            self.collect_outputs();
        }
        if matches!(self.role, Role::PassiveMember(_))
            && self.get_participation() == Participation::Member
        {
            self.transition.get_or_insert_default();
        }
        let is_complete = |transition: &mut Transition| {
            let log_counts = self.role.get_io().get_log_counts();
            self.job_count == 0
                && log_counts
                    .iter()
                    .all(|counts| counts.synced == counts.written)
                && transition
                    .next
                    .as_ref()
                    .is_none_or(|next| next.keys.is_loaded)
        };
        if let Some(transition) = self.transition.take_if(is_complete) {
            self.finish_transition(transition);
        }
    }

    #[cold]
    fn finish_transition(&mut self, transition: Transition) {
        let previous = transition
            .next
            .map(|next| std::mem::replace(&mut self.epoch, next));
        let data_budget = self.epoch.configuration.change.get_data_budget();
        self.budgets.enter_epoch(&self.epoch.network, data_budget);
        let mut submissions = self.replace_machine(true);
        self.advance_change();
        submissions.extend(transition.submissions);
        self.pass_input(Input::Submit(submissions));
        self.pass_input(Input::Tick);
        for (from, envelope) in previous
            .into_iter()
            .flat_map(|epoch| epoch.exchange.early_messages)
        {
            self.receive_envelope(from, envelope);
        }
    }

    /// Moves the log to a new machine for the current epoch. Returns the submissions that the old
    /// machine has not answered. `is_successor` is false at the start of a run.
    pub(super) fn replace_machine(&mut self, is_successor: bool) -> Vec<(Ticket, Transfer)> {
        self.update_peers();
        let (state, submissions) = self.take_role().into_state();
        let io = self
            .setup
            .create_config(&self.epoch)
            .create_io(state.log_counts, self.now);
        let mut follower = Box::new(PassiveMember::new(io, state.log, state.votes));
        self.enter_epoch(&mut follower);
        self.role = Role::PassiveMember(follower);
        self.collect_outputs();
        if self.get_participation() == Participation::Member {
            self.start_validator(is_successor);
        }
        submissions
    }

    /// Applies the rules of the boundary to the log and the vote floor of `follower`.
    fn enter_epoch(&self, follower: &mut PassiveMember) {
        let PassiveMember { io, log, votes, .. } = follower;
        log.enter_epoch(io);
        if let Some(handover) = &self.epoch.handover {
            log.add_handover(io, handover);
        }
        votes.enter_epoch(io, &self.rules);
        if let Some(generation) = self
            .setup
            .generation
            .as_ref()
            .filter(|_| self.epoch.awaits_handover())
        {
            log.add_kept_height(io, generation.get_kept_height());
            let signer = votes.get_vote_floor().and(self.epoch.keys.get_signer());
            follower.generation_start = Some(GenerationStart::new(
                generation,
                &io.network,
                signer.map(|it| &**it),
            ));
        }
    }

    /// Replaces a follower that has no jobs with the epoch's validator.
    fn start_validator(&mut self, is_successor: bool) {
        let Some(EpochKeys {
            verifier,
            signer: Some(signer),
        }) = self.epoch.keys.keys.clone()
        else {
            return;
        };
        let start = EpochStart {
            state: self.take_role().into_state().0,
            config: self.setup.create_config(&self.epoch),
            configuration: Arc::clone(&self.epoch.configuration),
            signer,
            now: self.now,
            records: take_epoch_records(&mut self.records, &self.epoch.network, &*verifier),
            is_successor,
        };
        let mut machine = (self.setup.create_machine)(start);
        machine.set_next_epochs(self.epoch.next_epochs.clone());
        self.role = Role::Voter(machine);
        self.collect_outputs();
    }

    /// Leaves a follower with an empty log, which the caller must replace before the next input.
    fn take_role(&mut self) -> Role {
        let empty = self.setup.restore_follower(
            &self.epoch,
            &mut Restored::default(),
            self.rules,
            self.now,
        );
        std::mem::replace(&mut self.role, Role::PassiveMember(empty))
    }
}
