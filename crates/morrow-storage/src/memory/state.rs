//! A simulated directory, and the file system operations on it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

use super::file::FileImage;
use super::{DiskFault, MemoryDisk, draw_below};
use crate::{Disk, DiskFile, DiskSpace};

/// An atomic change of directory entries. `None` removes the name.
type Change = Vec<(String, Option<u64>)>;

#[derive(Clone, Default)]
pub(super) struct Volume {
    /// Files by inode number. A snapshot shares a file until one side changes it.
    pub files: BTreeMap<u64, Arc<FileImage>>,
    pub names: BTreeMap<String, u64>,
    synced_names: BTreeMap<String, u64>,
    unsynced_changes: Vec<Change>,
    next_inode: u64,
}

impl Volume {
    fn change_names(&mut self, change: Change) {
        apply_change(&mut self.names, &change);
        self.unsynced_changes.push(change);
    }

    fn sync_names(&mut self) {
        self.unsynced_changes.clear();
        self.synced_names.clone_from(&self.names);
        let inodes: Vec<u64> = self.names.values().copied().collect();
        self.files.retain(|inode, _| inodes.contains(inode));
    }

    /// Keeps what is durable. With `random`, any subset of the other changes survives too.
    pub fn lose_power(&mut self, mut random: Option<&mut ChaCha8Rng>) {
        self.names.clone_from(&self.synced_names);
        for change in &self.unsynced_changes {
            if random.as_mut().is_some_and(|r| draw_below(r, 2) == 0) {
                apply_change(&mut self.names, change);
            }
        }
        self.sync_names();
        for file in self.files.values_mut().filter(|file| !file.is_durable()) {
            Arc::make_mut(file).lose_power(random.as_deref_mut());
        }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.files.values().map(|file| file.length as u64).sum()
    }
}

fn apply_change(names: &mut BTreeMap<String, u64>, change: &Change) {
    for (name, inode) in change {
        match inode {
            Some(inode) => {
                // A rename moves the file from whichever of its earlier names has survived.
                if change.len() > 1 {
                    names.retain(|_, other| other != inode);
                }
                names.insert(name.clone(), *inode)
            }
            None => names.remove(name),
        };
    }
}

#[derive(Default)]
pub(super) struct State {
    pub volume: Volume,
    /// Increases when the volume is replaced. File handles of earlier generations fail.
    pub generation: u64,
    pub capacity_bytes: Option<u64>,
    pub quota_bytes: Option<u64>,
    pub inode_limit: Option<usize>,
    pub operation_count: u64,
    pub sync_count: u64,
    /// The number of the operation that fails.
    pub operation_fault: Option<(u64, DiskFault)>,
    pub sync_fault: Option<DiskFault>,
    pub read_fault: Option<ReadFault>,
    pub is_powered_off: bool,
}

/// The next `remaining_count` reads that include one byte of a file fail with `errno`.
pub(super) struct ReadFault {
    pub inode: u64,
    pub offset: u64,
    pub errno: Errno,
    pub remaining_count: u64,
}

impl State {
    /// Counts an operation that changes the disk, and fails it if a fault is due.
    fn start_operation(&mut self, is_sync: bool) -> io::Result<()> {
        let number = self.operation_count;
        self.operation_count += 1;
        self.sync_count += u64::from(is_sync);
        let fault = self.operation_fault.take_if(|(due, _)| *due == number);
        let fault = fault.map(|(_, fault)| fault);
        let fault = fault.or_else(|| self.sync_fault.take_if(|_| is_sync));
        self.is_powered_off |= fault == Some(DiskFault::PowerCut);
        match fault {
            Some(DiskFault::NoSpace) => Err(Errno::NOSPC.into()),
            None if !self.is_powered_off => Ok(()),
            _ => Err(Errno::IO.into()),
        }
    }
}

