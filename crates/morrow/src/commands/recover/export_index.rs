//! `morrow recover export-index`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::recover::{RecoveringMember, RecoveryChannel};

use crate::output::print_line;

/// Copy a stopped validator's sender index to the channel, if at most f members still have it
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory that holds the recovery's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let member = RecoveringMember::open(&arguments.config)?;
    for (digest, heights) in
        member.export_sender_index(&RecoveryChannel::new(&arguments.channel))?
    {
        print_line(format_args!(
            "Heights: {} to {}\nDigest: {digest}",
            heights.start,
            heights.end - 1
        ))?;
    }
    Ok(())
}
