//! Chooses the validator for each attempt.

use std::time::Duration;

use morrow_api::BusyReason;
use morrow_types::ValidatorIndex;

use super::link::{Attempt, Link};
use super::pacer::QueueState;
use super::sparse_set::SparseSet;
use super::timers::STALE_FACTOR;
use super::{InFlight, Output, Pending, Submitter};
use crate::UnknownCause;

/// A transfer is retried without delay until it has had this many attempts.
const IMMEDIATE_ATTEMPT_COUNT: u32 = 4;
/// The delay before a later attempt doubles from Δ up to 2 to this power times Δ.
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// Proven validators are preferred only if there are this many, or the first to deliver would get
/// all further transfers.
const MIN_PROVEN_COUNT: usize = 4;
/// At most one of this many transfers probes a suspended or unproven validator other than its
/// preferred one.
const PROBE_INTERVAL: u64 = 512;

/// In units of Δ, how long unused credit lasts. A lane's bucket and its queue hold about as much.
const CREDIT_BURST_PERIOD: u32 = 4;

/// In units of Δ, the expected delay in a filling queue. The preferred validator's costs less,
/// because a bank has more reason to trust it than one that has delivered nothing.
const PREFERRED_QUEUE_COST: u32 = 1;
const UNPROVEN_COST: u32 = 2;
const QUEUE_COST: u32 = 3;
/// In units of Δ. It exceeds the sum of the costs above, so a withholding validator is a last choice.
const WITHHOLDING_COST: u32 = 6;

/// In a long stall, a validator that holds this many transfers gets no more that prefer another.
/// Honest validators refuse once they are full, so those that never answer would get all the rest.
pub const MAX_STALL_IN_FLIGHT: usize = 32;

/// The consecutive transfers that have gone to the validator at the cursor. A group shares
/// one search and, in the driver, one packet. If every transfer needed its own, a busy client would
/// fall seconds behind in reading its answers.
#[derive(Clone, Copy)]
pub struct SendGroup {
    size: usize,
    /// The validator's cost when the search chose it.
    cost: Duration,
}

impl<C> Submitter<C> {
    /// Counts the proven validators, and derives the tolerance from their median lag, which a
    /// hostile minority cannot raise above that of an honest validator.
    pub(super) fn compare_validators(&mut self, now: Duration) {
        let proven =
            (self.links.iter()).filter(|link| link.is_proven && self.is_healthy(now, link));
        let mut lags: Vec<_> = proven.map(|link| link.peak_lag.get_lag(now)).collect();
        lags.sort_unstable();
        self.proven_count = lags.len();
        let median = lags.get(lags.len() / 2).copied().unwrap_or_default();
        self.lag_tolerance = median + self.get_delay_bound();
        for link in &mut self.links {
            link.is_proven &= link.peak_lag.get_lag(now) <= self.lag_tolerance;
        }
    }

    /// Returns whether the validator may be sent a transfer that prefers another. In a stall every
    /// validator refuses, so asking one again draws on the budget for probes.
    fn is_open(&self, now: Duration, link: &Link) -> bool {
        self.is_usable(now, link)
            && link.has_capacity(now)
            && (!self.is_stall_probe(now, link) || self.budgets.stall_probes.has_token())
            && (link.in_flight_count < MAX_STALL_IN_FLIGHT || !self.is_long_stall(now))
    }

    pub(super) fn is_long_stall(&self, now: Duration) -> bool {
        now > self.progress_at + STALE_FACTOR * self.config.attempt_timeout
    }

    fn is_stall_probe(&self, now: Duration, link: &Link) -> bool {
        link.pacer.is_refusing() && self.is_stalled(now)
    }

    /// Returns the delay that a transfer risks at a validator other than its preferred one.
    fn estimate_cost(&self, now: Duration, link: &Link) -> Duration {
        let is_unproven = !link.is_proven || self.proven_count < MIN_PROVEN_COUNT;
        let is_filling = link.pacer.get_queue_state(now) != QueueState::Empty;
        let cost = UNPROVEN_COST * u32::from(is_unproven)
            + QUEUE_COST * u32::from(is_filling)
            + WITHHOLDING_COST * u32::from(self.is_withholding(now, link));
        cost * self.get_delay_bound()
            + link
                .peak_lag
                .get_lag(now)
                .saturating_sub(self.lag_tolerance)
    }

    pub(super) fn is_usable(&self, now: Duration, link: &Link) -> bool {
        link.is_responsive(now, self.config.silence_timeout) && !link.is_ignored(now)
    }

