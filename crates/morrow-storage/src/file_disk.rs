//! A directory of the operating system's file system.

mod permissions;

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use rustix::fs::{AtFlags, Dir, Mode, OFlags};

pub(crate) use self::permissions::is_storage_name;
use self::permissions::restrict_directory;
use crate::error::Result;
use crate::{Disk, DiskFile, DiskSpace, StorageError};

/// One page. Larger writes of zeros made later syncs slower (journal/storage-vote-log.md).
const PREALLOCATION_STEP_BYTES: usize = 4096;

/// A data directory. Names resolve against its descriptor, so a process whose directory was deleted
/// or moved never writes into a new one at the same path.
#[derive(Debug)]
pub struct FileDisk {
    /// The lock is on the directory itself, so there is no lock file to delete by mistake.
    directory: File,
    access: Access,
    requires_readable_votes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Access {
    ReadOnly,
    /// Files can be created, replaced and removed, but existing ones are only read.
    Shared,
    /// Existing files can be written too.
    Update,
    Exclusive,
}

impl FileDisk {
    /// Creates the directory if it is missing, makes it private to its owner, and locks it until the
    /// disk is dropped.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        create_directory(path, 0o700)?;
        let mut disk = Self::open_read_only(path)?;
        disk.directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StorageError::Locked(path.to_owned()),
            TryLockError::Error(cause) => to_error("lock directory", path, cause),
        })?;
        restrict_directory(path).map_err(|cause| to_error("restrict access to", path, cause))?;
        disk.access = Access::Exclusive;
        Ok(disk)
    }

    /// Opens an existing directory without the lock, so a validator may be running in it.
    pub fn open_read_only(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let directory =
            File::open(path.join(".")).map_err(|cause| to_error("open directory", path, cause))?;
        Ok(Self {
            directory,
            access: Access::ReadOnly,
            requires_readable_votes: false,
        })
    }

    /// Opens an existing directory to replace files in it, and neither locks it nor changes its mode.
    pub fn open_shared(path: impl AsRef<Path>) -> Result<Self> {
        Ok(Self {
            access: Access::Shared,
            ..Self::open_read_only(path)?
        })
    }

    /// Like [`Self::open_shared`], and opens existing files for writing.
    pub fn open_for_update(path: impl AsRef<Path>) -> Result<Self> {
        Ok(Self {
            access: Access::Update,
            ..Self::open_read_only(path)?
        })
    }

    /// Sets [`Disk::requires_readable_votes`], as a validator does.
    pub fn with_readable_votes(mut self) -> Self {
        self.requires_readable_votes = true;
        self
    }

    fn get_writable_directory(&self) -> io::Result<&File> {
        if self.access != Access::ReadOnly {
            return Ok(&self.directory);
        }
        Err(ErrorKind::ReadOnlyFilesystem.into())
    }
}

fn open_at(directory: &File, name: &str, flags: OFlags) -> io::Result<Arc<dyn DiskFile>> {
    let mode = Mode::from_raw_mode(0o600);
    let descriptor = rustix::fs::openat(directory, name, flags | OFlags::CLOEXEC, mode)?;
    Ok(Arc::new(File::from(descriptor)))
}

fn ignore_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn to_error(operation: &'static str, path: &Path, cause: io::Error) -> StorageError {
    StorageError::from_io(operation, &path.display().to_string(), cause)
}

/// Creates the directory `path` and its missing ancestors with `mode`, and syncs their entries.
pub fn create_directory(path: &Path, mode: u32) -> Result<()> {
    let create = || {
        let path = std::path::absolute(path)?;
        let missing_count = path.ancestors().take_while(|path| !path.exists()).count();
        DirBuilder::new().recursive(true).mode(mode).create(&path)?;
        let mut parents = path.ancestors().skip(1).take(missing_count);
        parents.try_for_each(|parent| File::open(parent)?.sync_all())
    };
    create().map_err(|cause| to_error("create directory", path, cause))
}

impl Disk for FileDisk {
    fn requires_readable_votes(&self) -> bool {
        self.requires_readable_votes
    }

    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let flags = match self.access {
            Access::ReadOnly | Access::Shared => OFlags::RDONLY,
            Access::Update | Access::Exclusive => OFlags::RDWR,
        };
        ignore_missing(open_at(&self.directory, name, flags))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL;
        open_at(self.get_writable_directory()?, name, flags)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let directory = self.get_writable_directory()?;
        Ok(rustix::fs::renameat(directory, from, directory, to)?)
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        let directory = self.get_writable_directory()?;
        Ok(rustix::fs::linkat(
            directory,
            from,
            directory,
            to,
            AtFlags::empty(),
        )?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let result = rustix::fs::unlinkat(self.get_writable_directory()?, name, AtFlags::empty());
        ignore_missing(result.map_err(io::Error::from)).map(drop)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Dir::read_from(&self.directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name != "." && name != "..");
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn count_free_inodes(&self) -> io::Result<u64> {
        let volume = rustix::fs::fstatvfs(&self.directory)?;
        // A file system that allocates inodes on demand reports a total of 0.
        Ok(if volume.f_files == 0 {
            u64::MAX
        } else {
            volume.f_favail
        })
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

    fn get_creation_time_ns(&self) -> io::Result<Option<u128>> {
        let time = self.metadata()?.created().ok();
        Ok(time.and_then(|time| Some(time.duration_since(UNIX_EPOCH).ok()?.as_nanos())))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }

    /// Writes zeros: `fallocate` leaves unwritten extents, whose conversion is a metadata change.
    fn preallocate(&self, length: u64) -> io::Result<()> {
        let mut offsets = (self.get_length()?..length).step_by(PREALLOCATION_STEP_BYTES);
        offsets.try_for_each(|offset| self.write_all_at(&[0; PREALLOCATION_STEP_BYTES], offset))
    }

    /// The kernel syncs a deleted file without an error, but no restart could read it.
    fn sync(&self) -> io::Result<()> {
        self.sync_data()?;
        match self.metadata()?.nlink() {
            0 => Err(io::Error::new(ErrorKind::NotFound, "the file was deleted")),
            _ => Ok(()),
        }
    }
}
