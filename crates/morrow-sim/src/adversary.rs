//! The hostile validators of a run.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_adversary::{Behavior, Coalition, MemberSetup, create_adversary};
use morrow_core::{Config, Machine, Now, Timing};
use morrow_types::{Restored, ValidatorIndex};

use crate::Scenario;
use crate::keys::Keys;

/// Returns each behavior's name and description.
pub(crate) fn list_behaviors() -> Vec<(&'static str, &'static str)> {
    let describe = |behavior: &Behavior| (behavior.get_name(), behavior.get_description());
    Behavior::ALL.iter().map(describe).collect()
}

/// One coalition of all Byzantine validators.
pub(crate) struct Adversary {
    coalition: Arc<Coalition>,
    timing: Timing,
}

impl Adversary {
    /// `scenario` must be valid.
    pub fn new(scenario: &Scenario, keys: &Keys) -> Option<Self> {
        let behavior = scenario.behavior.as_ref()?.parse().ok()?;
        let members = scenario.byzantine.iter().copied().map(ValidatorIndex);
        let coalition = Coalition::new(&keys.network, behavior, &members.collect::<Vec<_>>());
        Some(Self {
            coalition: Arc::new(coalition),
            timing: scenario.timing.unwrap_or_default(),
        })
    }

    pub fn create_machine(
        &self,
        keys: &Keys,
        config: Config,
        restored: Restored,
        now: Now,
    ) -> Box<dyn Machine> {
        let setup = MemberSetup {
            config,
            coalition: self.coalition.clone(),
            forger: keys.signers[config.index.as_usize()].clone(),
            verifier: keys.verifier.clone(),
            timing: self.timing,
        };
        create_adversary(setup, restored, now)
    }

    pub fn get_action_counts(&self) -> BTreeMap<&'static str, u64> {
        self.coalition.get_action_counts()
    }
}
