//! `morrow reconfigure wait`.

use std::time::Duration;

use anyhow::Result;
use morrow_ceremony::reconfigure::wait_for_epoch;

use super::open_network;
use crate::client::connection::ConnectionArguments;
use crate::output::print_line;

/// Wait until an epoch has a durable block
#[derive(clap::Args)]
pub struct Arguments {
    /// The epoch that the change starts
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    epoch: u64,
    /// Fail after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    timeout: u32,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(
    Arguments {
        epoch,
        timeout,
        connection,
    }: Arguments,
) -> Result<()> {
    wait_for_epoch(
        &open_network(&connection)?,
        epoch,
        Duration::from_secs(timeout.into()),
    )?;
    print_line(format_args!("Epoch {epoch} has a durable block."))
}
