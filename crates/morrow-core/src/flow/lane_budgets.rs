//! The budget of each lane: a rate, a window and a share of memory.
//!
//! All three follow from the controller's allowance and from the batches that were really delivered,
//! so an owner and its receivers compute nearly the same values. The owner keeps
//! to its budget. A receiver allows a little more, because it may be a message or a block behind.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_types::{Change, ValidatorIndex, View};

use super::allocation::allocate_rates;
use super::controller::Allowance;
use super::cost::{Charge, get_cost_rate, get_period_cost};
use super::limits::LaneLimits;
use crate::io::{Context, TokenBucket, get_drain_time};
use crate::pacemaker::flow::{MAX_FORCED_DEBT, OWNER_BURST, RECEIVER_BURST};

/// The memory for live batches of a validator that is too far behind to use them soon.
const LAGGING_POOL_BYTES: usize = 32 << 20;

#[derive(Clone, Default)]
struct LaneBudget {
    /// Its part of the data budget. Less credit lowers every lane's part in proportion.
    guaranteed_rate: usize,
    /// The configured limit on transfer bytes per second.
    max_byte_rate: Option<usize>,
    /// The guaranteed rate plus the lane's loan.
    rate: usize,
    bucket: TokenBucket,
    /// A moving average of the cost that blocks have ordered per second.
    usage: usize,
    /// The same average over a receiver's bucket. It ends loans as soon as their lenders become busy.
    /// Otherwise a sudden load would exceed the data budget for seconds, and slow validators would lag.
    recent_usage: usize,
    /// The same average over a lease.
    lease_usage: usize,
    /// The cost of the batches that are not yet proposable, and of the wasted ones.
    window_cost: usize,
    /// When recent batches became proposable, with their verified costs.
    deliveries: VecDeque<(Duration, usize)>,
    /// Batches that were stored and never ordered, each with the view in which its charge ends.
    wasted_costs: Vec<(View, usize)>,
    held_bytes: usize,
    /// The bytes that the latest durable block has freed.
    released_bytes: usize,
}

pub(crate) struct LaneBudgets {
    limits: LaneLimits,
    lanes: Vec<LaneBudget>,
    allowance: Allowance,
    total_rate: usize,
    spare_rate: usize,
    spare_bucket: TokenBucket,
    held_bytes: usize,
    allocated_at: Duration,
    /// The transfer bytes that have become proposable since a time less than one second ago.
    recent_bytes: (Duration, usize),
}

impl LaneBudgets {
    pub fn new(io: &Context, limits: LaneLimits, change: &Change, allowance: Allowance) -> Self {
        let total_rate = change.get_data_budget() as usize;
        let policies = change.members.iter().map(|member| member.lane);
        let total_weight: usize = policies.clone().map(|lane| usize::from(lane.weight)).sum();
        let lanes = policies.map(|policy| LaneBudget {
            guaranteed_rate: (total_rate * usize::from(policy.weight) / total_weight).max(1),
            max_byte_rate: policy.max_bytes_per_second.map(|rate| rate as usize),
            ..LaneBudget::default()
        });
        let mut budgets = Self {
            limits,
            lanes: lanes.collect(),
            allowance,
            total_rate,
            spare_rate: 0,
            spare_bucket: TokenBucket::default(),
            held_bytes: 0,
            allocated_at: io.now,
            recent_bytes: (io.now, 0),
        };
        budgets.update_rates(io.now);
        budgets
    }

    pub fn get_allowance(&self) -> &Allowance {
        &self.allowance
    }

    pub fn set_allowance(&mut self, io: &Context, allowance: Allowance) {
        if std::mem::replace(&mut self.allowance, allowance).network_rate != allowance.network_rate
        {
            self.update_rates(io.now);
        }
    }

    /// Returns the cost per second that all lanes have recently delivered to this validator.
    pub fn measure_throughput(&self, io: &Context) -> usize {
        let costs = (io.network.iter_validators()).map(|lane| self.sum_deliveries(io, lane));
        get_cost_rate(costs.sum(), self.allowance.window_period).max(self.get_total_usage())
    }

    pub fn get_total_rate(&self) -> usize {
        self.total_rate
    }

    /// Returns the cost per second that `lane` may send while no other lane uses the spare rate.
    pub fn get_rate(&self, lane: ValidatorIndex) -> usize {
        let budget = &self.lanes[lane.as_usize()];
        match budget.max_byte_rate {
            Some(max_byte_rate) => budget.rate.min(2 * max_byte_rate),
            None => budget.rate + self.spare_rate,
        }
    }

