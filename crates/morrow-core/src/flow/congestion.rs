//! The part of the own lane's window that does not follow its traffic.
//!
//! The base windows that receivers allow can hold many seconds of work for slow links or machines.
//! An owner therefore uses less, and narrows its window further when a batch or a block is late. The
//! excess of an overload is then refused, instead of waiting in queues until its lease ends.
//!
//! A batch leaves that window once it is proposable, but can still queue at validators that a durable
//! block needs. While blocks wait for those, the *pending limit* bounds all that is not durable.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use morrow_types::{DurableBlock, MAX_TRANSFER_BYTES, ValidatorIndex, View};

use super::cost::Charge;
use super::pending_batches::{PendingBatches, get_congestion_delay};
use crate::io::Context;

/// The limit on the initial windows of all lanes together. The clients of an overload fill each of them
/// before its owner has a late batch.
const MAX_TOTAL_COST: usize = 4 << 20;
/// What that limit leaves to one lane at least, so that a step of its traffic is not refused.
const MIN_LANE_COST: usize = 280_000;

/// Views that are this far below the current one are nearly always final.
const FINALITY_LAG_VIEWS: u64 = 3;

/// For how many congestion delays a sign of a queue counts.
const QUEUEING_MEMORY: u32 = 10;
/// The same for a report of late sequencing, which its sender repeats.
const LATE_SEQUENCING_MEMORY: u32 = 2;
/// For how many congestion delays the pending limit outlasts a late block. Otherwise the clients'
/// backlogs would refill the queue whenever the limit has shortened it.
const PENDING_LIMIT_MEMORY: u32 = 3;

pub(crate) struct CongestionWindow {
    cost: usize,
    min_cost: usize,
    /// The limit, unless the latest batch has shown that the network carries more.
    initial_cost: usize,
    max_cost: usize,
    /// The views that are final and not yet durable here, each with the time of its finalization.
    finalizations: VecDeque<(View, Duration)>,
    durable_view: View,
    /// Until when a sign of a queue at a link or a processor counts.
    queueing_until: Duration,
    /// When each peer last acknowledged a probe late.
    late_probes: BTreeMap<ValidatorIndex, Duration>,
    late_sequencing_until: Duration,
    pending_limit_until: Duration,
    pub pending_batches: PendingBatches,
}

fn scale_cost(cost: usize, numerator: Duration, denominator: Duration) -> usize {
    (cost as u128 * numerator.as_millis() / denominator.as_millis().max(1)) as usize
}

impl CongestionWindow {
    pub fn new(io: &Context, base_window_bytes: usize, data_budget: usize) -> Self {
        let lane_count = io.network.validator_count;
        // A batch takes at most a third of the window, and must hold the largest transfer.
        let min_cost = 3 * Charge::for_batch(&io.network, MAX_TRANSFER_BYTES, 1).cost;
        let budget_cost = scale_cost(
            data_budget,
            get_congestion_delay(io) / 2,
            Duration::from_secs(1),
        );
        let initial_cost = (MAX_TOTAL_COST / lane_count)
            .max(MIN_LANE_COST)
            .min(budget_cost / lane_count)
            .max(min_cost)
            .min(base_window_bytes);
        Self {
            cost: initial_cost,
            min_cost,
            initial_cost,
            max_cost: base_window_bytes,
            finalizations: VecDeque::new(),
            durable_view: View(0),
            queueing_until: Duration::ZERO,
            late_probes: BTreeMap::new(),
            late_sequencing_until: Duration::ZERO,
            pending_limit_until: Duration::ZERO,
            pending_batches: PendingBatches::default(),
        }
    }

    pub fn get_cost(&self) -> usize {
        self.cost
    }

    pub fn is_narrowed(&self) -> bool {
        self.cost < self.initial_cost
    }

    /// Call when data waits for a link or a processor. Without such a sign, a delay may come from
    /// slow syncs or from an outage, which less data does not shorten.
    pub fn record_queueing(&mut self, io: &Context) {
        self.queueing_until = io.now + get_congestion_delay(io) * QUEUEING_MEMORY;
    }

    /// A probe waits behind the data on the bulk connection, and for no disk. Up to f peers may be
    /// late on purpose.
    pub fn record_probe(&mut self, io: &Context, peer: ValidatorIndex, round_trip: Duration) {
        if round_trip > get_congestion_delay(io) / 3 {
            self.late_probes.insert(peer, io.now);
            let max_age = get_congestion_delay(io) * QUEUEING_MEMORY;
            self.late_probes.retain(|_, time| io.now < *time + max_age);
            if self.late_probes.len() >= io.network.get_honest_threshold() {
                self.record_queueing(io);
            }
        }
    }

