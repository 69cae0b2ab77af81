//! Invariants 2 to 5, at one honest validator: each lane's cost is bounded and ends, and neither
//! another lane nor a limit takes an honest lane's share.

use std::collections::BTreeMap;

use morrow_core::{LaneLimits, Status, Ticket};
use morrow_types::{Batch, BatchId, Fragment, Height, Network, View};

use crate::check::Violations;
use crate::check::table_sizes::check_table_sizes;
use crate::resources::count_held_bytes;
use crate::time::{MILLISECOND, Micros, SECOND, to_milliseconds};
use crate::violation::Check;

/// The batch bytes that still leave a validator within 512 MiB, beside a full duplicate window.
const MAX_HELD_BYTES: usize = 256 << 20;
/// A transfer is starved once it has missed this many blocks and waited this many Δ.
const STARVATION_BLOCK_COUNT: u64 = 10;
const STARVATION_DELAY_BOUNDS: u64 = 100;
/// The most that a batch's other fields add to its transfers before erasure coding.
const MAX_BATCH_OVERHEAD_BYTES: usize = 128;
/// The link that the lowest data budget assumes.
const MIN_LINK_MBIT_S: u64 = 16;
/// The limit on control traffic however fast the link is.
const MAX_CONTROL_BYTES_PER_SECOND: u64 = 64 << 20;

/// The oldest unanswered submission, and the time and the durable height since which it has been so.
#[derive(Clone, Copy)]
struct Wait {
    ticket: Ticket,
    since: Micros,
    height: Height,
}

#[derive(Clone)]
pub(crate) struct BudgetChecker {
    network: Network,
    /// The unordered batches that the validator has written or sent a shard of, with repetitions.
    pub charged_ids: Vec<BatchId>,
    /// The view of its latest durable block.
    pub durable_view: View,
    wait: Option<Wait>,
    /// The unordered batches whose shard was checked, each with a lower bound on its size.
    shard_claims: BTreeMap<BatchId, usize>,
    /// The control bytes that it had sent at the previous sample.
    pub control_bytes: u64,
}

impl BudgetChecker {
    pub fn new(network: &Network) -> Self {
        Self {
            network: *network,
            charged_ids: Vec::new(),
            durable_view: View(0),
            wait: None,
            shard_claims: BTreeMap::new(),
            control_bytes: 0,
        }
    }

    /// Checks invariant 2.
    pub fn check_costs(&mut self, now: Micros, status: &Status, violations: &mut Violations) {
        check_table_sizes(now, &self.network, (status, self.durable_view), violations);
        let mut report_cause = |cause: String| {
            violations.add(
                now,
                Check::LaneOverBudget,
                format!("validator {} {cause}", status.index),
            );
        };
        let held_bytes = count_held_bytes(status);
        if held_bytes > MAX_HELD_BYTES {
            report_cause(format!(
                "holds {held_bytes} bytes of batches, expected at most {MAX_HELD_BYTES}"
            ));
        }
        let expired_index = self.network.get_expired_index(self.durable_view);
        if let Some(lane) = status
            .peers
            .iter()
            .position(|peer| peer.lane_ordered_index < expired_index)
        {
            report_cause(format!(
                "has not expired lane {lane} up to index {expired_index}"
            ));
        }
        self.charged_ids
            .retain(|id| id.index > status.peers[id.lane.as_usize()].lane_ordered_index);
        self.charged_ids.sort_unstable();
        self.charged_ids.dedup();
        // A receiver admits twice an owner's count, and as many other batches can be available.
        let max_count = 4 * LaneLimits::new(&self.network).unordered_count;
        let mut lanes = self
            .charged_ids
            .chunk_by(|left, right| left.lane == right.lane);
        if let Some(ids) = lanes.find(|ids| ids.len() > max_count) {
            report_cause(format!(
                "has stored or forwarded {} unordered batches of lane {}, expected at most {max_count}",
                ids.len(),
                ids[0].lane
            ));
        }
    }

