//! The flow controller: load signals in, an allowance out.
//!
//! Two kinds of credit keep the lanes within what the real links and machines carry.
//!
//! - Reports are credit for one lane. Its *window* holds the batches that are not proposable, and a
//!   lane may have as much in it as it has recently delivered, plus a *headroom* for growth. The
//!   headroom follows the measured speed once the first reports are late, and is withdrawn while
//!   its batches wait in a long queue.
//! - A batch needs only its fastest receivers, but a durable block needs a quorum that has sequenced
//!   it. `network_credit` slows all lanes to the rate of that quorum.

use std::time::Duration;

use morrow_types::{MAX_TRANSFER_BYTES, ValidatorIndex};

use super::cost::{Charge, get_cost_rate, get_period_cost, scale_cost};
use super::limits::LaneLimits;
use super::network_credit::NetworkCredit;
use super::signals::LoadSignals;
use crate::io::Context;
use crate::pacemaker::delays::DELAY_BOUND;
use crate::pacemaker::flow::{
    CONGESTION_MEMORY, MAX_REPORT_DELAY, SLOT_GAP, WINDOW_PERIOD, get_flow_delay, get_slot_gap,
};

/// The limit on the initial headroom of all lanes together. The clients of an overload fill it before any
/// owner has a late batch.
const MAX_TOTAL_HEADROOM: usize = 4 << 20;
/// What that limit leaves to one lane at least, so that a step of its traffic is not refused.
const MIN_LANE_HEADROOM: usize = 280_000;

/// What the lanes may send until the next update. All sizes are costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Allowance {
    /// The rate of all lanes together. It is at most the data budget.
    pub network_rate: usize,
    /// A lane's window holds what the lane has delivered in this time.
    pub window_period: Duration,
    /// What the own lane's window holds beyond that.
    pub headroom: usize,
    /// The delivery time of the own batches, while they wait in a queue.
    pub congested_delay: Option<Duration>,
}

impl Allowance {
    /// Returns the rate of the own lane if it keeps a window of `window_cost` full.
    pub fn estimate_window_rate(&self, window_cost: usize) -> usize {
        get_cost_rate(
            window_cost,
            self.congested_delay.unwrap_or(self.window_period),
        )
    }
}

pub(crate) struct FlowController {
    network_credit: NetworkCredit,
    min_headroom: usize,
    initial_headroom: usize,
    /// What receivers allow.
    max_headroom: usize,
    /// The cost of the latest proposable own batch.
    delivery_cost: usize,
    /// The time from the creation of that batch until it became proposable.
    delivery_delay: Duration,
    /// The longest such time since the previous update.
    max_delivery_delay: Duration,
    congested_until: Duration,
    /// The wait for f + 1 reports at the previous update.
    report_delay: Duration,
    /// The latest such wait that showed a queue, and until when it counts.
    late_report: (Duration, Duration),
}

impl FlowController {
    pub fn new(io: &Context, limits: &LaneLimits, data_budget: usize) -> Self {
        let lane_count = io.network.validator_count;
        // A batch takes at most a third of the window, and must hold the largest transfer.
        let min_headroom = 3 * Charge::for_batch(&io.network, MAX_TRANSFER_BYTES, 1).cost;
        let budget_cost = get_period_cost(data_budget, get_flow_delay(io, WINDOW_PERIOD));
        Self {
            network_credit: NetworkCredit::new(io, data_budget),
            min_headroom,
            max_headroom: limits.base_window_bytes,
            delivery_cost: 0,
            initial_headroom: (MAX_TOTAL_HEADROOM / lane_count)
                .max(MIN_LANE_HEADROOM)
                .min(budget_cost / lane_count)
                .max(min_headroom)
                .min(limits.base_window_bytes),
            delivery_delay: Duration::ZERO,
            max_delivery_delay: Duration::ZERO,
            congested_until: Duration::ZERO,
            report_delay: Duration::ZERO,
            late_report: Default::default(),
        }
    }

    /// Call when an own batch of `cost` becomes proposable, `delay` after its creation.
    pub fn record_delivery(&mut self, cost: usize, delay: Duration) {
        (self.delivery_cost, self.delivery_delay) = (cost, delay);
        self.max_delivery_delay = self.max_delivery_delay.max(delay);
    }

