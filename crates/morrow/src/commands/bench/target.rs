//! The network that a benchmark loads.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use morrow_node::GENESIS_FILE_NAME;
use morrow_types::Genesis;

#[derive(clap::Args)]
pub struct Target {
    /// The network directory, which holds genesis.json and nodes.json
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Also load a network from a real key ceremony, whose log keeps the transfers
    #[arg(long)]
    allow_production: bool,
}

impl Target {
    /// Returns the directory, unless its network is in production and that was not allowed.
    pub fn check_directory(&self) -> Result<&Path> {
        let (genesis, _) = Genesis::load(&self.directory.join(GENESIS_FILE_NAME))?;
        ensure!(
            self.allow_production || !genesis.is_production(),
            "the network in {} is from a key ceremony, and test transfers would stay in its log; \
             pass --allow-production to send them",
            self.directory.display()
        );
        Ok(&self.directory)
    }
}
