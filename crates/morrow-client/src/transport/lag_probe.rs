//! Tells a live block stream from one that replays old blocks at the live rate.
//!
//! Block timestamps cannot: the client's clock may be wrong, and block time may trail real time.
//! Only a certified header from another validator proves that the log is far ahead.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::CertificateVerifier;
use morrow_types::{Height, Network};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Connector;
use super::headers::request_first_chunk;

pub struct LagProbe {
    network: Network,
    verifier: Arc<dyn CertificateVerifier>,
    stall_timeout: Duration,
    /// The number of blocks in one stall timeout.
    max_lag_blocks: u64,
    probe_count: usize,
    probes: JoinSet<Option<Height>>,
}

impl LagProbe {
    pub fn new(
        network: Network,
        verifier: Arc<dyn CertificateVerifier>,
        stall_timeout: Duration,
    ) -> Self {
        let block_interval_ms = network.parameters.block_interval_ms.max(1);
        Self {
            network,
            verifier,
            stall_timeout,
            max_lag_blocks: (stall_timeout.as_millis() as u64).div_ceil(block_interval_ms),
            probe_count: 0,
            probes: JoinSet::new(),
        }
    }

    /// Asks the next of `others`, in the background, for a block well above `height`.
    pub fn start_probe(&mut self, others: &[Connector], height: Height) {
        let Some(index) = self.probe_count.checked_rem(others.len()) else {
            return;
        };
        self.probe_count += 1;
        let from_height = height.0.saturating_add(2 * self.max_lag_blocks);
        let (connector, verifier) = (others[index].clone(), self.verifier.clone());
        let (network, stall_timeout) = (self.network, self.stall_timeout);
        self.probes.spawn(async move {
            let probe = request_first_chunk(&connector, &network, &*verifier, Height(from_height));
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
