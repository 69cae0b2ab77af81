//! Obtains the blocks that the replica lacks from its own damaged segments, which may hold the last copy.

use std::time::Duration;

use anyhow::Result;
use morrow_client::{ChainVerifier, VerifiedBlock};
use morrow_storage::BlockReader;
use morrow_types::Height;

use crate::Observer;

/// Doubles after each attempt, because a read of a bad sector can stop the observer for seconds.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3_600);

impl Observer {
    /// Repeats [`Self::salvage_blocks`] while read errors leave it incomplete. Returns only an error.
    pub(crate) async fn repeat_salvage(&self) -> Result<()> {
        let mut delay = FIRST_RETRY_DELAY;
        while !self.replica.blocks.list_unsalvaged_segments()?.is_empty() {
            tokio::time::sleep(delay).await;
            self.salvage_blocks().await?;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
        std::future::pending().await
    }

    /// Stores again each block of a damaged segment that is missing and still verifies.
    pub async fn salvage_blocks(&self) -> Result<()> {
        let replica = &self.replica;
        let names = replica.blocks.list_unsalvaged_segments()?;
        if names.is_empty() {
            return Ok(());
        }
        let found = replica.blocks.salvage_segments(&names)?;
        let gaps: Vec<_> = found
            .list_held()
            .into_iter()
            .flat_map(|heights| self.list_gaps(heights))
            .collect();
        let mut block_count = 0u64;
        for height in gaps.into_iter().flat_map(|gap| gap.start().0..=gap.end().0) {
            if let Some(block) = self.verify_block(&found, Height(height)) {
                self.store_block(block).await?;
                block_count += 1;
            }
        }
        replica.sink.flush().await;
        if replica.blocks.finish_salvage(&names, &found)? {
            tracing::warn!(
                block_count,
                "salvaged the intact blocks of the damaged segments"
            );
        } else {
            tracing::error!(
                block_count,
                "read errors have left the salvage of the damaged segments incomplete; it will be repeated"
            );
        }
        Ok(())
    }

    fn verify_block(&self, blocks: &BlockReader, height: Height) -> Option<VerifiedBlock> {
        let mut chain = ChainVerifier::new(self.network, self.verifier.clone(), height);
        chain.require_lane_indexes();
        let mut position = 0;
        loop {
            let chunk = blocks.read_chunk(height, position).ok()??;
            position += chunk.transfers.len() as u32;
            if let Some(block) = chain.handle_chunk(chunk).ok()? {
                return Some(block);
            }
        }
    }
}
