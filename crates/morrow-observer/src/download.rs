//! Obtains the blocks that the replica lacks from the sources.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, ready};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_client::{ClientError, Connector, FollowConfig, Follower, VerifiedBlock};
use morrow_types::{Height, get_fault_count};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Observer;

pub const MAX_HEIGHT: Height = Height(u64::MAX);
pub const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The time without a new block after which sources are asked whether they have pruned it.
const PRUNING_PROBE_INTERVAL: Duration = Duration::from_secs(10);
pub const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The time for the first retained block of a source, whose height is only a claim.
const PROBE_BLOCK_TIMEOUT: Duration = Duration::from_secs(20);
/// The time without any data of a gap. A silent source is no error to a follower, so without
/// this limit one gap would hold up the others.
const GAP_BLOCK_TIMEOUT: Duration = Duration::from_secs(120);
/// The time until gaps that no source could fill are requested again.
const GAP_RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// The least time between two changes of the sources of new blocks. Silent sources delay a new
/// follower's first block by 5 s, and other banks can cause a change as often.
const MIN_SOURCE_CHANGE_INTERVAL: Duration = Duration::from_secs(15);

impl Observer {
    /// Stores every missing block at `heights`, or fails if no source provides one.
    pub async fn fill_range(&self, heights: RangeInclusive<Height>) -> Result<()> {
        for gap in self.list_gaps(heights) {
            self.fill_gap(gap).await??;
        }
        Ok(())
    }

