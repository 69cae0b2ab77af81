//! `morrow reconfigure finish`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::reconfigure::{KeyStore, finish_ceremony};

use crate::output::print_line;

/// Store this member's new share, where its validator finds it without a restart
///
/// A joiner also gets its data directory and its peers' addresses, and can then start its validator.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory that holds the change's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// For a joiner: the validators to ask whether the change is active [default: those that `card` asked]
    #[arg(long, value_name = "FILE")]
    nodes: Option<PathBuf>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let store = KeyStore::open(&arguments.config)?;
    let lines = finish_ceremony(&store, &arguments.channel, arguments.nodes.as_deref())?;
    lines.into_iter().try_for_each(print_line)
}
