//! A file of consecutive blocks that verifies offline, from genesis alone.
//!
//! `magic (8) | version (4) | network (32) | first height (8) | last height (8)`, then in version 3
//! a count (4) and each [`Handover`] after its length (4), then each [`BlockChunk`] after its length
//! (4), then from version 2 the file offset (8) of each block.
//! It has no checksum: certificates cover the handovers and the blocks, which determine the offsets.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;
use morrow_types::{
    BlockChunk, Channel, EpochRecord, Handover, Height, LogVerifier, Network, encode,
    get_index_epoch, hash_lane_indexes,
};

use crate::manifest::Manifest;
use crate::permanent_log::read_records;
use crate::{BlockReader, StorageError};

/// The latest version of an archive. This build reads all earlier ones.
pub const ARCHIVE_FORMAT_VERSION: u32 = 3;
/// The first version with an index, and the last without handovers.
const INDEXED_FORMAT_VERSION: u32 = 2;

const MAGIC: [u8; 8] = *b"MORROWAR";
const HEADER_BYTES: u64 = 60;
const LENGTH_BYTES: u64 = 4;
const OFFSET_BYTES: u64 = 8;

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
    #[error("retention has pruned the block at height {0} during the export")]
    Pruned(Height),
    #[error("the file is not a Morrow archive")]
    NotAnArchive,
    #[error(
        "the archive has format version {0}; this build reads versions 1 to {ARCHIVE_FORMAT_VERSION}"
    )]
    UnsupportedVersion(u32),
    #[error("the archive belongs to network {actual}, expected {expected}")]
    WrongNetwork { actual: Digest, expected: Digest },
    #[error("the archive ends before the block at height {0} is complete")]
    Truncated(Height),
    #[error("a chunk of the block at height {0} is malformed or out of order")]
    InvalidChunk(Height),
    #[error("a handover of the archive is malformed or is not certified")]
    InvalidHandover,
    #[error("the index of the archive is cut off or has a wrong offset for height {0}")]
    InvalidIndex(Height),
    #[error("the archive has bytes after its last block, height {0}")]
    TrailingBytes(Height),
}

/// Writes the blocks at `heights` to `output`, after the handovers up to the last of them.
pub fn export_archive(
    reader: &BlockReader,
    heights: RangeInclusive<Height>,
    mut output: impl Write,
) -> Result<(), ArchiveError> {
    let (first, last) = heights.into_inner();
    check_range(first, last)?;
    let network = reader.store.network.id;
    let handovers = list_handovers(reader, last)?;
    output.write_all(&encode(&(
        MAGIC,
        ARCHIVE_FORMAT_VERSION,
        network,
        first,
        last,
    )))?;
    output.write_all(&(handovers.len() as u32).to_le_bytes())?;
    let (mut index, mut offset) = (Vec::new(), HEADER_BYTES + LENGTH_BYTES);
    for handover in handovers.values() {
        offset += write_entry(&mut output, handover)?;
    }
    for height in (first.0..=last.0).map(Height) {
        index.extend(offset.to_le_bytes());
        let mut position = 0;
        loop {
            let chunk = reader.read_chunk(height, position);
            // The reader's catalog does not follow a validator that runs in another process.
            if chunk.is_err()
                && Manifest::read(&reader.store.directory)?
                    .is_some_and(|it| it.first_height > height.0)
            {
                return Err(ArchiveError::Pruned(height));
            }
            let chunk = chunk?.ok_or(ArchiveError::Unavailable(height))?;
            offset += write_entry(&mut output, &chunk)?;
            position += chunk.transfers.len() as u32;
            if position >= chunk.certified.header.transfer_count {
                break;
            }
        }
    }
    output.write_all(&index)?;
    Ok(output.flush()?)
}

/// Returns the stored handovers whose blocks are at most at `last_height`, by epoch.
fn list_handovers(
    reader: &BlockReader,
    last_height: Height,
) -> Result<BTreeMap<u64, Arc<Handover>>, StorageError> {
    let mut handovers = BTreeMap::new();
    for record in read_records(&reader.store.directory)? {
        if let EpochRecord::Handover(handover) = record
            && handover.certified.header.height <= last_height
        {
            handovers.insert(handover.get_epoch(), handover);
        }
    }
    Ok(handovers)
}

/// Writes `value` after its length, and returns the number of bytes written.
fn write_entry(output: &mut impl Write, value: &impl BorshSerialize) -> io::Result<u64> {
    let length = borsh::object_length(value)? as u32;
    borsh::to_writer(output, &(length, value))?;
    Ok(LENGTH_BYTES + u64::from(length))
}

