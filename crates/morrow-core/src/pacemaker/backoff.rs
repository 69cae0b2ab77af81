//! Lengthens the timeouts when turns keep failing although the quorum round trip allows them.
//!
//! That happens if hostile validators answer queries promptly and withhold their votes. No validator
//! can tell such a turn from that of a hostile proposer. But hostile proposers rarely have many turns
//! in a row, so only a series of failures raises the backoff. Only a finalized block lowers it, so
//! hostile validators cannot keep it low during a stall.

use std::time::Duration;

use morrow_types::Network;

use super::delays::{DELAY_BOUND, get_max_delay_estimate};
use crate::io::DeltaPercent;

/// The backoff doubles only up to this delay. While an honest validator is absent, hostile ones can
/// fail every turn and claim to be slow, and their turns after its return then last this long.
const MAX_DOUBLED_DELAY: DeltaPercent = DeltaPercent(400);
/// Beyond that limit, or the delay that the slowest peer explains, the backoff grows by this fraction of
/// the stall's duration. Blocks then still finalize if the round trips miss a cause of delay.
const SLOW_GROWTH_DIVISOR: u32 = 32;

/// The delay estimates that the measured round trips call for.
#[derive(Clone, Copy)]
pub(super) struct MeasuredDelays {
    /// Suffices if the fastest quorum votes.
    pub quorum: Duration,
    /// Suffices whichever active peers vote.
    pub slowest_peer: Duration,
}

pub(super) struct Backoff {
    min_failure_count: u32,
    delay_bound: Duration,
    max_delay: Duration,
    delay: Duration,
    /// The turns that have failed since the last success.
    failure_count: u32,
    failed_at: Duration,
}

impl Backoff {
    pub fn new(network: &Network, min_failure_count: u32) -> Self {
        let delay_bound = network.get_delay(DELAY_BOUND.0);
        Self {
            min_failure_count,
            delay_bound,
            max_delay: get_max_delay_estimate(network),
            delay: delay_bound,
            failure_count: 0,
            failed_at: Duration::ZERO,
        }
    }

    /// Returns the least timeout unit that the failed turns call for.
    pub fn get_delay(&self) -> Duration {
        self.delay
    }

    pub fn record_failure(&mut self, now: Duration, measured: MeasuredDelays) {
        let elapsed = now - std::mem::replace(&mut self.failed_at, now);
        self.failure_count = self.failure_count.saturating_add(1);
        if self.failure_count >= self.min_failure_count {
            // Hostile proposers reach the first step most often, so it is smaller.
            let is_first_step = self.failure_count == self.min_failure_count;
            let step = if is_first_step {
                self.delay / 2
            } else {
                self.delay
            };
            // One turn can span a whole outage.
            let slow_step = (elapsed / SLOW_GROWTH_DIVISOR).min(self.delay / 4);
            self.delay = (self.delay + step)
                .min(measured.slowest_peer)
                .min(MAX_DOUBLED_DELAY.to_duration(self.delay_bound))
                .max(self.delay + slow_step)
                .min(self.max_delay);
        }
    }

    /// `needed_delay` is the least timeout unit with which the turn would have met its deadline.
    pub fn record_success(&mut self, measured: MeasuredDelays, needed_delay: Duration) {
        self.failure_count = 0;
        // Turns vary, so a backoff that is still needed keeps a margin.
        let min_delay = if needed_delay > measured.quorum {
            needed_delay * 2
        } else {
            Duration::ZERO
        };
        self.delay = min_delay
            .clamp(self.delay * 2 / 3, self.delay)
            .max(self.delay_bound);
    }
}
