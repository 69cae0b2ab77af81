//! Keeps a node from starting a second archive below the mount point of an unmounted volume.
//!
//! An empty directory proves nothing, and the data directory can be lost with what it has recorded.
//! So an archive begins only in a directory that has the file [`NEW_KEY_NAME`] or [`NEW_ARCHIVE_NAME`].

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use morrow_crypto::Digest;
use morrow_keys::{create_file_atomically, sync_path};

/// The file in the data directory with the path of the archive that this node has uploaded to.
/// It is empty while the archive of a new key has no objects.
const MARKER_NAME: &str = "archive-directory";
/// The file in the archive's directory by which the operator permits a first upload.
const NEW_ARCHIVE_NAME: &str = "new-archive";
/// The file that a node creates there with a new key. That can be below a mount point, so it does not
/// override the record of an upload.
const NEW_KEY_NAME: &str = "awaits-first-upload";

/// Refuses writes to a directory without objects, unless the archive is known to be new.
#[derive(Clone)]
pub(super) struct MountGuard {
    archive_directory: PathBuf,
    marker_path: PathBuf,
    /// A copy of the marker, which shows a change of the directory after a wipe.
    key_marker_path: Option<PathBuf>,
}

/// Permits the first upload to `directory`, for any data directory.
pub(super) fn mark_new_archive(directory: &Path) {
    let path = directory.join(NEW_KEY_NAME);
    let create = || {
        File::create(&path)
            .map_err(Into::into)
            .and_then(|_| sync_path(&path))
    };
    if let Err(error) = create() {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
}

impl MountGuard {
    pub fn new(archive_directory: PathBuf, data_directory: &Path) -> Self {
        Self {
            archive_directory,
            marker_path: data_directory.join(MARKER_NAME),
            key_marker_path: None,
        }
    }

    /// Also keeps the marker beside `key_file`, if that directory is writable.
    pub fn with_key_file(mut self, key_file: Option<&Path>) -> Self {
        self.key_marker_path = key_file.map(|it| it.with_added_extension("directory"));
        self
    }

    /// Permits the first upload of a new key even if its directory is only created later.
    pub fn record_new_key(&self) {
        write_marker(&self.marker_path, Path::new(""));
    }

    /// Fails if the directory has no objects, although the data directory records an upload to it.
    pub fn check_recorded_upload(&self) -> io::Result<()> {
        match read_marker(&self.marker_path)?.as_ref() == Some(&self.archive_directory) {
            true => self.check_directory(),
            false => Ok(()),
        }
    }

    pub fn check_directory(&self) -> io::Result<()> {
        let (directory, marked_directory) =
            (&self.archive_directory, read_marker(&self.marker_path)?);
        let needs_marker = marked_directory.as_ref() != Some(directory);
        let marked_directory = match (marked_directory, &self.key_marker_path) {
            (None, Some(path)) => read_marker(path)?,
            (marked_directory, _) => marked_directory,
        };
        let is_marked = marked_directory.as_ref() == Some(directory);
        let (mut has_generation, mut permit_names) = (false, Vec::new());
        for entry in directory.read_dir()? {
            let name = entry?.file_name();
            has_generation |= name.to_string_lossy().parse::<Digest>().is_ok();
            permit_names.extend(
                [NEW_ARCHIVE_NAME, NEW_KEY_NAME]
                    .into_iter()
                    .find(|it| name == *it),
            );
        }
        let is_new = permit_names
            .iter()
            .any(|it| *it == NEW_ARCHIVE_NAME || !is_marked);
        let permit_path = directory.join(NEW_ARCHIVE_NAME);
        if has_generation {
            if needs_marker {
                (self.key_marker_path.iter().chain([&self.marker_path]))
                    .for_each(|it| write_marker(it, directory));
            }
            // They would stay below the mount point if the objects moved to a volume of their own.
            for path in permit_names.iter().map(|it| directory.join(it)) {
                if let Err(error) = fs::remove_file(&path) {
                    tracing::debug!(%error, "cannot delete {}", path.display());
                }
            }
        } else if !is_new && (is_marked || marked_directory.is_none()) {
            let evidence = match is_marked {
                true => "this node has uploaded to it",
                false => "the archive key is not new",
            };
            return Err(io::Error::other(format!(
                "{} has no objects, although {evidence}; mount its volume, or create the file {} if the archive is new or its objects are lost",
                directory.display(),
                permit_path.display()
            )));
        }
        Ok(())
    }
}

fn read_marker(path: &Path) -> io::Result<Option<PathBuf>> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result?.into())),
    }
}

