//! Reads the verified blocks of an archive.

use std::fs::File;
use std::io::BufReader;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_client::{ChainVerifier, VerifiedBlock};
use morrow_payments::LogSpan;
use morrow_storage::ArchiveReader;
use morrow_types::{BlockChunk, ClockState, Height, LogVerifier, Network, TransferId};

pub struct ArchiveFile {
    reader: ArchiveReader<BufReader<File>>,
    chain: ChainVerifier,
    network: Network,
    verifier: Arc<LogVerifier>,
    error_context: String,
    /// The blocks that were returned since the latest seek.
    pub span: Option<LogSpan>,
}

impl ArchiveFile {
    pub fn open(path: &Path, network: Network, verifier: Arc<LogVerifier>) -> Result<Self> {
        let error_context = format!("cannot verify {}", path.display());
        let open = || {
            anyhow::Ok(ArchiveReader::new(
                BufReader::new(File::open(path)?),
                &network,
            )?)
        };
        let reader = open().context(error_context.clone())?;
        // Without a valid handover, only the blocks that need its key fail.
        let _ = reader.verify_handovers(&network, &verifier);
        Ok(Self {
            chain: ChainVerifier::new(network, verifier.clone(), *reader.get_heights().start()),
            reader,
            network,
            verifier,
            error_context,
            span: None,
        })
    }

    pub fn get_heights(&self) -> RangeInclusive<Height> {
        self.reader.get_heights()
    }

    pub fn has_handover_list(&self) -> bool {
        self.reader.has_handover_list()
    }

    pub fn verify_handovers(&self) -> Result<()> {
        let result = self.reader.verify_handovers(&self.network, &self.verifier);
        result.map(drop).with_context(|| self.error_context.clone())
    }

    /// Returns the epochs of the blocks read so far whose handovers the archive lacks.
    pub fn list_missing_handovers(&self) -> Vec<u64> {
        self.reader.list_missing_handovers(&self.verifier)
    }

    /// Makes the block at `height` the next one.
    pub fn seek_to_height(&mut self, height: Height) -> Result<()> {
        self.chain = ChainVerifier::new(self.network, self.verifier.clone(), height);
        self.span = None;
        let result = self.reader.seek_to_height(height);
        result.with_context(|| self.error_context.clone())
    }

    /// Skips the blocks that are too old to order `id`. The search reads unverified headers, which
    /// is safe because `span` covers only verified blocks.
    pub fn seek_to_id(&mut self, id: &TransferId) -> Result<()> {
        let start_ms = *self.network.get_id_range(id.get_created_ms()).start();
        let (Height(first_height), Height(mut high)) = self.get_heights().into_inner();
        let mut low = first_height;
        while low < high {
            let middle = high - (high - low) / 2;
            if self.peek_chunk(middle)?.certified.header.timestamp_ms < start_ms {
                low = middle
            } else {
                high = middle - 1
            }
        }
        let lane_indexes = self.peek_chunk(low)?.lane_indexes;
        let clock = ClockState::decode(&self.network, &lane_indexes);
        let early_heights = clock.early_ranges.iter_heights(id.get_created_ms());
        let height = early_heights
            .map(|heights| *heights.start())
            .fold(low, u64::min);
        self.seek_to_height(Height(height.max(first_height)))
    }

    fn peek_chunk(&mut self, height: u64) -> Result<BlockChunk> {
        self.seek_to_height(Height(height))?;
        let chunk = self
            .reader
            .read_chunk()
            .with_context(|| self.error_context.clone())?;
        Ok(chunk.expect("a block follows a seek"))
    }

    /// Returns `None` after the last block.
    pub fn read_block(&mut self) -> Result<Option<VerifiedBlock>> {
        self.verify_next_block()
            .with_context(|| self.error_context.clone())
    }

    fn verify_next_block(&mut self) -> Result<Option<VerifiedBlock>> {
        while let Some(chunk) = self.reader.read_chunk()? {
            let first_clock = ClockState::decode(&self.network, &chunk.lane_indexes);
            if let Some(block) = self.chain.handle_chunk(chunk)? {
                let header = *block.get_header();
                self.span
                    .get_or_insert(LogSpan {
                        first: header,
                        first_clock,
                        last: header,
                    })
                    .last = header;
                return Ok(Some(block));
            }
        }
        Ok(None)
    }
}
