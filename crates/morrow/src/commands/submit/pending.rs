//! Keeps the id of a single transfer on disk until its result has been reported, so that repeating
//! an interrupted command resumes the transfer.

use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use morrow_crypto::Digest;
use morrow_types::TransferId;

use super::generate_id;
use super::payment::Payment;
use crate::client::state_file::{rewrite_file, sync_parent_directory};

/// The file that holds the id of one payment's unfinished transfer.
pub struct PendingFile {
    path: PathBuf,
    lock: Option<File>,
}

impl PendingFile {
    /// The file is beside `state_path`, and named after the network and the contents.
    pub fn new(state_path: &Path, network_id: Digest, payment: &Payment) -> Self {
        let digest = payment.hash_contents(&network_id.0, &payment.memo);
        let name = hex::encode(&digest.0[..12]);
        Self {
            path: state_path.with_added_extension(name + ".pending"),
            lock: None,
        }
    }

    /// Returns the id of an unfinished earlier run, or else a new one. Either is durable.
    pub fn claim_id(&mut self) -> Result<TransferId> {
        self.read_or_write_id().with_context(|| {
            format!(
                "cannot keep the transfer's id in {}; nothing was submitted. Pass --state with a writable path, or your own --id",
                self.path.display()
            )
        })
    }

    fn read_or_write_id(&mut self) -> Result<TransferId> {
        let mut options = OpenOptions::new();
        let options = options.read(true).append(true).create(true);
        let mut file = options.open(&self.path)?;
        ensure!(
            file.try_lock().is_ok() && file.metadata()?.nlink() > 0,
            "another process is submitting the same payment"
        );
        let text = std::io::read_to_string(&file)?;
        let id = if text.is_empty() {
            let id = generate_id();
            file.write_all(format!("{id}\n").as_bytes())?;
            id
        } else {
            tracing::info!("resuming an earlier run of this payment, which reported no result");
            rewrite_file(&self.path, text.len() as u64)?;
            text.trim().parse()?
        };
        file.sync_all()?;
        sync_parent_directory(&self.path)?;
        self.lock = Some(file);
        Ok(id)
    }

    /// Removes the file if it holds `id`, so that the same command is a further payment.
    pub fn release_id(self, id: TransferId) -> Result<()> {
        if fs::read_to_string(&self.path).is_ok_and(|text| text.trim() == id.to_string()) {
            fs::remove_file(&self.path)
                .and_then(|()| sync_parent_directory(&self.path))
                .with_context(|| format!("cannot remove {}", self.path.display()))?;
        }
        Ok(())
    }
}
