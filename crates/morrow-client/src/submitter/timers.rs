//! Decides what an overdue receipt means.
//!
//! A stalled or overloaded network delays every validator alike, and resending then only adds
//! load. So a validator is blamed, and its transfers are resent in bulk, only once it is overtaken:
//! a transfer that was sent later has its receipt on time, as do most others. Other resends draw on
//! a small budget.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_api::HEARTBEAT_INTERVAL;
use morrow_types::ValidatorIndex;

use super::Submitter;
use super::config::compute_attempt_timeout;
use super::link::{Attempt, Link};
use super::routing::MAX_STALL_IN_FLIGHT;
use crate::{Outcome, UnknownCause};

/// An overtaken validator that still delivers older transfers keeps one for this many attempt
/// timeouts.
const BACKLOG_TIMEOUT_FACTOR: u32 = 4;
/// An attempt is stale after this many attempt timeouts. An overtaken validator that delivers
/// nothing loses its stale attempts whatever the budget.
pub const STALE_FACTOR: u32 = 2;
/// Honest validators deliver the receipts of one block within this many Δ of each other.
const RECEIPT_SPREAD: u32 = 3;

/// A validator with no receipt in the latest block is overdue at once if that block has a transfer
/// that was sent this many Δ later. Honest lanes close for a block within 2Δ of each other.
const OMISSION_MARGIN: u32 = 4;

/// A validator that still delivers is overtaken only by transfers that were sent this many Δ later.
/// Under heavy load, a busy lane closes for a block that much earlier than a quiet one.
const BACKLOG_MARGIN: u32 = 6;

/// In tick intervals, the longest time between the ticks of a client that is not stalled.
const MAX_TICK_GAP: u32 = 4;

/// What to do with the attempts at one validator.
enum RetryAction {
    Wait,
    ResendOne,
    ResendAll,
}

/// Tracks the latest send time among the transfers whose receipt came on time.
#[derive(Debug, Default)]
pub struct Frontier {
    /// `(received_at, sent_at)` of recent advances, ascending in both.
    recent: VecDeque<(Duration, Duration)>,
    confirmed_sent_at: Duration,
    confirmed_received_at: Duration,
}

impl Frontier {
    pub fn record_delivery(&mut self, now: Duration, sent_at: Duration) {
        match self.recent.back_mut() {
            Some((_, latest)) if sent_at <= *latest => {}
            Some((received_at, latest)) if *received_at == now => *latest = sent_at,
            _ => self.recent.push_back((now, sent_at)),
        }
    }

    /// Counts the receipts that arrived by `cutoff`.
    fn confirm_receipts(&mut self, cutoff: Duration) {
        while let Some((received_at, sent_at)) = self
            .recent
            .pop_front_if(|(received_at, _)| *received_at <= cutoff)
        {
            self.confirm_delivery(received_at, sent_at);
        }
    }

    pub fn confirm_delivery(&mut self, received_at: Duration, sent_at: Duration) {
        if sent_at > self.confirmed_sent_at {
            (self.confirmed_sent_at, self.confirmed_received_at) = (sent_at, received_at);
        }
    }
}

/// Recent receipts and resends, as counts that decay over one attempt timeout.
#[derive(Debug, Default)]
pub struct LatenessCounts {
    on_time: f64,
    late: f64,
}

impl LatenessCounts {
    /// A resend counts as this fraction of a late receipt, so that bulk resends limit themselves.
    const RESEND_WEIGHT: f64 = 0.25;
    /// The count that remains of one receipt after two attempt timeouts.
    const MIN_ON_TIME: f64 = 0.14;

    pub fn record_receipt(&mut self, is_on_time: bool) {
        *if is_on_time {
            &mut self.on_time
        } else {
            &mut self.late
        } += 1.0;
    }

    fn decay(&mut self, elapsed: Duration, period: Duration) {
        let factor = period.div_duration_f64(period + elapsed);
        (self.on_time, self.late) = (self.on_time * factor, self.late * factor);
    }

    pub fn is_mostly_late(&self) -> bool {
        self.late > self.on_time + Self::MIN_ON_TIME
    }

    /// Returns whether most receipts are on time, which shows capacity for resends.
    pub fn has_spare_capacity(&self) -> bool {
        self.on_time > self.late + Self::MIN_ON_TIME
    }
}

impl<C> Submitter<C> {
    pub(super) fn get_tick_interval(&self) -> Duration {
        (self.get_delay_bound() / 4).clamp(Duration::from_millis(5), HEARTBEAT_INTERVAL / 4)
    }

    fn update_delay_estimate(&mut self) {
        let estimate = (self.delay_estimates.select_estimate().unwrap_or_default())
            .max(self.get_delay_bound());
        let previous = std::mem::replace(&mut self.delay_estimate, estimate);
        self.config.attempt_timeout = self.config.attempt_timeout
            + compute_attempt_timeout(&self.network, estimate)
            - compute_attempt_timeout(&self.network, previous);
    }

