//! Forgets old payments, and refuses the requests that may repeat one.
//!
//! A request with a creation time is paid at most [`MAX_CREATION_LEAD_MS`] before that time. So if it
//! was created that much after the last forgotten payment, the state has its payment, if any.
//!
//! The window does not count the time between a generation's last kept block and its start. The log has
//! no block of that time, so the payments that it has lost can be repeated with their creation times.

use std::time::Duration;

use anyhow::Result;

use super::summary::{OMITS_RECEIPTS, STORES_RECEIPTS};
use super::{Engine, Entry, RowBounds};
use crate::account::LogGap;
use crate::id::{Tag, get_tag};
use crate::{Origin, Refusal, Timestamp, UnknownResult};

/// The shortest reference window of any copy of a key.
pub const MIN_REFERENCE_WINDOW: Duration = Duration::from_secs(600);
/// How far the clock of a request's sender may be ahead of block time.
pub(super) const MAX_CREATION_LEAD_MS: u64 = 300_000;

impl Engine {
    pub(super) fn get_reference_window_ms(&self) -> Option<u64> {
        let inherited = (self.summary.successor_window_ms)
            .filter(|_| self.find_passed_cutover(Timestamp(0)).is_some());
        self.summary.reference_window_ms.or(inherited)
    }

    /// Only a service sets a window, so a file that has had none, as after a rebuild, may lack that of its key.
    /// Before the cutover, the successor's window does not concern the key's own service.
    fn may_have_window(&self) -> bool {
        self.get_reference_window_ms().is_some()
            || (self.summary.successor_window_ms.is_some() && self.service.is_none())
            || !(self.get_network(self.network_number)).has_flag(STORES_RECEIPTS | OMITS_RECEIPTS)
    }

    /// Returns whether `row` is older than the forgotten payments. Naming or restoring it has moved it
    /// behind later rows.
    pub(super) fn is_forgotten(&self, row: &Entry) -> bool {
        row.network_number == self.network_number
            && row.unfinished_file.is_none()
            && self.get_last_block_ms(row.id) < self.summary.forgotten_before_ms
    }

    pub fn can_forget_payments(&self) -> bool {
        self.get_reference_window_ms().is_some() || self.summary.forgotten_before_ms > 0
    }

    /// Returns a refusal if the absence of a payment does not show that a request from `origin` is new.
    /// It would be sent under `tag`.
    pub fn check_window(&mut self, origin: Origin, tag: Option<Tag>) -> Result<Option<Refusal>> {
        let latest_ms = self.get_network(self.network_number).timestamp_ms;
        // A retired key pays nothing, so only what it has really forgotten matters to its successor.
        let start_ms = (self.summary.reference_window_ms)
            .filter(|_| self.find_passed_cutover(Timestamp(0)).is_none())
            .map(|window_ms| {
                self.subtract_log_time(latest_ms, self.get_sending_period_ms(window_ms))
            });
        let created_ms = origin.get_creation_time().map(|it| it.0);
        let earliest_ms = start_ms.max(self.get_first_known_creation_ms());
        let Some(earliest_ms) = earliest_ms.filter(|it| created_ms < Some(*it)) else {
            return Ok(None);
        };
        let is_listed = match created_ms.zip(tag).filter(|_| created_ms >= start_ms) {
            Some((created_ms, tag)) => self.has_unpaid_loss(&tag, created_ms)?,
            None => false,
        };
        Ok((!is_listed).then_some(Refusal::OutsideWindow(Timestamp(earliest_ms))))
    }

    /// Returns for how long after its creation a request is sent. Another copy gives a payment's receipt to each
    /// request from up to [`MAX_CREATION_LEAD_MS`] after its block, so that time must precede the reference's next
    /// use. A short window cannot spare this margin.
    fn get_sending_period_ms(&self, window_ms: u64) -> u64 {
        let margin_ms = self.account.schedule.get_length_ms() + MAX_CREATION_LEAD_MS;
        window_ms
            - if 4 * margin_ms <= window_ms {
                margin_ms
            } else {
                0
            }
    }

