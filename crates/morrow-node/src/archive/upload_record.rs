//! Keeps in the data directory which heights the archive has had.
//!
//! A wrong bucket, a store without its volume and a lost `coverage` all look like a new archive.
//! Without this record, a start would take that for proof that the pruned blocks are gone.
//! A copy beside the archive key survives a wipe.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use morrow_archive::Archive;
use morrow_crypto::Digest;
use rangemap::RangeSet;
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
    copy_path: Option<PathBuf>,
    stored: Option<Contents>,
}

impl UploadRecord {
    /// Gives `archive` the recorded heights, whatever its URL, because a new one may be mistyped.
    pub fn load(data_directory: &Path, key_file: Option<&Path>, archive: &Archive) -> Self {
        let path = data_directory.join(FILE_NAME);
        let copy_path = key_file.map(|it| it.with_added_extension("heights"));
        if let Some(copy_path) = &copy_path
            && let Err(error) = restore_copy(copy_path, data_directory)
        {
            tracing::warn!(%error, "cannot restore {}", copy_path.display());
        }
        let result = fs::read(&path).and_then(|it| Ok(serde_json::from_slice::<Contents>(&it)?));
        if let Some(error) = (result.as_ref().err()).filter(|it| it.kind() != ErrorKind::NotFound) {
            tracing::warn!(%error, "cannot read {}", path.display());
        }
        let stored = result.ok();
        if let Some(contents) = &stored {
            archive.add_expected_heights(&contents.heights);
        }
        Self {
            path,
            copy_path,
            stored,
        }
    }

    /// Returns whether this directory has had an archive with objects.
    pub fn has_uploads(&self) -> bool {
        self.stored.is_some()
    }

    /// Returns the recorded heights below `first_height`.
    pub fn list_heights_below(&self, first_height: u64) -> RangeSet<u64> {
        let ranges = self.stored.iter().flat_map(|it| &it.heights);
        let ranges = ranges.map(|(_, it)| it.start..it.end.min(first_height));
        ranges.filter(|it| !it.is_empty()).collect()
    }

    /// Stores the heights of `archive` if they have changed. Retention syncs the directory before it
    /// deletes a block.
    pub fn save(&mut self, archive: &Archive) -> io::Result<()> {
        let contents = Contents {
            heights: archive.list_expected_heights(),
        };
        if !contents.heights.is_empty() && self.stored.as_ref() != Some(&contents) {
            let bytes = serde_json::to_vec(&contents)?;
            // The key's directory may be read-only.
            if let Some(path) = &self.copy_path
                && let Err(error) = replace_file(path, &bytes)
            {
                tracing::debug!(%error, "cannot write {}", path.display());
            }
            replace_file(&self.path, &bytes)?;
            self.stored = Some(contents);
        }
        Ok(())
    }
}

/// Restores the record only in a directory without segments, because in any other the operator has deleted it.
fn restore_copy(copy_path: &Path, data_directory: &Path) -> io::Result<()> {
    for entry in data_directory.read_dir()? {
        let name = entry?.file_name();
        if name == FILE_NAME || name.to_string_lossy().starts_with("data-") {
            return Ok(());
        }
    }
    match fs::read(copy_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        bytes => replace_file(&data_directory.join(FILE_NAME), &bytes?),
    }
}

fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    let mut file = (File::options().write(true).create(true).truncate(true))
        .mode(0o600)
        .open(&temporary_path)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)
}
