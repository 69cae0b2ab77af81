//! Removes the blocks that a new generation has abandoned, after copying them to archives.
//!
//! Segments are never rewritten. A [`FrameKind::Truncation`] frame instead voids the earlier frames
//! of higher blocks, so that they also stay away when a start rebuilds the manifest.

use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use morrow_types::{
    CertifiedHeader, EpochRecord, Height, LogRecord, LogVerifier, Network, ValidatorIndex,
};

use crate::directory::{Directory, File};
use crate::error::{Result, ignore_damage};
use crate::frame::FrameKind;
use crate::layout::SegmentStart;
use crate::log_file::LogFile;
use crate::manifest::{get_segment_name, parse_segment_name};
use crate::permanent_log::{Contents, PermanentLog, PermanentRecord};
use crate::recovery::{replay_segments, restore_checkpoint};
use crate::retention::read_segment_start;
use crate::store::Store;
use crate::timestamps::truncate_timestamps;
use crate::vote_log::read_vote_log;
use crate::{ArchiveError, BlockReader, Disk, Options, VoteLog, batch_loss, export_archive};

/// A data directory that may belong to an ended generation. Every step can be interrupted and repeated.
pub struct UnopenedDirectory {
    directory: Directory,
    network: Network,
    verifier: Option<LogVerifier>,
}

/// What [`UnopenedDirectory::abandon_blocks`] has removed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AbandonedBlocks {
    /// The highest block that stays, or 0.
    pub kept_height: Height,
    /// The archives in the data directory that hold the removed blocks, or the links to their segments.
    pub archive_names: Vec<String>,
}

impl UnopenedDirectory {
    /// Takes the arguments of [`crate::open`], and reads nothing.
    pub fn new(disk: impl Disk + 'static, network: &Network, validator: ValidatorIndex) -> Self {
        Self {
            directory: Directory::new(disk, network.id, Some(validator)),
            network: *network,
            verifier: None,
        }
    }

