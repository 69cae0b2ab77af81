//! `morrow reconfigure submit`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use morrow_ceremony::reconfigure::{
    SkippedMembers, create_timeout_error, poll_activation, submit_change,
};
use morrow_types::MemberId;

use super::{open_network, parse_member_id};
use crate::client::connection::ConnectionArguments;
use crate::output::print_line;

/// Give the approved and ready change to the validators, which activate it
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// Activate without these members, for which a quorum has run `skip`
    #[arg(long, value_name = "I,J,...", value_delimiter = ',', value_parser = parse_member_id)]
    skip: Vec<MemberId>,
    /// Like --skip, with the members that have not signed `ready`
    #[arg(long, conflicts_with = "skip")]
    skip_late: bool,
    /// Submit although too few next members hold the sender index of pruned blocks
    #[arg(long)]
    allow_history_loss: bool,
    /// Wait up to this long until the new epoch has a durable block
    #[arg(long, value_name = "SECONDS")]
    wait: Option<u32>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let network = open_network(&arguments.connection)?;
    let skipped = if arguments.skip_late {
        SkippedMembers::NotReady
    } else {
        SkippedMembers::Listed(arguments.skip)
    };
    let next = submit_change(
        &network,
        &arguments.channel,
        &skipped,
        arguments.allow_history_loss,
    )?;
    let epoch = next.change.epoch;
    print_line(format_args!("Submitted the change to epoch {epoch}."))?;
    let Some(seconds) = arguments.wait else {
        return Ok(());
    };
    let timeout = Duration::from_secs(seconds.into());
    if !poll_activation(&network, &next, timeout)? {
        return Err(create_timeout_error(&network, &next, timeout));
    }
    print_line(format_args!("Epoch {epoch} has a durable block."))
}
