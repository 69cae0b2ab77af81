//! When this validator expects the next proposal. It is a local judgement; see `ready`.
//!
//! Only a finalized block that leaves no overdue tip behind restarts the pace. A failed, an
//! unfinalized or a censoring block therefore buys its leader no idle interval.

use std::time::Duration;

use morrow_types::{Proposal, View};

use crate::context::{Context, Load};
use crate::timing::LATE_BLOCK_DELAY;

/// From this many late blocks without a break in the strict timings, the interval is shortened.
const SUSTAINED_LATE_COUNT: u32 = 3;

/// A strict period lasts this many times as long if the previous one ended within that time. Hostile
/// leaders who stall whenever one has ended then delay under 1% of the transfers.
const REPEATED_STRICT_FACTOR: u32 = 4;

/// What a proposal means for the pace, judged when it arrived.
#[derive(Clone, Copy)]
pub(super) struct BlockTiming {
    /// The pace time that it sets if it is finalized. `None` if it omits an overdue tip.
    pub next_at: Option<Duration>,
}

impl BlockTiming {
    /// Blocks aim at multiples of the interval on the proposer's clock, so an early or a late
    /// block does not move later ones. A wrong clock can shorten the wait, but never lengthen it.
    pub fn new(
        context: &Context,
        proposal: &Proposal,
        interval_ms: u64,
        is_complete: bool,
    ) -> Self {
        let tolerance_ms = interval_ms / 8;
        let phase_ms = proposal.timestamp_ms.saturating_add(tolerance_ms) % interval_ms;
        let wait_ms = interval_ms - phase_ms.saturating_sub(tolerance_ms);
        let age = Duration::from_millis(context.unix_ms.saturating_sub(proposal.timestamp_ms));
        let next_at = (context.now + Duration::from_millis(wait_ms))
            .saturating_sub(age.min(context.get_delay(100)));
        Self {
            next_at: is_complete.then_some(next_at),
        }
    }
}

#[derive(Default)]
pub(super) struct Pace {
    /// Set by the latest finalized complete block. `None` until this run has seen one.
    next_at: Option<Duration>,
    /// A notarized view, and until when its finalization is awaited.
    awaited: Option<(View, Duration)>,
    /// The pace time that the latest proposal would set, while it can still be finalized in time.
    provisional_at: Option<Duration>,
    strict_until: Duration,
    /// How long the strict timings outlast each cause in the current strict period.
    strict_duration: Duration,
    /// The pace time of the latest late block.
    late_at: Option<Duration>,
    /// The late blocks since the strict timings began.
    late_count: u32,
}

impl Pace {
    pub fn is_strict(&self, context: &Context) -> bool {
        context.now < self.strict_until
    }

    pub fn extend_strict_period(&mut self, context: &Context) {
        if !self.is_strict(context) {
            let duration = context.get_block_interval() * context.timing.strict_interval_count;
            let long_duration = duration * REPEATED_STRICT_FACTOR;
            let is_repeated =
                !self.strict_until.is_zero() && context.now < self.strict_until + long_duration;
            self.strict_duration = if is_repeated { long_duration } else { duration };
            self.late_count = 0;
        }
        self.strict_until = context.now + self.strict_duration;
    }

    /// Returns the block interval. While blocks keep coming late, a shorter one leaves fewer
    /// transfers waiting when a stall begins. A busy machine keeps the full one.
    pub fn get_interval_ms(&self, context: &Context) -> u64 {
        let interval_ms = context.network.parameters.block_interval_ms;
        let short_ms = context
            .get_delay(context.timing.strict_interval)
            .as_millis() as u64;
        let is_shortened = self.is_strict(context)
            && self.late_count >= SUSTAINED_LATE_COUNT
            && context.load != Load::Heavy
            && context.get_overload_slack().is_zero();
        match interval_ms.checked_div(short_ms) {
            Some(divisor) if is_shortened => interval_ms / divisor.max(1),
            _ => interval_ms,
        }
    }

    pub fn observe_proposal(&mut self, timing: BlockTiming) {
        self.provisional_at = timing.next_at;
    }

