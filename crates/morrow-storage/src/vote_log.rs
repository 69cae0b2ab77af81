//! The log of votes, proposals and certificates: one preallocated file, rewritten when it is full.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use morrow_crypto::Digest;
use morrow_types::{LogRecord, View};

use crate::Disk;
use crate::directory::Directory;
use crate::error::{Poisonable, Result};
use crate::frame::FrameKind;
use crate::log_file::{LogFile, read_values};

pub(crate) const VOTE_LOG_NAME: &str = "votes.log";
/// An empty file whose presence voids the `VoteFloor` of the log.
const LOST_MARKER_NAME: &str = "votes.lost";

/// Starts a frame with the file's creation time. No [`LogRecord`] has this tag.
const CREATION_TIME_TAG: u8 = u8::MAX;
/// Releases up to 0.4.0 ended the log with this frame at a clean stop.
const CLEAN_STOP_TAG: u8 = u8::MAX - 1;

enum Entry {
    Record(LogRecord),
    CreationTimeNs(u128),
    CleanStop,
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            CREATION_TIME_TAG => u128::deserialize_reader(reader).map(Self::CreationTimeNs),
            CLEAN_STOP_TAG => Ok(Self::CleanStop),
            tag => LogRecord::deserialize_reader(&mut [tag].chain(reader)).map(Self::Record),
        }
    }
}

/// The writer of the vote log.
pub struct VoteLog(Poisonable<Writer>);

impl VoteLog {
    /// Durably records that the log on `disk` may lack votes. It reads no file and needs no key.
    pub fn mark_lost(disk: impl Disk + 'static) -> Result<()> {
        Self::write_lost_marker(&Directory::new(disk, Digest::ZERO, None))
    }

    pub(crate) fn write_lost_marker(directory: &Directory) -> Result<()> {
        if directory.open_file(LOST_MARKER_NAME)?.is_none() {
            directory.create_file(LOST_MARKER_NAME)?.sync()?;
        }
        directory.sync()
    }

    /// Replaces the file with one that holds `records`, which are durable on return.
    pub(crate) fn create(
        directory: Directory,
        records: Vec<LogRecord>,
        file_bytes: u32,
    ) -> Result<Self> {
        let file = write_file(&directory, &records, file_bytes)?;
        if !records.iter().any(is_vote_floor) && directory.open_file(LOST_MARKER_NAME)?.is_some() {
            directory.remove_file(LOST_MARKER_NAME)?;
            directory.sync()?;
        }
        Ok(Self(Poisonable::new(Writer {
            directory,
            compacted_bytes: file.get_end(),
            file,
            file_bytes,
            records,
            has_unsynced_vote: false,
        })))
    }

    /// Appends `record`, which is durable after the next [`VoteLog::sync`].
    pub fn append(&mut self, record: &LogRecord) -> Result<()> {
        self.0.run(|writer| {
            if !is_vote_floor(record) && writer.records.iter().all(is_vote_floor) {
                append_creation_time(&mut writer.file)?;
            }
            writer.has_unsynced_vote |= matches!(record, LogRecord::Vote(_));
            writer.file.append_value(FrameKind::LogRecord, record)?;
            writer.records.push(record.clone());
            if matches!(record, LogRecord::PruneFloor(_)) {
                prune_records(&mut writer.records);
            }
            Ok(())
        })
    }

    /// Makes all appended records durable.
    pub fn sync(&mut self) -> Result<()> {
        self.0.run(|writer| {
            writer.file.sync()?;
            // Until the watermark is durable too, damage to the vote would look like a torn tail.
            if std::mem::take(&mut writer.has_unsynced_vote) {
                writer.file.get_file().sync()?;
            }
            writer.compact_above(writer.file_bytes.saturating_mul(2))
        })
    }

    /// Drops the pruned records from the file if it is nearly full, and is free otherwise.
    ///
    /// A driver calls this after it has reported a sync, so that no vote waits for the rewrite.
    /// Without such calls, [`VoteLog::sync`] compacts the file at twice its preallocated size.
    pub fn compact(&mut self) -> Result<()> {
        self.0
            .run(|writer| writer.compact_above(writer.file_bytes / 8 * 7))
    }
}