    /// Returns whether a loss of `tag` proves that no forgotten payment belongs to a request from
    /// `created_ms`. The sender of the lost transfer had found no payment of the tag. It can only have
    /// forgotten those whose requests were created a window before it sent.
    fn has_unpaid_loss(&mut self, tag: &Tag, created_ms: u64) -> Result<bool> {
        let min_window_ms = MIN_REFERENCE_WINDOW.as_millis() as u64;
        Ok(self.list_lost_rows(Some(tag))?.iter().any(|row| {
            get_tag(&row.payment.id) == *tag
                && self.get_last_block_ms(row.payment.id) < created_ms + min_window_ms
                && self.get_first_repayment_ms(&row.payment) >= self.summary.forgotten_before_ms
        }))
    }

    /// Returns a refusal if `entry`, which has the reference of a request from `origin`, may belong to
    /// another use of that reference.
    pub fn check_reuse(&mut self, entry: &Entry, origin: Origin) -> Result<Option<Refusal>> {
        let Some(Timestamp(created_ms)) = origin.get_creation_time() else {
            return Ok(None);
        };
        let (start_ms, end_ms) = self.get_order_times(entry).into_inner();
        // A generation's gap can hold several uses, which only a stored creation time tells apart.
        let is_created_before = |delay_ms| match entry.created {
            Some(_) => created_ms < self.subtract_log_time(start_ms, delay_ms),
            None => created_ms < start_ms.saturating_sub(delay_ms),
        };
        // A request is sent until its window ends, and ordered until that slot ends.
        let slot_ms = self.account.schedule.get_length_ms();
        let is_outside_window = self.get_reference_window_ms().is_some_and(|window_ms| {
            // A payment can be much later than its request, as after an outage or a generation.
            (entry.created).is_some_and(|it| it.0.abs_diff(created_ms) > window_ms)
                || is_created_before(window_ms.saturating_add(slot_ms))
                || (entry.created != Some(Timestamp(created_ms))
                    && self.may_repay_other_use(end_ms, created_ms, window_ms))
        });
        // A later request is another one, and would outlast the memory of this payment. The rule for
        // files has a stricter test.
        let is_later_request = end_ms + MAX_CREATION_LEAD_MS < created_ms
            && origin.get_file_time().is_none()
            && self.may_have_window();
        let may_follow_forgotten_payment = Some(created_ms) < self.get_first_known_creation_ms()
            && is_created_before(MIN_REFERENCE_WINDOW.as_millis() as u64);
        let is_reused = is_outside_window
            || is_later_request
            || may_follow_forgotten_payment
            || self
                .has_other_payment_since(entry, created_ms.saturating_sub(MAX_CREATION_LEAD_MS))?;
        Ok(is_reused.then_some(Refusal::ReusedReference(Timestamp(start_ms))))
    }

    /// Returns whether a generation may have withdrawn one use of a reference when the next had been
    /// created, so that a payment at `paid_ms` can belong to either. A request from `created_ms` can be
    /// one of them unless it is clearly newer than the generation.
    fn may_repay_other_use(&self, paid_ms: u64, created_ms: u64, window_ms: u64) -> bool {
        let min_window_ms = MIN_REFERENCE_WINDOW.as_millis() as u64;
        (self.account.get_log_gaps().iter()).any(|LogGap { times_ms, .. }| {
            paid_ms >= times_ms.end
                && created_ms < times_ms.end + min_window_ms
                && times_ms.start.saturating_add(window_ms) < paid_ms + MAX_CREATION_LEAD_MS
        })
    }

    /// It applies also without a window, because another copy may have one.
    pub fn check_creation_lead(&self, origin: Origin) -> Option<UnknownResult> {
        let latest = Timestamp(self.get_network(self.network_number).timestamp_ms);
        match origin {
            Origin::Request { created } if created.0 > latest.0 + MAX_CREATION_LEAD_MS => {
                Some(UnknownResult::RequestAfterLatestBlock { created, latest })
            }
            _ => None,
        }
    }

    /// Returns whether each copy that accepts a request from `created` remembers `entry`, and no other
    /// payment of its tag can be that request's.
    pub fn is_remembered_for(&mut self, entry: &Entry, created: Timestamp) -> Result<bool> {
        let start_ms = created.0.saturating_sub(MAX_CREATION_LEAD_MS);
        Ok(
            (entry.settlement.is_none() || *self.get_order_times(entry).start() >= start_ms)
                && !self.has_other_payment_since(entry, start_ms)?,
        )
    }

