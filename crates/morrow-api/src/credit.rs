//! Divides the rate of a validator's lane among its submit streams. It has no clock.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::HEARTBEAT_INTERVAL;

/// Other banks together get at least the lane's rate divided by this.
const MIN_SHARE_DIVISOR: u64 = 16;

/// Grants each stream what the others leave unused, and at least an equal share. The streams of the
/// validator's own bank come first.
#[derive(Default)]
pub struct CreditDivider {
    period_started_at: Duration,
    /// By whether the stream is the own bank's and its id, its bytes in the current period.
    byte_counts: BTreeMap<(bool, u64), u64>,
    /// The same for the previous period, in bytes per second.
    rates: BTreeMap<(bool, u64), u64>,
    /// The sum and the number of those rates, for other banks and for the own bank.
    totals: [(u64, u64); 2],
}

impl CreditDivider {
    /// Counts transfers that have arrived on a stream.
    pub fn record_bytes(&mut self, stream_id: u64, is_own_bank: bool, byte_count: usize) {
        *self
            .byte_counts
            .entry((is_own_bank, stream_id))
            .or_default() += byte_count as u64;
    }

    /// Starts a new period of measurement, if one is due at `now`.
    pub fn advance_time(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.period_started_at);
        if elapsed < HEARTBEAT_INTERVAL {
            return;
        }
        (self.period_started_at, self.totals) = (now, Default::default());
        self.rates = std::mem::take(&mut self.byte_counts);
        for (&(is_own_bank, _), rate) in &mut self.rates {
            *rate = *rate * 1000 / elapsed.as_millis() as u64;
            let (total_rate, stream_count) = &mut self.totals[usize::from(is_own_bank)];
            (*total_rate, *stream_count) = (*total_rate + *rate, *stream_count + 1);
        }
    }

    /// Returns the stream's part of `lane_rate`, both in bytes per second.
    pub fn get_credit(&self, stream_id: u64, is_own_bank: bool, lane_rate: u64) -> u64 {
        let reserved_rate = if is_own_bank { 0 } else { self.totals[1].0 };
        let capacity = (lane_rate.saturating_sub(reserved_rate)).max(lane_rate / MIN_SHARE_DIVISOR);
        let (total_rate, stream_count) = self.totals[usize::from(is_own_bank)];
        let rate = self.rates.get(&(is_own_bank, stream_id)).copied();
        let equal_share = capacity.div_ceil(stream_count + u64::from(rate.is_none()));
        equal_share.max(capacity.saturating_sub(total_rate - rate.unwrap_or(0)))
    }
}

#[test]
fn flood_leaves_the_own_bank_everything_and_another_bank_an_equal_share() {
    let mut divider = CreditDivider::default();
    let streams = [(0, true, 400), (1, false, 1_000_000), (2, false, 100)];
    for (stream_id, is_own_bank, byte_count) in streams {
        divider.record_bytes(stream_id, is_own_bank, byte_count);
    }
    for (second, expected) in [(1, [1000, 500, 300]), (2, [1000; 3])] {
        divider.advance_time(Duration::from_secs(second));
        let credits = streams
            .map(|(stream_id, is_own_bank, _)| divider.get_credit(stream_id, is_own_bank, 1000));
        assert_eq!(credits, expected);
    }
}
