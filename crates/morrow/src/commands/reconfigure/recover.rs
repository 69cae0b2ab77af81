//! `morrow reconfigure recover`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::reconfigure::{KeyStore, recover_handover};
use morrow_types::Height;

use crate::output::print_line;

/// Certify a new handover to the current shares, if all remaining data precedes a resharing or the epoch has no recovery left
///
/// Stop the validator first. Repeat the command until it prints "Complete". See docs/operations.md.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory in which the members exchange their votes
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// The height of the last stored block. All later blocks are given up, although they have receipts
    #[arg(long, value_name = "HEIGHT")]
    discard_above_height: u64,
    /// The share of the last resharing that activated, if the key directory holds several
    #[arg(long, value_name = "LABEL")]
    share: Option<String>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let store = KeyStore::open(&arguments.config)?;
    let height = Height(arguments.discard_above_height);
    print_line(recover_handover(
        &store,
        &arguments.channel,
        height,
        arguments.share.as_deref(),
    )?)
}
