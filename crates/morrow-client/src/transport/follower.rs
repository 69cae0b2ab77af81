//! Follows the log, switching validator when one fails, stalls or lies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use morrow_api::proto;
use morrow_crypto::CertificateVerifier;
use morrow_types::{BlockChunk, Height, Network};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status, Streaming};

use super::hedge::run_hedged;
use super::lag_probe::LagProbe;
use super::{ClientError, Connector, describe_error};
use crate::{ChainVerifier, VerifiedBlock};

/// The pause after every validator has failed in turn.
const RETRY_DELAY: Duration = Duration::from_millis(250);
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);
/// The stall timeout doubles after each round of stalls, up to 2 to this power, so that a large
/// block can cross a slow link.
const MAX_STALL_EXPONENT: usize = 4;

/// Which blocks to follow.
#[derive(Clone, Copy, Debug)]
pub struct FollowConfig {
    /// The first height. The log starts at 1.
    pub from_height: Height,
    /// The last height, or `None` to run on into live blocks.
    pub to_height: Option<Height>,
    /// How long no validator may offer a stream before that is an error. Waiting for a block that
    /// does not exist yet is never one.
    pub unavailable_timeout: Duration,
}

impl FollowConfig {
    /// Follows from `from_height` without end.
    pub fn new(from_height: Height) -> Self {
        Self {
            from_height,
            to_height: None,
            unavailable_timeout: Duration::from_secs(30),
        }
    }
}

/// Why a stream was abandoned.
enum Failure {
    /// It is open and delivers too slowly, or the block does not exist yet.
    Stalled,
    /// It could not be opened or it broke.
    Unavailable(String),
    /// The validator has pruned the block or sent a false one. Asking it again would not help.
    Refused(String),
}

impl From<Status> for Failure {
    fn from(status: Status) -> Self {
        match status.code() {
            Code::OutOfRange | Code::InvalidArgument => Self::Refused(describe_error(&status)),
            _ => Self::Unavailable(describe_error(&status)),
        }
    }
}

/// The failures since the latest block.
#[derive(Default)]
struct FailureHistory {
    stall_count: usize,
    error_count: usize,
    /// The URLs that have failed since the latest stall or pause.
    failed_in_round: BTreeSet<String>,
    /// The URLs that have refused the block.
    refused_by: BTreeSet<String>,
    /// The URL and the reason of the latest failure other than a stall.
    last_error: (String, String),
    unavailable_since: Option<Instant>,
}

impl FailureHistory {
    fn record_failure(&mut self, connectors: &[Connector], index: usize, failure: Failure) {
        let url = connectors[index].get_url().to_owned();
        if matches!(failure, Failure::Refused(_)) {
            self.refused_by.insert(url.clone());
        }
        let (Failure::Unavailable(reason) | Failure::Refused(reason)) = failure else {
            tracing::debug!(url, "block stream stalled");
            (self.stall_count, self.unavailable_since) = (self.stall_count + 1, None);
            self.failed_in_round.clear();
            return;
        };
        self.error_count += 1;
        self.failed_in_round.insert(url.clone());
        if self.error_count <= connectors.len() {
            tracing::warn!(url, reason, "block stream failed");
        }
        self.unavailable_since.get_or_insert_with(Instant::now);
        self.last_error = (url, reason);
    }
}

type BlockResult = Result<Option<VerifiedBlock>, ClientError>;

/// Yields each block once, in order and verified.
pub struct Follower {
    state: Arc<Mutex<FollowState>>,
    /// The read of the next block. It outlives a cancelled call, because restarting its timeouts
    /// would let a stalled validator keep the stream. The mutex only makes the follower `Sync`.
    pending_read: Mutex<Option<BoxFuture<'static, BlockResult>>>,
    requires_lane_indexes: bool,
}

struct FollowState {
    /// The validator in use, then the others in the order of their turns.
    connectors: Vec<Connector>,
    config: FollowConfig,
    chain: ChainVerifier,
    stream: Option<Streaming<proto::BlockChunk>>,
    stall_timeout: Duration,
    /// The time spent waiting on this stream that its blocks' timestamps do not account for. A
    /// timeout per block would let a validator fall behind without limit, a little at a time.
    lag: Duration,
    /// The same with half of each timestamp advance. Old blocks must arrive at twice the live rate,
    /// or the follower would never catch up.
    catch_up_lag: Duration,
    lag_probe: LagProbe,
    previous_timestamp_ms: Option<u64>,
}

impl Follower {
    /// Starts with the first of `connectors`. Panics if there is none.
    pub fn new(
        network: Network,
        verifier: Arc<dyn CertificateVerifier>,
        connectors: Vec<Connector>,
        config: FollowConfig,
    ) -> Self {
        assert!(!connectors.is_empty(), "a follower needs a validator");
        let parameters = network.parameters;
        let stall_timeout = Duration::from_millis(
            2 * parameters.block_interval_ms + 20 * parameters.delay_bound_ms,
        );
        let state = FollowState {
            connectors,
            lag_probe: LagProbe::new(network, verifier.clone(), stall_timeout),
            config,
            chain: ChainVerifier::new(network, verifier, config.from_height.max(Height(1))),
            stream: None,
            stall_timeout,
            catch_up_lag: Duration::ZERO,
            lag: Duration::ZERO,
            previous_timestamp_ms: None,
        };
        Self {
            state: Arc::new(Mutex::new(state)),
            pending_read: Mutex::new(None),
            requires_lane_indexes: false,
        }
    }

