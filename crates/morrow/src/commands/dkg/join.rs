//! `morrow dkg join`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use morrow_ceremony::genesis::{describe_roster, join_ceremony, load_roster};
use morrow_crypto::Digest;

use crate::output::print_line;

/// Accept a roster. A member directory takes part in one ceremony only
///
/// Whoever can replace the other members' cards learns the group secret. So get the ceremony id
/// by a trusted means, such as the signed membership agreement, and not from the channel.
#[derive(clap::Args)]
pub struct Arguments {
    /// The member's private directory
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// The roster file
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// The id that all members have confirmed
    #[arg(long, value_name = "HEX")]
    ceremony_id: Digest,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let roster = load_roster(&arguments.roster)?;
    ensure!(
        roster.get_id() == arguments.ceremony_id,
        "{} is not the roster of --ceremony-id {}",
        arguments.roster.display(),
        arguments.ceremony_id
    );
    let index = join_ceremony(&arguments.directory, &roster)?;
    print_line(describe_roster(&roster)?)?;
    let name = roster.get_name(index);
    print_line(format_args!("Joined as member {index} ({name})"))
}
