//! Asks the listed nodes whether the reader's generation has ended.
//!
//! Withdrawn blocks still verify under the previous genesis file, so a hostile node could replay
//! one before an honest node has reported the end. An old block therefore waits until a new one, or
//! more nodes than can be hostile, show that the generation continues. A withdrawn block looks new
//! while the local clock passes its time, so a new block needs a node that is ready.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use morrow_crypto::Digest;
use morrow_types::{Height, LogHeader};
use rand::seq::IndexedRandom;
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::epoch_tracker::EpochTracker;
use super::{Client, ClientError, Connector, get_unix_ms};
use crate::StopCause;

/// In percent of Δ, how long a block or a check shows that the generation continues.
const CHECK_LIFETIME_PERCENT: u32 = 3000;
const MIN_CHECK_LIFETIME: Duration = Duration::from_secs(1);
/// No quorum of admins starts a generation in less time.
const MAX_CHECK_LIFETIME: Duration = Duration::from_secs(30);
/// How long a check with too few answers serves other callers.
const FAILED_CHECK_LIFETIME: Duration = Duration::from_millis(250);
/// How long silent nodes are awaited.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
/// The same once a ready node has a block that an error of the local clock could explain.
const SKEWED_TIP_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a later handover is awaited before the client stops.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a new block waits for a ready node before a whole check starts.
const READY_NODE_TIMEOUT: Duration = Duration::from_millis(300);
/// While no block arrives, this many random nodes are asked at this interval.
const POLL_NODE_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The state that all of a client's connections share.
#[derive(Default)]
pub(super) struct GenerationCheck {
    stop_cause: watch::Sender<Option<StopCause>>,
    /// The end and the result of the latest check.
    latest: watch::Sender<Option<(Instant, CheckResult)>>,
    /// Held during a check, so that concurrent callers share it.
    lock: Mutex<()>,
    /// When a node of the reader's generation last reported that it is ready.
    ready_at: watch::Sender<Option<Instant>>,
    /// Like `lock`, for the search for such a node.
    readiness_lock: Mutex<()>,
}