    pub(super) fn is_healthy(&self, now: Duration, link: &Link) -> bool {
        self.is_usable(now, link) && link.is_ready && !link.is_suspended()
    }

    /// Sends the next waiting transfer that a validator can take.
    pub(super) fn send_next_waiting(&mut self, now: Duration) {
        while let Some(&oldest_tag) = self.waiting.first() {
            if self.is_excess(now, oldest_tag) {
                return self.shed_transfer(oldest_tag);
            }
            if self.is_blocked {
                return;
            }
            let tag = self.choose_waiting_tag(now, oldest_tag);
            let pending = &self.pending[&tag];
            if now < pending.resumes_at {
                self.delayed.insert((pending.resumes_at, tag));
                self.waiting.remove(&tag);
                continue;
            }
            if let Some(validator) = self.choose_validator(now, tag, pending) {
                // A ceiling rises within a round trip. Asking a validator that has left this
                // transfer unanswered would risk another timeout.
                if pending.other_holders.contains(&validator)
                    && self.links.iter().any(|link| link.pacer.is_at_ceiling(now))
                {
                    self.is_blocked = true;
                    return;
                }
                self.waiting.remove(&tag);
                return self.send(now, tag, validator);
            }
            if self
                .find_validator(now, pending.preferred, &SparseSet::Empty)
                .is_none()
            {
                self.is_blocked = true;
                return self.record_blocked_transfer(now, oldest_tag);
            }
            // Only this transfer is blocked: every available validator has said that it expired.
            self.waiting.remove(&tag);
            self.delayed
                .insert((now + self.config.attempt_timeout, tag));
        }
    }

    fn choose_validator(
        &self,
        now: Duration,
        tag: u64,
        pending: &Pending<C>,
    ) -> Option<ValidatorIndex> {
        let (preferred, is_new) = (pending.preferred, pending.attempt_count == 0);
        let is_probe_due = |link: &Link| {
            link.is_probe_due(now)
                && link.is_ready
                && link.has_capacity(now)
                && self.is_usable(now, link)
        };
        let preferred_link = self.links.get(preferred.as_usize());
        if is_new && preferred_link.is_some_and(is_probe_due) {
            return Some(preferred);
        }
        if is_new
            && preferred_link.is_some_and(|link| link.bypass_count > 0)
            && let Some(other) = self.find_validator(now, preferred, &SparseSet::One(preferred))
        {
            return Some(other);
        }
        let untried = self.find_validator(now, preferred, &pending.tried);
        // Nobody is suspended or restored until a resend gets a receipt. Resends must therefore not
        // alternate between validators that never answer, only because all others are suspended.
        if !is_new
            && untried.is_some_and(|index| self.is_withholding(now, &self.links[index.as_usize()]))
            && let Some(other) = self.find_next(|index, link| {
                link.is_suspended()
                    && !pending.tried.contains(index)
                    && self.is_open(now, link)
                    && !self.is_withholding(now, link)
            })
        {
            return Some(other);
        }
        if let Some(other) = untried.filter(|index| is_new && *index != preferred) {
            let needs_probe = |_, link: &Link| {
                let is_unknown = !link.is_proven
                    && link.in_flight_count == 0
                    && link.peak_lag.get_lag(now) <= self.lag_tolerance;
                is_probe_due(link)
                    || (is_unknown && self.is_healthy(now, link) && self.is_open(now, link))
            };
            let probed = (tag >= self.next_probe_tag).then(|| self.find_next(needs_probe));
            return probed.flatten().or(Some(other));
        }
        if untried.is_some() {
            return untried;
        }
        let find_open = |is_tried: bool| {
            self.find_next(|index, link| {
                !pending.expired_by.contains(index)
                    && pending.tried.contains(index) == is_tried
                    && self.is_open(now, link)
            })
        };
        // Validators that always refuse stay healthy. After a few attempts, a suspended one goes
        // before another round of them, or they could keep the transfer for ever.
        let has_failed_often = pending.attempt_count >= IMMEDIATE_ATTEMPT_COUNT;
        (has_failed_often.then(|| find_open(false)).flatten()).or_else(|| find_open(true))
    }

    fn is_majority_suspended(&self) -> bool {
        let suspended_count = self.links.iter().filter(|it| it.is_suspended()).count();
        2 * suspended_count > self.config.validators.len()
    }

    /// Returns whether the validator holds a stale transfer and has no recent receipt.
    fn is_withholding(&self, now: Duration, link: &Link) -> bool {
        let stale_age = STALE_FACTOR * self.config.attempt_timeout;
        link.has_stale_attempt(now, stale_age) && !link.has_delivered_within(now, stale_age)
    }