    /// Takes the cost per second that a validator with a backlog can sequence.
    pub fn receive_credit(&mut self, io: &Context, from: ValidatorIndex, rate: u32) {
        self.network_credit.record_grant(io, from, rate);
    }

    /// Returns whether most honest validators have recently received an own batch late. That shows a
    /// queue much earlier than the time until it is proposable, which faulty validators can raise.
    fn detect_late_reports(&mut self, io: &Context, signals: &LoadSignals) -> bool {
        // On a long path, TCP needs several round trips to open its window.
        let max_delay = get_flow_delay(io, MAX_REPORT_DELAY)
            + get_slot_gap(io, SLOT_GAP)
            + signals.round_trip_excess * 4;
        // One sample is not enough: after a pause of this process, the reports are merely unread.
        let delay = (signals.unreported_age).saturating_sub(signals.data_sync_delay * 2);
        if std::mem::replace(&mut self.report_delay, delay).min(delay) > max_delay {
            self.late_report = (delay, io.now + get_flow_delay(io, CONGESTION_MEMORY));
        }
        // A path that has just become longer is measured only after its first late batch.
        let (late_delay, expires_at) = self.late_report;
        io.now < expires_at && late_delay > max_delay
    }

    /// Broadcasts this validator's credit if it has a backlog, and returns the new allowance.
    pub fn update_allowance(&mut self, io: &mut Context, signals: &LoadSignals) -> Allowance {
        // A delivery takes up to two round trips.
        let window_period = get_flow_delay(io, WINDOW_PERIOD) + signals.round_trip_excess * 2;
        let delay = std::mem::take(&mut self.max_delivery_delay).max(signals.undelivered_age);
        // Less data does not shorten a slow sync, and a batch can wait for two of them.
        let queue_delay = delay.saturating_sub(signals.data_sync_delay * 2);
        // Faulty validators alone delay a batch by less than the first threshold. A full window
        // takes one period, so a lane stays above the second for as long as it is limited.
        let max_delay = if io.now < self.congested_until {
            window_period * 2 / 3
        } else {
            window_period * 2
        };
        if queue_delay > max_delay {
            self.congested_until = io.now + get_flow_delay(io, CONGESTION_MEMORY);
        }
        let is_congested = io.now < self.congested_until;
        let has_late_reports = self.detect_late_reports(io, signals);
        let latest_delay = self.delivery_delay.max(signals.undelivered_age);
        let headroom = if is_congested {
            self.min_headroom
        } else {
            // What the network would have carried until the latest batch was late, at its speed.
            let spare_time = max_delay.saturating_sub(latest_delay);
            let min_headroom = if has_late_reports {
                self.min_headroom
            } else {
                self.initial_headroom
            };
            scale_cost(self.delivery_cost, spare_time, latest_delay).max(min_headroom)
        };
        Allowance {
            network_rate: self.network_credit.update_rate(io, signals),
            window_period,
            headroom: headroom.min(self.max_headroom),
            congested_delay: (is_congested || has_late_reports)
                .then(|| latest_delay.max(io.get_delay(DELAY_BOUND))),
        }
    }
}

#[cfg(test)]
mod tests {
    use morrow_crypto::Model;
    use morrow_types::{Genesis, Parameters};

    use super::*;
    use crate::io::Now;

    const DATA_BUDGET: usize = 64_000_000;
    const THROUGHPUT: usize = 10_000_000;

    struct Fixture {
        io: Context,
        controller: FlowController,
    }

    impl Fixture {
        fn new() -> Self {
            let (genesis, _) = Genesis::deal::<Model>(4, 3, Parameters::default(), [7; 32]);
            let (network, index) = (genesis.to_network(), ValidatorIndex(0));
            let io = Context::new(network, index, [0; 32], Duration::ZERO, Now::default());
            let controller = FlowController::new(&io, &LaneLimits::new(&network), DATA_BUDGET);
            Self { io, controller }
        }

        /// Returns the network's rate after `duration_ms` in which the peers repeat `grants`, and a
        /// block becomes durable every 100 ms, with a lag of `lag_ms`.
        fn run_for(&mut self, duration_ms: u64, lag_ms: u64, grants: &[u32]) -> usize {
            let lags_ms = (0..duration_ms / 50).map(|step| lag_ms + 1 - step % 2);
            self.apply_lags(lags_ms, grants)
        }

