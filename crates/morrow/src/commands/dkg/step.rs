//! `morrow dkg step`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::Report;
use morrow_ceremony::genesis::step_ceremony;
use morrow_dkg::{Round, StepOptions};

use crate::output::{print_json, print_line};

/// Read the channel, write whatever this member owes, and say who is late or has cheated
///
/// Run it whenever new files arrive, until it reports completion. It is safe to interrupt and to
/// repeat, and it restores this member's files if the channel has lost them.
#[derive(clap::Args)]
pub struct Arguments {
    /// The member's private directory
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// After `finish`: the configuration of the member's validator [default: the one that `finish` wrote]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    step: StepArguments,
}

#[derive(clap::Args)]
pub struct StepArguments {
    /// The directory that holds every member's files. Exchange all of it
    #[arg(long, value_name = "DIR")]
    pub channel: PathBuf,
    /// Move to this round, if all members agreed to. Member R/2 (modulo their count) coordinates it
    #[arg(long, value_name = "R", default_value_t = 0)]
    pub round: Round,
    /// Proceed with a quorum, because the agreed deadline for these files has passed
    #[arg(long, value_name = "FILES")]
    pub skip_late: Option<LateFiles>,
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum LateFiles {
    /// As coordinator, propose without the late dealings and reviews
    Reviews,
    /// Verify the late members' encrypted shares, and sign without their approvals
    Approvals,
}

impl StepArguments {
    pub fn get_options(&self) -> StepOptions {
        StepOptions {
            round: self.round,
            skip_late_reviews: self.skip_late == Some(LateFiles::Reviews),
            skip_late_approvals: self.skip_late == Some(LateFiles::Approvals),
        }
    }
}

pub fn run(
    Arguments {
        directory,
        config,
        step,
    }: Arguments,
) -> Result<()> {
    let report = step_ceremony(
        &directory,
        &step.channel,
        config.as_deref(),
        step.get_options(),
    )?;
    print_report(&report, step.json)
}

pub fn print_report(report: &Report, is_json: bool) -> Result<()> {
    if is_json {
        print_json(report)
    } else {
        print_line(report)
    }
}