    /// Returns whether the reference of `payment` may have been used again for the later `attempt`.
    pub(super) fn may_be_forgotten(&self, payment: &Entry, attempt: &Entry) -> bool {
        let min_window_ms = MIN_REFERENCE_WINDOW.as_millis() as u64;
        self.can_forget_payments()
            && payment.id.get_created_ms() + min_window_ms < attempt.id.get_created_ms()
    }

    pub(super) fn forget_old_payments(&mut self) -> Result<()> {
        let Some(window_ms) = self.get_reference_window_ms() else {
            return Ok(());
        };
        let cursor = self.get_network(self.network_number);
        let end_ms = self.subtract_log_time(
            cursor.timestamp_ms,
            window_ms.saturating_add(MAX_CREATION_LEAD_MS),
        );
        // Until then, a reference's first payment also stands for any later one that the file lacks.
        if end_ms <= self.summary.reuse_ignored_until_ms {
            return Ok(());
        }
        // A retired key has no later payment, so its successor's later requests need no refusal.
        let payments_end_ms = (self.summary.retirement).map_or(u64::MAX, |it| {
            it.cutover.0.max(cursor.anchors.last_transfer_ms + 1)
        });
        let row_id = self.find_first_row(RowBounds {
            id_ms: end_ms.saturating_sub(self.account.network.parameters.transfer_lifetime_ms),
            ..RowBounds::default()
        })?;
        let row_ids = self.summary.first_row_id..row_id;
        if (self.summary.unfinished_rows.gaps(&row_ids).next()).is_none() {
            return Ok(());
        }
        // The rule for files needs these until their file is finished.
        let unfinished = self.summary.unfinished_rows.overlapping(&row_ids);
        for range in Vec::from_iter(unfinished.map(|(range, _)| range.clone())) {
            (range.start..range.end.min(row_id)).try_for_each(|it| self.move_row_to_end(it))?;
        }
        let summary = &mut self.summary;
        summary.removed_rows.remove(0..row_id);
        summary.first_row_id = row_id;
        summary.forgotten_before_ms = summary.forgotten_before_ms.max(end_ms.min(payments_end_ms));
        Ok(())
    }

    /// Must be called when the file enters a generation, which withdraws forgotten payments too.
    /// Every kept block is before `kept_end_ms`.
    pub(super) fn withdraw_forgotten_payments(&mut self, kept_end_ms: u64) {
        let (summary, own_id) = (&mut self.summary, self.account.network.id);
        if summary.forgotten_before_ms > kept_end_ms {
            summary.has_forgotten_losses = true;
            if (summary.networks.iter()).all(|it| it.id == own_id || it.paid_count == 0) {
                summary.forgotten_before_ms = kept_end_ms;
            }
        }
    }

    /// Returns the earliest creation time of a request whose payment is not forgotten, or `None` if no
    /// payment is.
    fn get_first_known_creation_ms(&self) -> Option<u64> {
        let forgotten_before_ms = self.summary.forgotten_before_ms;
        (forgotten_before_ms > 0).then_some(forgotten_before_ms + MAX_CREATION_LEAD_MS)
    }

    fn has_other_payment_since(&mut self, entry: &Entry, start_ms: u64) -> Result<bool> {
        if !self.summary.has_reused_tags {
            return Ok(false);
        }
        let mut payments = self.list_payments(&entry.tag)?.into_iter();
        Ok(payments.any(|it| it.id != entry.id && *self.get_order_times(&it).end() >= start_ms))
    }

    /// Returns the time `duration_ms` before `time_ms`, not counting the gaps of generations.
    fn subtract_log_time(&self, time_ms: u64, duration_ms: u64) -> u64 {
        let (mut result_ms, mut end_ms) = (time_ms.saturating_sub(duration_ms), time_ms);
        for LogGap { times_ms, .. } in self.account.get_log_gaps().iter().rev() {
            if result_ms < times_ms.end {
                let length_ms = times_ms.end.min(end_ms).saturating_sub(times_ms.start);
                result_ms = result_ms.saturating_sub(length_ms);
            }
            // A later generation can withdraw the gap of an earlier one.
            end_ms = end_ms.min(times_ms.start);
        }
        result_ms
    }
}
