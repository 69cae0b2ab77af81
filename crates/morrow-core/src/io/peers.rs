//! Local knowledge about each peer: activity, offenses and penalties.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{Evidence, Offense, ValidatorIndex, ValidatorSet};

use super::token_bucket::to_nanoseconds;

/// How long after an offense the same kind of costly input from that peer is ignored.
const PENALTY_PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
struct Peer {
    first_received_at: Option<Duration>,
    /// The time of the latest offense of each kind. `None` if an earlier run found it.
    offenses: BTreeMap<Offense, Option<Duration>>,
}

/// What every message or vote reads is packed outside `peers`, which saves a cache miss for each.
pub(crate) struct Peers {
    peers: Vec<Peer>,
    /// The peers that have sent a message in this run.
    senders: ValidatorSet,
    last_received_ns: Vec<u64>,
    /// The peers that have any offense.
    offenders: ValidatorSet,
    /// The peers that have reported no batch of the latest block that has any.
    pub silent: ValidatorSet,
    /// The peers that have asked for no live data, each with the end of that pause.
    pauses: BTreeMap<ValidatorIndex, Duration>,
    /// The stored proofs of this epoch.
    pub evidence: Vec<Arc<Evidence>>,
}

impl Peers {
    pub fn new(validator_count: usize, started_at: Duration) -> Self {
        Self {
            peers: vec![Peer::default(); validator_count],
            senders: ValidatorSet::default(),
            last_received_ns: vec![to_nanoseconds(started_at); validator_count],
            offenders: ValidatorSet::default(),
            pauses: BTreeMap::new(),
            silent: ValidatorSet::default(),
            evidence: Vec::new(),
        }
    }

    pub fn record_message(&mut self, peer: ValidatorIndex, now: Duration) {
        if self.senders.insert(peer) {
            self.peers[peer.as_usize()].first_received_at = Some(now);
        }
        self.last_received_ns[peer.as_usize()] = to_nanoseconds(now);
    }

    /// Returns when the first message of `peer` arrived in this run.
    pub fn get_first_receive_time(&self, peer: ValidatorIndex) -> Option<Duration> {
        self.peers[peer.as_usize()].first_received_at
    }

    /// Returns the start time for a peer that has sent nothing, so that it gets a full inactivity timeout.
    pub fn get_last_receive_time(&self, peer: ValidatorIndex) -> Duration {
        Duration::from_nanos(self.last_received_ns[peer.as_usize()])
    }

    pub fn get_idle_time(&self, peer: ValidatorIndex, now: Duration) -> Option<Duration> {
        (self.senders.contains(peer)).then(|| now.saturating_sub(self.get_last_receive_time(peer)))
    }

    pub fn set_pause_end(&mut self, peer: ValidatorIndex, time: Duration) {
        self.pauses.insert(peer, time);
    }

    /// Returns the peers that get no live data at `now`.
    pub fn list_paused(&mut self, now: Duration) -> Vec<ValidatorIndex> {
        self.pauses.retain(|_, ends_at| now < *ends_at);
        self.pauses.keys().copied().collect()
    }

    /// Returns whether this is the peer's first offense of the kind.
    pub fn record_offense(
        &mut self,
        peer: ValidatorIndex,
        offense: Offense,
        now: Duration,
    ) -> bool {
        self.offenders.insert(peer);
        self.peers[peer.as_usize()]
            .offenses
            .insert(offense, Some(now))
            .is_none()
    }

    pub fn restore_offense(&mut self, evidence: &Evidence) {
        let (peer, offense) = (evidence.get_signer(), evidence.get_offense());
        self.evidence.push(Arc::new(evidence.clone()));
        if let Some(state) = self.peers.get_mut(peer.as_usize()) {
            self.offenders.insert(peer);
            state.offenses.insert(offense, None);
        }
    }

    pub fn has_offense(&self, peer: ValidatorIndex, offense: Offense) -> bool {
        self.offenders.contains(peer) && self.peers[peer.as_usize()].offenses.contains_key(&offense)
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

    /// Returns the peers whose own votes prove that they are faulty.
    pub fn get_proven_faulty(&self) -> ValidatorSet {
        let is_faulty =
            |peer: &_| self.is_suspect(*peer) || self.has_offense(*peer, Offense::ConflictingVotes);
        self.offenders.iter().filter(is_faulty).collect()
    }

    /// A penalty expires, so that the input of a repaired validator is accepted again.
    pub fn is_penalized(&self, peer: ValidatorIndex, offense: Offense, now: Duration) -> bool {
        self.has_offense(peer, offense)
            && self.peers[peer.as_usize()].offenses[&offense]
                .is_some_and(|offense_at| now < offense_at + PENALTY_PERIOD)
    }
}
