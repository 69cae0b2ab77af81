//! What the client knows about one validator, and whether it may be sent a transfer.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::credit::Credit;
use super::lag::PeakLag;
use super::pacer::{Pacer, QueueState};

/// A suspension doubles with each repetition, up to 2 to this power.
const MAX_SUSPENSION_EXPONENT: u32 = 8;
/// After this many base suspensions of good service, earlier suspensions are forgotten.
const SUSPENSION_MEMORY: u32 = 32;

/// The transfers resent in one comparison. A single one goes to a censor a third of the time.
const COMPARISON_SIZE: u32 = 8;

/// One transmission of a transfer.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub tag: u64,
    /// The transfer's attempt count at that time. A later attempt makes this one obsolete.
    pub number: u32,
    pub sent_at: Duration,
}

/// A period in which a validator gets new transfers only as a last resort. Afterwards it gets
/// one at a time, as a probe, until it delivers a receipt on time.
#[derive(Clone, Copy, Debug)]
struct Suspension {
    since: Duration,
    until: Duration,
    /// It gave a false proof. Until the period ends, its answers are not even verified.
    has_false_proof: bool,
}

/// The state of the stream to one validator.
#[derive(Debug)]
pub struct Link {
    /// Its position in the order of failover.
    pub position: usize,
    /// The time of the latest message, or `None` while disconnected.
    pub last_received_at: Option<Duration>,
    pub is_ready: bool,
    /// Its latest answer was `busy`, because it was catching up, and it has granted no credit since.
    pub is_behind: bool,
    /// Attempts in the order sent, including obsolete ones.
    pub attempts: VecDeque<Attempt>,
    /// The number of attempts that are not obsolete.
    pub in_flight_count: usize,
    /// Tags that prefer it and went elsewhere, of which it gets a copy once it takes transfers.
    pub queued_copies: BTreeSet<u64>,
    /// The attempts sent before this time are resent as fast as the bulk budget allows.
    pub evicted_before: Duration,
    /// It left transfers unanswered while others delivered later ones, and has delivered none since.
    pub has_withheld: bool,
    /// Such a validator may never refuse, and would take all the excess. While this is set, it counts
    /// as full, except for one transfer at a time from `next_probe_at` on.
    pub is_limited_to_probes: bool,
    next_probe_at: Duration,
    /// The number of new transfers that will skip it, to compare it with other validators.
    pub bypass_count: u32,
    bypassed_at: Duration,
    contested_at: Duration,
    /// A receipt that no other validator can have caused has shown that it orders, and it has not
    /// lagged since.
    pub is_proven: bool,
    /// The time of the latest receipt for a newly ordered transfer.
    delivered_at: Option<Duration>,
    /// The latest send time among those transfers.
    delivered_sent_at: Duration,
    /// The latest send time among those that it delivered on time.
    pub on_time_sent_at: Duration,
    /// When transfers of its backlog were last resent, to compare it with other validators.
    compared_at: Duration,
    compared_count: u32,
    pub credit: Arc<Credit>,
    /// Reacts to `busy`, which is the only signal of a validator that grants no credit.
    pub pacer: Pacer,
    pub peak_lag: PeakLag,
    suspension: Option<Suspension>,
    suspension_count: u32,
    first_suspended_at: Duration,
    restored_at: Duration,
}

impl Link {
    pub fn new(now: Duration, delay_bound: Duration) -> Self {
        Self {
            position: 0,
            last_received_at: None,
            is_ready: true,
            is_behind: false,
            attempts: VecDeque::new(),
            in_flight_count: 0,
            queued_copies: BTreeSet::new(),
            evicted_before: Duration::ZERO,
            has_withheld: false,
            is_limited_to_probes: false,
            next_probe_at: Duration::ZERO,
            bypass_count: 0,
            bypassed_at: Duration::ZERO,
            contested_at: Duration::ZERO,
            is_proven: false,
            delivered_at: None,
            delivered_sent_at: Duration::ZERO,
            on_time_sent_at: Duration::ZERO,
            compared_at: Duration::ZERO,
            compared_count: 0,
            credit: Arc::default(),
            pacer: Pacer::new(delay_bound),
            peak_lag: PeakLag::default(),
            suspension: None,
            suspension_count: 0,
            first_suspended_at: now,
            restored_at: now,
        }
    }

    pub fn is_responsive(&self, now: Duration, silence_timeout: Duration) -> bool {
        self.last_received_at
            .is_some_and(|last_received_at| now.saturating_sub(last_received_at) <= silence_timeout)
    }

    /// Returns whether it has a suspension that still awaits a successful probe.
    pub fn is_suspended(&self) -> bool {
        self.suspension.is_some()
    }

    pub fn is_ignored(&self, now: Duration) -> bool {
        self.suspension
            .is_some_and(|suspension| suspension.has_false_proof && now < suspension.until)
    }

    pub fn is_probe_due(&self, now: Duration) -> bool {
        self.in_flight_count == 0
            && self
                .suspension
                .is_some_and(|suspension| now >= suspension.until)
    }

