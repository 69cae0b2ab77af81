//! Follows the log, switching validator when one fails, stalls or lies.

use std::sync::Arc;
use std::time::Duration;

use morrow_api::proto;
use morrow_crypto::CertificateVerifier;
use morrow_types::{BlockChunk, Height, Network};
use tokio::time::{Instant, sleep, timeout};
use tonic::{Code, Status, Streaming};

use super::{ClientError, Connector, describe_error, get_unix_ms};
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

/// Yields each block once, in order and verified.
pub struct Follower {
    connectors: Vec<Connector>,
    position: usize,
    config: FollowConfig,
    chain: ChainVerifier,
    stream: Option<Streaming<proto::BlockChunk>>,
    stall_timeout: Duration,
    /// The time spent waiting on this stream that its blocks' timestamps do not account for. A
    /// timeout per block would let a validator fall behind without limit, a little at a time.
    lag: Duration,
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
        Self {
            connectors,
            position: 0,
            config,
            chain: ChainVerifier::new(network, verifier, config.from_height.max(Height(1))),
            stream: None,
            stall_timeout: Duration::from_millis(
                2 * parameters.block_interval_ms + 20 * parameters.delay_bound_ms,
            ),
            lag: Duration::ZERO,
            previous_timestamp_ms: None,
        }
    }

    /// Returns the next block, or `None` after `to_height`. It can be cancelled, and called again
    /// after an error, without skipping or repeating a block.
    pub async fn next_block(&mut self) -> Result<Option<VerifiedBlock>, ClientError> {
        let height = self.chain.get_next_height();
        if self
            .config
            .to_height
            .is_some_and(|to_height| height > to_height)
        {
            return Ok(None);
        }
        let validator_count = self.connectors.len();
        let (mut failure_count, mut stall_count, mut refusal_count) = (0, 0, 0);
        let mut unavailable_since = None;
        loop {
            let exponent = (stall_count / validator_count).min(MAX_STALL_EXPONENT);
            let failure = match self
                .receive_block(self.stall_timeout * (1 << exponent))
                .await
            {
                Ok(block) => return Ok(Some(block)),
                Err(failure) => failure,
            };
            let url = self.connectors[self.position].get_url().to_owned();
            self.switch_validator();
            refusal_count = if matches!(failure, Failure::Refused(_)) {
                refusal_count + 1
            } else {
                0
            };
            let (Failure::Unavailable(reason) | Failure::Refused(reason)) = failure else {
                tracing::debug!(url, %height, "block stream stalled");
                (stall_count, unavailable_since) = (stall_count + 1, None);
                continue;
            };
            failure_count += 1;
            let unavailable_for = unavailable_since.get_or_insert_with(Instant::now).elapsed();
            let has_tried_all = failure_count % validator_count == 0;
            if refusal_count == validator_count
                || (has_tried_all && unavailable_for >= self.config.unavailable_timeout)
            {
                return Err(ClientError::BlockUnavailable {
                    height,
                    url,
                    reason,
                });
            }
            if failure_count <= validator_count {
                tracing::warn!(url, %height, reason, "block stream failed");
            }
            if has_tried_all {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    fn switch_validator(&mut self) {
        self.position = (self.position + 1) % self.connectors.len();
        (self.stream, self.lag) = (None, Duration::ZERO);
        self.chain.discard_partial_block();
    }

    async fn open_stream(&self) -> Result<Streaming<proto::BlockChunk>, Failure> {
        let request = proto::StreamBlocksRequest {
            from_height: self.chain.get_next_height().0,
            to_height: self.config.to_height.map(|height| height.0),
        };
        let mut channel = self.connectors[self.position].open_channel();
        let response = timeout(OPEN_TIMEOUT, channel.stream_blocks(request)).await;
        let response = response
            .map_err(|_| Failure::Unavailable(format!("no response within {OPEN_TIMEOUT:?}")))?;
        Ok(response?.into_inner())
    }

    async fn receive_block(&mut self, stall_timeout: Duration) -> Result<VerifiedBlock, Failure> {
        loop {
            let Some(stream) = &mut self.stream else {
                let stream = self.open_stream().await?;
                self.stream = Some(stream);
                continue;
            };
            let remaining = stall_timeout
                .checked_sub(self.lag)
                .ok_or(Failure::Stalled)?;
            let started_at = Instant::now();
            let message = timeout(remaining, stream.message())
                .await
                .map_err(|_| Failure::Stalled)??;
            self.lag += started_at.elapsed();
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

    /// Old blocks must arrive at twice the live rate, or the follower would never catch up.
    fn credit_block(&mut self, timestamp_ms: u64) {
        let previous_ms = self
            .previous_timestamp_ms
            .replace(timestamp_ms)
            .unwrap_or(0);
        let advance = Duration::from_millis(timestamp_ms.saturating_sub(previous_ms));
        let is_old =
            Duration::from_millis(get_unix_ms().saturating_sub(timestamp_ms)) > self.stall_timeout;
        self.lag = self
            .lag
            .saturating_sub(if is_old { advance / 2 } else { advance });
    }
}
