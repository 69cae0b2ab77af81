//! `morrow reconfigure join`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use morrow_node::{CONFIG_FILE_NAME, GENESIS_FILE_NAME, create_public_file};
use morrow_storage::create_directory;
use morrow_types::Genesis;

use crate::commands::dkg::finish::create_member_config;
use crate::output::{UsageError, print_line};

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
    let config = create_member_config(&arguments.address)
        .map_err(|error| UsageError(format!("{error:#}")))?;
    let ((genesis, _), output) = (Genesis::load(&arguments.genesis)?, &arguments.output);
    ensure!(
        !output.exists(),
        "{} already exists, and nothing is overwritten",
        output.display()
    );
    create_directory(output, 0o700)?;
    create_public_file(&output.join(GENESIS_FILE_NAME), genesis.to_json())?;
    create_public_file(&output.join(CONFIG_FILE_NAME), config.to_toml()?)?;
    print_line(format_args!(
        "Wrote {} for network {}",
        output.display(),
        genesis.to_network().id
    ))
}
