//! Many runs on many threads. Memory does not grow with their number.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use serde::Serialize;

use crate::report::merge_counts;
use crate::{Check, Counters, Distribution, Report, Scenario, ScenarioError, Violation, run};

/// Every seed that this divides runs twice, to check P6.
const REPEAT_PERIOD: u64 = 101;

thread_local! {
    static CURRENT_SCENARIO: RefCell<Option<Scenario>> = const { RefCell::new(None) };
}

/// Returns the scenario that a sweep is running on this thread, for a panic hook.
pub fn get_current_scenario() -> Option<Scenario> {
    CURRENT_SCENARIO.with_borrow(Clone::clone)
}

/// The totals of a sweep. It is the JSON output of `sim sweep`.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SweepSummary {
    /// The number of finished runs.
    pub runs: u64,
    /// The number of runs with a violation.
    pub failed_runs: u64,
    /// By promise and check, the number of runs that failed it.
    pub failed_checks: BTreeMap<String, u64>,
    /// The sum of the runs' views.
    pub views: u64,
    /// The maximum over all runs.
    pub max_views_to_finalize: u64,
    /// The sum over all runs.
    pub views_to_finalize: BTreeMap<u64, u64>,
    /// Over all transfers of all runs.
    pub latency_ms: Distribution,
    /// Over all views of all runs.
    pub view_ms: Distribution,
    /// The maximum over all runs.
    pub max_block_gap_ms: f64,
    /// The sum over all runs.
    pub counters: Counters,
}

impl SweepSummary {
    fn add_report(&mut self, report: &Report) {
        self.runs += 1;
        self.failed_runs += u64::from(!report.violations.is_empty());
        let to_entry = |v: &Violation| (format!("{} {}", v.promise, v.check), 1);
        merge_counts(
            &mut self.failed_checks,
            &report.violations.iter().map(to_entry).collect(),
        );
        self.views += report.views;
        self.max_views_to_finalize = self.max_views_to_finalize.max(report.max_views_to_finalize);
        merge_counts(&mut self.views_to_finalize, &report.views_to_finalize);
        self.latency_ms.merge(&report.latency_ms);
        self.view_ms.merge(&report.view_ms);
        self.max_block_gap_ms = self.max_block_gap_ms.max(report.max_block_gap_ms);
        self.counters.merge(&report.counters);
    }
}

/// Whether a sweep starts further runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SweepControl {
    /// Start the next run.
    Continue,
    /// Finish the runs in progress, and start no other.
    Stop,
}

/// Runs the scenario that `create_scenario` returns for each seed.
///
/// `observe` gets each run with the totals so far, one call at a time, in the order of completion.
pub fn sweep(
    seeds: Range<u64>,
    thread_count: usize,
    create_scenario: impl Fn(u64) -> Result<Scenario, ScenarioError> + Sync,
    observe: impl FnMut(&Scenario, &Report, &SweepSummary) -> SweepControl + Send,
) -> Result<SweepSummary, ScenarioError> {
    let next_seed = AtomicU64::new(seeds.start);
    let shared = Mutex::new((SweepSummary::default(), observe));
    let claim_seed = || {
        let advance = |seed| (seed < seeds.end).then(|| seed + 1);
        next_seed
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance)
            .ok()
    };
    let run_seeds = || {
        while let Some(seed) = claim_seed() {
            let scenario = create_scenario(seed)?;
            let report = run_and_compare(&scenario)?;
            let (summary, observe) = &mut *shared.lock().expect("no observer panicked");
            summary.add_report(&report);
            if observe(&scenario, &report, summary) == SweepControl::Stop {
                next_seed.store(seeds.end, Ordering::Relaxed);
            }
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_seeds)).collect();
        threads
            .into_iter()
            .try_for_each(|thread| -> Result<(), ScenarioError> {
                thread
                    .join()
                    .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            })
    })?;
    Ok(shared.into_inner().expect("no observer panicked").0)
}

/// Runs `scenario`. If a preemption has excused a failure, it may have hidden a bug, so the report
/// also gets the violations of the same scenario without preemption.
pub fn run_strictly(scenario: &Scenario) -> Result<Report, ScenarioError> {
    let mut report = run(scenario)?;
    if report.counters.preempted_turns > 0 {
        let mut unpreempted = scenario.clone();
        unpreempted.machine.preemption_percent = 0;
        for mut violation in run(&unpreempted)?.violations {
            violation.message += " (with --set machine.preemption_percent=0)";
            report.violations.push(violation);
        }
    }
    Ok(report)
}

fn run_and_compare(scenario: &Scenario) -> Result<Report, ScenarioError> {
    CURRENT_SCENARIO.set(Some(scenario.clone()));
    let mut report = run_strictly(scenario)?;
    if scenario.seed % REPEAT_PERIOD == REPEAT_PERIOD - 1 {
        let (first, second) = (&report.trace_hash, run(scenario)?.trace_hash);
        if *first != second {
            let message = format!("two runs have the trace hashes {first} and {second}");
            let check = Check::DifferentTraces;
            report.violations.push(Violation {
                promise: check.get_promise(),
                check,
                epoch: report.counters.handovers,
                time_ms: report.duration_ms,
                message,
            });
        }
    }
    Ok(report)
}
