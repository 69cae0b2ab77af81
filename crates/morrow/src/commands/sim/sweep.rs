//! `morrow sim sweep`.

use std::io::{self, Write};
use std::num::NonZero;
use std::time::{Duration, Instant};

use morrow_sim::{
    Report, Scenario, SweepControl, SweepSummary, Violation, get_current_scenario, list_scenarios,
};
use serde::Serialize;

use super::selection::{Overrides, Source, to_usage_error};
use super::summary::{format_counts, print_counters, print_row};
use crate::output::print_json;

/// Small networks find most bugs soonest. 5, 6, 8, 9 and 12 are not of the form 3f + 1.
const DEFAULT_SIZES: [usize; 17] = [4, 7, 5, 4, 10, 6, 4, 7, 13, 5, 8, 4, 9, 16, 6, 12, 31];
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Runs many seeds on all cores, and prints a replay command for each failure
#[derive(clap::Args)]
pub struct Arguments {
    /// Names or scenario files, separated by commas; seeds take turns [default: all names]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    scenario: Vec<String>,
    /// The number of runs
    #[arg(long, value_name = "COUNT", default_value_t = 1_000)]
    seeds: u64,
    /// The seed of the first run
    #[arg(long, value_name = "SEED", default_value_t = 0)]
    first_seed: u64,
    /// Network sizes, separated by commas; seeds take turns [default: a mix from 4 to 31]
    #[arg(long, value_name = "SIZES", value_delimiter = ',')]
    validators: Vec<usize>,
    #[command(flatten)]
    overrides: Overrides,
    /// The number of runs at once [default: one per core]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZero<u8>>,
    /// Starts no further run after this many have failed; 0 never stops
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    max_failures: u64,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

/// How many failures the JSON output lists.
const MAX_LISTED_FAILURES: usize = 100;

#[derive(Serialize)]
struct Failure {
    command: String,
    violations: Vec<Violation>,
}

#[derive(Serialize)]
struct SweepOutput {
    #[serde(flatten)]
    summary: SweepSummary,
    elapsed_seconds: f64,
    failures: Vec<Failure>,
}

/// Formats the command that repeats one run of a sweep.
#[derive(Clone)]
struct ReplayCommand {
    scenario_arguments: Vec<String>,
    flags: String,
}

impl ReplayCommand {
    fn format(&self, scenario: &Scenario) -> String {
        let Scenario {
            seed, validators, ..
        } = scenario;
        let name = &self.scenario_arguments[*seed as usize % self.scenario_arguments.len()];
        let name = shell_words::quote(name);
        format!(
            "morrow sim run --scenario {name} --seed {seed} --validators {validators}{}",
            self.flags
        )
    }

    /// A panic in a validator ends the process, so the hook is the only chance to name the run.
    fn print_on_panic(self) {
        let default_hook = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |information| {
            default_hook(information);
            if let Some(scenario) = get_current_scenario() {
                print_progress(&format!("replay: {}", self.format(&scenario)));
            }
        }));
    }
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let sources = load_sources(&arguments.scenario)?;
    let command = ReplayCommand {
        scenario_arguments: sources
            .iter()
            .map(|source| source.get_argument().to_owned())
            .collect(),
        flags: arguments.overrides.format_flags(),
    };
    command.clone().print_on_panic();
    let thread_count = match arguments.threads {
        Some(count) => count.get().into(),
        None => std::thread::available_parallelism()?.get(),
    };
    let (start, mut failures) = (Instant::now(), Vec::new());
    let mut progress_time = start;
    let observe = |scenario: &Scenario, report: &Report, summary: &SweepSummary| {
        if let Some(first) = report
            .violations
            .first()
            .filter(|_| failures.len() < MAX_LISTED_FAILURES)
        {
            let command = command.format(scenario);
            print_progress(&format!("{first}\n  replay: {command}"));
            failures.push(Failure {
                command,
                violations: report.violations.clone(),
            });
        }
        if progress_time.elapsed() >= PROGRESS_INTERVAL {
            progress_time = Instant::now();
            let SweepSummary {
                runs,
                views,
                failed_runs,
                ..
            } = summary;
            print_progress(&format!(
                "{runs} of {} runs, {views} views, {failed_runs} failed",
                arguments.seeds
            ));
        }
        if (1..=summary.failed_runs).contains(&arguments.max_failures) {
            SweepControl::Stop
        } else {
            SweepControl::Continue
        }
    };
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seeds);
    let create = |seed| create_scenario(arguments, &sources, seed);
    // An invalid name or size fails before the first run.
    for seed in 0..(sources.len() * arguments.validators.len().max(1)) as u64 {
        create(seed).map_err(to_usage_error)?;
    }
    let summary = morrow_sim::sweep(seeds, thread_count, create, observe)?;
    let output = SweepOutput {
        summary,
        elapsed_seconds: start.elapsed().as_secs_f64(),
        failures,
    };
    if arguments.json {
        print_json(&output)?
    } else {
        print_summary(&output)?
    }
    let SweepSummary {
        runs, failed_runs, ..
    } = output.summary;
    anyhow::ensure!(
        failed_runs == 0,
        "{failed_runs} of {runs} runs broke a promise"
    );
    Ok(())
}

fn load_sources(arguments: &[String]) -> anyhow::Result<Vec<Source>> {
    if arguments.is_empty() {
        return list_scenarios()
            .iter()
            .map(|scenario| Source::load(scenario.name))
            .collect();
    }
    arguments
        .iter()
        .map(|argument| Source::load(argument))
        .collect()
}

fn create_scenario(
    arguments: &Arguments,
    sources: &[Source],
    seed: u64,
) -> Result<Scenario, morrow_sim::ScenarioError> {
    let (round, source) = (
        seed as usize / sources.len(),
        &sources[seed as usize % sources.len()],
    );
    let validators = match (&arguments.validators[..], source) {
        ([], Source::File(..)) => None,
        ([], Source::Builtin(_)) => Some(DEFAULT_SIZES[round % DEFAULT_SIZES.len()]),
        (sizes, _) => Some(sizes[round % sizes.len()]),
    };
    source.create_scenario(Some(seed), validators, &arguments.overrides)
}

fn print_summary(output: &SweepOutput) -> anyhow::Result<()> {
    let (summary, seconds) = (&output.summary, output.elapsed_seconds);
    print_row("runs", format!("{} in {seconds:.1} s", summary.runs))?;
    print_row(
        "views",
        format!(
            "{} ({:.0} per second)",
            summary.views,
            summary.views as f64 / seconds
        ),
    )?;
    print_row("latency ms", &summary.latency_ms)?;
    print_row("view ms", &summary.view_ms)?;
    print_row("max block gap ms", summary.max_block_gap_ms)?;
    print_row(
        "views to finalize",
        format_counts(&summary.views_to_finalize),
    )?;
    print_counters(&summary.counters)?;
    print_row("failed runs", summary.failed_runs)?;
    print_row("failed checks", format_counts(&summary.failed_checks))
}

/// A closed standard error must not end the sweep.
pub fn print_progress(text: &str) {
    let _ = writeln!(io::stderr(), "{text}");
}
