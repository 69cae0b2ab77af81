//! `morrow dkg status`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::genesis::read_status;
use morrow_dkg::Round;

use super::step::print_report;

/// Say what the ceremony waits for, who is late and who has cheated. It needs no secret
#[derive(clap::Args)]
pub struct Arguments {
    /// The roster file
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// The directory that holds every member's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// The round to describe [default: the last one with approvals from f + 1 members]
    #[arg(long, value_name = "R")]
    round: Option<Round>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let report = read_status(&arguments.roster, &arguments.channel, arguments.round)?;
    print_report(&report, arguments.json)
}