struct Writer {
    directory: Directory,
    file: LogFile,
    file_bytes: u32,
    /// The file's length after the last rewrite.
    compacted_bytes: u32,
    /// The records that the next rewrite keeps, in write order.
    records: Vec<LogRecord>,
    has_unsynced_vote: bool,
}

impl Writer {
    fn compact_above(&mut self, threshold_bytes: u32) -> Result<()> {
        // Waiting for the file to double keeps the total cost linear while nothing is pruned.
        if self.file.get_end() > threshold_bytes.max(self.compacted_bytes.saturating_mul(2)) {
            self.file = write_file(&self.directory, &self.records, self.file_bytes)?;
            self.compacted_bytes = self.file.get_end();
        }
        Ok(())
    }
}

/// Lets a start recognize a copy of `file`, which may lack the original's later votes. A log that
/// holds only floors has no such frame, so that a new data directory can be copied to its host.
fn append_creation_time(file: &mut LogFile) -> Result<()> {
    if let Some(time_ns) = file.get_file().get_creation_time_ns()? {
        file.append_value(FrameKind::LogRecord, &(CREATION_TIME_TAG, time_ns))?;
    }
    Ok(())
}

fn write_file(directory: &Directory, records: &[LogRecord], file_bytes: u32) -> Result<LogFile> {
    LogFile::create(directory, VOTE_LOG_NAME, 0, file_bytes.into(), |file| {
        if !records.iter().all(is_vote_floor) {
            append_creation_time(file)?;
        }
        for record in records {
            file.append_value(FrameKind::LogRecord, record)?;
        }
        Ok(())
    })
}

fn is_vote_floor(record: &LogRecord) -> bool {
    matches!(record, LogRecord::VoteFloor(_))
}

/// Returns the unpruned records. They include no `VoteFloor` and no nonce
/// if the file is missing, damaged, a copy, or marked as lost.
pub(crate) fn read_vote_log(directory: &Directory) -> Result<Vec<LogRecord>> {
    let Some((entries, scan)) = read_values(directory, VOTE_LOG_NAME, FrameKind::LogRecord)? else {
        return Ok(Vec::new());
    };
    let file = directory.open_file(VOTE_LOG_NAME)?;
    let actual_ns = file.map_or(Ok(None), |file| file.get_creation_time_ns())?;
    let (mut records, mut is_copy) = (Vec::new(), false);
    for entry in entries {
        match entry {
            Entry::Record(LogRecord::LegacyCopiedLog) => records.push(LogRecord::VoteFloor(None)),
            Entry::Record(record) => records.push(record),
            Entry::CreationTimeNs(time_ns) => is_copy = actual_ns != Some(time_ns),
            Entry::CleanStop => {}
        }
    }
    let is_lost = scan.is_damaged || directory.open_file(LOST_MARKER_NAME)?.is_some();
    if is_lost || is_copy {
        records.retain(|record| !is_vote_floor(record));
        for record in &mut records {
            if let LogRecord::GenerationEnd(end) = record {
                end.nonce = None;
            }
        }
    }
    prune_records(&mut records);
    Ok(records)
}

/// Keeps the latest `VoteFloor` and `GenerationEnd`, the highest `PruneFloor`, and the records at or above that floor.
fn prune_records(records: &mut Vec<LogRecord>) {
    let (mut vote_floor_index, mut prune_floor_index, mut floor) = (0, 0, View(0));
    for (index, record) in records.iter().enumerate() {
        match *record {
            _ if is_vote_floor(record) => vote_floor_index = index,
            LogRecord::PruneFloor(view) if view >= floor => {
                (prune_floor_index, floor) = (index, view);
            }
            _ => {}
        }
    }
    let end_index = records
        .iter()
        .rposition(|it| matches!(it, LogRecord::GenerationEnd(_)));
    let mut indexes = 0..;
    records.retain(|record| {
        let index = indexes.next();
        match record {
            _ if is_vote_floor(record) => index == Some(vote_floor_index),
            LogRecord::GenerationEnd(_) => index == end_index,
            LogRecord::PruneFloor(_) => index == Some(prune_floor_index),
            _ => record.get_view().is_none_or(|view| view >= floor),
        }
    });
}
