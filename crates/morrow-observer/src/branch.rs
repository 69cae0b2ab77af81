//! Keeps the replica on one branch after a recovery from lost state, and stops it if the sources
//! have abandoned that branch.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use morrow_client::{Connector, VerifiedBlock};
use morrow_storage::BlockReader;
use morrow_types::{BranchPosition, Network, get_fault_count};
use tokio::time::sleep;

use crate::Observer;

/// The times without a new block after which the sources' branches are compared with the replica's.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(1);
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
    fn get_position(&self, block: &VerifiedBlock) -> BranchPosition {
        BranchPosition::from_block(&self.network, block.get_header(), block.get_lane_indexes())
    }

    pub(crate) fn is_on_other_branch(&self, block: &VerifiedBlock) -> bool {
        self.tip
            .borrow()
            .has_other_branch(&self.get_position(block))
    }

    /// Call before `block` is stored. Fails if it is on another branch than the stored blocks.
    pub(crate) fn extend_branch(&self, block: &VerifiedBlock) -> Result<()> {
        let position = self.get_position(block);
        ensure!(
            !self.is_on_other_branch(block),
            "block {} and the stored blocks are on different branches, because the network has recovered from lost state",
            position.height
        );
        if position.height > self.tip.borrow().height {
            self.tip.send_replace(position);
        }
        Ok(())
    }

    /// Fails once more than f sources, and most of those that answer, are on another branch.
    pub(crate) async fn monitor_branch(&self) -> Result<()> {
        let mut delay = FIRST_CHECK_DELAY;
        loop {
            let height = self.tip.borrow().height;
            sleep(std::mem::replace(&mut delay, CHECK_INTERVAL)).await;
            if height.0 == 0 || self.tip.borrow().height > height {
                continue;
            }
            let sources = self.get_sources();
            let answers = join_all(sources.iter().map(|it| self.query_branch_conflict(it))).await;
            let count = |answer| answers.iter().filter(|it| **it == Some(answer)).count();
            ensure!(
                count(true) <= get_fault_count(sources.len()).max(count(false)),
                "the sources have abandoned the stored block at height {height} in a recovery from lost state; keep the data directory as a record, and start with an empty one"
            );
        }
    }

    /// Returns whether the last block of `source` is on another branch, or `None` without an answer.
    async fn query_branch_conflict(&self, source: &Connector) -> Option<bool> {
        let header = source.fetch_header(None, &self.network, &*self.verifier);
        let header = header.await.ok()?;
        let stored = self.replica.blocks.read_header(header.height);
        if matches!(stored, Ok(Some(stored)) if stored.header == header) {
            return Some(false);
        }
        Some(self.is_on_other_branch(&self.fetch_block(source, header.height).await?))
    }
}
