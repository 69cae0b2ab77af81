//! Tells a lasting overload from a burst or a stall, and then gives up the excess.
//!
//! The backlog of a burst or a stall drains by itself. That of an overload only grows, until every
//! transfer waits for the whole timeout.

use std::ops::Range;
use std::time::Duration;

use super::Submitter;

/// In attempt timeouts. An overload lasts once transfers have found every validator full for this
/// long. No copies are sent for as long afterwards.
const OVERLOAD_FACTOR: u32 = 2;
/// In units of Δ, how long a transfer may wait for capacity in a lasting overload.
const MAX_OVERLOAD_WAIT: u32 = 2;

/// The latest period in which transfers waited because every healthy validator was full.
pub type Saturation = Option<Range<Duration>>;

/// The number of consecutive periods with a deficit that make an overload. A load that starts, or a
/// stall that ends, can cause two.
const MIN_DEFICIT_PERIODS: u32 = 3;

/// Compares receipts with submissions, in periods of one attempt timeout. Among many validators, one
/// is nearly always due for another try, so an overload need not find all of them full at once.
#[derive(Default)]
pub struct ReceiptDeficit {
    started_at: Duration,
    pub last_submitted_at: Duration,
    pub submission_count: u64,
    pub receipt_count: u64,
    pub refusal_count: u64,
    period_count: u32,
}

impl ReceiptDeficit {
    /// Starts another period if the current one has ended.
    pub fn update_period(&mut self, now: Duration, period: Duration) {
        if now < self.started_at + period {
            return;
        }
        let has_deficit = now < self.started_at + 2 * period
            && (1..self.submission_count * 9 / 10).contains(&self.receipt_count)
            && self.refusal_count > self.submission_count / 10;
        *self = Self {
            started_at: now,
            period_count: if has_deficit {
                self.period_count + 1
            } else {
                0
            },
            ..Self::default()
        };
    }

    fn is_lasting(&self) -> bool {
        self.period_count >= MIN_DEFICIT_PERIODS
    }
}

impl<C> Submitter<C> {
    pub(super) fn is_overloaded(&self, now: Duration) -> bool {
        let period = OVERLOAD_FACTOR * self.config.attempt_timeout;
        self.deficit.is_lasting()
            || (self.saturation.as_ref()).is_some_and(|saturation| now < saturation.end + period)
    }

    /// Returns whether no receipt has arrived for an attempt timeout.
    pub(super) fn is_stalled(&self, now: Duration) -> bool {
        now > self.progress_at + self.config.attempt_timeout
    }

    /// Records that no validator can take the waiting transfer `tag`.
    pub(super) fn record_saturation(&mut self, now: Duration, tag: u64) {
        if now <= self.pending[&tag].submitted_at + self.get_tick_interval()
            || !self.links.iter().any(|link| self.is_healthy(now, link))
        {
            return;
        }
        let max_gap = self.config.attempt_timeout / 2;
        let continued = (self.saturation.take())
            .filter(|saturation| now < saturation.end + max_gap && !self.is_stalled(now));
        self.saturation = Some(continued.map_or(now, |saturation| saturation.start)..now);
    }

    /// Returns whether the waiting transfer `tag` is the excess of a lasting overload.
    pub(super) fn is_excess(&self, now: Duration, tag: u64) -> bool {
        let period = OVERLOAD_FACTOR * self.config.attempt_timeout;
        let max_wait = MAX_OVERLOAD_WAIT * self.get_delay_bound();
        let is_lasting = |saturation: &Range<Duration>| {
            now < saturation.end + max_wait && now >= saturation.start + period
        };
        // Without new submissions, any backlog drains.
        self.config.sheds_overload
            && now < self.deficit.last_submitted_at + self.config.attempt_timeout
            && (self.deficit.is_lasting() || self.saturation.as_ref().is_some_and(is_lasting))
            && now >= self.pending[&tag].submitted_at + max_wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each period has 1,000 submissions, and the given receipts and refusals.
    fn is_lasting_after(periods: &[(u64, u64)]) -> bool {
        let (mut deficit, period) = (ReceiptDeficit::default(), Duration::from_millis(1800));
        for (number, counts) in (1..).zip(periods) {
            deficit.submission_count = 1000;
            (deficit.receipt_count, deficit.refusal_count) = *counts;
            deficit.update_period(number * period, period);
        }
        deficit.is_lasting()
    }

    #[test]
    fn three_periods_of_missing_receipts_and_refusals_are_an_overload() {
        assert!(!is_lasting_after(&[(700, 300); 2]));
        assert!(is_lasting_after(&[(700, 300); 3]));
    }

    #[test]
    fn stalls_draining_backlogs_and_delays_without_refusals_end_an_overload() {
        for last in [(0, 900), (2500, 900), (700, 0)] {
            assert!(!is_lasting_after(&[
                (700, 300),
                (700, 300),
                (700, 300),
                last
            ]));
        }
    }
}
