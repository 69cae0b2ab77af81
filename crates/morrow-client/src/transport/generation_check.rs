//! Asks the listed nodes whether the reader's generation has ended.
//!
//! Withdrawn blocks still verify under the previous genesis file, so a hostile node could replay
//! one before an honest node has reported the end. An old block therefore waits for a check. No
//! check fails for lack of answers, because a reader that hears nothing sees only an outage.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use morrow_types::{Height, LogHeader, get_fault_count};
use rand::seq::IndexedRandom;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout};

use super::epoch_tracker::EpochTracker;
use super::{Client, ClientError, Connector, get_unix_ms};
use crate::StopCause;

/// In percent of Δ, how long a block or a check shows that the generation continues.
const CHECK_LIFETIME_PERCENT: u32 = 3000;
const MIN_CHECK_LIFETIME: Duration = Duration::from_secs(1);
/// No quorum of admins starts a generation in less time.
const MAX_CHECK_LIFETIME: Duration = Duration::from_secs(30);
/// How long silent nodes are awaited.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a later handover is awaited before the client stops.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// While no block arrives, this many random nodes are asked at this interval.
const POLL_NODE_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The state that all of a client's connections share.
#[derive(Default)]
pub(super) struct GenerationCheck {
    stop_cause: watch::Sender<Option<StopCause>>,
    ended_at: watch::Sender<Option<Instant>>,
    /// Held during a check, so that concurrent callers share it.
    lock: Mutex<()>,
}

impl Client {
    /// Returns why the client has stopped, if it has. It then returns no further receipt or block.
    pub fn get_stop_cause(&self) -> Option<StopCause> {
        self.shared.epochs.require_running().err()
    }

    /// Asks the listed nodes for a reason to stop, unless that was done recently.
    pub async fn check_generation(&self) -> Result<(), StopCause> {
        self.shared.epochs.check_generation().await
    }

    /// Returns once the client has stopped. After two block intervals it starts to poll the nodes,
    /// so run it beside one read, and drop it when that read completes.
    pub async fn poll_until_stopped(&self) -> StopCause {
        self.shared.epochs.poll_until_stopped().await
    }

    /// Like [`Self::poll_until_stopped`], without requests of its own.
    pub async fn wait_until_stopped(&self) -> StopCause {
        self.shared.epochs.wait_until_stopped().await
    }
}

impl EpochTracker {
    pub fn require_running(&self) -> Result<(), StopCause> {
        self.generation_check
            .stop_cause
            .borrow()
            .map_or(Ok(()), Err)
    }

    pub async fn wait_until_stopped(&self) -> StopCause {
        let mut receiver = self.generation_check.stop_cause.subscribe();
        let cause = receiver.wait_for(Option::is_some).await;
        cause.ok().and_then(|it| *it).expect("self owns the sender")
    }

    pub async fn poll_until_stopped(&self) -> StopCause {
        let poll_nodes = async {
            let interval_ms = self.get_network().parameters.block_interval_ms;
            sleep(POLL_INTERVAL.max(Duration::from_millis(2 * interval_ms))).await;
            loop {
                let connectors = self
                    .headers
                    .connectors
                    .sample(&mut rand::rng(), POLL_NODE_COUNT);
                let calls = connectors.map(|it| timeout(CHECK_TIMEOUT, self.check_node(it)));
                tokio::join!(join_all(calls), sleep(POLL_INTERVAL));
            }
        };
        tokio::select! {
            cause = self.wait_until_stopped() => cause,
            never = Box::pin(poll_nodes) => never,
        }
    }

    /// Returns whether [`Self::check_header`] would succeed without a request.
    pub fn is_known_current(&self, header: &LogHeader) -> bool {
        self.require_running().is_ok() && (self.is_new(header) || self.has_recent_check())
    }

    /// Call before the block with `header` is returned to the application.
    pub async fn check_header(self: &Arc<Self>, header: &LogHeader) -> Result<(), StopCause> {
        if self.is_new(header) {
            return self.require_running();
        }
        self.check_generation().await
    }

    pub async fn check_generation(self: &Arc<Self>) -> Result<(), StopCause> {
        if self.require_running().is_ok() && !self.has_recent_check() {
            // In its own task, the lock is released even if the caller stays unpolled.
            let tracker = self.clone();
            let task = tokio::spawn(async move {
                let _guard = tracker.generation_check.lock.lock().await;
                if !tracker.has_recent_check() {
                    tracker.query_nodes().await;
                }
            });
            // It fails only while the runtime shuts down.
            let _ = task.await;
        }
        self.require_running()
    }

