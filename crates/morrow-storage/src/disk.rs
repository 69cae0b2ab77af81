//! The file system operations that storage needs.

use std::io;
use std::sync::Arc;

/// The size of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// The bytes that this process can still write.
    pub free_bytes: u64,
    /// The capacity.
    pub total_bytes: u64,
}

/// One flat directory. A change to its entries is durable only after [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    /// Opens a file, or returns `None` if it does not exist.
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>>;
    /// Creates an empty file that does not exist yet.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;
    /// Renames a file atomically, and replaces any file named `to`.
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    /// Gives a file the second name `to`, which does not exist yet.
    fn link_file(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file if it exists.
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Returns the file names in ascending order.
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Makes the directory's entries durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Returns the size of the volume.
    fn get_space(&self) -> io::Result<DiskSpace>;
    /// Returns how many more files the volume can hold.
    fn count_free_inodes(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
    /// Returns whether a failed read fails the operation, instead of counting as damage.
    fn is_strict(&self) -> bool {
        false
    }
    /// Like [`Self::is_strict`], for a vote log that is not marked as lost.
    fn requires_readable_votes(&self) -> bool {
        false
    }
}

/// An open file. A change is durable only after [`DiskFile::sync`].
pub trait DiskFile: Send + Sync {
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Writes all of `bytes`, and extends the file if necessary.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Returns the file's length.
    fn get_length(&self) -> io::Result<u64>;
    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;
    /// Extends the file to at least `length` with zeros, so that later syncs write no metadata.
    fn preallocate(&self, length: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync(&self) -> io::Result<()>;
    /// Returns when the file was created, which no copy preserves, if the file system records that.
    fn get_creation_time_ns(&self) -> io::Result<Option<u128>> {
        Ok(None)
    }
}

impl<T: Disk + ?Sized> Disk for Arc<T> {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        T::open_file(self, name)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        T::create_file(self, name)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        T::rename_file(self, from, to)
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        T::link_file(self, from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        T::remove_file(self, name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        T::list_files(self)
    }

    fn sync_directory(&self) -> io::Result<()> {
        T::sync_directory(self)
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        T::get_space(self)
    }

    fn count_free_inodes(&self) -> io::Result<u64> {
        T::count_free_inodes(self)
    }

    fn is_strict(&self) -> bool {
        T::is_strict(self)
    }

    fn requires_readable_votes(&self) -> bool {
        T::requires_readable_votes(self)
    }
}
