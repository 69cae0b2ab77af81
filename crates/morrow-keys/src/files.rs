//! Creates files durably and without overwriting, and keeps secret files private to their owner.

use std::ffi::OsStr;
use std::fs::{File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use morrow_storage::create_directory;
use tempfile::NamedTempFile;

/// The characters that follow the prefix of a temporary name.
const RANDOM_NAME_LENGTH: usize = 6;

/// New files can be private to this process's user, so that must be the node's user.
/// A directory that root owns does not say who that is.
pub fn check_owner(directory: &Path) -> Result<()> {
    let owner_id = directory.metadata().map_or(0, |metadata| metadata.uid());
    let user_id = rustix::process::geteuid().as_raw();
    ensure!(
        owner_id == 0 || owner_id == user_id,
        "user id {owner_id} owns {}, and could not read the files that user id {user_id} creates; repeat this command with `sudo -u '#{owner_id}'`",
        directory.display()
    );
    Ok(())
}

/// Creates a file and its missing directories durably. Fails if `path` exists.
pub fn create_public_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    create_file(path, contents.as_ref(), 0o644)
}

/// Like [`create_public_file`], for a file that only its owner can read.
pub fn create_secret_file(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    create_file(path, contents.as_ref(), 0o600)
}

/// Creates a file that is durable on return, and complete or absent after an error or a crash.
/// `write` fills it under a temporary name. Fails if `path` exists or its directory does not.
pub fn create_file_atomically<T>(
    path: &Path,
    mode: u32,
    write: impl FnOnce(&mut NamedTempFile) -> Result<T>,
) -> Result<T> {
    create_with_prefix(path, ".tmp".as_ref(), mode, write)
}

/// Like [`create_file_atomically`], for a private file whose write is often interrupted. The temporary
/// name begins with that of `path`, and a later call deletes it, which fails a concurrent one.
pub fn create_large_file<T>(
    path: &Path,
    write: impl FnOnce(&mut NamedTempFile) -> Result<T>,
) -> Result<T> {
    let mut prefix = path.file_name().unwrap_or_default().to_owned();
    prefix.push(".partial-");
    // The creation reports an unusable directory.
    let entries = std::path::absolute(path)?.with_file_name("").read_dir();
    for entry in entries.into_iter().flatten().flatten() {
        let name = entry.file_name();
        let suffix = (name.as_encoded_bytes()).strip_prefix(prefix.as_encoded_bytes());
        if suffix.is_some_and(|it| it.len() == RANDOM_NAME_LENGTH) {
            std::fs::remove_file(entry.path())
                .with_context(|| format!("cannot delete {}", entry.path().display()))?;
        }
    }
    create_with_prefix(path, &prefix, 0o600, write)
}

fn create_with_prefix<T>(
    path: &Path,
    prefix: &OsStr,
    mode: u32,
    write: impl FnOnce(&mut NamedTempFile) -> Result<T>,
) -> Result<T> {
    let create = || {
        let directory = std::path::absolute(path)?.with_file_name("");
        let mut file = tempfile::Builder::new()
            .prefix(prefix)
            .rand_bytes(RANDOM_NAME_LENGTH)
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(&directory)?;
        let value = write(&mut file)?;
        // This also reports the errors that a network file system would defer to `close`.
        file.as_file().sync_all()?;
        file.persist_noclobber(path).map_err(|cause| cause.error)?;
        File::open(directory)?.sync_all()?;
        anyhow::Ok(value)
    };
    create().with_context(|| format!("cannot create {}", path.display()))
}

/// Makes the file or directory at `path` durable, with the entries that lead to it.
pub fn sync_path(path: &Path) -> Result<()> {
    let context = || format!("cannot sync {}", path.display());
    for ancestor in path.canonicalize().with_context(context)?.ancestors() {
        match File::open(ancestor).and_then(|file| file.sync_all()) {
            // A directory may be only searchable, and a read-only file system may have no sync.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::PermissionDenied
                        | ErrorKind::InvalidInput
                        | ErrorKind::ReadOnlyFilesystem
                ) => {}
            result => result.with_context(context)?,
        }
    }
    Ok(())
}

fn create_file(path: &Path, contents: &[u8], mode: u32) -> Result<()> {
    create_directory(&std::path::absolute(path)?.with_file_name(""), 0o777)?;
    create_file_atomically(path, mode, |file| Ok(file.write_all(contents)?))
}