    /// Returns the healthy validator with the lowest cost, `preferred` first among equals. Suspended and
    /// unready ones serve only if no other is healthy, not when the healthy ones are merely full.
    /// The exception is a suspended majority, because all of the rest may then be hostile.
    fn find_validator(
        &self,
        now: Duration,
        preferred: ValidatorIndex,
        excluded: &SparseSet,
    ) -> Option<ValidatorIndex> {
        let is_open = |index, link: &Link| !excluded.contains(index) && self.is_open(now, link);
        let preferred_link = self.links.get(preferred.as_usize()).filter(|link| {
            !excluded.contains(preferred) && self.is_usable(now, link) && link.has_capacity(now)
        });
        let (mut best, mut best_cost) = (None, Duration::MAX);
        if let Some(link) = preferred_link.filter(|link| self.is_healthy(now, link)) {
            let is_filling = link.pacer.get_queue_state(now) != QueueState::Empty;
            best = Some(preferred);
            best_cost = PREFERRED_QUEUE_COST * u32::from(is_filling) * self.get_delay_bound();
        }
        let min_cost = self.group.map_or(Duration::ZERO, |group| group.cost);
        for (index, link) in self.iter_round_robin() {
            if best_cost <= min_cost {
                break;
            }
            if self.is_healthy(now, link) && is_open(index, link) {
                let cost = self.estimate_cost(now, link);
                if cost < best_cost {
                    (best, best_cost) = (Some(index), cost);
                }
            }
        }
        if best.is_some() {
            return best;
        }
        if !self.is_majority_suspended()
            && self
                .find_next(|index, link| !excluded.contains(index) && self.is_healthy(now, link))
                .is_some()
        {
            return None;
        }
        if preferred_link.is_some() {
            return Some(preferred);
        }
        self.find_next(is_open)
    }

    /// Starts after the latest recipient, so that load spreads evenly over equal validators.
    fn iter_round_robin(&self) -> impl Iterator<Item = (ValidatorIndex, &Link)> {
        let (before, after) = self.config.validators.split_at(self.cursor);
        (after.iter().chain(before)).map(|index| (*index, &self.links[index.as_usize()]))
    }

    pub(super) fn find_next(
        &self,
        predicate: impl Fn(ValidatorIndex, &Link) -> bool,
    ) -> Option<ValidatorIndex> {
        let found = self
            .iter_round_robin()
            .find(|(index, link)| predicate(*index, link));
        found.map(|(index, _)| index)
    }

    fn send(&mut self, now: Duration, tag: u64, to: ValidatorIndex) {
        let is_stall_probe = self.is_stall_probe(now, &self.links[to.as_usize()]);
        let Some(pending) = self.pending.get_mut(&tag) else {
            return;
        };
        let is_preferred = to == pending.preferred;
        if is_preferred {
            pending.can_return_to_preferred = false;
        } else {
            if is_stall_probe {
                self.budgets.stall_probes.take_token();
            }
            if self.links[to.as_usize()].is_suspended() || !self.links[to.as_usize()].is_proven {
                self.next_probe_tag = self.next_tag + PROBE_INTERVAL;
            }
            if pending.attempt_count == 0
                && let Some(link) = self.links.get_mut(pending.preferred.as_usize())
            {
                link.bypass_count = link.bypass_count.saturating_sub(1);
            }
        }
        if pending.attempt_count == 0 {
            pending.cause = UnknownCause::NoAnswer;
        } else {
            self.statistics.resend_count += 1;
        }
        if !pending.tried.insert(to) {
            // Every available validator has been tried, so another round starts.
            pending.tried = pending.expired_by.clone();
            pending.tried.insert(to);
        }
        pending.attempt_count += 1;
        pending.in_flight = Some(InFlight {
            validator: to,
            sent_at: now,
            known_height: self.known_height,
        });
        let link = &mut self.links[to.as_usize()];
        link.in_flight_count += 1;
        link.attempts.push_back(Attempt {
            tag,
            number: pending.attempt_count,
            sent_at: now,
        });
        self.outputs.push_back(Output::Send {
            to,
            tag,
            transfer: pending.transfer.clone(),
        });
        self.record_send(now, tag, to);
        if !is_preferred {
            self.advance_cursor(now, tag, to);
            self.hedge_attempt(now, tag, to);
        }
    }

    /// Charges a transmission of `tag` to the limits of `to`. An expired id takes nothing from a lane.
    pub(super) fn record_send(&mut self, now: Duration, tag: u64, to: ValidatorIndex) {
        let burst_period = CREDIT_BURST_PERIOD * self.get_delay_bound();
        let (pending, link) = (&self.pending[&tag], &mut self.links[to.as_usize()]);
        link.pacer.record_send(now);
        if pending.expired_by.is_empty() && now < pending.expires_at {
            let byte_count = pending.transfer.to_ref().as_bytes().len();
            link.credit.spend_bytes(now, burst_period, byte_count);
        }
    }

