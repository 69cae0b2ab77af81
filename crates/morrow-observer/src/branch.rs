//! Keeps the replica on one branch after a recovery from lost state, and stops it if the sources
//! have abandoned that branch.

use std::time::Duration;

use anyhow::{Result, ensure};
use morrow_client::VerifiedBlock;
use morrow_storage::BlockReader;
use morrow_types::{BranchPosition, Height, Network, RecoveryHistory};
use tokio::time::sleep;

use crate::Observer;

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

    /// Surveys the sources, unless that was done recently, and calls [`Self::adopt_survey`].
    pub(crate) async fn refresh_survey(&self) -> Result<()> {
        let survey = self.branch_survey.borrow().clone();
        (survey.confirm_height(&self.replica.get_network(), Height(0))).await;
        self.adopt_survey()
    }

    /// Stores a follower's `block` and returns its height, or `None` if it is abandoned.
    pub(crate) async fn store_current_block(&self, block: VerifiedBlock) -> Result<Option<Height>> {
        let position =
            BranchPosition::from_block(&self.network, block.get_header(), block.get_lane_indexes());
        self.adopt_survey()?;
        if self.get_recoveries().excludes_block(&position) {
            return Ok(None);
        }
        self.store_block(block).await.map(Some)
    }

    /// Repeats the survey whenever the log stops growing.
    pub(crate) async fn monitor_branch(&self) -> Result<()> {
        loop {
            let height = self.tip.borrow().height;
            sleep(CHECK_INTERVAL).await;
            if self.tip.borrow().height == height {
                self.refresh_survey().await?;
            }
        }
    }

    /// Adopts the branch of the latest survey, which the followers share. Fails if that branch has
    /// abandoned a stored block.
    fn adopt_survey(&self) -> Result<()> {
        let Some(recoveries) = self.branch_survey.borrow().get_recoveries() else {
            return Ok(());
        };
        let tip = self.tip.borrow();
        ensure!(
            !recoveries.is_block_undecidable(&tip),
            "the sources cannot show whether the log still has the stored block at height {}, because they lack the blocks that list the recoveries since; pass archives of the later blocks with --import, or start with an empty data directory",
            tip.height
        );
        ensure!(
            !recoveries.excludes_block(&tip),
            "the sources have abandoned the stored block at height {} in a recovery from lost state; keep the data directory as a record, and start with an empty one",
            tip.height
        );
        if *self.source_recoveries.borrow() != recoveries {
            self.source_recoveries.send_replace(recoveries);
        }
        Ok(())
    }
}
