//! Keeps an existing data directory private to its owner.

use std::fs::{Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

/// The names of the files that storage writes, without their numbers.
const STORAGE_NAMES: &[&str] = &[
    "abandoned---.archive",
    "abandoned--data-.log",
    "abandoned--epochs.log",
    "archived-heights",
    "batch-loss",
    "data-.log",
    "data-.log.unsalvaged",
    "directory-id",
    "epochs.log",
    "epochs.log.damaged-",
    "evidence-copies.log",
    "evidence-copies.log.damaged-",
    "evidence.log",
    "evidence.log.damaged-",
    "index-.bin",
    "manifest",
    "protocol-version",
    "reserve-",
    "senders--.bin",
    "senders--.bin.unconfirmed",
    "senders--.bin.unconfirmed-",
    "timestamps.bin",
    "votes.log",
];
/// Entries that show no other purpose of the directory, and that root may own.
const NEUTRAL_NAMES: [&str; 4] = [
    "archive-directory",
    "confirmed-time",
    "documents",
    "lost+found",
];
/// Marks a directory that users share, such as `/tmp`.
const STICKY_BIT: u32 = 0o1000;

/// Removes the access of the group and other users from the storage files in `path`, and from the
/// directory itself unless it also serves another purpose.
pub fn restrict_directory(path: &Path) -> io::Result<()> {
    let directory_metadata = path.metadata()?;
    let (mut is_shared, mut exposed_name) = (directory_metadata.mode() & STICKY_BIT != 0, None);
    for entry in path.read_dir()? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if !is_storage_name(&name) || !entry.file_type()?.is_file() {
            is_shared |= !NEUTRAL_NAMES.contains(&name.as_str());
        } else if !restrict_to_owner(&entry.path(), &entry.metadata()?)? {
            exposed_name = Some(name);
        }
    }
    let is_private = match is_shared {
        true => directory_metadata.mode() & 0o007 == 0,
        false => restrict_to_owner(path, &directory_metadata)?,
    };
    match exposed_name {
        Some(name) if !is_private => {
            let message = format!("every user can access {name}, and this user does not own it");
            Err(io::Error::new(ErrorKind::PermissionDenied, message))
        }
        _ => Ok(()),
    }
}

pub fn is_storage_name(name: &str) -> bool {
    let name = name.replace(|character: char| character.is_ascii_digit(), "");
    STORAGE_NAMES.contains(&name.trim_end_matches(".tmp"))
}

/// Returns whether users outside the group are excluded. Only the owner can change a mode, and the
/// root directory of a mounted volume often belongs to root.
fn restrict_to_owner(path: &Path, metadata: &Metadata) -> io::Result<bool> {
    let mode = metadata.mode();
    if mode & 0o077 == 0 {
        return Ok(true);
    }
    match std::fs::set_permissions(path, Permissions::from_mode(mode & !0o077)) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(mode & 0o007 == 0),
        result => result.map(|()| true),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the modes of the files `names`, and then of their directory, which all start as 0755.
    fn restrict_files(names: &[&str]) -> Vec<u32> {
        let directory = tempfile::tempdir().unwrap();
        let paths = names
            .iter()
            .chain(&[""])
            .map(|name| directory.path().join(name));
        for path in paths.clone() {
            if !path.exists() {
                std::fs::write(&path, "").unwrap();
            }
            std::fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
        }
        restrict_directory(directory.path()).unwrap();
        Vec::from_iter(paths.map(|path| path.metadata().unwrap().mode() & 0o777))
    }

    #[test]
    fn foreign_file_and_its_directory_keep_their_modes() {
        let modes = restrict_files(&["data-0000000001.log", "notes.txt"]);
        assert_eq!(modes, [0o700, 0o755, 0o755]);
    }

    #[test]
    fn every_kind_of_storage_file_and_its_directory_become_private() {
        let names = [
            "senders-0000000001-0000000256.bin",
            "epochs.log",
            "epochs.log.damaged-0",
            "evidence.log.damaged-12",
            "batch-loss",
        ];
        assert_eq!(restrict_files(&names), [0o700; 6]);
        assert_eq!(restrict_files(&["lost+found"]), [0o755, 0o700]);
        assert_eq!(restrict_files(&["documents"]), [0o755, 0o700]);
    }
}
