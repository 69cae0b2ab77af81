//! Obtains the blocks that a replica lacks, from sources and from archives.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use morrow_client::{Connector, FollowConfig, Follower, VerifiedBlock};
use morrow_crypto::GroupVerifier;
use morrow_node::Replica;
use morrow_types::{Height, LogHeader, Network};
use tokio::time::{Instant, sleep, timeout};

use crate::client::archive_file::ArchiveFile;

const MAX_HEIGHT: Height = Height(u64::MAX);
pub const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The time without a new block after which sources are asked whether they have pruned it.
const PRUNING_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for the first retained block of a source, whose height is only a claim.
const PROBE_BLOCK_TIMEOUT: Duration = Duration::from_secs(20);
/// The time for one block of a gap. A silent source is no error to a follower, so without this
/// limit one gap would hold up the others.
const GAP_BLOCK_TIMEOUT: Duration = Duration::from_secs(120);
/// The time until gaps that no source could fill are requested again.
const GAP_RETRY_INTERVAL: Duration = Duration::from_secs(60);

pub struct Downloader<'a> {
    pub replica: &'a Replica,
    pub network: Network,
    pub verifier: Arc<GroupVerifier>,
    pub sources: Vec<Connector>,
    /// Held while handovers are fetched, because they must be stored in ascending order.
    pub handover_lock: tokio::sync::Mutex<()>,
}

