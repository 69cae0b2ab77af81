//! Proves to a validator that a second process uses its key.
//!
//! Two such processes usually cast identical votes, so votes rarely show it. A peer sees their run
//! ids alternate. It asks one process to sign that the other's run id is not its own, and relays
//! the signature. A run id is random, so only a process that had the key after that run started can
//! have signed it. No peer can forge the proof, or replay one from an earlier run.
//!
//! A process with a proof soon takes a new run id, so only a duplicate instance that still runs renews the alert.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::{SignedShares, Statement};
use morrow_types::{Message, Network, RunId, ValidatorIndex, encode};

/// The least time between two signatures, or two checks of one, for the same peer.
const REQUEST_PERIOD: Duration = Duration::from_secs(2);
/// How long a peer is polled often after its run id has changed. A healthy process sends its id
/// rarely, and with a duplicate instance it holds each connection only briefly.
const WATCH_PERIOD: Duration = Duration::from_secs(10);
const WATCH_QUERY_PERIOD: Duration = Duration::from_millis(500);
/// How long a duplicate instance is reported after the latest evidence of it.
pub const DUPLICATE_INSTANCE_REPORT_PERIOD: Duration = Duration::from_secs(60);
/// The age of a proof at which a new one is sought.
const PROOF_RENEWAL_AGE: Duration = Duration::from_secs(20);

/// The check of a signature of this validator's key which says that this run is not the signer's.
pub(crate) struct DuplicateInstanceOutcome {
    pub is_valid: bool,
}

/// Returns the statement "a process other than run `run_id` has the key of `validator`". It names
/// the validator, so that the shares of different validators never combine.
pub(crate) fn create_duplicate_instance_statement(
    network: &Network,
    validator: ValidatorIndex,
    run_id: RunId,
) -> Statement {
    let domain = network.get_domain("morrow/v1/twin");
    Statement {
        vote: [domain, encode(&(validator, run_id))].concat(),
        seed: None,
    }
}

#[derive(Clone)]
struct PeerRun {
    id: RunId,
    /// An unverified proof that awaits this run's next message.
    proof: Option<Arc<SignedShares>>,
}

#[derive(Clone, Default)]
struct PeerState {
    current: Option<PeerRun>,
    previous: Option<PeerRun>,
    /// Whether `current` was also seen before `previous`, which no restart can cause.
    has_returned: bool,
    watched_until: Duration,
    next_signature_at: Duration,
    next_check_at: Duration,
}

pub(crate) struct DuplicateInstanceDetector {
    pub run_id: RunId,
    /// Whether a proof names the current `run_id`.
    pub has_proof: bool,
    pub proven_at: Option<Duration>,
    peers: Vec<PeerState>,
    next_query_at: Option<Duration>,
}

fn admit_request(next_at: &mut Duration, now: Duration) -> bool {
    let is_admitted = now >= *next_at;
    if is_admitted {
        *next_at = now + REQUEST_PERIOD;
    }
    is_admitted
}

impl DuplicateInstanceDetector {
    pub fn new(validator_count: usize, run_id: RunId) -> Self {
        Self {
            run_id,
            has_proof: false,
            proven_at: None,
            peers: vec![PeerState::default(); validator_count],
            next_query_at: None,
        }
    }

    /// Replaces the run id if its proof is old. The new id must be unpredictable.
    pub fn renew_run_id(&mut self, now: Duration, draw_id: impl FnOnce() -> RunId) {
        if self.has_proof
            && self
                .proven_at
                .is_some_and(|time| now >= time + PROOF_RENEWAL_AGE)
        {
            (self.run_id, self.has_proof) = (draw_id(), false);
        }
    }

    /// Records that `peer` is now run `id`, and returns the messages for that run.
    pub fn record_run(&mut self, peer: ValidatorIndex, id: RunId, now: Duration) -> Vec<Message> {
        let state = &mut self.peers[peer.as_usize()];
        let has_id = |run: &Option<PeerRun>| run.as_ref().is_some_and(|run| run.id == id);
        if !has_id(&state.current) {
            std::mem::swap(&mut state.current, &mut state.previous);
            state.has_returned = has_id(&state.current);
            if state.previous.is_some() {
                state.watched_until = now + WATCH_PERIOD;
                self.next_query_at.get_or_insert(now + WATCH_QUERY_PERIOD);
            }
            if !state.has_returned {
                state.current = Some(PeerRun { id, proof: None });
            }
        }
        let other_run = state.previous.as_ref().filter(|_| state.has_returned);
        let challenge = other_run.map(|run| Message::DuplicateInstanceChallenge(run.id));
        let proof = (state.current.as_ref().and_then(|run| run.proof.clone()))
            .map(|shares| Message::DuplicateInstanceProof { run_id: id, shares });
        proof.into_iter().chain(challenge).collect()
    }

    /// Returns the peers to ask for their run id now. `is_due` is asked about the deadline.
    pub fn poll_watched_peers(
        &mut self,
        now: Duration,
        mut is_due: impl FnMut(Duration) -> bool,
    ) -> Vec<ValidatorIndex> {
        if self.next_query_at.take_if(|time| is_due(*time)).is_none() {
            return Vec::new();
        }
        let watched = (0..)
            .zip(&self.peers)
            .filter(|(_, state)| now < state.watched_until);
        let peers = Vec::from_iter(watched.map(|(index, _)| ValidatorIndex(index)));
        if !peers.is_empty() {
            is_due(*self.next_query_at.insert(now + WATCH_QUERY_PERIOD));
        }
        peers
    }

    /// Returns whether to sign the statement about `run_id` for `peer`.
    pub fn admit_challenge(&mut self, peer: ValidatorIndex, run_id: RunId, now: Duration) -> bool {
        let state = &mut self.peers[peer.as_usize()];
        run_id != self.run_id && admit_request(&mut state.next_signature_at, now)
    }

    /// Keeps a proof for the other run of `peer`, or returns true if it is to be verified here.
    pub fn receive_proof(
        &mut self,
        peer: ValidatorIndex,
        run_id: RunId,
        shares: &Arc<SignedShares>,
        now: Duration,
    ) -> bool {
        let state = &mut self.peers[peer.as_usize()];
        if let Some(run) = state.previous.as_mut().filter(|run| run.id == run_id) {
            run.proof = Some(Arc::clone(shares));
        }
        run_id == self.run_id && !self.has_proof && admit_request(&mut state.next_check_at, now)
    }
}
