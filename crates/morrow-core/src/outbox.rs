//! Messages that wait for the disk.

use std::collections::VecDeque;

use morrow_types::{Message, Vote};

/// Holds broadcasts until the records that justify them are synced.
#[derive(Default)]
pub(crate) struct Outbox {
    /// In order, so that a peer receives a certificate before the proposal that relies on it.
    consensus: VecDeque<(u64, Message)>,
    /// Apart from `consensus`, so that consensus never waits for the data log.
    stored: VecDeque<(u64, u64, Vote)>,
}

impl Outbox {
    pub fn push_consensus(&mut self, log_count: u64, message: Message) {
        self.consensus.push_back((log_count, message));
    }

    pub fn push_stored(&mut self, log_count: u64, data_count: u64, vote: Vote) {
        self.stored.push_back((log_count, data_count, vote));
    }

    /// While a disk is slow, resends are skipped so that the queues stay bounded.
    pub fn is_empty(&self) -> bool {
        self.consensus.is_empty() && self.stored.is_empty()
    }

    /// Returns the next message that the synced counts allow.
    pub fn pop_synced(&mut self, log_count: u64, data_count: u64) -> Option<Message> {
        if let Some((_, message)) = self.consensus.pop_front_if(|entry| entry.0 <= log_count) {
            return Some(message);
        }
        let entry = self
            .stored
            .pop_front_if(|entry| entry.0 <= log_count && entry.1 <= data_count);
        entry.map(|(_, _, vote)| Message::Vote(vote))
    }
}
