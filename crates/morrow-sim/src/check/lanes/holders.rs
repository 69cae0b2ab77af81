//! Invariant 1: a batch that a quorum has voted for is on n - 2f - n / 15 honest disks.
//!
//! So is a batch that an honest validator takes as available: one that it proposes, or that it votes
//! for without holding it. Each tip of a proposal is checked at the first of these three events.

use std::collections::BTreeMap;

use morrow_crypto::Digest;
use morrow_types::{BatchId, Network, Proposal, Restored, ValidatorIndex, ValidatorSet, View};

use crate::check::Violations;
use crate::time::Micros;
use crate::violation::Check;

/// How far below the finalized view a proposal is kept, so that a late voter repeats no check.
const PROPOSAL_HISTORY_VIEWS: u64 = 64;

type ProposalKey = (View, Digest);

pub(crate) struct HolderChecker {
    network: Network,
    /// Recent proposals, each with only the tips that are not checked yet.
    proposals: BTreeMap<ProposalKey, Proposal>,
    /// For the same proposals, each lane's highest tip in the proposal and its ancestors.
    chain_indexes: BTreeMap<ProposalKey, BTreeMap<ValidatorIndex, u64>>,
    /// By lane, the highest tip so far. A lower ancestor may be on a fork that holders have dropped.
    proposed_indexes: Vec<u64>,
}

impl HolderChecker {
    pub fn new(network: &Network) -> Self {
        Self {
            network: *network,
            proposals: BTreeMap::new(),
            chain_indexes: BTreeMap::new(),
            proposed_indexes: vec![0; network.validator_count],
        }
    }

    /// A tip that is no higher than one of an ancestor orders nothing, and so needs no holder.
    pub fn register_proposal(&mut self, proposal: &Proposal) -> ProposalKey {
        let key = (proposal.view, proposal.compute_digest());
        self.proposals.entry(key).or_insert_with(|| {
            let parent_key = (proposal.parent_view, proposal.parent);
            let mut indexes = self
                .chain_indexes
                .get(&parent_key)
                .cloned()
                .unwrap_or_default();
            let mut proposal = proposal.clone();
            proposal
                .cut
                .retain(|tip| indexes.get(&tip.lane) < Some(&tip.index));
            indexes.extend(proposal.cut.iter().map(|tip| (tip.lane, tip.index)));
            self.chain_indexes.insert(key, indexes);
            proposal
        });
        key
    }

    /// Removes the unchecked tips for which `is_selected` holds, and returns a proposal with only those.
    pub fn take_tips(
        &mut self,
        key: ProposalKey,
        is_selected: impl Fn(&BatchId) -> bool,
    ) -> Option<Proposal> {
        let proposal = self.proposals.get_mut(&key)?;
        let cut = Vec::from_iter(proposal.cut.extract_if(.., |tip| is_selected(tip)));
        (!cut.is_empty()).then_some(Proposal { cut, ..*proposal })
    }

    pub fn prune_proposals(&mut self, finalized_view: View) {
        let first_view = finalized_view.minus(PROPOSAL_HISTORY_VIEWS);
        while let Some(entry) = self.proposals.first_entry()
            && entry.key().0 < first_view
        {
            self.chain_indexes.remove(&entry.remove_entry().0);
        }
    }

