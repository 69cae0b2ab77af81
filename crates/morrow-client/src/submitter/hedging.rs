//! Sends copies of a transfer, so that hostile validators cannot hold it one after another.
//!
//! A copy has no timeout of its own. Its receipt ends the submission like any other.

use std::time::Duration;

use morrow_types::ValidatorIndex;

use super::timers::STALE_FACTOR;
use super::{Output, Submitter};

/// Each failure away from the preferred validator multiplies the next attempt's recipients by this.
const FAN_OUT_FACTOR: usize = 4;
/// In units of Δ. Failures that together took less, such as one prompt `busy`, cause no fan-out.
const FAN_OUT_DELAY: u32 = 3;

impl<C> Submitter<C> {
    /// Adds copies to the attempt of `tag` that went to `to`, which is not its preferred validator.
    pub(super) fn hedge_attempt(&mut self, now: Duration, tag: u64, to: ValidatorIndex) {
        let pending = &self.pending[&tag];
        if self.is_saturated(now) || now < self.congested_until {
            return;
        }
        let is_delayed = pending.failover_duration >= FAN_OUT_DELAY * self.get_delay_bound();
        // A validator that is catching up has capacity for all of its bank's transfers soon afterwards.
        let is_catching_up = (self.links.get(pending.preferred.as_usize()))
            .is_some_and(|it| !it.is_ready || it.is_behind);
        if pending.can_return_to_preferred
            && (is_delayed || is_catching_up || !self.links[to.as_usize()].is_proven)
            && let Some(link) = self.links.get_mut(pending.preferred.as_usize())
            && link.is_responsive(now, self.config.silence_timeout)
            && (is_delayed || !link.is_failing(now, STALE_FACTOR * self.config.attempt_timeout))
        {
            link.queued_copies.insert(tag);
        }
        let awaits_preferred = pending.other_holders.contains(&pending.preferred)
            && now < pending.submitted_at + self.config.attempt_timeout;
        if is_delayed && !awaits_preferred {
            let width = FAN_OUT_FACTOR.saturating_pow(pending.failover_failure_count);
            for _ in 1..width.min(self.network.get_honest_threshold()) {
                match self.find_copy_recipient(now, tag) {
                    Some(to) if self.budgets.speculative.take_token() => {
                        self.send_copy(now, tag, to)
                    }
                    _ => return,
                }
            }
        }
    }

    /// Sends `to`, if it takes transfers again, a copy of each that prefers it and went elsewhere.
    pub(super) fn send_queued_copies(&mut self, now: Duration, to: ValidatorIndex) {
        while let Some(&tag) = self.links[to.as_usize()].queued_copies.first() {
            if self
                .pending
                .get(&tag)
                .is_some_and(|it| it.can_return_to_preferred)
            {
                let link = &self.links[to.as_usize()];
                let is_open = self.is_usable(now, link)
                    && link.is_ready
                    && !link.is_behind
                    && link.has_capacity(now);
                if !is_open || self.is_saturated(now) || !self.budgets.bulk.take_token() {
                    return;
                }
                self.send_copy(now, tag, to);
            }
            self.links[to.as_usize()].queued_copies.pop_first();
        }
    }

    /// Asks up to `count` more validators at once to confirm an expiry.
    pub(super) fn request_expiry_claims(&mut self, now: Duration, tag: u64, count: usize) {
        for _ in 0..count {
            let Some(to) = self.find_copy_recipient(now, tag) else {
                return;
            };
            self.send_copy(now, tag, to);
        }
    }

    fn find_copy_recipient(&self, now: Duration, tag: u64) -> Option<ValidatorIndex> {
        let tried = &self.pending[&tag].tried;
        self.find_next(|index, link| {
            !tried.contains(index) && link.has_capacity(now) && self.is_healthy(now, link)
        })
    }

    fn send_copy(&mut self, now: Duration, tag: u64, to: ValidatorIndex) {
        let Some(pending) = self.pending.get_mut(&tag) else {
            return;
        };
        if to == pending.preferred {
            pending.can_return_to_preferred = false;
        } else {
            (self.cursor, self.group) = (self.links[to.as_usize()].position + 1, None);
        }
        pending.tried.insert(to);
        pending.add_other_holder(to);
        self.statistics.resend_count += 1;
        let transfer = pending.transfer.clone();
        self.outputs.push_back(Output::Send { to, tag, transfer });
        self.record_send(now, tag, to);
    }
}
