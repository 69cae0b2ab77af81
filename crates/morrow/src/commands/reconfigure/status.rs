//! `morrow reconfigure status`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use morrow_ceremony::reconfigure::{PendingChange, RemoteDocuments, read_change_status};

use super::open_network;
use crate::client::connection::ConnectionArguments;
use crate::output::{print_json, print_line};

/// Say in plain words what each pending change does, how far it is, and who is missing
///
/// The stages are `approvals`, `resharing` (the key ceremony), `readiness` and `submitted`.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of a change that travels in files
    #[arg(long, value_name = "DIR")]
    channel: Option<PathBuf>,
    /// Print one JSON object for each change
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let network = open_network(&arguments.connection)?;
    // This comes first, because a node can become ready after it has sent no documents.
    let sources = (arguments.channel.is_none()).then(|| network.check_document_sources());
    let statuses = match &arguments.channel {
        Some(channel) => vec![read_change_status(&network, channel)?],
        None => PendingChange::list(&RemoteDocuments::fetch(&network)?)?
            .iter()
            .map(PendingChange::read_status)
            .collect::<Result<_>>()?,
    };
    if statuses.is_empty() {
        sources
            .transpose()
            .context("cannot tell whether a change is pending")?;
    }
    if arguments.json {
        statuses.iter().try_for_each(|it| print_json(&it.json))
    } else if statuses.is_empty() {
        print_line("No change is pending.")
    } else {
        statuses.iter().try_for_each(|it| print_line(&it.text))
    }
}
