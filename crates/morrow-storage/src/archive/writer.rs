//! Writes an archive.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::sync::Arc;

use morrow_types::{EpochRecord, Handover, Height, Network, encode};

use super::{
    ARCHIVE_FORMAT_VERSION, ArchiveError, HEADER_BYTES, LENGTH_BYTES, MAGIC,
    UNCOMPRESSED_FORMAT_VERSION, check_range,
};
use crate::manifest::Manifest;
use crate::permanent_log::read_records;
use crate::{BlockReader, StorageError};

/// Writes the blocks at `heights` to `output`, uncompressed, after the handovers up to the last of them.
pub fn export_archive(
    reader: &BlockReader,
    heights: RangeInclusive<Height>,
    output: impl Write,
) -> Result<(), ArchiveError> {
    let (first, last) = heights.clone().into_inner();
    let mut handovers = reader.read_handovers()?;
    handovers.retain(|it| it.certified.header.height <= last);
    let (network, version) = (&reader.store.network, UNCOMPRESSED_FORMAT_VERSION);
    let mut writer = ArchiveWriter::with_version(output, version, network, heights, &handovers)?;
    for height in (first.0..=last.0).map(Height) {
        let chunks = reader.read_chunks(height);
        // The reader's catalog does not follow a validator that runs in another process.
        if chunks.is_err()
            && Manifest::read(&reader.store.directory)?.is_some_and(|it| it.first_height > height.0)
        {
            return Err(ArchiveError::Pruned(height));
        }
        for chunk in chunks?.ok_or(ArchiveError::Unavailable(height))? {
            writer.write_blocks(height, &encode(&chunk))?;
        }
    }
    Ok(writer.write_index()?)
}

impl BlockReader {
    /// Returns the stored handovers, by ascending epoch. The process that writes them has them in
    /// memory, so damage to the file costs it none.
    pub fn read_handovers(&self) -> Result<Vec<Arc<Handover>>, StorageError> {
        if self.store.directory.is_writable() {
            return Ok(self
                .store
                .get_catalog()
                .handovers
                .values()
                .cloned()
                .collect());
        }
        let mut handovers = BTreeMap::new();
        for record in read_records(&self.store.directory)? {
            if let EpochRecord::Handover(handover) = record {
                handovers.insert(handover.get_epoch(), handover);
            }
        }
        Ok(handovers.into_values().collect())
    }
}

/// Writes the entries of an archive, and then their index.
pub struct ArchiveWriter<W> {
    output: W,
    first_height: Height,
    /// The file offset of the next entry.
    offset: u64,
    /// By height, the file offset of the entry in which the block begins.
    index: Vec<[u8; 8]>,
}

impl<W: Write> ArchiveWriter<W> {
    /// Starts an archive whose entries are encoded [`super::ArchiveFrame`]s.
    pub fn new(
        output: W,
        network: &Network,
        heights: RangeInclusive<Height>,
        handovers: &[Arc<Handover>],
    ) -> Result<Self, ArchiveError> {
        Self::with_version(output, ARCHIVE_FORMAT_VERSION, network, heights, handovers)
    }

    fn with_version(
        mut output: W,
        version: u32,
        network: &Network,
        heights: RangeInclusive<Height>,
        handovers: &[Arc<Handover>],
    ) -> Result<Self, ArchiveError> {
        let (first, last) = heights.into_inner();
        check_range(first, last)?;
        let count = handovers.len() as u32;
        output.write_all(&encode(&(MAGIC, version, network.id, first, last, count)))?;
        let mut writer = Self {
            output,
            first_height: first,
            offset: HEADER_BYTES + LENGTH_BYTES,
            index: Vec::new(),
        };
        for handover in handovers {
            writer.write_entry(&encode(handover))?;
        }
        Ok(writer)
    }

    /// Writes the next `entry`, which ends in the block at `last_height`. Returns its bytes' file offset.
    pub fn write_blocks(&mut self, last_height: Height, entry: &[u8]) -> io::Result<u64> {
        let block_count = (last_height.0 - self.first_height.0 + 1) as usize;
        self.index.resize(block_count, self.offset.to_le_bytes());
        self.write_entry(entry)?;
        Ok(self.offset - entry.len() as u64)
    }

    /// Completes the archive.
    pub fn write_index(mut self) -> io::Result<()> {
        self.output.write_all(self.index.as_flattened())?;
        self.output.flush()
    }

    fn write_entry(&mut self, entry: &[u8]) -> io::Result<()> {
        self.offset += LENGTH_BYTES + entry.len() as u64;
        borsh::to_writer(&mut self.output, entry)
    }
}
