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
    /// `None` for a command, which neither begins an archive in another directory nor writes a marker.
    marker_path: Option<PathBuf>,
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
            marker_path: Some(data_directory.join(MARKER_NAME)),
            ..Self::for_command(archive_directory)
        }
    }

    pub fn for_command(archive_directory: PathBuf) -> Self {
        Self {
            archive_directory,
            marker_path: None,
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
        (self.marker_path.iter()).for_each(|it| write_marker(it, Path::new("")));
    }

    /// Fails if the directory has no objects, although the data directory records an upload to it.
    pub fn check_recorded_upload(&self) -> io::Result<()> {
        match read_marker(self.marker_path.as_deref())?.as_ref() == Some(&self.archive_directory) {
            true => self.check_directory(),
            false => Ok(()),
        }
    }

    /// Must precede a write. Records the first objects.
    pub fn check_directory(&self) -> io::Result<()> {
        let directory = &self.archive_directory;
        if !self.check_objects()? {
            return Ok(());
        }
        if let Some(marker_path) = &self.marker_path
            && read_marker(Some(marker_path))?.as_ref() != Some(directory)
        {
            (self.key_marker_path.iter().chain([marker_path]))
                .for_each(|it| write_marker(it, directory));
        }
        // They would stay below the mount point if the objects moved to a volume of their own.
        for path in [NEW_ARCHIVE_NAME, NEW_KEY_NAME].map(|it| directory.join(it)) {
            if path.exists()
                && let Err(error) = fs::remove_file(&path)
            {
                tracing::debug!(%error, "cannot delete {}", path.display());
            }
        }
        Ok(())
    }

    /// Fails if a node's read has found no object only because the volume may be unmounted.
    pub fn confirm_absence(&self) -> io::Result<()> {
        match self.marker_path {
            Some(_) => self.check_objects().map(drop),
            None => Ok(()),
        }
    }

    /// Returns whether the directory has objects. Fails if it has none, and is not known to be new.
    fn check_objects(&self) -> io::Result<bool> {
        let directory = &self.archive_directory;
        // The first upload writes a marker and deletes a permit only after its object, so this order
        // sees one of them.
        let marked_directory = match read_marker(self.marker_path.as_deref())? {
            None => read_marker(self.key_marker_path.as_deref())?,
            marked_directory => marked_directory,
        };
        let is_marked = marked_directory.as_ref() == Some(directory);
        let is_changed = !is_marked && marked_directory.is_some() && self.marker_path.is_some();
        let permit_path = directory.join(NEW_ARCHIVE_NAME);
        let is_new = is_changed
            || permit_path.try_exists()?
            || (!is_marked && directory.join(NEW_KEY_NAME).try_exists()?);
        for entry in directory.read_dir()? {
            if (entry?.file_name().to_string_lossy().parse::<Digest>()).is_ok() {
                return Ok(true);
            }
        }
        let evidence = match (is_new, is_marked) {
            (true, _) => return Ok(false),
            (false, true) => "this node has uploaded to it",
            (false, false) => "the archive key is not new",
        };
        Err(io::Error::other(format!(
            "{} has no objects, although {evidence}; mount its volume, or create the file {} if the archive is new or its objects are lost",
            directory.display(),
            permit_path.display()
        )))
    }
}

fn read_marker(path: Option<&Path>) -> io::Result<Option<PathBuf>> {
    match path.map(fs::read_to_string).transpose() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => Ok(result?.map(Into::into)),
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
