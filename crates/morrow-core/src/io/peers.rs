//! Local knowledge about each peer: activity, offenses and penalties.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Offense, ValidatorIndex};

/// How long after an offense the same kind of costly input from that peer is ignored.
const PENALTY_PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
struct Peer {
    first_received_at: Option<Duration>,
    last_received_at: Option<Duration>,
    /// The time of the latest offense of each kind. `None` if an earlier run found it.
    offenses: BTreeMap<Offense, Option<Duration>>,
}

pub(crate) struct Peers {
    peers: Vec<Peer>,
    started_at: Duration,
}

impl Peers {
    pub fn new(validator_count: usize, started_at: Duration) -> Self {
        Self {
            peers: vec![Peer::default(); validator_count],
            started_at,
        }
    }

    pub fn record_message(&mut self, peer: ValidatorIndex, now: Duration) {
        let peer = &mut self.peers[peer.as_usize()];
        peer.first_received_at.get_or_insert(now);
        peer.last_received_at = Some(now);
    }

    /// Returns when the first message of `peer` arrived in this run.
    pub fn get_first_receive_time(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.peers[peer.as_usize()].first_received_at
    }

    /// Returns the start time for a peer that has sent nothing, so that it gets a full inactivity timeout.
    pub fn get_last_receive_time(&self, peer: ValidatorIndex) -> Duration {
        self.peers[peer.as_usize()]
            .last_received_at
            .unwrap_or(self.started_at)
    }

    pub fn get_idle_time(&self, peer: ValidatorIndex, now: Duration) -> Option<Duration> {
        self.peers[peer.as_usize()]
            .last_received_at
            .map(|last_received_at| now.saturating_sub(last_received_at))
    }

    /// Returns whether this is the peer's first offense of the kind.
    pub fn record_offense(
        &mut self,
        peer: ValidatorIndex,
        offense: Offense,
        now: Duration,
    ) -> bool {
        self.peers[peer.as_usize()]
            .offenses
            .insert(offense, Some(now))
            .is_none()
    }

    pub fn restore_offense(&mut self, peer: ValidatorIndex, offense: Offense) {
        if let Some(peer) = self.peers.get_mut(peer.as_usize()) {
            peer.offenses.insert(offense, None);
        }
    }

    pub fn has_offense(&self, peer: ValidatorIndex, offense: Offense) -> bool {
        self.peers[peer.as_usize()].offenses.contains_key(&offense)
    }

    pub fn get_offenses(&self, peer: ValidatorIndex) -> Vec<Offense> {
        self.peers[peer.as_usize()]
            .offenses
            .keys()
            .copied()
            .collect()
    }

    /// Returns whether the peer's votes stay out of batch checks.
    pub fn is_suspect(&self, peer: ValidatorIndex) -> bool {
        self.has_offense(peer, Offense::InvalidShare)
            || self.has_offense(peer, Offense::InvalidIdentity)
    }

    /// A penalty expires, so that the input of a repaired validator is accepted again.
    pub fn is_penalized(&self, peer: ValidatorIndex, offense: Offense, now: Duration) -> bool {
        let offense_at = self.peers[peer.as_usize()]
            .offenses
            .get(&offense)
            .copied()
            .flatten();
        offense_at.is_some_and(|offense_at| now < offense_at + PENALTY_PERIOD)
    }
}
