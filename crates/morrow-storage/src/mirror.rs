//! A file whose two halves hold the same bytes, so that one sync makes two distant copies durable.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use crate::DiskFile;
use crate::directory::File;
use crate::error::Result;

const PAGE_BYTES: u32 = 4_096;
/// The copies are not aligned alike, so that no volume can deduplicate their blocks.
const MISALIGNMENT_BYTES: u32 = 8;

/// Returns the capacity of each copy in a file that should have about `file_bytes`.
pub(crate) fn get_copy_capacity(file_bytes: u32) -> u32 {
    (file_bytes / 2).max(1).next_multiple_of(PAGE_BYTES) - MISALIGNMENT_BYTES
}

/// Preallocates the empty `file`, and returns a file of `capacity` bytes that writes both halves.
pub(crate) fn create_copies(file: &File, capacity: u32) -> Result<File> {
    let length = 2 * u64::from(capacity);
    file.preallocate(length)?;
    // The length locates the second copy, and preallocation can round it up.
    file.set_length(length)?;
    Ok(select_copies(file, 0..2, capacity.into()))
}

/// Returns the halves of `file`. If its length has changed, the second one is not a valid copy.
pub(crate) fn open_copies(file: &File) -> Result<[File; 2]> {
    let capacity = file.get_length()?.div_ceil(2);
    Ok([0..1, 1..2].map(|indexes| select_copies(file, indexes, capacity)))
}

fn select_copies(file: &File, indexes: Range<u64>, capacity: u64) -> File {
    file.wrap_handle(|handle| Copies {
        handle,
        indexes,
        capacity,
    })
}

/// Writes each copy in `indexes`, and reads the first of them.
struct Copies {
    handle: Arc<dyn DiskFile>,
    indexes: Range<u64>,
    capacity: u64,
}

impl DiskFile for Copies {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if offset + buffer.len() as u64 > self.capacity {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        (self.handle).read_at(self.indexes.start * self.capacity + offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset + bytes.len() as u64 > self.capacity {
            return Err(ErrorKind::FileTooLarge.into());
        }
        let mut offsets = (self.indexes.clone()).map(|index| index * self.capacity + offset);
        offsets.try_for_each(|offset| self.handle.write_at(offset, bytes))
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.capacity)
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn preallocate(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync()
    }

    fn get_creation_time_ns(&self) -> io::Result<Option<u128>> {
        self.handle.get_creation_time_ns()
    }
}