    pub(super) fn handle_tick(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(self.ticked_at);
        (self.ticked_at, self.is_blocked) = (now, false);
        self.update_delay_estimate();
        self.update_group_size(now);
        self.budgets.add_time(elapsed);
        // A late tick shows a stall of the client, and no pause of its load.
        self.measure_pause(now, elapsed.min(MAX_TICK_GAP * self.get_tick_interval()));
        self.lateness.decay(elapsed, self.config.attempt_timeout);
        if elapsed > HEARTBEAT_INTERVAL && !self.pending.is_empty() {
            // The client itself was stalled, so silence in that time says nothing about validators.
            for last_received_at in self
                .links
                .iter_mut()
                .filter_map(|link| link.last_received_at.as_mut())
            {
                *last_received_at = now.min(*last_received_at + elapsed);
            }
        }
        let cutoff = now.saturating_sub(RECEIPT_SPREAD * self.delay_estimate);
        self.frontier.confirm_receipts(cutoff);
        (self.late_frontier).confirm_receipts(now.saturating_sub(self.config.attempt_timeout));
        self.confirm_contested_receipts(now, cutoff);
        self.compare_validators(now);
        self.finish_timed_out(now);
        self.shed_excess(now);
        let has_healthy = self.links.iter().any(|link| self.is_healthy(now, link));
        while let Some(&(_, tag)) = self.delayed.first().filter(|(due_at, _)| *due_at <= now) {
            self.delayed.pop_first();
            if self.pending.get(&tag).is_some() {
                self.waiting.insert(tag);
            }
        }
        // The start rotates, so that no validator's transfers always get the last of the budget.
        for offset in 0..self.links.len() {
            let index = (self.cursor + offset) % self.links.len();
            let validator = ValidatorIndex(index as u16);
            let is_silent =
                has_healthy && !self.links[index].is_responsive(now, self.config.silence_timeout);
            self.retry_overdue(now, validator, is_silent);
            self.send_queued_copies(now, validator);
        }
        self.limit_withholding_validators(now);
    }

    /// Limits those that have withheld transfers to probes, as long as another validator delivers.
    fn limit_withholding_validators(&mut self, now: Duration) {
        let period = BACKLOG_TIMEOUT_FACTOR * self.config.attempt_timeout;
        let is_any_delivering = self.links.iter().any(|link| {
            link.has_delivered_within(now, period)
                && !link.has_withheld
                && link.is_ready
                && self.is_usable(now, link)
        });
        for link in &mut self.links {
            link.is_limited_to_probes = link.has_withheld && is_any_delivering;
        }
    }

    fn finish_timed_out(&mut self, now: Duration) {
        while let Some((tag, pending)) = self.pending.get_first()
            && now.saturating_sub(pending.submitted_at) >= self.config.timeout
        {
            self.finish(tag, Outcome::Unknown(pending.cause));
        }
        while let Some(&(_, tag)) = self.early_deadlines.first().filter(|it| it.0 <= now) {
            self.early_deadlines.pop_first();
            if let Some(pending) = self.pending.get(&tag) {
                self.finish(tag, Outcome::Unknown(pending.cause));
            }
        }
    }

    fn retry_overdue(&mut self, now: Duration, validator: ValidatorIndex, is_silent: bool) {
        while let Some(&attempt) = self.links[validator.as_usize()].attempts.front() {
            if self.is_awaited(&attempt) {
                let is_evicted = attempt.sent_at < self.links[validator.as_usize()].evicted_before;
                let is_stale = now >= attempt.sent_at + STALE_FACTOR * self.config.attempt_timeout;
                let is_expired = is_stale && now > self.pending[&attempt.tag].expires_at;
                let action = match is_silent {
                    // A validator answers an expired id from storage, so its copy adds no load to a lane.
                    _ if is_expired && self.budgets.bulk.take_token() => RetryAction::ResendOne,
                    _ if is_evicted && (is_stale || self.budgets.bulk.take_token()) => {
                        RetryAction::ResendOne
                    }
                    _ if is_evicted => RetryAction::Wait,
                    true if self.lateness.has_spare_capacity() => RetryAction::ResendAll,
                    true if self.budgets.speculative.take_token() => RetryAction::ResendOne,
                    true => RetryAction::Wait,
                    false => self.evaluate_attempt(now, validator, attempt),
                };
                match action {
                    RetryAction::Wait => return,
                    RetryAction::ResendOne => self.retry(now, attempt.tag, UnknownCause::NoAnswer),
                    RetryAction::ResendAll => {
                        let count = self.links[validator.as_usize()].in_flight_count;
                        self.lateness.late += LatenessCounts::RESEND_WEIGHT * count as f64;
                        self.suspend(now, validator, attempt.sent_at, false);
                        self.links[validator.as_usize()].evicted_before =
                            now + Duration::from_nanos(1);
                        continue;
                    }
                }
            }
            self.links[validator.as_usize()].attempts.pop_front();
        }
    }

