//! The disk of a command whose result must reflect everything that is stored.

use std::io;
use std::sync::Arc;

use crate::{Disk, DiskFile, DiskSpace};

/// Turns each read error of a disk into [`crate::StorageError::ReadFailed`].
///
/// A node continues without unreadable data, because its peers have copies. A recovery would abandon it.
#[derive(Clone)]
pub struct StrictDisk<T>(pub T);

impl<T: Disk> Disk for StrictDisk<T> {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        self.0.open_file(name)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.0.create_file(name)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename_file(from, to)
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.link_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        self.0.get_space()
    }

    fn count_free_inodes(&self) -> io::Result<u64> {
        self.0.count_free_inodes()
    }

    fn is_strict(&self) -> bool {
        true
    }
}
