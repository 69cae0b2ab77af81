//! Keeps the replica on one branch after a recovery from lost state, and stops it if the sources
//! have abandoned that branch.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::stream::{FuturesUnordered, StreamExt};
use morrow_client::{Connector, VerifiedBlock};
use morrow_storage::BlockReader;
use morrow_types::{
    BranchPosition, ClockState, Height, Network, RecoveryHistory, get_fault_count,
    hash_lane_indexes,
};
use tokio::time::{sleep, timeout};

use crate::Observer;
use crate::download::STATUS_TIMEOUT;

/// The time without a new block after which the sources are asked for their branch again.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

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
        ensure!(
            !self.tip.borrow().has_other_branch(&position),
            "block {} and the stored blocks are on different branches, because the network has recovered from lost state",
            position.height
        );
        if position.height > self.tip.borrow().height {
            self.tip.send_replace(position);
        }
        Ok(())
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
    pub(crate) async fn survey_sources(&self) -> Result<()> {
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
            self.source_recoveries.send_replace(recoveries.clone());
            let tip = self.tip.borrow();
            ensure!(
                !recoveries.excludes_block(&tip),
                "the sources have abandoned the stored block at height {} in a recovery from lost state; keep the data directory as a record, and start with an empty one",
                tip.height
            );
        }
        Ok(())
    }

    /// Returns the recoveries that the last block of `source` certifies, if it has a block.
    async fn fetch_recoveries(&self, source: &Connector) -> Option<RecoveryHistory> {
        let status = timeout(STATUS_TIMEOUT, source.get_status())
            .await
            .ok()?
            .ok()?;
        let height = (status.durable_height > 0).then_some(Height(status.durable_height))?;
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
