//! Replaces the machine: at a handover, and when a missing share arrives.
//!
//! The old machine gets no more messages or ticks. Once its jobs have finished and all records are
//! synced, nothing in flight refers to it, and the next machine starts as if after a restart.

use std::sync::Arc;

use morrow_crypto::hash_parts;
use morrow_types::{DurableBlock, EpochRecord, Handover};

use super::follower::Follower;
use super::manager::{Epoch, EpochManager, Transition};
use crate::io::Input;
use crate::log::Log;
use crate::machine::{EpochStart, Inheritance};
use crate::validator::Config;

impl EpochManager {
    /// Begins the handover if `block` activates a pending package.
    pub(super) fn observe_block(&mut self, block: &DurableBlock) {
        let certified = block.certified;
        if let Some(pending) = self.epoch.packages.pending.get(&certified.header.proposal) {
            let configuration = Arc::clone(&pending.package.configuration);
            self.begin_handover(Arc::new(Handover {
                certified,
                lane_indexes: block.lane_indexes.clone(),
                configuration,
            }));
        }
    }

    /// `handover` must be verified.
    pub(super) fn begin_handover(&mut self, handover: Arc<Handover>) {
        if self.transition.is_some() || handover.get_epoch() <= self.epoch.network.get_epoch() {
            return;
        }
        self.write_epoch_record(EpochRecord::Handover(Arc::clone(&handover)));
        let mut next = Epoch::new(&self.setup, Some(handover), &self.epoch.configuration);
        if let Some(pending) = self.epoch.packages.pending.get(&next.digest) {
            next.keys = pending.keys.clone();
        }
        self.transition = Some(Transition {
            next: Some(next),
            submissions: Vec::new(),
        });
        self.step_at = self.now.monotonic;
    }

    pub(super) fn advance_transition(&mut self) {
        if self.is_following && self.epoch.get_signer().is_some() {
            self.transition.get_or_insert_default();
        }
        let is_drained =
            self.job_count == 0 && self.vote_records.is_synced() && self.data_records.is_synced();
        let is_complete = |transition: &mut Transition| {
            is_drained
                && transition
                    .next
                    .as_ref()
                    .is_none_or(|next| next.keys.is_loaded)
        };
        if let Some(transition) = self.transition.take_if(is_complete)
            && let Some(machine) = self.machine.take()
        {
            self.finish_transition(transition, machine.into_inheritance());
        }
    }

    #[cold]
    fn finish_transition(&mut self, transition: Transition, inheritance: Inheritance) {
        let previous = transition
            .next
            .map(|next| std::mem::replace(&mut self.epoch, next));
        self.vote_records.reset_machine_count();
        self.data_records.reset_machine_count();
        self.start_machine(Some(inheritance.log));
        self.step();
        let mut submissions = inheritance.submissions;
        submissions.extend(transition.submissions);
        self.pass_input(Input::Submit(submissions));
        self.pass_input(Input::Tick);
        let Some(previous) = previous else {
            return;
        };
        for (from, epoch, message) in previous.exchange.early_messages {
            // Neither a replaced identity key nor one from a rival package authenticates `from`.
            let current = self.epoch.configuration.change.find_member(from);
            let identity = current.map(|member| member.identity);
            let packages = previous.packages.pending.values();
            let is_authentic = packages
                .map(|pending| &pending.package.configuration)
                .chain([&previous.configuration])
                .filter_map(|configuration| configuration.change.find_member(from))
                .all(|member| Some(member.identity) == identity);
            if is_authentic {
                self.receive_in_epoch(from, epoch, message);
            }
        }
    }

    /// Creates the machine of the current epoch, which continues `log` if one is given.
    pub(super) fn start_machine(&mut self, log: Option<Log>) {
        self.update_peers();
        let (network, rules) = (self.epoch.network, self.setup.rules);
        if let Some(record) = self.stored.create_entry_record(network.get_epoch(), &rules) {
            self.write_vote_record(record);
        }
        let index = self
            .epoch
            .configuration
            .change
            .find_index(self.get_member());
        // Each machine gets randomness that no other has used.
        let seed = &mut self.setup.config.seed;
        *seed = hash_parts(&[b"morrow/v1/machine-seed", seed]).0;
        let config = Config {
            network,
            index: index.unwrap_or(Follower::NO_INDEX),
            recover: false,
            ..self.setup.config
        };
        let signer = self.epoch.get_signer().cloned();
        self.is_following = signer.is_none();
        let mut machine = match signer {
            Some(signer) => (self.setup.create_machine)(
                config,
                signer,
                self.stored.take_epoch(&network),
                self.now,
            ),
            None => Box::new(Follower::new(config, self.stored.take_blocks(), self.now)),
        };
        machine.start_epoch(EpochStart {
            configuration: &self.epoch.configuration,
            handover: self.epoch.handover.as_deref(),
            rules,
            log,
        });
        machine.set_next_epochs(self.epoch.next_epochs.clone());
        self.machine = Some(machine);
        self.collect_outputs();
    }
}