    /// Returns the stop cause in place of `error`, if a node proves one.
    pub async fn explain_failure(self: &Arc<Self>, error: ClientError) -> ClientError {
        self.check_generation()
            .await
            .map_or_else(Into::into, |()| error)
    }

    /// Stops the client if the block with the verified `header` lists a recovery.
    pub fn check_recoveries(
        &self,
        header: &LogHeader,
        lane_indexes: &[u64],
    ) -> Result<(), StopCause> {
        let result = crate::check_recoveries(&self.headers.network, header, lane_indexes);
        result.inspect_err(|cause| self.stop_client(*cause))
    }

    /// Fails unless the `generation` that a node reports is the reader's. If the node proves that the
    /// reader's has ended, the client stops. Releases before 0.5.0 report none.
    pub async fn compare_generation(
        &self,
        connector: &Connector,
        generation: &[u8],
    ) -> Result<(), ClientError> {
        let Err(reason) = super::check_generation_id(generation, &self.headers.network) else {
            return Ok(());
        };
        let verifier = &self.headers.verifier;
        let after_ms = verifier.get_table().get_last_row().min_timestamp_ms;
        if let Some(signed) = connector.get_generation(after_ms).await? {
            self.follow_claimed_epoch(connector, verifier.get_epoch())
                .await;
            if self.lock_trust().check_generation(&signed).is_err() {
                // The signers may have retired in a handover that this node hides.
                let calls = self
                    .headers
                    .connectors
                    .iter()
                    .map(|it| self.fetch_latest_handover(it));
                let _ = timeout(HANDOVER_TIMEOUT, join_all(calls)).await;
                let result = self.lock_trust().check_generation(&signed);
                result.inspect_err(|cause| self.stop_client(*cause))?;
            }
        }
        Err(connector.create_error(reason))
    }

    fn stop_client(&self, cause: StopCause) {
        (self.generation_check.stop_cause).send_modify(|it| *it = it.or(Some(cause)));
    }

    fn get_check_lifetime(&self) -> Duration {
        let lifetime = self.get_network().get_delay(CHECK_LIFETIME_PERCENT);
        lifetime.clamp(MIN_CHECK_LIFETIME, MAX_CHECK_LIFETIME)
    }

    fn is_new(&self, header: &LogHeader) -> bool {
        Duration::from_millis(header.timestamp_ms.abs_diff(get_unix_ms()))
            <= self.get_check_lifetime()
    }

    fn has_recent_check(&self) -> bool {
        let ended_at = *self.generation_check.ended_at.borrow();
        ended_at.is_some_and(|it| it.elapsed() <= self.get_check_lifetime())
    }

    /// Ends at a new block, or once more nodes are ready than can be hostile. An honest node whose
    /// generation has ended gets no block, so it is not ready.
    async fn query_nodes(&self) {
        let is_first = self.generation_check.ended_at.borrow().is_none();
        let mut answers = self.headers.hedge_requests(|connector| async move {
            let (is_ready, height) = self.check_node(connector).await?;
            // A stopped log cannot gain a recovery, so its last block is downloaded only once.
            let has_new_block = (is_ready || is_first)
                && height > Height(0)
                && timeout(CHECK_TIMEOUT, self.check_tip(connector, height)).await == Ok(true);
            Some((is_ready, has_new_block))
        });
        let mut ready_count = 0;
        while let Some(answer) = answers.next().await {
            let (is_ready, has_new_block) = answer.unwrap_or_default();
            ready_count += usize::from(is_ready);
            let is_confirmed = has_new_block
                || ready_count > get_fault_count(self.headers.connectors.len()).max(1);
            if is_confirmed || self.require_running().is_err() {
                break;
            }
        }
        self.generation_check
            .ended_at
            .send_replace(Some(Instant::now()));
    }

    /// Returns the readiness and the durable height of a node in the reader's generation.
    async fn check_node(&self, connector: &Connector) -> Option<(bool, Height)> {
        let status = timeout(CHECK_TIMEOUT, connector.get_status())
            .await
            .ok()?
            .ok()?;
        self.compare_generation(connector, &status.generation)
            .await
            .ok()?;
        Some((status.is_ready, Height(status.durable_height)))
    }

    /// Returns whether the block at `height` is new and lists no recovery that stops the client.
    async fn check_tip(&self, connector: &Connector, height: Height) -> bool {
        let (network, verifier) = (&self.headers.network, &self.headers.verifier);
        let chunk = connector
            .fetch_first_chunk(Some(height), network, verifier)
            .await;
        chunk.is_ok_and(|chunk| {
            let header = &chunk.certified.header;
            self.check_recoveries(header, &chunk.lane_indexes).is_ok() && self.is_new(header)
        })
    }
}
