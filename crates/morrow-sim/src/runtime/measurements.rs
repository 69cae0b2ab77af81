//! Measures the service that the honest banks get.

use std::collections::BTreeMap;

use morrow_client::{Outcome, UnknownCause};
use morrow_types::Height;

use super::stages::Stages;
use crate::report::{BankLatency, Distribution, IntervalReport, ServiceReport};
use crate::scenario::{Fault, Scenario};
use crate::time::{MILLISECOND, Micros, to_milliseconds};

/// Defences that learn from faults have not converged before this time.
const STARTUP_END: Micros = 120_000 * MILLISECOND;

pub(super) struct Measurements {
    /// Earlier submissions count only in `intervals`.
    pub warmup_end: Micros,
    last_fault_end: Micros,
    interval: Option<Micros>,
    intervals: Vec<IntervalReport>,
    /// By validator index.
    bank_latencies: Vec<Option<Distribution>>,
    /// The latency of the submissions before [`STARTUP_END`], and of the later ones.
    pub phase_latencies: [Distribution; 2],
    refusal_latency: Distribution,
    drain_time: Micros,
    /// By height from 1, when the first honest validator had the block durable.
    durable_times: Vec<Micros>,
    max_durable_lag: Micros,
    pub stages: Stages,
    /// By kind, the messages and bytes that all honest validators have received.
    pub received: BTreeMap<&'static str, [u64; 2]>,
}

impl Measurements {
    pub fn new(scenario: &Scenario) -> Self {
        let last_fault_end_ms = scenario.faults.iter().map(Fault::get_end_ms).max();
        Self {
            warmup_end: scenario.load.warmup_ms * MILLISECOND,
            last_fault_end: last_fault_end_ms.unwrap_or(0) * MILLISECOND,
            interval: scenario.load.report_interval_ms.map(|ms| ms * MILLISECOND),
            intervals: Vec::new(),
            bank_latencies: vec![None; scenario.validators],
            phase_latencies: Default::default(),
            refusal_latency: Distribution::default(),
            drain_time: 0,
            durable_times: Vec::new(),
            max_durable_lag: 0,
            received: BTreeMap::new(),
            stages: Stages::new(scenario.count_processes()),
        }
    }

    /// Applies `update` to the interval that contains `time`, if the scenario reports intervals.
    pub fn update_interval(&mut self, time: Micros, update: impl FnOnce(&mut IntervalReport)) {
        let Some(interval) = self.interval else {
            return;
        };
        let index = time / interval;
        let missing = self.intervals.len() as u64..=index;
        self.intervals.extend(missing.map(|index| IntervalReport {
            start_ms: index * interval / MILLISECOND,
            ..IntervalReport::default()
        }));
        update(&mut self.intervals[index as usize]);
    }

    /// Records the outcome of a new transfer. One that timed out counts with its age, so that
    /// timeouts cannot improve a percentile.
    pub fn record_outcome(
        &mut self,
        now: Micros,
        bank: u16,
        submitted_at: Micros,
        outcome: &Outcome,
    ) {
        let latency = now - submitted_at;
        match outcome {
            Outcome::Unknown(UnknownCause::Busy(_)) => {
                self.update_interval(submitted_at, |interval| interval.refused += 1);
                if submitted_at >= self.warmup_end {
                    self.refusal_latency.record(latency);
                }
            }
            Outcome::Acknowledged(_) | Outcome::Unknown(_) => {
                self.update_interval(submitted_at, |interval| interval.latency_ms.record(latency));
                if submitted_at < self.last_fault_end {
                    self.drain_time = now.saturating_sub(self.last_fault_end);
                }
                if submitted_at >= self.warmup_end {
                    let bank_latency = &mut self.bank_latencies[usize::from(bank)];
                    bank_latency.get_or_insert_default().record(latency);
                    self.phase_latencies[usize::from(submitted_at >= STARTUP_END)].record(latency);
                }
            }
            _ => {}
        }
    }

    /// Records that an honest validator has the block at `height` durable.
    pub fn record_durable(&mut self, now: Micros, height: Height) {
        let block_count = self.durable_times.len().max(height.0 as usize);
        let new_count = (block_count - self.durable_times.len()) as u64;
        self.durable_times.resize(block_count, now);
        let lag = now - self.durable_times[height.0 as usize - 1];
        self.max_durable_lag = self.max_durable_lag.max(lag);
        self.update_interval(now, |interval| {
            interval.blocks += new_count;
            interval.max_durable_lag_ms = interval.max_durable_lag_ms.max(lag / MILLISECOND);
        });
    }

    fn iter_banks(&self) -> impl Iterator<Item = (u16, &Distribution)> {
        let banks = (0..).zip(&self.bank_latencies);
        banks.filter_map(|(index, latency)| Some((index, latency.as_ref()?)))
    }

    /// Returns the latency over the banks that have at most `max_count` samples.
    pub fn merge_banks(&self, max_count: u64) -> Distribution {
        let mut total = Distribution::default();
        self.iter_banks()
            .filter(|(_, latency)| latency.get_percentiles().count <= max_count)
            .for_each(|(_, latency)| total.merge(latency));
        total
    }

    /// Returns the bank whose latency has the highest `get_key`.
    pub fn find_top_bank(&self, get_key: fn(&Distribution) -> f64) -> Option<BankLatency> {
        let banks = self.iter_banks().map(|bank| (get_key(bank.1), bank));
        let (_, (validator, latency)) = banks.max_by(|left, right| left.0.total_cmp(&right.0))?;
        Some(BankLatency {
            validator,
            latency_ms: latency.clone(),
        })
    }

    pub fn into_report(self) -> ServiceReport {
        let busiest_bank = self.find_top_bank(|latency| latency.get_percentiles().count as f64);
        let (stage_ms, round_ms) = self.stages.into_latencies();
        ServiceReport {
            busiest_bank,
            refusal_ms: self.refusal_latency,
            drain_ms: to_milliseconds(self.drain_time),
            max_durable_lag_ms: to_milliseconds(self.max_durable_lag),
            stage_ms,
            round_ms,
            intervals: self.intervals,
        }
    }
}
