//! What the validators' statements prove about one lane's unordered batches.
//!
//! This is Bracha's reliable broadcast, with a report as its first round and an echo as its second.
//!
//! - A batch is *available* at a quorum of reports, or at f + 1 echoes. Either way, n - 2f honest
//!   validators hold it and its unordered ancestors. A validator echoes it, and accepts it in a cut.
//! - It is *confirmed* at 2f + 1 echoes. Within Δ it is then available at every honest
//!   validator, so a leader may propose it. The same follows from the reports of all validators.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{BatchId, ValidatorIndex, ValidatorSet};

use super::limits::LaneLimits;
use super::statements::StatementCounter;
use crate::io::Io;

/// A threshold that a statement has reached.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Threshold {
    ReportQuorum,
    AllReports,
    WeakEchoQuorum,
    EchoQuorum,
}

#[derive(Default)]
struct AvailableBatch {
    is_proposable: bool,
    confirmed_at: Option<Duration>,
}

pub(super) struct Availability {
    reports: StatementCounter,
    echoes: StatementCounter,
    available: BTreeMap<BatchId, AvailableBatch>,
}

/// Returns 2f + 1. Only the f + 1 honest ones among them matter, so two such sets need not overlap.
fn get_echo_quorum(io: &Io) -> usize {
    2 * io.network.get_honest_threshold() - 1
}

impl Availability {
    pub fn new(limits: &LaneLimits) -> Self {
        Self {
            reports: StatementCounter::new(limits.statement_count / 2),
            echoes: StatementCounter::new(limits.statement_count),
            available: BTreeMap::new(),
        }
    }

    pub fn record_report(
        &mut self,
        io: &Io,
        limits: &LaneLimits,
        sender: ValidatorIndex,
        id: BatchId,
    ) -> Option<Threshold> {
        match self.reports.record_statement(sender, id)? {
            count if count == limits.availability_threshold => Some(Threshold::ReportQuorum),
            count if count == io.network.validator_count => Some(Threshold::AllReports),
            _ => None,
        }
    }

    pub fn record_echo(
        &mut self,
        io: &Io,
        sender: ValidatorIndex,
        id: BatchId,
    ) -> Option<Threshold> {
        match self.echoes.record_statement(sender, id)? {
            count if count == get_echo_quorum(io) => Some(Threshold::EchoQuorum),
            count if count == io.network.get_honest_threshold() => Some(Threshold::WeakEchoQuorum),
            _ => None,
        }
    }

    /// Applies `threshold`, and returns whether `id` was not available before.
    pub fn apply_threshold(
        &mut self,
        io: &Io,
        limits: &LaneLimits,
        id: BatchId,
        threshold: Threshold,
    ) -> bool {
        let is_new = !self.is_available(&id);
        let batch = self.available.entry(id).or_default();
        batch.is_proposable |= matches!(threshold, Threshold::AllReports | Threshold::EchoQuorum);
        if threshold == Threshold::EchoQuorum {
            batch.confirmed_at.get_or_insert(io.now);
        }
        // Only a validator that is behind gets here, and the others have ordered the lowest batch.
        if self.available.len() > limits.statement_count {
            self.available.pop_first();
        }
        is_new
    }

    /// A validator that restarts forgets what was available, and hostile ones need not repeat their
    /// part of the proof. So its earlier statements no longer show that voters will accept a batch.
    pub fn withdraw_statements(&mut self, io: &Io, sender: ValidatorIndex) {
        for (id, batch) in &mut self.available {
            self.reports.withdraw_statement(sender, id);
            if self.echoes.withdraw_statement(sender, id) < get_echo_quorum(io) {
                *batch = AvailableBatch::default();
            }
        }
    }

    pub fn is_available(&self, id: &BatchId) -> bool {
        self.available.contains_key(id)
    }

    pub fn is_proposable(&self, id: &BatchId) -> bool {
        (self.available.get(id)).is_some_and(|batch| batch.is_proposable)
    }

    pub fn get_reporters(&self, id: &BatchId) -> ValidatorSet {
        self.reports.get_senders(id)
    }

    pub fn iter_available(&self) -> impl Iterator<Item = BatchId> {
        self.available.keys().copied()
    }

    pub fn iter_confirmed(&self) -> impl Iterator<Item = (&BatchId, Duration)> {
        (self.available.iter()).filter_map(|(id, batch)| Some((id, batch.confirmed_at?)))
    }

    pub fn get_proposable_tip(&self) -> Option<BatchId> {
        let mut batches = self.available.iter();
        batches
            .rfind(|(_, batch)| batch.is_proposable)
            .map(|(id, _)| *id)
    }

    pub fn prune(&mut self, io: &Io, ordered_index: u64, max_index: u64) {
        for counter in [&mut self.reports, &mut self.echoes] {
            counter.prune(ordered_index, max_index, io.network.get_honest_threshold());
        }
        self.available.retain(|id, _| id.index > ordered_index);
    }
}
