//! What clients get from links and machines that are slower than the data budget.

mod common;

use common::{generate, load_scenario, run_without_violation, sweep_without_violation};
use morrow_sim::{Report, Scenario};

fn run_scenario(text: &str) -> Report {
    run_without_violation(&Scenario::from_toml(text).unwrap())
}

fn measure_lags_ms<const N: usize>(name: &str, seeds: [u64; N]) -> [f64; N] {
    let mut scenario = load_scenario(name);
    seeds.map(|seed| {
        scenario.seed = seed;
        let report = morrow_sim::run(&scenario).unwrap();
        assert!(report.violations.is_empty(), "{:?}", report.violations);
        report.service.max_durable_lag_ms
    })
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
fn overload_of_slow_links_delays_no_receipt_by_ten_seconds() {
    let report = run_scenario(include_str!("../scenarios/slow-validators.toml"));
    let latency = report.latency_ms.get_percentiles();
    assert!(
        latency.p99 < 9_000.0 && latency.max < 10_000.0,
        "{latency:?}"
    );
}

/// The slowest link carries the live traffic, but not that and the downloads of the same blocks.
#[test]
fn downloads_do_not_make_a_full_link_fall_behind() {
    let report = run_scenario(include_str!("../scenarios/saturated-lanes.toml"));
    let lag_ms = report.service.max_durable_lag_ms;
    assert!(lag_ms < 5_000.0, "lag_ms={lag_ms}");
}

/// These seeds draw links that carry the blocks, but not the live traffic.
#[test]
fn link_below_the_live_traffic_lags_by_under_five_seconds() {
    let lags_ms = measure_lags_ms("saturated-lanes", [5, 6, 9]);
    assert!(lags_ms.iter().all(|it| *it < 5_000.0), "{lags_ms:?}");
}

/// The pause takes 5 s.
#[test]
fn paused_validator_on_a_slow_link_falls_no_further_behind() {
    let lags_ms = measure_lags_ms("paused-slow-link", [1, 2, 3, 4]);
    assert!(lags_ms.iter().all(|it| *it < 8_000.0), "{lags_ms:?}");
}

/// These costs were the defaults when the scenarios were found. No preemption excuses a failed check.
#[test]
fn overloads_floods_and_sweep_seeds_break_no_promise_with_a_slower_network_thread() {
    let names = [
        "budget-overload",
        "flooded-catch-up",
        "large-memos",
        "saturated-lanes",
        "saturated-link",
        "slow-validators",
        "expired-ancestor-1377",
        "expired-ancestor-5709",
        "expired-backlog-1791",
        "expired-backlog-4860",
        "expired-backlog-5977",
        "lost-download-1585",
        "restarted-receiver-2322",
        "restarted-receiver-332",
        "short-run-105",
        "short-run-4197",
        "short-run-5056",
    ];
    let floods = [
        "saturate-lanes",
        "saturate-pulsed",
        "saturate-withhold",
        "flood-batches",
        "repeat-shards",
    ];
    let scenarios = Vec::from_iter(
        names
            .map(load_scenario)
            .into_iter()
            .chain(floods.map(|name| generate(name, 0, 7, 30))),
    );
    sweep_without_violation(scenarios.len() as u64, |index| {
        let mut scenario = scenarios[index as usize].clone();
        let machine = &mut scenario.machine;
        (
            machine.packet_cost_ns,
            machine.kibibyte_cost_ns,
            machine.preemption_percent,
        ) = (35_000, 2_800, 0);
        scenario
    });
}
