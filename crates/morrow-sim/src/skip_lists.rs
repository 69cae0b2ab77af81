//! The skip lists that weakenings use in place of the agreed one.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use morrow_core::{SkipOutput, SkipPolicy};
use morrow_types::{Accusation, Network, ValidatorIndex, View};

/// A turn is judged within this many views.
const MAX_TURN_AGE_VIEWS: u64 = 32;

/// Each validator lists the proposers that it saw fail, and tells nobody. One validator's entry can
/// then fail an honest view, which the others count as a failure.
pub(crate) struct LocalSkipList {
    network: Network,
    index: ValidatorIndex,
    term: u64,
    entered_at: BTreeMap<View, Duration>,
    /// The unexpired entries, oldest first.
    entries: VecDeque<Accusation>,
    outputs: VecDeque<SkipOutput>,
}

impl LocalSkipList {
    pub fn new(network: Network, index: ValidatorIndex, term: u64) -> Self {
        Self {
            network,
            index,
            term,
            entered_at: BTreeMap::new(),
            entries: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }
}

impl SkipPolicy for LocalSkipList {
    fn enter_view(&mut self, now: Duration, view: View) {
        self.entered_at = self.entered_at.split_off(&view.minus(MAX_TURN_AGE_VIEWS));
        self.entered_at.insert(view, now);
        self.entries
            .retain(|entry| view < entry.view.plus(self.term));
    }

    fn is_listed(&self, proposer: ValidatorIndex) -> bool {
        self.entries.iter().any(|entry| entry.proposer == proposer)
    }

    /// A turn that ends within 2Δ is exempt, because the other validators must have skipped it.
    fn record_failure(&mut self, now: Duration, turn: Accusation) {
        let entered_at = self.entered_at.get(&turn.view);
        let is_exempt = entered_at.is_none_or(|time| now < *time + self.network.get_delay(200));
        if is_exempt || turn.proposer == self.index || self.is_listed(turn.proposer) {
            return;
        }
        if self.entries.len() == self.network.validator_count / 2 {
            self.entries.pop_front();
        }
        self.entries.push_back(turn);
        self.outputs.extend([
            SkipOutput::Accused(turn),
            SkipOutput::Listed(turn, turn.view.plus(self.term)),
        ]);
    }

    fn poll_output(&mut self, _: Duration) -> Option<SkipOutput> {
        self.outputs.pop_front()
    }
}

/// Lists every proposer, so that each block must come from the second half of a guarded view.
pub(crate) struct FullSkipList;

impl SkipPolicy for FullSkipList {
    fn is_listed(&self, _: ValidatorIndex) -> bool {
        true
    }
}
