//! An evolutionary search for the worst combination of hostile behaviors, restarts and partitions.
//!
//! The candidates of one generation run on the same seeds, so they meet the same leaders. No seed is
//! used in two generations, so a candidate cannot survive by fitting one of them.

mod candidate;
mod mutation;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;

use morrow_adversary::{Behavior, StrategyError};
use strum::VariantArray;

pub use self::candidate::{Candidate, Evaluation, Objective, Scores};
use self::mutation::Mutator;
use crate::adversary::create_strategy;
use crate::random::create_stream;
use crate::{Scenario, ScenarioError, SweepControl, sweep};

/// One in this many strategies of a population survives.
const SURVIVOR_RATIO: usize = 4;
/// The limit on survivors with the same set of leader behaviors. Without it, one set takes over the
/// population after a few favorable seeds.
const MAX_NICHE_SIZE: usize = 2;
/// The final selection and the confirmation each use this many times the seeds of a generation.
const CONFIRMATION_SEED_FACTOR: u64 = 8;
/// A search of the first minute pairs every behavior with this many of the best ones.
const FIRST_MINUTE_PARENT_COUNT: usize = 3;
/// The limit on attempts per new strategy. An attempt fails if the population has its result.
const MAX_ATTEMPT_COUNT: usize = 16;

/// The extent of a search. The result does not depend on `thread_count`.
#[derive(Clone, Debug)]
pub struct SearchOptions {
    /// Selects the result. The best candidate for each other objective survives too.
    pub objective: Objective,
    /// The limit on the restarts and partitions that the search adds.
    pub max_fault_count: u8,
    /// The behaviors that the search combines.
    pub behaviors: Vec<Behavior>,
    /// The number of generations after the first, which runs each behavior alone.
    pub generation_count: u16,
    /// The number of strategies in each of those generations.
    pub population_size: NonZero<u16>,
    /// The number of runs of each strategy in a generation. The better half get twice as many.
    pub seed_count: NonZero<u16>,
    /// The number of runs at once.
    pub thread_count: NonZero<usize>,
}

/// Returns the behaviors that a strategy can combine.
pub fn list_combinable_behaviors() -> Vec<Behavior> {
    let mut behaviors = Behavior::ALL.to_vec();
    behaviors.retain(|behavior| !matches!(behavior, Behavior::Mixed | Behavior::Silent));
    behaviors
}

/// Returns those of them that are quick to simulate.
pub fn list_search_behaviors() -> Vec<Behavior> {
    let mut behaviors = list_combinable_behaviors();
    behaviors.retain(|behavior| behavior.is_drawable());
    behaviors
}

