//! `morrow reconfigure receive`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::reconfigure::{RemoteDocuments, receive_share};
use morrow_crypto::Digest;

use super::open_network;
use crate::client::connection::ConnectionArguments;
use crate::output::print_line;

/// Get the first share of a joiner, or of a member that has lost its keys
///
/// It takes part in the key ceremony in place of the validator, which cannot start without a share.
/// It waits for the approvals, and is safe to interrupt and to repeat.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Take part only in this change [default: every approved change that has this member's card]
    #[arg(long)]
    digest: Option<Digest>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let network = open_network(&arguments.connection)?;
    receive_share(
        &RemoteDocuments::fetch(&network)?,
        &arguments.config,
        arguments.digest,
        |state| print_line(format_args!("State: {state}")),
    )?;
    print_line("This member holds its share. Start its validator.")
}
