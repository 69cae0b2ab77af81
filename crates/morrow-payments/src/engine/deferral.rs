//! Lets a service send attempts that are not stored.
//!
//! The log decides every attempt, so its record matters only if the user skips blocks. A service
//! therefore stores one mark instead. It replaces the mark with its open attempts when it stops. After
//! a kill, no block can be skipped until the cursor has passed every id that it may have signed.

use anyhow::Result;

use super::{Engine, Entry};

impl Engine {
    /// `service_id` must be random.
    pub fn set_service_id(&mut self, service_id: u64) {
        self.service_id.get_or_insert(service_id);
    }

    /// Returns whether this service's mark is stored.
    pub fn can_defer_attempts(&self) -> bool {
        let summaries = [&self.summary, &self.stored_summary];
        (self.service_id).is_some_and(|id| summaries.iter().all(|it| it.service_ids.contains(&id)))
    }

    pub fn needs_service_mark(&self) -> bool {
        self.service_id.is_some() && !self.can_defer_attempts()
    }

    /// It also names the file's network, which must be stored before any payment.
    pub fn add_service_mark(&mut self) -> Result<()> {
        if self.find_blocking_condition()?.is_none() {
            self.summary.service_ids.extend(self.service_id);
        }
        Ok(())
    }

    /// Replaces this service's mark with its attempts.
    pub fn remove_service_mark(&mut self) -> Result<()> {
        if !self
            .service_id
            .is_some_and(|id| self.summary.service_ids.remove(&id))
        {
            return Ok(());
        }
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

    /// Must be called by a process that is the only user of the store.
    pub fn record_killed_services(&mut self) {
        if !std::mem::take(&mut self.summary.service_ids).is_empty()
            && let Some(number) = self.summary.current_network
        {
            self.summary.networks[number as usize].unrecorded_until_ms = u64::MAX;
        }
    }

    /// No killed service has read a later block than the one with `timestamp_ms`. One more slot allows
    /// for a source that is slightly behind.
    pub(super) fn limit_unrecorded_attempts(&mut self, timestamp_ms: u64) {
        let schedule = self.account.schedule;
        let until_ms = &mut self.get_cursor().unrecorded_until_ms;
        *until_ms = schedule
            .get_start_ms(schedule.get_slot(timestamp_ms) + 2)
            .min(*until_ms);
    }

    /// Returns whether an unread block may hold a transfer that was sent without a stored attempt.
    pub fn may_lack_attempts(&self) -> bool {
        let cursor = self.get_network(self.network_number);
        !self.summary.service_ids.is_empty() || cursor.timestamp_ms < cursor.unrecorded_until_ms
    }

    /// On the user's word that no reference of such a transfer is submitted again.
    pub fn ignore_unrecorded_attempts(&mut self) {
        self.summary.service_ids.clear();
        self.get_cursor().unrecorded_until_ms = 0;
    }
}