impl GenerationCheck {
    /// Call with each report of a node in the reader's generation.
    pub fn record_readiness(&self, is_ready: bool) {
        if is_ready {
            self.ready_at.send_replace(Some(Instant::now()));
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum CheckResult {
    Confirmed,
    Unconfirmed,
    /// More nodes than can be hostile report this generation, which the reader does not know.
    OtherGeneration(Digest),
}

enum NodeAnswer {
    SameGeneration { is_ready: bool, height: Height },
    OtherGeneration(Digest),
}

impl Client {
    /// Returns why the client has stopped, if it has. It then returns no further receipt or block.
    pub fn get_stop_cause(&self) -> Option<StopCause> {
        self.shared.epochs.require_running().err()
    }

    /// Asks the listed nodes for a reason to stop, unless that was done recently.
    pub async fn check_generation(&self) -> Result<(), StopCause> {
        self.shared.epochs.run_check().await.map(drop)
    }

    /// Fails unless the nodes confirm the generation, or have done so recently.
    pub async fn confirm_generation(&self) -> Result<(), ClientError> {
        self.shared.epochs.confirm_generation().await
    }

    /// Returns whether the latest check has confirmed the generation, however long ago.
    pub fn has_confirmed_generation(&self) -> bool {
        let latest = *self.shared.epochs.generation_check.latest.borrow();
        latest.is_some_and(|(_, result)| result == CheckResult::Confirmed)
    }

    /// Fails unless the nodes show that the generation of the verified `header` continues, and, if its
    /// group key is retired, that the log has it.
    pub async fn check_header(&self, header: &LogHeader) -> Result<(), ClientError> {
        self.shared.epochs.confirm_keys().await?;
        self.shared.epochs.check_header(header).await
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

    pub async fn poll_until_stopped(self: &Arc<Self>) -> StopCause {
        let poll_nodes = async {
            let interval_ms = self.get_network().parameters.block_interval_ms;
            sleep(POLL_INTERVAL.max(Duration::from_millis(2 * interval_ms))).await;
            loop {
                // The first block after a long halt would otherwise wait for silent nodes.
                drop(self.start_key_check());
                let connectors = self
                    .headers
                    .connectors
                    .sample(&mut rand::rng(), POLL_NODE_COUNT);
                let calls = connectors.map(|it| timeout(CHECK_TIMEOUT, self.check_node(it)));
                let (answers, ()) = tokio::join!(join_all(calls), sleep(POLL_INTERVAL));
                let is_other = |it| matches!(it, Ok(Some(NodeAnswer::OtherGeneration(_))));
                if answers.into_iter().any(is_other) {
                    self.check_withdrawn_epoch().await;
                }
            }
        };
        tokio::select! {
            cause = self.wait_until_stopped() => cause,
            never = Box::pin(poll_nodes) => never,
        }
    }

    /// Call if a node reports another generation. That node alone cannot stop a reader unless the
    /// admins that the reader knows have approved it.
    pub async fn check_withdrawn_epoch(self: &Arc<Self>) {
        // The check itself stops the client.
        let _ = self.run_check().await;
    }

    /// Returns whether [`Self::confirm_keys`] and [`Self::check_block_generation`] would succeed without a
    /// request, and `header` is not known to be forged.
    pub fn is_known_current(&self, header: &LogHeader) -> bool {
        self.require_running().is_ok()
            && self.key_check.is_confirmed()
            && ((self.is_new(header) && self.has_ready_node())
                || self.get_recent_result() == Some(CheckResult::Confirmed))
            && !self.is_known_forgery(header)
    }

    /// Call before the block with `header` is returned to the application.
    pub async fn check_header(self: &Arc<Self>, header: &LogHeader) -> Result<(), ClientError> {
        self.check_block_generation(header).await?;
        self.confirm_history(header, 0).await
    }

    /// Fails unless the nodes show that the generation of the block with `header` continues.
    pub async fn check_block_generation(
        self: &Arc<Self>,
        header: &LogHeader,
    ) -> Result<(), ClientError> {
        if !self.is_new(header) || self.get_recent_result() == Some(CheckResult::Confirmed) {
            return self.confirm_generation().await;
        }
        if !self.has_ready_node() {
            let mut reports = self.generation_check.ready_at.subscribe();
            let run_whole_check = async {
                sleep(READY_NODE_TIMEOUT).await;
                self.confirm_generation().await
            };
            tokio::select! {
                biased;
                _ = reports.changed() => {}
                true = Box::pin(self.find_ready_node()) => {}
                result = Box::pin(run_whole_check) => result?,
            }
        }
        Ok(self.require_running()?)
    }

    /// An honest node whose generation has ended is not ready. A node that is listed alone is trusted.
    fn has_ready_node(&self) -> bool {
        let ready_at = *self.generation_check.ready_at.borrow();
        self.headers.connectors.len() == 1
            || ready_at.is_some_and(|it| it.elapsed() <= self.get_check_lifetime())
    }

    async fn find_ready_node(&self) -> bool {
        let _guard = self.generation_check.readiness_lock.lock().await;
        let mut answers = self.headers.hedge_requests(|it| self.check_node(it));
        while !self.has_ready_node() && answers.next().await.is_some() {}
        self.has_ready_node()
    }

    /// Fails unless a recent check shows that the generation continues.
    pub async fn confirm_generation(self: &Arc<Self>) -> Result<(), ClientError> {
        match self.run_check().await? {
            CheckResult::Confirmed => Ok(()),
            CheckResult::Unconfirmed => Err(ClientError::UnconfirmedGeneration),
            CheckResult::OtherGeneration(id) => Err(ClientError::UnprovenGeneration(id)),
        }
    }

    /// Returns what the nodes prove or report about another generation in place of `error`.
    pub async fn explain_failure(self: &Arc<Self>, error: ClientError) -> ClientError {
        match self.run_check().await {
            Err(cause) => cause.into(),
            Ok(CheckResult::OtherGeneration(id)) => ClientError::UnprovenGeneration(id),
            Ok(_) => error,
        }
    }

    async fn run_check(self: &Arc<Self>) -> Result<CheckResult, StopCause> {
        self.require_running()?;
        if let Some(result) = self.get_recent_result() {
            return Ok(result);
        }
        // In its own task, the lock is released even if the caller stays unpolled.
        let tracker = self.clone();
        let task = tokio::spawn(async move {
            let _guard = tracker.generation_check.lock.lock().await;
            match tracker.get_recent_result() {
                Some(result) => result,
                None => tracker.query_nodes().await,
            }
        });
        // It fails only while the runtime shuts down.
        let result = task.await.unwrap_or(CheckResult::Unconfirmed);
        self.require_running().map(|()| result)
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

    pub fn stop_client(&self, cause: StopCause) {
        (self.generation_check.stop_cause).send_modify(|it| *it = it.or(Some(cause)));
    }

    fn get_check_lifetime(&self) -> Duration {
        let lifetime = self.get_network().get_delay(CHECK_LIFETIME_PERCENT);
        lifetime.clamp(MIN_CHECK_LIFETIME, MAX_CHECK_LIFETIME)
    }

    fn is_new(&self, header: &LogHeader) -> bool {
        get_block_age(header) <= self.get_check_lifetime()
    }

    fn get_recent_result(&self) -> Option<CheckResult> {
        let (ended_at, result) = (*self.generation_check.latest.borrow())?;
        let lifetime = match result {
            CheckResult::Confirmed => self.get_check_lifetime(),
            _ => FAILED_CHECK_LIFETIME,
        };
        (ended_at.elapsed() <= lifetime).then_some(result)
    }

    /// Ends early at a new block, or once more nodes are ready than can be hostile. An honest node
    /// whose generation has ended gets no block, so it is not ready.
    async fn query_nodes(&self) -> CheckResult {
        let is_first = self.generation_check.latest.borrow().is_none();
        let mut answers = self.headers.hedge_requests(|connector| async move {
            let answer = self.check_node(connector).await;
            let tip_age = match answer {
                // A stopped log cannot gain a recovery, so its last block is downloaded only once.
                Some(NodeAnswer::SameGeneration { is_ready, height })
                    if (is_ready || is_first) && height > Height(0) =>
                {
                    timeout(CHECK_TIMEOUT, self.check_tip(connector, height))
                        .await
                        .ok()
                        .flatten()
                }
                _ => None,
            };
            // The last block of a stopped node looks new whenever the local clock passes its time.
            let is_ready = matches!(
                answer,
                Some(NodeAnswer::SameGeneration { is_ready: true, .. })
            );
            (
                answer,
                tip_age.filter(|_| is_ready).unwrap_or(Duration::MAX),
            )
        });
        let node_count = self.headers.connectors.len();
        let threshold = self.headers.get_list_threshold();
        let (mut answer_count, mut ready_count, mut is_live) = (0, 0, false);
        let mut has_recent_tip = false;
        let mut other_counts = BTreeMap::<Digest, usize>::new();
        let mut deadline = None;
        while let Some((answer, tip_age)) = match deadline {
            Some(deadline) => timeout_at(deadline, answers.next()).await.unwrap_or(None),
            None => answers.next().await,
        } {
            match answer {
                Some(NodeAnswer::SameGeneration { is_ready, .. }) => {
                    answer_count += 1;
                    ready_count += usize::from(is_ready);
                    // It allows for an error of the local clock, once every node has had its chance.
                    has_recent_tip |= tip_age <= MAX_CHECK_LIFETIME;
                }
                Some(NodeAnswer::OtherGeneration(id)) => *other_counts.entry(id).or_default() += 1,
                None => {}
            }
            is_live = tip_age <= self.get_check_lifetime() || ready_count >= threshold;
            if is_live || self.require_running().is_err() {
                break;
            }
            if has_recent_tip {
                deadline.get_or_insert_with(|| Instant::now() + SKEWED_TIP_TIMEOUT);
            }
        }
        let result = match other_counts
            .iter()
            .find(|(_, count)| **count >= threshold.min(node_count))
        {
            _ if is_live => CheckResult::Confirmed,
            Some((id, _)) => CheckResult::OtherGeneration(*id),
            None if has_recent_tip || answer_count >= threshold || node_count == 1 => {
                CheckResult::Confirmed
            }
            None => CheckResult::Unconfirmed,
        };
        if let CheckResult::OtherGeneration(id) = result {
            let calls = (self.headers).hedge_requests(|it| self.check_reported_generation(it, id));
            let mut causes = calls.filter_map(std::future::ready);
            if let Ok(Some(cause)) = timeout(HANDOVER_TIMEOUT, causes.next()).await {
                self.stop_client(cause);
            }
        }
        (self.generation_check.latest).send_replace(Some((Instant::now(), result)));
        result
    }

    /// Returns the cause to stop, if the node proves generation `id`, which an honest node reports.
    async fn check_reported_generation(
        &self,
        connector: &Connector,
        id: Digest,
    ) -> Option<StopCause> {
        let table = self.headers.verifier.get_table();
        let signed = connector.get_generation(table.get_last_row().min_timestamp_ms);
        let signed = (signed.await.ok()?).filter(|it| it.generation.compute_id() == id)?;
        self.follow_claimed_epoch(connector, 0).await;
        self.lock_trust().check_reported_generation(&signed).err()
    }

    async fn check_node(&self, connector: &Connector) -> Option<NodeAnswer> {
        let status = timeout(CHECK_TIMEOUT, connector.get_status()).await;
        let status = status.ok()?.ok()?;
        if self
            .compare_generation(connector, &status.generation)
            .await
            .is_ok()
        {
            self.generation_check.record_readiness(status.is_ready);
            return Some(NodeAnswer::SameGeneration {
                is_ready: status.is_ready,
                height: Height(status.durable_height),
            });
        }
        let id = Digest(status.generation[..].try_into().ok()?);
        let is_unknown = status.network_id[..] == self.headers.network.id.0
            && !self.headers.verifier.get_table().contains_generation(id);
        is_unknown.then_some(NodeAnswer::OtherGeneration(id))
    }

    /// Returns the age of the block at `height`, unless it lists a recovery that stops the client.
    async fn check_tip(&self, connector: &Connector, height: Height) -> Option<Duration> {
        let (network, verifier) = (&self.headers.network, &self.headers.verifier);
        let chunk = connector.fetch_first_chunk(Some(height), network, verifier);
        let chunk = chunk.await.ok()?;
        let header = &chunk.certified.header;
        self.check_recoveries(header, &chunk.lane_indexes).ok()?;
        Some(get_block_age(header))
    }
}

/// Returns the distance of the block's time from the local clock, in either direction.
fn get_block_age(header: &LogHeader) -> Duration {
    Duration::from_millis(header.timestamp_ms.abs_diff(get_unix_ms()))
}