impl Downloader<'_> {
    /// Stores the blocks of the archive at `path` that are not stored yet.
    pub async fn import_archive(&self, path: &Path) -> Result<()> {
        let mut archive = ArchiveFile::open(path, self.network, self.verifier.clone())?;
        let mut block_count = 0u64;
        for gap in self.list_gaps(archive.get_heights()) {
            archive.seek_to_height(*gap.start())?;
            for _ in gap.start().0..=gap.end().0 {
                let block = archive.read_block()?;
                self.store_block(block.expect("the archive has the gap's heights"))
                    .await?;
                block_count += 1;
            }
        }
        self.replica.sink.flush().await;
        tracing::info!(?path, block_count, "archive imported");
        Ok(())
    }

    /// Stores every missing block at `heights`, or fails if no source provides one.
    pub async fn fill_range(&self, heights: RangeInclusive<Height>) -> Result<()> {
        for gap in self.list_gaps(heights) {
            self.fill_gap(gap).await??;
        }
        Ok(())
    }

    /// Stores new blocks without end. It skips the ones that the sources have pruned.
    pub async fn follow_log(&self) -> Result<()> {
        let follow_after =
            |height: Height| self.create_follower(&self.sources, height.plus(1), None);
        let mut height = self.replica.blocks.get_height();
        let mut follower = follow_after(height);
        loop {
            let later_block = tokio::select! {
                result = follower.next_block() => match result {
                    Ok(block) => {
                        height = self.store_block(block.expect("the follower has no last height")).await?;
                        continue;
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot follow the log");
                        self.find_later_block(height.plus(1)..=MAX_HEIGHT).await
                    }
                },
                block = self.wait_for_later_block(height.plus(1)) => Some(block),
            };
            let Some(block) = later_block else {
                sleep(RETRY_DELAY).await;
                continue;
            };
            let missing_height = height.0 + 1;
            height = self.store_block(block).await?;
            tracing::warn!(
                missing_height,
                height = height.0,
                "sources have pruned the next block; continuing at a later one"
            );
            follower = follow_after(height);
        }
    }

    /// Fetches skipped and damaged blocks without end, the newest first.
    pub async fn repair_gaps(&self) -> Result<()> {
        let blocks = &self.replica.blocks;
        loop {
            let gaps = blocks.get_missing();
            for gap in gaps.iter().rev() {
                if let Err(error) = self.fill_gap(gap.clone()).await? {
                    if let Some(block) = self.find_later_block(gap.clone()).await {
                        self.store_block(block).await?;
                        self.replica.sink.flush().await;
                        continue;
                    }
                    let (first_height, last_height) = (gap.start().0, gap.end().0);
                    tracing::warn!(first_height, last_height, %error, "blocks are missing; import an archive or add a source that has them");
                }
            }
            let retry_at = Instant::now() + GAP_RETRY_INTERVAL;
            if blocks.get_missing() == gaps {
                self.replica.mark_gaps_unavailable();
            }
            while blocks.get_missing() == gaps && Instant::now() < retry_at {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// The outer error is fatal. The inner one says why the sources did not provide a block.
    async fn fill_gap(&self, gap: RangeInclusive<Height>) -> Result<Result<()>> {
        let mut follower = self.create_follower(&self.sources, *gap.start(), Some(*gap.end()));
        let result = loop {
            let result = timeout(GAP_BLOCK_TIMEOUT, follower.next_block()).await;
            let result = result.with_context(|| {
                format!("no source has sent the next block within {GAP_BLOCK_TIMEOUT:?}")
            });
            match result.and_then(|block| Ok(block?)) {
                Ok(Some(block)) => self.store_block(block).await?,
                result => break result.map(drop),
            };
        };
        self.replica.sink.flush().await;
        Ok(result)
    }

    fn list_gaps(&self, heights: RangeInclusive<Height>) -> Vec<RangeInclusive<Height>> {
        let (blocks, (first, last)) = (&self.replica.blocks, heights.into_inner());
        let gaps = blocks.get_missing().into_iter();
        gaps.chain([blocks.get_height().plus(1)..=last])
            .map(|gap| first.max(*gap.start())..=last.min(*gap.end()))
            .filter(|gap| !gap.is_empty())
            .collect()
    }

    async fn wait_for_later_block(&self, height: Height) -> VerifiedBlock {
        loop {
            sleep(PRUNING_PROBE_INTERVAL).await;
            if let Some(block) = self.find_later_block(height..=MAX_HEIGHT).await {
                return block;
            }
        }
    }

    /// Returns the lowest first retained block of the sources that claim to have pruned the start
    /// of `heights`. A claim counts only with that block, so a false one cannot move past the end
    /// of the log.
    async fn find_later_block(&self, heights: RangeInclusive<Height>) -> Option<VerifiedBlock> {
        let get_claim = async |source: &Connector| {
            let status = timeout(STATUS_TIMEOUT, source.get_status()).await;
            let first_height = Height(status.ok()?.ok()?.first_height);
            (first_height > *heights.start() && first_height <= *heights.end())
                .then_some(first_height)
        };
        let claims = join_all(self.sources.iter().map(get_claim)).await;
        let mut claims: Vec<_> = claims
            .into_iter()
            .zip(&self.sources)
            .filter(|(claim, _)| claim.is_some())
            .collect();
        claims.sort_by_key(|(claim, _)| *claim);
        for (_, source) in claims {
            // An honest source goes on pruning while false claims before its own time out.
            let Some(height) = get_claim(source).await else {
                continue;
            };
            let mut follower =
                self.create_follower(std::slice::from_ref(source), height, Some(height));
            if let Ok(Ok(block)) = timeout(PROBE_BLOCK_TIMEOUT, follower.next_block()).await {
                return block;
            }
        }
        None
    }

    fn create_follower(
        &self,
        sources: &[Connector],
        from_height: Height,
        to_height: Option<Height>,
    ) -> Follower {
        let config = FollowConfig {
            to_height,
            ..FollowConfig::new(from_height)
        };
        let mut follower = Follower::new(
            self.replica.get_network(),
            self.verifier.clone(),
            sources.to_vec(),
            config,
        );
        follower.require_lane_indexes();
        follower
    }

    /// Queues `block` and returns its height. A stream links its own blocks, so only its ends need
    /// the comparison with synced neighbors.
    async fn store_block(&self, block: VerifiedBlock) -> Result<Height> {
        let header = *block.get_header();
        // A damaged neighbor is fetched again, and compared then.
        let read_header = |height| self.replica.blocks.read_header(height).ok().flatten();
        if let Some(previous) = read_header(header.height.minus(1)) {
            check_link(&previous.header, &header)?;
        }
        if let Some(next) = read_header(header.height.plus(1)) {
            check_link(&header, &next.header)?;
        }
        let block = block.into_durable_block()?;
        self.store_handovers(&block).await;
        self.replica.sink.push_block(block).await;
        Ok(header.height)
    }
}

fn check_link(previous: &LogHeader, next: &LogHeader) -> Result<()> {
    ensure!(
        next.previous == previous.compute_digest(),
        "the certified blocks at heights {} and {} do not link, so the log has forked; keep the data directory as evidence",
        previous.height,
        next.height
    );
    Ok(())
}
