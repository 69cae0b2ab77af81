//! Builds the messages that a hostile validator sends, and inspects those of honest ones.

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
        number: Some(0),
        held: held.to_vec(),
        available: available.to_vec(),
        compact: None,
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

    /// Returns the ids that `select` takes from the reports of `sender`.
    pub fn list_statements(
        &self,
        sender: usize,
        select: fn(&Report) -> &[BatchId],
    ) -> Vec<BatchId> {
        let to_ids = |message: &Message| match message {
            Message::Report(report) if report.number.is_some() => select(report).to_vec(),
            _ => Vec::new(),
        };
        self.iter_sent(sender).flat_map(to_ids).collect()
    }

    /// Drops the proposal and the votes of the current view's leader, and returns both that leader
    /// and its proposal. It replaces the filter.
    pub fn intercept_proposal(&mut self) -> (usize, Proposal) {
        let status = self.get_status(0);
        let (leader, view) = (status.leader.unwrap().as_usize(), status.view);
        self.set_filter(move |from, _, message| match message {
            Message::Propose { proposal, .. } => proposal.view != view,
            Message::Vote(vote) => from != leader || vote.subject.get_view() != Some(view),
            _ => true,
        });
        let find_proposal = |cluster: &Self| {
            cluster.iter_sent(leader).find_map(|message| match message {
                Message::Propose { proposal, .. } if proposal.view == view => {
                    Some(Proposal::clone(proposal))
                }
                _ => None,
            })
        };
        self.run_until(|cluster| find_proposal(cluster).is_some());
        (leader, find_proposal(self).unwrap())
    }

    /// Sends `proposal` as `leader`, and returns how many other validators vote for it within Δ.
    pub fn count_votes_for(&mut self, leader: usize, proposal: Proposal) -> usize {
        let subject = Subject::Notarize {
            view: proposal.view,
            proposal: proposal.compute_digest(),
        };
        let proposal = Arc::new(proposal);
        self.inject_to_all(leader, Message::Propose { rank: 0, proposal });
        self.run_for(100);
        (0..self.nodes.len())
            .filter(|index| *index != leader && self.list_votes(*index).contains(&subject))
            .count()
    }

    /// Submits a new transfer to validator `index`, and returns the milliseconds until its receipt.
    pub fn measure_receipt_ms(&mut self, index: usize) -> u64 {
        let (transfer, submitted_ms) = (self.create_transfer(), self.get_now().unix_ms);
        let ticket = self.submit(index, &transfer);
        self.wait_for_receipt(ticket);
        self.get_now().unix_ms - submitted_ms
    }

    /// Runs until the wall clock is `phase_ms` past a whole second.
    pub fn run_to_phase(&mut self, phase_ms: u64) {
        self.run_until(|cluster| cluster.get_now().unix_ms % 1000 == phase_ms);
    }
}
