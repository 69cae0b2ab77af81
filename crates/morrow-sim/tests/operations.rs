//! Wrong clocks, silent connections, blocked syncs and wipes in turn, each under load.

mod common;

use common::{generate, has_failed_check, run_without_violation, sweep_without_violation};
use morrow_sim::{Check, Scenario, run};

const CLOCKS_AHEAD: &str =
    r#"kind = "clock-skew", offset_ms = 28_800_000, at_ms = 0, duration_ms = 5000"#;
/// Validators believe only the clock with which they start, and a fault begins after their start.
const RESTART: &str = r#"kind = "crash", at_ms = 1, duration_ms = 1"#;

/// Returns a scenario in which all four validators have the fault with the keys `fault`.
fn parse_scenario(views: u64, fault: &str) -> Scenario {
    let text = format!(
        "validators = 4\nviews = {views}\nload.rate = 50\nfaults = [{{ validators = [0, 1, 2, 3], {fault} }}]"
    );
    Scenario::from_toml(&text).unwrap()
}

#[test]
fn clock_steps_neither_expire_new_transfers_nor_prune_blocks() {
    let summary = sweep_without_violation(32, |seed| {
        generate("clock-step", seed, 4 + seed as usize % 2 * 3, 20)
    });
    assert!(summary.counters.faults["clock-skew"] >= 32 * 3 && summary.counters.restarts > 0);
}

#[test]
fn clock_steps_keep_every_promise_while_retention_prunes() {
    sweep_without_violation(4, |seed| generate("clock-step", seed, 4, 800));
}

#[test]
fn start_of_f_validators_with_clocks_ahead_excuses_no_early_expiry() {
    let mut scenario = parse_scenario(20, CLOCKS_AHEAD);
    scenario.faults.extend(parse_scenario(20, RESTART).faults);
    for fault in &mut scenario.faults {
        fault.validators = vec![0];
    }
    run_without_violation(&scenario);
    scenario.weaken = Some(morrow_sim::Weakening::EagerExpiry);
    assert!(has_failed_check(&run(&scenario).unwrap(), "early-expiry"));
}

#[test]
fn start_of_f_validators_excuses_no_early_expiry_although_every_clock_is_ahead() {
    let mut scenario = parse_scenario(20, CLOCKS_AHEAD);
    scenario.faults.extend(parse_scenario(20, RESTART).faults);
    scenario.faults[1].validators = vec![0];
    run_without_violation(&scenario);
    scenario.weaken = Some(morrow_sim::Weakening::EagerExpiry);
    assert!(has_failed_check(&run(&scenario).unwrap(), "early-expiry"));
}

#[test]
fn step_before_the_first_block_expires_no_id_of_the_local_clock() {
    let mut scenario = parse_scenario(400, CLOCKS_AHEAD);
    run_without_violation(&scenario);
    scenario.weaken = Some(morrow_sim::Weakening::LocalIdClock);
    run_without_violation(&scenario);
}

#[test]
fn payments_resume_in_a_log_whose_first_block_is_hours_ahead() {
    // The run must outlast the fault by a minute, and the views of a skipped leader take no time.
    let mut scenario = parse_scenario(400, CLOCKS_AHEAD);
    scenario.faults.extend(parse_scenario(400, RESTART).faults);
    run_without_violation(&scenario);
    scenario.weaken = Some(morrow_sim::Weakening::LocalIdClock);
    let report = run(&scenario).unwrap();
    assert!(has_failed_check(&report, "early-expiry"));
    let mut violations = report.violations.iter();
    let violation = violations.find(|v| v.check == Check::PaymentsNotResumed);
    let time_ms = violation.expect("payments-not-resumed must fail").time_ms;
    assert!((65_000.0..66_000.0).contains(&time_ms), "time_ms={time_ms}");
}

#[test]
fn transfers_resume_once_silent_connections_are_replaced() {
    for (channel, carries_votes) in [("bulk", false), ("control", true)] {
        let fault = format!(
            r#"kind = "silent-connection", channel = "{channel}", at_ms = 3000, duration_ms = 30000"#
        );
        let report = run_without_violation(&parse_scenario(10, &fault));
        let max_ms = report.latency_ms.get_percentiles().max;
        assert!((3_000.0..20_000.0).contains(&max_ms), "{channel}: {max_ms}");
        let mut idle = parse_scenario(10, &fault);
        idle.load.rate = 0;
        assert_eq!(
            run_without_violation(&idle).counters.lost_messages > 0,
            carries_votes
        );
    }
}

#[test]
fn no_transfer_is_acknowledged_while_every_sync_is_blocked() {
    for log in ["votes", "data"] {
        let fault =
            format!(r#"kind = "blocked-sync", log = "{log}", at_ms = 3000, duration_ms = 90000"#);
        let report = run_without_violation(&parse_scenario(10, &fault));
        assert!(report.latency_ms.get_percentiles().max > 90_000.0, "{log}");
    }
}

#[test]
fn wipes_that_wait_for_the_signal_lose_no_block() {
    let summary = sweep_without_violation(20, |seed| {
        let fault = format!(
            r#"kind = "rolling-wipe", downtime_ms = {}, at_ms = 20000, duration_ms = 140000"#,
            20 + 100 * seed
        );
        Scenario {
            seed,
            ..parse_scenario(10, &fault)
        }
    });
    assert_eq!(summary.counters.faults["rolling-wipe"], 20 * 4);
}

#[test]
fn wipes_that_ignore_the_signal_lose_blocks() {
    let fault = r#"kind = "rolling-wipe", downtime_ms = 1, ignore_signal = true, at_ms = 20000, duration_ms = 1000"#;
    assert!(has_failed_check(
        &run(&parse_scenario(10, fault)).unwrap(),
        "lost-block"
    ));
}
