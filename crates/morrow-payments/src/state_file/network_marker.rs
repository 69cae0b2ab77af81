//! The file beside the database that names the network on which it pays.
//!
//! A backup from before the first use names no network, and equals the state file of a new key. The
//! marker outlasts a restore of that backup.

use std::fs::{self, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use morrow_crypto::{Digest, PublicKey};
use tempfile::NamedTempFile;

use super::file::sync_parent_directory;

pub struct NetworkMarker {
    path: PathBuf,
    sender: PublicKey,
    /// The contents of the file, unless it is missing or belongs to another key.
    network_id: Option<Digest>,
}

impl NetworkMarker {
    pub fn read_file(database_path: &Path, sender: PublicKey) -> Result<Self> {
        let path = database_path.with_added_extension("network");
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let id_text = text.trim().strip_prefix(&format!("{sender} "));
        Ok(Self {
            network_id: id_text.and_then(|it| it.parse().ok()),
            path,
            sender,
        })
    }

    pub fn get_network_id(&self) -> Option<Digest> {
        self.network_id
    }

    pub fn set_network_id(&mut self, network_id: Digest) -> Result<()> {
        if self.network_id == Some(network_id) {
            return Ok(());
        }
        let replace_file = || {
            let mut file = NamedTempFile::new_in(self.path.with_file_name(""))?;
            writeln!(file, "{} {network_id}", self.sender)?;
            // It has no secret, and root may write it for a gateway that runs as another user.
            file.as_file()
                .set_permissions(Permissions::from_mode(0o644))?;
            file.as_file().sync_all()?;
            file.persist(&self.path).map_err(|cause| cause.error)?;
            sync_parent_directory(&self.path)
        };
        replace_file().with_context(|| format!("cannot write {}", self.path.display()))?;
        self.network_id = Some(network_id);
        Ok(())
    }
}
