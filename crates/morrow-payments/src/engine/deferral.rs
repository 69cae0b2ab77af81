//! Lets a service send attempts that are not stored.
//!
//! The log decides every attempt, so its record matters only for skipping blocks and for the check of a
//! file. A service therefore stores one mark instead. It stores its open attempts when a file asks for them,
//! and when it stops. After a kill, both must wait until the cursor has passed every id that it may have signed.

use anyhow::Result;

use super::{Engine, Entry};

/// How far block time can be ahead of both a recent block and the local clock.
const MAX_CLOCK_LAG_MS: u64 = 30_000;

impl Engine {
    /// `service_id` must be random.
    pub fn set_service_id(&mut self, service_id: u64) {
        self.service_id.get_or_insert(service_id);
    }

    /// Returns whether this service's mark is stored.
    pub fn can_defer_attempts(&self) -> bool {
        let summaries = [&self.summary, &self.stored_summary];
        (self.service_id).is_some_and(|id| {
            summaries
                .iter()
                .all(|it| it.service_marks.contains_key(&id))
        })
    }

    pub fn needs_service_mark(&self) -> bool {
        self.service_id.is_some() && !self.can_defer_attempts()
    }

    /// It also names the file's network, which must be stored before any payment.
    pub fn add_service_mark(&mut self) -> Result<()> {
        if self.find_blocking_condition()?.is_none() {
            let count = self.summary.attempt_request_count;
            if let Some(id) = self.service_id {
                self.summary.service_marks.entry(id).or_insert(count);
            }
        }
        Ok(())
    }

    /// Replaces this service's mark with its attempts.
    pub fn remove_service_mark(&mut self) -> Result<()> {
        match self
            .service_id
            .and_then(|id| self.summary.service_marks.remove(&id))
        {
            Some(_) => self.store_deferred_attempts(),
            None => Ok(()),
        }
    }

    /// Asks every service to store its attempts, and returns the number of this request.
    pub fn request_attempts(&mut self) -> u64 {
        self.summary.attempt_request_count += u64::from(!self.summary.service_marks.is_empty());
        self.summary.attempt_request_count
    }

    /// Returns whether a file waits for this service's attempts.
    pub fn has_attempt_request(&self) -> bool {
        let mark = self
            .service_id
            .and_then(|id| self.summary.service_marks.get(&id));
        mark.is_some_and(|it| *it < self.summary.attempt_request_count)
    }

    pub fn answer_attempt_request(&mut self) -> Result<()> {
        if let Some(id) = self.service_id.filter(|_| self.has_attempt_request()) {
            (self.summary.service_marks).insert(id, self.summary.attempt_request_count);
            self.store_deferred_attempts()?;
        }
        Ok(())
    }

    /// Returns the block time from which the state has every attempt or payment that was sent before the
    /// request with `request_number`. No block was later than `latest_ms` at that request.
    pub fn get_unstored_attempts_end_ms(&self, request_number: u64, latest_ms: u64) -> u64 {
        let slot_end_ms = self.get_slot_end_ms(latest_ms);
        match (self.summary.service_marks.values()).all(|it| *it >= request_number) {
            true => slot_end_ms.min(self.get_network(self.network_number).unrecorded_until_ms),
            false => slot_end_ms,
        }
    }

    fn get_slot_end_ms(&self, timestamp_ms: u64) -> u64 {
        let schedule = self.account.schedule;
        schedule.get_start_ms(schedule.get_slot(timestamp_ms) + 1)
    }

    fn store_deferred_attempts(&mut self) -> Result<()> {
        for attempt in self.remove_expired_attempts()? {
            // The deferred one stays, in case the commit fails.
            if self
                .attempts
                .get(&attempt.tag)
                .is_some_and(|it| it.is_deferred)
            {
                self.attempts.replace(Entry {
                    is_deferred: false,
                    ..attempt
                });
            }
        }
        Ok(())
    }

    /// `is_running` gets the id of each service that has a mark.
    pub fn record_killed_services(&mut self, is_running: impl Fn(u64) -> bool) {
        let killed = self
            .summary
            .service_marks
            .extract_if(.., |id, _| !is_running(*id));
        if killed.count() > 0
            && let Some(number) = self.summary.current_network
        {
            self.summary.networks[number as usize].unrecorded_until_ms = u64::MAX;
        }
    }

    /// `now_ms` is the later of a recent block's time and the local clock.
    pub(super) fn limit_unrecorded_attempts(&mut self, now_ms: u64) {
        let end_ms = self.get_slot_end_ms(now_ms + MAX_CLOCK_LAG_MS);
        let until_ms = &mut self.get_cursor().unrecorded_until_ms;
        *until_ms = end_ms.min(*until_ms);
    }

    /// Returns whether an unread block may hold a transfer that was sent without a stored attempt.
    pub fn may_lack_attempts(&self) -> bool {
        let cursor = self.get_network(self.network_number);
        !self.summary.service_marks.is_empty() || cursor.timestamp_ms < cursor.unrecorded_until_ms
    }

    /// On the user's word that no reference of such a transfer is submitted again.
    pub fn ignore_unrecorded_attempts(&mut self) {
        self.summary.service_marks.clear();
        self.get_cursor().unrecorded_until_ms = 0;
    }
}