    /// Returns the rate of the larger of the two buckets that `lane` can pay a batch from.
    pub fn get_bucket_rate(&self, lane: ValidatorIndex) -> usize {
        (self.lanes[lane.as_usize()].rate.max(self.spare_rate)).min(self.get_rate(lane))
    }

    pub fn get_guaranteed_rate(&self, lane: ValidatorIndex) -> usize {
        self.lanes[lane.as_usize()].guaranteed_rate
    }

    /// Returns the cost per second that recent blocks have ordered from `lane`.
    pub fn get_usage(&self, lane: ValidatorIndex) -> usize {
        self.lanes[lane.as_usize()].usage
    }

    /// Returns what recent blocks have ordered per second from all lanes.
    pub fn get_total_usage(&self) -> usize {
        self.lanes.iter().map(|lane| lane.usage).sum()
    }

    /// Updates the rates with the block of `view`, which has ordered `costs`, by lane.
    pub fn record_block(&mut self, io: &Context, view: View, costs: &[usize]) {
        let elapsed = io.now - std::mem::replace(&mut self.allocated_at, io.now);
        // One block has at most half of the weight, so a stall or an empty cut erases no history.
        let period = 2 * (io.get_block_interval().max(Duration::from_secs(1))).max(elapsed);
        let recent_period = io.get_delay(RECEIVER_BURST).max(elapsed);
        let lease_period =
            period.max(io.get_block_interval() * io.network.get_lease_views() as u32);
        let update_average = |average: usize, amount: usize, period: Duration| {
            let kept = average as u128 * (period - elapsed).as_micros();
            ((kept + amount as u128 * 1_000_000) / period.as_micros()) as usize
        };
        for (lane, cost) in self.lanes.iter_mut().zip(costs) {
            lane.usage = update_average(lane.usage, *cost, period);
            lane.recent_usage = update_average(lane.recent_usage, *cost, recent_period);
            lane.lease_usage = update_average(lane.lease_usage, *cost, lease_period);
            for (_, cost) in lane.wasted_costs.extract_if(.., |(end, _)| *end <= view) {
                lane.window_cost -= cost;
            }
        }
        self.update_rates(io.now);
    }

    fn update_rates(&mut self, now: Duration) {
        let network_rate = self.allowance.network_rate;
        let inputs = self.lanes.iter().map(|lane| {
            let rate =
                lane.guaranteed_rate as u128 * network_rate as u128 / self.total_rate as u128;
            ((rate as usize).max(1), lane.usage.max(lane.recent_usage))
        });
        let allocation = allocate_rates(&Vec::from_iter(inputs), self.total_rate - network_rate);
        for (lane, rate) in self.lanes.iter_mut().zip(allocation.rates) {
            lane.bucket.change_rate(now, lane.rate, rate);
            lane.rate = rate;
        }
        self.spare_rate = allocation.spare_rate;
    }

    /// Returns how long `lane` takes to pay `charge` at `rate`.
    fn get_payment_time(
        &self,
        io: &Context,
        lane: ValidatorIndex,
        charge: Charge,
        rate: usize,
    ) -> Duration {
        let max_byte_rate = self.lanes[lane.as_usize()].max_byte_rate;
        let capped_time = max_byte_rate.map(|rate| get_drain_time(charge.byte_count, rate));
        let time = get_drain_time(charge.cost, rate.max(1)).max(capped_time.unwrap_or_default());
        if lane == io.index {
            time
        } else {
            time * 100 / self.limits.receiver_rate_percent as u32
        }
    }

    /// Returns the rate at which the bucket of `lane` fills. While credit is short, its owner may
    /// know a slightly higher one, and has data in flight that it sent at its earlier rate.
    fn get_admission_rate(&self, io: &Context, lane: ValidatorIndex) -> usize {
        let budget = &self.lanes[lane.as_usize()];
        if lane == io.index || self.allowance.network_rate == self.total_rate {
            budget.rate
        } else {
            (budget.rate + budget.rate / 4).max(budget.usage / 2)
        }
    }

