//! The checksummed unit of every log file.
//!
//! `length (4) | kind (1) | payload checksum (4) | header checksum (4) | payload`. The header
//! checksum also covers the frame's segment and offset, so a misplaced frame is invalid.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_types::encode;

use crate::StorageError;
use crate::directory::File;
use crate::error::Result;

pub(crate) const CHECKSUM_BYTES: usize = 4;
pub(crate) const FRAME_HEADER_BYTES: usize = 13;
/// The limit on a payload, and so on the allocation that reading one frame can cause.
pub(crate) const MAX_PAYLOAD_BYTES: usize = 64 << 20;

/// Computes the CRC-32 of `address` and `parts`.
#[allow(unexpected_cfgs, reason = "cargo-fuzz sets `fuzzing`")]
pub(crate) fn compute_checksum(address: u64, parts: &[&[u8]]) -> u32 {
    // A fuzzer cannot solve checksums, and would never reach the decoders behind them.
    if cfg!(fuzzing) {
        return 0;
    }
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&address.to_le_bytes());
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize()
}

/// Appends the checksum of `address` and `bytes` to `bytes`.
pub(crate) fn add_checksum(address: u64, mut bytes: Vec<u8>) -> Vec<u8> {
    let checksum = compute_checksum(address, &[&bytes]);
    bytes.extend(checksum.to_le_bytes());
    bytes
}

/// Reverses [`add_checksum`], or returns `None` if the checksum is wrong.
pub(crate) fn strip_checksum(address: u64, bytes: &[u8]) -> Option<&[u8]> {
    let (value, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    (compute_checksum(address, &[value]).to_le_bytes() == *checksum).then_some(value)
}

/// What a payload holds. No kind is 0, so preallocated space is never a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub(crate) enum FrameKind {
    LogRecord = 1,
    Evidence = 2,
    Manifest = 3,
    SegmentStart = 4,
    Batch = 5,
    Transfers = 6,
    TreePage = 7,
    KeyPage = 8,
    Finality = 9,
    BlockHead = 10,
    Epoch = 11,
    SenderPage = 12,
    BatchLoss = 13,
    EvidenceCopy = 14,
    Truncation = 15,
}

/// A byte range of a segment. Files other than segments use the number 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Location {
    pub segment: u32,
    pub offset: u32,
    pub length: u32,
}

impl Location {
    pub fn get_address(self) -> u64 {
        u64::from(self.segment) << 32 | u64::from(self.offset)
    }

    pub fn get_end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.length)
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FrameHeader {
    pub length: u32,
    pub kind: FrameKind,
    checksum: u32,
}

impl FrameHeader {
    /// Encodes the header that precedes the payload `parts` at `location`.
    pub fn encode(kind: FrameKind, location: Location, parts: &[&[u8]]) -> Vec<u8> {
        let header = Self {
            length: location.length,
            kind,
            checksum: compute_checksum(0, parts),
        };
        add_checksum(location.get_address(), encode(&header))
    }

    /// Decodes the header of the payload at `location`, whose length is ignored.
    pub fn decode(location: Location, bytes: &[u8]) -> Option<Self> {
        let header = Self::try_from_slice(strip_checksum(location.get_address(), bytes)?).ok()?;
        (header.length as usize <= MAX_PAYLOAD_BYTES).then_some(header)
    }

    pub fn matches(&self, payload: &[u8]) -> bool {
        payload.len() == self.length as usize && compute_checksum(0, &[payload]) == self.checksum
    }
}

/// Reads the frame whose payload is at `location`, and passes the verified payload to `decode`.
pub(crate) fn read_frame<T>(
    file: &File,
    kind: FrameKind,
    location: Location,
    decode: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<T> {
    let to_error = || -> StorageError { file.to_damage_error(location.offset.into()) };
    let start = u64::from(location.offset).checked_sub(FRAME_HEADER_BYTES as u64);
    let start = start.filter(|_| location.length as usize <= MAX_PAYLOAD_BYTES);
    let start = start.ok_or_else(to_error)?;
    let mut bytes = vec![0; FRAME_HEADER_BYTES + location.length as usize];
    file.read_at(start, &mut bytes)?;
    let (header, payload) = bytes.split_at(FRAME_HEADER_BYTES);
    FrameHeader::decode(location, header)
        .filter(|header| header.kind == kind && header.matches(payload))
        .and_then(|_| decode(payload))
        .ok_or_else(to_error)
}
