//! Derives new candidates from good ones.

use fastrand::Rng;
use morrow_adversary::{Behavior, Parameter, Phase, Strategy};

use super::Candidate;
use crate::scenario::draw_outage;
use crate::{Fault, Scenario};

const MAX_PHASE_COUNT: usize = 4;
/// The limit on each of a phase's two lists of behaviors.
const MAX_LIST_LENGTH: usize = 4;
const MAX_MUTATION_COUNT: usize = 3;

pub(super) struct Mutator<'a> {
    pub random: Rng,
    pub base: &'a Scenario,
    pub max_fault_count: usize,
    /// The behaviors that a mutation can add.
    pub behaviors: &'a [Behavior],
    /// The length of a run, which bounds the phases and the start view.
    pub view_count: u32,
}

impl Mutator<'_> {
    /// `parents` is not empty, and has the best candidate first.
    pub fn create_offspring(&mut self, parents: &[Candidate]) -> Candidate {
        let mut child = self.select_parent(parents).clone();
        if self.random.u8(..3) == 0 {
            let other = self.select_parent(parents);
            self.recombine_strategies(&mut child.strategy, &other.strategy);
            if self.random.bool() {
                child.faults.clone_from(&other.faults);
            }
        }
        for _ in 0..self.random.usize(1..=MAX_MUTATION_COUNT) {
            if self.max_fault_count > 0 && self.random.u8(..4) == 0 {
                self.mutate_faults(&mut child.faults)
            } else {
                self.mutate_strategy(&mut child.strategy)
            }
        }
        let read = list_read_parameters(&child.strategy);
        child.strategy.parameters.retain(|parameter, value| {
            read.contains(parameter) && *value != parameter.get_default()
        });
        child
    }

    pub fn draw_fault(&mut self) -> Fault {
        draw_outage(&mut self.random, self.base)
    }

    /// Adds, removes or replaces one fault, or only its validators or its duration.
    fn mutate_faults(&mut self, faults: &mut Vec<Fault>) {
        let fault = self.draw_fault();
        if faults.is_empty() || (faults.len() < self.max_fault_count && self.random.bool()) {
            return faults.push(fault);
        }
        let index = self.random.usize(..faults.len());
        match self.random.u8(..4) {
            0 => faults[index].validators = fault.validators,
            1 => faults[index].duration_ms = fault.duration_ms,
            2 => faults[index] = fault,
            _ => drop(faults.remove(index)),
        }
    }

    /// Holds a tournament of two.
    fn select_parent<'s>(&mut self, parents: &'s [Candidate]) -> &'s Candidate {
        let [first, second] = [(); 2].map(|()| self.random.usize(..parents.len()));
        &parents[first.min(second)]
    }

    fn recombine_strategies(&mut self, child: &mut Strategy, other: &Strategy) {
        let source = &other.phases[self.random.usize(..other.phases.len())];
        let index = self.random.usize(..child.phases.len());
        let phase = &mut child.phases[index];
        if self.random.bool() {
            phase.lanes.clone_from(&source.lanes);
        } else {
            phase.leaders.extend(&source.leaders);
            phase.leaders.truncate(MAX_LIST_LENGTH);
        }
        for (parameter, value) in &other.parameters {
            child.parameters.entry(*parameter).or_insert(*value);
        }
    }

    fn mutate_strategy(&mut self, strategy: &mut Strategy) {
        let index = self.random.usize(..strategy.phases.len());
        let phase = &mut strategy.phases[index];
        match self.random.u8(..20) {
            0..3 => self.mutate_behaviors(&mut phase.leaders),
            3..6 => self.mutate_behaviors(&mut phase.lanes),
            6 => phase.is_muting = !phase.is_muting,
            7 => phase.view_count = self.draw_log_uniform(self.view_count),
            8 => self.mutate_phases(&mut strategy.phases, index),
            9 => strategy.start_view = (self.draw_log_uniform(self.view_count) / 2).into(),
            10 => phase.min_hostile_leader_count = self.random.u8(..=4),
            11 => phase.waits_for_full_interval = !phase.waits_for_full_interval,
            12 => {
                phase.fallback = self
                    .random
                    .choice(self.behaviors)
                    .copied()
                    .filter(|_| self.random.u8(..4) > 0)
            }
            _ => self.mutate_parameter(strategy),
        }
    }

    /// Adds, removes or replaces one entry.
    fn mutate_behaviors(&mut self, behaviors: &mut Vec<Behavior>) {
        if behaviors.len() >= MAX_LIST_LENGTH || (!behaviors.is_empty() && self.random.bool()) {
            behaviors.remove(self.random.usize(..behaviors.len()));
            if self.random.bool() {
                return;
            }
        }
        behaviors.extend(self.random.choice(self.behaviors));
    }

    /// Removes the phase at `index`, or follows it by a pause or by a variation of it.
    fn mutate_phases(&mut self, phases: &mut Vec<Phase>, index: usize) {
        if phases.len() >= MAX_PHASE_COUNT || (phases.len() > 1 && self.random.bool()) {
            phases.remove(index);
            return;
        }
        let mut phase = Phase::default();
        if self.random.bool() {
            phase.clone_from(&phases[index]);
            self.mutate_behaviors(&mut phase.leaders);
        }
        phase.view_count = self.draw_log_uniform(self.view_count);
        phases.insert(index + 1, phase);
    }

    fn mutate_parameter(&mut self, strategy: &mut Strategy) {
        let Some(parameter) = self.random.choice(list_read_parameters(strategy)) else {
            return;
        };
        let (minimum, maximum) = parameter.get_range().into_inner();
        let (value, step) = (
            strategy.get_parameter(parameter),
            self.draw_log_uniform(maximum - minimum),
        );
        let value = match self.random.u8(..3) {
            0 => value.saturating_sub(step),
            1 => value.saturating_add(step),
            _ => self.random.u32(minimum..=maximum),
        };
        strategy
            .parameters
            .insert(parameter, value.clamp(minimum, maximum));
    }

    /// Returns a value from 1 to `maximum`. Every bit length is equally likely.
    fn draw_log_uniform(&mut self, maximum: u32) -> u32 {
        let low = 1 << self.random.u32(..=maximum.ilog2());
        (low + self.random.u32(..low)).min(maximum)
    }
}

