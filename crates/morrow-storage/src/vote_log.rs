//! The log of votes, proposals and certificates: one preallocated file, rewritten when it is full.
//!
//! The watermark that covers a vote becomes durable only with the next sync, so after a power cut,
//! damage to the vote looks like a torn tail. The file therefore holds the log twice, and a start takes
//! the longer copy. If both lack the vote, the [`crate::VoteSerial`] shows that.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use morrow_crypto::Digest;
use morrow_types::{LogRecord, Network, View, encode};

use crate::Disk;
use crate::directory::{Directory, File};
use crate::error::{Poisonable, Result};
use crate::frame::{FRAME_HEADER_BYTES, FrameKind};
use crate::log_file::{FIRST_FRAME_OFFSET, LogFile, decode_frames};
use crate::mirror::{create_copies, get_copy_capacity, open_copies};

pub(crate) const VOTE_LOG_NAME: &str = "votes.log";
/// An empty file whose presence voids the `VoteFloor` of the log.
const LOST_MARKER_NAME: &str = "votes.lost";

/// Starts a frame with the file's creation time. No [`LogRecord`] has this tag.
const CREATION_TIME_TAG: u8 = u8::MAX;
/// Releases up to 0.4.0 ended the log with this frame at a clean stop.
const CLEAN_STOP_TAG: u8 = u8::MAX - 1;
/// Starts a frame with the vote serial of all earlier frames.
const SERIAL_TAG: u8 = u8::MAX - 2;
const SERIAL_FRAME_BYTES: usize = FRAME_HEADER_BYTES + 1 + size_of::<u64>();
/// The space that the file header, the creation time and a serial can take.
const OVERHEAD_BYTES: usize =
    FIRST_FRAME_OFFSET as usize + FRAME_HEADER_BYTES + 1 + size_of::<u128>() + SERIAL_FRAME_BYTES;
/// A file of an earlier format version holds the log once.
const FIRST_MIRRORED_VERSION: u32 = 5;

enum Entry {
    Record(LogRecord),
    CreationTimeNs(u128),
    CleanStop,
    Serial(u64),
}

impl BorshDeserialize for Entry {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match u8::deserialize_reader(reader)? {
            CREATION_TIME_TAG => u128::deserialize_reader(reader).map(Self::CreationTimeNs),
            CLEAN_STOP_TAG => Ok(Self::CleanStop),
            SERIAL_TAG => u64::deserialize_reader(reader).map(Self::Serial),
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

    /// Returns whether the log on `disk` is missing or marked as lost. It reads no file.
    pub fn is_lost(disk: impl Disk + 'static) -> Result<bool> {
        let directory = Directory::new(disk, Digest::ZERO, None);
        Ok(directory.open_file(LOST_MARKER_NAME)?.is_some()
            || directory.open_file(VOTE_LOG_NAME)?.is_none())
    }

    /// Returns the records that a start would restore. It writes nothing, so the validator may be running.
    pub fn read_records(disk: impl Disk + 'static, network: &Network) -> Result<Vec<LogRecord>> {
        read_vote_log(&Directory::new(disk, network.id, None))
    }

    /// Returns the format version in which the directory was last opened, unless the log is missing.
    pub fn read_format_version(
        disk: impl Disk + 'static,
        network: &Network,
    ) -> Result<Option<u32>> {
        let directory = Directory::new(disk, network.id, None);
        (directory.open_file(VOTE_LOG_NAME)?).map_or(Ok(None), |it| directory.read_version(&it))
    }

    pub(crate) fn write_lost_marker(directory: &Directory) -> Result<()> {
        if directory.open_file(LOST_MARKER_NAME)?.is_none() {
            directory.create_file(LOST_MARKER_NAME)?.sync()?;
        }
        directory.sync()
    }

    /// Replaces the file with one that holds `records`, which are durable on return. It keeps the serial.
    pub(crate) fn create(
        directory: Directory,
        records: Vec<LogRecord>,
        file_bytes: u32,
    ) -> Result<Self> {
        let serial = read_log_serial(&directory)?;
        let (file, capacity) = write_file(&directory, &records, serial, file_bytes)?;
        if !records.iter().any(is_vote_floor) && directory.open_file(LOST_MARKER_NAME)?.is_some() {
            directory.remove_file(LOST_MARKER_NAME)?;
            directory.sync()?;
        }
        Ok(Self(Poisonable::new(Writer {
            directory,
            file,
            capacity,
            file_bytes,
            records,
            serial,
        })))
    }

