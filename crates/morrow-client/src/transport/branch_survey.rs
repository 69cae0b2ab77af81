//! Finds the branch that the listed nodes are on. The certificates of blocks that a recovery has
//! abandoned stay valid, so no single source can show that an old block is still in the log.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use morrow_types::{
    BranchPosition, Handover, Height, LogVerifier, Network, RecoveryHistory, get_fault_count,
    hash_lane_indexes,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use super::headers::{HeaderSource, REQUEST_TIMEOUT};
use super::{Connector, get_unix_ms};

/// How long all nodes are awaited unless most of them are ready and agree.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(2);
/// By how much the local clock may differ from block time.
const CLOCK_TOLERANCE: Duration = Duration::from_secs(30);
const MAX_HEIGHT: Height = Height(u64::MAX);

/// What the listed nodes show about a certified block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BlockStatus {
    Current,
    Abandoned,
    Unconfirmed,
}

/// One node's latest block.
struct TipReport {
    position: BranchPosition,
    is_ready: bool,
    /// Whether the node is ready, and the local clock agrees that the block is new.
    is_recent: bool,
}

#[derive(Clone)]
struct SurveyResult {
    recoveries: RecoveryHistory,
    /// Later blocks are unconfirmed. A halted network may be about to resume from this height.
    max_height: Height,
    /// That of the newest block that a node has shown on the branch.
    timestamp_ms: u64,
    ended_at: Instant,
}

/// The latest survey of one node list. Any number of followers can share it.
pub struct BranchSurvey {
    nodes: HeaderSource,
    /// Surveys without a result leave it unchanged.
    latest: watch::Sender<Option<SurveyResult>>,
}

/// Returns the time in which a recovery can go unnoticed. Validators wait 30Δ before one.
pub(super) fn get_survey_lifetime(network: &Network) -> Duration {
    let parameters = network.parameters;
    Duration::from_millis((30 * parameters.delay_bound_ms).max(2 * parameters.block_interval_ms))
}

/// Returns the distance of the block's time from the local clock, in either direction.
pub(super) fn get_block_age(block: &BranchPosition) -> Duration {
    Duration::from_millis(block.timestamp_ms.abs_diff(get_unix_ms()))
}

impl BranchSurvey {
    /// `connectors` starts with the preferred node.
    pub fn new(network: Network, verifier: Arc<LogVerifier>, connectors: Vec<Connector>) -> Self {
        Self {
            nodes: HeaderSource {
                network,
                verifier,
                connectors,
            },
            latest: watch::Sender::default(),
        }
    }

    /// Returns the recoveries of the latest survey that had a result.
    pub fn get_recoveries(&self) -> Option<RecoveryHistory> {
        Some(self.latest.borrow().as_ref()?.recoveries.clone())
    }

    /// Like [`Self::get_recoveries`], if that result is recent and covers `height`.
    pub(super) fn get_confirmed_recoveries(
        &self,
        network: &Network,
        height: Height,
    ) -> Option<RecoveryHistory> {
        let lifetime = get_survey_lifetime(network);
        (self.latest.borrow().as_ref())
            .filter(|it| height <= it.max_height && it.ended_at.elapsed() <= lifetime)
            .map(|it| it.recoveries.clone())
    }

    /// Surveys the nodes, unless a recent result covers `height`. Returns whether one then does.
    /// `network` has the parameters of the latest known epoch.
    pub async fn confirm_height(&self, network: &Network, height: Height) -> bool {
        let is_confirmed = || self.get_confirmed_recoveries(network, height).is_some();
        // Concurrent calls share no lock, because a follower's read can stay unpolled for any time.
        if !is_confirmed()
            && let Some(result) = self.survey_nodes(network).await
        {
            self.latest.send_replace(Some(result));
        }
        is_confirmed()
    }

    /// Returns whether the latest block of any node is on another branch than one of `handovers`.
    pub async fn has_disputed_handover(&self, handovers: &[Arc<Handover>]) -> bool {
        let network = &self.nodes.network;
        let mut answers = (self.nodes).hedge_requests(|it| self.fetch_report(it, network));
        while let Some(answer) = answers.next().await {
            if let Some(report) = answer
                && (handovers.iter()).any(|it| it.conflicts_with(network, &report.position))
            {
                return true;
            }
        }
        false
    }

    pub(super) async fn check_block(
        &self,
        network: &Network,
        block: &BranchPosition,
    ) -> BlockStatus {
        if self.nodes.connectors.len() == 1 {
            BlockStatus::Current
        } else if !self.confirm_height(network, block.height).await {
            BlockStatus::Unconfirmed
        } else if self.excludes_block(block) {
            BlockStatus::Abandoned
        } else {
            BlockStatus::Current
        }
    }

    fn excludes_block(&self, block: &BranchPosition) -> bool {
        (self.latest.borrow().as_ref()).is_some_and(|it| it.recoveries.excludes_block(block))
    }

