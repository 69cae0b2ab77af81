//! Decides which validator a receipt is evidence for.
//!
//! Any validator can send the receipt of a transfer that another lane ordered, and a hostile one
//! can send it first. So when several validators hold a transfer, its receipt is credited to the
//! sender only if no other holder sends one within the receipt spread.

use std::time::Duration;

use morrow_types::{Height, ValidatorIndex};

use super::timers::STALE_FACTOR;
use super::{InFlight, Submitter};

/// The first receipt of a transfer that several validators held.
pub struct ContestedReceipt {
    received_at: Duration,
    attempt: InFlight,
    other_holders: Vec<ValidatorIndex>,
}

impl<C> Submitter<C> {
    /// Returns the highest block of any verified receipt.
    #[cfg(feature = "transport")]
    pub(crate) fn get_known_height(&self) -> Height {
        self.known_height
    }

    /// Records that a verified receipt has shown the block at `height`.
    pub(crate) fn record_block(&mut self, now: Duration, height: Height) {
        if height > self.known_height {
            self.known_height = height;
            self.update_backlog(now);
            self.record_progress(now);
        }
    }

    /// Records a verified receipt at `height` for the pending transfer `tag`.
    pub(super) fn attribute_receipt(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        tag: u64,
        height: Height,
    ) {
        self.record_block(now, height);
        if height == self.known_height {
            // Whichever copy was ordered, it was sent no earlier than that.
            (self.late_frontier).record_delivery(now, self.pending[&tag].submitted_at);
        }
        let awaited = self.end_attempt(tag).filter(|it| it.validator == from);
        let timeout = self.config.attempt_timeout;
        if now >= self.pending[&tag].submitted_at + STALE_FACTOR * timeout
            && self.lateness.is_mostly_late()
        {
            self.congested_until = now + timeout;
        }
        let pending = self.pending.get_mut(&tag);
        let other_holders = pending.map_or(Vec::new(), |it| std::mem::take(&mut it.other_holders));
        self.links[from.as_usize()].pacer.forget_outage();
        match awaited {
            None => self.record_needless_resend(now, from),
            // The resend was only a lookup, of a receipt that its first validator has withheld. Two
            // tokens make the rate of such resends double until that validator's backlog is gone.
            Some(attempt) if height <= attempt.known_height => {
                if !other_holders.is_empty() {
                    self.budgets.speculative.add_tokens(2);
                }
            }
            Some(attempt) if other_holders.is_empty() => {
                let lag = self
                    .block_history
                    .record_receipt(now, height, attempt.sent_at);
                self.links[from.as_usize()]
                    .peak_lag
                    .record_lag(now, lag.min(timeout));
                self.late_frontier.record_delivery(now, attempt.sent_at);
                if self.credit_attempt(now, attempt) {
                    self.frontier.record_delivery(now, attempt.sent_at);
                }
            }
            Some(attempt) => {
                let receipt = ContestedReceipt {
                    received_at: now,
                    attempt,
                    other_holders,
                };
                self.contested.insert(tag, receipt);
                self.contested_order.push_back((now, tag));
            }
        }
    }

    /// Handles a receipt for a transfer that has its outcome. It is not verified: it can only
    /// withhold credit, and its sender could have relayed a valid one.
    pub(super) fn handle_duplicate_receipt(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        tag: u64,
    ) {
        let is_holder = |receipt: &ContestedReceipt| receipt.other_holders.contains(&from);
        if self.contested.get(&tag).is_some_and(is_holder) {
            self.contested.remove(&tag);
            self.record_needless_resend(now, from);
        }
    }

    /// Credits the contested receipts that arrived by `cutoff` and had no duplicate.
    pub(super) fn confirm_contested_receipts(&mut self, now: Duration, cutoff: Duration) {
        while let Some((_, tag)) = self
            .contested_order
            .pop_front_if(|(time, _)| *time <= cutoff)
        {
            let Some(receipt) = self.contested.remove(&tag) else {
                continue;
            };
            (self.late_frontier).record_delivery(now, receipt.attempt.sent_at);
            if self.credit_attempt(receipt.received_at, receipt.attempt) {
                self.frontier
                    .confirm_delivery(receipt.received_at, receipt.attempt.sent_at);
            }
        }
    }

    /// Returns whether the receipt was on time.
    fn credit_attempt(&mut self, received_at: Duration, attempt: InFlight) -> bool {
        let is_on_time = received_at <= attempt.sent_at + self.config.attempt_timeout;
        let link = &mut self.links[attempt.validator.as_usize()];
        link.record_delivery(received_at, attempt.sent_at, is_on_time);
        self.lateness.record_receipt(is_on_time);
        is_on_time
    }

    fn record_needless_resend(&mut self, now: Duration, from: ValidatorIndex) {
        self.lateness.record_receipt(false);
        self.links[from.as_usize()].record_contested_receipt(now);
    }
}
