//! `morrow sim recover`.

use anyhow::{Result, ensure};
use clap::value_parser;
use morrow_adversary::Behavior;
use morrow_sim::{RecoveryScenario, RecoveryWeakening, run_recovery};
use morrow_types::{MAX_VALIDATORS, MIN_VALIDATORS};
use rayon::prelude::*;

use crate::output::print_line;

/// Runs disasters and the generations that follow them, and prints one JSON line for each seed
#[derive(clap::Args)]
pub struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..=1_000_000))]
    count: u64,
    /// The number of validators, of which f are hostile
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(MIN_VALIDATORS as i64..=MAX_VALIDATORS as i64))]
    validators: u16,
    /// Use the smallest safe quorum instead of n - f
    #[arg(long)]
    min_quorum: bool,
    /// Submit a change of members, keys or parameters before each disaster
    #[arg(long)]
    changes: bool,
    /// Prune blocks, and upload them to object stores that fail and lose objects
    #[arg(long)]
    archives: bool,
    /// What the hostile validators do between recoveries; see `morrow sim list`
    #[arg(long, value_name = "NAME")]
    behavior: Option<Behavior>,
    /// Replace one rule with a naive one; the documentation of `morrow-recovery` lists them
    #[arg(long, value_name = "NAME")]
    weaken: Option<RecoveryWeakening>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let run_seed = |offset| {
        run_recovery(RecoveryScenario {
            uses_min_quorum: arguments.min_quorum,
            seed: arguments.seed.wrapping_add(offset),
            validators: arguments.validators.into(),
            has_archives: arguments.archives,
            has_changes: arguments.changes,
            behavior: arguments.behavior,
            weaken: arguments.weaken,
        })
    };
    let reports: Vec<_> = (0..arguments.count).into_par_iter().map(run_seed).collect();
    for report in &reports {
        print_line(serde_json::to_string(report)?)?;
    }
    let failure_count = reports
        .iter()
        .filter(|it| !it.violations.is_empty())
        .count();
    ensure!(
        failure_count == 0,
        "{failure_count} of {} runs have a violation",
        reports.len()
    );
    Ok(())
}
