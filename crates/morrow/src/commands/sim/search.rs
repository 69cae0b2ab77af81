//! `morrow sim search`.

use std::num::NonZero;

use clap::builder::ArgPredicate;
use morrow_adversary::Behavior;
use morrow_sim::{
    Evaluation, Objective, Scenario, SearchOptions, get_current_scenario,
    list_combinable_behaviors, list_search_behaviors, search_strategies,
};
use serde_json::json;

use super::selection::{Overrides, Source, parse_variant, to_usage_error};
use super::sweep::print_progress;
use crate::commands::attack::create_behavior_parser;
use crate::output::{print_json, print_line};

const PRINTED_CANDIDATE_COUNT: usize = 8;

/// Searches for the worst combination of attacks, restarts and partitions, and prints a scenario file.
/// Exits with 1 if that scenario breaks a promise
#[derive(clap::Args)]
#[command(mut_arg("views", |argument| set_search_default(argument, "200").help("The number of views of each run [default: 200, or the scenario's]")))]
#[command(mut_arg("validators", |argument| set_search_default(argument, "16")))]
#[command(after_long_help = include_str!("../help/sim_search.txt"))]
pub struct Arguments {
    /// Gives the network, the load, the hostile validators and a first strategy: a behavior from
    /// `sim list`, or a scenario file [default: withhold-votes]
    #[arg(long, value_name = "NAME")]
    scenario: Option<String>,
    /// Derives the mutations, and is the seed of the first run [default: 0, or the file's]
    #[arg(long)]
    seed: Option<u64>,
    /// The number of validators [default: 16, or the scenario's]
    #[arg(long, value_name = "N")]
    validators: Option<usize>,
    #[command(flatten)]
    overrides: Overrides,
    /// The behaviors to combine, separated by commas [default: all that are quick to simulate, or all for first-minute]
    #[arg(long, value_name = "NAMES", value_delimiter = ',', value_parser = create_behavior_parser(), hide_possible_values = true)]
    behaviors: Option<Vec<Behavior>>,
    /// What to maximize on the stable network: the p99, the median run's p99 in the attack's first minute, the hostile share of blocks or the longest gap between blocks
    #[arg(long, value_parser = parse_variant::<Objective>(), default_value_t = Objective::Latency)]
    objective: Objective,
    /// The limit on the restarts and partitions that the search adds to a run; 0 for first-minute
    #[arg(
        long,
        value_name = "COUNT",
        default_value_t = 4,
        default_value_if("objective", "first-minute", "0")
    )]
    max_faults: u8,
    /// The number of generations after the first, which runs each behavior alone
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    generations: u16,
    /// The number of strategies in a generation
    #[arg(long, value_name = "COUNT", default_value = "24")]
    population: NonZero<u16>,
    /// The least number of runs of each strategy in a generation; the confirmation has eight times as many
    #[arg(long, value_name = "COUNT", default_value = "3")]
    seeds: NonZero<u16>,
    /// The number of runs at once [default: one per core]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZero<u8>>,
    /// Prints one JSON object, with the file's text in `scenario_file`
    #[arg(long)]
    json: bool,
}

/// A search takes hundreds of runs, so without `--scenario` they are small and long.
fn set_search_default(argument: clap::Arg, value: &'static str) -> clap::Arg {
    argument
        .default_value(value)
        .default_value_if("scenario", ArgPredicate::IsPresent, None)
        .hide_default_value(true)
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let name = arguments.scenario.as_deref();
    let mut base = Source::load(name.unwrap_or(Behavior::WithholdVotes.get_name()))?
        .create_scenario(arguments.seed, arguments.validators, &arguments.overrides)
        .map_err(to_usage_error)?;
    let mut default_behaviors = list_search_behaviors();
    if arguments.objective == Objective::FirstMinute {
        base.limit_to_first_minute();
        default_behaviors = list_combinable_behaviors();
    }
    let options = SearchOptions {
        objective: arguments.objective,
        max_fault_count: arguments.max_faults,
        behaviors: arguments.behaviors.clone().unwrap_or(default_behaviors),
        generation_count: arguments.generations,
        population_size: arguments.population,
        seed_count: arguments.seeds,
        thread_count: match arguments.threads {
            Some(count) => count.into(),
            None => std::thread::available_parallelism()?,
        },
    };
    print_scenario_on_panic();
    let print_generation = |generation, ranking: &[Evaluation]| {
        let total = arguments.generations;
        for entry in ranking.iter().take(PRINTED_CANDIDATE_COUNT) {
            print_progress(&format!(
                "generation {generation} of {total}: {}: latency ms {}; {}",
                entry.candidate,
                entry.merge_latencies(),
                entry.compute_scores()
            ));
        }
    };
    let best = search_strategies(&base, &options, print_generation).map_err(to_usage_error)?;
    print_result(&base, &best, arguments)?;
    match best.get_worst_run(arguments.objective).violations.first() {
        Some(violation) => anyhow::bail!("the scenario breaks a promise: {violation}"),
        None => Ok(()),
    }
}

/// A panic in a validator ends the process, and the strategy that caused it exists only in memory.
fn print_scenario_on_panic() {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        default_hook(information);
        get_current_scenario().inspect(|scenario| print_progress(&scenario.to_toml()));
    }));
}

fn print_result(base: &Scenario, best: &Evaluation, arguments: &Arguments) -> anyhow::Result<()> {
    let (seeds, run) = (&best.seeds, best.get_worst_run(arguments.objective));
    let text = best.to_scenario(base, arguments.objective).to_toml();
    if arguments.json {
        return print_json(&json!({
            "scenario_file": text,
            "strategy": best.candidate.strategy,
            "faults": best.candidate.faults,
            "scores": best.compute_scores(),
            "first_seed": seeds.start,
            "runs": seeds.end - seeds.start,
            "latency_ms": best.merge_latencies(),
            "worst_run": run,
        }));
    }
    print_line(format_args!(
        "# Seeds {} to {}: latency ms {}\n# On the stable network: {}\n# This seed, the worst of them: latency ms {}\n# Trace hash: {}\n{}",
        seeds.start,
        seeds.end - 1,
        best.merge_latencies(),
        best.compute_scores(),
        run.latency_ms,
        run.trace_hash,
        text.trim_end()
    ))
}
