//! Decides what to believe of a validator's answer.

use std::time::Duration;

use morrow_api::{Answer, BusyReason, Inclusion};
use morrow_types::{CertifiedHeader, Receipt, ValidatorIndex};

use super::Submitter;
use crate::expiry::ExpiryRule;
use crate::{Outcome, UnknownCause};

/// In units of Δ.
const REFUSAL_TIMEOUT: u32 = 4;

impl<C> Submitter<C> {
    pub(super) fn handle_inclusion(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        tag: u64,
        certified: CertifiedHeader,
        Inclusion {
            position,
            path,
            transfer,
        }: Inclusion,
    ) {
        let Some(pending) = self.pending.get(&tag) else {
            return;
        };
        let transfer = transfer.unwrap_or_else(|| pending.transfer.clone());
        let receipt = Receipt {
            certified,
            position,
            path,
            transfer,
        };
        self.handle_answer(now, from, tag, Answer::Receipt(receipt));
    }

    pub(super) fn handle_answer(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        tag: u64,
        answer: Answer,
    ) {
        let Some(pending) = self.pending.get(&tag) else {
            return;
        };
        if self.links[from.as_usize()].is_ignored(now) {
            return;
        }
        let is_awaited = pending
            .in_flight
            .is_some_and(|attempt| attempt.validator == from);
        match answer {
            Answer::Receipt(receipt) | Answer::Conflict(receipt) => {
                self.handle_receipt(now, from, tag, receipt)
            }
            Answer::Expired => self.handle_expired(now, from, tag, is_awaited),
            _ if !is_awaited => {}
            Answer::Invalid(_)
                if !(self.config.is_validly_signed)(pending.transfer.to_ref(), &self.network) =>
            {
                self.finish(tag, Outcome::Invalid);
            }
            Answer::Invalid(_) | Answer::NotYetKnown => self.reject_answer(now, from, false),
            Answer::Pruned => {
                if now < pending.expires_at {
                    self.suspend(now, from, now, false);
                }
                self.retry(now, tag, UnknownCause::Pruned);
            }
            Answer::Busy(reason) => self.handle_busy(now, from, tag, reason),
        }
    }

    /// The contents decide between a receipt and a conflict, whatever the validator called it.
    fn handle_receipt(&mut self, now: Duration, from: ValidatorIndex, tag: u64, receipt: Receipt) {
        let (submitted, ordered) = (
            self.pending[&tag].transfer.to_ref(),
            receipt.transfer.to_ref(),
        );
        let has_same_key = ordered.get_sender() == submitted.get_sender()
            && ordered.get_id() == submitted.get_id();
        let has_same_contents = ordered.get_contents() == submitted.get_contents();
        if !has_same_key || self.verifier.verify(&receipt).is_err() {
            return self.reject_answer(now, from, true);
        }
        let height = receipt.certified.header.height;
        self.known_height = self.known_height.max(height);
        let attempt = self.end_attempt(tag);
        let link = &mut self.links[from.as_usize()];
        link.widen_window(now, 2 * self.config.attempt_timeout);
        if attempt.is_none_or(|attempt| attempt.validator != from) {
            // The abandoned attempt succeeded, so its resend was needless.
            self.lateness.record_receipt(false);
        }
        if let Some(attempt) =
            attempt.filter(|attempt| attempt.validator == from && height > attempt.known_height)
        {
            let is_on_time = now <= attempt.sent_at + self.config.attempt_timeout;
            link.record_delivery(now, attempt.sent_at, is_on_time);
            self.lateness.record_receipt(is_on_time);
            if is_on_time {
                self.frontier.record_delivery(now, attempt.sent_at);
            }
        }
        let to_outcome = if has_same_contents {
            Outcome::Acknowledged
        } else {
            Outcome::Conflict
        };
        self.finish(tag, to_outcome(receipt));
    }

    fn handle_expired(&mut self, now: Duration, from: ValidatorIndex, tag: u64, is_awaited: bool) {
        let Some(pending) = self.pending.get_mut(&tag) else {
            return;
        };
        pending.expired_by.insert(from);
        let claim_count = pending.expired_by.len();
        let rule = ExpiryRule::new(&self.network, self.config.trusted);
        let missing_count = rule.count_missing_claims(&pending.expired_by);
        if missing_count == 0 {
            return self.finish(tag, Outcome::Expired);
        }
        if claim_count == self.config.validators.len() {
            return self.finish(tag, Outcome::Unknown(UnknownCause::UnconfirmedExpiry));
        }
        if !is_awaited {
            return;
        }
        let clock_skew = Duration::from_millis(self.network.parameters.clock_skew_ms);
        if now + clock_skew < pending.expires_at {
            // The client's own clock may be wrong, so the claim still counts. But a claim this
            // early must not be able to multiply the client's traffic.
            self.suspend(now, from, now, false);
        } else if claim_count == 1 {
            self.send_copies(now, tag, missing_count - 1);
        }
        self.retry(now, tag, UnknownCause::UnconfirmedExpiry);
    }

    fn handle_busy(&mut self, now: Duration, from: ValidatorIndex, tag: u64, reason: BusyReason) {
        self.statistics.busy_count += 1;
        // A refusal takes one round trip. A late one, with no receipts beside it, is censorship.
        if let Some(attempt) = self.pending[&tag].in_flight
            && now > attempt.sent_at + REFUSAL_TIMEOUT * self.get_delay_bound()
            && !self.links[from.as_usize()].has_delivered_within(now, self.config.attempt_timeout)
        {
            self.suspend(now, from, attempt.sent_at, false);
        }
        self.retry(now, tag, UnknownCause::Busy(reason));
        // An id from the future is a property of that transfer, which must not hold up the others.
        let horizon = now + Duration::from_millis(self.network.parameters.transfer_lifetime_ms);
        if reason != BusyReason::TooEarly || self.pending[&tag].expires_at <= horizon {
            let base = self.get_delay_bound();
            self.links[from.as_usize()].record_refusal(now, base);
        }
    }

    /// Handles an answer that no honest validator gives. Only a false proof is costly enough to
    /// ignore its sender for: otherwise its valid receipts still beat a resend by one block.
    fn reject_answer(&mut self, now: Duration, from: ValidatorIndex, is_false_proof: bool) {
        self.statistics.false_answer_count += 1;
        self.suspend(now, from, now, is_false_proof);
        self.retry_all(now, from);
    }

    pub(super) fn suspend(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        sent_at: Duration,
        has_false_proof: bool,
    ) {
        let base = 2 * self.config.attempt_timeout;
        let is_new = self.links[validator.as_usize()].suspend(now, sent_at, base, has_false_proof);
        self.statistics.suspension_count += u64::from(is_new);
    }
}
