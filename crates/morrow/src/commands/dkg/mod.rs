//! `morrow dkg`.

mod card;
mod finish;
mod join;
pub(super) mod rehearse;
mod roster;
mod status;
pub(super) mod step;
mod verify;

use anyhow::Result;

/// Create a network's keys in a ceremony, so that nobody ever holds the group secret
///
/// Each member runs `card`, `join`, `step` (repeatedly) and `finish` on its own machine. The files
/// of the channel directory can travel by any means, trusted or not.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    Card(card::Arguments),
    Roster(roster::Arguments),
    Join(join::Arguments),
    Step(step::Arguments),
    Status(status::Arguments),
    Finish(finish::Arguments),
    Verify(verify::Arguments),
    Rehearse(rehearse::Arguments),
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Card(arguments) => card::run(arguments),
        Command::Roster(arguments) => roster::run(arguments),
        Command::Join(arguments) => join::run(arguments),
        Command::Step(arguments) => step::run(arguments),
        Command::Status(arguments) => status::run(arguments),
        Command::Finish(arguments) => finish::run(arguments),
        Command::Verify(arguments) => verify::run(arguments),
        Command::Rehearse(arguments) => rehearse::run(arguments),
    }
}
