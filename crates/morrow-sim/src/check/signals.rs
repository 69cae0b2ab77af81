//! P2: acknowledged blocks stay on honest disks, and a validator's status tells the truth about it.

use std::collections::VecDeque;

use morrow_core::Status;
use morrow_types::{Configuration, Height};
use rangemap::RangeInclusiveSet;

use super::Violations;
use crate::scenario::Scenario;
use crate::time::{MILLISECOND, Micros, to_milliseconds};
use crate::violation::Check;

/// How long a signal may lag the truth, in units of Δ, beside two block intervals.
const SIGNAL_LAG_DELAY_BOUNDS: u64 = 130;

/// The synced blocks of one disk.
pub(crate) struct StoredBlocks {
    /// Retention has pruned the lower heights.
    pub first_height: u64,
    pub heights: RangeInclusiveSet<u64>,
}

/// What one running honest validator holds and claims.
pub(crate) struct Observation {
    pub started_at: Micros,
    pub blocks: StoredBlocks,
    pub status: Status,
}

pub(crate) struct SignalChecker<'a> {
    scenario: &'a Scenario,
    max_signal_lag: Micros,
    /// The highest height that an honest validator knows to be durable.
    tip_height: u64,
    /// The times at which the settled height rose. Every quorum includes an honest validator that
    /// had synced that height.
    settled_heights: VecDeque<(Micros, u64)>,
    /// By validator, when it last ran with every block. A hostile one can always claim that.
    whole_times: Vec<Micros>,
}

impl<'a> SignalChecker<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let protocol = &scenario.protocol;
        let lag_ms =
            SIGNAL_LAG_DELAY_BOUNDS * protocol.delay_bound_ms + 2 * protocol.block_interval_ms;
        let mut whole_times = vec![0; scenario.validators];
        for &validator in scenario.byzantine.iter().chain(&scenario.twins) {
            whole_times[usize::from(validator)] = Micros::MAX;
        }
        Self {
            scenario,
            max_signal_lag: lag_ms * MILLISECOND,
            tip_height: 0,
            settled_heights: VecDeque::new(),
            whole_times,
        }
    }

    /// Checks one sample of the running honest validators.
    pub fn check_sample(
        &mut self,
        now: Micros,
        configuration: &Configuration,
        observations: &[Observation],
        violations: &mut Violations,
    ) {
        let quorum = configuration.threshold.get_quorum();
        self.record_settled_height(
            now,
            observations,
            configuration.change.members.len() - quorum,
        );
        let oldest_time = now.saturating_sub(self.max_signal_lag);
        observations
            .iter()
            .for_each(|observation| self.record_tip_height(observation));
        for observation in observations {
            self.check_validator(now, observation, violations);
        }

        let whole_count = self
            .whole_times
            .iter()
            .filter(|time| **time >= oldest_time)
            .count();
        if whole_count <= quorum
            && let Some(observation) = observations.iter().find(|observation| {
                observation.status.epoch == configuration.change.epoch
                    && observation.status.is_safe_to_stop()
            })
        {
            let message = format!(
                "validator {} reports is_safe_to_stop, and {whole_count} validators ran with every block since {} ms, expected more than {quorum}",
                observation.status.index,
                to_milliseconds(oldest_time),
            );
            violations.add(now, Check::FalseSafeToStop, message);
        }
    }

    /// Checks one validator: in each sample, and when it stops, because its peers may believe a claim
    /// that it made since the last sample.
    pub fn check_validator(
        &mut self,
        now: Micros,
        observation: &Observation,
        violations: &mut Violations,
    ) {
        let Observation {
            started_at,
            blocks,
            status,
        } = observation;
        // A validator that stops between samples may have pruned for a later tip.
        self.record_tip_height(observation);
        let (index, first_height) = (status.index, self.get_first_required());
        if blocks.first_height > first_height {
            let message = format!(
                "validator {index} pruned the blocks below height {}, expected at most {first_height}",
                blocks.first_height
            );
            violations.add(now, Check::EarlyPruning, message);
        }
        let last_height =
            self.get_settled_height(now.saturating_sub(self.max_signal_lag).max(*started_at));
        match find_gap(&blocks.heights, first_height, last_height) {
            None => self.whole_times[index.as_usize()] = now,
            Some(height) if status.has_retained_history => {
                let message = format!(
                    "validator {index} reports is_whole, and its disk lacks height {height}"
                );
                violations.add(now, Check::FalseWhole, message);
            }
            Some(_) => {}
        }
    }

    /// Checks that each settled block is on some disk. `observations` has every honest validator.
    pub fn check_no_block_lost(
        &self,
        now: Micros,
        observations: &[Observation],
        violations: &mut Violations,
    ) {
        let runs = observations
            .iter()
            .flat_map(|observation| observation.blocks.heights.iter());
        let union = runs.cloned().collect();
        let last_height = self.get_settled_height(now);
        let first_height = self.get_first_required();
        if let Some(height) = find_gap(&union, first_height, last_height) {
            let message = format!("height {height} was acknowledged, and no honest disk holds it");
            violations.add(now, Check::LostBlock, message);
        }
    }

    fn record_tip_height(&mut self, observation: &Observation) {
        let height = (observation.blocks.get_height()).max(observation.status.network_height.0);
        self.tip_height = self.tip_height.max(height);
    }

    /// Counts the retention period in blocks, because no clock error can change that count.
    fn get_first_required(&self) -> u64 {
        let protocol = &self.scenario.protocol;
        let block_count = protocol
            .retention_ms
            .map_or(u64::MAX, |ms| ms / protocol.block_interval_ms);
        self.tip_height.saturating_sub(block_count).max(1)
    }

    fn record_settled_height(
        &mut self,
        now: Micros,
        observations: &[Observation],
        fault_count: usize,
    ) {
        let mut heights: Vec<u64> = observations
            .iter()
            .map(|observation| observation.blocks.get_height())
            .collect();
        heights.sort_unstable();
        let height = heights.iter().nth_back(fault_count);
        if let Some(&height) = height.filter(|height| **height > self.get_settled_height(now)) {
            self.settled_heights.push_back((now, height));
        }
        while self
            .settled_heights
            .get(1)
            .is_some_and(|(time, _)| time + self.max_signal_lag < now)
        {
            self.settled_heights.pop_front();
        }
    }

    fn get_settled_height(&self, time: Micros) -> u64 {
        let entry = self
            .settled_heights
            .iter()
            .rfind(|(settled_at, _)| *settled_at <= time);
        entry.map_or(0, |(_, height)| *height)
    }
}

impl StoredBlocks {
    fn get_height(&self) -> u64 {
        self.heights.last().map_or(0, |run| *run.end())
    }
}

fn find_gap(heights: &RangeInclusiveSet<u64>, first: u64, last: u64) -> Option<Height> {
    let range = (first <= last).then_some(first..=last)?;
    heights.gaps(&range).next().map(|gap| Height(*gap.start()))
}
