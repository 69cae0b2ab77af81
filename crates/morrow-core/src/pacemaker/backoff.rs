//! Lengthens the timeouts when turns keep failing although the quorum round trip allows them.
//!
//! That happens if hostile validators answer queries promptly and withhold their votes, so that every
//! quorum needs a slow honest one. One such turn looks like that of a hostile proposer, and a quick
//! block of a hostile proposer looks like a repaired network. The backoff is the longest of three delays:
//!
//! - The *stall delay* grows with the time without a finalized turn. It reacts within a few turns.
//! - The median of [`TurnSamples`] takes longer, but the turns of hostile proposers cannot move it.
//! - The *adopted delay* is what f + 1 peers claim. One short timeout fails a view, so hostile peers
//!   must not be able to keep the backoff of single validators low.

use std::time::Duration;

use morrow_types::ValidatorIndex;

use super::delays::{DELAY_BOUND, get_inactivity_timeout, get_max_delay_estimate};
use super::turn_samples::{TurnSamples, select_highest};
use crate::io::{Context, DeltaPercent};

/// A stall's length at its first failure, in timeout units. It is the deadline of a leader.
const FIRST_TURN_TIME: DeltaPercent = DeltaPercent(400);
/// A stall grows by at most this many units at once, because one turn can span a whole outage.
const MAX_STALL_STEP: DeltaPercent = DeltaPercent(2000);
/// The stall delay grows by this fraction of a stall beyond its threshold, so each turn about doubles it.
const GROWTH_DIVISOR: u32 = 3;
/// The same, beyond the delay that the slowest peer explains. Blocks then still finalize if the round
/// trips miss a cause of delay.
const SLOW_GROWTH_DIVISOR: u32 = 32;
/// A sample is this multiple of what its turn needed, because the median can be the quickest honest turn.
const SAMPLE_FACTOR: u32 = 3;
/// The least time between two resets, unless the first has held. Hostile peers can leave and return.
const MIN_RESET_GAP: Duration = Duration::from_secs(60);

/// The delays that a turn's outcome is compared with.
#[derive(Clone, Copy)]
pub(super) struct MeasuredDelays {
    /// The current timeout unit.
    pub unit: Duration,
    /// Suffices if the fastest quorum votes.
    pub quorum: Duration,
    /// Suffices whichever active peers vote.
    pub slowest_peer: Duration,
}

#[derive(Clone, Copy)]
struct Peer {
    /// The backoff that the peer claims.
    claimed_delay: Duration,
    /// When it last answered a query while it could vote.
    answered_at: Duration,
    /// This validator's own backoff at that time.
    delay_at_answer: Duration,
    /// When its return can next cause a deferred reset.
    reset_allowed_at: Duration,
}

/// The time since the start of the first failed turn that no finalized one has followed.
struct Stall {
    /// In timeout units.
    length: DeltaPercent,
    measured_at: Duration,
}

pub(super) struct Backoff {
    stall_threshold: DeltaPercent,
    delay_bound: Duration,
    stall: Option<Stall>,
    stall_delay: Duration,
    samples: TurnSamples,
    adopted_delay: Duration,
    peers: Vec<Peer>,
    reset_allowed_at: Duration,
    reset_at: Duration,
    /// The delay to which a deferred reset will lower the backoff.
    deferred_delay: Option<Duration>,
    /// Whether a turn has failed with a timeout that suffices for the slowest peer, since the latest
    /// reset or finalized turn.
    has_failed_at_limit: bool,
}

impl Backoff {
    pub fn new(io: &Context, stall_threshold: DeltaPercent) -> Self {
        let delay_bound = io.get_delay(DELAY_BOUND);
        let peer = Peer {
            claimed_delay: delay_bound,
            answered_at: io.now,
            delay_at_answer: delay_bound,
            reset_allowed_at: Duration::ZERO,
        };
        Self {
            stall_threshold,
            delay_bound,
            stall: None,
            stall_delay: delay_bound,
            samples: TurnSamples::new(&io.network),
            adopted_delay: Duration::ZERO,
            peers: vec![peer; io.network.validator_count],
            reset_allowed_at: Duration::ZERO,
            reset_at: Duration::ZERO,
            deferred_delay: None,
            has_failed_at_limit: false,
        }
    }

    /// Returns the least timeout unit that the turns call for, here or at an honest peer.
    pub fn get_delay(&self) -> Duration {
        self.get_own_delay().max(self.adopted_delay)
    }

    /// Returns the backoff that this validator claims. An adopted one would sustain itself.
    pub fn get_own_delay(&self) -> Duration {
        self.stall_delay.max(self.samples.get_median())
    }

    pub fn record_claim(&mut self, io: &Context, peer: ValidatorIndex, claimed_delay: Duration) {
        self.peers[peer.as_usize()].claimed_delay = claimed_delay;
        let delays = (io.network.iter_validators().zip(&self.peers))
            .filter(|(index, peer)| {
                peer.claimed_delay > self.delay_bound && !io.is_inactive(*index)
            })
            .map(|(_, peer)| peer.claimed_delay);
        self.adopted_delay = select_highest(delays, io.network.get_honest_threshold() - 1)
            .min(get_max_delay_estimate(&io.network));
    }

