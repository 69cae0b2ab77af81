//! A member's secrets, which are in the **key directory**: the directory of `key_file`.
//!
//! ```text
//! validator.key                    `key_file`: the identity key and the share of genesis
//! epochs/DIGEST/configuration.json the configuration that introduced a later share
//! epochs/DIGEST/epoch-EPOCH        empty; it names the epoch even if that file is lost
//! epochs/DIGEST/validator.key      the identity key and that share
//! cards/                           the secrets of cards
//! group-keys-NETWORK.json          the public group keys that the member has verified
//! member-record                    a copy of the member's public record
//! retained-identity.key            the identity key, while the member lacks its current share
//! ```

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::SealingConfig;

/// The settings that locate and unseal a member's secrets.
#[derive(Clone)]
pub struct KeyDirectory {
    pub(crate) key_file: PathBuf,
    pub(crate) sealing: Option<SealingConfig>,
    pub(crate) genesis_file: PathBuf,
}

impl KeyDirectory {
    /// Describes the directory of `key_file`, which need not exist. Errors name `genesis_file`.
    pub fn new(key_file: PathBuf, sealing: Option<SealingConfig>, genesis_file: PathBuf) -> Self {
        Self {
            key_file,
            sealing,
            genesis_file,
        }
    }

    /// Returns the directory's absolute path.
    pub fn get_path(&self) -> Result<PathBuf> {
        Ok(std::path::absolute(&self.key_file)?.with_file_name(""))
    }
}

/// Returns the paths in `directory`, which need not exist.
pub(crate) fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    let paths = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        entries => entries.and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()),
    };
    paths.with_context(|| format!("cannot list {}", directory.display()))
}

/// Calls `process` on every item although it fails on some, and returns the first error.
pub fn process_all<T>(
    items: impl IntoIterator<Item = T>,
    process: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    Vec::from_iter(items.into_iter().map(process))
        .into_iter()
        .collect()
}