    /// A validator grants no credit while it catches up, and its refusals from that time show no rate.
    pub fn record_credit(&mut self, bytes_per_second: u64, delay_bound: Duration) {
        self.credit.set_rate(bytes_per_second);
        let has_caught_up = bytes_per_second > 0 && std::mem::take(&mut self.is_behind);
        if has_caught_up && !self.queued_copies.is_empty() {
            self.pacer = Pacer::new(delay_bound);
        }
    }

    pub fn has_capacity(&self, now: Duration) -> bool {
        self.credit.is_available(now)
            && self.pacer.get_queue_state(now) != QueueState::Full
            && (!self.is_limited_to_probes
                || (self.in_flight_count == 0 && now >= self.next_probe_at))
    }

    pub fn has_delivered_within(&self, now: Duration, period: Duration) -> bool {
        self.delivered_at
            .is_some_and(|delivered_at| now.saturating_sub(delivered_at) <= period)
    }

    /// A lane is first in, first out, so steady receipts for transfers no newer than `sent_at`
    /// mean a backlog rather than censorship.
    pub fn has_backlog(&self, now: Duration, sent_at: Duration, period: Duration) -> bool {
        self.has_delivered_within(now, period) && self.delivered_sent_at <= sent_at
    }

    /// Returns true for a few transfers each `period`. A client that uses one validator learns only
    /// by resending some of its backlog whether another would be faster.
    pub fn allow_comparison(&mut self, now: Duration, period: Duration) -> bool {
        if now >= self.compared_at + period {
            (self.compared_at, self.compared_count) = (now, 0);
        }
        self.compared_count = self.compared_count.saturating_add(1);
        self.compared_count <= COMPARISON_SIZE
    }

    /// Lets a few new transfers each `period` skip it, if it contests the receipts of resends. Only
    /// a transfer that it never saw can tell a relayed receipt from a late one.
    pub fn schedule_bypass(&mut self, now: Duration, period: Duration) {
        if now >= self.bypassed_at + period && self.contested_at > self.bypassed_at {
            (self.bypassed_at, self.bypass_count) = (now, COMPARISON_SIZE);
        }
    }

    /// Records its receipt for a copy or an abandoned attempt.
    pub fn record_contested_receipt(&mut self, now: Duration) {
        (self.contested_at, self.evicted_before) = (now, Duration::ZERO);
    }

    pub fn has_stale_attempt(&self, now: Duration, stale_age: Duration) -> bool {
        (self.attempts.front()).is_some_and(|attempt| now >= attempt.sent_at + stale_age)
    }

    /// Returns whether it has held a transfer for `stale_age`, or has been suspended without a
    /// break for twice that. Copies would then only let it contest the receipts of others.
    pub fn is_failing(&self, now: Duration, stale_age: Duration) -> bool {
        self.has_stale_attempt(now, stale_age)
            || (self.is_suspended() && now >= self.first_suspended_at + 2 * stale_age)
    }

    /// Suspends it for a failure on the attempt sent at `sent_at`, and returns whether that is a
    /// new suspension. All attempts from before a suspension count as one failure.
    pub fn suspend(
        &mut self,
        now: Duration,
        sent_at: Duration,
        base: Duration,
        has_false_proof: bool,
    ) -> bool {
        match &mut self.suspension {
            Some(suspension) if now < suspension.until => {
                suspension.has_false_proof |= has_false_proof;
                return false;
            }
            Some(suspension) if sent_at <= suspension.since && !has_false_proof => return false,
            None if now > self.restored_at + base * SUSPENSION_MEMORY => self.suspension_count = 0,
            _ => {}
        }
        if self.suspension.is_none() {
            self.first_suspended_at = now;
        }
        // A probe can end a suspension, but a validator that fails repeatedly stays a last choice.
        if self.suspension_count > 0 {
            self.peak_lag.record_lag(now, base / 2);
        }
        let until = now + base * (1 << self.suspension_count.min(MAX_SUSPENSION_EXPONENT));
        self.suspension = Some(Suspension {
            since: now,
            until,
            has_false_proof,
        });
        self.suspension_count = self.suspension_count.saturating_add(1);
        true
    }

    pub fn record_withholding(&mut self, next_probe_at: Duration) {
        (self.has_withheld, self.next_probe_at) = (true, next_probe_at);
    }

    /// Records the receipt of a newly ordered transfer.
    pub fn record_delivery(&mut self, now: Duration, sent_at: Duration, is_on_time: bool) {
        self.has_withheld = false;
        self.delivered_at = self.delivered_at.max(Some(now));
        self.evicted_before = Duration::ZERO;
        self.delivered_sent_at = self.delivered_sent_at.max(sent_at);
        if !is_on_time {
            return;
        }
        (self.bypass_count, self.is_proven) = (0, true);
        self.on_time_sent_at = self.on_time_sent_at.max(sent_at);
        if self
            .suspension
            .take_if(|suspension| sent_at > suspension.since)
            .is_some()
        {
            self.restored_at = now;
        }
    }
}
