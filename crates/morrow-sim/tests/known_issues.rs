//! Open bugs. Each test asserts a promise that does not hold yet; the README lists them.

mod common;

use std::sync::LazyLock;

use common::{assert_only_check_fails, load_scenario};
use morrow_sim::{Check, Report, Scenario, run};

fn run_scenario(text: &str) -> Report {
    run(&Scenario::from_toml(text).unwrap()).unwrap()
}

/// The failed checks of a scenario that two tests share.
static SLOW_PROCESSOR_FAILURES: LazyLock<Vec<Check>> = LazyLock::new(|| {
    let report = run_scenario(include_str!("known_issues/slow-processors.toml"));
    report.violations.iter().map(|it| it.check).collect()
});

#[test]
fn overload_of_slow_processors_gives_every_transfer_an_outcome() {
    let failures = &*SLOW_PROCESSOR_FAILURES;
    assert!(
        failures.iter().all(|check| *check == Check::NotCaughtUp),
        "{failures:?}"
    );
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_slowest_processor_is_still_behind_after_an_overload() {
    assert!(SLOW_PROCESSOR_FAILURES.is_empty(), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_overload_of_slow_links_keeps_the_p99_under_three_seconds() {
    let report = run_scenario(include_str!("../scenarios/slow-validators.toml"));
    assert!(report.violations.is_empty(), "{:?}", report.violations);
    assert!(
        report.latency_ms.get_percentiles().p99 < 3_000.0,
        "known issue"
    );
}

/// A leader uploads n tips to n peers. These links give 64 validators the delay of 600 at 1 Gbit/s.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_vote_of_a_leader_does_not_wait_behind_a_large_proposal() {
    let mut scenario = Scenario::generate("honest", 1, 64, 4).unwrap();
    (scenario.load.rate, scenario.network.bandwidth_mbit_s) = (1000, 11);
    let report = run(&scenario).unwrap();
    assert_only_check_fails(&report, Check::VoteQueued);
    assert!(report.violations.is_empty(), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_overload_of_slow_processors_keeps_the_p99_under_ten_seconds() {
    let mut scenario =
        Scenario::from_toml(include_str!("known_issues/slow-processors.toml")).unwrap();
    // It is the worst of seeds 1 to 10.
    scenario.seed = 2;
    let report = run(&scenario).unwrap();
    assert_only_check_fails(&report, Check::NotCaughtUp);
    let p99 = report.latency_ms.get_percentiles().p99;
    assert!(p99 < 12_000.0, "p99={p99}");
    assert!(p99 < 10_000.0, "known issue: p99={p99}");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_paused_validator_on_a_slow_link_never_falls_further_behind() {
    let mut scenario = load_scenario("paused-slow-link");
    // These are the worst of seeds 1 to 28.
    let lags_ms = [5, 17].map(|seed| {
        scenario.seed = seed;
        let report = run(&scenario).unwrap();
        assert!(report.violations.is_empty(), "{:?}", report.violations);
        report.service.max_durable_lag_ms
    });
    assert!(lags_ms.iter().all(|it| *it < 20_000.0), "{lags_ms:?}");
    // The pause takes 5 s.
    assert!(lags_ms.iter().all(|it| *it < 8_000.0), "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_link_below_the_live_traffic_falls_behind_again() {
    let mut scenario = load_scenario("saturated-lanes");
    // These are the worst of seeds 1 to 60.
    let lags_ms = [23, 43].map(|seed| {
        scenario.seed = seed;
        let report = run(&scenario).unwrap();
        assert_only_check_fails(&report, Check::NotCaughtUp);
        report.service.max_durable_lag_ms
    });
    assert!(lags_ms.iter().all(|it| *it < 15_000.0), "{lags_ms:?}");
    assert!(lags_ms.iter().all(|it| *it < 5_000.0), "known issue");
}

/// Seven of nine clocks are 6.5 hours behind for 2 s. Validator 2 restarts afterwards, and believes its clock.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_leader_that_starts_after_a_step_of_a_quorum_finalizes_its_view() {
    let report = run_scenario(include_str!("known_issues/start-after-clock-step.toml"));
    assert_only_check_fails(&report, Check::HonestLeaderFailed);
    assert!(report.violations.is_empty(), "known issue");
}
