//! `morrow dkg verify`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_dkg::Board;
use morrow_types::Genesis;
use serde_json::json;

use super::channel::Channel;
use super::roster::load_roster;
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
    let (genesis, _) = Genesis::load(&arguments.genesis)?;
    let mut board = Board::new(load_roster(&arguments.roster)?);
    Channel::read(&arguments.channel, &mut board)?;
    let dealer_count = board.audit_genesis(&genesis)?;
    let (ceremony_id, network_id) = (board.get_roster().get_id(), genesis.to_network().id);
    if arguments.json {
        return print_json(&json!({
            "ceremony_id": ceremony_id,
            "transcript": genesis.transcript,
            "network_id": network_id,
            "dealer_count": dealer_count,
        }));
    }
    print_line(format_args!(
        "Network {network_id} is the result of ceremony {ceremony_id}, with {dealer_count} dealers"
    ))
}
