//! A summary of the segments up to one offset, so that a start replays only what follows it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::BatchId;

use crate::directory::Directory;
use crate::error::Result;
use crate::frame::{FrameKind, Location};
use crate::layout::is_valid_height;
use crate::log_file::{FIRST_FRAME_OFFSET, LogFile, read_values};
use crate::unread_frames::UnreadFrames;

pub(crate) const MANIFEST_NAME: &str = "manifest";

pub(crate) fn get_segment_name(number: u32) -> String {
    format!("data-{number:010}.log")
}

pub(crate) fn parse_segment_name(name: &str) -> Option<u32> {
    let digits = name.strip_prefix("data-")?.strip_suffix(".log")?;
    digits.parse().ok()
}

/// The lowest numbers of the files that retention has not deleted or kept for pinned blocks.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FirstFiles {
    pub segment: u32,
    pub index: u64,
}

#[derive(BorshDeserialize)]
pub(crate) struct Manifest {
    /// The segment in which the replay starts.
    pub segment: u32,
    /// The offset at which the replay starts.
    pub offset: u32,
    pub first_files: FirstFiles,
    /// The first retained height.
    pub first_height: u64,
    /// The inclusive ranges of heights that are stored and not known to be damaged.
    pub held: Vec<(u64, u64)>,
    /// The unordered batches.
    pub batches: BTreeMap<BatchId, Location>,
    #[borsh(deserialize_with = "read_optional")]
    pub history: HistorySegments,
    /// The inclusive ranges of heights that have left `held` because of damage.
    #[borsh(deserialize_with = "read_optional")]
    pub previously_held: Vec<(u64, u64)>,
    #[borsh(deserialize_with = "read_optional")]
    pub dropped: DroppedBlocks,
    #[borsh(deserialize_with = "read_optional")]
    pub unread_frames: BTreeMap<u32, UnreadFrames>,
}

/// The highest blocks that a start could not read, and that can become readable again.
#[derive(Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DroppedBlocks {
    /// The inclusive ranges of their heights.
    pub heights: Vec<(u64, u64)>,
    /// By segment number, the highest block that may need it. The `SegmentStart` frames after such a
    /// start understate that height.
    pub segment_heights: BTreeMap<u32, u64>,
}

/// The segments that hold only old, fetched blocks. Among new blocks, their space would stay in use
/// for a whole retention period after the fetch.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HistorySegments {
    /// The highest block of each, by segment number. Deleted ones stay until `first_files` passes them.
    pub highest_heights: BTreeMap<u32, u64>,
    /// The segment that can still grow, and the offset at which its replay starts.
    pub replay_start: Option<(u32, u32)>,
    /// The synced length of each, and of each segment that one has ended early. Nothing else tells
    /// such a segment from an outdated copy of it.
    pub lengths: BTreeMap<u32, u32>,
}

/// The optional values are left out from the end for as long as they are empty.
impl BorshSerialize for Manifest {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.segment, self.offset, self.first_files).serialize(writer)?;
        (self.first_height, &self.held, &self.batches).serialize(writer)?;
        if !self.unread_frames.is_empty() {
            (&self.history, &self.previously_held, &self.dropped).serialize(writer)?;
            self.unread_frames.serialize(writer)?;
        } else if self.dropped != DroppedBlocks::default() {
            (&self.history, &self.previously_held, &self.dropped).serialize(writer)?;
        } else if !self.previously_held.is_empty() {
            (&self.history, &self.previously_held).serialize(writer)?;
        } else if !self.history.highest_heights.is_empty() {
            self.history.serialize(writer)?;
        }
        Ok(())
    }
}

fn read_optional<R: Read, T: BorshDeserialize + Default>(reader: &mut R) -> io::Result<T> {
    let mut first_byte = [0];
    match reader.read(&mut first_byte)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first_byte.chain(reader)),
    }
}

impl Manifest {
    /// Returns `None` if the file is missing or damaged.
    pub fn read(directory: &Directory) -> Result<Option<Self>> {
        let values = read_values::<Self>(directory, MANIFEST_NAME, FrameKind::Manifest)?;
        let manifest = values.and_then(|(mut values, _)| values.pop());
        Ok(manifest.filter(Self::is_valid))
    }

    /// Returns the manifest from which a replay reads every segment from `segment` on.
    pub fn new(segment: u32) -> Self {
        Self {
            segment,
            offset: FIRST_FRAME_OFFSET,
            first_files: FirstFiles { segment, index: 0 },
            first_height: 1,
            held: Vec::new(),
            batches: BTreeMap::new(),
            history: HistorySegments::default(),
            previously_held: Vec::new(),
            dropped: DroppedBlocks::default(),
            unread_frames: BTreeMap::new(),
        }
    }

    pub fn write(&self, directory: &Directory) -> Result<()> {
        let fill = |file: &mut LogFile| file.append_value(FrameKind::Manifest, self).map(drop);
        LogFile::create(directory, MANIFEST_NAME, 0, fill).map(drop)
    }

    fn is_valid(&self) -> bool {
        let is_valid_range = |&(first, last): &(u64, u64)| {
            is_valid_height(first) && first <= last && is_valid_height(last)
        };
        self.offset >= FIRST_FRAME_OFFSET
            && is_valid_height(self.first_height)
            && self.held.iter().all(is_valid_range)
            && self.previously_held.iter().all(is_valid_range)
            && self.dropped.heights.iter().all(is_valid_range)
    }
}