    /// Returns whether a block has waited long enough to look for queues.
    pub fn needs_probe(&self, io: &Context) -> bool {
        (self.finalizations.front())
            .is_some_and(|(_, time)| io.now > *time + get_congestion_delay(io) / 2)
    }

    /// Call while the finalized block of `block_view` is the next to sequence. Later blocks wait
    /// behind it if `current_view` is far above it.
    pub fn record_cut(&mut self, io: &Context, block_view: View, current_view: View) {
        for view in [block_view, current_view.minus(FINALITY_LAG_VIEWS)] {
            if view > (self.finalizations.back()).map_or(self.durable_view, |(view, _)| *view) {
                self.finalizations.push_back((view, io.now));
            }
        }
        // One late entry shows all that the earlier ones do.
        while self.is_entry_late(io, 1) {
            self.finalizations.pop_front();
        }
        if self.is_log_late(io) {
            self.cost = self.cost.min(self.min_cost);
        }
    }

    pub fn record_durability(&mut self, io: &Context, block: &DurableBlock) {
        let view = block.certified.header.view;
        self.durable_view = view;
        self.finalizations.retain(|(other, _)| *other > view);
        if let Some(index) = block.lane_indexes.get(io.index.as_usize()) {
            self.pending_batches.release_batches(io, *index);
        }
    }

    /// One report suffices, because a quorum needs every honest validator if f others are silent. A
    /// false one has an effect only while a block is late, which takes over f validators.
    pub fn record_late_sequencing(&mut self, io: &Context) {
        self.late_sequencing_until = io.now + get_congestion_delay(io) * LATE_SEQUENCING_MEMORY;
    }

    /// Starts or extends the pending limit if a block is late because of a queue.
    pub fn update_pending_limit(&mut self, io: &Context) {
        if io.now < self.late_sequencing_until.max(self.queueing_until) && self.is_entry_late(io, 0)
        {
            self.pending_limit_until = io.now + get_congestion_delay(io) * PENDING_LIMIT_MEMORY;
        }
    }

    /// Returns the limit on the bytes of the own batches that are not durable, while there is one.
    pub fn get_pending_limit(&self, io: &Context) -> Option<usize> {
        (io.now < self.pending_limit_until)
            .then(|| self.min_cost + self.pending_batches.estimate_durable_bytes(io))
    }

    /// Returns whether the pending limit allows further batches of `byte_count`.
    pub fn fits_pending_limit(&self, io: &Context, byte_count: usize) -> bool {
        (self.get_pending_limit(io))
            .is_none_or(|limit| self.pending_batches.count_bytes() + byte_count <= limit)
    }

    /// Returns whether the window is narrowed, or has a pending limit.
    pub fn is_congested(&self, io: &Context) -> bool {
        self.is_narrowed() || io.now < self.pending_limit_until
    }

    fn is_entry_late(&self, io: &Context, index: usize) -> bool {
        (self.finalizations.get(index))
            .is_some_and(|(_, time)| io.now > *time + get_congestion_delay(io))
    }

    /// Returns whether a finalized block has waited too long to become durable. Each batch needs only
    /// its fastest receivers to be proposable, but a block needs a quorum that holds all of them.
    pub fn is_log_late(&self, io: &Context) -> bool {
        io.now < self.queueing_until && self.is_entry_late(io, 0)
    }

    /// Widens the window for a batch of `cost` that became proposable after `delay`, by what the
    /// rest of the allowed delay would have carried.
    pub fn record_delivery(&mut self, io: &Context, cost: usize, delay: Duration) {
        let increase = scale_cost(cost, get_congestion_delay(io).saturating_sub(delay), delay);
        if io.now >= self.queueing_until {
            self.cost = self.cost.max(self.initial_cost);
        }
        if !self.is_log_late(io) {
            self.cost =
                (self.cost + increase).min(increase.clamp(self.initial_cost, self.max_cost));
        }
    }

    /// Narrows the window if the oldest of the batches of `pending_cost` has waited too long, to the
    /// part of them that would have taken half of the allowed delay.
    pub fn record_wait(&mut self, io: &Context, pending_cost: usize, delay: Duration) {
        if io.now < self.queueing_until && delay > get_congestion_delay(io) {
            let cost = scale_cost(pending_cost, get_congestion_delay(io) / 2, delay);
            self.cost = self.cost.min(cost.max(self.min_cost));
        }
    }
}
