//! `morrow recover prepare`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::recover::{PrepareOptions, RecoveringMember, RecoveryChannel};
use morrow_types::Height;

use crate::output::print_line;

/// End a stopped validator's voting in this generation for good, and write its report
///
/// The validator can then run again, to serve its blocks to other members. Repeat the command to
/// report its current height.
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory that holds the recovery's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// Let the validator fetch and certify blocks up to HEIGHT when it runs [default: its own height]
    #[arg(long, value_name = "HEIGHT")]
    catch_up_to: Option<u64>,
    /// Give up this validator's blocks that the genesis file's generation lacks, which end at HEIGHT
    #[arg(long, value_name = "HEIGHT")]
    abandon_up_to: Option<u64>,
    /// Give up the archive's blocks that cannot be restored, which end at HEIGHT and may have receipts
    #[arg(long, value_name = "HEIGHT")]
    abandon_archived_up_to: Option<u64>,
    /// Void the receipts that a recovery before release 0.4.0 has abandoned [default: only if a block of
    /// such a release is stored]
    #[arg(long)]
    exclude_unlisted_recoveries: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let report = RecoveringMember::open(&arguments.config)?.prepare(
        &RecoveryChannel::new(&arguments.channel),
        PrepareOptions {
            catch_up_height: Height(arguments.catch_up_to.unwrap_or(0)),
            abandoned_height: arguments.abandon_up_to.map(Height),
            abandoned_archive_height: arguments.abandon_archived_up_to.map(Height),
            excludes_unlisted_recoveries: arguments.exclude_unlisted_recoveries,
        },
    )?;
    print_line(format_args!(
        "Member {} has stopped voting. It has stored height {}, and voted up to height {}",
        report.member, report.durable_height, report.voted_height
    ))
}
