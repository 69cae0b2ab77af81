//! `morrow dkg finish`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::genesis::finish_ceremony;

use crate::output::print_line;

/// Write this member's genesis, config, key file and data directory
///
/// It erases the ceremony's secret, unless a member is late: one that a dealer cheated needs one more
/// `step` from a quorum.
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
}

pub fn run(arguments: Arguments) -> Result<()> {
    let output = std::path::absolute(&arguments.output)?;
    let finished = finish_ceremony(&arguments.directory, &arguments.channel, &output)?;
    if !finished.is_secret_erased {
        tracing::warn!(
            "kept the ceremony's secret for the late members; once they have run `step`, repeat this command to erase it"
        );
    }
    print_line(format_args!(
        "Wrote validator {} of network {} to {}",
        finished.index,
        finished.network_id,
        output.display()
    ))
}
