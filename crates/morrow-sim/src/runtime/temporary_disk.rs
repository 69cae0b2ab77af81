//! A disk without faults whose files are outside the process's memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, MutexGuard};

use morrow_storage::{Disk, DiskFile, DiskSpace};

type Files = BTreeMap<String, Arc<dyn DiskFile>>;

/// Its files are unlinked from the start, so a killed run leaves none behind.
#[derive(Default)]
pub(super) struct TemporaryDisk(Mutex<Files>);

struct TemporaryFile(File);

impl TemporaryDisk {
    fn lock_files(&self) -> MutexGuard<'_, Files> {
        self.0.lock().expect("a run has one thread")
    }
}

impl Disk for TemporaryDisk {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        Ok(self.lock_files().get(name).cloned())
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = Arc::new(TemporaryFile(tempfile::tempfile()?));
        self.lock_files().insert(name.to_owned(), file.clone());
        Ok(file)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let file = self.lock_files().remove(from).ok_or(ErrorKind::NotFound)?;
        self.lock_files().insert(to.to_owned(), file);
        Ok(())
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        let file = self
            .lock_files()
            .get(from)
            .cloned()
            .ok_or(ErrorKind::NotFound)?;
        self.lock_files().insert(to.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.lock_files().remove(name);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock_files().keys().cloned().collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    /// The host's free space must not influence a run.
    fn get_space(&self) -> io::Result<DiskSpace> {
        Ok(DiskSpace {
            free_bytes: u64::MAX,
            total_bytes: u64::MAX,
        })
    }
}

impl DiskFile for TemporaryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }

    fn preallocate(&self, length: u64) -> io::Result<()> {
        self.set_length(length.max(self.get_length()?))
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
