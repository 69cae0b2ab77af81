//! Cuts: building one, judging one, and expanding a finalized one into batches.

use std::sync::Arc;

use morrow_types::{BatchId, HashedBatch, Proposal, ValidatorIndex};

use super::Lanes;
use crate::context::Context;
use crate::election::shuffle_lanes;

/// The most block intervals over which one block's bytes are averaged.
const MAX_INTERVAL_COUNT: u64 = 16;
/// A batch is delayed if it is ordered this much later than one block interval after this
/// validator's report, in percent of Δ.
const MAX_ORDERING_DELAY: u32 = 500;

/// The batches of one block.
pub(crate) struct Expansion {
    /// Lanes in the order that the block's seed gives, each lane oldest first.
    pub batches: Vec<Arc<HashedBatch>>,
    /// Every lane's ordered index after the block.
    pub lane_indexes: Vec<u64>,
    /// The data log count at which all of `batches` are synced.
    pub write_count: u64,
    /// Whether a batch is delayed.
    pub is_delayed: bool,
}

fn find_tip(cut: &[BatchId], lane: ValidatorIndex) -> Option<BatchId> {
    cut.binary_search_by_key(&lane, |tip| tip.lane)
        .ok()
        .map(|index| cut[index])
}

impl Lanes {
    /// A tip that an unsequenced ancestor already orders is harmless, so the parent is not needed.
    pub fn build_cut(&self) -> Vec<BatchId> {
        (0..)
            .map(ValidatorIndex)
            .zip(&self.lanes)
            .filter_map(|(index, lane)| lane.get_available_tip(index))
            .collect()
    }

    /// Returns whether an honest validator holds `tip`, or it orders nothing new.
    pub fn accepts_tip(&self, context: &Context, tip: &BatchId) -> bool {
        let lane = &self.lanes[tip.lane.as_usize()];
        tip.index <= lane.ordered_index
            || lane.is_reported(tip)
            || lane.get_reporters(tip).len() >= context.network.get_honest_threshold()
    }

    /// Returns whether `cut` leaves out a batch that an honest leader would have seen as available.
    pub fn omits_overdue_tip(&self, context: &Context, cut: &[BatchId]) -> bool {
        let Some(overdue_at) = context
            .now
            .checked_sub(context.get_delay(context.timing.overdue_age))
        else {
            return false;
        };
        // A validator that is behind cannot tell which tips earlier blocks have ordered.
        !self.is_behind
            && context
                .network
                .iter_validators()
                .zip(&self.lanes)
                .any(|(index, lane)| {
                    lane.has_available_above(
                        find_tip(cut, index).map_or(0, |tip| tip.index),
                        overdue_at,
                    )
                })
    }

    /// Orders the batches of the next finalized proposal, or fetches those that are missing.
    pub fn expand_cut(&mut self, context: &mut Context, proposal: &Proposal) -> Option<Expansion> {
        if !self.fetch_cut(context, &proposal.cut) {
            return None;
        }
        // Otherwise late blocks would widen the windows, which queues more data and makes them later.
        let interval_ms = context.network.parameters.block_interval_ms;
        let previous_ms = std::mem::replace(&mut self.expanded_ms, proposal.timestamp_ms);
        let elapsed_ms = proposal.timestamp_ms.saturating_sub(previous_ms);
        let elapsed_ms = elapsed_ms.clamp(interval_ms / 2, interval_ms * MAX_INTERVAL_COUNT);
        let max_age = context.get_block_interval()
            + context.get_delay(MAX_ORDERING_DELAY)
            + context.get_overload_slack();
        let (mut batches, mut write_count, mut is_delayed) = (Vec::new(), 0, false);
        for index in shuffle_lanes(&proposal.seed, self.lanes.len()) {
            let lane = &mut self.lanes[index.as_usize()];
            let tip = find_tip(&proposal.cut, index);
            let mut byte_count = 0;
            for held in tip
                .and_then(|tip| lane.collect_chain(tip).ok())
                .unwrap_or_default()
            {
                byte_count += held.hashed.batch.transfers.as_bytes().len();
                write_count = held.write_count.max(write_count);
                is_delayed |= held
                    .reported_at
                    .is_some_and(|at| context.now > at + max_age);
                batches.push(Arc::clone(&held.hashed));
            }
            self.order_lane(
                context,
                index,
                tip.map_or(0, |tip| tip.index),
                (byte_count as u64 * interval_ms / elapsed_ms) as usize,
            );
        }
        self.update_load(context);
        let lane_indexes = self.lanes.iter().map(|lane| lane.ordered_index).collect();
        Some(Expansion {
            batches,
            lane_indexes,
            write_count,
            is_delayed,
        })
    }

    /// Requests every missing batch that `cut` is known to order, and returns whether there is none.
    fn fetch_cut(&mut self, context: &mut Context, cut: &[BatchId]) -> bool {
        let mut is_complete = true;
        for tip in cut {
            let lane = &self.lanes[tip.lane.as_usize()];
            let Err(missing) = lane.collect_chain(*tip) else {
                continue;
            };
            is_complete = false;
            self.intake.expedite();
            if !self.is_behind {
                let holders = Some(lane.get_reporters(tip)).filter(|holders| !holders.is_empty());
                self.fetcher
                    .request_urgently(context, missing, holders, None);
            }
        }
        is_complete
    }

    /// Applies a block that was fetched whole.
    pub fn skip_to(&mut self, context: &mut Context, lane_indexes: &[u64]) {
        for (lane, index) in context.network.iter_validators().zip(lane_indexes) {
            self.order_lane(context, lane, *index, 0);
        }
    }

    fn order_lane(
        &mut self,
        context: &mut Context,
        lane: ValidatorIndex,
        index: u64,
        byte_count: usize,
    ) {
        let is_raised = index > self.get_ordered_index(lane);
        self.lanes[lane.as_usize()].order(index, byte_count);
        if is_raised {
            // A batch whose parent is missing is complete once the parent's index is ordered.
            self.report_lane(context, lane);
        }
    }

    /// Frees the batches of a durable block and of all earlier ones.
    pub fn release(&mut self, lane_indexes: &[u64]) {
        for (lane, index) in self.lanes.iter_mut().zip(lane_indexes) {
            lane.release(*index);
        }
    }
}
