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

use super::ArchiveUrl;

const FILE_NAME: &str = "archived-heights";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Contents {
    url: ArchiveUrl,
    /// See [`Archive::list_expected_heights`].
    heights: Vec<(Digest, Range<u64>)>,
}

#[derive(Clone)]
pub(super) struct UploadRecord {
    pub path: PathBuf,
    url: ArchiveUrl,
    stored: Option<Contents>,
}

impl UploadRecord {
    /// Gives `archive` the recorded heights, unless they are of another `url`.
    pub fn load(data_directory: &Path, url: &ArchiveUrl, archive: &Archive) -> Self {
        let path = data_directory.join(FILE_NAME);
        let result = fs::read(&path).and_then(|it| Ok(serde_json::from_slice::<Contents>(&it)?));
        if let Some(error) = (result.as_ref().err()).filter(|it| it.kind() != ErrorKind::NotFound) {
            tracing::warn!(%error, "cannot read {}", path.display());
        }
        let stored = result.ok();
        if let Some(contents) = stored.as_ref().filter(|it| it.url == *url) {
            archive.add_expected_heights(&contents.heights);
        }
        let url = url.clone();
        Self { path, url, stored }
    }

    /// Returns whether this directory has had an archive with objects, at any URL.
    pub fn has_uploads(&self) -> bool {
        self.stored.is_some()
    }

    /// Stores the heights of `archive` if they have changed. Retention syncs the directory before it
    /// deletes a block.
    pub fn save(&mut self, archive: &Archive) -> io::Result<()> {
        let contents = Contents {
            url: self.url.clone(),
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
