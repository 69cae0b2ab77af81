//! The hostile validators of a run.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_adversary::{Behavior, Coalition, MemberSetup, Parameter, Strategy, create_adversary};
use morrow_core::{MachineFactory, Timing};
use morrow_types::{MemberId, ValidatorIndex};

use crate::Scenario;
use crate::ceremonies::Ceremonies;
use crate::keys::Keys;

/// Returns each behavior's name and description.
pub(crate) fn list_behaviors() -> Vec<(&'static str, &'static str)> {
    let describe = |behavior: &Behavior| (behavior.get_name(), behavior.get_description());
    Behavior::ALL.iter().map(describe).collect()
}

/// This many members have the whole default window of `saturate-lanes`.
const SATURATING_MEMBER_COUNT: u32 = 49;

/// Returns the strategy of `behavior` for `member_count` members. Sweeps run many small networks,
/// so the window of `saturate-lanes` is proportional to the square of `member_count`.
pub(crate) fn create_strategy(behavior: Behavior, member_count: usize) -> Strategy {
    let mut strategy = Strategy::from(behavior);
    let window = Parameter::SaturationWindowKib;
    if (strategy.iter_behaviors()).any(|it| it != Behavior::Mixed && window.is_read_by(it)) {
        let count = (member_count as u32).clamp(1, SATURATING_MEMBER_COUNT);
        let kib = window.get_default() * count.pow(2) / SATURATING_MEMBER_COUNT.pow(2);
        strategy.parameters.insert(window, kib);
    }
    strategy
}

impl Scenario {
    /// Returns `strategy`, or else the strategy that `behavior` names.
    pub fn get_strategy(&self) -> Option<Strategy> {
        self.strategy.clone().or_else(|| {
            let behavior = self.behavior.as_ref()?.parse().ok()?;
            Some(create_strategy(behavior, self.byzantine.len()))
        })
    }
}

/// One coalition of all Byzantine validators.
pub(crate) struct Adversary {
    pub coalition: Arc<Coalition>,
    timing: Timing,
}

impl Adversary {
    /// `scenario` must be valid.
    pub fn new(scenario: &Scenario, keys: &Keys) -> Option<Self> {
        let strategy = scenario.get_strategy()?;
        let members = scenario.byzantine.iter().copied().map(ValidatorIndex);
        let coalition = Coalition::new(&keys.network, strategy, &members.collect::<Vec<_>>());
        Some(Self {
            coalition: Arc::new(coalition),
            timing: scenario.timing.unwrap_or_default(),
        })
    }

    /// Returns what creates a hostile member's machine in each epoch.
    pub fn create_factory(
        &self,
        scenario: &Scenario,
        keys: &Keys,
        ceremonies: Ceremonies,
    ) -> MachineFactory {
        let (coalition, timing) = (self.coalition.clone(), self.timing);
        let (byzantine, sign_message) = (scenario.byzantine.clone(), keys.sign_message);
        Box::new(move |start| {
            let config = start.config;
            let origin = config.network.origin;
            let secrets = ceremonies.get_secrets(|other| {
                origin.is_none_or(|origin| origin.configuration == other.compute_digest())
            });
            let members = byzantine
                .iter()
                .filter_map(|id| secrets.configuration.change.find_index(MemberId(*id)));
            let setup = MemberSetup {
                config,
                coalition: Arc::new(
                    coalition.enter_epoch(&config.network, &Vec::from_iter(members)),
                ),
                forger: secrets.signers[config.index.as_usize()].clone(),
                verifier: secrets.verifier.clone(),
                timing,
                sign_message,
            };
            create_adversary(setup, start)
        })
    }

    pub fn get_action_counts(&self) -> BTreeMap<&'static str, u64> {
        self.coalition.get_action_counts()
    }
}