    /// Returns whether other validators have delivered much later transfers than one of `sent_at`,
    /// whose validator `is_delivering` or not. Late receipts count, since an overload may have no others.
    fn is_withheld(&self, now: Duration, sent_at: Duration, is_delivering: bool) -> bool {
        let timeout = self.config.attempt_timeout;
        let margin = if is_delivering {
            STALE_FACTOR * timeout
        } else {
            BACKLOG_MARGIN * self.delay_estimate
        };
        now >= sent_at + STALE_FACTOR * timeout
            && self.late_frontier.confirmed_sent_at > sent_at + margin
            && !self.is_stalled(now)
    }

    /// Returns whether the first block after a long stall has ordered none of the few transfers that
    /// `link` has held since `sent_at`. Its receipts are all late, so they overtake nothing.
    fn has_missed_first_block(&self, now: Duration, link: &Link, sent_at: Duration) -> bool {
        self.resumed_at >= sent_at + BACKLOG_MARGIN * self.delay_estimate
            && now >= self.resumed_at + RECEIPT_SPREAD * self.delay_estimate
            && link.in_flight_count <= MAX_STALL_IN_FLIGHT
            && !link.has_delivered_within(now, now - sent_at)
            && !self.is_stalled(now)
    }

    /// Evaluates the oldest attempt at `validator`. It may suspend the validator or charge the budget.
    fn evaluate_attempt(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        Attempt { tag, sent_at, .. }: Attempt,
    ) -> RetryAction {
        let timeout = self.config.attempt_timeout;
        // A validator with a backlog has receipts in every block in which others have them.
        let spread = RECEIPT_SPREAD * self.delay_estimate;
        let since_latest_block = now.saturating_sub(self.frontier.confirmed_received_at) + spread;
        let is_backlog = self.links[validator.as_usize()].has_backlog(
            now,
            sent_at,
            timeout.min(since_latest_block),
        );
        // Waiting out the timeout could cost the resend one more block.
        let is_omitted = !is_backlog
            && self.lateness.has_spare_capacity()
            && self.frontier.confirmed_sent_at > sent_at + OMISSION_MARGIN * self.delay_estimate;
        if now < sent_at + timeout && !is_omitted {
            return RetryAction::Wait;
        }
        if self.has_missed_first_block(now, &self.links[validator.as_usize()], sent_at) {
            return RetryAction::ResendAll;
        }
        let is_delivering =
            self.links[validator.as_usize()].has_delivered_within(now, STALE_FACTOR * timeout);
        if self.is_withheld(now, sent_at, is_delivering) {
            self.links[validator.as_usize()].record_withholding(now + STALE_FACTOR * timeout);
            // Resending a queue that moves would only duplicate it, but an overload sheds it.
            if !is_delivering || self.is_excess(now, tag) {
                return RetryAction::ResendAll;
            }
        }
        if is_backlog && self.is_saturated(now) {
            return RetryAction::Wait;
        }
        let margin = if is_backlog { BACKLOG_MARGIN } else { 1 };
        if self.frontier.confirmed_sent_at > sent_at + margin * self.delay_estimate {
            self.suspend(now, validator, sent_at, false);
            // While all others are full, a transfer would otherwise return to it before it is stale.
            if !is_backlog && self.pending[&tag].other_holders.contains(&validator) {
                self.links[validator.as_usize()].record_withholding(now + STALE_FACTOR * timeout);
            }
            let is_faster =
                |link: &Link| link.on_time_sent_at > sent_at && self.is_healthy(now, link);
            if self.lateness.has_spare_capacity() && self.links.iter().any(is_faster) {
                return match is_backlog {
                    // Its newer transfers would miss one more block while each became overdue.
                    false => RetryAction::ResendAll,
                    true if now >= sent_at + timeout * BACKLOG_TIMEOUT_FACTOR
                        && self.budgets.bulk.take_token() =>
                    {
                        RetryAction::ResendOne
                    }
                    true => RetryAction::Wait,
                };
            }
        }
        if now >= sent_at + STALE_FACTOR * timeout {
            self.links[validator.as_usize()].schedule_bypass(now, timeout);
        }
        let is_allowed = if is_backlog {
            self.links[validator.as_usize()].allow_comparison(now, timeout)
        } else {
            self.budgets.speculative.take_token()
        };
        if is_allowed {
            RetryAction::ResendOne
        } else {
            RetryAction::Wait
        }
    }
}
