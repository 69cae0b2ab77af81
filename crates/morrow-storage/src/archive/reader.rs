//! Reads an archive of any version.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::BorshDeserialize;
use morrow_crypto::Digest;
use morrow_types::{
    BlockChunk, Handover, Height, LogPosition, LogVerifier, Network, get_index_epoch,
    hash_lane_indexes,
};

use super::frame::{ArchiveFrame, MAX_FRAME_BYTES};
use super::{
    ARCHIVE_FORMAT_VERSION, ArchiveError, HEADER_BYTES, INDEXED_FORMAT_VERSION, LENGTH_BYTES,
    MAGIC, OFFSET_BYTES, UNCOMPRESSED_FORMAT_VERSION, check_range,
};

/// Decodes an archive into chunks, which the caller must verify as it would a peer's.
pub struct ArchiveReader<R> {
    input: R,
    heights: RangeInclusive<Height>,
    handovers: Vec<Arc<Handover>>,
    /// The epochs that continue after the blocks that were read.
    epochs: BTreeSet<u64>,
    /// The height and position of the next chunk, or `None` after the last block.
    next: Option<(Height, u32)>,
    /// The file offset of the next entry.
    offset: u64,
    /// The file offsets of the blocks that were read. The index must agree with them.
    block_offsets: BTreeMap<Height, u64>,
    has_index: bool,
    has_handover_list: bool,
    is_at_end: bool,
    is_compressed: bool,
    /// The latest frame, with its file offset.
    frame: Option<(ArchiveFrame, u64)>,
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
                let bytes = read_entry(&mut input, first, ArchiveError::InvalidHandover)?;
                handovers
                    .push(borsh::from_slice(&bytes).map_err(|_| ArchiveError::InvalidHandover)?);
                offset += LENGTH_BYTES + bytes.len() as u64;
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
            is_compressed: version > UNCOMPRESSED_FORMAT_VERSION,
            frame: None,
        })
    }

    /// Returns the archive's handovers, whose keys `verifier` learns. An invalid one is an error, unless
    /// a generation that started after the export may have withdrawn it. One that lacks earlier links is
    /// left out, because no certificate covers that list, and peers would refuse it.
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
        handovers.retain(|handover| verifier.has_complete_links(handover));
        Ok(handovers)
    }

    /// Returns the epochs after the first that the chunks read so far reach, and whose handovers the
    /// archive lacks. A handover that a block contradicts, or that `verifier` refuses, does not count.
    pub fn list_missing_handovers(&self, verifier: &LogVerifier) -> Vec<u64> {
        let is_stored = |epoch: u64| {
            (self.handovers.iter().filter(|it| it.get_epoch() == epoch))
                .any(|it| verifier.add_handover(it).is_ok() && verifier.has_complete_links(it))
        };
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
        let (chunk, offset) = self.decode_chunk(LogPosition { height, position })?;
        if position == 0 {
            self.block_offsets.insert(height, offset);
        }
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

    /// Returns the chunk that should begin at `start`, and the file offset of its entry.
    fn decode_chunk(&mut self, start: LogPosition) -> Result<(BlockChunk, u64), ArchiveError> {
        if let Some((frame, offset)) = &self.frame
            && let Some(chunk) = frame.get_chunk(start)
        {
            return Ok((chunk, *offset));
        }
        let (offset, create_error) = (self.offset, || ArchiveError::InvalidChunk(start.height));
        let bytes = read_entry(&mut self.input, start.height, create_error())?;
        self.offset += LENGTH_BYTES + bytes.len() as u64;
        let chunk = if self.is_compressed {
            self.frame = ArchiveFrame::decode(&bytes).map(|frame| (frame, offset));
            self.frame.as_ref().and_then(|(it, _)| it.get_chunk(start))
        } else {
            borsh::from_slice(&bytes).ok()
        };
        Ok((chunk.ok_or_else(create_error)?, offset))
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
    /// Returns the archive's heights without those that a generation has withdrawn since its export,
    /// which can leave none. It moves the read position.
    pub fn find_kept_heights(
        &mut self,
        verifier: &LogVerifier,
    ) -> Result<RangeInclusive<Height>, ArchiveError> {
        let (first_height, mut last_height) = self.get_heights().into_inner();
        for (_, kept_height) in verifier.get_table().list_kept_heights() {
            let height = first_height.max(kept_height.plus(1));
            if height <= last_height {
                self.seek_to_height(height)?;
                let chunk = self
                    .read_chunk()?
                    .ok_or(ArchiveError::Unavailable(height))?;
                // An archive that begins in the generation can also lack a key, which must stay an error.
                let may_be_withdrawn = height > first_height
                    || chunk.certified.header.timestamp_ms < verifier.get_min_timestamp_ms(height);
                if may_be_withdrawn && verifier.verify_certified(&chunk.certified).is_err() {
                    last_height = kept_height;
                }
            }
        }
        Ok(first_height..=last_height)
    }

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
        self.frame = None;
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

/// Reads an entry that the block at `height` needs.
fn read_entry(
    input: &mut impl Read,
    height: Height,
    length_error: ArchiveError,
) -> Result<Vec<u8>, ArchiveError> {
    let length = read_bytes(input, LENGTH_BYTES, ArchiveError::Truncated(height))?;
    let length = u64::from(u32::try_from_slice(&length)?);
    if length > MAX_FRAME_BYTES as u64 {
        return Err(length_error);
    }
    read_bytes(input, length, ArchiveError::Truncated(height))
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
