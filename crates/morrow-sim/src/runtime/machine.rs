//! Builds the machine of a process from the parts that the node runs.

use std::sync::Arc;

use morrow_core::{DiskGate, LaneLimits, Machine, MachineFactory, ManagerSetup, Validator};
use morrow_types::{MemberId, Restored};

use super::World;
use crate::boundary_attack::BoundaryAttacker;
use crate::ceremonies::MemberKeyring;
use crate::random::derive_seed;
use crate::retired_key_attack::RetiredKeyAttacker;
use crate::scenario::Role;
use crate::twin::Twin;
use crate::weak_boundary::{create_epoch_manager, create_manager};
use crate::weak_components::WeakMachine;
use crate::weakening::Weakening;

impl World<'_, '_> {
    pub(super) fn create_machine(&self, process: u16, mut restored: Restored) -> DiskGate {
        let (scenario, state) = (self.scenario, &self.processes[usize::from(process)]);
        let start = u64::from(process) << 16 | u64::from(state.epoch);
        let log_verifier = self.keys.create_log_verifier(scenario.weaken);
        if let Some(table) = self
            .epochs
            .ceremonies
            .get_stored_table(MemberId::from_address(state.validator))
            && scenario.weaken != Some(Weakening::ForgottenKeys)
        {
            log_verifier
                .merge_table(&table)
                .expect("a run has one sequence of keys");
        }
        (log_verifier.add_stored_handovers(&restored.epochs))
            .expect("a validator stores only verified handovers");
        let mut setup = ManagerSetup {
            network: self.keys.network,
            log_verifier: Arc::new(log_verifier),
            member: MemberId::from_address(state.validator),
            seed: derive_seed(scenario.seed, "validator", start),
            generation: None,
            recover: state.recover,
            min_epoch: 0,
            max_epoch: None,
            protocol: state.binary.to_protocol_support(),
            retention_ms: scenario.protocol.retention_ms,
            max_outage_ms: None,
            genesis: self.keys.genesis.clone(),
            keyring: Arc::new(MemberKeyring {
                ceremonies: self.epochs.ceremonies.clone(),
                member: MemberId::from_address(state.validator),
                audit: self.checkers.shares.audit.clone(),
            }),
            create_machine: self.withhold_handovers(process, self.create_factory(state.role)),
        };
        if let Some(weakening) = scenario.weaken {
            weakening.weaken_start(&mut setup, &mut restored);
        }
        let now = state.read_clocks(self.now);
        let mut machine: Box<dyn Machine> = match state.role {
            Role::Byzantine if !scenario.changes.is_empty() => {
                let manager = create_epoch_manager(scenario.weaken, setup, restored, now);
                let attacker = Box::new(BoundaryAttacker::new(manager, self.keys.genesis.clone()));
                Box::new(RetiredKeyAttacker::new(
                    attacker,
                    self.keys.network,
                    self.epochs.ceremonies.clone(),
                ))
            }
            _ => create_manager(scenario.weaken, setup, restored, now),
        };
        if let Some(weakening) = scenario.weaken {
            machine = Box::new(WeakMachine::new(machine, weakening));
        }
        DiskGate::new(machine, now)
    }

    fn create_factory(&self, role: Role) -> MachineFactory {
        if let (Some(adversary), Role::Byzantine) = (&self.adversary, role) {
            return adversary.create_factory(
                self.scenario,
                self.keys,
                self.epochs.ceremonies.clone(),
            );
        }
        let (mut timing, weakening) = (
            self.scenario.timing.unwrap_or_default(),
            self.scenario.weaken,
        );
        // The search overloads the validators, which would then take the attackers' certificates instead.
        if weakening == Some(crate::Weakening::Bisection) {
            timing.max_combining_delay.0 = 0;
        }
        Box::new(move |start| {
            let config = start.config;
            let limits = weakening.map_or(LaneLimits::new(&config.network), |weakening| {
                weakening.to_lane_limits(&config.network, config.index)
            });
            let mut validator = Validator::with_rules(start, timing, limits);
            if let Some(weakening) = weakening {
                weakening.weaken_consensus(&mut validator, &config, &timing);
            }
            match role {
                Role::Twin => Box::new(Twin(validator)),
                _ => Box::new(validator),
            }
        })
    }
}
