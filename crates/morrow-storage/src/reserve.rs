//! Files that only hold bytes and inodes, for a start on a full volume.
//!
//! Such a start may delete a segment only once the sender index of its blocks is durable, so it
//! must write before it can free anything.

use crate::directory::Directory;
use crate::error::Result;
use crate::manifest::parse_segment_name;
use crate::store::Store;
use crate::{BlockReader, DiskSpace, SpaceLevel};

/// Covers the index files of two segments, a manifest, and the other files that a start replaces.
pub(crate) const RESERVED_INODE_COUNT: u64 = 24;
const LOW_INODE_COUNT: u64 = 1024;
/// An index entry has 14 bytes, and a stored transfer over 150. The reserve holds the index of two
/// segments, because the first can have batches that blocks of the second order.
const SEGMENT_BYTES_PER_RESERVED_BYTE: u32 = 4;

fn get_name(number: u64) -> String {
    format!("reserve-{number:02}")
}

impl Store {
    /// See [`BlockReader::check_space`]. A volume with few free inodes is low on space too.
    pub fn check_space(&self) -> Result<(SpaceLevel, DiskSpace)> {
        let space = self.directory.get_space()?;
        let level = match self.options.get_space_level(space) {
            SpaceLevel::Sufficient if self.directory.count_free_inodes()? < LOW_INODE_COUNT => {
                SpaceLevel::Low
            }
            level => level,
        };
        Ok((level, space))
    }
}

impl BlockReader {
    /// Completes the reserve, unless no segment could be deleted yet or space is exhausted. Returns
    /// whether the reserve is complete.
    pub fn create_reserve(&self) -> Result<bool> {
        let (directory, options) = (&self.store.directory, self.store.options);
        let names = directory.list_files()?;
        let segment_count = names.iter().filter_map(|it| parse_segment_name(it)).count();
        let byte_count = u64::from(
            options.segment_bytes / SEGMENT_BYTES_PER_RESERVED_BYTE + options.vote_log_bytes,
        );
        let mut space = directory.get_space()?;
        space.free_bytes = space.free_bytes.saturating_sub(2 * byte_count);
        if segment_count < 2
            || options.get_space_level(space) == SpaceLevel::Exhausted
            || directory.count_free_inodes()? < 2 * RESERVED_INODE_COUNT
        {
            return Ok(false);
        }
        for number in 0..RESERVED_INODE_COUNT {
            let file = match directory.open_file(&get_name(number))? {
                Some(file) => file,
                None => directory.create_file(&get_name(number))?,
            };
            file.preallocate(byte_count.div_ceil(RESERVED_INODE_COUNT))?;
        }
        directory.sync()?;
        Ok(true)
    }
}

pub(crate) fn release_reserve(directory: &Directory) -> Result<()> {
    (0..RESERVED_INODE_COUNT).try_for_each(|number| directory.remove_file(&get_name(number)))
}
