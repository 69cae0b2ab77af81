//! A file of consecutive blocks that verifies offline, from genesis alone.
//!
//! `magic (8) | version (4) | network (32) | first height (8) | last height (8)`, then each
//! [`BlockChunk`] after its length (4). It has no checksum: the certificates cover every byte.

use std::io::{self, ErrorKind, Read, Write};
use std::ops::RangeInclusive;

use borsh::BorshDeserialize;
use morrow_crypto::Digest;
use morrow_types::{BlockChunk, Channel, Height, Network, encode, hash_lane_indexes};

use crate::{BlockReader, StorageError};

/// The version of the archive format.
pub const ARCHIVE_FORMAT_VERSION: u32 = 1;

const MAGIC: [u8; 8] = *b"MORROWAR";

/// A reason why an archive cannot be written or is not valid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ArchiveError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the range from height {first} to height {last} is empty or starts below 1")]
    InvalidRange { first: Height, last: Height },
    #[error("the block at height {0} is missing or pruned")]
    Unavailable(Height),
    #[error("the file is not a Morrow archive")]
    NotAnArchive,
    #[error("the archive has format version {0}; this build reads {ARCHIVE_FORMAT_VERSION}")]
    UnsupportedVersion(u32),
    #[error("the archive belongs to network {actual}, expected {expected}")]
    WrongNetwork { actual: Digest, expected: Digest },
    #[error("the archive ends before the block at height {0} is complete")]
    Truncated(Height),
    #[error("a chunk of the block at height {0} is malformed or out of order")]
    InvalidChunk(Height),
    #[error("the archive has bytes after its last block, height {0}")]
    TrailingBytes(Height),
}

/// Writes the blocks at `heights` to `output`.
pub fn export_archive(
    reader: &BlockReader,
    heights: RangeInclusive<Height>,
    mut output: impl Write,
) -> Result<(), ArchiveError> {
    let (first, last) = heights.into_inner();
    check_range(first, last)?;
    let network = reader.store.network.id;
    output.write_all(&encode(&(
        MAGIC,
        ARCHIVE_FORMAT_VERSION,
        network,
        first,
        last,
    )))?;
    for height in (first.0..=last.0).map(Height) {
        let mut position = 0;
        loop {
            let chunk = reader.read_chunk(height, position)?;
            let chunk = chunk.ok_or(ArchiveError::Unavailable(height))?;
            output.write_all(&(borsh::object_length(&chunk)? as u32).to_le_bytes())?;
            borsh::to_writer(&mut output, &chunk)?;
            position += chunk.transfers.len() as u32;
            if position >= chunk.certified.header.transfer_count {
                break;
            }
        }
    }
    Ok(output.flush()?)
}

/// Decodes an archive into chunks, which the caller must verify as it would a peer's.
pub struct ArchiveReader<R> {
    input: R,
    heights: RangeInclusive<Height>,
    /// The height and position of the next chunk, or `None` after the last block.
    next: Option<(Height, u32)>,
}

impl<R: Read> ArchiveReader<R> {
    /// Reads the start of an archive of `network`.
    pub fn new(mut input: R, network: &Network) -> Result<Self, ArchiveError> {
        let bytes = read_bytes(&mut input, 60, ArchiveError::NotAnArchive)?;
        let (magic, version, actual, first, last) =
            <([u8; 8], u32, Digest, Height, Height)>::try_from_slice(&bytes)?;
        if magic != MAGIC {
            return Err(ArchiveError::NotAnArchive);
        }
        if version != ARCHIVE_FORMAT_VERSION {
            return Err(ArchiveError::UnsupportedVersion(version));
        }
        if actual != network.id {
            let expected = network.id;
            return Err(ArchiveError::WrongNetwork { actual, expected });
        }
        check_range(first, last)?;
        Ok(Self {
            input,
            heights: first..=last,
            next: Some((first, 0)),
        })
    }

    /// Returns the heights that the archive claims to hold.
    pub fn get_heights(&self) -> RangeInclusive<Height> {
        self.heights.clone()
    }

    /// Returns the next chunk, or `None` once the last block is complete and the input has ended.
    pub fn read_chunk(&mut self) -> Result<Option<BlockChunk>, ArchiveError> {
        let last_height = *self.heights.end();
        let Some((height, position)) = self.next else {
            return match io::copy(&mut self.input.by_ref().take(1), &mut io::sink())? {
                0 => Ok(None),
                _ => Err(ArchiveError::TrailingBytes(last_height)),
            };
        };
        let chunk = decode_chunk(&mut self.input, height)?;
        let header = &chunk.certified.header;
        if (header.height, chunk.first_position) != (height, position)
            || hash_lane_indexes(&chunk.lane_indexes) != header.lanes_digest
        {
            return Err(ArchiveError::InvalidChunk(height));
        }
        let end = position.saturating_add(chunk.transfers.len() as u32);
        self.next = match end < header.transfer_count {
            true => Some((height, end)),
            false => (height < last_height).then(|| (height.plus(1), 0)),
        };
        Ok(Some(chunk))
    }
}

fn check_range(first: Height, last: Height) -> Result<(), ArchiveError> {
    if Height(1) <= first && first <= last {
        return Ok(());
    }
    Err(ArchiveError::InvalidRange { first, last })
}

fn decode_chunk(input: &mut impl Read, height: Height) -> Result<BlockChunk, ArchiveError> {
    let length = read_bytes(input, 4, ArchiveError::Truncated(height))?;
    let length = u32::try_from_slice(&length)? as usize;
    if length > Channel::Bulk.get_max_message_bytes() {
        return Err(ArchiveError::InvalidChunk(height));
    }
    let bytes = read_bytes(input, length, ArchiveError::Truncated(height))?;
    BlockChunk::try_from_slice(&bytes).map_err(|_| ArchiveError::InvalidChunk(height))
}

fn read_bytes(
    input: &mut impl Read,
    length: usize,
    end_of_file_error: ArchiveError,
) -> Result<Vec<u8>, ArchiveError> {
    let mut bytes = vec![0; length];
    match input.read_exact(&mut bytes) {
        Ok(()) => Ok(bytes),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(end_of_file_error),
        Err(error) => Err(error.into()),
    }
}
