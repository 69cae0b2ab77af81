//! Keeps the replica on one branch after a recovery from lost state, and stops it if the sources
//! have abandoned that branch.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_client::{Connector, VerifiedBlock};
use morrow_storage::BlockReader;
use morrow_types::{
    BranchPosition, ClockState, Height, Network, RecoveryHistory, get_fault_count,
    hash_lane_indexes,
};
use tokio::time::{Instant, sleep, timeout};

use crate::Observer;
use crate::download::{MAX_HEIGHT, STATUS_TIMEOUT};

/// The time without a new block after which the sources are asked for their branch again.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct SurveyTimes {
    /// The end of the latest survey for a download. Other surveys also run during partitions.
    surveyed_at: Option<Instant>,
    block_received_at: Option<Instant>,
}

/// Returns the position of the last stored block, or of genesis if that block is unreadable.
pub(crate) fn read_tip_position(network: &Network, blocks: &BlockReader) -> BranchPosition {
    match blocks.read_chunk(blocks.get_height(), 0) {
        Ok(Some(tip)) => {
            BranchPosition::from_block(network, &tip.certified.header, &tip.lane_indexes)
        }
        _ => BranchPosition::default(),
    }
}

impl Observer {
    /// Returns the recoveries that the stored blocks or the sources know of.
    pub(crate) fn get_recoveries(&self) -> RecoveryHistory {
        let (stored, surveyed) = (
            &self.tip.borrow().recoveries,
            &*self.source_recoveries.borrow(),
        );
        std::cmp::max_by_key(surveyed, stored, |it| it.iter_heights().count()).clone()
    }

    /// Call before `block` is stored. Fails if it is on another branch than the stored blocks.
    pub(crate) fn extend_branch(&self, block: &VerifiedBlock) -> Result<()> {
        let position =
            BranchPosition::from_block(&self.network, block.get_header(), block.get_lane_indexes());
        // A survey also knows the branches that the later block has evicted.
        let is_surveyed = |it: &BranchPosition| self.source_recoveries.borrow().includes_block(it);
        let tip = self.tip.borrow().clone();
        ensure!(
            !tip.has_other_branch(&position) || (is_surveyed(&tip) && is_surveyed(&position)),
            "block {} and the stored blocks are on different branches, because the network has recovered from lost state",
            position.height
        );
        if position.height > tip.height {
            self.tip.send_replace(position);
        }
        Ok(())
    }

    /// Returns the time in which a recovery can go unnoticed. Validators wait 30Δ before one.
    fn get_survey_lifetime(&self) -> Duration {
        let parameters = self.replica.get_network().parameters;
        Duration::from_millis(
            (30 * parameters.delay_bound_ms).max(2 * parameters.block_interval_ms),
        )
    }

    /// Surveys the sources, unless a download has done so recently.
    pub(crate) async fn refresh_survey(&self) -> Result<()> {
        let surveyed_at = self.survey_times.borrow().surveyed_at;
        if surveyed_at.is_none_or(|it| it.elapsed() > self.get_survey_lifetime()) {
            self.survey_sources().await?;
            (self.survey_times).send_modify(|it| it.surveyed_at = Some(Instant::now()));
        }
        Ok(())
    }

    /// Stores a source's `block` and returns its height, or `None` if it is abandoned. A recovery can
    /// have happened since the latest survey if `block` is old, or is the first after a pause.
    pub(crate) async fn store_current_block(&self, block: VerifiedBlock) -> Result<Option<Height>> {
        let position =
            BranchPosition::from_block(&self.network, block.get_header(), block.get_lane_indexes());
        let block_age =
            (UNIX_EPOCH.elapsed()?).saturating_sub(Duration::from_millis(position.timestamp_ms));
        let received_at = self.survey_times.borrow().block_received_at;
        if received_at.is_none_or(|it| it.elapsed().max(block_age) > self.get_survey_lifetime()) {
            self.refresh_survey().await?;
        }
        (self.survey_times).send_modify(|it| it.block_received_at = Some(Instant::now()));
        if self.get_recoveries().excludes_block(&position) {
            return Ok(None);
        }
        self.store_block(block).await.map(Some)
    }