    /// Pays `charge` from the rate of `lane`, or else from the spare rate. If neither allows that
    /// yet, it returns the time at which one will.
    pub fn try_charge(
        &mut self,
        io: &Context,
        lane: ValidatorIndex,
        charge: Charge,
    ) -> Result<(), Duration> {
        let burst = io.get_delay(if lane == io.index {
            OWNER_BURST
        } else {
            RECEIVER_BURST
        });
        let own_time = self.get_payment_time(io, lane, charge, self.get_admission_rate(io, lane));
        let spare_time = self.get_payment_time(io, lane, charge, self.spare_rate);
        let budget = &mut self.lanes[lane.as_usize()];
        // A batch that was sized for a higher rate exceeds the burst, and waits for a full bucket.
        let own_ready_at = budget.bucket.get_ready_time(burst.saturating_sub(own_time));
        let spare_ready_at = (burst.checked_sub(spare_time))
            .filter(|_| budget.max_byte_rate.is_none())
            .map_or(Duration::MAX, |burst| {
                self.spare_bucket.get_ready_time(burst)
            });
        if spare_ready_at <= io.now && (own_ready_at > io.now || own_time > burst) {
            self.spare_bucket.charge_time(io.now, spare_time);
        } else if own_ready_at <= io.now {
            budget.bucket.charge_time(io.now, own_time);
        } else {
            return Err(own_ready_at.min(spare_ready_at));
        }
        Ok(())
    }

    /// Charges data that cannot wait, such as a batch that other validators have made available.
    /// The debt is limited, because a validator that has just started knows no lane's loan.
    pub fn force_charge(&mut self, io: &Context, lane: ValidatorIndex, charge: Charge) {
        if charge.cost == 0 || self.try_charge(io, lane, charge).is_ok() {
            return;
        }
        let time = self.get_payment_time(io, lane, charge, self.lanes[lane.as_usize()].rate);
        let bucket = &mut self.lanes[lane.as_usize()].bucket;
        if bucket.get_ready_time(io.get_delay(MAX_FORCED_DEBT)) <= io.now {
            bucket.charge_time(io.now, time);
        }
    }

    fn get_ordered_cost(&self, lane: ValidatorIndex) -> usize {
        get_period_cost(self.get_usage(lane), self.allowance.window_period)
    }

    fn sum_deliveries(&self, io: &Context, lane: ValidatorIndex) -> usize {
        (self.lanes[lane.as_usize()].deliveries.iter())
            .filter(|(time, _)| io.now < *time + self.allowance.window_period)
            .map(|(_, cost)| cost)
            .sum()
    }

    /// Returns whether the owner of `lane` may soon wait for reports, or its traffic is rising quickly.
    pub fn is_window_filling(&self, lane: ValidatorIndex) -> bool {
        self.get_window_cost(lane) * 3
            > (self.limits.base_window_bytes + self.get_ordered_cost(lane)) * 2
    }

    /// Returns the cost that `lane` delivers in one window period. The latest deliveries count
    /// before a block orders them, so the window doubles with each round trip.
    pub fn get_delivered_cost(&self, io: &Context, lane: ValidatorIndex) -> usize {
        self.get_ordered_cost(lane)
            .max(self.sum_deliveries(io, lane))
    }

    /// Returns the cost that the own lane may have in batches that are not proposable. It ties
    /// the owner to the speed of the real links and machines, if they are slower than the budget.
    pub fn get_own_window(&self, io: &Context) -> usize {
        self.allowance.headroom + self.get_delivered_cost(io, io.index)
    }

    /// Returns whether the own lane may add a batch of `cost`.
    pub fn fits_own_window(&self, io: &Context, cost: usize) -> bool {
        let used_cost = self.get_window_cost(io.index);
        used_cost == 0 || used_cost + cost <= self.get_own_window(io)
    }

    /// Returns the least window of `lane` at a receiver. It narrows only over a lease, so that a batch
    /// from before an outage needs no part of the shared window, which hostile lanes can occupy.
    pub fn get_lease_window(&self, lane: ValidatorIndex) -> usize {
        self.limits.base_window_bytes / 2 * 3
            + get_period_cost(
                self.lanes[lane.as_usize()].lease_usage,
                self.allowance.window_period,
            )
    }

    pub fn get_window_cost(&self, lane: ValidatorIndex) -> usize {
        self.lanes[lane.as_usize()].window_cost
    }

    /// Returns whether `cost` fits in the window of a peer's `lane`. The shared part is for batches
    /// that were sized for a wider window, and for an owner that restarts with a full one.
    pub fn fits_window(&self, io: &Context, lane: ValidatorIndex, cost: usize) -> bool {
        let base_bytes = self.limits.base_window_bytes;
        let get_excess = |other: ValidatorIndex| {
            let window = (base_bytes + base_bytes / 2 + self.get_delivered_cost(io, other))
                .max(self.get_lease_window(other));
            (self.get_window_cost(other) + cost * usize::from(other == lane)).saturating_sub(window)
        };
        get_excess(lane) == 0
            || io.network.iter_validators().map(get_excess).sum::<usize>()
                <= self.limits.shared_window_bytes
    }

