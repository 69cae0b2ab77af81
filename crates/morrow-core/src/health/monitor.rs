//! Fresh evidence of the network's height, and what peers claim about their own health.
//!
//! A certificate proves that a height was reached, but not that it is the latest. So a validator
//! polls its peers, and its height is *confirmed* once it has synced the heights that a quorum gave
//! in answer to a recent query.
//!
//! An answer names the peer's finalized height, not its durable one. Every quorum includes an honest
//! signer of the latest durability certificate, but that signer may never have seen the certificate.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{HealthClaim, Height, Network, ValidatorIndex};

use crate::io::Now;
use crate::pacemaker::delays::{
    ANSWER_HEARTBEATS, HEALTH_POLL_HEARTBEATS, NETWORK_HEIGHT_HEARTBEATS, STALLED_ANSWER_HEARTBEATS,
};

/// The periods from which the monitor derives its timers.
#[derive(Clone, Copy)]
pub(crate) struct HealthPeriods {
    pub heartbeat: Duration,
    /// The time between queries until the validator has caught up.
    pub retry: Duration,
    /// A longer time between two inputs means that the process was paused.
    pub max_input_gap: Duration,
}

/// An answer is dated by its query, because it can be delayed for any time.
#[derive(Clone, Default)]
struct PeerHealth {
    /// With its time of arrival.
    claim: Option<(Duration, Arc<HealthClaim>)>,
    answered_at: Option<Duration>,
    /// The latest query whose answer named a height that is synced here.
    confirmed_at: Option<Duration>,
    /// The oldest valid answer whose height is not. The latest one could always be a block ahead.
    unconfirmed: Option<(Duration, Height)>,
}

impl PeerHealth {
    fn confirm_height(&mut self, synced_height: Height) {
        let reached = (self.unconfirmed).take_if(|(_, height)| *height <= synced_height);
        self.confirmed_at = self.confirmed_at.max(reached.map(|(time, _)| time));
    }
}

/// What the monitor needs to know about its own validator.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct LocalState {
    pub synced_height: Height,
    /// A validator that has lost state is not part of a quorum, not even of its own.
    pub is_recovering: bool,
    pub next_block_at: Duration,
}

pub(crate) struct HealthMonitor {
    quorum: usize,
    periods: HealthPeriods,
    peers: Vec<PeerHealth>,
    local: LocalState,
    /// The latest times at which a quorum has `answered_at` and `confirmed_at`.
    answered_at: Option<Duration>,
    confirmed_at: Option<Duration>,
    /// Answers to earlier queries do not count.
    valid_from: Duration,
    input_at: Now,
    last_query: Option<(Duration, HealthClaim)>,
}

impl HealthMonitor {
    pub fn new(network: &Network, periods: HealthPeriods, now: Now) -> Self {
        Self {
            quorum: network.quorum,
            periods,
            peers: vec![PeerHealth::default(); network.validator_count],
            local: LocalState::default(),
            answered_at: None,
            confirmed_at: None,
            valid_from: now.monotonic,
            input_at: now,
            last_query: None,
        }
    }

    /// After a pause or a partition, buffered messages make old blocks durable, which looks like
    /// progress. So both end the validity of earlier answers for good.
    fn get_valid_from(&self, now: Now) -> Duration {
        // The monotonic clock can stop while a machine is suspended.
        let input_gap = Duration::from_millis(now.unix_ms.saturating_sub(self.input_at.unix_ms))
            .max(now.monotonic.saturating_sub(self.input_at.monotonic));
        let stalled_lifetime = self.periods.heartbeat * STALLED_ANSWER_HEARTBEATS;
        let lifetime = if input_gap > self.periods.max_input_gap {
            Duration::ZERO
        } else if now.monotonic > self.local.next_block_at + stalled_lifetime {
            stalled_lifetime
        } else {
            self.periods.heartbeat * ANSWER_HEARTBEATS
        };
        self.valid_from.max(now.monotonic.saturating_sub(lifetime))
    }

    /// Call before every input.
    pub fn record_input(&mut self, now: Now) {
        self.valid_from = self.get_valid_from(now);
        self.input_at = now;
    }

    pub fn get_input_time(&self) -> Now {
        self.input_at
    }