    /// Repeats [`Self::survey_sources`] whenever the log stops growing.
    pub(crate) async fn monitor_branch(&self) -> Result<()> {
        loop {
            let height = self.tip.borrow().height;
            sleep(CHECK_INTERVAL).await;
            if self.tip.borrow().height == height {
                self.survey_sources().await?;
            }
        }
    }

    /// Adopts the branch of more than f sources that are also a majority of those that answer. Fails
    /// if that branch has abandoned a stored block.
    async fn survey_sources(&self) -> Result<()> {
        let (sources, mut answers) = (self.get_sources(), Vec::new());
        let mut calls =
            FuturesUnordered::from_iter(sources.iter().map(|it| self.fetch_recoveries(it)));
        while find_frequent_answer(&answers, sources.len() / 2).is_none()
            && let Some(answer) = calls.next().await
        {
            answers.extend(answer);
        }
        let threshold = get_fault_count(sources.len()).max(answers.len() / 2);
        if let Some(recoveries) = find_frequent_answer(&answers, threshold) {
            let recoveries = self.complete_history(recoveries.clone()).await;
            if *self.source_recoveries.borrow() != recoveries {
                self.source_recoveries.send_replace(recoveries.clone());
            }
            let tip = self.tip.borrow();
            ensure!(
                !recoveries.excludes_block(&tip),
                "the sources have abandoned the stored block at height {} in a recovery from lost state; keep the data directory as a record, and start with an empty one",
                tip.height
            );
        }
        Ok(())
    }

    /// Adds the recoveries that `history` has evicted, as far as a source has the blocks that list them.
    async fn complete_history(&self, mut history: RecoveryHistory) -> RecoveryHistory {
        let (known, sources) = (self.source_recoveries.borrow().clone(), self.get_sources());
        if known.get_branch_id(MAX_HEIGHT) == history.get_branch_id(MAX_HEIGHT) {
            history = known;
        }
        'blocks: while let Some(height) = history.find_first_listed_height() {
            let calls = sources
                .iter()
                .map(|it| self.fetch_recoveries_at(it, height));
            let mut calls = FuturesUnordered::from_iter(calls);
            while let Some(answer) = calls.next().await {
                if answer.is_some_and(|earlier| history.restore_evicted(&earlier)) {
                    continue 'blocks;
                }
            }
            break;
        }
        history
    }

    /// Returns the recoveries that the last block of `source` certifies, if it has a block.
    async fn fetch_recoveries(&self, source: &Connector) -> Option<RecoveryHistory> {
        let status = timeout(STATUS_TIMEOUT, source.get_status())
            .await
            .ok()?
            .ok()?;
        let height = (status.durable_height > 0).then_some(Height(status.durable_height))?;
        self.fetch_recoveries_at(source, height).await
    }

    async fn fetch_recoveries_at(
        &self,
        source: &Connector,
        height: Height,
    ) -> Option<RecoveryHistory> {
        let call = source.fetch_first_chunk(Some(height), &self.network, &*self.verifier);
        let chunk = timeout(STATUS_TIMEOUT, call).await.ok()?.ok()?;
        (hash_lane_indexes(&chunk.lane_indexes) == chunk.certified.header.lanes_digest)
            .then(|| ClockState::decode(&self.network, &chunk.lane_indexes).recoveries)
    }
}

/// Returns an answer that occurs more than `threshold` times.
fn find_frequent_answer(answers: &[RecoveryHistory], threshold: usize) -> Option<&RecoveryHistory> {
    (answers.iter()).find(|answer| answers.iter().filter(|it| it == answer).count() > threshold)
}
