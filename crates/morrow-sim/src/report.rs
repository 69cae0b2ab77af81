//! The result of a run.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use serde::Serialize;

use crate::time::Micros;
use crate::violation::Violation;
use crate::{Crypto, Resources, Weakening};

/// The result of a run. It is the JSON output of `sim run`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The scenario's name.
    pub scenario: String,
    /// The scenario's seed.
    pub seed: u64,
    /// n.
    pub validators: usize,
    /// The curve.
    pub crypto: Crypto,
    /// The replaced defence.
    pub weaken: Option<Weakening>,
    /// Covers every message, write, job and timer.
    pub trace_hash: String,
    /// The highest view that an honest validator entered.
    pub views: u64,
    /// The highest height that an honest validator sequenced.
    pub finalized_height: u64,
    /// The virtual length of the run.
    pub duration_ms: f64,
    /// The time from which the liveness promises are checked.
    pub stabilization_ms: f64,
    /// The validators that ran an adversary or had a twin.
    pub byzantine: Vec<u16>,
    /// The validators that an honest validator blamed.
    pub attributed: Vec<u16>,
    /// From submission at an honest bank to the verified receipt.
    pub latency_ms: Distribution,
    /// The bank with the highest p99 latency.
    pub worst_bank: Option<BankLatency>,
    /// The part of `latency_ms` of the banks whose mean traffic is within an n-th of the slowest link.
    pub within_share_latency_ms: Distribution,
    /// The part of `latency_ms` that was submitted in the first two minutes.
    pub startup_latency_ms: Distribution,
    /// The part of `latency_ms` that was submitted later.
    pub steady_latency_ms: Distribution,
    /// Further measurements of the service to honest banks.
    #[serde(flatten)]
    pub service: ServiceReport,
    /// From a view's first proposal until each honest validator leaves the view.
    pub view_ms: Distribution,
    /// After stabilization, the longest time between two durable blocks.
    pub max_block_gap_ms: f64,
    /// After stabilization, the longest run of views with no finalization, plus one.
    pub max_views_to_finalize: u64,
    /// After stabilization, how many finalizations took each number of views.
    pub views_to_finalize: BTreeMap<u64, u64>,
    /// The share of the durable blocks that no honest validator proposed.
    pub hostile_block_percent: f64,
    /// The same for the blocks after stabilization.
    pub stable_hostile_block_percent: f64,
    /// What the run cost the honest validators.
    pub resources: Resources,
    /// What happened, and how often.
    pub counters: Counters,
    /// The broken promises, at most a few per check.
    pub violations: Vec<Violation>,
}

/// How the network served the honest banks, apart from the overall latency.
#[derive(Clone, Debug, Serialize)]
pub struct ServiceReport {
    /// The bank with the most receipts.
    pub busiest_bank: Option<BankLatency>,
    /// From submission until the client gave a transfer up because validators were busy.
    pub refusal_ms: Distribution,
    /// From the end of the last fault until every earlier submission had its receipt.
    pub drain_ms: f64,
    /// The longest time by which an honest validator had a durable block later than the first.
    pub max_durable_lag_ms: f64,
    /// Where transfers spent their time at the honest validators that ordered them.
    pub stage_ms: StageLatencies,
    /// The rounds of votes of those transfers' blocks.
    pub round_ms: RoundLatencies,
    /// One entry per `report_interval_ms`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub intervals: Vec<IntervalReport>,
}

/// The time until each step from the previous one. The first runs from the request's arrival.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs)]
pub struct StageLatencies {
    pub batched: Distribution,
    pub available: Distribution,
    pub proposable: Distribution,
    pub finalized: Distribution,
    pub sequenced: Distribution,
    pub durable: Distribution,
}

/// The time of each round of votes, as a benchmark on real machines reports it.
#[derive(Clone, Debug, Serialize)]
pub struct RoundLatencies {
    /// From the arrival of the proposal to its notarization.
    pub notarize: Distribution,
    /// From the notarization to the finalization.
    pub finalize: Distribution,
    /// From the sequenced block to its durability certificate.
    pub stored: Distribution,
}

/// One interval of a run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct IntervalReport {
    /// The start of the interval.
    pub start_ms: u64,
    /// The latency of the transfers that were submitted in it.
    pub latency_ms: Distribution,
    /// The number of its submissions that clients gave up because validators were busy.
    pub refused: u64,
    /// The number of requests that honest banks sent, with resends.
    pub requests: u64,
    /// The number of `busy` answers to honest banks.
    pub busy_answers: u64,
    /// The number of blocks that became durable.
    pub blocks: u64,
    /// The longest time by which an honest validator had a durable block later than the first.
    pub max_durable_lag_ms: u64,
}

