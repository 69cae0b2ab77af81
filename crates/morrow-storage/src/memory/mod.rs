//! A deterministic in-memory disk with fault injection.

mod file;
mod state;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{Rng, SeedableRng};
use rustix::io::Errno;

use state::{ReadFault, State, Volume};

/// An injected failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// One operation fails with `EIO`.
    Io,
    /// One operation fails with `ENOSPC`.
    NoSpace,
    /// This operation and all later ones fail with `EIO`, until [`MemoryDisk::lose_power`].
    PowerCut,
}

/// A handle to a simulated disk. Clones share the disk.
///
/// To kill a process, drop what [`crate::open`] returned: unsynced writes stay in the cache.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<State>>);

impl MemoryDisk {
    /// Returns an empty disk with no capacity limit.
    pub fn new() -> Self {
        Self::default()
    }

    /// Keeps, drops or tears each unsynced sector and directory change, as `seed` decides.
    pub fn lose_power(&self, seed: u64) {
        let mut volume = std::mem::take(&mut self.lock().volume);
        volume.lose_power(Some(&mut ChaCha8Rng::seed_from_u64(seed)));
        self.replace_volume(volume);
    }

    /// Returns an independent copy, unsynced writes included. It shares sectors until they change.
    pub fn take_snapshot(&self) -> Self {
        let snapshot = Self::new();
        snapshot.replace_volume(self.lock().volume.clone());
        snapshot
    }

    /// Returns an independent copy of only what is certain to survive a power loss now.
    pub fn take_durable_snapshot(&self) -> Self {
        let snapshot = self.take_snapshot();
        snapshot.lock().volume.lose_power(None);
        snapshot
    }

    /// Replaces the contents with those of `snapshot`, as a restored backup does.
    pub fn roll_back(&self, snapshot: &Self) {
        let volume = snapshot.lock().volume.clone();
        self.replace_volume(volume);
    }

    /// Removes every file.
    pub fn wipe(&self) {
        self.replace_volume(Volume::default());
    }

    /// Flips one bit of the file `name`. Returns false if there is no such bit.
    pub fn flip_bit(&self, name: &str, bit_index: u64) -> bool {
        let volume = &mut self.lock().volume;
        let inode = volume.names.get(name);
        let file = inode.and_then(|inode| volume.files.get_mut(inode));
        let file = file.filter(|file| bit_index / 8 < file.length as u64);
        file.map(|file| Arc::make_mut(file).flip_bit(bit_index as usize))
            .is_some()
    }

    /// Flips a written bit in one file whose name starts with `prefix`, as `seed` decides, and
    /// returns the file's name. The prefixes are `votes`, `data`, `index`, `manifest`, `evidence`.
    pub fn flip_random_bit(&self, prefix: &str, seed: u64) -> Option<String> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let state = self.lock();
        let Volume { names, files, .. } = &state.volume;
        let candidates: Vec<(&String, usize)> = names
            .iter()
            .map(|(name, inode)| (name, files[inode].get_written_length()))
            .filter(|(name, length)| name.starts_with(prefix) && *length > 0)
            .collect();
        let &(name, length) = candidates.get(draw_below(&mut random, candidates.len().max(1)))?;
        let name = name.clone();
        drop(state);
        let bit_index = draw_below(&mut random, length * 8);
        self.flip_bit(&name, bit_index as u64).then_some(name)
    }

    /// Lets `skipped_count` writes, syncs and directory changes succeed, and fails the next.
    pub fn fail_operation(&self, skipped_count: u64, fault: DiskFault) {
        let mut state = self.lock();
        state.operation_fault = Some((state.operation_count + skipped_count, fault));
    }

    /// Fails the next sync. Its writes stay readable, but no later sync makes them durable.
    pub fn fail_next_sync(&self, fault: DiskFault) {
        self.lock().sync_fault = Some(fault);
    }

    /// Fails the next `count` reads of the byte at `offset` in the file `name` with `errno`. Replaces
    /// the previous such fault.
    pub fn fail_reads(&self, name: &str, offset: u64, errno: Errno, count: u64) {
        let mut state = self.lock();
        state.read_fault = state.volume.names.get(name).map(|&inode| ReadFault {
            inode,
            offset,
            errno,
            remaining_count: count,
        });
    }

    /// Limits the total length of the files. A write past the limit fails with `ENOSPC`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.lock().capacity_bytes = capacity_bytes;
    }

    /// Limits the number of files. A creation past the limit fails with `ENOSPC`.
    pub fn set_inode_limit(&self, file_count: usize) {
        self.lock().inode_limit = Some(file_count);
    }

    /// Sets a limit that the free space does not show, like a user quota. A write past it fails with `EDQUOT`.
    pub fn set_quota(&self, quota_bytes: u64) {
        self.lock().quota_bytes = Some(quota_bytes);
    }

    /// Returns the total length of the files.
    pub fn get_used_bytes(&self) -> u64 {
        self.lock().volume.get_used_bytes()
    }

    /// Returns the number of writes, syncs and directory changes so far.
    pub fn get_operation_count(&self) -> u64 {
        self.lock().operation_count
    }

    /// Returns the number of file and directory syncs so far.
    pub fn get_sync_count(&self) -> u64 {
        self.lock().sync_count
    }

    /// Also cancels pending faults and invalidates open files.
    fn replace_volume(&self, volume: Volume) {
        let mut state = self.lock();
        state.volume = volume;
        state.generation += 1;
        state.operation_fault = None;
        state.sync_fault = None;
        state.read_fault = None;
        state.is_powered_off = false;
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn draw_below(random: &mut ChaCha8Rng, bound: usize) -> usize {
    (random.next_u64() % bound as u64) as usize
}
