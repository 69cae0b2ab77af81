//! Decides whether the block of a verified receipt is still in the log. A recovery may have
//! abandoned it, and a header shows its branch only together with the block's lane indexes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures::StreamExt;
use morrow_types::{
    BranchPosition, Height, LogHeader, RecoveryHistory, get_quorum, hash_lane_indexes,
};
use tokio::time::{Instant, timeout_at};

use super::branch_survey::{BlockStatus, get_survey_lifetime};
use super::epoch_tracker::EpochTracker;
use super::get_unix_ms;
use super::headers::{PRUNED_BLOCK_TIMEOUT, REQUEST_TIMEOUT};

/// After a survey that has not confirmed a receipt, none starts for this long.
const SURVEY_RETRY_DELAY: Duration = Duration::from_millis(200);

/// The state that all of a client's receipt checks share.
#[derive(Default)]
pub(super) struct ReceiptBranches {
    /// The earliest start of the next survey. It is locked during one.
    next_survey_at: tokio::sync::Mutex<Option<Instant>>,
    anchors: Mutex<Anchors>,
}

/// By branch id and epoch, the lowest block whose lane indexes have shown that branch.
type Anchors = BTreeMap<(u64, u64), LogHeader>;

impl BlockStatus {
    /// Describes why a receipt of a block with this status is refused.
    pub(super) fn require_current(self, height: Height) -> Result<(), String> {
        match self {
            Self::Current => Ok(()),
            Self::Abandoned => Err(format!("a recovery has abandoned its block {height}")),
            Self::Unconfirmed => Err(format!(
                "too few listed nodes confirm that no recovery has abandoned its block {height}; to accept this node's log, list it alone"
            )),
        }
    }
}

impl EpochTracker {
    /// Returns whether the block of `header` counts as current without any request.
    pub fn is_known_current(&self, header: &LogHeader) -> bool {
        let network = self.get_network();
        let block_age = Duration::from_millis(header.timestamp_ms.abs_diff(get_unix_ms()));
        self.headers.connectors.len() == 1
            // No recovery can have completed since such a block.
            || block_age <= get_survey_lifetime(&network)
            || (self.branch_survey.get_confirmed_recoveries(&network, header.height))
                .is_some_and(|recoveries| self.can_infer_branch(&recoveries, header))
    }

    /// Returns the status of the block with `header`, whose certificate the caller must verify.
    pub async fn check_header_branch(self: &Arc<Self>, header: &LogHeader) -> BlockStatus {
        if self.is_known_current(header) {
            return BlockStatus::Current;
        }
        // In its own task, the survey's lock is released even if the caller stays unpolled.
        let (tracker, header) = (self.clone(), *header);
        let task = tokio::spawn(async move {
            match tracker.survey_recoveries(header.height).await {
                None => BlockStatus::Unconfirmed,
                Some(it) if tracker.can_infer_branch(&it, &header) => BlockStatus::Current,
                Some(recoveries) => tracker.fetch_block_status(&recoveries, &header).await,
            }
        });
        task.await.unwrap_or(BlockStatus::Unconfirmed)
    }

    /// Concurrent calls share one survey.
    async fn survey_recoveries(&self, height: Height) -> Option<RecoveryHistory> {
        let mut next_survey_at = self.receipt_branches.next_survey_at.lock().await;
        let (survey, network) = (&self.branch_survey, self.get_network());
        if next_survey_at.is_none_or(|it| it <= Instant::now())
            && !survey.confirm_height(&network, height).await
        {
            *next_survey_at = Some(Instant::now() + SURVEY_RETRY_DELAY);
        }
        survey.get_confirmed_recoveries(&network, height)
    }

    /// Returns whether the log has no recovery, or `header` follows an anchor without one between
    /// them. Another branch has distant views, or, after a second restore, earlier timestamps.
    fn can_infer_branch(&self, recoveries: &RecoveryHistory, header: &LogHeader) -> bool {
        let follows_anchor = |anchor: &LogHeader| {
            anchor == header
                || (anchor.height < header.height
                    && anchor.timestamp_ms < header.timestamp_ms
                    && anchor.view <= header.view
                    && !header.view.has_recovery_since(anchor.view))
        };
        let key = get_anchor_key(recoveries, header);
        recoveries.iter_heights().next().is_none()
            || self.lock_anchors().get(&key).is_some_and(follows_anchor)
    }

    /// Reads the block at the height of `header`. Its lane indexes are certified, so one node's
    /// answer decides, and an honest source of a receipt has the block.
    async fn fetch_block_status(
        &self,
        recoveries: &RecoveryHistory,
        header: &LogHeader,
    ) -> BlockStatus {
        let (source, height) = (&self.headers, header.height);
        let mut answers = source.hedge_requests(|connector| {
            connector.fetch_first_chunk(Some(height), &source.network, &source.verifier)
        });
        let (mut deadline, mut failure_count) = (Instant::now() + 2 * REQUEST_TIMEOUT, 0);
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            let Some(chunk) = (answer.ok()).filter(|it| {
                hash_lane_indexes(&it.lane_indexes) == it.certified.header.lanes_digest
            }) else {
                failure_count += 1;
                if failure_count == get_quorum(source.connectors.len()) {
                    deadline = Instant::now() + PRUNED_BLOCK_TIMEOUT + 2 * self.get_hedge_delay();
                }
                continue;
            };
            let stored = chunk.certified.header;
            let block = BranchPosition::from_block(&source.network, &stored, &chunk.lane_indexes);
            if stored == *header && !recoveries.excludes_block(&block) {
                self.record_anchor(&block.recoveries, header);
                return BlockStatus::Current;
            }
            let is_abandoned = stored == *header || recoveries.includes_block(&block);
            if is_abandoned && !recoveries.is_branch_evicted(height) {
                return BlockStatus::Abandoned;
            }
        }
        // The block is pruned. No recovery of this log has abandoned a height below all of them.
        if recoveries.iter_heights().all(|it| height <= it) {
            BlockStatus::Current
        } else {
            BlockStatus::Unconfirmed
        }
    }

    fn record_anchor(&self, block_recoveries: &RecoveryHistory, header: &LogHeader) {
        let key = get_anchor_key(block_recoveries, header);
        let mut anchors = self.lock_anchors();
        if anchors.get(&key).is_none_or(|it| header.height < it.height) {
            anchors.insert(key, *header);
        }
    }

    fn lock_anchors(&self) -> MutexGuard<'_, Anchors> {
        (self.receipt_branches.anchors.lock()).unwrap_or_else(PoisonError::into_inner)
    }
}

fn get_anchor_key(recoveries: &RecoveryHistory, header: &LogHeader) -> (u64, u64) {
    let branch_id = recoveries.get_branch_id(header.height);
    (branch_id, header.view.get_epoch())
}
