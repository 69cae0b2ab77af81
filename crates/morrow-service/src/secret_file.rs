//! Reads keys and tokens.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use zeroize::Zeroizing;

/// Reads a secret file, and refuses one that other users can access. Its group may read it, which
/// is how Kubernetes and systemd give a service a secret that root owns.
pub fn read_secret_file(path: &Path) -> Result<Zeroizing<Vec<u8>>> {
    let describe_failure = || format!("cannot read {}", path.display());
    let metadata = fs::metadata(path).with_context(describe_failure)?;
    let mode = metadata.permissions().mode() & 0o777;
    ensure!(
        mode & 0o037 == 0,
        "{0} holds a secret key but has mode {mode:o}; run `chmod 600 {0}`",
        path.display()
    );
    // `fs::read` allocates the file's size once, so no unzeroized copy remains.
    Ok(fs::read(path).with_context(describe_failure)?.into())
}
