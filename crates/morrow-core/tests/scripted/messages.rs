//! Builds the lane messages that a hostile validator sends, and inspects those of honest ones.

use std::sync::Arc;

use morrow_types::*;

use crate::cluster::{Cluster, to_index};

/// Returns the batch at `index` that follows `parent`.
pub fn create_child(parent: BatchId, index: u64, transfers: &[Transfer]) -> Arc<Batch> {
    HashedBatch::new(
        parent,
        index,
        transfers.iter().map(Transfer::to_ref).collect(),
    )
    .batch
}

/// Returns a batch at `index` that starts a chain in `lane`.
pub fn create_batch(lane: usize, index: u64, transfers: &[Transfer]) -> Arc<Batch> {
    create_child(BatchId::create_root(to_index(lane)), index, transfers)
}

pub fn create_report(held: &[BatchId], available: &[BatchId]) -> Message {
    Message::Report(Arc::new(Report {
        number: 0,
        held: held.to_vec(),
        available: available.to_vec(),
    }))
}

impl Cluster {
    /// Hands `message` to every running validator but `from`.
    pub fn inject_to_all(&mut self, from: usize, message: Message) {
        for to in (0..self.nodes.len()).filter(|to| *to != from) {
            self.inject(from, to, message.clone());
        }
    }

    pub fn iter_sent(&self, sender: usize) -> impl Iterator<Item = &Message> {
        let sent = self.sent.iter().filter(move |(from, ..)| *from == sender);
        sent.map(|(_, _, message)| message)
    }

    /// Returns the batches that `owner` has sent whole.
    pub fn list_batches(&self, owner: usize) -> Vec<Arc<Batch>> {
        let to_batch = |message: &Message| match message {
            Message::Batch(batch) => Some(Arc::clone(batch)),
            _ => None,
        };
        self.iter_sent(owner).filter_map(to_batch).collect()
    }

    /// Runs until the wall clock is `phase_ms` past a whole second.
    pub fn run_to_phase(&mut self, phase_ms: u64) {
        self.run_until(|cluster| cluster.get_now().unix_ms % 1000 == phase_ms);
    }
}