    /// Appends `record`, which is durable after the next [`VoteLog::sync`].
    pub fn append(&mut self, record: &LogRecord) -> Result<()> {
        self.0.run(|writer| {
            writer.reserve_space(count_frame_bytes(record))?;
            if !is_vote_floor(record) && writer.records.iter().all(is_vote_floor) {
                append_creation_time(&mut writer.file)?;
            }
            writer.file.append_value(FrameKind::LogRecord, record)?;
            writer.records.push(record.clone());
            if matches!(record, LogRecord::PruneFloor(_)) {
                prune_records(&mut writer.records);
            }
            Ok(())
        })
    }

    /// Appends the [`crate::VoteSerial`] that covers all earlier records.
    pub fn append_serial(&mut self, serial: u64) -> Result<()> {
        self.0.run(|writer| {
            writer.reserve_space(SERIAL_FRAME_BYTES)?;
            writer.serial = serial;
            append_serial_frame(&mut writer.file, serial)
        })
    }

    /// Returns the last appended serial, or 0.
    pub(crate) fn get_serial(&self) -> Result<u64> {
        Ok(self.0.get_writer()?.serial)
    }

    /// Makes all appended records durable, with one sync of the file.
    pub fn sync(&mut self) -> Result<()> {
        self.0.run(|writer| writer.file.sync())
    }

