//! A copy of the log that has no keys.
//!
//! [`morrow_node::Replica`] stores blocks and serves them, with a validator's own code. This crate
//! obtains them from validators, other observers and archives, and verifies them first.

mod archive_sources;
mod download;
mod handovers;
mod import;
mod salvage;
mod source_height;

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use morrow_client::{Connector, NodeSurvey, VerifiedBlock, check_recoveries};
use morrow_node::Replica;
use morrow_types::{Height, LogHeader, LogVerifier, Network};
use tokio::sync::{Mutex, watch};

/// Fills a [`Replica`] with verified blocks.
pub struct Observer {
    replica: Replica,
    network: Network,
    verifier: Arc<LogVerifier>,
    sources: watch::Sender<Vec<Connector>>,
    /// Held while handovers are fetched, so that each is stored once.
    handover_lock: Mutex<()>,
}

impl Observer {
    /// `network` and `verifier` come from genesis. `sources` must not be empty.
    pub fn new(
        replica: Replica,
        network: Network,
        verifier: Arc<LogVerifier>,
        sources: Vec<Connector>,
    ) -> Result<Self> {
        // The data directory is where an observer keeps the keys that it has learned.
        for handover in replica.list_handovers() {
            let epoch = handover.get_epoch();
            verifier.add_handover(&handover).with_context(|| {
                format!("the stored handover into epoch {epoch} contradicts the genesis file")
            })?;
        }
        Ok(Self {
            replica,
            network,
            verifier,
            sources: watch::Sender::new(sources),
            handover_lock: Mutex::default(),
        })
    }

    /// Closes the block streams of the previous sources, and continues them at `sources`.
    pub fn replace_sources(&self, sources: Vec<Connector>) {
        self.sources.send_replace(sources);
    }

    /// Stores new blocks, repairs gaps and logs problems, until the generation ends or the log has forked.
    pub async fn replicate_log(&self) -> Result<()> {
        tokio::select! {
            result = self.follow_log() => result,
            result = self.repair_gaps() => result,
            result = self.repeat_salvage() => result,
            () = self.repair_handovers() => Ok(()),
            () = self.monitor_sources() => Ok(()),
            () = self.replica.monitor_health() => Ok(()),
        }
    }

    /// Fails if retention has pruned `first_height`, because storage would discard its block.
    pub fn check_retained(&self, first_height: Height) -> Result<()> {
        let retained_height = self.replica.blocks.get_first_height();
        ensure!(
            first_height >= retained_height,
            "cannot store height {first_height}: the data directory has pruned the heights below {retained_height} for good; pass --from-height {retained_height}, or fill an empty directory"
        );
        Ok(())
    }

    /// Reads the stored blocks at `heights`, so that the damaged ones count as missing.
    pub async fn scrub_range(&self, heights: RangeInclusive<Height>) -> Result<()> {
        let blocks = &self.replica.blocks;
        for held in blocks.list_held() {
            for height in held.start().max(heights.start()).0..=held.end().min(heights.end()).0 {
                blocks.scrub_block(Height(height))?;
                // A stop signal must not wait for the whole range.
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Fails unless every block at `heights` is synced.
    pub fn check_stored(&self, heights: RangeInclusive<Height>) -> Result<()> {
        self.check_retained(*heights.start())?;
        if let Some(gap) = self.list_gaps(heights).first() {
            bail!(
                "heights {} to {} are missing or damaged; run the command again",
                gap.start(),
                gap.end()
            );
        }
        Ok(())
    }

    async fn monitor_sources(&self) {
        let mut changes = self.sources.subscribe();
        let get_epoch = || self.replica.get_network().get_epoch();
        loop {
            let (sources, genesis) = (self.get_sources(), (&self.network, &*self.verifier as _));
            tokio::select! {
                _ = NodeSurvey::monitor_nodes(&sources, genesis, get_epoch, |_, _| {}) => {}
                _ = changes.changed() => {}
            }
        }
    }

    fn get_sources(&self) -> Vec<Connector> {
        self.sources.borrow().clone()
    }

    fn list_gaps(&self, heights: RangeInclusive<Height>) -> Vec<RangeInclusive<Height>> {
        let (blocks, (first, last)) = (&self.replica.blocks, heights.into_inner());
        let gaps = blocks.get_missing().into_iter();
        gaps.chain([blocks.get_height().plus(1)..=last])
            .map(|gap| first.max(*gap.start())..=last.min(*gap.end()))
            .filter(|gap| !gap.is_empty())
            .collect()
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
        check_recoveries(&self.network, &header, block.get_lane_indexes())?;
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
