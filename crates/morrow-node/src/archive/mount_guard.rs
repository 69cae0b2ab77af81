//! Keeps a node from starting a second archive below the mount point of an unmounted volume.

use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use morrow_crypto::Digest;
use morrow_keys::create_file_atomically;

/// The file in the data directory with the path of the archive that this node has uploaded to.
const MARKER_NAME: &str = "archive-directory";

/// Refuses writes to a directory that has had objects, and now has none.
#[derive(Clone)]
pub(super) struct MountGuard {
    archive_directory: PathBuf,
    marker_path: PathBuf,
}

impl MountGuard {
    pub fn new(archive_directory: PathBuf, data_directory: &Path) -> Self {
        Self {
            archive_directory,
            marker_path: data_directory.join(MARKER_NAME),
        }
    }

    pub fn check_directory(&self) -> io::Result<()> {
        let (directory, path) = (&self.archive_directory, &self.marker_path);
        let marked_directory = match std::fs::read_to_string(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Some(PathBuf::from(result?)),
        };
        let is_marked = marked_directory.as_ref() == Some(directory);
        let mut has_generation = false;
        for entry in directory.read_dir()? {
            has_generation |= (entry?.file_name().to_string_lossy().parse::<Digest>()).is_ok();
        }
        if is_marked && !has_generation {
            return Err(io::Error::other(format!(
                "{} has no objects, although this node has uploaded to it; mount its volume, or delete {} if they are lost",
                directory.display(),
                path.display()
            )));
        }
        // A full disk can free space only after an upload, so the marker must not prevent one.
        if !is_marked
            && has_generation
            && let Err(error) = self.write_marker(marked_directory.is_some())
        {
            tracing::warn!(%error, "cannot write {}", path.display());
        }
        Ok(())
    }

    fn write_marker(&self, is_replacement: bool) -> anyhow::Result<()> {
        if is_replacement {
            std::fs::remove_file(&self.marker_path)?;
        }
        let text = self.archive_directory.as_os_str().as_encoded_bytes();
        create_file_atomically(&self.marker_path, 0o600, |file| Ok(file.write_all(text)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_that_has_lost_every_object_is_refused_until_the_marker_is_deleted() {
        let [archive, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let guard = MountGuard::new(archive.path().to_owned(), data.path());
        let generation = archive.path().join(Digest([1; 32]).to_string());
        guard.check_directory().unwrap();
        std::fs::create_dir(&generation).unwrap();
        guard.check_directory().unwrap();

        std::fs::rename(&generation, archive.path().join("lost+found")).unwrap();
        let message = guard.check_directory().unwrap_err().to_string();
        assert!(message.contains("mount its volume"), "{message}");
        let other = tempfile::tempdir().unwrap();
        (MountGuard::new(other.path().to_owned(), data.path()).check_directory()).unwrap();
        std::fs::remove_file(data.path().join(MARKER_NAME)).unwrap();
        guard.check_directory().unwrap();
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn known_issue_unmounted_volume_is_refused_after_a_wipe_of_the_data_directory() {
        let [archive, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let check = || MountGuard::new(archive.path().to_owned(), data.path()).check_directory();
        let generation = archive.path().join(Digest([1; 32]).to_string());
        std::fs::create_dir(&generation).unwrap();
        check().unwrap();
        std::fs::remove_dir(&generation).unwrap();
        check().unwrap_err();

        std::fs::remove_dir_all(data.path()).unwrap();
        std::fs::create_dir(data.path()).unwrap();
        assert!(
            check().is_err(),
            "known issue: uploads to the empty mount point are allowed"
        );
    }
}