/// Decodes an archive into chunks, which the caller must verify as it would a peer's.
pub struct ArchiveReader<R> {
    input: R,
    heights: RangeInclusive<Height>,
    handovers: Vec<Arc<Handover>>,
    /// The epochs that continue after the blocks that were read.
    epochs: BTreeSet<u64>,
    /// The height and position of the next chunk, or `None` after the last block.
    next: Option<(Height, u32)>,
    /// The file offset of the next chunk.
    offset: u64,
    /// The file offsets of the blocks that were read. The index must agree with them.
    block_offsets: BTreeMap<Height, u64>,
    has_index: bool,
    has_handover_list: bool,
    is_at_end: bool,
}

impl<R: Read> ArchiveReader<R> {
    /// Reads the start of an archive of `network`.
    pub fn new(mut input: R, network: &Network) -> Result<Self, ArchiveError> {
        let bytes = read_bytes(&mut input, HEADER_BYTES, ArchiveError::NotAnArchive)?;
        let (magic, version, actual, first, last) =
            <([u8; 8], u32, Digest, Height, Height)>::try_from_slice(&bytes)?;
        if magic != MAGIC {
            return Err(ArchiveError::NotAnArchive);
        }
        if !(1..=ARCHIVE_FORMAT_VERSION).contains(&version) {
            return Err(ArchiveError::UnsupportedVersion(version));
        }
        if actual != network.id {
            let expected = network.id;
            return Err(ArchiveError::WrongNetwork { actual, expected });
        }
        check_range(first, last)?;
        let (mut handovers, mut offset) = (Vec::new(), HEADER_BYTES);
        if version > INDEXED_FORMAT_VERSION {
            let count = read_bytes(&mut input, LENGTH_BYTES, ArchiveError::Truncated(first))?;
            offset += LENGTH_BYTES;
            for _ in 0..u32::try_from_slice(&count)? {
                let (handover, byte_count) =
                    read_entry(&mut input, first, || ArchiveError::InvalidHandover)?;
                handovers.push(handover);
                offset += byte_count;
            }
        }
        Ok(Self {
            input,
            heights: first..=last,
            handovers,
            epochs: BTreeSet::new(),
            next: Some((first, 0)),
            offset,
            block_offsets: BTreeMap::from([(first, offset)]),
            has_index: version >= INDEXED_FORMAT_VERSION,
            has_handover_list: version > INDEXED_FORMAT_VERSION,
            is_at_end: false,
        })
    }

    /// Returns the archive's handovers, whose keys `verifier` learns. An invalid one is an error, unless
    /// a generation that started after the export may have withdrawn it.
    pub fn verify_handovers(
        &self,
        network: &Network,
        verifier: &LogVerifier,
    ) -> Result<Vec<Arc<Handover>>, ArchiveError> {
        let mut handovers = self.handovers.clone();
        handovers.retain(|handover| verifier.add_handover(handover).is_ok());
        if handovers.len() < self.handovers.len() && network.generation == network.id {
            return Err(ArchiveError::InvalidHandover);
        }
        Ok(handovers)
    }

    /// Returns the epochs after the first that the chunks read so far reach, and whose handovers the
    /// archive lacks. A handover that a block contradicts does not count.
    pub fn list_missing_handovers(&self) -> Vec<u64> {
        let is_stored = |epoch: u64| self.handovers.iter().any(|it| it.get_epoch() == epoch);
        (self
            .epochs
            .range(1..)
            .copied()
            .filter(|epoch| !is_stored(*epoch)))
        .collect()
    }

    /// Returns whether the archive's format version can hold handovers.
    pub fn has_handover_list(&self) -> bool {
        self.has_handover_list
    }

    /// Returns the heights that the archive claims to hold.
    pub fn get_heights(&self) -> RangeInclusive<Height> {
        self.heights.clone()
    }

    /// Returns the next chunk, or `None` once the last block is complete and the input has ended.
    pub fn read_chunk(&mut self) -> Result<Option<BlockChunk>, ArchiveError> {
        let last_height = *self.heights.end();
        let Some((height, position)) = self.next else {
            if !self.is_at_end {
                self.check_index()?;
                self.is_at_end = true;
            }
            return Ok(None);
        };
        if position == 0 {
            self.block_offsets.insert(height, self.offset);
        }
        let (chunk, byte_count): (BlockChunk, _) = read_entry(&mut self.input, height, || {
            ArchiveError::InvalidChunk(height)
        })?;
        self.offset += byte_count;
        let header = &chunk.certified.header;
        if (header.height, chunk.first_position) != (height, position)
            || hash_lane_indexes(&chunk.lane_indexes) != header.lanes_digest
        {
            return Err(ArchiveError::InvalidChunk(height));
        }
        let epoch = chunk.lane_indexes.first().copied().map(get_index_epoch);
        self.epochs.extend(epoch);
        (self.handovers).retain(|it| {
            it.certified.header.height != header.height || it.certified.header == *header
        });
        let end = position.saturating_add(chunk.transfers.len() as u32);
        self.next = match end < header.transfer_count {
            true => Some((height, end)),
            false => (height < last_height).then(|| (height.plus(1), 0)),
        };
        Ok(Some(chunk))
    }

