//! Reads the verified blocks of an archive.

use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use morrow_client::{ChainVerifier, VerifiedBlock};
use morrow_crypto::GroupVerifier;
use morrow_payments::LogSpan;
use morrow_storage::ArchiveReader;
use morrow_types::{ClockState, Network};

pub struct ArchiveFile {
    reader: ArchiveReader<BufReader<File>>,
    chain: ChainVerifier,
    network: Network,
    error_context: String,
    /// The blocks that were returned so far.
    pub span: Option<LogSpan>,
}

impl ArchiveFile {
    pub fn open(path: &Path, network: Network, verifier: Arc<GroupVerifier>) -> Result<Self> {
        let error_context = format!("cannot verify {}", path.display());
        let open = || {
            anyhow::Ok(ArchiveReader::new(
                BufReader::new(File::open(path)?),
                &network,
            )?)
        };
        let reader = open().context(error_context.clone())?;
        Ok(Self {
            chain: ChainVerifier::new(network, verifier, *reader.get_heights().start()),
            reader,
            network,
            error_context,
            span: None,
        })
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
