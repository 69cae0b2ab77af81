//! Combines the validators' estimates of the network's message delay.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::ValidatorIndex;

#[derive(Clone)]
pub(super) struct DelayEstimates {
    /// The latest estimate of each connected validator.
    estimates: BTreeMap<ValidatorIndex, Duration>,
    /// The index of the estimate that counts, in descending order.
    selected_index: usize,
}

impl DelayEstimates {
    /// `validator_count` is the number of validators that the client uses.
    pub fn new(validator_count: usize, fault_count: usize) -> Self {
        // The median ignores validators that are slow themselves, and f hostile ones cannot raise it.
        let selected_index = (validator_count / 2).max(fault_count);
        Self {
            estimates: BTreeMap::new(),
            selected_index: selected_index.min(validator_count.saturating_sub(1)),
        }
    }

    pub fn record_estimate(&mut self, validator: ValidatorIndex, estimate: Duration) {
        self.estimates.insert(validator, estimate);
    }

    pub fn remove_estimate(&mut self, validator: ValidatorIndex) {
        self.estimates.remove(&validator);
    }

    /// Returns `None` while too few validators have sent an estimate.
    pub fn select_estimate(&self) -> Option<Duration> {
        let mut estimates = Vec::from_iter(self.estimates.values().copied());
        let index = estimates.len().checked_sub(self.selected_index + 1)?;
        Some(*estimates.select_nth_unstable(index).1)
    }
}