    /// Reads what follows the last block.
    fn check_index(&mut self) -> Result<(), ArchiveError> {
        let (first, last) = self.get_heights().into_inner();
        if self.has_index {
            for height in (first.0..=last.0).map(Height) {
                let offset = self.read_offset(height)?;
                if self
                    .block_offsets
                    .get(&height)
                    .is_some_and(|expected| *expected != offset)
                {
                    return Err(ArchiveError::InvalidIndex(height));
                }
            }
        }
        match io::copy(&mut self.input.by_ref().take(1), &mut io::sink())? {
            0 => Ok(()),
            _ => Err(ArchiveError::TrailingBytes(last)),
        }
    }

    fn read_offset(&mut self, height: Height) -> Result<u64, ArchiveError> {
        let bytes = read_bytes(
            &mut self.input,
            OFFSET_BYTES,
            ArchiveError::InvalidIndex(height),
        )?;
        Ok(u64::try_from_slice(&bytes)?)
    }
}

impl<R: Read + Seek> ArchiveReader<R> {
    /// Makes the block at `height` the next one. A wrong index causes an error, here or at the next
    /// read. Version 1 has no index, so the blocks before `height` are decoded once.
    pub fn seek_to_height(&mut self, height: Height) -> Result<(), ArchiveError> {
        if !self.heights.contains(&height) {
            return Err(ArchiveError::Unavailable(height));
        }
        let known = self.block_offsets.range(..=height).next_back();
        let (&known_height, &known_offset) = known.expect("the first offset is always known");
        let (start_height, offset) = match self.has_index && known_height != height {
            true => (height, self.find_offset(height)?),
            false => (known_height, known_offset),
        };
        self.offset = self.input.seek(SeekFrom::Start(offset))?;
        (self.next, self.is_at_end) = (Some((start_height, 0)), false);
        while self
            .next
            .is_some_and(|(next_height, _)| next_height < height)
        {
            self.read_chunk()?;
        }
        Ok(())
    }

    fn find_offset(&mut self, height: Height) -> Result<u64, ArchiveError> {
        let file_bytes = self.input.seek(SeekFrom::End(0))?;
        let distance = (self.heights.end().0 - height.0 + 1).saturating_mul(OFFSET_BYTES);
        let entry_offset = file_bytes.checked_sub(distance);
        self.input.seek(SeekFrom::Start(
            entry_offset.ok_or(ArchiveError::InvalidIndex(height))?,
        ))?;
        match self.read_offset(height)? {
            offset if offset < file_bytes => Ok(offset),
            _ => Err(ArchiveError::InvalidIndex(height)),
        }
    }
}

fn check_range(first: Height, last: Height) -> Result<(), ArchiveError> {
    if Height(1) <= first && first <= last {
        return Ok(());
    }
    Err(ArchiveError::InvalidRange { first, last })
}

/// Reads a value that the block at `height` needs, and also returns the number of bytes read.
fn read_entry<T: BorshDeserialize>(
    input: &mut impl Read,
    height: Height,
    create_error: impl Fn() -> ArchiveError,
) -> Result<(T, u64), ArchiveError> {
    let length = read_bytes(input, LENGTH_BYTES, ArchiveError::Truncated(height))?;
    let length = u64::from(u32::try_from_slice(&length)?);
    if length > Channel::Bulk.get_max_message_bytes() as u64 {
        return Err(create_error());
    }
    let bytes = read_bytes(input, length, ArchiveError::Truncated(height))?;
    let value = T::try_from_slice(&bytes).map_err(|_| create_error())?;
    Ok((value, LENGTH_BYTES + length))
}

fn read_bytes(
    input: &mut impl Read,
    length: u64,
    end_of_file_error: ArchiveError,
) -> Result<Vec<u8>, ArchiveError> {
    let mut bytes = vec![0; length as usize];
    match input.read_exact(&mut bytes) {
        Ok(()) => Ok(bytes),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(end_of_file_error),
        Err(error) => Err(error.into()),
    }
}
