//! The creation time of new ids. They expire by block time, which can be ahead of the local clock.

use std::sync::Arc;
use std::time::Duration;

use morrow_api::proto;
use morrow_crypto::CertificateVerifier;
use morrow_types::{BlockChunk, LogHeader, Network, TransferId};
use tokio::time::{Instant, timeout};

use super::hedge::run_hedged;
use super::{Client, Connector, get_unix_ms};

const MAX_CACHE_AGE_MS: u64 = 10_000;
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct BlockTimeCache {
    timestamp_ms: u64,
    fetched_at: Option<Instant>,
}

impl Client {
    /// Returns a random id, created at the later of the local clock and [`Self::get_block_time_ms`].
    pub async fn generate_id(&self) -> TransferId {
        let created_ms = self.get_block_time_ms().await.max(get_unix_ms());
        TransferId::new(created_ms, &rand::random())
    }

    /// Returns the timestamp of a recent verified block, or 0 if no validator has provided one.
    /// It is cached for up to 10 s. A hostile validator can make it too low, but never too high.
    pub async fn get_block_time_ms(&self) -> u64 {
        let lifetime_ms = self.shared.network.parameters.transfer_lifetime_ms;
        let max_age = Duration::from_millis(MAX_CACHE_AGE_MS.min(lifetime_ms / 4));
        let mut cache = self.shared.block_time.lock().await;
        if cache.fetched_at.is_none_or(|time| time.elapsed() > max_age) {
            if let Ok(Some(header)) = timeout(FETCH_TIMEOUT, self.fetch_latest_header()).await {
                cache.timestamp_ms = cache.timestamp_ms.max(header.timestamp_ms);
            }
            cache.fetched_at = Some(Instant::now());
        }
        cache.timestamp_ms
    }

    async fn fetch_latest_header(&self) -> Option<LogHeader> {
        let calls = self.get_connectors().cloned().map(|connector| {
            let (network, verifier) = (self.shared.network, self.shared.verifier.clone());
            async move {
                let height = connector.get_status().await.map_err(drop)?.durable_height;
                fetch_header(connector, network, verifier, height.max(1))
                    .await
                    .ok_or(())
            }
        });
        let calls = calls.collect();
        Some(run_hedged(calls, |_, ()| {}).await?.1)
    }
}

/// Requests the block at `height`, and returns the header that the validator sends if it verifies.
pub(super) async fn fetch_header(
    connector: Connector,
    network: Network,
    verifier: Arc<dyn CertificateVerifier>,
    height: u64,
) -> Option<LogHeader> {
    let request = proto::StreamBlocksRequest {
        from_height: height,
        to_height: Some(height),
    };
    let response = connector.open_channel().stream_blocks(request).await.ok()?;
    let chunk = BlockChunk::try_from(response.into_inner().message().await.ok()??).ok()?;
    chunk.certified.verify(&network, &*verifier).ok()?;
    Some(chunk.certified.header)
}
