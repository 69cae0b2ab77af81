//! An evolutionary search for the adversary's strategy with the highest p99 latency.
//!
//! The strategies of one generation run on the same seeds, so they meet the same leaders. No seed is
//! used in two generations, so a strategy cannot survive by fitting one of them.

mod mutation;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::ops::Range;

use morrow_adversary::{Behavior, Strategy, StrategyError};

use self::mutation::Mutator;
use crate::adversary::create_strategy;
use crate::random::create_stream;
use crate::{Distribution, Report, Scenario, ScenarioError, SweepControl, sweep};

/// One in this many strategies of a population survives.
const SURVIVOR_RATIO: usize = 4;
/// The limit on survivors with the same set of leader behaviors. Without it, one set takes over the
/// population after a few favorable seeds.
const MAX_NICHE_SIZE: usize = 2;
/// The final selection and the confirmation each use this many times the seeds of a generation.
const CONFIRMATION_SEED_FACTOR: u64 = 8;
/// The limit on attempts per new strategy. An attempt fails if the population has its result.
const MAX_ATTEMPT_COUNT: usize = 16;

/// The extent of a search. The result does not depend on `thread_count`.
#[derive(Clone, Debug)]
pub struct SearchOptions {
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

/// The runs of one strategy on a range of seeds.
#[derive(Clone, Debug)]
pub struct Evaluation {
    /// The strategy.
    pub strategy: Strategy,
    /// The seeds of the runs.
    pub seeds: Range<u64>,
    /// Over all transfers of all runs.
    pub latency_ms: Distribution,
    /// The run with the highest p99, among those with a violation if there is one.
    pub worst_run: Report,
}

impl Evaluation {
    /// Returns the scenario that replays `worst_run`. `base` is the scenario that was searched.
    pub fn to_scenario(&self, base: &Scenario) -> Scenario {
        create_scenario(base, &self.strategy, self.worst_run.seed)
    }

    fn has_violation(&self) -> bool {
        !self.worst_run.violations.is_empty()
    }

    fn add_runs(&mut self, latency_ms: &Distribution, worst_run: &Report) {
        self.latency_ms.merge(latency_ms);
        let to_key = |run: &Report| (compute_fitness(run, &run.latency_ms), run.seed);
        if to_key(worst_run) > to_key(&self.worst_run) {
            self.worst_run = worst_run.clone();
        }
    }
}

/// A broken promise outranks any latency, because a transfer without a receipt has no latency.
fn compute_fitness(run: &Report, latency_ms: &Distribution) -> (bool, u64) {
    let p99_micros = latency_ms.get_percentiles().p99 * 1_000.0;
    (!run.violations.is_empty(), p99_micros as u64)
}

/// Returns the behaviors that a strategy can combine and that are quick to simulate.
pub fn list_search_behaviors() -> Vec<Behavior> {
    let behaviors = Behavior::ALL.iter().copied();
    behaviors
        .filter(|behavior| {
            behavior.is_drawable() && !matches!(behavior, Behavior::Mixed | Behavior::Silent)
        })
        .collect()
}

/// Searches the strategies of the Byzantine validators of `base`, on seeds from `base.seed` on.
///
/// Returns the best one's evaluation on seeds that took no part in selecting it, or at once the
/// first evaluation with a violation. `observe` gets each generation's number and best evaluation.
pub fn search_strategies(
    base: &Scenario,
    options: &SearchOptions,
    mut observe: impl FnMut(u16, &Evaluation),
) -> Result<Evaluation, ScenarioError> {
    base.validate()?;
    let mut population = vec![base.get_strategy().ok_or(ScenarioError::NoAdversary)?];
    for behavior in &options.behaviors {
        if *behavior == Behavior::Silent {
            return Err(StrategyError::CombinedSilence.into());
        }
        insert_distinct(
            &mut population,
            create_strategy(*behavior, base.byzantine.len()),
        );
    }
    let mut mutator = Mutator {
        random: create_stream(base.seed, "search"),
        behaviors: &options.behaviors,
        view_count: base.views.try_into().unwrap_or(u32::MAX),
    };
    let mut evaluator = Evaluator {
        base,
        thread_count: options.thread_count.get(),
        // Leaves room for every later seed.
        next_seed: base.seed % (1 << 62),
    };
    let population_size = usize::from(options.population_size.get());
    let seed_count = u64::from(options.seed_count.get());
    // A strategy with rare long stalls loses every generation whose seeds have none. So the first
    // survivors and each later winner remain parents, and enter the final selection.
    let mut archive = Vec::new();
    for generation in 0..=options.generation_count {
        if generation == 1 {
            add_combinations(&mut population, &options.behaviors);
        }
        if generation > 0 {
            add_offspring(&mut population, &archive, population_size, &mut mutator);
        }
        let mut ranking = evaluator.rank_strategies(&population, seed_count)?;
        evaluator.refine_ranking(&mut ranking, seed_count)?;
        observe(generation, &ranking[0]);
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
        .rank_strategies(&population, seed_count)?
        .remove(0);
    if best.has_violation() {
        return Ok(best);
    }
    Ok(evaluator
        .rank_strategies(&[best.strategy], seed_count)?
        .remove(0))
}

fn sort_by_fitness(evaluations: &mut [Evaluation]) {
    // The sort is stable, so a mutation that changes no result does not displace its parent.
    evaluations.sort_by_key(|entry| Reverse(compute_fitness(&entry.worst_run, &entry.latency_ms)));
}

fn select_survivors(ranking: Vec<Evaluation>, count: usize) -> Vec<Strategy> {
    let mut niche_sizes: BTreeMap<BTreeSet<Behavior>, usize> = BTreeMap::new();
    let is_admitted = |strategy: &Strategy| {
        let leaders = strategy.phases.iter().flat_map(|phase| &phase.leaders);
        let size = niche_sizes.entry(leaders.copied().collect()).or_default();
        *size += 1;
        *size <= MAX_NICHE_SIZE
    };
    let strategies = ranking.into_iter().map(|evaluation| evaluation.strategy);
    strategies.filter(is_admitted).take(count).collect()
}

/// Adds the best strategy with each of `behaviors` beside it. Few of them help, so random mutations
/// would take many generations to find one.
fn add_combinations(population: &mut Vec<Strategy>, behaviors: &[Behavior]) {
    for behavior in behaviors {
        let mut strategy = population[0].clone();
        for phase in &mut strategy.phases {
            phase.lanes.push(*behavior);
        }
        if strategy.validate().is_ok() {
            insert_distinct(population, strategy);
        }
    }
}

fn add_offspring(
    population: &mut Vec<Strategy>,
    archive: &[Strategy],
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
        if child.validate().is_ok() {
            insert_distinct(population, child);
        }
    }
}

fn extend_distinct(population: &mut Vec<Strategy>, strategies: &[Strategy]) {
    for strategy in strategies {
        insert_distinct(population, strategy.clone());
    }
}

fn insert_distinct(population: &mut Vec<Strategy>, strategy: Strategy) {
    if !population.contains(&strategy) {
        population.push(strategy);
    }
}

fn create_scenario(base: &Scenario, strategy: &Strategy, seed: u64) -> Scenario {
    Scenario {
        name: "search".to_owned(),
        seed,
        behavior: None,
        strategy: Some(strategy.clone()),
        ..base.clone()
    }
}

struct Evaluator<'a> {
    base: &'a Scenario,
    thread_count: usize,
    next_seed: u64,
}

