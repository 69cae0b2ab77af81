//! What clients get from links and machines that are slower than the data budget.

mod common;

use common::{run_without_violation, sweep_without_violation};
use morrow_sim::{Report, Scenario};

fn run_scenario(text: &str) -> Report {
    run_without_violation(&Scenario::from_toml(text).unwrap())
}

/// A receipt takes about 7 s on such paths.
#[test]
fn long_paths_are_not_mistaken_for_congestion() {
    let report = run_scenario(include_str!("../scenarios/long-paths.toml"));
    let (counters, p99) = (&report.counters, report.latency_ms.get_percentiles().p99);
    assert_eq!(counters.answers["acknowledged"], counters.submissions);
    let busy_count = counters.busy_answers;
    assert!(
        busy_count < counters.submissions / 4 && p99 < 18_000.0,
        "busy_count={busy_count} p99={p99}"
    );
}

#[test]
fn links_below_the_budget_keep_up_with_saturated_lanes() {
    let scenario = Scenario::from_toml(include_str!("../scenarios/saturated-lanes.toml")).unwrap();
    sweep_without_violation(24, |index| Scenario {
        seed: index + 1,
        ..scenario.clone()
    });
}

#[test]
fn credit_slows_the_lanes_to_the_links_that_every_block_needs() {
    let report = run_scenario(include_str!("../scenarios/large-memos.toml"));
    let percent = report.counters.answers["acknowledged"] * 100 / report.counters.submissions;
    let p99 = report.latency_ms.get_percentiles().p99;
    assert!(
        percent >= 75 && p99 < 7_000.0,
        "percent={percent} p99={p99}"
    );
}

#[test]
fn overload_of_slow_links_keeps_the_p99_under_nine_seconds() {
    let report = run_scenario(include_str!("../scenarios/slow-validators.toml"));
    let latency = report.latency_ms.get_percentiles();
    assert!(latency.p99 < 9_000.0, "{latency:?}");
}
