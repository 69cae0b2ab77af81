//! `morrow reconfigure seal`.

use std::path::PathBuf;

use anyhow::{Context, Result};

use super::key_store::KeyStore;
use crate::output::print_line;

/// Encrypt this member's plaintext key files with the commands of the `sealing` table
#[derive(clap::Args)]
pub struct Arguments {
    /// The validator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let store = KeyStore::open(&arguments.config)?;
    let sealing = (store.config.sealing.as_ref())
        .with_context(|| format!("{} has no [sealing] table", arguments.config.display()))?;
    for (path, label) in [store.list_key_files(), store.list_card_files()?].concat() {
        let is_changed = sealing
            .seal_file(&path, &label)
            .with_context(|| format!("cannot seal {}", path.display()))?;
        match is_changed {
            true => print_line(format_args!("Sealed {} with label {label}", path.display()))?,
            false => print_line(format_args!("{} is already sealed", path.display()))?,
        }
    }
    Ok(())
}
