//! Creates the files that a command writes again on each run, without destroying any other file.

use std::fs::{File, OpenOptions, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};

/// The length of the prefix of an existing file that is searched for the marker.
const MARKER_SEARCH_BYTES: u64 = 4096;
const PRIVATE_MODE: u32 = 0o600;

/// A format that a command writes.
pub struct OutputFormat {
    /// The format's name in error messages, such as "simulation trace".
    pub name: &'static str,
    /// Text in the first 4 KiB of every file of this format, and of no other format.
    pub marker: &'static str,
    /// Whether the file holds payments, and so gets mode 0600.
    pub is_private: bool,
}

/// Writes `bytes` to `file`, which is open at `path`, and makes a regular file durable.
pub fn write_durably(mut file: File, path: &Path, bytes: &[u8]) -> Result<()> {
    (file.write_all(bytes)).with_context(|| format!("cannot write {}", path.display()))?;
    if file.metadata()?.is_file() {
        morrow_keys::sync_path(path)?;
    }
    Ok(())
}

impl OutputFormat {
    /// Opens `path` for writing. An existing regular file is truncated only if it has this format.
    pub fn create_file(&self, path: &Path) -> Result<File> {
        (self.open_and_truncate(path)).with_context(|| format!("cannot create {}", path.display()))
    }

    fn open_and_truncate(&self, path: &Path) -> Result<File> {
        let mode = if self.is_private { PRIVATE_MODE } else { 0o666 };
        let mut options = OpenOptions::new();
        let file = options.write(true).create(true).mode(mode).open(path)?;
        if !file.metadata()?.is_file() {
            return Ok(file);
        }
        let mut prefix = Vec::new();
        (File::open(path)?.take(MARKER_SEARCH_BYTES)).read_to_end(&mut prefix)?;
        ensure!(
            prefix.is_empty() || String::from_utf8_lossy(&prefix).contains(self.marker),
            "the file exists and is not a {}; choose another path or remove the file",
            self.name
        );
        if self.is_private {
            file.set_permissions(Permissions::from_mode(PRIVATE_MODE))?;
        }
        file.set_len(0)?;
        Ok(file)
    }
}
