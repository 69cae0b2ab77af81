//! Tells a live block stream from one that replays old blocks at the live rate.
//!
//! Block timestamps cannot: the client's clock may be wrong, and block time may trail real time.
//! Only a certified header from another validator proves that the log is far ahead.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Height, LogVerifier, Network};
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Connector;
use super::headers::request_first_chunk;

pub struct LagProbe {
    network: Network,
    verifier: Arc<LogVerifier>,
    /// The number of blocks in one stall timeout, at the latest probe.
    max_lag_blocks: u64,
    probes: JoinSet<Option<Height>>,
}

impl LagProbe {
    pub fn new(network: Network, verifier: Arc<LogVerifier>) -> Self {
        Self {
            network,
            verifier,
            max_lag_blocks: 0,
            probes: JoinSet::new(),
        }
    }

    /// Asks a random one of `others`, in the background, for a block well above `height`.
    pub fn start_probe(
        &mut self,
        others: &[Connector],
        height: Height,
        stall_timeout: Duration,
        block_interval_ms: u64,
    ) {
        let Some(connector) = others.choose(&mut rand::rng()).cloned() else {
            return;
        };
        self.max_lag_blocks = (stall_timeout.as_millis() as u64).div_ceil(block_interval_ms.max(1));
        let from_height = height.0.saturating_add(2 * self.max_lag_blocks);
        let (network, verifier) = (self.network, self.verifier.clone());
        self.probes.spawn(async move {
            let probe = request_first_chunk(&connector, &network, &verifier, Height(from_height));
            let chunk = timeout(stall_timeout, probe).await.ok()?.ok()?;
            Some(chunk.certified.header.height)
        });
    }

    /// Consumes the finished probes, and returns whether one proves that the log is more than a
    /// stall timeout ahead of `height`.
    pub fn poll_is_behind(&mut self, height: Height) -> bool {
        let finished = std::iter::from_fn(|| self.probes.try_join_next());
        let proven = finished.filter_map(|joined| joined.ok()?).max();
        proven.is_some_and(|proven| proven.0.saturating_sub(height.0) >= self.max_lag_blocks)
    }
}
