//! `morrow reconfigure status`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::reconfigure::read_change_status;

use super::open_network;
use crate::client::connection::ConnectionArguments;
use crate::output::{print_json, print_line};

/// Say in plain words what a change does, how far it is, and who is missing
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let status = read_change_status(&open_network(&arguments.connection)?, &arguments.channel)?;
    if arguments.json {
        print_json(&status.json)
    } else {
        print_line(status.text)
    }
}