    /// Drops the pruned records from the file if it is nearly full, and is free otherwise.
    ///
    /// A driver calls this after it has reported a sync, so that no vote waits for the rewrite.
    /// Without such calls, [`VoteLog::append`] compacts the file once it is full.
    pub fn compact(&mut self) -> Result<()> {
        self.0
            .run(|writer| writer.reserve_space(writer.capacity as usize / 8))
    }
}

struct Writer {
    directory: Directory,
    file: LogFile,
    /// The bytes that each copy in `file` can hold.
    capacity: u32,
    /// The size of a new file, unless its records need more.
    file_bytes: u32,
    /// The records that the next rewrite keeps, in write order.
    records: Vec<LogRecord>,
    /// 0 if the log has none.
    serial: u64,
}

impl Writer {
    /// Rewrites the file unless each copy has space for `byte_count` more bytes and a creation time.
    fn reserve_space(&mut self, byte_count: usize) -> Result<()> {
        if self.file.get_end() as usize + byte_count + OVERHEAD_BYTES > self.capacity as usize {
            let file_bytes = self.file_bytes.max(get_file_bytes(byte_count));
            (self.file, self.capacity) =
                write_file(&self.directory, &self.records, self.serial, file_bytes)?;
        }
        Ok(())
    }
}

fn count_frame_bytes(record: &LogRecord) -> usize {
    FRAME_HEADER_BYTES + encode(record).len()
}

/// Returns the size of a file in which `frame_bytes` fill under half of each copy. The free half
/// keeps the total cost of the rewrites linear while nothing is pruned.
fn get_file_bytes(frame_bytes: usize) -> u32 {
    u32::try_from(4 * (frame_bytes + 2 * OVERHEAD_BYTES)).unwrap_or(u32::MAX)
}

/// Lets a start recognize a copy of `file`, which may lack the original's later votes. A log that
/// holds only floors has no such frame, so that a new data directory can be copied to its host.
fn append_creation_time(file: &mut LogFile) -> Result<()> {
    if let Some(time_ns) = file.get_file().get_creation_time_ns()? {
        file.append_value(FrameKind::LogRecord, &(CREATION_TIME_TAG, time_ns))?;
    }
    Ok(())
}

fn append_serial_frame(file: &mut LogFile, serial: u64) -> Result<()> {
    (file.append_value(FrameKind::LogRecord, &(SERIAL_TAG, serial))).map(drop)
}

/// Returns the new file, and the capacity of each of its copies.
fn write_file(
    directory: &Directory,
    records: &[LogRecord],
    serial: u64,
    file_bytes: u32,
) -> Result<(LogFile, u32)> {
    let frame_bytes = records.iter().map(count_frame_bytes).sum();
    let capacity = get_copy_capacity(file_bytes.max(get_file_bytes(frame_bytes)));
    let prepare = |file| create_copies(&file, capacity);
    let file = LogFile::create_with_layout(directory, VOTE_LOG_NAME, 0, prepare, |file| {
        if !records.iter().all(is_vote_floor) {
            append_creation_time(file)?;
        }
        for record in records {
            file.append_value(FrameKind::LogRecord, record)?;
        }
        if serial > 0 {
            append_serial_frame(file, serial)?;
        }
        Ok(())
    })?;
    Ok((file, capacity))
}

/// Returns the entries of the longest copy in `file`, and whether any copy is damaged. One wide
/// fault can have reached the tail of the other copy too, so an intact copy does not excuse damage.
fn read_entries(directory: &Directory, file: &File) -> Result<(Vec<Entry>, bool)> {
    let [first, second] = open_copies(file)?;
    let version = directory.read_version(file)?;
    let copies = match version.max(directory.read_version(&second)?) {
        Some(FIRST_MIRRORED_VERSION..) => vec![first, second],
        _ => vec![file.clone()],
    };
    let (mut longest, mut is_damaged) = (Vec::new(), false);
    for copy in copies {
        let (entries, scan) = decode_frames(directory, &copy, FrameKind::LogRecord)?;
        longest = std::cmp::max_by_key(longest, entries, Vec::len);
        is_damaged |= scan.is_damaged;
    }
    Ok((longest, is_damaged))
}

fn is_vote_floor(record: &LogRecord) -> bool {
    matches!(record, LogRecord::VoteFloor(_))
}

/// Every step of a start can replace the log with what it has read, which must not be the result of a
/// read error. See [`Disk::requires_readable_votes`].
fn select_strictness(directory: &Directory) -> Result<Directory> {
    match directory.requires_readable_votes() && directory.open_file(LOST_MARKER_NAME)?.is_none() {
        true => Ok(directory.to_strict()),
        false => Ok(directory.clone()),
    }
}

/// Returns the last serial in the log, or 0 if it has none.
pub(crate) fn read_log_serial(directory: &Directory) -> Result<u64> {
    let directory = &select_strictness(directory)?;
    let Some(file) = directory.open_file(VOTE_LOG_NAME)? else {
        return Ok(0);
    };
    let (entries, _) = read_entries(directory, &file)?;
    let serial = entries.iter().rev().find_map(|entry| match entry {
        Entry::Serial(serial) => Some(*serial),
        _ => None,
    });
    Ok(serial.unwrap_or(0))
}

/// Returns the unpruned records. They include no `VoteFloor` and no nonce
/// if the file is missing, damaged, a copy, or marked as lost.
pub(crate) fn read_vote_log(directory: &Directory) -> Result<Vec<LogRecord>> {
    let directory = &select_strictness(directory)?;
    let Some(file) = directory.open_file(VOTE_LOG_NAME)? else {
        return Ok(Vec::new());
    };
    let (entries, is_damaged) = read_entries(directory, &file)?;
    let actual_ns = file.get_creation_time_ns()?;
    let (mut records, mut is_copy) = (Vec::new(), false);
    for entry in entries {
        match entry {
            Entry::Record(LogRecord::LegacyCopiedLog) => records.push(LogRecord::VoteFloor(None)),
            Entry::Record(record) => records.push(record),
            Entry::CreationTimeNs(time_ns) => is_copy = actual_ns != Some(time_ns),
            Entry::CleanStop | Entry::Serial(_) => {}
        }
    }
    let is_lost = is_damaged || directory.open_file(LOST_MARKER_NAME)?.is_some();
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

/// Keeps the latest `VoteFloor`, `GenerationEnd`, `Listings` and `StallTime`, the highest `PruneFloor`,
/// and the records at or above that floor.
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
    let listings_index = (records.iter()).rposition(|it| matches!(it, LogRecord::Listings(_)));
    let stall_index = (records.iter()).rposition(|it| matches!(it, LogRecord::StallTime(_)));
    let mut indexes = 0..;
    records.retain(|record| {
        let index = indexes.next();
        match record {
            _ if is_vote_floor(record) => index == Some(vote_floor_index),
            LogRecord::GenerationEnd(_) => index == end_index,
            LogRecord::Listings(_) => index == listings_index,
            LogRecord::StallTime(_) => index == stall_index,
            LogRecord::PruneFloor(_) => index == Some(prune_floor_index),
            _ => record.get_view().is_none_or(|view| view >= floor),
        }
    });
}
