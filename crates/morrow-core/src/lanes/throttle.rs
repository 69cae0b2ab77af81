//! Keeps a busy lane's rate below what its links carry.
//!
//! The window alone lets a lane fill the network's buffers, where votes then wait behind its data.
//! So a busy lane times a probe to a quorum, slows down when that round trip grows, and speeds up
//! while it does not. See `journal/congestion.md`.

use std::time::Duration;

use super::rate::ByteRate;
use crate::context::Context;

/// A slower lane neither probes nor is limited, in bytes per second.
const MIN_RATE: usize = 128 << 10;
/// The time between probes, in percent of Δ.
const PROBE_PERIOD: u32 = 400;
/// What queues may add to the round trip, in percent of Δ.
const MAX_QUEUE_DELAY: u32 = 200;
/// A longer round trip is taken for an outage, and says no more about the rate.
const MAX_DRAIN_MS: u128 = 3000;
/// A limited lane sends this many batches a second, so that none occupies a link for long.
const BATCHES_PER_SECOND: usize = 8;

/// A probe that awaits a quorum of echoes.
#[derive(Clone, Copy)]
struct Probe {
    sent_at: Duration,
    /// The lane's bytes per second at that time.
    rate: usize,
}

pub(super) struct Throttle {
    /// In bytes per second. `None` while no link is congested.
    rate_limit: Option<usize>,
    sent: ByteRate,
    next_send_at: Duration,
    next_probe_at: Duration,
    probe: Option<Probe>,
    /// The round trip without queues: a minimum that rises slowly, in case the network is slow.
    base_round_trip: Duration,
}

impl Throttle {
    pub fn new(context: &Context) -> Self {
        Self {
            rate_limit: None,
            sent: ByteRate::default(),
            next_send_at: Duration::ZERO,
            next_probe_at: Duration::ZERO,
            probe: None,
            base_round_trip: context.get_delay(100),
        }
    }

    pub fn get_batch_limit(&self) -> usize {
        self.rate_limit
            .map_or(usize::MAX, |rate| rate / BATCHES_PER_SECOND)
    }

    pub fn may_send(&self, context: &mut Context) -> bool {
        !self.is_probe_overdue(context)
            && (self.rate_limit.is_none() || context.is_due(self.next_send_at))
    }

    pub fn is_congested(&self, context: &Context) -> bool {
        self.rate_limit.is_some() || self.is_probe_overdue(context)
    }

    fn is_probe_overdue(&self, context: &Context) -> bool {
        let timeout = self.base_round_trip + context.get_delay(2 * MAX_QUEUE_DELAY);
        self.probe
            .is_some_and(|probe| context.now > probe.sent_at + timeout)
    }

    pub fn record_batch(&mut self, now: Duration, byte_count: usize) {
        self.sent.count_bytes(now, byte_count);
        if let Some(rate) = self.rate_limit {
            let duration = Duration::from_micros(byte_count as u64 * 1_000_000 / rate as u64);
            self.next_send_at = self.next_send_at.max(now.saturating_sub(duration)) + duration;
        }
    }

    /// Adjusts the limit once the probe is echoed, and sends the next probe when it is due.
    pub fn advance(&mut self, context: &mut Context) {
        if let Some(probe) = self
            .probe
            .take_if(|probe| context.is_drained(probe.sent_at))
        {
            self.adjust_limit(context, probe);
        }
        let rate = self.sent.get_bytes_per_second(context.now);
        let is_needed = rate > MIN_RATE || self.rate_limit.is_some() || self.probe.is_some();
        if is_needed && context.is_due(self.next_probe_at) {
            // An unechoed probe may be lost, and the echo of a later one stands in for it.
            self.probe.get_or_insert(Probe {
                sent_at: context.now,
                rate,
            });
            self.next_probe_at = context.now + context.get_delay(PROBE_PERIOD);
            context.is_due(self.next_probe_at);
            context.broadcast_probe();
        }
    }

    fn adjust_limit(&mut self, context: &Context, probe: Probe) {
        let round_trip = context.now - probe.sent_at;
        let step = context.get_delay(MAX_QUEUE_DELAY) / 16;
        self.base_round_trip = round_trip.min(self.base_round_trip + step);
        let queue_delay = round_trip - self.base_round_trip;
        self.rate_limit = match self.rate_limit {
            limit if queue_delay > step * 16 => {
                // One second's bytes were ahead of the probe, and may have taken longer than that.
                let drain_ms = round_trip.as_millis().clamp(1000, MAX_DRAIN_MS) as usize;
                let rate = (probe.rate * 1000 / drain_ms).min(limit.unwrap_or(usize::MAX));
                Some((rate - rate / 4).max(MIN_RATE))
            }
            Some(limit) if queue_delay > step * 8 => Some(limit),
            Some(limit) if limit < 2 * probe.rate => Some(limit + limit / 8),
            _ => None,
        };
    }
}
