//! Local knowledge about each peer: activity, offenses and penalties.

use std::collections::BTreeMap;
use std::time::Duration;

use morrow_types::{Offense, ValidatorIndex};

/// How long after an offense the same kind of costly input from that peer is ignored.
const PENALTY_PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
struct Peer {
    first_heard_at: Option<Duration>,
    heard_at: Option<Duration>,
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
        peer.first_heard_at.get_or_insert(now);
        peer.heard_at = Some(now);
    }

    /// Returns when the first message of `peer` arrived in this run.
    pub fn get_first_heard_at(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.peers[peer.as_usize()].first_heard_at
    }

    /// A peer that has sent nothing counts as heard at the start, so that it gets a full period.
    pub fn get_heard_at(&self, peer: ValidatorIndex) -> Duration {
        self.peers[peer.as_usize()]
            .heard_at
            .unwrap_or(self.started_at)
    }

    pub fn get_silence(&self, peer: ValidatorIndex, now: Duration) -> Option<Duration> {
        self.peers[peer.as_usize()]
            .heard_at
            .map(|heard_at| now.saturating_sub(heard_at))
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

    /// A penalty expires, so that a repaired validator is heard again.
    pub fn is_penalized(&self, peer: ValidatorIndex, offense: Offense, now: Duration) -> bool {
        let offense_at = self.peers[peer.as_usize()]
            .offenses
            .get(&offense)
            .copied()
            .flatten();
        offense_at.is_some_and(|offense_at| now < offense_at + PENALTY_PERIOD)
    }
}