    /// `notarized` is `None` for a nullified view, and holds `None` if the proposal is not held.
    pub fn end_view(
        &mut self,
        context: &Context,
        view: View,
        notarized: Option<Option<BlockTiming>>,
        started_at: Option<Duration>,
    ) {
        let slack = context.get_overload_slack();
        if self.next_at.is_some_and(|next_at| {
            context.now > next_at + context.get_delay(LATE_BLOCK_DELAY) + slack
        }) {
            self.extend_strict_period(context);
            self.late_count =
                (self.late_count).saturating_add(u32::from(self.late_at != self.next_at));
            self.late_at = self.next_at;
        }
        let Some(timing) = notarized else {
            self.provisional_at = self.provisional_at.filter(|_| self.awaited.is_some());
            return;
        };
        let strict_wait = context.get_delay(context.timing.strict_finalization_wait);
        let wait = match started_at {
            _ if !self.is_strict(context) => context.get_delay(context.timing.finalization_wait),
            Some(started_at) if context.now > started_at + strict_wait + slack => Duration::ZERO,
            _ => strict_wait,
        };
        let limit = timing.map_or(Duration::MAX, |timing| timing.next_at.unwrap_or_default());
        let until = context.now + wait + slack;
        // With a short interval, the wait covers it anyway, and the finalization often comes later.
        // With a long one, leaders could chain unfinalized blocks of which none counts as late.
        let is_short =
            context.get_block_interval() <= context.get_delay(context.timing.finalization_wait);
        if is_short && limit <= until && limit > context.now {
            self.next_at = self.next_at.max(Some(limit));
        }
        self.awaited = Some((view, limit.min(until)));
    }

    /// Applies the highest finalized block, whose `timing` is known once its proposal is held.
    pub fn update(
        &mut self,
        context: &mut Context,
        finalized_view: View,
        timing: Option<BlockTiming>,
    ) {
        self.next_at = self.next_at.max(timing.and_then(|timing| timing.next_at));
        let Some((view, until)) = self.awaited else {
            return;
        };
        if view <= finalized_view && timing.is_some() {
            self.awaited = None;
        } else if context.is_due(until) {
            self.awaited = None;
            self.provisional_at = None;
        }
    }

    fn get_due_time(&self) -> Duration {
        self.next_at
            .max(self.awaited.map(|(_, until)| until))
            .unwrap_or_default()
    }

    pub fn is_proposal_due(&self, context: &mut Context) -> bool {
        context.is_due(self.get_due_time())
    }

    /// The wait is short enough that the block still counts for its own interval.
    pub fn is_batch_wait_over(&self, context: &mut Context) -> bool {
        let wait = context
            .get_delay(context.timing.batch_wait)
            .min(context.get_block_interval() * 3 / 4);
        context.is_due(self.next_at.unwrap_or_default() + wait)
    }

    /// The delay runs from the pace time, so views that follow a failure do not pay it again.
    pub fn is_ready_due(&self, context: &mut Context, entered_at: Duration) -> bool {
        let delay = if self.is_strict(context) {
            0
        } else {
            context.timing.ready_delay
        };
        let ready_at = self.next_at.unwrap_or(entered_at)
            + context.get_delay(delay)
            + context.get_overload_slack();
        context.is_due(ready_at.max(self.get_due_time()))
    }

    /// Returns the best estimate of the next proposal's time, which may be in the past.
    pub fn get_expected_time(&self, now: Duration) -> Option<Duration> {
        self.provisional_at
            .filter(|time| *time > now)
            .max(self.next_at)
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::KeyError;

    use super::*;
    use crate::fetch::tests::create_context;

    #[test]
    fn unfinalized_block_does_not_move_the_pace_time_of_a_long_interval() -> Result<(), KeyError> {
        let mut context = create_context()?;
        let create_timing = |ms| BlockTiming {
            next_at: Some(Duration::from_millis(ms)),
        };
        let mut pace = Pace::default();
        pace.update(&mut context, View(1), Some(create_timing(1000)));
        // The leader's timestamp puts the next pace time just inside the wait for a finalization.
        context.now = Duration::from_millis(1290);
        pace.end_view(&context, View(2), Some(Some(create_timing(1680))), None);
        context.now = Duration::from_millis(1970);
        pace.end_view(&context, View(3), None, None);
        assert!(pace.is_strict(&context));
        Ok(())
    }
}
