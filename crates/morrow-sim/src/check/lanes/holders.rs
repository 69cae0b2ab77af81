//! Invariant 1: a batch that a quorum has voted for is on n - 2f - n / 15 honest disks.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{BatchId, Network, Proposal, Restored, View};

use crate::check::Violations;
use crate::time::Micros;
use crate::violation::Check;

pub(crate) struct HolderChecker {
    network: Network,
    /// Every logged proposal, until it is checked.
    proposals: BTreeMap<Digest, Option<Arc<Proposal>>>,
    /// By lane, the highest tip so far. A lower ancestor may be on a fork that holders have dropped.
    proposed_indexes: Vec<u64>,
}

impl HolderChecker {
    pub fn new(network: &Network) -> Self {
        Self {
            network: *network,
            proposals: BTreeMap::new(),
            proposed_indexes: vec![0; network.validator_count],
        }
    }

    /// A validator logs a proposal before its vote leaves.
    pub fn register_proposal(&mut self, proposal: &Arc<Proposal>) {
        self.proposals
            .entry(proposal.compute_digest())
            .or_insert_with(|| Some(proposal.clone()));
    }

    /// Returns the proposal with `digest`, unless it was returned before.
    pub fn take_proposal(&mut self, digest: &Digest) -> Option<Arc<Proposal>> {
        self.proposals.get_mut(digest)?.take()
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
        for batch in disks.iter().flat_map(|disk| &disk.batches) {
            holders
                .entry(batch.id)
                .or_insert((0, batch.get_parent_id()))
                .0 += 1;
        }
        let expired_index = proposal.get_expired_index(&self.network);
        for tip in proposal.cut.iter().filter(|tip| tip.index > expired_index) {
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
                        "batch {lane}:{} has a certificate in view {} and is on {count} honest disks, expected at least {required_count}",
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
    use morrow_types::{HashedBatch, ProposalVersion, ValidatorIndex, get_first_index};

    use super::*;
    use crate::Scenario;
    use crate::keys::Keys;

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
            version: ProposalVersion::V3,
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
