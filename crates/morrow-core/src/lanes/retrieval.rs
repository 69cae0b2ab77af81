//! Fetching batches that their owner did not deliver, and serving them.
//!
//! A hostile leader can get a long chain finalized that only one honest validator holds, among
//! f others that falsely report it. No receipt is issued until it is fetched, so neither finding
//! that holder nor following the chain may take many round trips.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Batch, BatchId, MAX_BATCH_BYTES, Message, Offense, ValidatorIndex};

use super::Lanes;
use super::intake::Source;
use crate::context::Context;

/// The limit on outstanding batch requests that no finalized block needs.
const MAX_FETCH_COUNT: usize = 1024;
/// How long a batch may be queued behind earlier ones from its owner, in percent of Δ.
const OWNER_QUEUE_DELAY: u32 = 500;
/// An answer takes no further ancestor once it has this many bytes.
const ANSWER_BYTES: usize = 1 << 20;
/// What each batch counts toward that beside its transfers, so that empty ones are limited too.
const BATCH_OVERHEAD_BYTES: usize = 4 << 10;

fn get_answer_cost(batch: &Batch) -> usize {
    batch.transfers.as_bytes().len() + BATCH_OVERHEAD_BYTES
}

impl Lanes {
    /// Returns the answer to `GetBatch`.
    pub fn list_chain(&self, mut id: BatchId, ancestor_count: u8) -> Vec<Arc<Batch>> {
        let (mut chain, mut byte_count) = (Vec::new(), 0);
        while chain.len() <= usize::from(ancestor_count)
            && byte_count < ANSWER_BYTES
            && let Some(lane) = self.lanes.get(id.lane.as_usize())
            && let Some(held) = lane.get_held(&id)
        {
            id = held.hashed.batch.get_parent_id();
            byte_count += get_answer_cost(&held.hashed.batch);
            chain.push(Arc::clone(&held.hashed.batch));
        }
        chain
    }

    /// Takes a requested batch, or the parent of the previous one from the same peer.
    pub fn receive_fetched_batch(
        &mut self,
        context: &mut Context,
        from: ValidatorIndex,
        batch: Arc<Batch>,
    ) {
        let answer = &mut self.answers[from.as_usize()];
        let byte_count = match answer.take() {
            Some((id, byte_count)) if id == batch.id && byte_count < ANSWER_BYTES => byte_count,
            _ if self.fetcher.contains(&batch.id) => 0,
            _ => return,
        };
        let next = (batch.get_parent_id(), byte_count + get_answer_cost(&batch));
        if batch.transfers.as_bytes().len() <= MAX_BATCH_BYTES
            && !context
                .peers
                .is_penalized(from, Offense::InvalidBatch, context.now)
            && self.intake.push(context, batch, Source::Peer(from))
        {
            *answer = Some(next);
            self.intake.expedite();
            self.intake.start_jobs(context, &self.lanes, &self.schedule);
        }
    }

    /// Continues down the chains that lack `parent`. Its own reports may be lost, so the tips'
    /// reports vouch for it. `supplier` has just sent its child, which a finalized block needs.
    pub(super) fn fetch_ancestors(
        &mut self,
        context: &mut Context,
        parent: BatchId,
        supplier: Option<ValidatorIndex>,
    ) {
        let lane = &self.lanes[parent.lane.as_usize()];
        if lane.needs(&parent) {
            if let Some(supplier) = supplier {
                return self
                    .fetcher
                    .request_urgently(context, parent, None, Some(supplier));
            }
            for tip in lane.list_vouched_tips(parent.lane, context.network.get_honest_threshold()) {
                self.fetch_vouched(context, tip);
            }
        }
    }

    /// If f + 1 validators report `tip`, fetches the highest batch of its chain that is not held.
    pub(super) fn fetch_vouched(&mut self, context: &mut Context, tip: BatchId) {
        let lane = &self.lanes[tip.lane.as_usize()];
        let holders = lane.get_reporters(&tip);
        if holders.len() < context.network.get_honest_threshold() || self.is_behind {
            return;
        }
        let Err(missing) = lane.collect_chain(tip) else {
            return;
        };
        let has_room = holders.len() >= context.network.quorum || lane.has_room_for_vouched();
        if has_room && !self.is_full() && self.fetcher.iter_keys().len() < MAX_FETCH_COUNT {
            // The owner's copy is usually on its way, and can take long if earlier ones still arrive.
            let arrival = self.arrivals[tip.lane.as_usize()];
            let queue_delay = context.get_delay(OWNER_QUEUE_DELAY);
            let is_queued = arrival.index < missing.index
                && arrival.index > 0
                && context.now < arrival.time + queue_delay;
            let delay = match self.owner.throttle.is_congested(context) {
                true => queue_delay * 3,
                false if is_queued => queue_delay,
                false => context.get_delay(50),
            };
            self.fetcher.request(context, missing, Some(holders), delay);
        }
    }

    pub fn poll_fetcher(&mut self, context: &mut Context) {
        let (intake, dispersal, lanes) = (&self.intake, &self.dispersal, &self.lanes);
        let dispersal_wait = context.get_delay(150);
        let (answers, answer_wait) = (&self.answers, context.get_delay(20));
        // Otherwise each batch of an answer would cause another request for the rest of it.
        let is_in_answer = |id: &BatchId| {
            answers
                .iter()
                .flatten()
                .any(|(next, byte_count)| next == id && *byte_count < ANSWER_BYTES)
        };
        // A copy that is being verified or assembled makes the request unnecessary.
        let estimate_bytes = |id: &BatchId, age: Duration| {
            let is_arriving = intake.contains(id)
                || (age < answer_wait && is_in_answer(id))
                || (age < dispersal_wait && dispersal.is_assembling(id.lane));
            (!is_arriving).then(|| lanes[id.lane.as_usize()].estimate_batch_bytes())
        };
        // One missing batch is the common case. Two in a row suggest that more are.
        let to_message = |id: BatchId, has_supplier| {
            let first_index = lanes[id.lane.as_usize()].ordered_index.saturating_add(1);
            let count = if has_supplier {
                id.index.saturating_sub(first_index)
            } else {
                0
            };
            Message::GetBatch {
                id,
                ancestor_count: count.try_into().unwrap_or(u8::MAX),
            }
        };
        self.fetcher.poll_sized(context, estimate_bytes, to_message);
    }
}
