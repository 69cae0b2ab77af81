//! Supplies the blocks with which the observer's archive is repaired.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use morrow_client::{Connector, VerifiedBlock};
use morrow_node::{ALL_EPOCHS, BlockSource, BlockSources, ChunkStream};
use morrow_types::{BlockChunk, Height, LogHeader};
use rangemap::RangeSet;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::Observer;
use crate::download::STATUS_TIMEOUT;

const BLOCK_TIMEOUT: Duration = Duration::from_secs(20);

struct ArchiveSources {
    observer: Arc<Observer>,
    runtime: Handle,
}

impl Observer {
    /// Starts the thread that scrubs the archive, and repairs it if the observer uploads to it.
    pub fn repair_archive(self: &Arc<Self>) -> Result<()> {
        let sources = ArchiveSources {
            observer: self.clone(),
            runtime: Handle::current(),
        };
        (self.replica).repair_archive(self.verifier.clone(), Box::new(sources))
    }
}

impl ArchiveSources {
    fn iter_blocks(
        &self,
        source: Connector,
        heights: Range<u64>,
    ) -> impl Iterator<Item = VerifiedBlock> {
        let (start, last) = (Height(heights.start), Height(heights.end - 1));
        let claim = self
            .runtime
            .block_on(async { timeout(STATUS_TIMEOUT, source.get_status()).await });
        let first = start.max(Height(
            claim
                .ok()
                .and_then(Result::ok)
                .map_or(0, |it| it.first_height),
        ));
        let find_next = async { timeout(STATUS_TIMEOUT, source.find_next_height(first)).await };
        let next = self.runtime.block_on(find_next).ok().flatten();
        let first = first.max(next.unwrap_or(first));
        let _guard = self.runtime.enter();
        let mut follower = (first <= last).then(|| {
            self.observer
                .create_follower(vec![source], first, Some(last))
        });
        std::iter::from_fn(move || {
            let block = follower.as_mut()?.next_block();
            (self
                .runtime
                .block_on(async { timeout(BLOCK_TIMEOUT, block).await }))
            .ok()?
            .ok()?
        })
    }
}

impl BlockSources for ArchiveSources {
    fn list_sources(&self) -> Vec<BlockSource<'_>> {
        let to_chunk = |block: VerifiedBlock| BlockChunk {
            certified: *block.get_certified(),
            lane_indexes: block.get_lane_indexes().to_vec(),
            first_position: 0,
            transfers: block.iter().map(|(_, transfer)| transfer).collect(),
        };
        let to_source = |source: Connector| {
            Box::new(move |heights| {
                let source = source.clone();
                let blocks = std::iter::once_with(move || self.iter_blocks(source, heights));
                Box::new(blocks.flatten().map(to_chunk)) as ChunkStream
            }) as BlockSource
        };
        (self.observer.get_sources().into_iter().map(to_source)).collect()
    }

    /// Only a follower of all sources confirms a block of a retired key. One source alone is trusted.
    fn confirm_header(&self, header: &LogHeader) -> bool {
        self.runtime.block_on(async {
            let (sources, height) = (self.observer.get_sources(), header.height);
            let mut follower = self.observer.create_follower(sources, height, Some(height));
            let result = timeout(BLOCK_TIMEOUT, follower.next_block()).await;
            matches!(result, Ok(Ok(Some(block))) if block.get_header() == header)
        })
    }

    /// A source claims no epochs, so any may arrive.
    fn list_claimed_epochs(&self) -> RangeSet<u64> {
        [ALL_EPOCHS].into()
    }
}