    /// Checks invariant 3 on a stable network. `oldest_ticket` is the validator's oldest unanswered
    /// submission, and `pending_bytes` is the size of them all.
    pub fn check_share(
        &mut self,
        now: Micros,
        status: &Status,
        oldest_ticket: Option<Ticket>,
        pending_bytes: usize,
        violations: &mut Violations,
    ) {
        let is_within_share = pending_bytes <= LaneLimits::new(&self.network).base_window_bytes;
        let ticket = oldest_ticket.filter(|_| is_within_share && status.missing_block_count == 0);
        self.wait.take_if(|wait| Some(wait.ticket) != ticket);
        let Some(ticket) = ticket else {
            return;
        };
        let wait = self.wait.get_or_insert(Wait {
            ticket,
            since: now,
            height: status.durable_height,
        });
        let timeout =
            STARVATION_DELAY_BOUNDS * self.network.parameters.delay_bound_ms * MILLISECOND;
        if now > wait.since + timeout
            && status.durable_height > wait.height.plus(STARVATION_BLOCK_COUNT)
        {
            let message = format!(
                "lane {} is within its share, and a transfer has waited there since {} ms, from height {} to {}",
                status.index,
                to_milliseconds(wait.since),
                wait.height,
                status.durable_height
            );
            violations.add(now, Check::LaneStarved, message);
        }
    }

    /// Checks invariant 5: control messages take at most half of a link of `link_mbit_s`.
    /// `sent_bytes` is their total, `interval` after the last call.
    pub fn check_control_rate(
        &mut self,
        now: Micros,
        status: &Status,
        sent_bytes: u64,
        interval: Micros,
        link_mbit_s: u64,
        violations: &mut Violations,
    ) {
        let byte_count = sent_bytes - std::mem::replace(&mut self.control_bytes, sent_bytes);
        let rate =
            (link_mbit_s.max(MIN_LINK_MBIT_S) * 125_000 / 2).min(MAX_CONTROL_BYTES_PER_SECOND);
        let burst = self.network.parameters.delay_bound_ms * MILLISECOND;
        let max_bytes = rate * (interval + burst) / SECOND;
        if byte_count > max_bytes {
            let message = format!(
                "validator {} sent {byte_count} control bytes in {} ms, expected at most {max_bytes}",
                status.index,
                to_milliseconds(interval)
            );
            violations.add(now, Check::ControlOverBudget, message);
        }
    }

    /// Checks invariant 4 on a stable network, with the status after an honest owner's `fragment`.
    /// Forwarded shards may have given the batch its slot earlier, so the lane's total is compared.
    pub fn check_shard_admission(
        &mut self,
        now: Micros,
        fragment: &Fragment,
        status: &Status,
        violations: &mut Violations,
    ) {
        if !status.is_caught_up {
            return;
        }
        // Padding adds less than two bytes to each shard.
        let min_bytes = (fragment.data.len().saturating_sub(2)
            * self.network.get_thresholds().get_shard_threshold())
        .saturating_sub(MAX_BATCH_OVERHEAD_BYTES);
        let BatchId { lane, index, .. } = fragment.batch;
        self.shard_claims.insert(fragment.batch, min_bytes);
        self.shard_claims
            .retain(|id, _| id.index > status.peers[id.lane.as_usize()].lane_ordered_index);
        let claims = self.shard_claims.iter().filter(|(id, _)| id.lane == lane);
        if status.peers[lane.as_usize()].lane_pending_bytes < claims.map(|(_, bytes)| bytes).sum() {
            let message = format!(
                "validator {} refused its shard of batch {lane}:{index} of an honest owner",
                status.index
            );
            violations.add(now, Check::HonestShardRefused, message);
        }
    }

    /// Checks invariant 4 on a stable network, with the status before and after the first delivery
    /// of an honest owner's `batch`.
    pub fn check_admission(
        &self,
        now: Micros,
        batch: &Batch,
        [before, after]: [&Status; 2],
        violations: &mut Violations,
    ) {
        let [old, new] = [before, after].map(|status| &status.peers[batch.id.lane.as_usize()]);
        let is_needed = before.is_caught_up
            && batch.id.index > new.lane_ordered_index
            && !self.charged_ids.contains(&batch.id);
        if is_needed && new.lane_pending_bytes < old.lane_pending_bytes + batch.get_byte_count() {
            let message = format!(
                "validator {} refused batch {}:{} of an honest owner",
                after.index, batch.id.lane, batch.id.index
            );
            violations.add(now, Check::HonestBatchRefused, message);
        }
    }
}