/// Searches the strategies of the Byzantine validators of `base`, on seeds from `base.seed` on.
///
/// Returns the best one's evaluation on seeds that took no part in selecting it, or at once the
/// first evaluation with a violation. `observe` gets each generation's number and ranking.
pub fn search_strategies(
    base: &Scenario,
    options: &SearchOptions,
    mut observe: impl FnMut(u16, &[Evaluation]),
) -> Result<Evaluation, ScenarioError> {
    base.validate()?;
    let first_strategy = base.get_strategy().ok_or(ScenarioError::NoAdversary)?;
    let (start_view, parent_count) = match options.objective {
        Objective::FirstMinute => (first_strategy.start_view, FIRST_MINUTE_PARENT_COUNT),
        _ => (0, 1),
    };
    let mut population = vec![first_strategy.into()];
    for behavior in &options.behaviors {
        if *behavior == Behavior::Silent {
            return Err(StrategyError::CombinedSilence.into());
        }
        let mut strategy = create_strategy(*behavior, base.byzantine.len());
        strategy.start_view = start_view;
        insert_distinct(&mut population, strategy.into());
    }
    let mut mutator = Mutator {
        random: create_stream(base.seed, "search"),
        behaviors: &options.behaviors,
        base,
        max_fault_count: options.max_fault_count.into(),
        view_count: (base.get_nominal_duration_ms() / base.protocol.block_interval_ms)
            .try_into()
            .unwrap_or(u32::MAX),
    };
    let mut evaluator = Evaluator {
        base,
        objective: options.objective,
        thread_count: options.thread_count.get(),
        // Leaves room for every later seed.
        next_seed: base.seed % (1 << 62),
    };
    let population_size = usize::from(options.population_size.get());
    let seed_count = u64::from(options.seed_count.get());
    // A strategy with rare long stalls loses every generation whose seeds have none. So the first
    // survivors and each later winner remain parents, and enter the final selection.
    let mut archive = Vec::new();
    let single_behaviors = population.clone();
    for generation in 0..=options.generation_count {
        if generation == 1 {
            for parent in archive.iter().take(parent_count) {
                let pairs = list_pairs(parent, &options.behaviors, base.byzantine.len());
                extend_distinct(&mut population, &pairs);
            }
        }
        if generation > 0 {
            add_offspring(&mut population, &archive, population_size, &mut mutator);
            // A behavior that is harmless alone has no offspring, yet may be the worst after a fault.
            for candidate in single_behaviors
                .iter()
                .filter(|_| options.max_fault_count > 0)
            {
                let faults = vec![mutator.draw_fault()];
                insert_distinct(
                    &mut population,
                    Candidate {
                        faults,
                        ..candidate.clone()
                    },
                );
            }
        }
        let mut ranking = evaluator.rank_candidates(&population, seed_count)?;
        evaluator.refine_ranking(&mut ranking, seed_count)?;
        observe(generation, &ranking);
        if ranking[0].has_violation() {
            return Ok(ranking.remove(0));
        }
        population = select_survivors(ranking, population_size.div_ceil(SURVIVOR_RATIO));
        let archived_count = if generation == 0 { population.len() } else { 1 };
        extend_distinct(&mut archive, &population[..archived_count]);
    }
    extend_distinct(&mut population, &archive);
    let seed_count = seed_count * CONFIRMATION_SEED_FACTOR;
    let best = evaluator
        .rank_candidates(&population, seed_count)?
        .remove(0);
    if best.has_violation() {
        return Ok(best);
    }
    Ok(evaluator
        .rank_candidates(&[best.candidate], seed_count)?
        .remove(0))
}

fn sort_by_fitness(evaluations: &mut [Evaluation], objective: Objective) {
    // The sort is stable, so a mutation that changes no result does not displace its parent.
    evaluations.sort_by_cached_key(|entry| Reverse(entry.compute_fitness(objective)));
}

/// Returns the best `count` of `ranking`, and the best one for each objective.
fn select_survivors(ranking: Vec<Evaluation>, count: usize) -> Vec<Candidate> {
    let mut niche_sizes: BTreeMap<BTreeSet<Behavior>, usize> = BTreeMap::new();
    let is_admitted = |candidate: &&Candidate| {
        let leaders = candidate
            .strategy
            .phases
            .iter()
            .flat_map(|phase| &phase.leaders);
        let size = niche_sizes.entry(leaders.copied().collect()).or_default();
        *size += 1;
        *size <= MAX_NICHE_SIZE
    };
    let candidates = ranking.iter().map(|evaluation| &evaluation.candidate);
    let mut survivors = candidates
        .filter(is_admitted)
        .take(count)
        .cloned()
        .collect();
    for objective in Objective::VARIANTS {
        if let Some(best) = ranking
            .iter()
            .min_by_key(|entry| Reverse(entry.compute_fitness(*objective)))
        {
            insert_distinct(&mut survivors, best.candidate.clone());
        }
    }
    survivors
}

/// Returns `parent` with each of `behaviors` beside it. Few of them help, so random mutations
/// would take many generations to find one.
fn list_pairs(parent: &Candidate, behaviors: &[Behavior], member_count: usize) -> Vec<Candidate> {
    let create_pair = |behavior: &Behavior| {
        let mut candidate = parent.clone();
        let strategy = &mut candidate.strategy;
        for phase in &mut strategy.phases {
            phase.lanes.push(*behavior);
        }
        for (parameter, value) in create_strategy(*behavior, member_count).parameters {
            strategy.parameters.entry(parameter).or_insert(value);
        }
        strategy.validate().is_ok().then_some(candidate)
    };
    behaviors.iter().filter_map(create_pair).collect()
}

