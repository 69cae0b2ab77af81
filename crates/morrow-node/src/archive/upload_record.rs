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
    /// Those of both files at the start.
    loaded_heights: Vec<(Digest, Range<u64>)>,
    stored: Option<Contents>,
}

impl UploadRecord {
    /// Gives `archive` the recorded heights, whatever its URL, because a new one may be mistyped.
    pub fn load(data_directory: &Path, key_file: Option<&Path>, archive: &Archive) -> Self {
        let path = data_directory.join(FILE_NAME);
        let copy_path = key_file.map(|it| it.with_added_extension("heights"));
        let stored = read_contents(&path);
        // Either file can be missing, or come from an earlier backup.
        let records =
            (stored.clone().into_iter()).chain(copy_path.as_deref().and_then(read_contents));
        let loaded_heights = Vec::from_iter(records.flat_map(|it| it.heights));
        archive.add_expected_heights(&loaded_heights);
        Self {
            path,
            copy_path,
            loaded_heights,
            stored,
        }
    }

    /// Names the files that the operator deletes to give up the recorded heights.
    pub fn format_paths(&self) -> String {
        let paths = std::iter::once(&self.path).chain(&self.copy_path);
        Vec::from_iter(paths.map(|it| it.display().to_string())).join(" and ")
    }

    /// Returns whether this node has had an archive with objects.
    pub fn has_uploads(&self) -> bool {
        !self.loaded_heights.is_empty()
    }

    /// Returns the recorded heights below `first_height`.
    pub fn list_heights_below(&self, first_height: u64) -> RangeSet<u64> {
        let ranges = self.loaded_heights.iter();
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

fn read_contents(path: &Path) -> Option<Contents> {
    let result = fs::read(path).and_then(|it| Ok(serde_json::from_slice(&it)?));
    if let Some(error) = (result.as_ref().err()).filter(|it| it.kind() != ErrorKind::NotFound) {
        tracing::warn!(%error, "cannot read {}", path.display());
    }
    result.ok()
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
