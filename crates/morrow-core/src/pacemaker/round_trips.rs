//! Measures the round trip to a quorum, with the processing that a vote needs at both ends.
//!
//! A peer's *round trip* is the time in which it answers health queries, plus its
//! *processing delay* and this validator's. The *quorum round trip* is the longest one among the
//! fastest quorum. While the honest validators are a quorum, hostile ones cannot raise it above an
//! honest round trip. They can lower it by answering without voting, which `backoff` corrects.

use std::collections::VecDeque;
use std::time::Duration;

use morrow_types::{HealthClaim, ValidatorIndex};

use crate::io::Context;

/// The sync delay is the second longest of this many waits, so one stall of the disk does not count.
const SYNC_SAMPLE_COUNT: usize = 6;

#[derive(Clone, Copy, Default)]
struct PeerDelays {
    /// When the latest answered query left.
    queried_at: Option<Duration>,
    /// How long the last two answers took, the latest first.
    answer_times: [Duration; 2],
    /// The delay that the peer claims. `None` if it does not vote, so that no quorum includes it.
    processing_delay: Option<Duration>,
}

impl PeerDelays {
    /// Returns the round trip without the own processing delay.
    fn get_total(&self) -> Option<Duration> {
        // Two samples allow for jitter. A much longer earlier one is from an outage that has ended.
        let [latest, previous] = self.answer_times;
        let answer_time = self
            .queried_at
            .map(|_| previous.clamp(latest, latest * 2))?;
        Some(answer_time + self.processing_delay?)
    }
}

pub(super) struct RoundTripMonitor {
    peers: Vec<PeerDelays>,
    sync_waits: VecDeque<Duration>,
    sync_delay: Duration,
    /// The quorum round trip without the own processing delay.
    quorum_delay: Option<Duration>,
    /// The same for the slowest active peer.
    slowest_delay: Option<Duration>,
}

impl RoundTripMonitor {
    pub fn new(validator_count: usize) -> Self {
        Self {
            peers: vec![PeerDelays::default(); validator_count],
            sync_waits: VecDeque::from([Duration::ZERO; SYNC_SAMPLE_COUNT]),
            sync_delay: Duration::ZERO,
            quorum_delay: None,
            slowest_delay: None,
        }
    }

    /// Returns how long this validator's messages wait for the vote log.
    pub fn get_sync_delay(&self) -> Duration {
        self.sync_delay
    }

    /// Returns the quorum round trip without the own processing delay, if a quorum has answered.
    pub fn get_quorum_delay(&self) -> Option<Duration> {
        self.quorum_delay
    }

    /// Returns the same for the slowest active peer that votes.
    pub fn get_slowest_delay(&self) -> Option<Duration> {
        self.slowest_delay
    }

    pub fn is_voting(&self, peer: ValidatorIndex) -> bool {
        self.peers[peer.as_usize()].processing_delay.is_some()
    }

    pub fn record_sync_wait(&mut self, wait: Duration) {
        self.sync_waits.pop_front();
        self.sync_waits.push_back(wait);
        let mut waits = Vec::from_iter(self.sync_waits.iter().copied());
        self.sync_delay = *waits.select_nth_unstable(SYNC_SAMPLE_COUNT - 2).1;
    }

    pub fn record_claim(&mut self, peer: ValidatorIndex, claim: &HealthClaim) {
        // A full disk stops only a validator's batches.
        self.peers[peer.as_usize()].processing_delay = (claim.is_voting || claim.is_disk_full)
            .then(|| Duration::from_millis(claim.processing_delay_ms.into()));
    }

    pub fn record_answer(&mut self, io: &Context, peer: ValidatorIndex, queried_at: Duration) {
        let peer = &mut self.peers[peer.as_usize()];
        if peer.queried_at < Some(queried_at) {
            peer.queried_at = Some(queried_at);
            peer.answer_times = [io.now - queried_at, peer.answer_times[0]];
        }
    }

    /// Returns the quorum round trip without the time of jobs. A peer claims its syncs
    /// and its jobs as one delay, so up to the own `job_delay` of each claim counts as jobs.
    pub fn measure_path_delay(&self, io: &Context, job_delay: Duration) -> Duration {
        let get_delay =
            |peer: &PeerDelays| Some(peer.get_total()? - peer.processing_delay?.min(job_delay));
        let delay = select_quorum_delay(io, self.list_delays(io, get_delay));
        delay.unwrap_or_default() + self.sync_delay
    }

    /// Returns the delays of the active peers.
    fn list_delays(
        &self,
        io: &Context,
        get_delay: impl Fn(&PeerDelays) -> Option<Duration>,
    ) -> Vec<Duration> {
        let peers = io.network.iter_validators().zip(&self.peers);
        (peers.filter(|(index, _)| !io.is_inactive(*index)))
            .filter_map(|(_, peer)| get_delay(peer))
            .collect()
    }

    /// Selects the fastest quorum again. Call after each claim or answer.
    pub fn update_quorum_delay(&mut self, io: &Context) {
        let delays = self.list_delays(io, PeerDelays::get_total);
        self.slowest_delay = delays.iter().copied().max();
        self.quorum_delay = select_quorum_delay(io, delays);
    }
}

fn select_quorum_delay(io: &Context, mut delays: Vec<Duration>) -> Option<Duration> {
    // This validator is one member of the quorum.
    let index = io.network.quorum - 2;
    (index < delays.len()).then(|| *delays.select_nth_unstable(index).1)
}
