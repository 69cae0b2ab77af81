//! Finds the highest block for which a stopped validator may have cast a stored vote.
//!
//! Stored votes are not logged. But one leaves only after the block's finalization, proposals and
//! batches are synced, so the validator can still sequence every block that it has voted for. If it
//! has lost batches since, every finalized proposal up to that loss counts.

use std::collections::BTreeMap;

use morrow_crypto::Digest;
use morrow_types::{
    Batch, BatchId, EpochRecord, Height, LogRecord, Network, Proposal, Restored, Subject,
};

/// Returns the highest block that `restored` holds or can sequence. `network` may describe any epoch.
pub(crate) fn find_voted_height(network: &Network, restored: &Restored) -> Height {
    let last_block = restored.checkpoint.as_ref();
    let mut height = last_block.map_or(Height(0), |it| it.certified.header.height);
    let handover = EpochRecord::list_handovers(&restored.epochs).pop();
    let network = handover.map_or(*network, |it| it.to_network(network));
    let mut lane_indexes = last_block.map_or(Vec::new(), |it| it.lane_indexes.clone());
    lane_indexes.resize(network.validator_count, 0);

    let children = map_finalized_children(&restored.log);
    let batches = BTreeMap::from_iter(restored.batches.iter().map(|it| (it.id, &**it)));
    let mut parent = last_block.map_or(network.id, |it| it.certified.header.proposal);
    while let Some(&(digest, proposal)) = children.get(&parent) {
        if proposal.get_handover().is_some() {
            height = height.plus(1);
            break;
        }
        let expired_index = proposal.get_expired_index(&network);
        (lane_indexes.iter_mut()).for_each(|index| *index = expired_index.max(*index));
        if Some(proposal.view) <= restored.batch_loss_view {
            for tip in &proposal.cut {
                if let Some(index) = lane_indexes.get_mut(tip.lane.as_usize()) {
                    *index = tip.index.max(*index);
                }
            }
        } else if !(proposal.cut.iter()).all(|tip| order_chain(&mut lane_indexes, &batches, *tip)) {
            break;
        }
        (height, parent) = (height.plus(1), digest);
    }
    height.max(network.get_handover_height())
}

/// Returns each proposal that `log` proves final, with its digest, by the digest of its parent.
fn map_finalized_children(log: &[LogRecord]) -> BTreeMap<Digest, (Digest, &Proposal)> {
    let (mut proposals, mut final_digests) = (BTreeMap::new(), Vec::new());
    for record in log {
        if let LogRecord::Proposal(proposal) = record {
            proposals.insert(proposal.compute_digest(), &**proposal);
        } else if let LogRecord::Certificate(certificate) = record
            && let Subject::Finalize { proposal, .. } = certificate.subject
        {
            final_digests.push(proposal);
        }
    }
    let mut children = BTreeMap::new();
    while let Some(digest) = final_digests.pop() {
        if let Some(proposal) = proposals.remove(&digest) {
            children.insert(proposal.parent, (digest, proposal));
            final_digests.push(proposal.parent);
        }
    }
    children
}

/// Moves the lane of `tip` past it, and returns whether `batches` has its whole unordered chain.
fn order_chain(
    lane_indexes: &mut [u64],
    batches: &BTreeMap<BatchId, &Batch>,
    tip: BatchId,
) -> bool {
    let Some(ordered_index) = lane_indexes.get_mut(tip.lane.as_usize()) else {
        return false;
    };
    let mut id = tip;
    while id.index > *ordered_index {
        let Some(batch) = batches.get(&id) else {
            return false;
        };
        id = batch.get_parent_id();
    }
    *ordered_index = tip.index.max(*ordered_index);
    true
}
