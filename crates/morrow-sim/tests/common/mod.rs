//! Helpers that the test files share.

#![allow(dead_code)]

use morrow_sim::{Check, Report, Scenario, SweepControl, SweepSummary, run_strictly, sweep};

pub fn generate(name: &str, seed: u64, validators: usize, views: u64) -> Scenario {
    Scenario::generate(name, seed, validators, views).unwrap()
}

pub fn load_scenario(name: &str) -> Scenario {
    let path = format!("{}/scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Scenario::from_toml(&std::fs::read_to_string(path).unwrap()).unwrap()
}

/// Keeps every timeout at its multiple of Δ. A raised estimate would hide a timeout that is too short.
pub fn disable_delay_estimate(scenario: &mut Scenario) {
    let timing = scenario.timing.get_or_insert_default();
    (timing.round_trip_gain_percent, timing.backoff_threshold.0) = (0, 0);
}

/// Runs `scenario` and asserts that it breaks no promise.
pub fn run_without_violation(scenario: &Scenario) -> Report {
    let report = run_strictly(scenario).unwrap();
    assert_no_violation(scenario, &report);
    report
}

/// Applies the checks of [`run_without_violation`] to the `report` of a traced run.
pub fn check_traced_report(scenario: &Scenario, report: &Report) {
    assert_no_violation(scenario, report);
    if report.counters.preempted_turns > 0 {
        run_without_violation(scenario);
    }
}

/// Runs one scenario per seed and asserts that none breaks a promise.
pub fn sweep_without_violation(
    seed_count: u64,
    create_scenario: impl Fn(u64) -> Scenario + Sync,
) -> SweepSummary {
    let mut failure = None;
    let observe = |scenario: &Scenario, report: &Report, _: &SweepSummary| {
        if report.violations.is_empty() {
            return SweepControl::Continue;
        }
        failure = Some((scenario.clone(), report.clone()));
        SweepControl::Stop
    };
    let summary = sweep(0..seed_count, 4, |seed| Ok(create_scenario(seed)), observe).unwrap();
    if let Some((scenario, report)) = failure {
        assert_no_violation(&scenario, &report);
    }
    assert_eq!(summary.runs, seed_count);
    summary
}

/// Lets an expected failure tell its own `check` from a fork, a lost block or a halt.
pub fn assert_only_check_fails(report: &Report, check: Check) {
    let other = report.violations.iter().find(|it| it.check != check);
    assert!(other.is_none(), "an unexpected check has failed: {other:?}");
}

pub fn has_failed_check(report: &Report, check: &str) -> bool {
    let check: Check = check.parse().expect("no check has this name");
    report
        .violations
        .iter()
        .any(|violation| violation.check == check)
}

fn assert_no_violation(scenario: &Scenario, report: &Report) {
    if let Some(violation) = report.violations.first() {
        panic!("{violation}\n\n{}", scenario.to_toml());
    }
}
