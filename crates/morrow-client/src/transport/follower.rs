//! Follows the log, switching validator when one fails, stalls or lies.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, TryFutureExt};
use morrow_api::proto;
use morrow_types::{Handover, Height, LogVerifier, Network, TrustError};
use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::block_stream::{BlockStream, Failure, FailureHistory, request_blocks};
use super::connector::NodeKey;
use super::epoch_tracker::EpochTracker;
use super::headers::HeaderSource;
use super::hedge::run_hedged;
use super::lag_probe::LagProbe;
use super::stream_race::{RaceContext, StreamRace};
use super::{ClientError, Connector};
use crate::{ChainVerifier, VerifiedBlock};

/// The pause after every validator has failed in turn.
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The pause after no validator has provided a handover.
const HANDOVER_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Which blocks to follow.
#[derive(Clone, Copy, Debug)]
pub struct FollowConfig {
    /// The first height. The log starts at 1.
    pub from_height: Height,
    /// The last height, or `None` to run on into live blocks.
    pub to_height: Option<Height>,
    /// How long no validator may offer a stream before
    /// that is an error. Waiting for a block that does not exist yet is never one.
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

type BlockResult = Result<Option<VerifiedBlock>, ClientError>;

/// Yields each block once, in order and verified. It stops if its generation ends.
pub struct Follower {
    state: Arc<Mutex<FollowState>>,
    epochs: Arc<EpochTracker>,
    /// The read of the next block. It outlives a cancelled call, because restarting its timeouts
    /// would let a stalled validator keep the stream. The mutex only makes the follower `Sync`.
    pending_read: Mutex<Option<BoxFuture<'static, BlockResult>>>,
    idle_timeout: Duration,
}

struct FollowState {
    /// The validator in use, then the others in the order of their turns.
    connectors: Vec<Connector>,
    config: FollowConfig,
    chain: ChainVerifier,
    /// The chain, and the number of trust rows, after the last block that was returned.
    confirmed_chain: ChainVerifier,
    row_count: usize,
    stream: Option<BlockStream>,
    /// Provides the timing of the latest epoch that a block has named.
    epochs: Arc<EpochTracker>,
    epoch_fetches: JoinSet<()>,
    /// The time spent waiting on this stream that its blocks' timestamps do not account for. A
    /// timeout per block would let a validator fall behind without limit, a little at a time.
    lag: Duration,
    /// The same with half of each timestamp advance. Old blocks must arrive at twice the live rate,
    /// or the follower would never catch up.
    catch_up_lag: Duration,
    lag_probe: LagProbe,
    previous_timestamp_ms: Option<u64>,
    /// The block before the chain's next one, if too few nodes have confirmed it.
    withheld_block: Option<VerifiedBlock>,
}

impl Follower {
    /// Starts with the first of `connectors`. Panics if there is none.
    pub fn new(
        network: Network,
        verifier: Arc<LogVerifier>,
        connectors: Vec<Connector>,
        config: FollowConfig,
    ) -> Self {
        assert!(!connectors.is_empty(), "a follower needs a validator");
        let headers = HeaderSource {
            network,
            verifier,
            connectors,
        };
        Self::with_tracker(Arc::new(EpochTracker::new(headers, Vec::new())), config)
    }

    pub(super) fn with_tracker(epochs: Arc<EpochTracker>, config: FollowConfig) -> Self {
        let (network, verifier) = (epochs.headers.network, epochs.headers.verifier.clone());
        let mut chain =
            ChainVerifier::new(network, verifier.clone(), config.from_height.max(Height(1)));
        chain.require_lane_indexes();
        let state = FollowState {
            connectors: epochs.headers.connectors.clone(),
            confirmed_chain: chain.create_sibling(),
            row_count: verifier.count_rows(),
            lag_probe: LagProbe::new(network, verifier),
            config,
            chain,
            stream: None,
            epochs: epochs.clone(),
            epoch_fetches: JoinSet::new(),
            catch_up_lag: Duration::ZERO,
            lag: Duration::ZERO,
            previous_timestamp_ms: None,
            withheld_block: None,
        };
        Self {
            state: Arc::new(Mutex::new(state)),
            epochs,
            pending_read: Mutex::new(None),
            idle_timeout: Duration::MAX,
        }
    }

