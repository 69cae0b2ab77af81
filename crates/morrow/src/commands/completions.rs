//! `morrow completions`.

use clap::CommandFactory;

use crate::{CommandLine, output::print_line};

/// Print a shell completion script
#[derive(clap::Args)]
pub struct Arguments {
    /// The shell that will load the script
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut script = Vec::new();
    let mut command = CommandLine::command();
    clap_complete::generate(arguments.shell, &mut command, "morrow", &mut script);
    print_line(String::from_utf8(script)?.trim_end())
}
