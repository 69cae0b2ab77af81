//! Tells a lasting overload from a burst or a stall, and then gives up the excess.
//!
//! The *backlog* is the transfers that have no outcome. An overload is a backlog that keeps growing
//! while every validator is full and the network makes blocks. The backlog of a burst shrinks, and
//! that of a stall grows only while there are no blocks, so both are kept.
//!
//! Blocks sample the backlog too rarely to show that recurring bursts drain. Such a load has pauses,
//! and none of its transfers waits for longer than one of them. Only a longer wait is an excess.
//!
//! Hostile validators cannot feign an overload. What they refuse goes to an honest validator that is
//! not full, and only the receipt of a higher block shows that the network makes blocks.

use std::time::Duration;

use morrow_api::BusyReason;

use super::Submitter;
use super::config::compute_attempt_timeout;
use super::link::Link;
use super::timers::STALE_FACTOR;
use crate::{Outcome, UnknownCause};

/// The backlog is compared with its previous size at most this many times per base timeout.
const PERIODS_PER_TIMEOUT: u32 = 2;
/// An overload lasts once the backlog has reached a new peak in this many periods. A step of the load
/// can cause two while the lane's window grows, and so can the last blocks before a stall.
const MIN_GROWTH_PERIODS: u32 = 4;
/// Large blocks can keep the backlog of an overload below its peak for this many periods in a row.
/// Pauses of the load can do so for longer, so a period with a standing queue does not count.
const MAX_DIP_PERIODS: u32 = 2;
/// In attempt timeouts, how long after a backlog the client still sends no copies.
const SATURATION_MEMORY: u32 = 2;
/// In units of Δ, how long a transfer may wait for capacity in a lasting overload.
const MAX_OVERLOAD_WAIT: u32 = 2;
/// In base timeouts, the period of the mean submission rate.
const RATE_PERIOD: u32 = 4;
/// The load pauses while it is below this fraction of its mean rate.
const PAUSE_RATE_FRACTION: f64 = 0.75;
/// In base timeouts, the longest pause that counts.
const MAX_PAUSE: u32 = 2;
/// A pause adds this multiple of its length to the allowed wait.
const PAUSE_WAIT_FACTOR: u32 = 2;
/// That addition fades over this multiple of the pause's length.
const PAUSE_MEMORY_FACTOR: u32 = 8;

/// Measures the pauses of the submissions.
#[derive(Default)]
pub struct LoadPauses {
    /// The submissions that `mean_rate` does not count yet.
    pub submission_count: u64,
    /// In submissions per second.
    mean_rate: f64,
    /// The time by which the submissions trail `PAUSE_RATE_FRACTION` of that rate.
    current_pause: Duration,
    forgotten_at: Duration,
}

#[derive(Default)]
pub struct Backlog {
    /// When a transfer last had to wait because every validator was full.
    blocked_at: Option<Duration>,
    /// Whether such a transfer of the current period had already waited for a whole period.
    has_standing_queue: bool,
    /// Whether one was already overdue at the latest block, so that no stall explains its wait.
    has_overdue_queue: bool,
    period_started_at: Duration,
    /// The size of the backlog at that time.
    initial_count: usize,
    /// The transfers given up since then. They count as growth, or shedding would end the overload.
    pub shed_count: usize,
    growth_period_count: u32,
    /// How far the backlog was below its peak at that time, and for how many periods.
    dip_size: usize,
    dip_period_count: u32,
    /// For this many more periods, a late block shows a slow network instead of a new stall.
    slow_period_count: u32,
}

impl<C> Submitter<C> {
    /// Returns whether every validator was full recently, so that copies would only add load.
    pub(super) fn is_saturated(&self, now: Duration) -> bool {
        self.was_blocked_within(now, SATURATION_MEMORY * self.config.attempt_timeout)
    }

    /// Returns whether no receipt of a new block has arrived for an attempt timeout.
    pub(super) fn is_stalled(&self, now: Duration) -> bool {
        now > self.progress_at + self.config.attempt_timeout
    }

    fn was_blocked_within(&self, now: Duration, period: Duration) -> bool {
        (self.backlog.blocked_at).is_some_and(|time| now < time + period)
    }

    /// Returns the attempt timeout without the validators' delay estimate. An overload of slow
    /// processors raises that estimate, which must not delay its detection.
    fn get_base_timeout(&self) -> Duration {
        self.config.attempt_timeout + compute_attempt_timeout(&self.network, self.get_delay_bound())
            - compute_attempt_timeout(&self.network, self.delay_estimate)
    }

    fn get_backlog_period(&self) -> Duration {
        self.get_base_timeout() / PERIODS_PER_TIMEOUT
    }

