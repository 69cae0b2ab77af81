//! `morrow recover`.

mod approve;
mod export_index;
mod install;
mod prepare;
mod propose;
mod rehearse;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use morrow_ceremony::recover::{RecoveryChannel, add_advice};
use morrow_crypto::Digest;
use morrow_types::{Generation, Height};

use crate::output::{UsageError, print_line};

/// Start a new generation, after more than f validators have lost state or were moved at once
///
/// Every member runs `prepare`, anyone runs `propose`, a quorum runs `approve`, and everyone runs
/// `install`. The channel directory can travel by any means, trusted or not. Nothing else can abandon
/// a block. See docs/operate/recovery.md.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Prepare(prepare::Arguments),
    ExportIndex(export_index::Arguments),
    Propose(propose::Arguments),
    Approve(approve::Arguments),
    Install(install::Arguments),
    Rehearse(rehearse::Arguments),
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Prepare(arguments) => prepare::run(arguments),
        Command::ExportIndex(arguments) => export_index::run(arguments),
        Command::Propose(arguments) => propose::run(arguments),
        Command::Approve(arguments) => approve::run(arguments),
        Command::Install(arguments) => install::run(arguments),
        Command::Rehearse(arguments) => rehearse::run(arguments),
    }
    .map_err(add_advice)
}

/// The flags by which an operator consents to one generation.
#[derive(clap::Args)]
struct ConsentArguments {
    /// The directory that holds the recovery's files
    #[arg(long, value_name = "DIR")]
    channel: PathBuf,
    /// The generation's id, which you have confirmed outside the channel. Without it, nothing changes
    #[arg(long)]
    id: Option<Digest>,
    /// Give up this validator's blocks above the kept one, which end at HEIGHT and may have receipts
    #[arg(long, value_name = "HEIGHT")]
    abandon_up_to: Option<u64>,
}

impl ConsentArguments {
    /// Prints the proposed generation, and returns it if it has the confirmed id.
    fn confirm_generation(&self) -> Result<(RecoveryChannel, Generation)> {
        let channel = RecoveryChannel::new(&self.channel);
        let generation = channel.read_generation()?;
        print_line(channel.describe_generation(&generation))?;
        let expected = self.id.ok_or_else(|| {
            UsageError(
                "nothing was changed; to consent to this generation, pass its id with --id".into(),
            )
        })?;
        let id = generation.compute_id();
        ensure!(
            id == expected,
            "the channel holds generation {id}, but --id is {expected}; nothing was changed"
        );
        Ok((channel, generation))
    }

    fn get_abandoned_height(&self) -> Option<Height> {
        self.abandon_up_to.map(Height)
    }
}
