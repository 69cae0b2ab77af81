//! Decides what to believe of a validator's answer.

use std::sync::PoisonError;
use std::time::Duration;

use morrow_api::{Answer, BusyReason, Inclusion};
use morrow_types::{CertifiedHeader, Receipt, ValidatorIndex};

use super::Submitter;
use crate::{Outcome, UnknownCause};

/// In units of Δ.
const REFUSAL_TIMEOUT: u32 = 4;
/// Each attempt of a transfer past its deadline costs the capacity of a lane.
const PAST_DEADLINE_RETRY_DELAY: Duration = Duration::from_secs(30);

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
            return self.handle_duplicate_receipt(now, from, tag);
        };
        let transfer = transfer.unwrap_or_else(|| pending.transfer.clone());
        let receipt = Receipt {
            certified,
            position,
            path,
            transfer,
        };
        self.handle_answer(now, from, tag, Answer::Receipt(receipt), None);
    }

    pub(super) fn handle_answer(
        &mut self,
        now: Duration,
        from: ValidatorIndex,
        tag: u64,
        answer: Answer,
        claimant: Option<ValidatorIndex>,
    ) {
        let is_receipt = matches!(answer, Answer::Receipt(_) | Answer::Conflict(_));
        let Some(pending) = self.pending.get_mut(&tag) else {
            if is_receipt {
                self.handle_duplicate_receipt(now, from, tag);
            }
            return;
        };
        if self.links[from.as_usize()].is_ignored(now) {
            return;
        }
        let is_awaited = pending
            .in_flight
            .is_some_and(|attempt| attempt.validator == from);
        let is_requested = is_awaited || pending.other_holders.contains(&from);
        // A validator that refuses a second attempt still holds the first.
        if is_awaited == is_receipt {
            pending.other_holders.retain(|holder| *holder != from);
        }
        self.links[from.as_usize()].is_behind = matches!(answer, Answer::Busy(BusyReason::Behind));
        if from == pending.preferred {
            pending.can_return_to_preferred = matches!(
                answer,
                Answer::Busy(BusyReason::Overloaded | BusyReason::Behind)
            );
        }
        match answer {
            Answer::Receipt(receipt) | Answer::Conflict(receipt) => {
                self.handle_receipt(now, from, tag, receipt)
            }
            Answer::Expired => {
                if let Some(member) = claimant {
                    pending.expiry_claimants.insert(member);
                }
                self.handle_expired(now, from, tag, is_awaited);
            }
            Answer::Busy(BusyReason::Overloaded | BusyReason::Behind)
                if !is_awaited && from == pending.preferred =>
            {
                self.statistics.busy_count += 1;
                self.record_refusal(now, from, now);
                self.links[from.as_usize()].queued_copies.insert(tag);
            }
            // The local check is the proof, so the answer to a copy or an earlier attempt counts too.
            Answer::Invalid(_)
                if is_requested
                    && !(self.config.is_validly_signed)(
                        pending.transfer.to_ref(),
                        &self.network,
                    ) =>
            {
                self.finish(tag, Outcome::Invalid);
            }
            _ if !is_awaited => {}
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
        let mut verifier = self.verifier.lock().unwrap_or_else(PoisonError::into_inner);
        let is_false_proof = !has_same_key || verifier.verify(&receipt).is_err();
        let is_refused = is_false_proof || verifier.postdates_key(&receipt);
        drop(verifier);
        if is_refused {
            return self.reject_answer(now, from, is_false_proof);
        }
        // The receipt refutes each claim of an expiry, whatever the client's clock says.
        for claimant in self.pending[&tag].expired_by.to_vec() {
            self.suspend(now, claimant, now, false);
        }
        self.attribute_receipt(now, from, tag, receipt.certified.header.height);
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
        self.links[from.as_usize()].pacer.forget_outage();
        let is_new_claim = pending.expired_by.insert(from);
        let claim_count = pending.expired_by.len();
        let missing_count = self
            .expiry_rule
            .count_missing_claims(&pending.expiry_claimants.to_vec());
        if missing_count == 0 || self.config.trusted == Some(from) {
            // After a jump of block time, the rest of a silent holder's backlog has expired too,
            // although not by the client's clock. Two tokens double the rate of its resends.
            if !pending.other_holders.is_empty() {
                self.budgets.speculative.add_tokens(2);
            }
            self.record_progress(now);
            return self.finish(tag, Outcome::Expired);
        }
        if claim_count == self.config.validators.len() {
            return self.finish(tag, Outcome::Unknown(UnknownCause::UnconfirmedExpiry));
        }
        let clock_skew = Duration::from_millis(self.network.parameters.clock_skew_ms);
        // A claim that is early by the client's clock counts too, because that clock may be wrong.
        // It keeps only as many requests open as there are claims, so one false claim multiplies nothing.
        let request_count = if now + clock_skew < pending.expires_at {
            claim_count
        } else {
            missing_count
        };
        // One more request is the attempt that is in flight or follows.
        let copy_count = request_count.saturating_sub(pending.other_holders.len() + 1);
        if is_new_claim {
            self.request_expiry_claims(now, tag, copy_count);
        }
        if is_awaited {
            self.retry(now, tag, UnknownCause::UnconfirmedExpiry);
        }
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
        let sent_at = self.pending[&tag]
            .in_flight
            .map_or(now, |attempt| attempt.sent_at);
        self.retry(now, tag, UnknownCause::Busy(reason));
        if reason == BusyReason::Overloaded {
            self.record_refused_transfer(now, tag);
        }
        // An early id or a past deadline is a property of that transfer, which must not hold up the others.
        let horizon = now + Duration::from_millis(self.network.parameters.transfer_lifetime_ms);
        let is_early = reason == BusyReason::TooEarly && self.pending[&tag].expires_at > horizon;
        let (transfer, expires_at) = (
            self.pending[&tag].transfer.to_ref(),
            self.pending[&tag].expires_at,
        );
        let unix_ms = transfer.get_id().get_created_ms()
            + horizon.saturating_sub(expires_at).as_millis() as u64;
        let is_late = reason == BusyReason::PastDeadline && transfer.is_past_deadline(unix_ms);
        // Only a copy from before the deadline can have a receipt, which the first validator may hide.
        if is_late
            && let Some(pending) = self.pending.get_mut(&tag)
            && pending.attempt_count > 1
        {
            pending.resumes_at = now + PAST_DEADLINE_RETRY_DELAY;
        }
        if !is_early && !is_late {
            self.record_refusal(now, from, sent_at);
        }
    }

    /// A new block ends a stall. So does a confirmed expiry, because after a long stall the whole
    /// backlog can be expired. A receipt of a known block does not: it may have been withheld.
    pub(super) fn record_progress(&mut self, now: Duration) {
        if self.is_stalled(now) {
            self.links
                .iter_mut()
                .for_each(|link| link.pacer.forget_outage());
        }
        if self.is_long_stall(now) {
            self.resumed_at = now;
            // One refusal in the stall would rank an honest validator behind those that never answer.
            for link in &mut self.links {
                link.pacer.forget_refusal_without_rate();
            }
        }
        self.progress_at = now;
    }

    fn record_refusal(&mut self, now: Duration, from: ValidatorIndex, sent_at: Duration) {
        let link = &mut self.links[from.as_usize()];
        let is_delivering = link.has_delivered_within(now, self.config.attempt_timeout);
        link.pacer.record_refusal(now, sent_at, is_delivering);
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
