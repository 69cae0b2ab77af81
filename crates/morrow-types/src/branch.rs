//! Branches of the log.
//!
//! A recovery from lost state resumes from a stored block, and abandons all later ones. Their
//! certificates stay valid, and the new *branch* reuses their heights. So each block certifies the
//! recoveries that precede it. Two blocks then show whether one descends from the other, even if
//! all blocks between them are pruned.

use borsh::{BorshDeserialize, BorshSerialize};
use morrow_crypto::Digest;

use crate::{ClockState, Height, LogHeader, Network, View};

const MAX_RECOVERY_COUNT: usize = 16;
pub(crate) const MAX_RECOVERY_WORDS: usize = 3 * MAX_RECOVERY_COUNT;
const GENESIS_BRANCH_ID: u64 = 0;
/// Replaces the ids that exceed [`MAX_RECOVERY_COUNT`], so that their blocks count as abandoned.
const UNKNOWN_BRANCH_ID: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Recovery {
    /// The last block that the recovery keeps.
    height: Height,
    branch_id: u64,
}

/// The recoveries that precede a block, by ascending height.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RecoveryHistory(Vec<Recovery>);

impl View {
    /// Returns whether a recovery can lie between `earlier` and this view of the same epoch.
    pub fn has_recovery_since(self, earlier: Self) -> bool {
        self.get_epoch() == earlier.get_epoch() && self >= earlier.plus(1 << 30)
    }
}

impl RecoveryHistory {
    /// `words` also holds the [`crate::EarlyRanges`]. A recovery is encoded as a range that starts
    /// at height 0, which every release skips as invalid.
    pub(crate) fn decode(words: &[u64]) -> Self {
        let triples = words.get(1..).unwrap_or_default().as_chunks().0.iter();
        let recoveries = triples.filter_map(|&[tag, height, branch_id]| {
            let height = Height(height);
            (tag == 0).then_some(Recovery { height, branch_id })
        });
        Self(recoveries.take(MAX_RECOVERY_COUNT).collect())
    }

    pub(crate) fn encode(&self, words: &mut Vec<u64>) {
        words.extend(self.0.iter().flat_map(|it| [0, it.height.0, it.branch_id]));
    }

    /// Records a recovery from the block at `height`. The next block's `proposal` names the branch.
    pub fn add_recovery(&mut self, height: Height, proposal: &Digest) {
        if self.0.len() == MAX_RECOVERY_COUNT {
            self.0.remove(1);
            self.0[0].branch_id = UNKNOWN_BRANCH_ID;
        }
        let branch_id = u64::from_le_bytes(std::array::from_fn(|index| proposal.0[index]));
        self.0.push(Recovery { height, branch_id });
    }

    /// Iterates over the heights from which the log has resumed, ascending.
    pub fn iter_heights(&self) -> impl Iterator<Item = Height> {
        self.0.iter().map(|recovery| recovery.height)
    }

    /// Returns the id of the branch that has the block at `height`. It is 0 before any recovery.
    pub fn get_branch_id(&self, height: Height) -> u64 {
        let recovery = self.0.iter().rfind(|recovery| recovery.height < height);
        recovery.map_or(GENESIS_BRANCH_ID, |recovery| recovery.branch_id)
    }

    /// Returns whether the id of the branch that has the block at `height` was evicted.
    pub fn is_branch_evicted(&self, height: Height) -> bool {
        self.get_branch_id(height) == UNKNOWN_BRANCH_ID
    }

    /// Returns whether these recoveries no longer show if their log has `block`. The height of the
    /// first recovery is never evicted, so it still excludes a block that lists another.
    pub fn is_block_undecidable(&self, block: &BranchPosition) -> bool {
        self.is_branch_evicted(block.height)
            && self.iter_heights().next() == block.recoveries.iter_heights().next()
    }

    /// Returns the height of the first block after the evicted branches, if there are any.
    pub fn find_first_listed_height(&self) -> Option<Height> {
        let height = self.0.get(1)?.height;
        self.is_branch_evicted(height).then(|| height.plus(1))
    }

    /// Restores evicted recoveries from `earlier`, which are those of the block at
    /// [`Self::find_first_listed_height`]. Returns false if that block is on another branch.
    /// The result can exceed the limit of a block.
    pub fn restore_evicted(&mut self, earlier: &Self) -> bool {
        let is_ancestor = earlier.0.len() > 2 && earlier.0.last() == self.0.get(1);
        if is_ancestor {
            self.0.splice(..2, earlier.0.iter().copied());
        }
        is_ancestor
    }

    /// Returns whether `block` is in the log that has exactly these recoveries.
    pub fn includes_block(&self, block: &BranchPosition) -> bool {
        self.get_branch_id(block.height) == block.recoveries.get_branch_id(block.height)
    }

