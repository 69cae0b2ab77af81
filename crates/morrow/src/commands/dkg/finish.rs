//! `morrow dkg finish`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::genesis::finish_ceremony;

use crate::output::print_line;

/// Write this member's genesis, config, key file and data directory
///
/// It moves the ceremony's secret into the key file, which the validator erases with the first group key.
#[derive(clap::Args)]
pub struct Arguments {
    /// The member's private directory
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The directory that holds every member's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// The validator directory to create
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// For a restored or moved --directory: whether this member's validator has ever been started
    #[arg(long, value_name = "BOOL")]
    validator_has_run: Option<bool>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let output = std::path::absolute(&arguments.output)?;
    let finished = finish_ceremony(
        &arguments.directory,
        &arguments.channel,
        &output,
        arguments.validator_has_run,
    )?;
    if finished.needs_recovery {
        print_line(
            "Created no vote log: --directory is an outdated copy, so this member may have voted. Its validator will recover before it votes.",
        )?;
    }
    print_line(format_args!(
        "Wrote validator {} of network {} to {}",
        finished.index,
        finished.network_id,
        output.display()
    ))
}
