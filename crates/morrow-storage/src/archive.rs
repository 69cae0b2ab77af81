//! A file of consecutive blocks that verifies offline, from genesis alone.
//!
//! `magic (8) | version (4) | network (32) | first height (8) | last height (8)`, then each
//! [`BlockChunk`] after its length (4). It has no checksum: the certificates cover every byte.

use std::io::{self, ErrorKind, Read, Write};
use std::ops::RangeInclusive;

use borsh::BorshDeserialize;
use morrow_crypto::{CertificateVerifier, Digest};
use morrow_types::{
    BlockChunk, Channel, Height, LogHeader, MerkleTree, Network, ProofError, encode,
    hash_lane_indexes, hash_leaf,
};
use serde::Serialize;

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
    #[error(transparent)]
    Proof(#[from] ProofError),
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
    #[error("the block at height {0} does not name the previous block's digest")]
    BrokenChain(Height),
    #[error("the archive has bytes after its last block, height {0}")]
    TrailingBytes(Height),
}

/// What a verified archive holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ArchiveSummary {
    /// The first block.
    pub first_height: Height,
    /// The last block.
    pub last_height: Height,
    /// The number of transfers.
    pub transfer_count: u64,
    /// The digest of the header before the first block, or the network id before height 1.
    pub previous_digest: Digest,
    /// The digest of the last header.
    pub last_digest: Digest,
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

/// Checks every certificate, Merkle root and link of an archive, one chunk at a time.
///
/// `visit` sees each chunk before its block is verified, so it may trust none until this succeeds.
pub fn verify_archive(
    mut input: impl Read,
    network: &Network,
    verifier: &dyn CertificateVerifier,
    mut visit: impl FnMut(&BlockChunk),
) -> Result<ArchiveSummary, ArchiveError> {
    let (first_height, last_height) = read_preamble(&mut input, network)?;
    let mut summary = ArchiveSummary {
        first_height,
        last_height,
        transfer_count: 0,
        previous_digest: network.id,
        last_digest: network.id,
    };
    for height in (first_height.0..=last_height.0).map(Height) {
        let header = verify_block(&mut input, height, network, verifier, &mut visit)?;
        if height == first_height && height > Height(1) {
            summary.previous_digest = header.previous;
        } else if header.previous != summary.last_digest {
            return Err(ArchiveError::BrokenChain(height));
        }
        summary.last_digest = header.compute_digest();
        summary.transfer_count += u64::from(header.transfer_count);
    }
    match io::copy(&mut input.take(1), &mut io::sink())? {
        0 => Ok(summary),
        _ => Err(ArchiveError::TrailingBytes(last_height)),
    }
}

fn check_range(first: Height, last: Height) -> Result<(), ArchiveError> {
    if Height(1) <= first && first <= last {
        return Ok(());
    }
    Err(ArchiveError::InvalidRange { first, last })
}

fn read_preamble(
    input: &mut impl Read,
    network: &Network,
) -> Result<(Height, Height), ArchiveError> {
    let bytes = read_bytes(input, 60, ArchiveError::NotAnArchive)?;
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
    check_range(first, last).map(|()| (first, last))
}

fn verify_block(
    input: &mut impl Read,
    height: Height,
    network: &Network,
    verifier: &dyn CertificateVerifier,
    visit: &mut impl FnMut(&BlockChunk),
) -> Result<LogHeader, ArchiveError> {
    let mut chunk = read_chunk(input, height)?;
    let certified = chunk.certified;
    let header = certified.header;
    // The certificate comes first, because its transfer count bounds `leaves`.
    certified.verify(network, verifier)?;
    let mut leaves = Vec::new();
    loop {
        if header.height != height
            || chunk.certified != certified
            || chunk.first_position as usize != leaves.len()
            || hash_lane_indexes(&chunk.lane_indexes) != header.lanes_digest
        {
            return Err(ArchiveError::InvalidChunk(height));
        }
        visit(&chunk);
        leaves.extend(chunk.transfers.iter().map(|t| hash_leaf(t.as_bytes())));
        if chunk.transfers.is_empty() || leaves.len() >= header.transfer_count as usize {
            break;
        }
        chunk = read_chunk(input, height)?;
    }
    if leaves.len() != header.transfer_count as usize
        || MerkleTree::new(leaves).get_root() != header.transfers_root
    {
        return Err(ProofError::WrongTransfers(height).into());
    }
    Ok(header)
}

fn read_chunk(input: &mut impl Read, height: Height) -> Result<BlockChunk, ArchiveError> {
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