    /// Call when `peer` answers a query and can vote. If it was absent, quorums may have lacked only
    /// its vote. That *resets* the backoff to its value before the absence.
    ///
    /// A hostile peer can use up that reset while an honest one is absent. So each peer that was absent
    /// during a reset has a budget for a *deferred* one. It waits until a turn has failed with the
    /// longest useful timeout, because resets in a row would otherwise fail every honest turn beside
    /// a slow validator.
    pub fn record_answer(&mut self, io: &Context, peer: ValidatorIndex) {
        let mut previous = self.peers[peer.as_usize()];
        if io.now > previous.answered_at + get_inactivity_timeout(&io.network) * 2
            && previous.delay_at_answer < self.get_own_delay()
        {
            if io.now >= self.reset_allowed_at {
                self.reset_delay(io, previous.delay_at_answer);
                self.reset_allowed_at = io.now + MIN_RESET_GAP;
            } else if previous.answered_at < self.reset_at && io.now >= previous.reset_allowed_at {
                // All hostile peers together then add less than one reset per gap.
                let gap = MIN_RESET_GAP * io.network.get_honest_threshold() as u32;
                previous.reset_allowed_at = io.now + gap;
                let delay = self.deferred_delay.get_or_insert(Duration::MAX);
                *delay = previous.delay_at_answer.min(*delay);
                self.apply_deferred_reset(io);
            }
        }
        self.peers[peer.as_usize()] = Peer {
            answered_at: io.now,
            delay_at_answer: self.get_own_delay(),
            ..previous
        };
    }

    fn apply_deferred_reset(&mut self, io: &Context) {
        if let Some(delay) = self.deferred_delay.filter(|_| self.has_failed_at_limit) {
            self.reset_delay(io, delay);
        }
    }

    fn reset_delay(&mut self, io: &Context, delay: Duration) {
        let delay = delay.min(self.deferred_delay.take().unwrap_or(delay));
        self.stall = None;
        self.stall_delay = self.stall_delay.min(delay);
        self.samples.limit_samples(delay);
        (self.reset_at, self.has_failed_at_limit) = (io.now, false);
    }

    pub fn record_failure(
        &mut self,
        io: &Context,
        measured: MeasuredDelays,
        proposer: ValidatorIndex,
    ) {
        if !self.is_enabled() {
            return;
        }
        self.stall.get_or_insert(Stall {
            length: FIRST_TURN_TIME,
            measured_at: io.now,
        });
        self.has_failed_at_limit |= self.get_own_delay() >= measured.slowest_peer;
        self.record_sample(measured, proposer, measured.unit);
        self.apply_deferred_reset(io);
    }

    /// `needed_delay` is the least timeout unit with which the turn would have met its deadline.
    pub fn record_success(
        &mut self,
        measured: MeasuredDelays,
        proposer: ValidatorIndex,
        needed_delay: Duration,
    ) {
        let needed_delay = needed_delay * u32::from(needed_delay > measured.quorum);
        self.record_sample(measured, proposer, needed_delay);
        self.stall = None;
        (self.deferred_delay, self.has_failed_at_limit) = (None, false);
        // Turns vary, so a delay that is still needed keeps a margin.
        self.stall_delay = (needed_delay * 2)
            .clamp(self.stall_delay / 2, self.stall_delay)
            .max(self.delay_bound);
        if self.samples.get_median().is_zero() && needed_delay.is_zero() {
            self.reset_allowed_at = Duration::ZERO;
            (self.peers.iter_mut()).for_each(|peer| peer.reset_allowed_at = Duration::ZERO);
        }
    }

    /// Call at the start of each turn.
    pub fn extend_stall(&mut self, io: &Context, measured: MeasuredDelays) {
        let Some(stall) = &mut self.stall else {
            return;
        };
        let elapsed = io.now - std::mem::replace(&mut stall.measured_at, io.now);
        let percent = (elapsed.as_micros() * 100 / measured.unit.as_micros())
            .min(MAX_STALL_STEP.0.into()) as u32;
        stall.length.0 = stall.length.0.saturating_add(percent);
        let excess_percent = percent.min(stall.length.0.saturating_sub(self.stall_threshold.0));
        let excess = DeltaPercent(excess_percent).to_duration(measured.unit);
        self.stall_delay = (self.stall_delay + excess / GROWTH_DIVISOR)
            .min(measured.slowest_peer)
            .max(self.stall_delay + excess / SLOW_GROWTH_DIVISOR)
            .min(get_max_delay_estimate(&io.network));
    }

    fn record_sample(
        &mut self,
        measured: MeasuredDelays,
        proposer: ValidatorIndex,
        delay: Duration,
    ) {
        if self.is_enabled() {
            let delay = (delay * SAMPLE_FACTOR).min(measured.slowest_peer);
            self.samples.record_sample(proposer, delay);
        }
    }

    fn is_enabled(&self) -> bool {
        self.stall_threshold.0 > 0
    }
}