impl Evaluator<'_> {
    /// Runs each of the distinct `strategies` on `seed_count` unused seeds, and sorts the best first.
    fn rank_strategies(
        &mut self,
        strategies: &[Strategy],
        seed_count: u64,
    ) -> Result<Vec<Evaluation>, ScenarioError> {
        let seeds = self.next_seed..self.next_seed + seed_count;
        self.next_seed = seeds.end;
        let create_run = |index: u64| {
            let strategy = &strategies[(index / seed_count) as usize];
            Ok(create_scenario(
                self.base,
                strategy,
                seeds.start + index % seed_count,
            ))
        };
        let mut evaluations: Vec<Option<Evaluation>> = vec![None; strategies.len()];
        let run_indexes = 0..strategies.len() as u64 * seed_count;
        sweep(
            run_indexes,
            self.thread_count,
            create_run,
            |scenario, report, _| {
                let is_run = |strategy| scenario.strategy.as_ref() == Some(strategy);
                let index = strategies
                    .iter()
                    .position(is_run)
                    .expect("each run has one of the strategies");
                let evaluation = evaluations[index].get_or_insert_with(|| Evaluation {
                    strategy: strategies[index].clone(),
                    seeds: seeds.clone(),
                    latency_ms: Distribution::default(),
                    worst_run: report.clone(),
                });
                evaluation.add_runs(&report.latency_ms, report);
                SweepControl::Continue
            },
        )?;
        let mut ranking: Vec<_> = evaluations.into_iter().flatten().collect();
        sort_by_fitness(&mut ranking);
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
        let strategies: Vec<_> = better_half
            .iter()
            .map(|entry| entry.strategy.clone())
            .collect();
        for extra in self.rank_strategies(&strategies, seed_count)? {
            for entry in better_half
                .iter_mut()
                .filter(|entry| entry.strategy == extra.strategy)
            {
                entry.seeds.end = extra.seeds.end;
                entry.add_runs(&extra.latency_ms, &extra.worst_run);
            }
        }
        sort_by_fitness(better_half);
        Ok(())
    }
}
