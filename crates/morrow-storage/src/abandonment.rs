//! Removes the blocks that a new generation has abandoned, after copying them to archives.
//!
//! Segments are never rewritten. A [`FrameKind::Truncation`] frame instead voids the earlier frames
//! of higher blocks, so that they also stay away when a start rebuilds the manifest.

use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use morrow_types::{CertifiedHeader, EpochRecord, Height, LogRecord, Network, ValidatorIndex};

use crate::directory::{Directory, File};
use crate::error::{Result, ignore_damage};
use crate::frame::FrameKind;
use crate::layout::SegmentStart;
use crate::log_file::LogFile;
use crate::manifest::get_segment_name;
use crate::permanent_log::{Contents, PermanentLog};
use crate::recovery::{replay_segments, restore_checkpoint};
use crate::store::Store;
use crate::vote_log::read_vote_log;
use crate::{ArchiveError, BlockReader, Disk, Options, VoteLog, batch_loss, export_archive};

/// A data directory that may belong to an ended generation. Every step can be interrupted and repeated.
pub struct UnopenedDirectory {
    directory: Directory,
    network: Network,
}

/// What [`UnopenedDirectory::abandon_blocks`] has removed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AbandonedBlocks {
    /// The highest block that stays, or 0.
    pub kept_height: Height,
    /// The archives in the data directory that hold the removed blocks.
    pub archive_names: Vec<String>,
}

impl UnopenedDirectory {
    /// Takes the arguments of [`crate::open`], and reads nothing.
    pub fn new(disk: impl Disk + 'static, network: &Network, validator: ValidatorIndex) -> Self {
        Self {
            directory: Directory::new(disk, network.id, Some(validator)),
            network: *network,
        }
    }

    /// Returns what a start would restore from the vote log.
    pub fn read_vote_log(&self) -> Result<Vec<LogRecord>> {
        read_vote_log(&self.directory)
    }

    /// Returns the intact records of the epoch log.
    pub fn read_epochs(&self) -> Result<Vec<EpochRecord>> {
        Ok(Contents::read(&self.directory)?.records)
    }

    /// Returns the highest intact header.
    pub fn read_last_header(&self) -> Result<Option<CertifiedHeader>> {
        let blocks = self.replay_blocks(self.directory.to_read_only())?;
        Ok(restore_checkpoint(&blocks.reader.store)?.map(|block| block.certified))
    }

    /// Atomically replaces the vote log with `records`.
    pub fn replace_vote_log(&self, records: Vec<LogRecord>) -> Result<()> {
        // It names a view of the replaced log.
        self.directory.remove_file(batch_loss::FILE_NAME)?;
        VoteLog::create(self.directory.clone(), records, 0).map(drop)
    }

    /// Archives and removes the blocks and handovers whose header `is_abandoned`, which must then
    /// hold for every higher one. It also removes all unordered batches and pending changes.
    pub fn abandon_blocks(
        &self,
        is_abandoned: impl Fn(&CertifiedHeader) -> bool,
    ) -> Result<AbandonedBlocks, ArchiveError> {
        let mut epochs = Contents::<EpochRecord>::read(&self.directory)?;
        self.directory.sync()?;
        epochs.quarantine_damage(&self.directory)?;
        let blocks = self.replay_blocks(self.directory.clone())?;
        let kept_height = blocks.find_kept_height(&is_abandoned)?;
        let archive_names = blocks.archive_blocks_above(kept_height)?;
        blocks.write_truncation(kept_height)?;
        // A repeated call needs the keys of these handovers for as long as their blocks are stored.
        epochs.records.retain(|record| {
            (record.get_handover()).is_some_and(|handover| !is_abandoned(&handover.certified))
        });
        PermanentLog::write_file(&self.directory, &epochs.records)?;
        Ok(AbandonedBlocks {
            kept_height,
            archive_names,
        })
    }

    fn replay_blocks(&self, directory: Directory) -> Result<ReplayedBlocks> {
        let store = Arc::new(Store::new(directory, self.network, Options::default()));
        Ok(ReplayedBlocks {
            next_segment: replay_segments(&store)?.next_segment,
            reader: BlockReader { store },
        })
    }
}

struct ReplayedBlocks {
    reader: BlockReader,
    next_segment: u32,
}

impl ReplayedBlocks {
    fn find_kept_height(&self, is_abandoned: impl Fn(&CertifiedHeader) -> bool) -> Result<Height> {
        let is_kept = |height| {
            let header = self.reader.read_header(Height(height))?;
            Ok(header.is_some_and(|header| !is_abandoned(&header)))
        };
        // A damaged block leaves the catalog, so each repetition searches fewer blocks.
        loop {
            if let Some(height) = ignore_damage(self.reader.store.find_last_block(is_kept))? {
                return Ok(Height(height.unwrap_or(0)));
            }
        }
    }

    fn archive_blocks_above(&self, mut height: Height) -> Result<Vec<String>, ArchiveError> {
        let mut names = Vec::new();
        while let Some(held) = (self.reader.list_held().into_iter()).find(|it| *it.end() > height) {
            match self.write_archive(height.plus(1).max(*held.start())..=*held.end()) {
                Ok(name) => {
                    names.push(name);
                    height = *held.end();
                }
                // The damaged block now divides the range.
                Err(ArchiveError::Storage(crate::StorageError::Damaged(_))) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(names)
    }

    fn write_archive(&self, heights: RangeInclusive<Height>) -> Result<String, ArchiveError> {
        const TEMPORARY_NAME: &str = "abandoned-0-0-0.archive.tmp";
        let (directory, (first, last)) = (&self.reader.store.directory, heights.into_inner());
        directory.remove_file(TEMPORARY_NAME)?;
        let mut file = directory.create_file(TEMPORARY_NAME)?;
        let writer = FileWriter {
            file: &file,
            offset: 0,
        };
        export_archive(&self.reader, first..=last, BufWriter::new(writer))?;
        file.sync()?;
        // Two generations can abandon the same heights, but not with the same timestamps.
        let certified = (self.reader.read_header(last)?).ok_or(ArchiveError::Unavailable(last))?;
        let timestamp_ms = certified.header.timestamp_ms;
        let name = format!("abandoned-{timestamp_ms}-{first}-{last}.archive");
        directory.rename_file(&mut file, &name)?;
        directory.sync()?;
        Ok(name)
    }

    fn write_truncation(&self, kept_height: Height) -> Result<()> {
        let (store, number) = (&self.reader.store, self.next_segment);
        let start = SegmentStart {
            height: kept_height,
            oldest_referenced_segment: number,
            first_height: self.reader.get_first_height().min(kept_height.plus(1)),
        };
        let fill = |file: &mut LogFile| {
            file.append_value(FrameKind::SegmentStart, &start)?;
            (file.append_value(FrameKind::Truncation, &kept_height)).map(drop)
        };
        LogFile::create(&store.directory, &get_segment_name(number), number, fill).map(drop)
    }
}

struct FileWriter<'a> {
    file: &'a File,
    offset: u64,
}

impl Write for FileWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (self.file.write_at(self.offset, bytes)).map_err(io::Error::other)?;
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