    /// Checks that `required_count` of `disks` hold each batch of `proposal`, or a block past it.
    ///
    /// An ancestor that the block of `finalized_view` has expired is exempt: validators report its child
    /// without it. Only a proposal of an earlier view counts it, and that one can no longer join the chain.
    pub fn check_holders(
        &mut self,
        now: Micros,
        proposal: &Proposal,
        finalized_view: View,
        disks: &[&Restored],
        required_count: usize,
        violations: &mut Violations,
    ) {
        let mut holders = BTreeMap::<BatchId, (usize, BatchId)>::new();
        let expired_index = proposal.get_expired_index(&self.network);
        let tips = proposal.cut.iter().filter(|tip| tip.index > expired_index);
        let lanes = ValidatorSet::from_iter(tips.clone().map(|tip| tip.lane));
        let batches = disks.iter().flat_map(|disk| &disk.batches);
        for batch in batches.filter(|batch| lanes.contains(batch.id.lane)) {
            holders
                .entry(batch.id)
                .or_insert((0, batch.get_parent_id()))
                .0 += 1;
        }
        for tip in tips {
            let lane = tip.lane.as_usize();
            let lowest_index = self.proposed_indexes[lane]
                .max(expired_index)
                .max(self.network.get_expired_index(finalized_view));
            self.proposed_indexes[lane] = lowest_index.max(tip.index);
            let get_parent = |id: &BatchId| {
                Some(holders.get(id)?.1).filter(|parent| parent.index > lowest_index)
            };
            for id in std::iter::successors(Some(*tip), get_parent) {
                let checkpoints = disks.iter().filter_map(|disk| disk.checkpoint.as_ref());
                let count = checkpoints
                    .filter(|checkpoint| !id.is_unordered(&checkpoint.lane_indexes))
                    .count()
                    + holders.get(&id).map_or(0, |(count, _)| *count);
                if count < required_count {
                    let message = format!(
                        "batch {lane}:{} counts as available in view {} and is on {count} honest disks, expected at least {required_count}",
                        id.index, proposal.view
                    );
                    violations.add(now, Check::TooFewHolders, message);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use morrow_types::{HashedBatch, ProposalVersion, get_first_index};

    use super::*;
    use crate::Scenario;
    use crate::keys::Keys;

    #[test]
    fn only_a_tip_that_an_ancestor_covers_is_exempt() {
        let network = Keys::new(&Scenario::generate("honest", 0, 4, 1).unwrap()).network;
        let mut checker = HolderChecker::new(&network);
        // Returns the proposal's key, and whether its one tip needs holders.
        let mut register_tip = |view, (parent_view, parent), lane, index| {
            let root = BatchId::create_root(ValidatorIndex(lane));
            let key = checker.register_proposal(&Proposal {
                version: ProposalVersion::CURRENT,
                view: View(view),
                parent_view,
                parent,
                timestamp_ms: 0,
                witnessed_ms: 0,
                seed: network.initial_seed,
                cut: vec![BatchId { index, ..root }],
            });
            (key, checker.take_tips(key, |_| true).is_some())
        };
        let root = network.get_root();
        let (first, _) = register_tip(1, root, 0, 5);
        let (conflicting, _) = register_tip(1, root, 1, 5);
        let (lower, _) = register_tip(2, first, 0, 3);
        for (case, parent, lane, index, expected) in [
            ("equal to the parent's tip", first, 0, 5, false),
            ("below the grandparent's tip", lower, 0, 4, false),
            ("above the parent's tip", first, 0, 6, true),
            ("in another lane", first, 1, 5, true),
            ("below a skipped view's tip", root, 0, 4, true),
            ("below a conflicting tip", conflicting, 0, 4, true),
        ] {
            assert_eq!(register_tip(3, parent, lane, index).1, expected, "{case}");
        }
    }

    #[test]
    fn ancestor_needs_holders_until_a_finalized_block_expires_it() {
        let network = Keys::new(&Scenario::generate("honest", 0, 4, 1).unwrap()).network;
        let create_batch = |parent, view| {
            HashedBatch::new(parent, get_first_index(view), Default::default()).batch
        };
        let parent = create_batch(BatchId::create_root(ValidatorIndex(2)), View(10));
        let expiry_view = (10..)
            .map(View)
            .find(|view| network.get_expired_index(*view) >= parent.id.index)
            .unwrap();
        let child = create_batch(parent.id, expiry_view);
        let proposal = Proposal {
            version: ProposalVersion::CURRENT,
            view: View(20),
            parent_view: View(19),
            parent: network.id,
            timestamp_ms: 0,
            witnessed_ms: 0,
            seed: network.initial_seed,
            cut: vec![child.id],
        };
        let [owner, peer, other] =
            [vec![parent, child.clone()], vec![child], Vec::new()].map(|batches| Restored {
                batches,
                ..Restored::default()
            });
        let count_violations = |finalized_view, disks: [&Restored; 3]| {
            let (mut checker, mut violations) =
                (HolderChecker::new(&network), Violations::default());
            checker.check_holders(0, &proposal, finalized_view, &disks, 3, &mut violations);
            violations.list.len()
        };
        assert_eq!(
            count_violations(expiry_view.minus(1), [&owner, &peer, &peer]),
            1
        );
        assert_eq!(count_violations(expiry_view, [&owner, &peer, &peer]), 0);
        assert_eq!(count_violations(expiry_view, [&owner, &peer, &other]), 1);
    }
}