fn add_offspring(
    population: &mut Vec<Candidate>,
    archive: &[Candidate],
    size: usize,
    mutator: &mut Mutator,
) {
    let mut parents = population.clone();
    extend_distinct(&mut parents, archive);
    for _ in 0..size * MAX_ATTEMPT_COUNT {
        if population.len() >= size {
            return;
        }
        let child = mutator.create_offspring(&parents);
        if child.strategy.validate().is_ok() {
            insert_distinct(population, child);
        }
    }
}

fn extend_distinct(population: &mut Vec<Candidate>, candidates: &[Candidate]) {
    for candidate in candidates {
        insert_distinct(population, candidate.clone());
    }
}

fn insert_distinct(population: &mut Vec<Candidate>, candidate: Candidate) {
    if !population.contains(&candidate) {
        population.push(candidate);
    }
}

struct Evaluator<'a> {
    base: &'a Scenario,
    objective: Objective,
    thread_count: usize,
    next_seed: u64,
}

impl Evaluator<'_> {
    /// Runs each of `candidates` on the same `seed_count` unused seeds, and keeps their order.
    fn evaluate_candidates(
        &mut self,
        candidates: &[Candidate],
        seed_count: u64,
    ) -> Result<Vec<Evaluation>, ScenarioError> {
        let seeds = self.next_seed..self.next_seed + seed_count;
        self.next_seed = seeds.end;
        let create_runs = |candidate: &Candidate| -> Vec<_> {
            (seeds
                .clone()
                .map(|seed| candidate.to_scenario(self.base, seed)))
            .collect()
        };
        let scenarios: Vec<_> = candidates.iter().flat_map(create_runs).collect();
        let mut reports = BTreeMap::new();
        sweep(
            0..scenarios.len() as u64,
            self.thread_count,
            |index| Ok(scenarios[index as usize].clone()),
            |scenario, report, _| {
                reports.insert(
                    scenarios.iter().position(|other| other == scenario),
                    report.clone(),
                );
                SweepControl::Continue
            },
        )?;
        assert_eq!(
            reports.len(),
            scenarios.len(),
            "the candidates are distinct"
        );
        let mut reports = reports.into_values();
        let create_evaluation = |candidate: &Candidate| Evaluation {
            candidate: candidate.clone(),
            seeds: seeds.clone(),
            runs: reports.by_ref().take(seed_count as usize).collect(),
        };
        Ok(candidates.iter().map(create_evaluation).collect())
    }

    /// Like [`Self::evaluate_candidates`], with the best first.
    fn rank_candidates(
        &mut self,
        candidates: &[Candidate],
        seed_count: u64,
    ) -> Result<Vec<Evaluation>, ScenarioError> {
        let mut ranking = self.evaluate_candidates(candidates, seed_count)?;
        sort_by_fitness(&mut ranking, self.objective);
        Ok(ranking)
    }

    /// Runs the better half of the latest `ranking` on `seed_count` more seeds, and sorts it again.
    fn refine_ranking(
        &mut self,
        ranking: &mut [Evaluation],
        seed_count: u64,
    ) -> Result<(), ScenarioError> {
        let count = ranking.len().div_ceil(2);
        let better_half = &mut ranking[..count];
        let candidates = Vec::from_iter(better_half.iter().map(|entry| entry.candidate.clone()));
        let extras = self.evaluate_candidates(&candidates, seed_count)?;
        for (entry, extra) in better_half.iter_mut().zip(extras) {
            entry.seeds.end = extra.seeds.end;
            entry.runs.extend(extra.runs);
        }
        sort_by_fitness(better_half, self.objective);
        Ok(())
    }
}
