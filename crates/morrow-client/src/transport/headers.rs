//! Fetches verified block headers, which are the only trusted source of time.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, Stream, StreamExt};
use morrow_api::NEXT_HEIGHT_KEY;
use morrow_api::proto::{self, StreamBlocksRequest};
use morrow_types::{BlockChunk, Height, LogHeader, LogVerifier, Network, get_fault_count};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{Client, ClientError, Connector, describe_error, get_unix_ms};

/// With fast blocks, an ordinary error of the local clock is longer than several of them.
const MIN_RECENT_AGE_MS: u64 = 2000;
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the other nodes are awaited once f + 1 have pruned a block, or agree on it while unready.
const PRUNED_BLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// The number of validators that have been asked doubles after each such delay.
pub(super) const HEDGE_DELAY: Duration = Duration::from_millis(100);

impl Client {
    /// Returns a recent header. An old one costs time and never safety, because its ids have expired.
    pub async fn fetch_latest_header(&self) -> Result<LogHeader, ClientError> {
        let epochs = &self.shared.epochs;
        epochs.require_confirmed_keys().await?;
        let (header, result) = epochs
            .headers
            .find_latest_header(&epochs.get_network())
            .await;
        let Some(header) = header else {
            let error = result.expect_err("a search without a header has failed");
            return Err(epochs.explain_failure(error).await);
        };
        epochs.require_running()?;
        Ok(header)
    }

    /// Returns the header at `height` from the first ready node that has that block, or else from any
    /// node. One that is not ready may hold a block that the network has lost and replaced.
    pub async fn fetch_header(&self, height: Height) -> Option<LogHeader> {
        let epochs = &self.shared.epochs;
        epochs.confirm_keys().await.ok()?;
        let header = self.find_header(height).await?;
        match epochs.confirm_history(&header, 0).await {
            // The true digest is known now.
            Err(ClientError::ForgedHeader(_)) => {
                (self.find_header(height).await).filter(|it| epochs.is_known_history(it))
            }
            result => result.ok().map(|()| header),
        }
    }

    async fn find_header(&self, height: Height) -> Option<LogHeader> {
        let epochs = &self.shared.epochs;
        let mut answers = epochs.headers.hedge_requests(|connector| async move {
            let header =
                connector.fetch_header(Some(height), self.get_network(), self.get_verifier());
            let (header, status) =
                tokio::join!(header, timeout(REQUEST_TIMEOUT, connector.get_status()));
            (
                header.ok().filter(|it| !epochs.is_known_forgery(it)),
                status.ok().and_then(Result::ok).filter(|it| it.is_ready),
            )
        });
        let (mut unready_header, mut agreeing_count, mut pruned_count) = (None, 0, 0);
        let mut deadline = Instant::now() + 2 * REQUEST_TIMEOUT;
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            match answer {
                (Some(header), Some(_)) => return Some(header),
                (None, Some(status)) => pruned_count += usize::from(status.first_height > height.0),
                (header, None) => {
                    unready_header = unready_header.or(header);
                    agreeing_count += usize::from(header.is_some() && header == unready_header);
                }
            }
            if pruned_count.max(agreeing_count) >= epochs.get_network().get_honest_threshold() {
                deadline = deadline.min(Instant::now() + PRUNED_BLOCK_TIMEOUT);
            }
        }
        unready_header.filter(|_| pruned_count == 0)
    }
}

/// Returns whether the local clock shows `header` to be one of the latest.
pub fn is_recent(network: &Network, header: &LogHeader) -> bool {
    let parameters = network.parameters;
    let max_age_ms = 2 * parameters.block_interval_ms + 10 * parameters.delay_bound_ms;
    header.timestamp_ms.abs_diff(get_unix_ms()) <= max_age_ms.max(MIN_RECENT_AGE_MS)
}

pub(super) struct HeaderSource {
    pub network: Network,
    pub verifier: Arc<LogVerifier>,
    /// The preferred validator is first.
    pub connectors: Vec<Connector>,
}

impl HeaderSource {
    /// Returns how many of the listed nodes include an honest one.
    pub fn get_list_threshold(&self) -> usize {
        let node_count = self.connectors.len();
        node_count.min(get_fault_count(node_count).max(1) + 1)
    }