    /// Adopts a handover that the caller has stored. If a generation has withdrawn it, no node serves
    /// it, but its admins still decide whether the follower stops.
    pub fn add_handover(&self, handover: &Handover) -> Result<(), TrustError> {
        self.epochs.lock_trust().add_handover(handover)
    }

    /// Makes it an error if no part of the next block arrives for `idle_timeout`, even if that
    /// block does not exist yet.
    pub fn set_idle_timeout(&mut self, idle_timeout: Duration) {
        self.idle_timeout = idle_timeout;
    }

    /// Fails unless the nodes confirm within `unavailable_timeout` that the generation continues.
    /// [`Self::next_block`] does that for each block.
    pub async fn confirm_generation(&self) -> Result<(), ClientError> {
        let unavailable_timeout = self.state.lock().await.config.unavailable_timeout;
        let started_at = Instant::now();
        while let Err(error) = self.epochs.confirm_generation().await {
            self.epochs.require_running()?;
            if started_at.elapsed() >= unavailable_timeout {
                return Err(error);
            }
            sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Returns the next block, or `None` after `to_height`. It can be cancelled, and called again
    /// after an error, without skipping or repeating a block.
    pub async fn next_block(&mut self) -> Result<Option<VerifiedBlock>, ClientError> {
        let pending_read = self.pending_read.get_mut();
        let read = pending_read.get_or_insert_with(|| {
            let (state, idle_timeout) = (self.state.clone(), self.idle_timeout);
            Box::pin(async move { state.lock().await.read_current_block(idle_timeout).await })
        });
        let result = read.await;
        *pending_read = None;
        result
    }
}

impl FollowState {
    async fn read_current_block(&mut self, idle_timeout: Duration) -> BlockResult {
        let mut forged_at = None;
        loop {
            drop(self.epochs.start_key_check());
            let block = match self.read_confirmed_block(idle_timeout).await {
                Ok(Some(block)) => block,
                Err(error @ ClientError::ForgedHeader(height)) => {
                    let error = self.create_block_error(height, &error);
                    self.discard_block();
                    if forged_at.get_or_insert_with(Instant::now).elapsed()
                        >= self.config.unavailable_timeout
                    {
                        return Err(error);
                    }
                    tracing::warn!(%error, "block stream failed");
                    sleep(RETRY_DELAY).await;
                    continue;
                }
                result => return result,
            };
            // A key that was learned since the block's verification can exclude it.
            let verifier = &self.epochs.headers.verifier;
            let row_count = verifier.count_rows();
            if row_count == self.row_count
                || verifier.verify_certified(block.get_certified()).is_ok()
            {
                (self.row_count, self.confirmed_chain) = (row_count, self.chain.create_sibling());
                return Ok(Some(block));
            }
            self.discard_block();
        }
    }

    /// Returns to the last confirmed block, and continues with the next validator.
    fn discard_block(&mut self) {
        self.chain = self.confirmed_chain.create_sibling();
        self.switch_validator(1);
    }

    fn create_block_error(&self, height: Height, cause: &ClientError) -> ClientError {
        ClientError::BlockUnavailable {
            height,
            url: self.connectors[0].get_url().to_owned(),
            reason: cause.to_string(),
        }
    }

    async fn read_confirmed_block(&mut self, idle_timeout: Duration) -> BlockResult {
        if let Some(block) = self.withheld_block.take() {
            return self.confirm_block(block).await;
        }
        let epochs = self.epochs.clone();
        let result = tokio::select! {
            biased;
            cause = epochs.poll_until_stopped() => return Err(cause.into()),
            result = self.read_block(idle_timeout) => result,
        };
        match result {
            Ok(Some(block)) => {
                epochs.check_recoveries(block.get_header(), block.get_lane_indexes())?;
                self.confirm_block(block).await
            }
            Ok(None) => Ok(None),
            Err(error) => Err(epochs.explain_failure(error).await),
        }
    }

    async fn confirm_block(&mut self, block: VerifiedBlock) -> BlockResult {
        let (started_at, header) = (Instant::now(), *block.get_header());
        let epochs = self.epochs.clone();
        // It doubles with each confirmation, so a short read confirms few headers in vain.
        let read_ahead = (header.height.0.saturating_sub(self.config.from_height.0)).min(
            (self.config.to_height).map_or(u64::MAX, |it| it.0.saturating_sub(header.height.0)),
        );
        // A long hash chain outlasts the check of the generation, which therefore comes last.
        while let Err(error) = epochs
            .confirm_keys()
            .and_then(|()| epochs.confirm_history_without_timeout(&header, read_ahead))
            .and_then(|()| epochs.check_header(&header))
            .await
        {
            self.epochs.require_running()?;
            if matches!(error, ClientError::ForgedHeader(_)) {
                return Err(error);
            }
            if started_at.elapsed() >= self.config.unavailable_timeout {
                self.withheld_block = Some(block);
                return Err(self.create_block_error(header.height, &error));
            }
            sleep(RETRY_DELAY).await;
        }
        Ok(Some(block))
    }

    async fn read_block(&mut self, idle_timeout: Duration) -> BlockResult {
        let height = self.chain.get_next_height();
        if self
            .config
            .to_height
            .is_some_and(|to_height| height > to_height)
        {
            return Ok(None);
        }
        let (mut failures, mut race) = (FailureHistory::default(), StreamRace::default());
        let (started_at, mut is_overdue) = (Instant::now(), false);
        if self.lag >= self.get_stall_timeout() || self.lag_probe.poll_is_behind(height) {
            // The next ones in the list may be just as slow.
            self.switch_validator(rand::random_range(1..self.connectors.len().max(2)));
        }
        loop {
            let block = match self.stream.take() {
                None => {
                    self.stream = self.open_stream(&mut failures).await;
                    None
                }
                Some(stream) if is_overdue => {
                    self.race_stream(stream, &mut race, &mut failures).await
                }
                Some(stream) => {
                    let block = self.receive_block(stream, &mut failures).await;
                    is_overdue =
                        self.stream.is_some() || started_at.elapsed() >= self.get_stall_timeout();
                    block
                }
            };
            if let Some(block) = block {
                self.record_block(&block);
                return Ok(Some(block));
            }
            let idle_time = race.last_chunk_at.unwrap_or(started_at).elapsed();
            // An honest validator has pruned the block, so silence cannot mean that it is to come.
            let is_pruned = failures.refused_by.len()
                >= self.epochs.get_network().get_honest_threshold()
                && race.pass_count > 1
                && idle_time >= self.config.unavailable_timeout;
            if idle_time >= idle_timeout {
                let reason = format!("no source has sent any part of it within {idle_timeout:?}");
                failures.last_error = (self.connectors[0].get_url().to_owned(), reason);
            }
            let contains_all = |keys: &BTreeSet<NodeKey>| {
                self.connectors
                    .iter()
                    .all(|it| keys.contains(&it.get_node_key()))
            };
            let has_tried_all = contains_all(&failures.failed_in_round);
            let has_timed_out = (failures.unavailable_since)
                .is_some_and(|since| since.elapsed() >= self.config.unavailable_timeout);
            if contains_all(&failures.refused_by)
                || is_pruned
                || idle_time >= idle_timeout
                || (has_tried_all && has_timed_out)
            {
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

    fn get_stall_timeout(&self) -> Duration {
        let parameters = self.epochs.get_network().parameters;
        Duration::from_millis(2 * parameters.block_interval_ms + 20 * parameters.delay_bound_ms)
    }

    fn create_request(&self) -> proto::StreamBlocksRequest {
        proto::StreamBlocksRequest {
            from_height: self.chain.get_next_height().0,
            to_height: self.config.to_height.map(|height| height.0),
            is_header_only: false,
        }
    }

    /// Closes the stream, and continues the list at `index`.
    fn switch_validator(&mut self, index: usize) {
        self.connectors.rotate_left(index);
        (self.stream, self.lag, self.catch_up_lag) = (None, Duration::ZERO, Duration::ZERO);
    }

    /// Moves the first validator that offers a stream to the front. Those that it overtook keep
    /// their turns, so that answering first cannot starve them.
    async fn open_stream(&mut self, failures: &mut FailureHistory) -> Option<BlockStream> {
        let request = self.create_request();
        let calls = self
            .connectors
            .iter()
            .map(|it| request_blocks(it.clone(), self.epochs.clone(), request))
            .collect();
        let connectors = &self.connectors;
        let record = |index, failure| failures.record_failure(&connectors[index], failure);
        let (index, messages) = run_hedged(calls, record).await?;
        self.connectors[..=index].rotate_right(1);
        Some(BlockStream::new(
            self.connectors[0].clone(),
            &self.chain,
            messages,
        ))
    }

    /// Reads `stream` until the block is overdue, and keeps it unless it fails.
    async fn receive_block(
        &mut self,
        mut stream: BlockStream,
        failures: &mut FailureHistory,
    ) -> Option<VerifiedBlock> {
        let (started_at, mut block) = (Instant::now(), None);
        let deadline = started_at + self.get_stall_timeout().saturating_sub(self.lag);
        while block.is_none() && Instant::now() < deadline {
            match timeout_at(deadline, stream.receive_chunk())
                .await
                .unwrap_or(Ok(None))
            {
                Ok(completed) => block = completed,
                Err(failure) => {
                    failures.record_failure(&stream.connector, failure);
                    self.switch_validator(1);
                    return None;
                }
            }
        }
        self.keep_stream(stream, started_at);
        block
    }

    /// Runs one round of `race` against `stream`, and keeps the stream that remains.
    async fn race_stream(
        &mut self,
        stream: BlockStream,
        race: &mut StreamRace,
        failures: &mut FailureHistory,
    ) -> Option<VerifiedBlock> {
        let started_at = Instant::now();
        race.streams.push(stream);
        let mut context = RaceContext {
            connectors: &self.connectors,
            chain: &self.chain,
            epochs: &self.epochs,
            request: self.create_request(),
            stall_timeout: self.get_stall_timeout(),
            failures,
        };
        let block = race.run_round(&mut context).await;
        let Some(stream) = race.streams.pop() else {
            self.switch_validator(1);
            return None;
        };
        if block.is_none() {
            failures.record_failure(&stream.connector, Failure::Stalled);
        }
        match self
            .connectors
            .iter()
            .position(|it| it.is_same_node(&stream.connector))
        {
            Some(index @ 1..) => {
                self.switch_validator(index);
                self.stream = Some(stream);
            }
            _ => self.keep_stream(stream, started_at),
        }
        block
    }

    fn keep_stream(&mut self, stream: BlockStream, waited_since: Instant) {
        self.stream = Some(stream);
        self.lag += waited_since.elapsed();
        self.catch_up_lag += waited_since.elapsed();
    }

    fn record_block(&mut self, block: &VerifiedBlock) {
        if let Some(stream) = &self.stream {
            self.chain = stream.chain.create_sibling();
        }
        let (header, stall_timeout) = (block.get_header(), self.get_stall_timeout());
        self.start_epoch_fetch(header.view.get_epoch());
        let previous_ms = self.previous_timestamp_ms.replace(header.timestamp_ms);
        let advance =
            Duration::from_millis(header.timestamp_ms.saturating_sub(previous_ms.unwrap_or(0)));
        self.lag = self.lag.saturating_sub(advance);
        self.catch_up_lag = self.catch_up_lag.saturating_sub(advance / 2);
        if self.catch_up_lag > stall_timeout {
            self.catch_up_lag = Duration::ZERO;
            let interval_ms = self.epochs.get_network().parameters.block_interval_ms;
            self.lag_probe.start_probe(
                &self.connectors[1..],
                self.chain.get_next_height(),
                stall_timeout,
                interval_ms,
            );
        }
    }

    fn start_epoch_fetch(&mut self, epoch: u64) {
        self.epoch_fetches.try_join_next();
        if epoch > 0 && self.epoch_fetches.is_empty() && !self.epochs.has_reached(epoch) {
            let epochs = self.epochs.clone();
            self.epoch_fetches.spawn(async move {
                if epochs.reach_epoch(epoch).await.is_err() {
                    sleep(HANDOVER_RETRY_DELAY).await;
                }
            });
        }
    }
}
