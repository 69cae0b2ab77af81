//! Lowers the timeouts of guarded views when an outage ends.
//!
//! Those timeouts grow with age and rank, and hostile validators can raise both while an honest one
//! is absent. The return of a peer therefore restarts the growth.

use std::time::Duration;

use morrow_types::ValidatorIndex;

use super::delays::RESEND_PERIOD;
use crate::io::{Context, DeltaPercent, TokenBucket};

/// After a reset, the limit grows by one unscaled timeout in this time, which is that of three ranks.
const GROWTH_PERIOD: DeltaPercent = DeltaPercent(1500);
/// A peer causes two resets, and then one in this time. Hostile peers that leave and return could
/// otherwise keep the timeouts too short for a network that is slower than Δ.
const RESET_INTERVAL: DeltaPercent = DeltaPercent(3_600_000);
/// Real delays do not shrink with Δ.
const MIN_RESET_INTERVAL: Duration = Duration::from_secs(3600);

pub(super) struct TimeoutLimit {
    reset_at: Duration,
    budgets: Vec<TokenBucket>,
}

impl TimeoutLimit {
    pub fn new(io: &Context) -> Self {
        Self {
            reset_at: io.now,
            budgets: vec![TokenBucket::default(); io.network.validator_count],
        }
    }

    /// Call on the first message of `peer`, and on the first after it was inactive.
    pub fn record_return(&mut self, io: &Context, peer: ValidatorIndex) {
        let budget = &mut self.budgets[peer.as_usize()];
        let interval = io.get_delay(RESET_INTERVAL).max(MIN_RESET_INTERVAL);
        // Peers that return together share one reset.
        if io.now >= self.reset_at + io.get_delay(RESEND_PERIOD)
            && io.now >= budget.get_ready_time(interval)
        {
            budget.charge_time(io.now, interval);
            self.reset_at = io.now;
        }
    }

    /// Returns the most that `timeout` may be scaled to, if it runs from `started_at`.
    pub fn get_limit(&self, io: &Context, timeout: DeltaPercent, started_at: Duration) -> Duration {
        let elapsed = started_at.saturating_sub(self.reset_at);
        let factor = elapsed.as_nanos() / io.get_delay(GROWTH_PERIOD).as_nanos();
        (io.get_delay(timeout)).saturating_mul(u32::try_from(factor).unwrap_or(u32::MAX).max(1))
    }
}
