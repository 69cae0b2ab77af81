//! Keeps in the data directory which heights the archive has had.
//!
//! A wrong bucket, a store without its volume and a lost `coverage` all look like a new archive.
//! Without this record, a start would take that for proof that the pruned blocks are gone.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use morrow_archive::Archive;
use morrow_crypto::Digest;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "archived-heights";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Contents {
    /// See [`Archive::list_expected_heights`].
    heights: Vec<(Digest, Range<u64>)>,
}

#[derive(Clone)]
pub(super) struct UploadRecord {
    pub path: PathBuf,
    stored: Option<Contents>,
}

impl UploadRecord {
    /// Gives `archive` the recorded heights, whatever its URL, because a new one may be mistyped.
    pub fn load(data_directory: &Path, archive: &Archive) -> Self {
        let path = data_directory.join(FILE_NAME);
        let result = fs::read(&path).and_then(|it| Ok(serde_json::from_slice::<Contents>(&it)?));
        if let Some(error) = (result.as_ref().err()).filter(|it| it.kind() != ErrorKind::NotFound) {
            tracing::warn!(%error, "cannot read {}", path.display());
        }
        let stored = result.ok();
        if let Some(contents) = &stored {
            archive.add_expected_heights(&contents.heights);
        }
        Self { path, stored }
    }

    /// Returns whether this directory has had an archive with objects.
    pub fn has_uploads(&self) -> bool {
        self.stored.is_some()
    }

    /// Stores the heights of `archive` if they have changed. Retention syncs the directory before it
    /// deletes a block.
    pub fn save(&mut self, archive: &Archive) -> io::Result<()> {
        let contents = Contents {
            heights: archive.list_expected_heights(),
        };
        if !contents.heights.is_empty() && self.stored.as_ref() != Some(&contents) {
            let temporary_path = self.path.with_added_extension("tmp");
            let mut file = (File::options().write(true).create(true).truncate(true))
                .mode(0o600)
                .open(&temporary_path)?;
            file.write_all(&serde_json::to_vec(&contents)?)?;
            file.sync_all()?;
            fs::rename(temporary_path, &self.path)?;
            self.stored = Some(contents);
        }
        Ok(())
    }
}
