//! The flags that name an account's key and its record of payments.

use std::path::{Path, PathBuf};

use anyhow::Result;
use morrow_crypto::SigningKey;
use morrow_payments::Record;
use morrow_types::Network;

use super::key_file::read_key_file;

#[derive(clap::Args)]
#[group(skip)]
pub struct AccountArguments {
    /// The sender's key file, from `morrow keygen`
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The key's record of its payments, from `morrow keygen` [default: KEY.state]
    #[arg(long, value_name = "FILE")]
    pub state: Option<PathBuf>,
    /// Accept a missing state file, or a copy of an unused or older one. You confirm that the key
    /// pays on no other network
    #[arg(long)]
    adopt_state: bool,
}

impl AccountArguments {
    pub fn read_key(&self) -> Result<SigningKey> {
        read_key_file(&self.key)
    }

    pub fn open_record(&self, key: &SigningKey, network: &Network) -> Result<Record> {
        let path = (self.state.clone()).unwrap_or_else(|| get_state_path(&self.key));
        Record::open(&path, key, network, self.adopt_state)
    }
}

/// Returns the default path of the state file of the key file at `key_path`.
pub fn get_state_path(key_path: &Path) -> PathBuf {
    key_path.with_added_extension("state")
}
