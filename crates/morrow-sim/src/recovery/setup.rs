//! The keys and the adversary of a run, shared with the main simulator.

use morrow_core::{MachineFactory, Validator};
use morrow_crypto::Model;
use morrow_types::{Genesis, get_default_quorum};

use super::{DISASTER_COUNT, RecoveryScenario};
use crate::Scenario;
use crate::adversary::Adversary;
use crate::ceremonies::Ceremonies;
use crate::keys::Keys;
use crate::random::derive_seed;
use crate::scenario::ScheduledChange;

pub(super) struct Setup {
    pub has_archives: bool,
    pub keys: Keys,
    pub ceremonies: Ceremonies,
    adversary: Option<Adversary>,
    pub scenario: Scenario,
}

impl Setup {
    pub fn new(recovery: &RecoveryScenario) -> Self {
        let count = recovery.validators;
        let join_count = if recovery.has_changes {
            DISASTER_COUNT
        } else {
            0
        };
        let mut scenario = Scenario {
            seed: recovery.seed,
            validators: count + join_count,
            behavior: recovery.behavior.map(|it| it.get_name().to_owned()),
            byzantine: Vec::from_iter(get_default_quorum(count) as u16..count as u16),
            changes: vec![ScheduledChange {
                join_count: join_count as u16,
                ..Default::default()
            }],
            ..Scenario::default()
        };
        scenario.protocol.block_interval_ms = 200;
        scenario.protocol.delay_bound_ms = 50;
        scenario.protocol.uses_min_quorum = recovery.uses_min_quorum;
        if recovery.has_archives {
            scenario.protocol.transfer_lifetime_ms = 10_000;
        }
        let keys = Keys::new(&scenario);
        Self {
            has_archives: recovery.has_archives,
            ceremonies: Ceremonies::new(&keys),
            adversary: Adversary::new(&scenario, &keys),
            keys,
            scenario,
        }
    }

    pub fn create_genesis(&self) -> Genesis {
        let (network, seed) = (
            self.keys.network,
            derive_seed(self.scenario.seed, "keys", 0),
        );
        Genesis::deal::<Model>(
            network.validator_count,
            network.quorum,
            network.parameters,
            seed,
        )
        .0
    }

    pub fn create_factory(&self, is_attacking: bool) -> MachineFactory {
        match self.adversary.as_ref().filter(|_| is_attacking) {
            Some(it) => it.create_factory(&self.scenario, &self.keys, self.ceremonies.clone()),
            None => Box::new(|start| Box::new(Validator::new(start))),
        }
    }

    pub fn count_hostile_actions(&self) -> u64 {
        (self.adversary.iter())
            .flat_map(|it| it.get_action_counts().into_values())
            .sum()
    }
}
