//! `morrow dkg status`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_dkg::{Board, Round};

use super::channel::Channel;
use super::report::Report;
use super::roster::load_roster;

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
    let mut board = Board::new(load_roster(&arguments.roster)?);
    let channel = Channel::read(&arguments.channel, &mut board)?;
    let round = arguments.round.unwrap_or_else(|| board.get_round());
    Report::new(&board, &channel, round).print(arguments.json)
}
