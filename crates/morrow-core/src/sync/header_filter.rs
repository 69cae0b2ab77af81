//! Recognizes the blocks of an abandoned branch, whose certificates are still valid.

use std::collections::BTreeMap;

use morrow_crypto::Digest;
use morrow_types::{
    BranchPosition, Height, LogHeader, Network, RecoveryHistory, ValidatorIndex, ValidatorSet,
};

/// What a member's latest header shows about its branch.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct BranchReport {
    pub(crate) recoveries: RecoveryHistory,
    /// Whether the header conflicted with this validator's log when it arrived.
    pub(crate) has_conflict: bool,
}

#[derive(Default)]
pub(crate) struct HeaderFilter {
    /// The last sequenced block.
    tip: BranchPosition,
    /// The recoveries of `tip`, with the evicted ones that older blocks have restored.
    pub recoveries: RecoveryHistory,
    /// The height of the block that would restore further recoveries, if a quorum lacks it.
    pub unavailable_height: Option<Height>,
    /// The height from which the latest recovery of this run resumes.
    pub recovery_height: Option<Height>,
    /// The digests that the log requires at lower heights, next to its gaps.
    pub digests: BTreeMap<Height, Digest>,
    /// Members send headers only after a recovery.
    pub reports: BTreeMap<ValidatorIndex, BranchReport>,
}

impl HeaderFilter {
    pub fn set_tip(&mut self, tip: BranchPosition) {
        if tip.recoveries != self.tip.recoveries {
            self.recoveries.clone_from(&tip.recoveries);
        }
        self.tip = tip;
    }

    /// Returns whether neither the digest nor the branch id of the block at `height` is known yet.
    pub fn is_unidentified(&self, height: Height) -> bool {
        self.recoveries.is_branch_evicted(height)
            && !self.digests.contains_key(&height)
            && self.recoveries.find_first_listed_height() != self.unavailable_height
    }

    /// Returns whether the block is on another branch than the log, or than f + 1 members whose
    /// branch includes the log.
    pub fn is_abandoned(
        &self,
        network: &Network,
        header: &LogHeader,
        lane_indexes: &[u64],
    ) -> bool {
        self.is_handover_abandoned(network, header, lane_indexes, ValidatorSet::default())
    }

    /// Like [`Self::is_abandoned`]. A jump can skip the blocks of evicted branches, but no handover.
    /// So `ahead_members`, which are in a later epoch, do not exclude one by an eviction.
    pub fn is_handover_abandoned(
        &self,
        network: &Network,
        header: &LogHeader,
        lane_indexes: &[u64],
        ahead_members: ValidatorSet,
    ) -> bool {
        let (tip, block) = (
            &self.tip,
            BranchPosition::from_block(network, header, lane_indexes),
        );
        let omits_recovery = self.recovery_height == Some(tip.height)
            && block.recoveries.iter_heights().all(|it| it != tip.height);
        let has_conflict = match block.height > tip.height {
            true => tip.conflicts_with(&block) || omits_recovery,
            // Only the digest in its successor identifies such a block. Storage checks it too.
            false if self.recoveries.is_branch_evicted(block.height) => {
                block.recoveries.iter_heights().next() != tip.recoveries.iter_heights().next()
            }
            false if tip.recoveries.is_branch_evicted(block.height) => {
                !self.recoveries.includes_block(&block)
            }
            // Another block at a sequenced height of the same branch must stop the validator.
            false => tip.has_other_branch(&block),
        };
        // The log alone decides the branch of the heights that it has passed.
        let objections = (self.reports.iter())
            .filter(|_| block.height > tip.height)
            .filter(|(peer, it)| {
                !ahead_members.contains(**peer) || !it.recoveries.is_block_undecidable(&block)
            })
            .map(|(_, it)| it)
            .filter(|it| !it.has_conflict && it.recoveries.excludes_block(&block));
        // No abandoned branch extends the current one, so one such proof is enough.
        let is_superseded =
            (objections.clone()).any(|it| it.recoveries.extends_history(&block.recoveries));
        has_conflict
            || is_superseded
            || objections.count() >= network.get_honest_threshold()
            || (self.digests.get(&header.height))
                .is_some_and(|digest| *digest != header.compute_digest())
    }
}
