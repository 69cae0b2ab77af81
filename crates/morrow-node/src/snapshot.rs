//! The machine's latest status. Readers never wake the consensus thread.

use std::sync::Arc;
use std::time::{Duration, Instant};

use morrow_core::{PeerStatus, Status, VotingState};
use morrow_types::Parameters;

use crate::lock::Mutex;

/// The consensus thread publishes several times a second, so an older snapshot means that it hangs.
const MAX_HEALTHY_AGE: Duration = Duration::from_secs(10);

pub struct Snapshot {
    pub status: Status,
    created_at: Instant,
    max_block_age: Duration,
}

impl Snapshot {
    /// Returns the time since a block became durable, or `None` if none did in this run.
    pub fn get_block_age(&self) -> Option<Duration> {
        let age = Duration::from_millis(self.status.durable_age_ms?);
        Some(age + self.created_at.elapsed())
    }

    /// Returns why the validator should not receive client traffic, or `None` if it is ready.
    pub fn get_unready_reason(&self) -> Option<&'static str> {
        match self.get_block_age() {
            None => Some("no block has become durable since the start"),
            Some(age) if age > self.max_block_age => Some("the latest durable block is not recent"),
            _ if !self.status.is_caught_up => Some("the validator is catching up"),
            _ => None,
        }
    }

    /// Says which round lacks votes, and whose.
    pub fn describe_missing_votes(&self, quorum: usize) -> String {
        let status = &self.status;
        let is_storing = status.finalized_height > status.durable_height;
        let has_vote = |peer: &PeerStatus| {
            if is_storing {
                peer.has_stored
            } else {
                peer.has_voted
            }
        };
        let peers = status.peers.iter().enumerate();
        let missing: Vec<usize> = peers
            .filter(|(_, peer)| !has_vote(peer))
            .map(|(index, _)| index)
            .collect();
        let round = match is_storing {
            true => format!("block {}", status.durable_height.plus(1)),
            false => format!("view {}", status.view),
        };
        let vote_count = status.peers.len() - missing.len();
        format!(
            "{round} has {vote_count} of {quorum} required votes; missing validators: {missing:?}"
        )
    }

    /// Says what a validator that does not vote is waiting for.
    pub fn describe_abstention(&self) -> Option<String> {
        Some(match self.status.voting {
            VotingState::Voting => return None,
            VotingState::Starting {
                answer_count,
                required_count,
            } => format!(
                "{answer_count} of {required_count} required peers have confirmed that the vote log is current"
            ),
            VotingState::Recovering {
                answer_count,
                required_count,
            } => format!(
                "the vote log was lost, and {answer_count} of {required_count} required peers with an intact one have answered"
            ),
            VotingState::Abstaining { floor } => {
                format!(
                    "an earlier run may have voted up to view {floor}, which the network has yet to pass"
                )
            }
        })
    }

    pub fn is_ready(&self) -> bool {
        self.get_unready_reason().is_none()
    }

    pub fn is_healthy(&self) -> bool {
        self.created_at.elapsed() <= MAX_HEALTHY_AGE
    }
}

#[derive(Clone)]
pub struct SnapshotCell(Arc<Mutex<Arc<Snapshot>>>);

impl SnapshotCell {
    pub fn new(status: Status, parameters: &Parameters) -> Self {
        // Longer than three failed views and a guarded one with an honest leader.
        let max_block_age_ms = 2 * parameters.block_interval_ms + 30 * parameters.delay_bound_ms;
        Self(Arc::new(Mutex::new(Arc::new(Snapshot {
            status,
            created_at: Instant::now(),
            max_block_age: Duration::from_millis(max_block_age_ms.max(2_000)),
        }))))
    }

    pub fn get(&self) -> Arc<Snapshot> {
        self.0.lock().clone()
    }

    pub fn publish(&self, status: Status) {
        let mut snapshot = self.0.lock();
        *snapshot = Arc::new(Snapshot {
            status,
            created_at: Instant::now(),
            max_block_age: snapshot.max_block_age,
        });
    }
}
