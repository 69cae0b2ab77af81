//! `morrow dkg verify`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::genesis::verify_genesis;

use crate::output::{print_json, print_line};

/// Check that a genesis is the result of a ceremony, from its public files alone
#[derive(clap::Args)]
pub struct Arguments {
    /// The roster file
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// The directory that holds every member's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// The genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let result = verify_genesis(&arguments.roster, &arguments.channel, &arguments.genesis)?;
    if arguments.json {
        return print_json(&result);
    }
    print_line(format_args!(
        "Network {} is the result of ceremony {}, with {} dealers",
        result.network_id, result.ceremony_id, result.dealer_count
    ))
}