/// The latency of one bank's transfers.
#[derive(Clone, Debug, Serialize)]
pub struct BankLatency {
    /// The bank's validator.
    pub validator: u16,
    /// From submission to the verified receipt.
    pub latency_ms: Distribution,
}

/// Event counts. They show that the scheduled faults took effect.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[allow(missing_docs)]
pub struct Counters {
    pub delivered_messages: u64,
    pub lost_messages: u64,
    pub delayed_messages: u64,
    pub duplicated_messages: u64,
    /// Messages that lost a packet, and arrived after its retransmission.
    pub retransmitted_messages: u64,
    /// By fault kind, the number of processes that it struck.
    pub faults: BTreeMap<&'static str, u64>,
    /// Records that were written and not synced when power failed.
    pub unsynced_records: u64,
    pub restarts: u64,
    /// Epochs that have begun after the first.
    pub handovers: u64,
    /// Starts at which a validator found that it had lost state.
    pub state_losses: u64,
    pub invalid_shares: u64,
    /// By kind, the hostile actions that the adversary took.
    pub attacks: BTreeMap<&'static str, u64>,
    /// By offense, the number of times that an honest validator reported one.
    pub offenses: BTreeMap<&'static str, u64>,
    pub guarded_views: u64,
    /// Failed views and accusations of honest proposers that a preemption beyond Δ has excused.
    pub preempted_turns: u64,
    /// By outcome, the number of submissions that ended in it.
    pub answers: BTreeMap<&'static str, u64>,
    pub submissions: u64,
    /// The transmissions of the submissions, with resends.
    pub requests: u64,
    pub busy_answers: u64,
}

impl Counters {
    /// Adds the counts of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.delivered_messages += other.delivered_messages;
        self.lost_messages += other.lost_messages;
        self.delayed_messages += other.delayed_messages;
        self.duplicated_messages += other.duplicated_messages;
        self.retransmitted_messages += other.retransmitted_messages;
        self.unsynced_records += other.unsynced_records;
        self.restarts += other.restarts;
        self.handovers += other.handovers;
        self.state_losses += other.state_losses;
        self.invalid_shares += other.invalid_shares;
        self.guarded_views += other.guarded_views;
        self.preempted_turns += other.preempted_turns;
        self.submissions += other.submissions;
        self.requests += other.requests;
        self.busy_answers += other.busy_answers;
        merge_counts(&mut self.faults, &other.faults);
        merge_counts(&mut self.attacks, &other.attacks);
        merge_counts(&mut self.offenses, &other.offenses);
        merge_counts(&mut self.answers, &other.answers);
    }
}

pub(crate) fn merge_counts<K: Ord + Clone>(total: &mut BTreeMap<K, u64>, part: &BTreeMap<K, u64>) {
    for (key, count) in part {
        *total.entry(key.clone()).or_default() += count;
    }
}

/// A histogram of durations with three significant digits. It serializes as [`Percentiles`].
#[derive(Clone, Debug, Serialize)]
#[serde(into = "Percentiles")]
pub struct Distribution(Histogram<u64>);

/// Percentiles in milliseconds. They are zero if there is no sample.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Percentiles {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// The unit of a [`Distribution`] is 0.1 ms.
const UNITS_PER_MILLISECOND: u64 = 10;

impl Default for Distribution {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three significant digits are supported"))
    }
}

impl Distribution {
    pub(crate) fn record(&mut self, duration: Micros) {
        let units = duration * UNITS_PER_MILLISECOND / 1_000;
        self.0.record(units).expect("the histogram resizes itself");
    }

    /// Adds the samples of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Returns the percentiles.
    pub fn get_percentiles(&self) -> Percentiles {
        let get =
            |quantile| self.0.value_at_quantile(quantile) as f64 / UNITS_PER_MILLISECOND as f64;
        let count = self.0.len();
        Percentiles {
            count,
            p50: get(0.5),
            p99: get(0.99),
            p999: get(0.999),
            max: get(1.0),
        }
    }
}

impl From<Distribution> for Percentiles {
    fn from(distribution: Distribution) -> Self {
        distribution.get_percentiles()
    }
}

impl std::fmt::Display for Distribution {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Percentiles {
            count,
            p50,
            p99,
            p999,
            max,
        } = self.get_percentiles();
        write!(
            formatter,
            "p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ({count} samples)"
        )
    }
}
