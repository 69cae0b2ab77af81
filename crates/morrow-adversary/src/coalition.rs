//! What the hostile validators of one network share.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use morrow_types::{Network, ValidatorIndex, ValidatorSet, View};

use crate::Strategy;

/// By view and hostile action, the members that took it.
pub type ActionLog = BTreeMap<View, BTreeMap<&'static str, ValidatorSet>>;

#[derive(Default)]
struct Actions {
    counts: BTreeMap<&'static str, u64>,
    log: Option<ActionLog>,
}

/// The colluding validators. The simulator has one for all of them, and a process has its own.
pub struct Coalition {
    pub(crate) strategy: Strategy,
    pub(crate) members: ValidatorSet,
    /// Combines the members' private votes.
    pub(crate) coordinator: ValidatorIndex,
    pub(crate) honest: ValidatorSet,
    pub(crate) everyone: ValidatorSet,
    actions: Arc<Mutex<Actions>>,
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
            actions: Arc::default(),
        }
    }

    /// Returns the coalition of another epoch, in which its validator indexes are `members`.
    pub fn enter_epoch(&self, network: &Network, members: &[ValidatorIndex]) -> Self {
        Self {
            actions: self.actions.clone(),
            ..Self::new(network, self.strategy.clone(), members)
        }
    }

    /// Returns how often the members have taken each hostile action.
    pub fn get_action_counts(&self) -> BTreeMap<&'static str, u64> {
        self.lock_actions().counts.clone()
    }

    /// Logs each further action. The log grows with every view.
    pub fn start_action_log(&self) {
        self.lock_actions().log = Some(ActionLog::new());
    }

    /// Ends the log and returns it, if it was started.
    pub fn take_action_log(&self) -> Option<ActionLog> {
        self.lock_actions().log.take()
    }

    pub(crate) fn count_action(&self, member: ValidatorIndex, view: View, action: &'static str) {
        let mut actions = self.lock_actions();
        *actions.counts.entry(action).or_default() += 1;
        if let Some(log) = &mut actions.log {
            let members = log.entry(view).or_default().entry(action).or_default();
            members.insert(member);
        }
    }

    fn lock_actions(&self) -> MutexGuard<'_, Actions> {
        self.actions.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
