//! `morrow reconfigure seal`.

use std::path::PathBuf;

use anyhow::Result;
use morrow_ceremony::reconfigure::KeyStore;

use crate::output::print_line;

/// Encrypt this member's plaintext key files with the commands of the `sealing` table
#[derive(clap::Args)]
#[command(after_long_help = include_str!("../help/reconfigure_seal.txt"))]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let lines = KeyStore::open(&arguments.config)?.seal_files()?;
    lines.into_iter().try_for_each(print_line)
}
