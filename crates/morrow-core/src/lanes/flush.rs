//! When an owner closes a batch that is not full, and how long the leader waits for such batches.
//!
//! All lanes flush at the same fixed lead before the pace time. The leader proposes as soon as a
//! quorum reports what it has heard of by the pace time, so a block is as early as the network
//! allows, and nothing is estimated that a hostile leader could distort.

use std::time::Duration;

use morrow_types::ValidatorIndex;

use super::{Lanes, Schedule};
use crate::context::{Context, Load};

/// The longest time between flushes while a proposal is overdue, in percent of Δ.
const OVERDUE_FLUSH_PERIOD: u32 = 300;
/// Under heavy load a batch can take this many times as long to become available.
const HEAVY_LOAD_LEAD_FACTOR: u32 = 3;
/// A batch that is not available this long after its arrival, in percent of Δ, is not awaited.
const MAX_AWAITED_AGE: u32 = 300;
/// The leader does not wait for stragglers that hold less than this fraction of a block's bytes.
const STRAGGLER_FRACTION: usize = 256;

/// The newest batch that a lane's owner has sent, whole or as a shard. It is not verified.
#[derive(Clone, Copy, Default)]
pub(super) struct Arrival {
    pub index: u64,
    pub byte_count: usize,
    pub time: Duration,
}

/// Times the flush of the transfers that are queued now.
#[derive(Default)]
pub(super) struct FlushTimer {
    /// When the queue last stopped being empty.
    queued_at: Duration,
    /// The flush time that aims at a proposal, once there is one.
    planned_at: Option<Duration>,
}

impl FlushTimer {
    pub fn start(queued_at: Duration) -> Self {
        Self {
            queued_at,
            planned_at: None,
        }
    }

    /// A proposal that comes before the planned flush makes it due at once. Otherwise each early
    /// proposal would postpone it again.
    pub fn is_due(&mut self, context: &mut Context, schedule: &Schedule) -> bool {
        let flush_at = get_flush_time(context, schedule, self.queued_at);
        if self
            .planned_at
            .is_some_and(|planned_at| planned_at < flush_at)
        {
            return true;
        }
        self.planned_at = Some(flush_at).filter(|at| Some(*at) <= schedule.proposal_at);
        context.is_due(flush_at)
    }
}

/// Returns the first flush time at or after `queued_at`, the time of the oldest queued transfer.
fn get_flush_time(context: &Context, schedule: &Schedule, queued_at: Duration) -> Duration {
    let timing = &context.timing;
    let Some(proposal_at) = schedule.proposal_at else {
        return queued_at + context.get_delay(timing.flush_lead);
    };
    // In strict mode the leader cannot wait, so the lead must cover the batch and its reports.
    let (lead, period) = match schedule.flush_period {
        Some(period) => (timing.strict_flush_lead, period),
        None => (timing.flush_lead, context.get_delay(OVERDUE_FLUSH_PERIOD)),
    };
    let period = period.min(context.get_block_interval());
    let last = proposal_at.saturating_sub(context.get_delay(lead));
    if queued_at > last {
        let period_count = (queued_at - last).as_nanos().div_ceil(period.as_nanos());
        return last + period * period_count as u32;
    }
    let early_lead = context.get_delay(timing.early_flush_lead);
    // A quiet lane whose earliest flush misses the proposal delays a whole interval's transfers.
    if context.load == Load::Heavy {
        let earliest = last.saturating_sub(early_lead * HEAVY_LOAD_LEAD_FACTOR);
        if earliest >= queued_at {
            return earliest;
        }
    } else if schedule.flush_period.is_some() {
        return last - period * ((last - queued_at).as_nanos() / period.as_nanos()) as u32;
    }
    // Most of an interval's transfers go earlier, so that the last batches are quick to verify.
    Some(last.saturating_sub(early_lead))
        .filter(|early| *early >= queued_at && early_lead * 2 < context.get_block_interval())
        .unwrap_or(last)
}

fn get_oldest_awaited(context: &Context) -> Duration {
    context
        .now
        .saturating_sub(context.get_delay(MAX_AWAITED_AGE))
}

impl Lanes {
    /// Notes a batch that the leader may wait for. The wait is bounded, so a claim needs no proof.
    pub(super) fn record_arrival(
        &mut self,
        context: &Context,
        lane: ValidatorIndex,
        index: u64,
        byte_count: usize,
    ) {
        let arrival = &mut self.arrivals[lane.as_usize()];
        // Past the pace time, the leader adds only the lanes whose last flush it has yet to see.
        let is_closed = self.schedule.leader == context.index
            && self.schedule.proposal_at.is_some_and(|at| {
                context.now > at
                    && arrival.time + context.get_delay(context.timing.flush_lead) >= at
            });
        // A decoded batch was already noted with its shard.
        if !is_closed && (index > arrival.index || arrival.time < get_oldest_awaited(context)) {
            *arrival = Arrival {
                index,
                byte_count,
                time: context.now,
            };
        }
    }

    /// Returns whether a cut would now leave out batches that are about to become available.
    pub fn is_awaiting_reports(&self, context: &Context) -> bool {
        let oldest = get_oldest_awaited(context);
        let awaited_bytes: usize = (self.arrivals.iter().zip(&self.lanes))
            .filter(|(arrival, lane)| {
                arrival.time >= oldest && arrival.index > lane.get_available_index()
            })
            .map(|(arrival, _)| arrival.byte_count)
            .sum();
        awaited_bytes > self.block_bytes / STRAGGLER_FRACTION
    }
}
