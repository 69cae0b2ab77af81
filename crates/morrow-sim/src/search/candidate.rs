//! What a search varies, and how it scores the runs.

use std::ops::Range;

use morrow_adversary::{Behavior, Strategy};
use serde::Serialize;

use crate::time::MILLISECOND;
use crate::{Distribution, Fault, Report, Scenario, Sharing};

/// The healthy blocks before the attack, so that it meets the full block interval.
const WARMUP_BLOCK_COUNT: u64 = 3;

impl Scenario {
    /// Lets the strategy start after a warm-up, and measures only the minute after that.
    /// A `duration_seconds` that ends within that minute stays, because large networks are slow to simulate.
    pub fn limit_to_first_minute(&mut self) {
        self.load.warmup_ms = WARMUP_BLOCK_COUNT * self.protocol.block_interval_ms;
        self.views = WARMUP_BLOCK_COUNT;
        let warmup_seconds = self.load.warmup_ms.div_ceil(1_000);
        if !(warmup_seconds + 1..warmup_seconds + 60).contains(&self.duration_seconds) {
            self.duration_seconds = warmup_seconds + 60;
        }
        (self.strategy, self.behavior) = (self.get_strategy(), None);
        if let Some(strategy) = &mut self.strategy {
            // The first view is due at once.
            strategy.start_view = WARMUP_BLOCK_COUNT + 2;
        }
    }
}

/// What a search maximizes. Each is measured on the stable network, after the candidate's faults.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    strum::VariantNames,
)]
#[strum(serialize_all = "kebab-case")]
pub enum Objective {
    /// The p99 from submission to receipt.
    Latency,
    /// The median over the runs of their p99, for runs of [`Scenario::limit_to_first_minute`].
    FirstMinute,
    /// The share of blocks that hostile validators propose.
    Leadership,
    /// The longest time between two durable blocks.
    Stall,
}

/// An attack: what the hostile validators do, and what happens to honest ones meanwhile.
#[derive(Clone, Debug, PartialEq)]
pub struct Candidate {
    /// The hostile validators' strategy.
    pub strategy: Strategy,
    /// Restarts and partitions, beside the faults of the scenario that is searched.
    pub faults: Vec<Fault>,
}

impl From<Strategy> for Candidate {
    fn from(strategy: Strategy) -> Self {
        Self {
            strategy,
            faults: Vec::new(),
        }
    }
}

/// Names the behaviors, and counts what else the candidate has.
impl std::fmt::Display for Candidate {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let names = Vec::from_iter(self.strategy.iter_behaviors().map(Behavior::get_name));
        write!(
            formatter,
            "{} (phases={} parameters={} faults={})",
            names.join("+"),
            self.strategy.phases.len(),
            self.strategy.parameters.len(),
            self.faults.len()
        )
    }
}

impl Candidate {
    pub(super) fn to_scenario(&self, base: &Scenario, seed: u64) -> Scenario {
        let mut scenario = Scenario {
            name: "search".to_owned(),
            seed,
            behavior: None,
            strategy: Some(self.strategy.clone()),
            ..base.clone()
        };
        if self
            .strategy
            .iter_behaviors()
            .any(Behavior::sends_bulk_data)
        {
            // Its data would fill the memory with one data log per validator.
            scenario.sharing = Some(Sharing::Blocks);
        }
        if !self.faults.is_empty() {
            // An outage delays transfers whatever the protocol does, so only its aftermath is scored.
            scenario.faults.extend(self.faults.iter().cloned());
            let stable_ms = scenario.get_stabilization_time() / MILLISECOND;
            scenario.load.warmup_ms = base.load.warmup_ms.max(stable_ms);
            scenario.duration_seconds = (stable_ms + base.get_nominal_duration_ms()) / 1_000;
        }
        scenario
    }
}

/// A candidate's value of each [`Objective`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs)]
pub struct Scores {
    pub p99_ms: f64,
    pub median_p99_ms: f64,
    pub hostile_block_percent: f64,
    pub max_block_gap_ms: f64,
}

impl Scores {
    fn from_run(run: &Report) -> Self {
        let p99_ms = run.latency_ms.get_percentiles().p99;
        Self {
            p99_ms,
            median_p99_ms: p99_ms,
            hostile_block_percent: run.stable_hostile_block_percent,
            max_block_gap_ms: run.max_block_gap_ms,
        }
    }

    /// Returns the score in thousandths of its unit, which can be ordered.
    fn get_rank(&self, objective: Objective) -> u64 {
        let score = match objective {
            Objective::Latency => self.p99_ms,
            Objective::FirstMinute => self.median_p99_ms,
            Objective::Leadership => self.hostile_block_percent,
            Objective::Stall => self.max_block_gap_ms,
        };
        (score * 1_000.0) as u64
    }
}

impl std::fmt::Display for Scores {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "p99 {:.1} ms, p99 of the median run {:.1} ms, hostile blocks {:.1}%, longest stall {:.1} ms",
            self.p99_ms, self.median_p99_ms, self.hostile_block_percent, self.max_block_gap_ms
        )
    }
}

/// The runs of one candidate on a range of seeds.
#[derive(Clone, Debug)]
pub struct Evaluation {
    /// The candidate.
    pub candidate: Candidate,
    /// The seeds of the runs.
    pub seeds: Range<u64>,
    /// By seed. It is not empty.
    pub(super) runs: Vec<Report>,
}

impl Evaluation {
    /// Returns the latency over all transfers of all runs.
    pub fn merge_latencies(&self) -> Distribution {
        let mut latency_ms = Distribution::default();
        (self.runs.iter()).for_each(|run| latency_ms.merge(&run.latency_ms));
        latency_ms
    }

    /// Returns the p99 over all runs, their median p99, their mean hostile share and their longest stall.
    pub fn compute_scores(&self) -> Scores {
        let runs = self.runs.iter().map(Scores::from_run);
        let percent_sum: f64 = runs.clone().map(|run| run.hostile_block_percent).sum();
        let mut p99s_ms = Vec::from_iter(runs.clone().map(|run| run.p99_ms));
        p99s_ms.sort_by(f64::total_cmp);
        Scores {
            median_p99_ms: p99s_ms[(p99s_ms.len() - 1) / 2].midpoint(p99s_ms[p99s_ms.len() / 2]),
            p99_ms: self.merge_latencies().get_percentiles().p99,
            hostile_block_percent: percent_sum / self.runs.len() as f64,
            max_block_gap_ms: runs.map(|run| run.max_block_gap_ms).fold(0.0, f64::max),
        }
    }

    /// Returns the run with the highest score, among those with a violation if there is one.
    pub fn get_worst_run(&self, objective: Objective) -> &Report {
        let to_key = |run: &&Report| {
            (
                !run.violations.is_empty(),
                Scores::from_run(run).get_rank(objective),
            )
        };
        (self.runs.iter().max_by_key(to_key)).expect("an evaluation has a run")
    }

    /// Returns the scenario that replays the worst run. `base` is the scenario that was searched.
    pub fn to_scenario(&self, base: &Scenario, objective: Objective) -> Scenario {
        (self.candidate).to_scenario(base, self.get_worst_run(objective).seed)
    }

    pub(super) fn has_violation(&self) -> bool {
        self.runs.iter().any(|run| !run.violations.is_empty())
    }

    /// A broken promise outranks any score, because a transfer without a receipt has no latency.
    pub(super) fn compute_fitness(&self, objective: Objective) -> (bool, u64) {
        (
            self.has_violation(),
            self.compute_scores().get_rank(objective),
        )
    }
}