    /// Also leaves a validator whose lane indexes do not match `lanes_digest`.
    pub fn require_lane_indexes(&mut self) {
        self.requires_lane_indexes = true;
    }

    /// Returns the next block, or `None` after `to_height`. It can be cancelled, and called again
    /// after an error, without skipping or repeating a block.
    pub async fn next_block(&mut self) -> Result<Option<VerifiedBlock>, ClientError> {
        let pending_read = self.pending_read.get_mut();
        let read = pending_read.get_or_insert_with(|| {
            let (state, requires_lane_indexes) = (self.state.clone(), self.requires_lane_indexes);
            Box::pin(async move {
                let mut state = state.lock().await;
                if requires_lane_indexes {
                    state.chain.require_lane_indexes();
                }
                state.read_block().await
            })
        });
        let result = read.await;
        *pending_read = None;
        result
    }
}

impl FollowState {
    async fn read_block(&mut self) -> BlockResult {
        let height = self.chain.get_next_height();
        if self
            .config
            .to_height
            .is_some_and(|to_height| height > to_height)
        {
            return Ok(None);
        }
        let validator_count = self.connectors.len();
        let mut failures = FailureHistory::default();
        loop {
            if self.stream.is_none() {
                self.stream = self.open_stream(&mut failures).await;
            } else {
                let exponent = (failures.stall_count / validator_count).min(MAX_STALL_EXPONENT);
                match self
                    .receive_block(self.stall_timeout * (1 << exponent))
                    .await
                {
                    Ok(block) => return Ok(Some(block)),
                    Err(failure) => failures.record_failure(&self.connectors, 0, failure),
                }
                self.switch_validator();
            }
            let contains_all = |urls: &BTreeSet<String>| {
                self.connectors.iter().all(|it| urls.contains(it.get_url()))
            };
            let has_tried_all = contains_all(&failures.failed_in_round);
            let has_timed_out = (failures.unavailable_since)
                .is_some_and(|since| since.elapsed() >= self.config.unavailable_timeout);
            if contains_all(&failures.refused_by) || (has_tried_all && has_timed_out) {
                let (url, reason) = failures.last_error;
                return Err(ClientError::BlockUnavailable {
                    height,
                    url,
                    reason,
                });
            }
            if has_tried_all {
                failures.failed_in_round.clear();
                sleep(RETRY_DELAY).await;
            }
        }
    }

    fn switch_validator(&mut self) {
        self.connectors.rotate_left(1);
        (self.stream, self.lag, self.catch_up_lag) = (None, Duration::ZERO, Duration::ZERO);
        self.chain.discard_partial_block();
    }

    /// Moves the first validator that offers a stream to the front. Those that it overtook keep
    /// their turns, so that answering first cannot starve them.
    async fn open_stream(
        &mut self,
        failures: &mut FailureHistory,
    ) -> Option<Streaming<proto::BlockChunk>> {
        let request = proto::StreamBlocksRequest {
            from_height: self.chain.get_next_height().0,
            to_height: self.config.to_height.map(|height| height.0),
        };
        let open = |connector: Connector| async move {
            let mut channel = connector.open_channel();
            let response = timeout(OPEN_TIMEOUT, channel.stream_blocks(request)).await;
            let response = response.map_err(|_| {
                Failure::Unavailable(format!("no response within {OPEN_TIMEOUT:?}"))
            })?;
            Ok(response?.into_inner())
        };
        let calls = self.connectors.iter().cloned().map(open).collect();
        let record = |index, failure| failures.record_failure(&self.connectors, index, failure);
        let (index, stream) = run_hedged(calls, record).await?;
        self.connectors[..=index].rotate_right(1);
        Some(stream)
    }

    async fn receive_block(&mut self, stall_timeout: Duration) -> Result<VerifiedBlock, Failure> {
        if self.lag_probe.poll_is_behind(self.chain.get_next_height()) {
            return Err(Failure::Stalled);
        }
        loop {
            let stream = self.stream.as_mut().ok_or(Failure::Stalled)?;
            let remaining = stall_timeout
                .checked_sub(self.lag)
                .ok_or(Failure::Stalled)?;
            let started_at = Instant::now();
            let message = timeout(remaining, stream.message())
                .await
                .map_err(|_| Failure::Stalled)??;
            self.lag += started_at.elapsed();
            self.catch_up_lag += started_at.elapsed();
            let message = message
                .ok_or_else(|| Failure::Unavailable("the validator ended the stream".to_owned()))?;
            let chunk = BlockChunk::try_from(message)
                .map_err(|error| Failure::Refused(error.to_string()))?;
            let block = self
                .chain
                .handle_chunk(chunk)
                .map_err(|error| Failure::Refused(error.to_string()))?;
            if let Some(block) = block {
                self.credit_block(block.get_header().timestamp_ms);
                return Ok(block);
            }
        }
    }

    fn credit_block(&mut self, timestamp_ms: u64) {
        let previous_ms = self
            .previous_timestamp_ms
            .replace(timestamp_ms)
            .unwrap_or(0);
        let advance = Duration::from_millis(timestamp_ms.saturating_sub(previous_ms));
        self.lag = self.lag.saturating_sub(advance);
        self.catch_up_lag = self.catch_up_lag.saturating_sub(advance / 2);
        if self.catch_up_lag > self.stall_timeout {
            self.catch_up_lag = Duration::ZERO;
            self.lag_probe
                .start_probe(&self.connectors[1..], self.chain.get_next_height());
        }
    }
}