    /// Stores new blocks without end. It skips the ones that the archive has, or that the sources have pruned.
    pub(crate) async fn follow_log(&self) -> Result<()> {
        let mut sources = self.sources.subscribe();
        let follow_after =
            |height: Height| self.create_follower(self.get_sources(), height.plus(1), None);
        let mut height =
            (self.replica.blocks.get_height()).max(self.replica.wait_for_archive().await);
        let (mut follower, mut next_change_at) = (follow_after(height), Instant::now());
        loop {
            let wait_for_change = async {
                sleep_until(next_change_at).await;
                sources.changed().await
            };
            let later_block = tokio::select! {
                result = follower.next_block() => match result {
                    Ok(block) => {
                        let block = block.expect("the follower has no last height");
                        height = self.store_block(block).await?;
                        continue;
                    }
                    Err(ClientError::Stopped(cause)) => return Err(cause.into()),
                    Err(error) => {
                        tracing::warn!(%error, "cannot follow the log");
                        self.find_later_block(height.plus(1)..=MAX_HEIGHT, 1).await
                    }
                },
                block = self.wait_for_later_block(height.plus(1)) => Some(block),
                _ = wait_for_change => {
                    follower = follow_after(height);
                    next_change_at = Instant::now() + MIN_SOURCE_CHANGE_INTERVAL;
                    continue;
                }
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
    pub(crate) async fn repair_gaps(&self) -> Result<()> {
        loop {
            let (gaps, sources) = (self.replica.list_gaps(), self.sources.subscribe());
            for gap in gaps.iter().rev() {
                if let Err(error) = self.fill_gap(gap.clone()).await? {
                    if let Some(block) = self.find_later_block(gap.clone(), 1).await {
                        self.store_block(block).await?;
                        self.replica.sink.flush().await;
                        continue;
                    }
                    let (first_height, last_height) = (gap.start().0, gap.end().0);
                    tracing::warn!(first_height, last_height, %error, "blocks are missing; import an archive or add a source that has them");
                }
            }
            let mut retry_at = Instant::now() + GAP_RETRY_INTERVAL;
            let is_unchanged =
                || self.replica.list_gaps() == gaps && matches!(sources.has_changed(), Ok(false));
            if is_unchanged() {
                let mut confirmed_gaps = Vec::new();
                for gap in &gaps {
                    if self.is_missing_at_sources(*gap.start()).await {
                        confirmed_gaps.push(gap.clone());
                    } else {
                        retry_at = Instant::now() + PRUNING_PROBE_INTERVAL;
                    }
                }
                self.replica.mark_gaps_unavailable(&confirmed_gaps);
            }
            while is_unchanged() && Instant::now() < retry_at {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns whether more sources than can be faulty answer that they lack block `height`. A
    /// failed download does not show that, because an outage fails it too.
    async fn is_missing_at_sources(&self, height: Height) -> bool {
        let sources = self.get_sources();
        let queries = sources
            .iter()
            .map(|it| timeout(PROBE_BLOCK_TIMEOUT, it.reports_missing_block(height)));
        let answers = FuturesUnordered::from_iter(queries);
        let claims = answers.filter(|answer| ready(*answer == Ok(true)));
        claims
            .skip(get_fault_count(sources.len()))
            .next()
            .await
            .is_some()
    }

    /// The outer error is fatal. The inner one says why the sources did not provide a block.
    async fn fill_gap(&self, gap: RangeInclusive<Height>) -> Result<Result<()>> {
        let mut sources = self.sources.subscribe();
        let follow_from = |height| {
            let mut follower = self.create_follower(self.get_sources(), height, Some(*gap.end()));
            follower.set_idle_timeout(GAP_BLOCK_TIMEOUT);
            follower
        };
        let mut next_height = *gap.start();
        let mut follower = follow_from(next_height);
        let result = loop {
            let result = tokio::select! {
                result = follower.next_block() => result,
                _ = sources.changed() => {
                    follower = follow_from(next_height);
                    continue;
                }
            };
            match result {
                Ok(Some(block)) => next_height = self.store_block(block).await?.plus(1),
                Err(ClientError::Stopped(cause)) => return Err(cause.into()),
                result => break result.map(drop).map_err(Into::into),
            };
        };
        self.replica.sink.flush().await;
        Ok(result)
    }

    async fn wait_for_later_block(&self, height: Height) -> VerifiedBlock {
        loop {
            sleep(PRUNING_PROBE_INTERVAL).await;
            // The follower may still be making progress, which hostile sources must not discard.
            let min_claim_count = get_fault_count(self.get_sources().len()) + 1;
            if let Some(block) = self
                .find_later_block(height..=MAX_HEIGHT, min_claim_count)
                .await
            {
                return block;
            }
        }
    }

    /// Returns the lowest next stored block of the sources that claim to lack the start
    /// of `heights`. A claim counts only with that block, so a false one cannot move past the end
    /// of the log.
    async fn find_later_block(
        &self,
        heights: RangeInclusive<Height>,
        min_claim_count: usize,
    ) -> Option<VerifiedBlock> {
        let get_claim = async |source: &Connector| {
            let status = timeout(STATUS_TIMEOUT, source.get_status())
                .await
                .ok()?
                .ok()?;
            let (start, mut next_height) = (*heights.start(), Height(status.first_height));
            // A source that has the block answers with a chunk, which a slow download cannot spare.
            let may_have_gap = min_claim_count == 1 || status.missing_block_count > 0;
            if may_have_gap && next_height <= start && start.0 < status.durable_height {
                next_height = timeout(STATUS_TIMEOUT, source.find_next_height(start))
                    .await
                    .ok()??;
            }
            (next_height > start && next_height <= *heights.end()).then_some(next_height)
        };
        let sources = self.get_sources();
        let claims = join_all(sources.iter().map(get_claim)).await;
        let mut claims: Vec<_> = claims
            .into_iter()
            .zip(&sources)
            .filter(|(claim, _)| claim.is_some())
            .collect();
        if claims.len() < min_claim_count {
            return None;
        }
        claims.sort_by_key(|(claim, _)| *claim);
        for (_, source) in claims {
            // An honest source goes on pruning while false claims before its own time out.
            let Some(height) = get_claim(source).await else {
                continue;
            };
            // A source that is listed alone would be trusted with a block of a retired key.
            let others = sources.iter().filter(|it| !it.is_same_node(source));
            let ordered = std::iter::once(source).chain(others).cloned().collect();
            let mut follower = self.create_follower(ordered, height, Some(height));
            if let Ok(Ok(block)) = timeout(PROBE_BLOCK_TIMEOUT, follower.next_block()).await {
                return block;
            }
        }
        None
    }

    pub(crate) fn create_follower(
        &self,
        sources: Vec<Connector>,
        from_height: Height,
        to_height: Option<Height>,
    ) -> Follower {
        let config = FollowConfig {
            to_height,
            ..FollowConfig::new(from_height)
        };
        let follower = Follower::new(
            self.replica.get_network(),
            self.verifier.clone(),
            sources,
            config,
        );
        if let Some(handover) = self.replica.list_handovers().last()
            && let Err(error) = follower.add_handover(handover)
        {
            tracing::warn!(%error, "the latest stored handover no longer verifies");
        }
        follower
    }
}