    pub fn is_network_height_known(&self, now: Now) -> bool {
        let max_age = self.periods.heartbeat * NETWORK_HEIGHT_HEARTBEATS;
        self.answered_at
            >= Some(
                self.get_valid_from(now)
                    .max(now.monotonic.saturating_sub(max_age)),
            )
    }

    pub fn get_confirmation_age(&self, now: Now) -> Option<Duration> {
        Some(now.monotonic.saturating_sub(self.confirmed_at?))
    }

    pub fn is_height_confirmed(&self, now: Now) -> bool {
        self.is_network_height_known(now) && self.confirmed_at >= Some(self.get_valid_from(now))
    }

    pub fn get_claim(&self, peer: ValidatorIndex) -> Option<&Arc<HealthClaim>> {
        Some(&self.peers[peer.as_usize()].claim.as_ref()?.1)
    }

    pub fn get_claim_time(&self, peer: ValidatorIndex) -> Option<Duration> {
        Some(self.peers[peer.as_usize()].claim.as_ref()?.0)
    }

    pub fn record_claim(&mut self, peer: ValidatorIndex, claim: Arc<HealthClaim>) {
        self.peers[peer.as_usize()].claim = Some((self.input_at.monotonic, claim));
    }

    pub fn remove_claim(&mut self, peer: ValidatorIndex) {
        self.peers[peer.as_usize()].claim = None;
    }

    /// Records `claim` as the answer to the query that this run sent at `queried_at`.
    /// `own_height` is this validator's [`HealthClaim::finalized_height`].
    pub fn record_answer(
        &mut self,
        peer: ValidatorIndex,
        queried_at: Duration,
        claim: &HealthClaim,
        own_height: Height,
    ) {
        if claim.is_recovering || queried_at < self.valid_from {
            return;
        }
        // This validator is a member of the quorum too, and may be its only honest signer.
        let height = claim.finalized_height.max(own_height);
        let peer = &mut self.peers[peer.as_usize()];
        peer.answered_at = peer.answered_at.max(Some(queried_at));
        if height <= self.local.synced_height
            || (peer.unconfirmed).is_none_or(|(time, _)| time < self.valid_from)
        {
            peer.unconfirmed = Some((queried_at, height));
        }
        peer.confirm_height(self.local.synced_height);
        self.update_quorum_times();
    }

    pub fn set_local_state(&mut self, local: LocalState) {
        if std::mem::replace(&mut self.local, local) != local {
            for peer in &mut self.peers {
                peer.confirm_height(local.synced_height);
            }
            self.update_quorum_times();
        }
    }

    fn update_quorum_times(&mut self) {
        let peer_count = self.quorum - usize::from(!self.local.is_recovering);
        let find_quorum_time = |get_time: fn(&PeerHealth) -> Option<Duration>| {
            let mut times: Vec<_> = self.peers.iter().map(get_time).collect();
            *times.select_nth_unstable(self.peers.len() - peer_count).1
        };
        self.answered_at = find_quorum_time(|peer| peer.answered_at);
        self.confirmed_at = find_quorum_time(|peer| peer.confirmed_at);
    }

    /// Returns when the next query is due. A query carries `claim`, so a change brings it forward.
    pub fn get_query_time(&self, claim: &HealthClaim, is_urgent: bool) -> Duration {
        let Some((queried_at, sent)) = &self.last_query else {
            return Duration::ZERO;
        };
        let get_flags = |claim: &HealthClaim| {
            (
                claim.is_recovering,
                claim.has_retained_history,
                claim.is_recovered,
                claim.is_voting,
            )
        };
        if get_flags(sent) != get_flags(claim) {
            return *queried_at + self.periods.retry / 10;
        }
        let Some(confirmed_at) = self.confirmed_at.filter(|_| !is_urgent) else {
            return *queried_at + self.periods.retry;
        };
        let heartbeat = self.periods.heartbeat;
        // Peers can cause these changes, so they must not raise the rate of queries any further.
        if (sent.timely_voters, &sent.inventory) != (claim.timely_voters, &claim.inventory) {
            return *queried_at + heartbeat;
        }
        (confirmed_at + heartbeat * HEALTH_POLL_HEARTBEATS)
            .min(self.local.next_block_at + heartbeat)
            .max(*queried_at + heartbeat)
    }

    pub fn record_query(&mut self, now: Duration, claim: HealthClaim) {
        self.last_query = Some((now, claim));
    }
}