        /// Updates the controller every 50 ms, once with each of `lags_ms`.
        fn apply_lags(&mut self, lags_ms: impl Iterator<Item = u64>, grants: &[u32]) -> usize {
            let mut signals = LoadSignals {
                throughput: THROUGHPUT,
                ..LoadSignals::default()
            };
            let mut network_rate = 0;
            for lag_ms in lags_ms {
                signals.durability_lag = Duration::from_millis(lag_ms);
                self.io.now += Duration::from_millis(50);
                for (peer, rate) in (1..).zip(grants) {
                    (self.controller).receive_credit(&self.io, ValidatorIndex(peer), *rate);
                }
                network_rate = self
                    .controller
                    .update_allowance(&mut self.io, &signals)
                    .network_rate;
            }
            network_rate
        }
    }

    #[test]
    fn low_grant_has_no_effect_while_blocks_are_on_time() {
        assert_eq!(Fixture::new().run_for(10_000, 900, &[0]), DATA_BUDGET);
    }

    #[test]
    fn stall_keeps_the_whole_budget_whatever_is_granted() {
        let lags_ms = (0..20_000).step_by(50).chain([15_000, 9000, 2000, 0]);
        assert_eq!(Fixture::new().apply_lags(lags_ms, &[0]), DATA_BUDGET);
    }

    #[test]
    fn lag_without_a_grant_keeps_the_whole_budget() {
        assert_eq!(Fixture::new().run_for(10_000, 20_000, &[]), DATA_BUDGET);
    }

    #[test]
    fn high_grant_does_not_hide_the_grant_of_a_needed_validator() {
        let rate = Fixture::new().run_for(600, 2000, &[u32::MAX, 5_000_000]);
        assert_eq!(rate, 3_000_000);
    }

    #[test]
    fn false_grant_counts_only_as_far_as_the_lag_confirms_it_and_down_to_a_floor() {
        assert!(Fixture::new().run_for(60_000, 1100, &[0]) > THROUGHPUT * 2 / 3);
        assert_eq!(
            Fixture::new().run_for(60_000, 60_000, &[0]),
            DATA_BUDGET / 64
        );
    }

    #[test]
    fn rate_stays_near_the_grant_after_a_backlog_and_then_returns_to_the_budget() {
        let mut fixture = Fixture::new();
        fixture.run_for(600, 2000, &[5_000_000]);
        assert!((4_500_000..5_000_000).contains(&fixture.run_for(1000, 0, &[])));
        assert_eq!(fixture.run_for(7000, 0, &[]), DATA_BUDGET);
    }

    #[test]
    fn lasting_wait_for_the_first_reports_ends_the_initial_headroom() {
        // Each sample has `unreported_age` and `round_trip_excess` in milliseconds.
        for (samples, expected) in [
            (&[(400, 0), (450, 0), (0, 0)][..], true),
            (&[(250, 0), (300, 0), (0, 0)], false),
            (&[(0, 0), (1000, 0), (0, 0)], false),
            (&[(400, 0), (450, 0), (0, 500)], false),
        ] {
            let Fixture {
                mut io,
                mut controller,
            } = Fixture::new();
            let allowances = samples.iter().map(|(age_ms, excess_ms)| {
                io.now += Duration::from_millis(50);
                let signals = LoadSignals {
                    unreported_age: Duration::from_millis(*age_ms),
                    round_trip_excess: Duration::from_millis(*excess_ms),
                    ..LoadSignals::default()
                };
                controller.update_allowance(&mut io, &signals)
            });
            let headroom = Vec::from_iter(allowances)[2].headroom;
            assert_eq!(headroom < MIN_LANE_HEADROOM, expected, "{samples:?}");
        }
    }

    #[test]
    fn late_batch_shows_congestion_unless_the_path_or_the_disk_explains_it() {
        for (excess_ms, sync_ms, expected) in [(0, 0, true), (2000, 0, false), (0, 2000, false)] {
            let Fixture {
                mut io,
                mut controller,
            } = Fixture::new();
            let signals = LoadSignals {
                undelivered_age: Duration::from_secs(5),
                round_trip_excess: Duration::from_millis(excess_ms),
                data_sync_delay: Duration::from_millis(sync_ms),
                ..LoadSignals::default()
            };
            let allowance = controller.update_allowance(&mut io, &signals);
            assert_eq!(
                allowance.headroom < MIN_LANE_HEADROOM,
                expected,
                "{allowance:?}"
            );
        }
    }
}