    /// Returns the newest header that it has seen. The search succeeds at the first recent header,
    /// or once f + 1 validators have sent their latest. `network` describes the latest known epoch.
    pub async fn find_latest_header(
        &self,
        network: &Network,
    ) -> (Option<LogHeader>, Result<(), ClientError>) {
        let mut answers = self.ask_validators(None);
        let (mut headers, mut result) = (Vec::new(), Ok(()));
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(header) => {
                    headers.push(header);
                    if is_recent(network, &header)
                        || headers.len() >= network.get_honest_threshold()
                    {
                        result = Ok(());
                        break;
                    }
                }
                Err(error) => result = result.and(Err(error)),
            }
        }
        (
            headers.into_iter().max_by_key(|header| header.timestamp_ms),
            result,
        )
    }

    /// Asks for the header at `height`, or else the latest, starting with the preferred validator.
    pub fn ask_validators(
        &self,
        height: Option<Height>,
    ) -> impl Stream<Item = Result<LogHeader, ClientError>> + Unpin {
        self.hedge_requests(move |connector| {
            connector.fetch_header(height, &self.network, &self.verifier)
        })
    }

    pub fn hedge_requests<'a, F: Future>(
        &'a self,
        send_request: impl Fn(&'a Connector) -> F,
    ) -> impl Stream<Item = F::Output> + Unpin {
        let requests = FuturesUnordered::new();
        for (connector, number) in self.connectors.iter().zip(1u32..) {
            let request = send_request(connector);
            requests.push(async move {
                sleep(HEDGE_DELAY * number.ilog2()).await;
                request.await
            });
        }
        requests
    }
}

impl Connector {
    /// Returns the next stored height that this node names, unproven, if it lacks block `height`.
    pub async fn find_next_height(&self, height: Height) -> Option<Height> {
        let status = read_first_message(self, height).await.err()?;
        let text = status.metadata().get(NEXT_HEIGHT_KEY)?.to_str().ok()?;
        text.parse().ok().map(Height)
    }

    /// Returns whether this node answers that block `height` is pruned or in a gap.
    pub async fn reports_missing_block(&self, height: Height) -> bool {
        read_first_message(self, height).await.is_err_and(|status| {
            status.code() == tonic::Code::OutOfRange
                || status.metadata().contains_key(NEXT_HEIGHT_KEY)
        })
    }

    /// Returns whether this node answers that it will never have block `height`.
    pub async fn reports_pruned_block(&self, height: Height) -> bool {
        (read_first_message(self, height).await)
            .is_err_and(|it| it.code() == tonic::Code::OutOfRange)
    }

    /// Returns this validator's verified header at `height`, or else at the height that it claims.
    pub async fn fetch_header(
        &self,
        height: Option<Height>,
        network: &Network,
        verifier: &LogVerifier,
    ) -> Result<LogHeader, ClientError> {
        let chunk = self.fetch_first_chunk(height, network, verifier).await?;
        Ok(chunk.certified.header)
    }

    /// Like [`Self::fetch_header`], and also returns the chunk's other fields, which are unverified.
    pub async fn fetch_first_chunk(
        &self,
        height: Option<Height>,
        network: &Network,
        verifier: &LogVerifier,
    ) -> Result<BlockChunk, ClientError> {
        // Each request opens a connection, so each needs a whole timeout on a distant link.
        let height = match height {
            Some(height) => height,
            None => {
                let status = timeout(REQUEST_TIMEOUT, self.get_status()).await;
                let status = status.map_err(|_| {
                    self.create_error(format!("no status within {REQUEST_TIMEOUT:?}"))
                })?;
                Height(status?.durable_height.max(1))
            }
        };
        let request = async {
            let chunk = request_first_chunk(self, network, verifier, height).await?;
            Some(chunk)
                .filter(|chunk| chunk.certified.header.height == height)
                .ok_or_else(|| self.create_error(format!("wrong header for block {height}")))
        };
        (timeout(REQUEST_TIMEOUT, request).await)
            .map_err(|_| self.create_error(format!("no header within {REQUEST_TIMEOUT:?}")))?
    }
}

/// Requests the block at `height` from one validator, and verifies the header of its first chunk.
pub(super) async fn request_first_chunk(
    connector: &Connector,
    network: &Network,
    verifier: &LogVerifier,
    height: Height,
) -> Result<BlockChunk, ClientError> {
    let message = (read_first_message(connector, height).await)
        .map_err(|status| connector.create_error(describe_error(&status)))?
        .ok_or_else(|| connector.create_error("the block stream is empty"))?;
    let chunk = BlockChunk::try_from(message).map_err(|error| connector.create_error(error))?;
    connector
        .fetch_missing_keys(&chunk.certified, network, verifier)
        .await?;
    (chunk.certified.verify(network, verifier)).map_err(|error| connector.create_error(error))?;
    Ok(chunk)
}

async fn read_first_message(
    connector: &Connector,
    height: Height,
) -> tonic::Result<Option<proto::BlockChunk>> {
    let request = StreamBlocksRequest {
        from_height: height.0,
        to_height: Some(height.0),
        is_header_only: false,
    };
    let response = connector.open_channel().stream_blocks(request).await?;
    response.into_inner().message().await
}