    /// Replaces the charge `previous` with `next` in the window and the memory of `lane`.
    pub fn update_reservation(&mut self, lane: ValidatorIndex, previous: Charge, next: Charge) {
        let budget = &mut self.lanes[lane.as_usize()];
        assert!(
            previous.cost <= budget.window_cost && previous.byte_count <= budget.held_bytes,
            "lane {lane} must have reserved {previous:?}"
        );
        budget.window_cost = budget.window_cost + next.cost - previous.cost;
        budget.held_bytes = budget.held_bytes + next.byte_count - previous.byte_count;
        self.held_bytes = self.held_bytes + next.byte_count - previous.byte_count;
    }

    /// Call for each durable block, before its reservations are released.
    pub fn start_release(&mut self) {
        (self.lanes.iter_mut()).for_each(|lane| lane.released_bytes = 0);
    }

    /// Ends the `reservation` of a batch that the latest durable block has passed.
    pub fn release_reservation(&mut self, lane: ValidatorIndex, reservation: Charge) {
        self.update_reservation(lane, reservation, Charge::default());
        self.lanes[lane.as_usize()].released_bytes += reservation.byte_count;
    }

    /// Call once for each verified batch that is proposable.
    pub fn record_delivery(&mut self, io: &Context, lane: ValidatorIndex, charge: Charge) {
        if self.get_byte_rate(io) == 0 {
            self.recent_bytes = (io.now, 0);
        }
        self.recent_bytes.1 += charge.byte_count;
        let deliveries = &mut self.lanes[lane.as_usize()].deliveries;
        deliveries.retain(|(time, _)| io.now < *time + self.allowance.window_period);
        deliveries.push_back((io.now, charge.cost));
    }

    /// Returns a lower bound on the transfer bytes that all lanes have delivered in the last second.
    pub fn get_byte_rate(&self, io: &Context) -> usize {
        let (started_at, byte_count) = self.recent_bytes;
        byte_count * usize::from(io.now < started_at + Duration::from_secs(1))
    }

    /// Keeps `cost` in the window of `lane` until view `end`. A stored batch that no block orders
    /// stays on disk, so without this a lane could fill a disk and leave no trace in the log.
    pub fn record_waste(&mut self, lane: ValidatorIndex, end: View, cost: usize) {
        let budget = &mut self.lanes[lane.as_usize()];
        budget.window_cost += cost;
        budget.wasted_costs.push((end, cost));
    }

    pub fn get_held_bytes(&self, lane: ValidatorIndex) -> usize {
        self.lanes[lane.as_usize()].held_bytes
    }

    fn get_receiver_pool_bytes(&self) -> usize {
        self.limits.pool_bytes / 4 * 5
    }

    /// Returns the part of the memory pool that no lane uses.
    pub fn get_free_bytes(&self) -> usize {
        (self.get_receiver_pool_bytes()).saturating_sub(self.held_bytes)
    }

    /// Returns whether `lane` may add a batch to the memory pool. Its share follows its rate, and
    /// while half of the pool is free it may hold more.
    ///
    /// An owner also counts the latest durable block, which its receivers may not have freed yet.
    /// A fixed margin could not replace that, because one block can fill half of the pool.
    pub fn has_memory(&self, io: &Context, lane: ValidatorIndex) -> bool {
        let budget = &self.lanes[lane.as_usize()];
        let (mut lane_bytes, mut total_bytes) = (budget.held_bytes, self.held_bytes);
        let mut pool_bytes = self.get_receiver_pool_bytes();
        if lane == io.index {
            lane_bytes += budget.released_bytes;
            total_bytes += (self.lanes.iter().map(|lane| lane.released_bytes)).sum::<usize>();
            pool_bytes = self.limits.pool_bytes;
        }
        // The usage covers the batches that were sent just before a loan was reduced.
        let rate = budget.rate.max(budget.usage).max(budget.guaranteed_rate);
        let share = pool_bytes * rate / self.total_rate;
        lane_bytes < (self.limits.get_guaranteed_memory)(share) || total_bytes < pool_bytes / 2
    }

    /// Like [`Self::has_memory`], for a validator that counts as faulty and owes no lane a share.
    pub fn has_memory_while_far_behind(&self) -> bool {
        self.held_bytes < LAGGING_POOL_BYTES
    }
}