/// A full disk can free space only after an upload, so a failure must not prevent one.
fn write_marker(path: &Path, directory: &Path) {
    let write = || {
        if path.try_exists()? {
            fs::remove_file(path)?;
        }
        let text = directory.as_os_str().as_encoded_bytes();
        create_file_atomically(path, 0o600, |file| Ok(file.write_all(text)?))
    };
    if let Err(error) = write() {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_that_has_lost_every_object_is_refused_until_it_is_marked_as_new() {
        let [archive, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let guard = MountGuard::new(archive.path().to_owned(), data.path());
        let generation = archive.path().join(Digest([1; 32]).to_string());
        mark_new_archive(archive.path());
        guard.check_directory().unwrap();
        fs::create_dir(&generation).unwrap();
        guard.check_directory().unwrap();

        fs::rename(&generation, archive.path().join("lost+found")).unwrap();
        let message = guard.check_directory().unwrap_err().to_string();
        assert!(message.contains("mount its volume"), "{message}");
        let other = tempfile::tempdir().unwrap();
        (MountGuard::new(other.path().to_owned(), data.path()).check_directory()).unwrap();
        File::create(archive.path().join("new-archive")).unwrap();
        guard.check_directory().unwrap();
    }

    #[test]
    fn unmounted_volume_is_refused_after_a_wipe_of_the_data_directory() {
        let [archive, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let check = || MountGuard::new(archive.path().to_owned(), data.path()).check_directory();
        let generation = archive.path().join(Digest([1; 32]).to_string());
        fs::create_dir(&generation).unwrap();
        check().unwrap();
        fs::remove_dir(&generation).unwrap();
        check().unwrap_err();

        fs::remove_dir_all(data.path()).unwrap();
        fs::create_dir(data.path()).unwrap();
        assert!(
            check().is_err(),
            "uploads to the empty mount point are allowed"
        );
    }

    #[test]
    fn first_start_before_the_mount_permits_no_upload_after_a_later_unmount() {
        let [archive, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let guard = MountGuard::new(archive.path().to_owned(), data.path());
        let generation = archive.path().join(Digest([1; 32]).to_string());
        fs::create_dir(&generation).unwrap();
        guard.check_directory().unwrap();
        // The unmount uncovers the file of the first start.
        fs::remove_dir(&generation).unwrap();
        mark_new_archive(archive.path());
        guard.check_directory().unwrap_err();
    }

    #[test]
    fn wiped_node_may_change_to_another_directory() {
        let [first, second, keys, data, wiped] = [(); 5].map(|()| tempfile::tempdir().unwrap());
        let check = |archive: &Path, data: &Path| {
            let guard = MountGuard::new(archive.to_owned(), data);
            (guard.with_key_file(Some(&keys.path().join("archive.key")))).check_directory()
        };
        let generation = first.path().join(Digest([1; 32]).to_string());
        fs::create_dir(&generation).unwrap();
        check(first.path(), data.path()).unwrap();
        fs::remove_dir(&generation).unwrap();
        check(first.path(), wiped.path()).unwrap_err();
        check(second.path(), wiped.path()).unwrap();
    }

    #[test]
    fn new_key_may_upload_to_a_directory_that_is_created_later() {
        let [parent, data] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let directory = parent.path().join("history");
        let guard = MountGuard::new(directory.clone(), data.path());
        mark_new_archive(&directory);
        guard.record_new_key();
        fs::create_dir(&directory).unwrap();
        guard.check_directory().unwrap();
    }
}