    async fn survey_nodes(&self, network: &Network) -> Option<SurveyResult> {
        let (previous, started_at) = (self.latest.borrow().clone(), Instant::now());
        // While a follower catches up, one new block of the known branch renews the result.
        let renewable = (previous.as_ref())
            .filter(|it| it.ended_at.elapsed() <= 2 * get_survey_lifetime(network));
        let mut answers = (self.nodes).hedge_requests(|it| self.fetch_report(it, network));
        let (node_count, mut reports) = (self.nodes.connectors.len(), Vec::new());
        let mut has_timed_out = false;
        let mut result = loop {
            tokio::select! {
                biased;
                answer = answers.next() => match answer {
                    Some(report) => reports.extend(report),
                    None => break choose_branch(&reports, node_count)?,
                },
                () = sleep_until(started_at + MAJORITY_TIMEOUT), if !has_timed_out => has_timed_out = true,
            }
            let result = (renewable.and_then(|it| it.renew_result(reports.last()?)))
                .or_else(|| find_ready_majority(&reports, node_count / 2))
                .or_else(|| has_timed_out.then(|| choose_branch(&reports, node_count))?);
            if let Some(result) = result {
                break result;
            }
        };
        drop(answers);
        // The reports are outdated if the process was paused while it awaited others.
        if started_at.elapsed() > 3 * REQUEST_TIMEOUT {
            return None;
        }
        let branch_id = result.recoveries.get_branch_id(MAX_HEIGHT);
        if let Some(previous) = previous
            && previous.recoveries.get_branch_id(MAX_HEIGHT) == branch_id
        {
            result.recoveries = previous.recoveries;
        }
        self.restore_evicted(&mut result.recoveries).await;
        result.ended_at = Instant::now();
        Some(result)
    }

    /// Adds the recoveries that `history` has evicted, as far as a node has the blocks that list them.
    pub(super) async fn restore_evicted(&self, history: &mut RecoveryHistory) {
        'blocks: while let Some(height) = history.find_first_listed_height() {
            let mut answers = (self.nodes).hedge_requests(|it| self.fetch_position(it, height));
            while let Some(answer) = answers.next().await {
                if answer.is_some_and(|earlier| history.restore_evicted(&earlier.recoveries)) {
                    continue 'blocks;
                }
            }
            break;
        }
    }

    async fn fetch_report(&self, connector: &Connector, network: &Network) -> Option<TipReport> {
        let status = timeout(REQUEST_TIMEOUT, connector.get_status()).await;
        let status = status.ok()?.ok()?;
        let height = Height(status.durable_height.max(1));
        let position = self.fetch_position(connector, height).await?;
        let is_new = get_block_age(&position) <= CLOCK_TOLERANCE + get_survey_lifetime(network);
        Some(TipReport {
            position,
            is_ready: status.is_ready,
            is_recent: status.is_ready && is_new,
        })
    }

    async fn fetch_position(
        &self,
        connector: &Connector,
        height: Height,
    ) -> Option<BranchPosition> {
        let (network, verifier) = (&self.nodes.network, &*self.nodes.verifier);
        let chunk = connector.fetch_first_chunk(Some(height), network, verifier);
        let chunk = chunk.await.ok()?;
        let (header, words) = (chunk.certified.header, chunk.lane_indexes);
        (hash_lane_indexes(&words) == header.lanes_digest)
            .then(|| BranchPosition::from_block(network, &header, &words))
    }
}

impl SurveyResult {
    fn from_tip(tip: &BranchPosition) -> Self {
        Self {
            recoveries: tip.recoveries.clone(),
            max_height: MAX_HEIGHT,
            timestamp_ms: tip.timestamp_ms,
            ended_at: Instant::now(),
        }
    }

    fn renew_result(&self, report: &TipReport) -> Option<Self> {
        let tip = &report.position;
        let is_later = tip.recoveries == self.recoveries && tip.timestamp_ms > self.timestamp_ms;
        (report.is_recent && is_later).then(|| Self::from_tip(tip))
    }
}

/// Decides without the nodes that are still silent.
fn choose_branch(reports: &[TipReport], node_count: usize) -> Option<SurveyResult> {
    let fault_count = get_fault_count(node_count);
    if let Some(result) = find_ready_majority(reports, fault_count) {
        return Some(result);
    }
    // One unready node may have missed a recovery, even if the list is too short for a fault.
    let threshold = fault_count.max(usize::from(node_count > 1));
    let halted = find_majority(reports.iter(), threshold).map(|tips| SurveyResult {
        max_height: tips[threshold].height,
        ..SurveyResult::from_tip(tips[0])
    });
    let recent_tip = (reports.iter())
        .filter_map(|report| report.is_recent.then_some(&report.position))
        .filter(|tip| (halted.as_ref()).is_none_or(|it| !it.recoveries.excludes_block(tip)))
        .max_by_key(|tip| tip.timestamp_ms);
    recent_tip.map(SurveyResult::from_tip).or(halted)
}

/// An honest node that holds an abandoned block, or whose log ends before a recovery, is not ready.
fn find_ready_majority(reports: &[TipReport], threshold: usize) -> Option<SurveyResult> {
    let tips = find_majority(reports.iter().filter(|it| it.is_ready), threshold)?;
    Some(SurveyResult::from_tip(tips[0]))
}

/// Returns the tips of one branch, highest first, if they exceed `threshold` and half of `reports`.
fn find_majority<'a>(
    reports: impl Iterator<Item = &'a TipReport>,
    threshold: usize,
) -> Option<Vec<&'a BranchPosition>> {
    let get_branch_id = |tip: &BranchPosition| tip.recoveries.get_branch_id(MAX_HEIGHT);
    let mut tips = Vec::from_iter(reports.map(|report| &report.position));
    tips.sort_by_key(|tip| (get_branch_id(tip), std::cmp::Reverse(tip.height)));
    let mut branches = tips.chunk_by(|left, right| get_branch_id(left) == get_branch_id(right));
    let branch = branches.find(|it| it.len() > threshold.max(tips.len() / 2))?;
    Some(branch.to_vec())
}
