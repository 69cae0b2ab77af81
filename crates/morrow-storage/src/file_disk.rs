//! A directory of the operating system's file system.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::error::Result;
use crate::{Disk, DiskFile, DiskSpace, StorageError};

/// The size of one write of zeros. The kernel sizes a cached page after the write that creates it
/// and writes a dirty page back whole, so larger writes would make every later sync slower.
const PREALLOCATION_STEP_BYTES: usize = 4096;

/// A data directory.
#[derive(Debug)]
pub struct FileDisk {
    path: PathBuf,
    /// The lock is on the directory itself, so there is no lock file to delete by mistake.
    directory: File,
    is_writable: bool,
}

impl FileDisk {
    /// Creates the directory if it is missing, and locks it until the disk is dropped.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        create_directory(path).map_err(|cause| to_error("create directory", path, cause))?;
        let mut disk = Self::open_read_only(path)?;
        disk.directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StorageError::Locked(path.to_owned()),
            TryLockError::Error(cause) => to_error("lock directory", path, cause),
        })?;
        disk.is_writable = true;
        Ok(disk)
    }

    /// Opens an existing directory without the lock, so a validator may be running in it.
    pub fn open_read_only(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let directory =
            File::open(path.join(".")).map_err(|cause| to_error("open directory", path, cause))?;
        Ok(Self {
            path: path.to_owned(),
            directory,
            is_writable: false,
        })
    }

    fn get_writable_path(&self, name: &str) -> io::Result<PathBuf> {
        if self.is_writable {
            return Ok(self.path.join(name));
        }
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }
}

fn to_error(operation: &'static str, path: &Path, cause: io::Error) -> StorageError {
    StorageError::from_io(operation, &path.display().to_string(), cause)
}

/// Creates `path` and its missing ancestors durably.
fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
    fs::create_dir_all(&path)?;
    let mut parents = path.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

impl Disk for FileDisk {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let path = self.path.join(name);
        match File::options()
            .read(true)
            .write(self.is_writable)
            .open(path)
        {
            Ok(file) => Ok(Some(Arc::new(file))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(Arc::new(File::create_new(self.get_writable_path(name)?)?))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.get_writable_path(from)?, self.path.join(to))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        match fs::remove_file(self.get_writable_path(name)?) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        let volume = rustix::fs::fstatvfs(&self.directory)?;
        Ok(DiskSpace {
            free_bytes: volume.f_bavail.saturating_mul(volume.f_frsize),
            total_bytes: volume.f_blocks.saturating_mul(volume.f_frsize),
        })
    }
}

impl DiskFile for File {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    /// Writes zeros: `fallocate` leaves unwritten extents, whose conversion is a metadata change.
    fn preallocate(&self, length: u64) -> io::Result<()> {
        let mut offsets = (self.get_length()?..length).step_by(PREALLOCATION_STEP_BYTES);
        offsets.try_for_each(|offset| self.write_all_at(&[0; PREALLOCATION_STEP_BYTES], offset))
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}
