//! The rate of all lanes together, from the credit of validators that have a backlog.
//!
//! Every validator grants the whole data budget by default, so a healthy network exchanges no
//! credit. One that is late in sequencing a final block broadcasts its measured throughput as a
//! *grant*. A grant binds only while successive blocks are late in becoming durable, which f
//! validators cannot cause. The lowest one then counts, so that no high grant can hide it.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{MAX_TRANSFER_BYTES, Message, ValidatorIndex};

use super::cost::{Charge, scale_cost};
use super::signals::LoadSignals;
use crate::io::Context;
use crate::pacemaker::flow::{
    CONGESTION_MEMORY, GRANT_PERIOD, MAX_BLOCK_LAG, RATE_RECOVERY_TIME, get_flow_delay,
};

/// No grant lowers the rate below this fraction of the data budget.
const MIN_BUDGET_FRACTION: usize = 64;

struct Grant {
    rate: usize,
    expires_at: Duration,
}

/// The state of the oldest block that is final and not durable.
#[derive(Clone, Copy)]
enum Lateness {
    OnTime,
    /// One block has waited for this long. After a pause or an outage the throughput shows only the
    /// earlier demand, so this is no sign of a lack of capacity.
    Stalled(Duration),
    /// A late block became durable at this time, and all blocks since then have been late too.
    Queued(Duration),
}

/// A series of late blocks.
#[derive(Clone, Copy)]
struct Backlog {
    /// The highest throughput during the series.
    peak_throughput: usize,
    /// When a grant was last binding.
    limited_at: Duration,
}

pub(super) struct NetworkCredit {
    /// The rate that the quorum is expected to sustain.
    rate: usize,
    min_rate: usize,
    data_budget: usize,
    grants: BTreeMap<ValidatorIndex, Grant>,
    next_grant_at: Duration,
    lateness: Lateness,
    backlog: Option<Backlog>,
    updated_at: Duration,
}

impl NetworkCredit {
    pub fn new(io: &Context, data_budget: usize) -> Self {
        // Each lane can always send one transfer of any size per second.
        let min_lane_rate = Charge::for_batch(&io.network, MAX_TRANSFER_BYTES, 1).cost;
        Self {
            rate: data_budget,
            min_rate: (min_lane_rate * io.network.validator_count)
                .clamp(data_budget / MIN_BUDGET_FRACTION, data_budget),
            data_budget,
            grants: BTreeMap::new(),
            next_grant_at: Duration::ZERO,
            lateness: Lateness::OnTime,
            backlog: None,
            updated_at: io.now,
        }
    }

    pub fn record_grant(&mut self, io: &Context, from: ValidatorIndex, rate: u32) {
        let grant = Grant {
            rate: rate as usize,
            expires_at: io.now + get_flow_delay(io, GRANT_PERIOD) * 3,
        };
        self.grants.insert(from, grant);
    }

    /// Broadcasts the own grant if one is due, and returns the rate of all lanes together.
    pub fn update_rate(&mut self, io: &mut Context, signals: &LoadSignals) -> usize {
        // Fetching a batch and collecting the stored votes take up to two round trips.
        let max_lag = get_flow_delay(io, MAX_BLOCK_LAG) + signals.round_trip_excess * 2;
        if signals.sequencing_lag > max_lag * 3 / 4 && io.now >= self.next_grant_at {
            self.next_grant_at = io.now + get_flow_delay(io, GRANT_PERIOD);
            let rate = u32::try_from(signals.throughput).unwrap_or(u32::MAX);
            io.broadcast(Message::Credit(rate));
            self.record_grant(io, io.index, rate);
        }
        self.grants.retain(|_, grant| io.now < grant.expires_at);
        let elapsed = io.now - std::mem::replace(&mut self.updated_at, io.now);
        let lag = signals.durability_lag;
        self.lateness = match self.lateness {
            _ if lag <= max_lag * 3 / 4 => Lateness::OnTime,
            Lateness::Stalled(previous_lag) if lag < previous_lag => Lateness::Queued(io.now),
            Lateness::OnTime | Lateness::Stalled(_) => Lateness::Stalled(lag),
            queued => queued,
        };
        let has_queue =
            matches!(self.lateness, Lateness::Queued(since) if io.now >= since + max_lag / 2);
        match self.grants.values().map(|grant| grant.rate).min() {
            Some(rate) if has_queue && lag > max_lag => {
                self.apply_grant(io, signals, max_lag, rate);
                // Up to a third of the rate is left for the backlog.
                scale_cost(self.rate, max_lag, signals.durability_lag)
                    .max(self.rate / 3 * 2)
                    .max(self.min_rate)
            }
            _ => {
                self.raise_rate(io, elapsed);
                self.rate
            }
        }
    }

    /// The lowest grant may be a lie. So it counts only as far as the lag confirms it: at twice
    /// `max_lag`, down to about a quarter of the throughput.
    fn apply_grant(&mut self, io: &Context, signals: &LoadSignals, max_lag: Duration, rate: usize) {
        let memory = get_flow_delay(io, CONGESTION_MEMORY);
        let peak_throughput = (self.backlog)
            .filter(|backlog| io.now < backlog.limited_at + memory)
            .map_or(0, |backlog| backlog.peak_throughput)
            .max(signals.throughput);
        self.backlog = Some(Backlog {
            peak_throughput,
            limited_at: io.now,
        });
        let scale_by_lag = |cost| scale_cost(cost, max_lag, signals.durability_lag);
        let confirmed_rate = scale_by_lag(scale_by_lag(peak_throughput));
        self.rate = (rate.max(confirmed_rate) / 10 * 9).clamp(self.min_rate, self.rate);
    }

    /// The growth is slow near the rate that failed, and accelerates while no block is late.
    fn raise_rate(&mut self, io: &Context, elapsed: Duration) {
        let Some(backlog) = self.backlog.filter(|_| self.rate < self.data_budget) else {
            return;
        };
        let unit = get_flow_delay(io, RATE_RECOVERY_TIME);
        let increase_per_unit = scale_cost(self.rate, io.now - backlog.limited_at, unit);
        let increase = scale_cost(increase_per_unit, elapsed, unit);
        self.rate = self.rate.saturating_add(increase).min(self.data_budget);
    }
}
