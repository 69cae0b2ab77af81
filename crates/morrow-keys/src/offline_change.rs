//! Records that a member has begun to replace a lost or stolen group key without the network.
//!
//! A thief can certify any handover with that key. So until the next generation, the validator
//! enters no later epoch, and erases no secret.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_crypto::{Digest, PublicShare};
use morrow_types::{Configuration, Genesis, read_text_file};
use serde::{Deserialize, Serialize};

use crate::KeyDirectory;

/// The contents of [`OfflineChange::FILE_NAME`].
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OfflineChange {
    /// The generation that the fresh key ends. The record has no effect in another.
    pub generation: Digest,
    /// The configuration that the change replaces.
    pub parent: Arc<Configuration>,
    /// The encryption keys of the cards that the member has written since. No earlier theft has their secrets.
    pub cards: Vec<PublicShare>,
}

impl OfflineChange {
    /// The file's name in the key directory.
    pub const FILE_NAME: &str = "offline-change.json";

    /// Returns the file's path.
    pub fn get_path(key_directory: &KeyDirectory) -> PathBuf {
        key_directory.key_file.with_file_name(Self::FILE_NAME)
    }

    /// Returns the record, if there is one for the latest generation of `genesis`.
    pub fn load(key_directory: &KeyDirectory, genesis: &Genesis) -> Result<Option<Self>> {
        let path = Self::get_path(key_directory);
        if matches!(path.try_exists(), Ok(false)) {
            return Ok(None);
        }
        let record: Self = serde_json::from_str(&read_text_file(&path)?)
            .with_context(|| format!("invalid {}", path.display()))?;
        Ok(Some(record).filter(|it| it.generation == genesis.to_network().generation))
    }
}
