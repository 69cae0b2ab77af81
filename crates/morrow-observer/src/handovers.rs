//! Obtains the handovers of the epochs that stored blocks reach.

use std::sync::Arc;

use futures::stream::{FuturesUnordered, StreamExt};
use morrow_types::{DurableBlock, Handover, Height, get_index_epoch};

use crate::Observer;
use crate::download::RETRY_DELAY;

impl Observer {
    /// Returns once a handover into the epoch that continues after `block`, or into a later one, is
    /// synced. A validator would otherwise resume an ended epoch from a filled directory.
    pub(crate) async fn store_handovers(&self, block: &DurableBlock) {
        let last_epoch = block
            .lane_indexes
            .first()
            .copied()
            .map_or(0, get_index_epoch);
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

    /// Stores those of the verified `handovers` that are new and whose blocks are at most at `height`.
    pub(crate) async fn store_archived_handovers(
        &self,
        handovers: &[Arc<Handover>],
        height: Height,
    ) {
        let _guard = self.handover_lock.lock().await;
        for handover in handovers {
            if handover.certified.header.height <= height
                && handover.get_epoch() > self.replica.get_network().get_epoch()
            {
                self.replica.sink.store_handover(handover.clone()).await;
            }
        }
    }

    /// Returns the first verified answer that starts `min_epoch` or a later epoch.
    async fn fetch_handover(&self, epoch: Option<u64>, min_epoch: u64) -> Option<Arc<Handover>> {
        let sources = self.get_sources();
        let mut calls: FuturesUnordered<_> = (sources.iter())
            .map(|source| source.get_handover(epoch, &self.network, &*self.verifier))
            .collect();
        while let Some(result) = calls.next().await {
            if let Ok(Some(handover)) = result
                && handover.get_epoch() >= min_epoch
            {
                return Some(handover);
            }
        }
        None
    }
}
