//! An evolutionary search for the adversary's strategy with the highest p99 latency.
//!
//! The strategies of one generation run on the same seeds, so they meet the same leaders. No seed is
//! used in two generations, so a strategy cannot survive by fitting one of them.

mod mutation;

use std::cmp::Reverse;
use std::num::NonZero;
use std::ops::Range;

use morrow_adversary::{Behavior, Strategy, StrategyError};

use self::mutation::Mutator;
use crate::adversary::create_strategy;
use crate::random::create_stream;
use crate::{Distribution, Report, Scenario, ScenarioError, SweepControl, sweep};

/// One in this many strategies of a population survives.
const SURVIVOR_RATIO: usize = 4;
/// The final selection and the confirmation each use this many times the seeds of a generation.
const CONFIRMATION_SEED_FACTOR: u64 = 4;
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
    /// The number of runs of each strategy in a generation.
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

    fn add_report(&mut self, report: &Report) {
        self.latency_ms.merge(&report.latency_ms);
        let to_key = |run: &Report| (compute_fitness(run, &run.latency_ms), run.seed);
        if to_key(report) > to_key(&self.worst_run) {
            self.worst_run = report.clone();
        }
    }
}

/// A broken promise outranks any latency, because a transfer without a receipt has no latency.
fn compute_fitness(run: &Report, latency_ms: &Distribution) -> (bool, u64) {
    let p99_micros = latency_ms.get_percentiles().p99 * 1_000.0;
    (!run.violations.is_empty(), p99_micros as u64)
}

/// Returns the behaviors that aim at latency and that a strategy can combine.
pub fn list_search_behaviors() -> Vec<Behavior> {
    let aims_at_latency = |behavior: Behavior| {
        behavior.is_timed()
            || matches!(
                behavior,
                Behavior::ForkReports | Behavior::EchoAmplification
            )
    };
    let behaviors = Behavior::ALL.iter().copied();
    behaviors
        .filter(|&behavior| {
            aims_at_latency(behavior) && behavior.is_drawable() && behavior != Behavior::Mixed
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
    for generation in 0..=options.generation_count {
        if generation > 0 {
            add_offspring(&mut population, population_size, &mut mutator);
        }
        let mut ranking = evaluator.rank_strategies(&population, seed_count)?;
        observe(generation, &ranking[0]);
        if ranking[0].has_violation() {
            return Ok(ranking.remove(0));
        }
        let survivors = ranking
            .into_iter()
            .take(population_size.div_ceil(SURVIVOR_RATIO));
        population = survivors.map(|evaluation| evaluation.strategy).collect();
    }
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

fn add_offspring(population: &mut Vec<Strategy>, size: usize, mutator: &mut Mutator) {
    let parent_count = population.len();
    for _ in 0..size * MAX_ATTEMPT_COUNT {
        if population.len() == size {
            return;
        }
        let child = mutator.create_offspring(&population[..parent_count]);
        if child.validate().is_ok() {
            insert_distinct(population, child);
        }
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
                evaluation.add_report(report);
                SweepControl::Continue
            },
        )?;
        let mut ranking: Vec<_> = evaluations.into_iter().flatten().collect();
        // The sort is stable, so a mutation that changes no result does not displace its parent.
        ranking.sort_by_key(|entry| Reverse(compute_fitness(&entry.worst_run, &entry.latency_ms)));
        Ok(ranking)
    }
}
