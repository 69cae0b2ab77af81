//! Open bugs. Each test asserts a promise that does not hold yet; the README lists them.

use morrow_sim::{Report, Scenario, run};

fn run_scenario(text: &str) -> Report {
    run(&Scenario::from_toml(text).unwrap()).unwrap()
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_slow_processors_hold_transfers_without_an_outcome() {
    let report = run_scenario(include_str!("known_issues/slow-processors.toml"));
    assert!(report.violations.is_empty(), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_link_below_the_live_traffic_falls_behind_again() {
    let mut scenario =
        Scenario::from_toml(include_str!("../scenarios/saturated-lanes.toml")).unwrap();
    scenario.network.ingress_mbit_s = Some(45);
    let report = run(&scenario).unwrap();
    // The run ends at the first moment without a lag, so the violations alone depend on chance.
    assert!(
        report.violations.is_empty() && report.service.max_durable_lag_ms < 5_000.0,
        "known issue"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_overload_under_attack_is_not_shed() {
    let report = run_scenario(include_str!("known_issues/large-memos.toml"));
    assert!(report.violations.is_empty(), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_overload_of_slow_links_delays_some_receipts() {
    let report = run_scenario(include_str!("../scenarios/slow-validators.toml"));
    assert!(
        report.latency_ms.get_percentiles().max < 10_000.0,
        "known issue"
    );
}
