//! Messages that wait for the disk, or for another message to share a packet with.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use morrow_types::{Message, Subject, View, Vote};

/// Holds broadcasts until the records that justify them are synced.
#[derive(Default)]
pub(crate) struct Outbox {
    /// In order, so that a peer receives a certificate before the proposal that relies on it.
    /// Each has its log count, and the time at which it was queued.
    consensus: VecDeque<(u64, Duration, Message)>,
    /// Apart from `consensus`, so that consensus never waits for the data log.
    stored: VecDeque<(u64, u64, Vote)>,
    /// The highest view for which each kind of certificate has left.
    notarized_view: View,
    nullified_view: View,
    finalized_view: View,
    /// When the routine finalization at the front of `consensus` began to wait.
    held_since: Option<Duration>,
}

impl Outbox {
    pub fn push_consensus(&mut self, log_count: u64, now: Duration, message: Message) {
        self.consensus.push_back((log_count, now, message));
    }

    pub fn push_stored(&mut self, log_count: u64, data_count: u64, vote: Vote) {
        self.stored.push_back((log_count, data_count, vote));
    }

    /// Returns when the oldest consensus message that needs one of `log_counts` was queued.
    pub fn find_queue_time(&self, log_counts: RangeInclusive<u64>) -> Option<Duration> {
        Some(
            self.consensus
                .iter()
                .find(|entry| log_counts.contains(&entry.0))?
                .1,
        )
    }

    pub fn is_empty(&self) -> bool {
        self.consensus.is_empty() && self.stored.is_empty()
    }

    /// Returns since when the only synced message has been a routine finalization: one that follows
    /// its own notarization and the previous view's finalization, and no later view's end. It ends
    /// no peer's view and no guard, so it can wait for the stored vote, which saves one write per
    /// peer and block.
    pub fn hold_finalization(
        &mut self,
        now: Duration,
        log_count: u64,
        data_count: u64,
    ) -> Option<Duration> {
        let mut synced = (self.consensus.iter()).take_while(|entry| entry.0 <= log_count);
        let Some((_, _, Message::Certificate(certificate))) = synced.next() else {
            return None;
        };
        let is_routine = matches!(certificate.subject, Subject::Finalize { view, .. }
            if view == self.notarized_view && view > self.nullified_view && view == self.finalized_view.plus(1));
        let is_alone = synced.next().is_none() && !self.has_synced_vote(log_count, data_count);
        (is_routine && is_alone).then(|| *self.held_since.get_or_insert(now))
    }

    /// Returns the next message that the synced counts allow.
    pub fn pop_synced(&mut self, log_count: u64, data_count: u64) -> Option<Message> {
        if let Some((_, _, message)) = self.consensus.pop_front_if(|entry| entry.0 <= log_count) {
            self.record_release(&message);
            return Some(message);
        }
        if !self.has_synced_vote(log_count, data_count) {
            return None;
        }
        (self.stored.pop_front()).map(|(_, _, vote)| Message::Vote(vote))
    }

    fn has_synced_vote(&self, log_count: u64, data_count: u64) -> bool {
        (self.stored.front()).is_some_and(|entry| entry.0 <= log_count && entry.1 <= data_count)
    }

    fn record_release(&mut self, message: &Message) {
        self.held_since = None;
        let Message::Certificate(certificate) = message else {
            return;
        };
        match certificate.subject {
            Subject::Notarize { view, .. } => self.notarized_view = self.notarized_view.max(view),
            Subject::Nullify { view } => self.nullified_view = self.nullified_view.max(view),
            Subject::Finalize { view, .. } => self.finalized_view = self.finalized_view.max(view),
            _ => {}
        }
    }
}
