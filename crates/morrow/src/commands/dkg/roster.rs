//! `morrow dkg roster`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::genesis::{create_roster, describe_roster};

use crate::network::ParameterArguments;
use crate::output::print_line;

/// Assemble the cards into a roster, and print the ceremony id. Anyone can do this
#[derive(clap::Args)]
pub struct Arguments {
    /// The roster file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    parameters: ParameterArguments,
    /// One card per member. Their order sets the validator indexes
    #[arg(required = true, value_name = "CARD")]
    cards: Vec<PathBuf>,
}

pub fn run(
    Arguments {
        output,
        parameters,
        cards,
    }: Arguments,
) -> Result<()> {
    let lanes = parameters.get_lane_settings(cards.len())?;
    parameters.get_quorum(cards.len())?;
    let roster = create_roster(
        &cards,
        parameters.get_parameters()?,
        lanes,
        parameters.quorum,
        &output,
    )?;
    print_line(describe_roster(&roster)?)
}