    /// Moves the cursor past `to`, unless further transfers may join `tag` there. Probes and the
    /// resends of overdue transfers form no group, because they must reach different validators.
    fn advance_cursor(&mut self, now: Duration, tag: u64, to: ValidatorIndex) {
        let link = &self.links[to.as_usize()];
        let mut group =
            (self.group.filter(|_| self.cursor == link.position)).unwrap_or(SendGroup {
                size: 0,
                cost: self.estimate_cost(now, link),
            });
        group.size += 1;
        let is_open = group.size < self.max_group_size
            && self.pending[&tag].other_holders.is_empty()
            && (link.is_proven || link.has_delivered_within(now, self.config.attempt_timeout));
        self.cursor = link.position + usize::from(!is_open);
        self.group = is_open.then_some(group);
    }

    /// A group holds what the average validator accepts in Δ, so it adds little to any queue.
    pub(super) fn update_group_size(&mut self, now: Duration) {
        let total_rate: f64 = self.links.iter().map(|link| link.pacer.get_rate(now)).sum();
        self.max_group_size = total_rate as usize / self.config.validators.len().max(1);
    }

    /// Abandons the attempt in flight and schedules the next. A late receipt still counts.
    pub(super) fn retry(&mut self, now: Duration, tag: u64, cause: UnknownCause) {
        let attempt = self.end_attempt(tag);
        let delay_bound = self.get_delay_bound();
        let Some(pending) = self.pending.get_mut(&tag) else {
            return;
        };
        pending.cause = cause;
        if let Some(attempt) = attempt {
            if cause == UnknownCause::NoAnswer {
                pending.add_other_holder(attempt.validator);
                // A refusal during an outage says nothing about the time after it, when the validators
                // that have not been tried may be only those that never answer.
                if !pending.can_return_to_preferred
                    && !pending.other_holders.contains(&pending.preferred)
                    && !pending.expired_by.contains(pending.preferred)
                {
                    pending.tried.remove(pending.preferred);
                }
            }
            // A timeout at a validator that delivers is a backlog, which copies would only worsen.
            let is_backlog = cause == UnknownCause::NoAnswer
                && self.links[attempt.validator.as_usize()]
                    .has_delivered_within(now, self.config.attempt_timeout);
            if attempt.validator != pending.preferred && !is_backlog {
                pending.failover_failure_count += 1;
                pending.failover_duration += now.saturating_sub(attempt.sent_at);
            }
        }
        // An `expired` is progress toward f + 1, not a failure.
        let failure_count = pending
            .attempt_count
            .saturating_sub(pending.expired_by.len() as u32);
        // Each validator gives it once, so asking the next one at once is bounded too. The pacers
        // bound the retries after `overloaded`.
        let is_bounded = matches!(
            cause,
            UnknownCause::UnconfirmedExpiry | UnknownCause::Busy(BusyReason::Overloaded)
        );
        let exponent = failure_count.checked_sub(IMMEDIATE_ATTEMPT_COUNT);
        match exponent.filter(|_| !is_bounded) {
            None => {
                self.waiting.insert(tag);
            }
            Some(exponent) => {
                let delay = delay_bound * (1 << exponent.min(MAX_BACKOFF_EXPONENT));
                // The delay counts from the previous send, so a timeout adds no further wait.
                let sent_at = attempt.map_or(now, |attempt| attempt.sent_at);
                self.delayed.insert((sent_at + delay, tag));
            }
        }
    }

    /// Retries everything in flight to `validator`, and suspends it if there was anything.
    pub(super) fn retry_all(&mut self, now: Duration, validator: ValidatorIndex) {
        let link = &mut self.links[validator.as_usize()];
        let cause = if link.last_received_at.is_some() {
            UnknownCause::NoAnswer
        } else {
            UnknownCause::Unreachable
        };
        for attempt in std::mem::take(&mut link.attempts) {
            if self.is_awaited(&attempt) {
                self.suspend(now, validator, attempt.sent_at, false);
                self.retry(now, attempt.tag, cause);
            }
        }
    }

    pub(super) fn is_awaited(&self, attempt: &Attempt) -> bool {
        let pending = self.pending.get(&attempt.tag);
        pending.is_some_and(|pending| {
            pending.in_flight.is_some() && pending.attempt_count == attempt.number
        })
    }
}