    /// Counts the submissions since the previous call as those of the time `elapsed`.
    pub(super) fn measure_pause(&mut self, now: Duration, elapsed: Duration) {
        let (timeout, pauses) = (self.get_base_timeout(), &mut self.load_pauses);
        let count = std::mem::take(&mut pauses.submission_count) as f64;
        if pauses.mean_rate > 0.0 {
            let pause_seconds = (pauses.current_pause + elapsed).as_secs_f64()
                - count / (PAUSE_RATE_FRACTION * pauses.mean_rate);
            let pause = Duration::from_secs_f64(pause_seconds.max(0.0)).min(MAX_PAUSE * timeout);
            // A pause counts once the load resumes. The end of an overload is no reason to keep its excess.
            if pause < pauses.current_pause {
                pauses.forgotten_at =
                    (pauses.forgotten_at).max(now + PAUSE_MEMORY_FACTOR * pauses.current_pause);
            }
            pauses.current_pause = pause;
        }
        let period = RATE_PERIOD * timeout;
        pauses.mean_rate =
            (pauses.mean_rate * period.as_secs_f64() + count) / (period + elapsed).as_secs_f64();
    }

    /// Records that no validator can take the waiting transfer `tag`.
    pub(super) fn record_blocked_transfer(&mut self, now: Duration, tag: u64) {
        let submitted_at = self.pending[&tag].submitted_at;
        if now > submitted_at + self.get_tick_interval()
            && self
                .links
                .iter()
                .any(|link| link.is_ready && self.is_usable(now, link))
        {
            self.backlog.blocked_at = Some(now);
            self.backlog.has_standing_queue |= now > submitted_at + self.get_backlog_period();
            self.backlog.has_overdue_queue |=
                self.progress_at > submitted_at + self.config.attempt_timeout;
        }
    }

    /// Slow validators refuse so late that the excess is always in flight, and none seems full. A refused
    /// transfer therefore counts as blocked if it is overdue, most receipts are late, and an honest
    /// validator has refused recently.
    pub(super) fn record_refused_transfer(&mut self, now: Duration, tag: u64) {
        let timeout = self.config.attempt_timeout;
        let has_refused = |link: &&Link| {
            link.pacer
                .has_refused_within(now, SATURATION_MEMORY * timeout)
        };
        // A raised estimate makes late receipts count as on time, which must not prevent the shedding.
        let is_slow = self.config.sheds_overload && self.delay_estimate > self.get_delay_bound();
        let max_age = if is_slow {
            self.get_base_timeout()
        } else {
            timeout
        };
        if now > self.pending[&tag].submitted_at + max_age
            && !self.was_blocked_within(now, self.get_tick_interval())
            && (is_slow || !self.lateness.has_spare_capacity())
            && !self.is_stalled(now)
            && self.links.iter().filter(has_refused).count()
                >= self
                    .network
                    .get_honest_threshold()
                    .min(self.config.validators.len())
        {
            self.record_blocked_transfer(now, tag);
        }
    }

    /// Call with the first receipt of a block, before it counts as progress. Only such a receipt ends
    /// a period, so none ends during a stall.
    pub(super) fn update_backlog(&mut self, now: Duration) {
        let backlog = &self.backlog;
        if now < backlog.period_started_at + self.get_backlog_period() {
            return;
        }
        let (size, peak_size) = (
            self.pending.len() + backlog.shed_count,
            backlog.initial_count + backlog.dip_size,
        );
        let (is_stalled, count) = (self.is_stalled(now), backlog.growth_period_count);
        // A load that was too high before a stall will not drain that stall's backlog either.
        let is_short_stall = now < self.progress_at + STALE_FACTOR * self.config.attempt_timeout;
        let was_overloaded =
            backlog.shed_count > 0 || (backlog.has_overdue_queue && is_short_stall);
        let is_new_stall = is_stalled && backlog.slow_period_count == 0 && !was_overloaded;
        let was_blocked = backlog.blocked_at >= Some(backlog.period_started_at);
        // Once the excess is shed, nothing is blocked until late refusals return.
        let may_dip = (was_blocked || count >= MIN_GROWTH_PERIODS)
            && backlog.dip_period_count < MAX_DIP_PERIODS;
        let (growth_period_count, dip_size, dip_period_count) = match was_blocked {
            _ if is_new_stall => (0, 0, 0),
            true if size > peak_size => (count.saturating_add(1), 0, 0),
            true if backlog.has_standing_queue => (count, peak_size - size, 0),
            _ if may_dip => (
                count,
                peak_size.saturating_sub(size),
                backlog.dip_period_count + 1,
            ),
            _ => (0, 0, 0),
        };
        self.backlog = Backlog {
            blocked_at: backlog.blocked_at,
            has_standing_queue: false,
            has_overdue_queue: false,
            period_started_at: now,
            initial_count: self.pending.len(),
            shed_count: 0,
            growth_period_count,
            dip_size,
            dip_period_count,
            slow_period_count: if is_stalled {
                MIN_GROWTH_PERIODS
            } else {
                backlog.slow_period_count.saturating_sub(1)
            },
        };
    }

