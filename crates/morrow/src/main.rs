//! The `morrow` command line.
//!
//! Standard output holds results, and only JSON with `--json`. Logs and progress go to standard
//! error. Exit codes: 0 success, 1 the work or a check failed, 2 bad usage, 75 a
//! service could not start because a dependency stayed unavailable.

mod allocator;
mod client;
mod commands;
mod logging;
mod network;
mod output;
mod output_file;
#[cfg(target_os = "linux")]
mod process_flags;
#[cfg(all(test, feature = "simulation"))]
mod reference_pages;
mod upgrade;

use std::io::Write;

use clap::{Parser, Subcommand};

/// Declares each subcommand. `commands/NAME.rs` provides `Arguments`, whose doc comment is the help
/// text, and `fn run(Arguments) -> anyhow::Result<()>`.
macro_rules! define_commands {
    ($($(#[$condition:meta])* $variant:ident => $module:ident,)*) => {
        #[derive(Subcommand)]
        enum Command {
            $($(#[$condition])* $variant(commands::$module::Arguments),)*
        }

        impl Command {
            fn run(self) -> anyhow::Result<()> {
                match self {
                    $($(#[$condition])* Self::$variant(arguments) => commands::$module::run(arguments),)*
                }
            }
        }
    };
}

define_commands! {
    Demo => demo,
    Init => init,
    Validator => validator,
    ConfirmTime => confirm_time,
    Devnet => devnet,
    #[cfg(feature = "simulation")]
    Attack => attack,
    Dkg => dkg,
    Reconfigure => reconfigure,
    Member => member,
    Recover => recover,
    Evidence => evidence,
    Bench => bench,
    Keygen => keygen,
    Address => address,
    Submit => submit,
    Gateway => gateway,
    Reconcile => reconcile,
    Receipt => receipt,
    Verify => verify,
    Genesis => genesis,
    Status => status,
    Follow => follow,
    Observe => observe,
    Sink => sink,
    #[cfg(feature = "simulation")]
    Sim => sim,
    Archive => archive,
    Completions => completions,
}

/// A Byzantine fault tolerant ordering engine for settlement networks.
#[derive(Parser)]
#[command(name = "morrow", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::Arguments,
}

fn main() {
    let exit_code = run_command();
    // Each result has been written, or has reported its failure.
    drop(std::io::stdout().flush());
    morrow_service::signals::exit_process(exit_code.into())
}

fn run_command() -> u8 {
    if let Err(error) = upgrade::execute_selected_release() {
        return output::report_error(&error);
    }
    let command_line = match CommandLine::try_parse() {
        Ok(command_line) => command_line,
        Err(error) if error.use_stderr() => return output::report_parse_error(&error),
        Err(help) => help.exit(),
    };
    logging::initialize(&command_line.logging);
    #[cfg(target_os = "linux")]
    process_flags::set_process_flags();
    match command_line.command.run() {
        Ok(()) => 0,
        Err(error) => output::report_error(&error),
    }
}

#[test]
fn command_line_definition_is_consistent() {
    <CommandLine as clap::CommandFactory>::command().debug_assert();
}
