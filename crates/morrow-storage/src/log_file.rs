//! An append-only file of frames: `file header | watermark | frames`.
//!
//! The watermark is the offset up to which a sync has completed. It is overwritten after each sync
//! and becomes durable with the next, so it never overstates. An invalid frame below it is damage,
//! and one at or above it is a torn tail. Without a valid watermark, nothing counts as a torn tail
//! of a segment.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::encode;

use crate::StorageError;
use crate::directory::{Directory, FILE_HEADER_BYTES, File};
use crate::error::{Result, ignore_damage};
use crate::frame::{
    CHECKSUM_BYTES, FRAME_HEADER_BYTES, FrameHeader, FrameKind, Location, MAX_PAYLOAD_BYTES,
    add_checksum, strip_checksum,
};

const WATERMARK_OFFSET: u64 = FILE_HEADER_BYTES as u64;
const WATERMARK_BYTES: usize = 4 + CHECKSUM_BYTES;
pub(crate) const FIRST_FRAME_OFFSET: u32 = (FILE_HEADER_BYTES + WATERMARK_BYTES) as u32;
/// From this size on, a system call costs less than a copy into the buffer.
const DIRECT_WRITE_BYTES: usize = 32 << 10;
const MAX_BUFFER_BYTES: usize = 256 << 10;
const SECTOR_BYTES: u32 = 512;

pub(crate) struct LogFile {
    file: File,
    segment: u32,
    /// The bytes that precede `end` and are not yet written.
    buffer: Vec<u8>,
    end: u32,
    synced_end: u32,
}

