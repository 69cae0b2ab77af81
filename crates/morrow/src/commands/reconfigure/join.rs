//! `morrow reconfigure join`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::reconfigure::create_joiner_directory;
use morrow_types::Genesis;

use crate::output::print_line;

/// Create the validator directory of a bank that will join, without keys
#[derive(clap::Args)]
pub struct Arguments {
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// Where other validators will connect. The next two ports serve gRPC and HTTP on loopback
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The validator directory to create
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (genesis, _) = Genesis::load(&arguments.genesis)?;
    create_joiner_directory(&genesis, &arguments.address, &arguments.output)?;
    print_line(format_args!(
        "Wrote {} for network {}",
        arguments.output.display(),
        genesis.to_network().id
    ))
}