fn list_read_parameters(strategy: &Strategy) -> Vec<Parameter> {
    let parameters = Parameter::ALL.iter().copied();
    parameters
        .filter(|parameter| strategy.reads_parameter(*parameter))
        .collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn offspring_are_valid_and_vary_every_choice() {
        let mut behaviors = Behavior::ALL.to_vec();
        behaviors.retain(|behavior| !matches!(behavior, Behavior::Silent | Behavior::Mixed));
        let base = Scenario::generate("censor", 0, 7, 100).unwrap();
        let mut mutator = Mutator {
            base: &base,
            max_fault_count: 3,
            random: Rng::with_seed(0),
            behaviors: &behaviors,
            view_count: 100,
        };
        let mut candidates = vec![Candidate::from(Strategy::from(Behavior::Censor)); 2];
        for index in 0..20_000 {
            let child = mutator.create_offspring(&candidates[index..]);
            child.to_scenario(&base, 0).validate().unwrap();
            candidates.push(child);
        }
        let fault_lists = candidates.iter().map(|candidate| &candidate.faults);
        assert_eq!(
            BTreeSet::from_iter(fault_lists.clone().map(Vec::len)),
            (0..=3).collect()
        );
        let kinds = BTreeSet::from_iter(fault_lists.flatten().map(|fault| fault.kind.get_name()));
        assert_eq!(kinds, ["crash", "partition", "power-loss"].into());
        let strategies = Vec::from_iter(candidates.into_iter().map(|candidate| candidate.strategy));
        let parameters: BTreeSet<_> = strategies
            .iter()
            .flat_map(|strategy| strategy.parameters.keys())
            .collect();
        assert_eq!(parameters, Parameter::ALL.iter().collect());
        let used: BTreeSet<_> = strategies
            .iter()
            .flat_map(Strategy::iter_behaviors)
            .collect();
        assert_eq!(Vec::from_iter(used), behaviors);
        assert!(strategies.iter().any(|strategy| {
            strategy.start_view > 0
                && strategy.phases.len() == MAX_PHASE_COUNT
                && strategy.phases[0].is_muting
        }));
    }
}
