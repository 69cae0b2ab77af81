//! Invariant 1: a batch that an honest validator votes for is on n - 2f honest disks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use morrow_types::{BatchId, Network, Proposal, Restored};

use crate::check::Violations;
use crate::time::Micros;
use crate::violation::Check;

/// A proposal is checked again only if it is logged after this many others.
const RECENT_PROPOSAL_COUNT: usize = 16;

pub(crate) struct HolderChecker {
    network: Network,
    recent_proposals: VecDeque<Arc<Proposal>>,
    /// By lane, the highest tip so far. A lower ancestor may be on a fork that holders have dropped.
    proposed_indexes: Vec<u64>,
}

impl HolderChecker {
    pub fn new(network: &Network) -> Self {
        Self {
            network: *network,
            recent_proposals: VecDeque::new(),
            proposed_indexes: vec![0; network.validator_count],
        }
    }

    /// Returns whether `proposal` is new, and so must be checked.
    pub fn register_proposal(&mut self, proposal: &Arc<Proposal>) -> bool {
        let is_new = !self.recent_proposals.contains(proposal);
        if is_new {
            self.recent_proposals.push_front(proposal.clone());
            self.recent_proposals.truncate(RECENT_PROPOSAL_COUNT);
        }
        is_new
    }

    /// Checks that `required_count` of `disks` hold each batch of `proposal`, or a block past it.
    pub fn check_holders(
        &mut self,
        now: Micros,
        proposal: &Proposal,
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
            let lowest_index = self.proposed_indexes[lane].max(expired_index);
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
                        "batch {lane}:{} has an honest vote in view {} and is on {count} honest disks, expected at least {required_count}",
                        id.index, proposal.view
                    );
                    violations.add(now, Check::TooFewHolders, message);
                }
            }
        }
    }
}
