//! Moves the lanes past finalized cuts and durable blocks.

use morrow_crypto::ThresholdSignature;
use morrow_types::{BatchId, Proposal, View, get_max_index};

use super::producer::Settlement;
use super::state::Lanes;
use crate::body::Placement;
use crate::io::Io;
use crate::log::Expansion;

impl Lanes {
    /// Orders the batches of the next finalized proposal, or fetches those that are missing.
    /// `seed` shuffles the lanes, and `view` is the current one.
    pub fn expand_cut(
        &mut self,
        io: &mut Io,
        view: View,
        proposal: &Proposal,
        seed: &ThresholdSignature,
    ) -> Option<Expansion> {
        // Expiry comes first, because nobody has promised to keep a tip's expired ancestors.
        let expired_index = proposal.get_expired_index(&io.network);
        self.raise_indexes(io, std::iter::repeat(expired_index));
        if !self.fetch_cut(io, &proposal.cut) {
            return None;
        }
        let seed = &(self.table.limits.choose_lane_seed)(*seed, proposal.seed);
        let expansion = self.table.expand_cut(io, &proposal.cut, seed);
        self.skip_to(io, view, proposal.view, &expansion.lane_indexes);
        Some(expansion)
    }

    /// Requests every missing batch that `cut` is known to order, and returns whether there is none.
    fn fetch_cut(&mut self, io: &Io, cut: &[BatchId]) -> bool {
        let mut is_complete = true;
        for tip in cut {
            let lane = self.table.get_lane(tip.lane);
            let Some(missing) = lane.store.find_missing(*tip) else {
                continue;
            };
            is_complete = false;
            self.verifier.expedite();
            let ancestors = lane
                .availability
                .iter_available()
                .take_while(|id| id.index < missing.index);
            for id in ancestors
                .chain([missing])
                .filter(|id| !self.is_downloading && lane.store.needs_batch(id))
            {
                self.retrieval
                    .request_batch(id, lane.availability.get_reporters(&id), io.now);
            }
        }
        is_complete
    }

    /// Applies the block of `block_view`, which was sequenced here or downloaded whole.
    pub fn skip_to(&mut self, io: &Io, view: View, block_view: View, lane_indexes: &[u64]) {
        self.table.ordered_view = self.table.ordered_view.max(block_view);
        self.raise_indexes(io, lane_indexes.iter().copied());
        // An honest peer's statement is higher only if this validator is a whole lease behind it.
        let max_index = get_max_index(view.max(block_view).plus(io.network.get_lease_views()));
        for index in io.network.iter_validators() {
            let lane = self.table.get_lane_mut(index);
            lane.availability
                .prune(io, lane.store.get_ordered_index(), max_index);
        }
        self.drop_obsolete(io);
    }

    fn raise_indexes(&mut self, io: &Io, indexes: impl Iterator<Item = u64>) {
        for (lane, index) in io.network.iter_validators().zip(indexes) {
            // A batch whose parent is missing is complete once the parent's index is ordered.
            if self.table.get_lane_mut(lane).store.order(index) {
                self.report_batches(io, lane);
            }
        }
    }

    /// Returns the answers that a durable block with `lane_indexes` gives to own clients.
    pub fn settle(
        &mut self,
        io: &mut Io,
        lane_indexes: &[u64],
        placements: &[(BatchId, Vec<Placement>)],
    ) -> Settlement {
        let own_index = lane_indexes.get(io.index.as_usize()).copied().unwrap_or(0);
        self.producer.settle(io, own_index, placements)
    }

    /// Frees the batches of a durable block and of all earlier ones.
    pub fn release(&mut self, io: &Io, lane_indexes: &[u64]) {
        for (lane, index) in io.network.iter_validators().zip(lane_indexes) {
            self.table.get_lane_mut(lane).store.release(*index);
        }
    }
}
