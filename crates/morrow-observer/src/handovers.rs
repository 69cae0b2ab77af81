//! Obtains the handovers of the epochs that stored blocks reach.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use morrow_types::{DurableBlock, Handover, get_index_epoch};
use tokio::time::timeout;

use crate::Observer;
use crate::download::RETRY_DELAY;

/// The time until skipped handovers are requested again.
const HANDOVER_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// The time for the answers to one such request.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the epoch that continues after the block with `lane_indexes`.
pub(crate) fn get_next_epoch(lane_indexes: &[u64]) -> u64 {
    lane_indexes.first().copied().map_or(0, get_index_epoch)
}

impl Observer {
    /// Returns whether the verified `handover` has all its key links, and no stored block contradicts it.
    fn can_store_handover(&self, handover: &Handover) -> bool {
        let header = &handover.certified.header;
        let stored = self.replica.blocks.read_header(header.height);
        !matches!(stored, Ok(Some(block)) if block.header != *header)
            && self.verifier.has_complete_links(handover)
    }

    /// Returns once a handover into the epoch that continues after `block`, or into a later one, is
    /// synced. A validator would otherwise resume an ended epoch from a filled directory.
    pub(crate) async fn store_handovers(&self, block: &DurableBlock) {
        let last_epoch = get_next_epoch(&block.lane_indexes);
        let get_stored_epoch = || self.replica.get_network().get_epoch();
        let _guard = self.handover_lock.lock().await;
        while get_stored_epoch() < last_epoch {
            for epoch in get_stored_epoch() + 1..=last_epoch {
                let mut handover = self.fetch_handover(Some(epoch), epoch).await;
                // A source that was absent for a whole epoch has only a later handover.
                if handover.is_none() && epoch == last_epoch {
                    handover = self.fetch_handover(None, epoch).await;
                }
                let Some(handover) = handover else {
                    tracing::warn!(epoch, "no source has sent the handover");
                    tokio::time::sleep(RETRY_DELAY).await;
                    continue;
                };
                tracing::info!(epoch = handover.get_epoch(), "storing a handover");
                self.replica.sink.store_handover(handover).await;
            }
        }
    }

    /// Stores the new ones of the verified `handovers`, up to the first that starts `epoch` or a later
    /// epoch. An archive that skips `epoch` therefore needs no source.
    pub(crate) async fn store_archived_handovers(&self, handovers: &[Arc<Handover>], epoch: u64) {
        let _guard = self.handover_lock.lock().await;
        for handover in handovers {
            let is_needed =
                handover.get_epoch() <= epoch || self.replica.get_network().get_epoch() < epoch;
            if is_needed
                && !self.replica.has_handover(handover.get_epoch())
                && self.can_store_handover(handover)
            {
                self.replica.sink.store_handover(handover.clone()).await;
            }
        }
    }

    /// Asks the sources once for each missing handover below the latest stored one.
    pub async fn fetch_earlier_handovers(&self) {
        for epoch in 1..self.replica.get_network().get_epoch() {
            if !self.replica.has_handover(epoch)
                && let call = self.fetch_handover(Some(epoch), epoch)
                && let Ok(Some(handover)) = timeout(HANDOVER_TIMEOUT, call).await
            {
                self.store_archived_handovers(&[handover], epoch).await;
            }
        }
    }

    /// Fetches skipped handovers without end, because an archive needs them.
    pub(crate) async fn repair_handovers(&self) {
        loop {
            self.fetch_earlier_handovers().await;
            tokio::time::sleep(HANDOVER_RETRY_INTERVAL).await;
        }
    }

    /// Returns the first verified answer that starts `epoch`, or without it `min_epoch` or a later one.
    async fn fetch_handover(&self, epoch: Option<u64>, min_epoch: u64) -> Option<Arc<Handover>> {
        let sources = self.get_sources();
        let mut calls: FuturesUnordered<_> = (sources.iter())
            .map(|source| source.get_handover(epoch, &self.network, &self.verifier))
            .collect();
        while let Some(result) = calls.next().await {
            if let Ok(Some(handover)) = result
                && handover.get_epoch() >= min_epoch
                && epoch.is_none_or(|epoch| handover.get_epoch() == epoch)
                && self.can_store_handover(&handover)
            {
                return Some(handover);
            }
        }
        None
    }
}