    /// Returns the newest waiting transfer while an overload is suspected. The older ones are then
    /// either shed, or sent as soon as the burst has ended, so their wait delays no other transfer.
    pub(super) fn choose_waiting_tag(&self, now: Duration, oldest_tag: u64) -> u64 {
        let oldest = &self.pending[&oldest_tag];
        let is_suspected = self.config.sheds_overload
            && self.backlog.growth_period_count > 0
            && now > oldest.submitted_at + self.get_backlog_period()
            && oldest.other_holders.is_empty();
        let newest_tag = self.waiting.last().filter(|_| is_suspected);
        newest_tag.copied().unwrap_or(oldest_tag)
    }

    /// Returns the latest submission time of the excess, during a lasting overload. Validators must
    /// still be full, or late refusals alone could keep the client shedding.
    fn get_excess_cutoff(&self, now: Duration) -> Option<Duration> {
        let max_wait = MAX_OVERLOAD_WAIT * self.get_delay_bound();
        let is_shedding = self.config.sheds_overload
            && self.backlog.growth_period_count >= MIN_GROWTH_PERIODS
            && self.was_blocked_within(now, MAX_OVERLOAD_WAIT * self.delay_estimate)
            && !self.is_stalled(now);
        let pause_memory =
            is_shedding.then(|| self.load_pauses.forgotten_at.saturating_sub(now))?;
        now.checked_sub(max_wait + pause_memory * PAUSE_WAIT_FACTOR / PAUSE_MEMORY_FACTOR)
    }

    /// Returns whether the waiting transfer `tag` is the excess of a lasting overload. One that a
    /// validator holds is kept, because it may still be ordered, unless that validator withholds.
    pub(super) fn is_excess(&self, now: Duration, tag: u64) -> bool {
        let pending = &self.pending[&tag];
        Some(pending.submitted_at) <= self.get_excess_cutoff(now)
            && (pending.other_holders.iter()).all(|it| self.links[it.as_usize()].has_withheld)
    }

    /// Sheds all the excess, also behind an older transfer that is kept.
    pub(super) fn shed_excess(&mut self, now: Duration) {
        let cutoff = self.get_excess_cutoff(now);
        let tags = (self.waiting.iter().copied())
            .take_while(|tag| Some(self.pending[tag].submitted_at) <= cutoff)
            .filter(|tag| self.is_excess(now, *tag));
        for tag in Vec::from_iter(tags) {
            self.shed_transfer(tag);
        }
    }

    pub(super) fn shed_transfer(&mut self, tag: u64) {
        self.backlog.shed_count += 1;
        self.finish(
            tag,
            Outcome::Unknown(UnknownCause::Busy(BusyReason::Overloaded)),
        );
    }
}

#[cfg(all(test, feature = "transport"))]
mod tests {
    use std::sync::Arc;

    use morrow_crypto::{KeySet, Model, Signature};
    use morrow_types::{Genesis, Parameters, TransferFields, TransferId, ValidatorIndex};

    use super::*;
    use crate::{Input, SubmitterConfig};

    /// Each bank of a client has its own submitter, whose tags start at a large number.
    #[test]
    fn steady_load_has_no_pause_whatever_its_first_tag_is() {
        let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
        let verifier = KeySet::<Model>::new(&genesis.threshold, &genesis.get_identities()).unwrap();
        let (network, account) = (genesis.to_network(), Model::derive_public_key(1));
        let config = SubmitterConfig::new(&network);
        let first = Submitter::new(network, Arc::new(verifier), config, Duration::ZERO);
        for first_tag in [0, 1 << 48] {
            let mut submitter = first.create_sibling(Duration::ZERO, first_tag, |_| true);
            for time_ms in (10..10_000).step_by(10) {
                let fields = TransferFields {
                    id: TransferId::new(time_ms, &[0; 10]),
                    sender: account,
                    receiver: account,
                    amount: 1,
                    currency: "EUR".parse().unwrap(),
                    memo: Vec::new(),
                };
                let transfer = fields.sign_with(&network, |_| Signature([0; 64])).unwrap();
                let now = Duration::from_millis(time_ms);
                submitter.submit(now, time_ms, transfer, ValidatorIndex(0), ());
                submitter.handle(now, Input::Tick);
                let forgotten_at = submitter.load_pauses.forgotten_at;
                assert!(forgotten_at <= now, "first_tag={first_tag} now={now:?}");
            }
            assert!(submitter.load_pauses.mean_rate > 50.0);
        }
    }
}
