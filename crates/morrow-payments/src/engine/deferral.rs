//! Lets a service send attempts without the state file's write lock.
//!
//! A service appends each attempt to its own *attempt log* before it sends it. Its *mark* in the summary
//! names the first segment of that log whose attempts the state file may lack, so another process can
//! import them. If a marked log is missing or damaged, as beside a backup or after a service of release
//! 0.5.0, files and skips wait until the cursor has passed every id that the service may have signed.

use anyhow::Result;

use super::{Engine, Entry};
use crate::id::Tag;

/// How far block time can be ahead of both a recent block and the local clock.
const MAX_CLOCK_LAG_MS: u64 = 30_000;

/// The value of this process's mark.
#[derive(Clone, Copy)]
pub struct Service {
    id: u64,
    first_segment: u64,
}

/// What has been read from the attempt log of another service.
#[derive(Clone, Default)]
pub struct LoggedAttempts {
    /// Oldest first.
    pub attempts: Vec<Entry>,
    /// False if a segment is missing or damaged.
    pub is_complete: bool,
}

impl Engine {
    /// `id` must be random, and segment 0 of its attempt log must exist.
    pub fn set_service_id(&mut self, id: u64) {
        self.service.get_or_insert(Service {
            id,
            first_segment: 0,
        });
    }

    /// Returns whether this service's mark is stored.
    pub fn can_defer_attempts(&self) -> bool {
        let summaries = [&self.summary, &self.stored_summary];
        (self.service).is_some_and(|service| {
            summaries
                .iter()
                .all(|it| it.service_marks.contains_key(&service.id))
        })
    }

    pub fn needs_service_mark(&self) -> bool {
        self.service.is_some() && !self.can_defer_attempts()
    }

    /// It also names the file's network, which must be stored before any payment.
    pub fn add_service_mark(&mut self) -> Result<()> {
        if self.find_blocking_condition()?.is_none()
            && let Some(Service { id, first_segment }) = self.service
        {
            self.summary.service_marks.insert(id, first_segment);
            self.store_deferred_attempts()?;
        }
        Ok(())
    }

    /// Replaces this service's mark with its attempts.
    pub fn remove_service_mark(&mut self) -> Result<()> {
        if let Some(service) = self.service {
            self.summary.service_marks.remove(&service.id);
        }
        self.store_deferred_attempts()
    }

    /// Stores this service's attempts, so that the segments below `first_segment` can be deleted after
    /// the commit. No attempt may be appended to those any more.
    pub fn advance_service_mark(&mut self, first_segment: u64) -> Result<()> {
        if let Some(service) = &mut self.service {
            service.first_segment = first_segment;
            (self.summary.service_marks.entry(service.id)).and_modify(|it| *it = first_segment);
        }
        self.store_deferred_attempts()
    }

    /// Returns the attempt of `tag`, which the caller must append to its attempt log before sending it.
    pub fn defer_attempt(&mut self, tag: &Tag) -> Option<&Entry> {
        self.attempts.defer(tag)
    }

    /// Returns the marks of the other services, each as its id and its first segment.
    pub fn list_other_services(&self) -> Vec<(u64, u64)> {
        let marks = self.summary.service_marks.clone().into_iter();
        (marks.filter(|(id, _)| self.service.is_none_or(|it| it.id != *id))).collect()
    }

    /// Stores the attempts of the service with `service_id`, and removes its mark unless it `is_running`.
    pub fn import_attempts(
        &mut self,
        service_id: u64,
        log: LoggedAttempts,
        is_running: bool,
    ) -> Result<()> {
        for attempt in log.attempts {
            self.store_attempt(attempt)?;
        }
        if !is_running {
            self.summary.service_marks.remove(&service_id);
        }
        if !log.is_complete
            && let Some(number) = self.summary.current_network
        {
            self.summary.networks[number as usize].unrecorded_until_ms = u64::MAX;
        }
        Ok(())
    }

    /// Stores the attempts of an ended service that has no mark here, as beside a restored or rebuilt file.
    /// That service may have numbered the networks differently, or have had another key.
    pub fn import_unmarked_attempts(&mut self, attempts: Vec<Entry>) -> Result<()> {
        let network_number = self.summary.current_network.unwrap_or(self.network_number);
        for attempt in attempts {
            if self.account.schedule.is_derived(&attempt.id) {
                self.store_attempt(Entry {
                    network_number,
                    ..attempt
                })?;
            }
        }
        Ok(())
    }

    /// Returns the block time from which the state has every attempt or payment that was sent before the
    /// latest import of all attempt logs. No block was later than `latest_ms` at that import.
    pub fn get_unstored_attempts_end_ms(&self, latest_ms: u64) -> u64 {
        (self.get_slot_end_ms(latest_ms))
            .min(self.get_network(self.network_number).unrecorded_until_ms)
    }

    pub fn get_slot_end_ms(&self, timestamp_ms: u64) -> u64 {
        let schedule = self.account.schedule;
        schedule.get_start_ms(schedule.get_slot(timestamp_ms) + 1)
    }

    /// The deferred attempts stay, in case the commit fails.
    fn store_deferred_attempts(&mut self) -> Result<()> {
        (self.attempts.take_unrecorded().into_iter()).try_for_each(|it| self.store_attempt(it))
    }

    fn store_attempt(&mut self, attempt: Entry) -> Result<()> {
        // An expired attempt can still name a payment that is known only from the log.
        if !self.match_payment(&attempt)? && !self.is_expired(&attempt) {
            self.attempts.record(attempt);
        }
        Ok(())
    }

    /// `now_ms` is the later of a recent block's time and the local clock.
    pub(super) fn limit_unrecorded_attempts(&mut self, now_ms: u64) {
        let end_ms = self.get_slot_end_ms(now_ms + MAX_CLOCK_LAG_MS);
        let until_ms = &mut self.get_cursor().unrecorded_until_ms;
        *until_ms = end_ms.min(*until_ms);
    }

    /// Must be called before a generation rewinds the cursor, which then has no time. Every kept block is
    /// before `kept_end_ms`.
    pub(super) fn end_unrecorded_attempts(&mut self, kept_end_ms: u64) {
        let cursor = self.get_cursor();
        if cursor.unrecorded_until_ms <= cursor.timestamp_ms.min(kept_end_ms) {
            cursor.unrecorded_until_ms = 0;
        }
    }

    /// Returns whether a service has ended without a complete attempt log, and an unread block of the
    /// network with `network_number` may hold one of its transfers.
    pub fn has_unrecorded_attempts(&self, network_number: u32) -> bool {
        let cursor = self.get_network(network_number);
        cursor.timestamp_ms < cursor.unrecorded_until_ms
    }

    /// Returns whether an unread block of the network on which the file pays may hold a transfer that
    /// has no stored attempt.
    pub fn may_lack_attempts(&self) -> bool {
        !self.summary.service_marks.is_empty()
            || (self.summary.current_network).is_some_and(|it| self.has_unrecorded_attempts(it))
    }

    /// On the user's word that no reference of such a transfer is submitted again.
    pub fn ignore_unrecorded_attempts(&mut self) {
        self.summary.service_marks.clear();
        for network in &mut self.summary.networks {
            network.unrecorded_until_ms = 0;
        }
    }
}
