//! The block time of proposals of versions 2 and 3. One that was finalized before an upgrade must
//! yield the header that some validators may already have signed.

use std::ops::RangeInclusive;

use super::{
    ClockState, HOUR_MS, MAX_CONFIRMATION_MS, MAX_EARLY_KEY_COUNT, MAX_STALL_MS, get_first_early_ms,
};
use crate::{MAX_ID_LEAD_MS, Network};

/// A step is confirmed after this long, once an id that was created by the new time is ordered.
const CONFIRMATION_MS: u64 = HOUR_MS;

impl ClockState {
    /// Returns the timestamp that the proposal's wall time alone gives its block.
    pub(super) fn follow_network_clock(
        &mut self,
        network: &Network,
        previous_ms: u64,
        proposal_ms: u64,
        count_keys: impl Fn(RangeInclusive<u64>) -> usize,
    ) -> u64 {
        let mut timestamp_ms = previous_ms.saturating_add(1);
        let paused_ms = self.contradiction_count * network.parameters.block_interval_ms;
        if let Some((clock_ms, step_ms)) = self.read_proposal(previous_ms, proposal_ms) {
            // Block time stood still until the clock was set back, and makes up for those blocks.
            let previous_ms = if clock_ms < self.get_network_clock_ms(previous_ms) {
                clock_ms.clamp(previous_ms, previous_ms.saturating_add(paused_ms))
            } else {
                previous_ms
            };
            let advance_ms = self.choose_advance(network, previous_ms, clock_ms, step_ms);
            timestamp_ms = timestamp_ms.max(previous_ms.saturating_add(advance_ms));
            if clock_ms > timestamp_ms
                && self.is_step_confirmed(network, timestamp_ms, clock_ms, count_keys)
            {
                self.total_jump_ms += clock_ms - timestamp_ms;
                (timestamp_ms, self.last_jump_at_ms) = (clock_ms, clock_ms);
            }
            self.set_lag(timestamp_ms, clock_ms);
        }
        self.early_ranges.expire(network, timestamp_ms);
        timestamp_ms
    }

    /// Returns the later of `timestamp_ms` and the proposal's `witnessed_ms`. A start under wrong
    /// clocks looks like an outage, so retention counts the difference as a jump.
    pub(super) fn reach_witnessed_time(
        &mut self,
        network: &Network,
        timestamp_ms: u64,
        witnessed_ms: u64,
    ) -> u64 {
        let Some(jump_ms @ 1..) = witnessed_ms.checked_sub(timestamp_ms) else {
            return timestamp_ms;
        };
        if jump_ms > MAX_STALL_MS {
            self.total_jump_ms += jump_ms;
            self.last_jump_at_ms = witnessed_ms;
        }
        self.lag_ms = self.lag_ms.saturating_sub_unsigned(jump_ms).max(0);
        if self.lag_ms == 0 {
            self.steady_ms = 0;
        }
        self.early_ranges.expire(network, witnessed_ms);
        witnessed_ms
    }

    /// Returns how far block time advances, and charges that to the step budget.
    fn choose_advance(
        &mut self,
        network: &Network,
        previous_ms: u64,
        clock_ms: u64,
        step_ms: u64,
    ) -> u64 {
        let budget_ms = network.get_step_budget_ms().saturating_sub(self.spent_ms);
        let elapsed_ms = if step_ms <= budget_ms {
            self.steady_ms += step_ms;
            step_ms
        } else {
            self.steady_ms = 0;
            0
        };
        let advance_ms = match clock_ms.checked_sub(previous_ms) {
            Some(distance_ms) if distance_ms <= budget_ms => distance_ms,
            Some(_) => elapsed_ms,
            // The clocks catch up with a block time that is ahead, and keys still leave the window.
            None => elapsed_ms / 2,
        };
        if advance_ms > MAX_STALL_MS {
            self.spent_ms += advance_ms;
        }
        self.spent_ms = self.spent_ms.saturating_sub(network.get_budget_refill_ms());
        advance_ms
    }

    fn is_step_confirmed(
        &self,
        network: &Network,
        timestamp_ms: u64,
        clock_ms: u64,
        count_keys: impl Fn(RangeInclusive<u64>) -> usize,
    ) -> bool {
        let lifetime_ms = network.parameters.transfer_lifetime_ms;
        let first_early_ms = get_first_early_ms(timestamp_ms);
        let first_recent_ms =
            first_early_ms.max(clock_ms.saturating_sub(lifetime_ms + MAX_ID_LEAD_MS));
        let last_ms = clock_ms.saturating_add(MAX_ID_LEAD_MS);
        // For one lifetime, early keys take no more memory than any others would.
        self.steady_ms >= MAX_CONFIRMATION_MS
            || (self.steady_ms >= CONFIRMATION_MS && count_keys(first_recent_ms..=last_ms) > 0)
            || (self.steady_ms >= lifetime_ms
                && count_keys(first_early_ms..=last_ms) >= MAX_EARLY_KEY_COUNT)
    }
}
