//! A member's secrets, which are in the **key directory**: the directory of `key_file`.
//!
//! ```text
//! validator.key                    `key_file`: the identity key and the share of genesis
//! epochs/DIGEST/configuration.json the configuration that introduced a later share
//! epochs/DIGEST/epoch-EPOCH        empty; it names the epoch even if that file is lost
//! epochs/DIGEST/validator.key      the identity key and that share
//! cards/                           the secrets of cards
//! group-keys-NETWORK.json          the public group keys that the member has verified
//! member-records/ID                a copy of each member's public record
//! offline-change.json              see [`crate::OfflineChange`]
//! retained-identity.key            the identity key, while the member lacks its current share
//! backed-up-files.json             the secret files of the last run of `backup_command`
//! directory-id-*, vote-serial-*    public records of the votes, unless `id_directory` is set
//! ```

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::cards::get_card_directory;
use crate::shares::{KEY_FILE_NAME, get_epochs_directory, list_share_directories};
use crate::{SealingConfig, sync_path};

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

/// Returns the paths of the shares, including those whose erasure has begun.
pub fn list_share_files(key_directory: &KeyDirectory) -> Result<Vec<PathBuf>> {
    let directories = list_directory(&get_epochs_directory(key_directory))?;
    let mut paths = Vec::from_iter(directories.iter().map(|it| it.join(KEY_FILE_NAME)));
    paths.push(key_directory.key_file.clone());
    paths.retain(|path| path.exists());
    Ok(paths)
}

/// Makes every key file durable, and the files that describe a share.
pub fn sync_key_files(key_directory: &KeyDirectory) -> Result<()> {
    let mut paths = list_directory(&key_directory.get_path()?)?;
    paths.retain(|path| path.extension() == Some("key".as_ref()));
    paths.push(key_directory.key_file.clone());
    let mut directories = list_share_directories(key_directory)?;
    directories.push(get_card_directory(key_directory));
    for directory in directories {
        paths.extend(list_directory(&directory)?);
    }
    paths.retain(|path| path.is_file());
    process_all(&paths, |path| sync_path(path))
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
