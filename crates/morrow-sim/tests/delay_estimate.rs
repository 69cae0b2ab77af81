//! A slow validator costs time in proportion to its delay, whatever hostile ones tell the measurement.

mod common;

use common::{generate, run_without_violation, sweep_without_violation};
use morrow_sim::{Fault, FaultKind, LinkFault, Scenario, Timing, run};

const VALIDATOR_COUNT: usize = 13;
/// A receipt needs about seven of these syncs, even if no view fails.
const SLOW_DISK: FaultKind = FaultKind::SlowDisk { sync_ms: 300 };

/// f validators run `behavior`, so every quorum needs validator 1, which has the fault `kind`.
fn create_scenario(behavior: &str, seed: u64, kind: Option<FaultKind>) -> Scenario {
    let mut scenario = generate(behavior, seed, VALIDATOR_COUNT, 3);
    scenario.byzantine = vec![9, 10, 11, 12];
    scenario.duration_seconds = 60;
    (scenario.load.rate, scenario.load.warmup_ms) = (50, 5_000);
    scenario.faults.extend(kind.map(|kind| Fault {
        at_ms: 5_000,
        duration_ms: 55_000,
        validators: vec![1],
        kind,
    }));
    scenario
}

/// Asserts that the median latency is within `max_ms`, and is twice that after `weaken_timing`.
fn assert_median_depends_on(
    behavior: &str,
    kind: FaultKind,
    max_ms: f64,
    weaken_timing: fn(&mut Timing),
) {
    for seed in 1..=3 {
        let mut scenario = create_scenario(behavior, seed, Some(kind.clone()));
        let p50 = run_without_violation(&scenario)
            .latency_ms
            .get_percentiles()
            .p50;
        weaken_timing(scenario.timing.get_or_insert_default());
        let weakened_p50 = run(&scenario).unwrap().latency_ms.get_percentiles().p50;
        assert!(
            p50 < max_ms && weakened_p50 > 2.0 * max_ms,
            "behavior={behavior} seed={seed} p50={p50} weakened_p50={weakened_p50}"
        );
    }
}

fn disable_backoff(timing: &mut Timing) {
    timing.backoff_threshold.0 = 0;
}

fn disable_measurement(timing: &mut Timing) {
    timing.round_trip_gain_percent = 0;
    disable_backoff(timing);
}

#[test]
fn needed_validator_with_a_slow_disk_stalls_no_blocks() {
    assert_median_depends_on("withhold-votes", SLOW_DISK, 3_000.0, disable_measurement);
}

#[test]
fn needed_validator_with_a_slow_uplink_stalls_no_blocks() {
    let kind = FaultKind::Link(LinkFault {
        delay_ms: 600,
        ..LinkFault::default()
    });
    assert_median_depends_on("withhold-votes", kind, 3_000.0, disable_measurement);
}

#[test]
fn prompt_answers_without_votes_do_not_hide_a_slow_validator() {
    for behavior in ["deflate-delays", "deflate-flapping"] {
        assert_median_depends_on(behavior, SLOW_DISK, 3_000.0, disable_backoff);
    }
}

/// No proposer is listed, so a third of all turns run into their timeout.
#[test]
fn claims_to_be_slow_hardly_lengthen_hostile_turns() {
    let measure_duration_ms = |change_timing: fn(&mut Timing)| {
        let mut scenario = create_scenario("inflate-delays", 1, None);
        scenario.views = 1_500;
        let timing = scenario.timing.get_or_insert_default();
        timing.skip_views = 0;
        change_timing(timing);
        let report = run(&scenario).unwrap();
        assert!(report.counters.attacks.contains_key("false-delay"));
        report.duration_ms / report.views as f64
    };
    let ratio = measure_duration_ms(|_| {}) / measure_duration_ms(disable_measurement);
    assert!(ratio < 1.1, "ratio={ratio}");
}

#[test]
fn links_just_under_the_delay_bound_list_no_honest_proposer() {
    let summary = sweep_without_violation(300, |seed| {
        generate("slow-links", seed, 4 + seed as usize % 7, 60)
    });
    assert!(summary.counters.guarded_views > 20);
}

#[test]
fn deflation_at_most_doubles_the_cost_of_a_very_slow_disk() {
    let [p99, deflated_p99] = ["withhold-votes", "deflate-delays"].map(|behavior| {
        let scenario = create_scenario(behavior, 1, Some(FaultKind::SlowDisk { sync_ms: 1_000 }));
        run(&scenario).unwrap().latency_ms.get_percentiles().p99
    });
    assert!(
        deflated_p99 < 2.0 * p99,
        "p99={p99} deflated_p99={deflated_p99}"
    );
}

/// Without hostile leaders, the p99 beside this disk is 7 to 12 s.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_hostile_leaders_add_no_long_stall_beside_a_very_slow_disk() {
    let measure_p99 = |seed| {
        let kind = FaultKind::SlowDisk { sync_ms: 1_000 };
        let report = run_without_violation(&create_scenario("deflate-delays", seed, Some(kind)));
        report.latency_ms.get_percentiles().p99
    };
    let p99s_ms = [1, 2, 3, 4].map(measure_p99);
    println!("p99s_ms={p99s_ms:?}");
    assert!(p99s_ms.iter().all(|p99| *p99 < 15_000.0), "known issue");
}
