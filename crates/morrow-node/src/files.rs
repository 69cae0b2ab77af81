//! Creates files without overwriting, and keeps secret files private to their owner.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use zeroize::Zeroizing;

/// Creates and syncs a file. Fails if `path` exists.
pub fn create_public_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    create_file(path, contents.as_ref(), 0o644)
}

/// Creates and syncs a file that only its owner can read. Fails if `path` exists.
pub fn create_secret_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    create_file(path, contents.as_ref(), 0o600)
}

/// Reads a secret file, and refuses one that other users can access.
pub fn read_secret_file(path: &Path) -> Result<Zeroizing<Vec<u8>>> {
    let describe_failure = || format!("cannot read {}", path.display());
    let metadata = fs::metadata(path).with_context(describe_failure)?;
    let mode = metadata.permissions().mode() & 0o777;
    ensure!(
        mode & 0o077 == 0,
        "{0} holds a secret key but has mode {mode:o}; run `chmod 600 {0}`",
        path.display()
    );
    // `fs::read` allocates the file's size once, so no unzeroized copy remains.
    Ok(fs::read(path).with_context(describe_failure)?.into())
}

fn create_file(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    let write = || -> io::Result<()> {
        let directory = std::path::absolute(path)?.with_file_name("");
        fs::create_dir_all(&directory)?;
        let mut options = OpenOptions::new();
        let mut file = options.write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(contents)?;
        file.sync_all()?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}