impl Disk for MemoryDisk {
    fn open_file(&self, name: &str) -> io::Result<Option<Arc<dyn DiskFile>>> {
        let state = self.lock();
        let inode = state.volume.names.get(name);
        Ok(inode.map(|&inode| MemoryFile::open(self, &state, inode)))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let mut state = self.lock();
        if (state.inode_limit).is_some_and(|limit| state.volume.names.len() >= limit) {
            return Err(Errno::NOSPC.into());
        }
        state.start_operation(false)?;
        let volume = &mut state.volume;
        if volume.names.contains_key(name) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        let inode = volume.next_inode;
        volume.next_inode += 1;
        volume.files.insert(inode, Arc::default());
        volume.change_names(vec![(name.to_owned(), Some(inode))]);
        Ok(MemoryFile::open(self, &state, inode))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.lock();
        state.start_operation(false)?;
        let inode = *state.volume.names.get(from).ok_or(ErrorKind::NotFound)?;
        let change = vec![(from.to_owned(), None), (to.to_owned(), Some(inode))];
        state.volume.change_names(change);
        Ok(())
    }

    fn link_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.lock();
        state.start_operation(false)?;
        let inode = *state.volume.names.get(from).ok_or(ErrorKind::NotFound)?;
        state
            .volume
            .change_names(vec![(to.to_owned(), Some(inode))]);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.lock();
        state.start_operation(false)?;
        state.volume.change_names(vec![(name.to_owned(), None)]);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock().volume.names.keys().cloned().collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.lock();
        state.start_operation(true)?;
        state.volume.sync_names();
        Ok(())
    }

    fn count_free_inodes(&self) -> io::Result<u64> {
        let state = self.lock();
        let limit = state.inode_limit.unwrap_or(usize::MAX);
        Ok(limit.saturating_sub(state.volume.names.len()) as u64)
    }

    fn get_space(&self) -> io::Result<DiskSpace> {
        let state = self.lock();
        let total_bytes = state.capacity_bytes.unwrap_or(u64::MAX);
        Ok(DiskSpace {
            free_bytes: total_bytes.saturating_sub(state.volume.get_used_bytes()),
            total_bytes,
        })
    }
}

struct MemoryFile {
    disk: MemoryDisk,
    generation: u64,
    inode: u64,
}

impl MemoryFile {
    fn open(disk: &MemoryDisk, state: &State, inode: u64) -> Arc<dyn DiskFile> {
        Arc::new(Self {
            disk: disk.clone(),
            generation: state.generation,
            inode,
        })
    }

    /// A deleted file, or one opened before a power loss, behaves as an unreadable one.
    fn get_image<'a>(&self, state: &'a mut State) -> io::Result<&'a mut Arc<FileImage>> {
        let image = state.volume.files.get_mut(&self.inode);
        let image = image.filter(|_| state.generation == self.generation);
        image.ok_or_else(|| Errno::IO.into())
    }

    /// Applies `change`, after which the file has at least `length` bytes.
    fn change(&self, length: u64, change: impl FnOnce(&mut FileImage)) -> io::Result<()> {
        let mut state = self.disk.lock();
        state.start_operation(false)?;
        let added_bytes = length.saturating_sub(self.get_image(&mut state)?.length as u64);
        let exceeds_limit =
            |limit: u64| added_bytes > limit.saturating_sub(state.volume.get_used_bytes());
        if state.capacity_bytes.is_some_and(exceeds_limit) {
            return Err(Errno::NOSPC.into());
        }
        if state.quota_bytes.is_some_and(exceeds_limit) {
            return Err(Errno::DQUOT.into());
        }
        change(Arc::make_mut(self.get_image(&mut state)?));
        Ok(())
    }
}

impl DiskFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = self.disk.lock();
        if let Some(fault) = &mut state.read_fault
            && fault.inode == self.inode
            && (offset..offset + buffer.len() as u64).contains(&fault.offset)
            && fault.remaining_count > 0
        {
            fault.remaining_count -= 1;
            return Err(fault.errno.into());
        }
        let image = self.get_image(&mut state)?;
        if offset + buffer.len() as u64 > image.length as u64 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        image.read(offset as usize, buffer);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let end = offset + bytes.len() as u64;
        self.change(end, |image| image.write(offset as usize, bytes))
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.get_image(&mut self.disk.lock())?.length as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.change(length, |image| image.set_length(length as usize))
    }

    fn preallocate(&self, length: u64) -> io::Result<()> {
        self.change(length, |image| {
            image.length = image.length.max(length as usize);
        })
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.lock();
        let result = state.start_operation(true);
        let is_powered_off = state.is_powered_off;
        let image = Arc::make_mut(self.get_image(&mut state)?);
        match result {
            Ok(()) => image.sync(),
            Err(_) if is_powered_off => {}
            Err(_) => image.fail_sync(),
        }
        result
    }
}