    /// Adds the `verifier` of [`crate::open_verified`].
    pub fn with_verifier(self, verifier: &LogVerifier) -> Self {
        Self {
            verifier: Some(verifier.clone()),
            ..self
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

    /// Returns the highest intact header that satisfies `predicate`, which must then hold for every
    /// lower one.
    pub fn find_last_header(
        &self,
        predicate: impl Fn(&CertifiedHeader) -> bool,
    ) -> Result<Option<CertifiedHeader>> {
        (self.replay_blocks(self.directory.to_read_only())?).find_last_header(predicate)
    }

    /// Returns the timestamp of the block at `height`, which may be pruned, if it is known.
    pub fn read_timestamp_ms(&self, height: Height) -> Result<Option<u64>> {
        let blocks = self.replay_blocks(self.directory.to_read_only())?;
        blocks.reader.read_timestamp_ms(height)
    }

    /// Atomically replaces the vote log with `records`.
    pub fn replace_vote_log(&self, records: Vec<LogRecord>) -> Result<()> {
        // It names a view of the replaced log.
        self.directory.remove_file(batch_loss::FILE_NAME)?;
        VoteLog::create(self.directory.clone(), records, 0).map(drop)
    }

    /// Archives and removes the blocks and handovers whose header `is_abandoned`, which must then
    /// hold for every higher one. It also removes all unordered batches and pending changes.
    ///
    /// An unreadable block can be the last copy of a kept one. So it is voided only above an abandoned
    /// header, or above the first of `kept_heights` that agrees with all readable headers.
    /// `kept_heights` are those of the generations that the directory may have missed.
    pub fn abandon_blocks(
        &self,
        is_abandoned: impl Fn(&CertifiedHeader) -> bool,
        kept_heights: &[Height],
    ) -> Result<AbandonedBlocks, ArchiveError> {
        let mut epochs = Contents::<EpochRecord>::read(&self.directory)?;
        self.directory.sync()?;
        epochs.quarantine_damage(&self.directory)?;
        let blocks = self.replay_blocks(self.directory.clone())?;
        let kept_height = (blocks.find_last_header(|it| !is_abandoned(it))?)
            .map_or(Height(0), |it| it.header.height);
        let archive_names = match blocks.link_large_segments(kept_height)? {
            Some(names) => names,
            None => blocks.archive_blocks_above(kept_height)?,
        };

        let (abandoned_handovers, kept_handovers): (Vec<_>, Vec<_>) = (epochs.records.iter())
            .filter_map(|record| Some(record.get_handover()?.certified))
            .partition(&is_abandoned);
        let first_abandoned = (blocks.find_held_above(kept_height).map(|it| *it.start()))
            .into_iter()
            .chain(abandoned_handovers.iter().map(|it| it.header.height))
            .filter(|height| *height > kept_height)
            .min();
        let is_below_abandoned = |height: &Height| first_abandoned.is_none_or(|it| *height < it);
        let last_verified = (kept_handovers.iter().map(|it| it.header.height))
            .filter(is_below_abandoned)
            .fold(kept_height, Height::max);
        let generation_end = (kept_heights.iter().copied())
            .find(|height| *height >= last_verified && is_below_abandoned(height));
        let last_height = generation_end.or(first_abandoned.map(|it| it.minus(1)));
        if last_height.is_some() {
            truncate_timestamps(&self.directory, generation_end.unwrap_or(last_verified).0)?;
        }
        blocks.write_truncation(last_height)?;
        // A repeated call needs the keys of these handovers for as long as their blocks are stored.
        epochs.records.retain(|record| {
            (record.get_handover()).is_some_and(|it| kept_handovers.contains(&it.certified))
        });
        PermanentLog::write_file(&self.directory, &epochs.records)?;
        Ok(AbandonedBlocks {
            kept_height,
            archive_names,
        })
    }

    fn replay_blocks(&self, directory: Directory) -> Result<ReplayedBlocks> {
        let store = Store::new(directory, self.network, Options::default());
        let store = Arc::new(store.with_verifier(self.verifier.as_ref())?);
        let next_segment = replay_segments(&store)?.next_segment;
        store.restore_hidden_blocks(true)?;
        Ok(ReplayedBlocks {
            next_segment,
            reader: BlockReader { store },
        })
    }
}

struct ReplayedBlocks {
    reader: BlockReader,
    next_segment: u32,
}

impl ReplayedBlocks {
    fn find_last_header(
        &self,
        predicate: impl Fn(&CertifiedHeader) -> bool,
    ) -> Result<Option<CertifiedHeader>> {
        let read_header = |height| self.reader.read_header(Height(height));
        let is_match = |height| Ok(read_header(height)?.is_some_and(|it| predicate(&it)));
        // A damaged block leaves the catalog, so each repetition searches fewer blocks.
        loop {
            let header = (self.reader.store.find_last_block(is_match))
                .and_then(|height| height.map_or(Ok(None), read_header));
            if let Some(header) = ignore_damage(header)? {
                return Ok(header);
            }
        }
    }

    /// Returns the first range of held heights above `height`.
    fn find_held_above(&self, height: Height) -> Option<RangeInclusive<Height>> {
        let held = (self.reader.list_held().into_iter()).find(|it| *it.end() > height)?;
        Some(height.plus(1).max(*held.start())..=*held.end())
    }

    /// If a copy of the blocks above `height` would take over half of the free space, gives their
    /// segments second names that retention ignores, and returns those. The epoch log gets one too,
    /// because it is about to lose the handovers with their keys.
    fn link_large_segments(&self, mut height: Height) -> Result<Option<Vec<String>>> {
        let store = &self.reader.store;
        let (mut byte_count, mut timestamp_ms, mut first_segment) = (0, 0, u32::MAX);
        while let Some(held) = self.find_held_above(height) {
            height = *held.start();
            let read = |entry| Ok((entry, store.read_head(height.0, entry)?.certified.header));
            if let Some((entry, header)) =
                ignore_damage(store.read_block(height.0, read))?.flatten()
            {
                byte_count += header.transfer_bytes + u64::from(entry.head.length);
                (timestamp_ms, first_segment) =
                    (header.timestamp_ms, first_segment.min(entry.head.segment));
            }
        }
        if byte_count <= store.directory.get_space()?.free_bytes / 2 {
            return Ok(None);
        }
        // A block can refer to batches in earlier segments.
        let start = read_segment_start(store, first_segment)?;
        let first_segment = start.map_or(0, |it| it.oldest_referenced_segment);
        let mut link_names = Vec::new();
        for name in store.directory.list_files()? {
            if parse_segment_name(&name) >= Some(first_segment) || name == EpochRecord::FILE_NAME {
                let link_name = format!("abandoned-{timestamp_ms}-{name}");
                store.directory.link_file(&name, &link_name)?;
                link_names.push(link_name);
            }
        }
        store.directory.sync()?;
        Ok(Some(link_names))
    }

    fn archive_blocks_above(&self, mut height: Height) -> Result<Vec<String>, ArchiveError> {
        let mut names = Vec::new();
        while let Some(held) = self.find_held_above(height) {
            match self.write_archive(held.clone()) {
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

    /// Voids the blocks above `last_height`, if that is set, and all unordered batches.
    fn write_truncation(&self, last_height: Option<Height>) -> Result<()> {
        let (store, number) = (&self.reader.store, self.next_segment);
        let first_height = self.reader.get_first_height();
        // If every retained block is abandoned, the duplicate window below them must be fetched again.
        let last_height = last_height.map(|it| if it < first_height { Height(0) } else { it });
        let start = SegmentStart {
            height: last_height.unwrap_or(self.reader.get_height()),
            oldest_referenced_segment: number,
            first_height: last_height.map_or(first_height, |it| first_height.min(it.plus(1))),
        };
        let fill = |file: &mut LogFile| {
            file.append_value(FrameKind::SegmentStart, &start)?;
            let height = last_height.unwrap_or(Height(u64::MAX - 1));
            (file.append_value(FrameKind::Truncation, &height)).map(drop)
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
