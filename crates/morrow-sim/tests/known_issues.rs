//! Open bugs. Each test asserts a promise that does not hold yet; the README lists them.

use morrow_sim::{Report, Scenario, run};

fn run_scenario(text: &str) -> Report {
    run(&Scenario::from_toml(text).unwrap()).unwrap()
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_slow_validators_hold_transfers_without_an_outcome() {
    let report = run_scenario(include_str!("known_issues/slow-validators.toml"));
    assert!(
        report.latency_ms.get_percentiles().max < 10_000.0,
        "known issue"
    );
}
