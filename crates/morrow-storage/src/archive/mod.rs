//! A file of consecutive blocks that verifies offline, from genesis alone.
//!
//! `docs/reference/formats.md` has the layout. Certificates cover the handovers and the blocks.

mod columns;
mod frame;
mod reader;
mod writer;

use std::io;

use morrow_crypto::Digest;
use morrow_types::Height;

pub use self::columns::{compress_columns, decompress_columns};
pub use self::frame::{ArchiveFrame, FrameBuilder};
pub use self::reader::ArchiveReader;
pub use self::writer::{ArchiveWriter, export_archive};
use crate::StorageError;

/// The latest version of an archive. This build reads all earlier ones.
pub const ARCHIVE_FORMAT_VERSION: u32 = 4;
/// The last version whose entries are chunks. Exports have it, so that released verifiers read them.
const UNCOMPRESSED_FORMAT_VERSION: u32 = 3;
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

fn check_range(first: Height, last: Height) -> Result<(), ArchiveError> {
    if Height(1) <= first && first <= last {
        return Ok(());
    }
    Err(ArchiveError::InvalidRange { first, last })
}
