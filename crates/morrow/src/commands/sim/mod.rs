//! `morrow sim`.

mod list;
mod recover;
mod replay;
mod report;
mod run;
mod search;
mod selection;
mod shrink;
mod summary;
mod sweep;

/// Run a network under virtual time, with faults and attacks that replay from a seed
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    List(list::Arguments),
    Run(run::Arguments),
    Sweep(sweep::Arguments),
    Search(search::Arguments),
    Replay(replay::Arguments),
    Shrink(shrink::Arguments),
    Report(report::Arguments),
    Recover(recover::Arguments),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::List(arguments) => list::run(&arguments),
        Command::Run(arguments) => run::run(&arguments),
        Command::Sweep(arguments) => sweep::run(&arguments),
        Command::Search(arguments) => search::run(&arguments),
        Command::Replay(arguments) => replay::run(&arguments),
        Command::Shrink(arguments) => shrink::run(&arguments),
        Command::Recover(arguments) => recover::run(&arguments),
        Command::Report(arguments) => report::run(&arguments),
    }
}