    /// Returns whether these recoveries are those of `earlier`, followed by at least one more.
    pub fn extends_history(&self, earlier: &Self) -> bool {
        self != earlier && self.0.starts_with(&earlier.0)
    }

    /// Returns whether `block` neither precedes nor follows the latest of these recoveries.
    pub fn excludes_block(&self, block: &BranchPosition) -> bool {
        let other = &block.recoveries;
        self.0.last().is_some_and(|last| !other.0.contains(last)) && !self.includes_block(block)
    }
}

/// The fields of a block that show its branch. The default is genesis.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs)]
pub struct BranchPosition {
    pub height: Height,
    pub view: View,
    pub timestamp_ms: u64,
    pub recoveries: RecoveryHistory,
}

impl BranchPosition {
    /// Returns the position of the block with `header` and `lane_indexes`.
    pub fn from_block(network: &Network, header: &LogHeader, lane_indexes: &[u64]) -> Self {
        Self {
            height: header.height,
            view: header.view,
            timestamp_ms: header.timestamp_ms,
            recoveries: ClockState::decode(network, lane_indexes).recoveries,
        }
    }

    /// Returns whether a recovery before one of the blocks has abandoned the other.
    pub fn has_other_branch(&self, other: &Self) -> bool {
        self.recoveries.excludes_block(other) || other.recoveries.excludes_block(self)
    }

    /// Returns whether no log can hold both blocks. Views and timestamps rise with the height, so
    /// they can also show a fork that no recovery has recorded.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let is_out_of_order = |lower: &Self, higher: &Self| {
            (lower.height <= higher.height && lower.timestamp_ms > higher.timestamp_ms)
                || (lower.height < higher.height && lower.view > higher.view)
        };
        self.has_other_branch(other) || is_out_of_order(self, other) || is_out_of_order(other, self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::EarlyRanges;

    /// Each of `recoveries` is a height and the byte that fills its proposal's digest.
    fn create_position(height: u64, recoveries: &[(u64, u8)]) -> BranchPosition {
        let mut position = BranchPosition {
            height: Height(height),
            ..BranchPosition::default()
        };
        for &(height, byte) in recoveries {
            (position.recoveries).add_recovery(Height(height), &Digest([byte; 32]));
        }
        position
    }

    #[test]
    fn only_ancestors_and_descendants_share_a_branch() {
        let tip = create_position(50, &[(10, 1), (30, 2)]);
        for (height, recoveries, is_conflict_expected) in [
            (10, &[][..], false),
            (11, &[], true),
            (99, &[], true),
            (30, &[(10, 1)], false),
            (31, &[(10, 1)], true),
            (20, &[(10, 3)], true),
            (8, &[(5, 3)], true),
            (99, &[(10, 1), (30, 2)], false),
            (99, &[(10, 1), (30, 2), (50, 3)], false),
            (99, &[(10, 1), (30, 2), (49, 3)], true),
        ] {
            let other = create_position(height, recoveries);
            let conflicts = [tip.conflicts_with(&other), other.conflicts_with(&tip)];
            assert_eq!(conflicts, [is_conflict_expected; 2], "{other:?}");
        }
    }

    #[test]
    fn restored_history_separates_every_old_branch_from_its_abandoned_blocks() {
        let recoveries = Vec::from_iter((1..=50).map(|byte| (u64::from(byte) * 10, byte)));
        let mut history = create_position(999, &recoveries).recoveries;
        while let Some(Height(height)) = history.find_first_listed_height() {
            let earlier = &recoveries[..height as usize / 10];
            let sibling = [&earlier[..earlier.len() - 1], &[(height - 1, 99)]].concat();
            assert!(!history.restore_evicted(&create_position(height, &sibling).recoveries));
            assert!(history.restore_evicted(&create_position(height, earlier).recoveries));
        }
        for (count, &(height, _)) in recoveries.iter().enumerate() {
            assert!(!history.excludes_block(&create_position(height, &recoveries[..count])));
            assert!(history.excludes_block(&create_position(height + 1, &recoveries[..count])));
        }
    }

    #[test]
    fn full_history_accepts_no_abandoned_block_and_encodes_no_early_range() {
        let recoveries = Vec::from_iter((1..=20).map(|byte| (u64::from(byte) * 10, byte)));
        let tip = create_position(500, &recoveries);
        for count in 0..20 {
            let last_height = (count as u64 + 1) * 10;
            let has_conflict =
                |height| tip.conflicts_with(&create_position(height, &recoveries[..count]));
            assert!(has_conflict(last_height + 1));
            assert_eq!(has_conflict(last_height), (1..=5).contains(&count));
        }
        let mut words = vec![0];
        tip.recoveries.encode(&mut words);
        assert_eq!(words.len(), 1 + MAX_RECOVERY_WORDS);
        assert_eq!(RecoveryHistory::decode(&words), tip.recoveries);
        assert_eq!(EarlyRanges::decode(&words), EarlyRanges::default());
    }
}