impl LogFile {
    /// Atomically and durably replaces the file `name` with one whose frames `fill` appends.
    pub fn create(
        directory: &Directory,
        name: &str,
        segment: u32,
        fill: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<Self> {
        Self::create_with_layout(directory, name, segment, Ok, fill)
    }

    /// Like [`Self::create`], and writes to the file into which `prepare` turns the empty one.
    pub fn create_with_layout(
        directory: &Directory,
        name: &str,
        segment: u32,
        prepare: impl FnOnce(File) -> Result<File>,
        fill: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<Self> {
        let temporary_name = format!("{name}.tmp");
        directory.remove_file(&temporary_name)?;
        let file = prepare(directory.create_file(&temporary_name)?)?;
        file.write_at(0, &directory.encode_header())?;
        let mut log = Self::new(file, segment, FIRST_FRAME_OFFSET);
        fill(&mut log)?;
        log.flush()?;
        log.write_watermark()?;
        log.file.sync()?;
        directory.rename_file(&mut log.file, name)?;
        directory.sync()?;
        Ok(log)
    }

    /// Trims the torn tail that `scan` found, and makes the frames before it durable.
    pub fn resume(file: File, segment: u32, scan: &Scan) -> Result<Self> {
        // After a failed sync the page cache can hold clean pages that never reached the disk.
        // Only writing them again makes the next sync cover them.
        let mut buffer = Vec::new();
        for offset in (scan.watermark..scan.end).step_by(MAX_BUFFER_BYTES) {
            buffer.resize(MAX_BUFFER_BYTES.min((scan.end - offset) as usize), 0);
            file.read_at(offset.into(), &mut buffer)?;
            file.write_at(offset.into(), &buffer)?;
        }
        file.set_length(scan.end.into())?;
        file.sync()?;
        let mut log = Self::new(file, segment, scan.end);
        log.write_watermark()?;
        Ok(log)
    }

    fn new(file: File, segment: u32, end: u32) -> Self {
        Self {
            file,
            segment,
            buffer: Vec::new(),
            end,
            synced_end: end,
        }
    }

    pub fn get_segment(&self) -> u32 {
        self.segment
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    pub fn get_end(&self) -> u32 {
        self.end
    }

    /// Appends a frame whose payload is the concatenation of `parts`, and returns its location.
    pub fn append(&mut self, kind: FrameKind, parts: &[&[u8]]) -> Result<Location> {
        let bytes: usize = parts.iter().map(|part| part.len()).sum();
        let end = self.end as usize + FRAME_HEADER_BYTES + bytes;
        if bytes > MAX_PAYLOAD_BYTES || u32::try_from(end).is_err() {
            let file = self.file.name.to_string();
            return Err(StorageError::TooLarge { file, bytes });
        }
        let location = Location {
            segment: self.segment,
            offset: self.end + FRAME_HEADER_BYTES as u32,
            length: bytes as u32,
        };
        self.write(&FrameHeader::encode(kind, location, parts))?;
        parts.iter().try_for_each(|part| self.write(part))?;
        Ok(location)
    }

    pub fn append_value(
        &mut self,
        kind: FrameKind,
        value: &impl BorshSerialize,
    ) -> Result<Location> {
        self.append(kind, &[&encode(value)])
    }

    pub fn sync(&mut self) -> Result<()> {
        if self.synced_end == self.end {
            return Ok(());
        }
        self.flush()?;
        self.file.sync()?;
        self.write_watermark()
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let is_direct = bytes.len() >= DIRECT_WRITE_BYTES;
        if is_direct || self.buffer.len() + bytes.len() > MAX_BUFFER_BYTES {
            self.flush()?;
        }
        if is_direct {
            self.file.write_at(self.end.into(), bytes)?;
        } else {
            self.buffer.extend_from_slice(bytes);
        }
        self.end += bytes.len() as u32;
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        if !self.buffer.is_empty() {
            let offset = u64::from(self.end) - self.buffer.len() as u64;
            self.file.write_at(offset, &self.buffer)?;
            self.buffer.clear();
        }
        Ok(())
    }

    fn write_watermark(&mut self) -> Result<()> {
        self.synced_end = self.end;
        self.file
            .write_at(WATERMARK_OFFSET, &encode_watermark(self.end))
    }
}

/// The result of [`scan_frames`].
pub(crate) struct Scan {
    watermark: u32,
    /// Where the next frame belongs. Offsets of synced frames are never reused.
    end: u32,
    /// Whether the file header or a synced frame is invalid.
    pub is_damaged: bool,
    /// Whether a read at `end` has failed. The watermark can lag by one sync, so such a frame may be
    /// synced and intact.
    has_unreadable_tail: bool,
    /// The offset of the first frame whose read has failed.
    pub unreadable_offset: Option<u32>,
}

impl Scan {
    /// Converts damage in a read of the frame at `end` to `None`.
    fn record_read<T>(&mut self, result: Result<T>) -> Result<Option<T>> {
        if matches!(result, Err(StorageError::Unreadable { .. })) {
            (self.is_damaged, self.has_unreadable_tail) = (true, self.end >= self.watermark);
            self.unreadable_offset.get_or_insert(self.end);
        }
        ignore_damage(result)
    }

    /// Returns whether bytes follow the valid frames, and no valid watermark shows them to be unsynced.
    pub fn has_unexplained_tail(&self, file: &File) -> Result<bool> {
        Ok(self.has_unreadable_tail
            || (u64::from(self.end) < file.get_length()? && read_watermark(file)?.is_none()))
    }
}

/// Passes each valid frame from `synced.start` on to `visit`. The bytes before `synced.end` are
/// durable, whatever the watermark says.
///
/// A damaged frame header hides the frames up to the watermark. Searching for the next header would
/// accept one that a client placed in a memo.
pub(crate) fn scan_frames(
    directory: &Directory,
    file: &File,
    segment: u32,
    synced: Range<u32>,
    mut visit: impl FnMut(FrameKind, Location, &[u8]),
) -> Result<Scan> {
    let mut scan = Scan {
        is_damaged: !directory.check_header(file)?,
        watermark: read_watermark(file)?.unwrap_or(0).max(synced.end),
        end: synced.start,
        has_unreadable_tail: false,
        unreadable_offset: None,
    };
    let limit = file.get_length()?.min(u32::MAX.into());
    let mut payload = Vec::new();
    loop {
        let is_synced = scan.end < scan.watermark;
        let header = read_frame_header(file, segment, scan.end, limit);
        let Some((header, location)) = scan.record_read(header)? else {
            if !is_synced {
                return Ok(scan);
            }
            (scan.end, scan.is_damaged) = (scan.watermark, true);
            continue;
        };
        let result = read_payload(file, &header, location, &mut payload);
        if scan.record_read(result)?.is_some() {
            visit(header.kind, location, &payload);
        } else if is_synced {
            scan.is_damaged = true;
        } else {
            return Ok(scan);
        }
        scan.end = location.get_end() as u32;
    }
}

/// Returns whether the disk returns the bytes of the frame at `offset`, valid or not.
pub(crate) fn is_frame_readable(file: &File, segment: u32, offset: u32) -> bool {
    let read = || {
        let (header, location) = read_frame_header(file, segment, offset, file.get_length()?)?;
        read_payload(file, &header, location, &mut Vec::new())
    };
    !matches!(read(), Err(StorageError::Unreadable { .. }))
}

/// Like [`scan_frames`], for a file that [`LogFile::resume`] will trim. An invalid watermark may
/// have covered the rest of the file, so that rest is damage, and is kept.
pub(crate) fn scan_segment(
    directory: &Directory,
    file: &File,
    segment: u32,
    synced: Range<u32>,
    visit: impl FnMut(FrameKind, Location, &[u8]),
) -> Result<Scan> {
    let mut scan = scan_frames(directory, file, segment, synced, visit)?;
    if scan.has_unexplained_tail(file)? {
        let length = file.get_length()?.min(u32::MAX.into()) as u32;
        (scan.watermark, scan.end, scan.is_damaged) = (length, length, true);
    }
    Ok(scan)
}

/// Passes each valid frame of a damaged file to `visit`, and searches for the next one after
/// any damage. A client can have placed such a frame in a memo, so no frame is trustworthy.
pub(crate) fn search_frames(
    file: &File,
    segment: u32,
    mut visit: impl FnMut(FrameKind, Location, &[u8]),
) -> Result<()> {
    let limit = file.get_length()?.min(u32::MAX.into());
    let (mut offset, mut payload) = (FIRST_FRAME_OFFSET, Vec::new());
    while u64::from(offset) < limit {
        let frame = read_frame_header(file, segment, offset, limit);
        offset = match frame {
            // Each read of a bad sector can take seconds.
            Err(StorageError::Unreadable { .. }) => (offset | (SECTOR_BYTES - 1)).saturating_add(1),
            _ => offset + 1,
        };
        if let Some((header, location)) = ignore_damage(frame)?
            && ignore_damage(read_payload(file, &header, location, &mut payload))?.is_some()
        {
            visit(header.kind, location, &payload);
            offset = location.get_end() as u32;
        }
    }
    Ok(())
}

/// Reads the payload of `header` into `payload`, and verifies it.
fn read_payload(
    file: &File,
    header: &FrameHeader,
    location: Location,
    payload: &mut Vec<u8>,
) -> Result<()> {
    payload.resize(location.length as usize, 0);
    file.read_at(location.offset.into(), payload)?;
    match header.matches(payload) {
        true => Ok(()),
        false => Err(file.to_damage_error(location.offset.into())),
    }
}

/// Decodes every valid frame of the file `name`. Returns `None` if the file does not exist.
pub(crate) fn read_values<T: BorshDeserialize>(
    directory: &Directory,
    name: &str,
    expected_kind: FrameKind,
) -> Result<Option<(Vec<T>, Scan)>> {
    let file = directory.open_file(name)?;
    file.map(|file| decode_frames(directory, &file, expected_kind))
        .transpose()
}

/// Decodes every valid frame of `file`.
pub(crate) fn decode_frames<T: BorshDeserialize>(
    directory: &Directory,
    file: &File,
    expected_kind: FrameKind,
) -> Result<(Vec<T>, Scan)> {
    let (mut values, mut has_invalid_value) = (Vec::new(), false);
    let mut frame_ends = vec![FIRST_FRAME_OFFSET];
    let visit = |kind, location: Location, payload: &[u8]| {
        frame_ends.push(location.get_end() as u32);
        match T::try_from_slice(payload) {
            Ok(value) if kind == expected_kind => values.push(value),
            _ => has_invalid_value = true,
        }
    };
    let synced = FIRST_FRAME_OFFSET..FIRST_FRAME_OFFSET;
    let mut scan = scan_frames(directory, file, 0, synced, visit)?;
    // A running validator moves the tail and the watermark under a reader that holds no lock.
    scan.is_damaged |= has_invalid_value
        || (directory.is_writable()
            && has_tail(file, scan.end)?
            && !is_watermark_explained(file, &frame_ends)?);
    Ok((values, scan))
}

fn encode_watermark(offset: u32) -> Vec<u8> {
    add_checksum(WATERMARK_OFFSET, offset.to_le_bytes().to_vec())
}

/// Returns whether the bytes at `end` begin a frame that is torn or damaged.
fn has_tail(file: &File, end: u32) -> Result<bool> {
    let mut bytes = [0; FRAME_HEADER_BYTES];
    let is_read = ignore_damage(file.read_at(end.into(), &mut bytes))?.is_some();
    Ok(is_read && bytes != [0; FRAME_HEADER_BYTES])
}

/// Returns whether each byte of the watermark comes from one of two of `frame_ends`. A power cut can
/// tear the watermark, but its old and its new value both end valid frames. Any other watermark may
/// have covered the tail, which is then damage.
fn is_watermark_explained(file: &File, frame_ends: &[u32]) -> Result<bool> {
    let mut bytes = [0; WATERMARK_BYTES];
    ignore_damage(file.read_at(WATERMARK_OFFSET, &mut bytes))?;
    let get_match_mask = |end: &u32| {
        let pairs = encode_watermark(*end).into_iter().zip(bytes);
        pairs.fold(0u8, |mask, (left, right)| {
            mask << 1 | u8::from(left == right)
        })
    };
    let masks: BTreeSet<u8> = frame_ends.iter().map(get_match_mask).collect();
    let is_completed = |mask: &u8| masks.iter().any(|other| mask | other == u8::MAX);
    Ok(masks.iter().any(is_completed))
}

pub(crate) fn read_watermark(file: &File) -> Result<Option<u32>> {
    let mut bytes = [0; WATERMARK_BYTES];
    let watermark = ignore_damage(file.read_at(WATERMARK_OFFSET, &mut bytes))?
        .and_then(|()| strip_checksum(WATERMARK_OFFSET, &bytes));
    Ok(watermark.and_then(|bytes| u32::try_from_slice(bytes).ok()))
}

/// Returns the valid header at `start` of a frame that ends at or before `limit`.
fn read_frame_header(
    file: &File,
    segment: u32,
    start: u32,
    limit: u64,
) -> Result<(FrameHeader, Location)> {
    let mut bytes = [0; FRAME_HEADER_BYTES];
    file.read_at(start.into(), &mut bytes)?;
    let decode = || {
        let mut location = Location {
            segment,
            offset: start.checked_add(FRAME_HEADER_BYTES as u32)?,
            length: 0,
        };
        let header = FrameHeader::decode(location, &bytes)?;
        location.length = header.length;
        (location.get_end() <= limit).then_some((header, location))
    };
    decode().ok_or_else(|| file.to_damage_error(start.into()))
}
