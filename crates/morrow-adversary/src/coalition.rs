//! What the hostile validators of one network share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use morrow_types::{Network, ValidatorIndex, ValidatorSet};

use crate::Strategy;

type Counts = BTreeMap<&'static str, u64>;

/// The colluding validators. The simulator has one for all of them, and a process has its own.
pub struct Coalition {
    pub(crate) strategy: Strategy,
    pub(crate) members: ValidatorSet,
    /// Combines the members' private votes.
    pub(crate) coordinator: ValidatorIndex,
    pub(crate) honest: ValidatorSet,
    pub(crate) everyone: ValidatorSet,
    counts: Arc<Mutex<Counts>>,
}

impl Coalition {
    /// Ignores `members` that are not in `network`. `strategy` must be valid.
    pub fn new(network: &Network, strategy: Strategy, members: &[ValidatorIndex]) -> Self {
        let select = |is_member: bool| {
            let validators = network.iter_validators();
            validators
                .filter(|index| members.contains(index) == is_member)
                .collect()
        };
        Self {
            strategy,
            members: select(true),
            coordinator: members.iter().copied().min().unwrap_or_default(),
            honest: select(false),
            everyone: network.iter_validators().collect(),
            counts: Arc::default(),
        }
    }

    /// Returns the coalition of another epoch, in which its validator indexes are `members`.
    pub fn enter_epoch(&self, network: &Network, members: &[ValidatorIndex]) -> Self {
        Self {
            counts: self.counts.clone(),
            ..Self::new(network, self.strategy.clone(), members)
        }
    }

    /// Returns how often the members have taken each hostile action.
    pub fn get_action_counts(&self) -> BTreeMap<&'static str, u64> {
        self.lock_counts().clone()
    }

    pub(crate) fn count_action(&self, action: &'static str) {
        *self.lock_counts().entry(action).or_default() += 1;
    }

    fn lock_counts(&self) -> MutexGuard<'_, Counts> {
        self.counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
