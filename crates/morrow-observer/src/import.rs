//! Obtains the blocks that the replica lacks from an archive.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use morrow_client::ChainVerifier;
use morrow_storage::ArchiveReader;
use morrow_types::Height;

use crate::Observer;
use crate::handovers::get_next_epoch;

impl Observer {
    /// Imports the archives at `paths` by ascending height, because retention never returns to a gap.
    pub async fn import_archives(&self, paths: &[PathBuf]) -> Result<()> {
        let mut archives = Vec::new();
        for path in paths {
            let result = self.read_first_height(path);
            archives.push((
                result.with_context(|| format!("cannot verify {}", path.display()))?,
                path,
            ));
        }
        archives.sort_by_key(|(first_height, _)| *first_height);
        for (_, path) in archives {
            self.import_archive(path).await?;
        }
        Ok(())
    }

    /// A pipe can be read only once, so it comes last.
    fn read_first_height(&self, path: &Path) -> Result<Height> {
        if !path.metadata()?.is_file() {
            return Ok(Height(u64::MAX));
        }
        let archive = ArchiveReader::new(BufReader::new(File::open(path)?), &self.network)?;
        Ok(*archive.get_heights().start())
    }

    /// Stores the blocks of the archive at `path` that are not stored yet.
    async fn import_archive(&self, path: &Path) -> Result<()> {
        let result = self.queue_archived_blocks(path).await;
        let block_count = result.with_context(|| format!("cannot verify {}", path.display()))?;
        self.replica.sink.flush().await;
        tracing::info!(?path, block_count, "archive imported");
        Ok(())
    }

    async fn queue_archived_blocks(&self, path: &Path) -> Result<u64> {
        let mut archive = ArchiveReader::new(BufReader::new(File::open(path)?), &self.network)?;
        let mut handovers = archive.verify_handovers(&self.network, &self.verifier)?;
        if let Err(error) = self.check_retained(*archive.get_heights().start()) {
            tracing::warn!(?path, %error, "skipping the pruned blocks of the archive");
        }
        self.scrub_range(archive.get_heights()).await?;
        let mut block_count = 0;
        let kept_heights = archive.find_kept_heights(&self.verifier)?;
        if kept_heights != archive.get_heights() {
            tracing::warn!(
                ?path,
                last_kept_height = kept_heights.end().0,
                "a generation has withdrawn the archive's later blocks"
            );
        }
        for gap in self.list_gaps(kept_heights) {
            archive.seek_to_height(*gap.start())?;
            let mut chain = ChainVerifier::new(self.network, self.verifier.clone(), *gap.start());
            while chain.get_next_height() <= *gap.end() {
                let chunk = archive.read_chunk()?.context("the last block is missing")?;
                let epoch = get_next_epoch(&chunk.lane_indexes);
                if let Some(block) = chain.handle_chunk(chunk)? {
                    let header = block.get_header();
                    // A handover is stored before its block, so no stored block can contradict it yet.
                    handovers.retain(|it| {
                        it.certified.header.height != header.height
                            || it.certified.header == *header
                    });
                    self.store_archived_handovers(&handovers, epoch).await;
                    self.store_block(block).await?;
                    block_count += 1;
                }
            }
        }
        let stored_epoch = self.replica.get_network().get_epoch();
        self.store_archived_handovers(&handovers, stored_epoch)
            .await;
        Ok(block_count)
    }
}
