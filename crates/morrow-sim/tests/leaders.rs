//! Hostile validators can neither win the leadership nor overload the others with votes.

mod common;

use common::{generate, has_failed_check, run_without_violation, sweep_without_violation};
use morrow_adversary::Behavior;
use morrow_sim::{Scenario, Weakening, run};

#[test]
fn local_skip_lists_let_hostile_validators_keep_the_leadership() {
    let mut scenario = generate("exclude-leaders-then-withhold", 1, 16, 30);
    // Members that withheld their votes for their own blocks could get listed too, by chance.
    scenario.strategy.as_mut().unwrap().phases.truncate(1);
    scenario.duration_seconds = 600;
    run_without_violation(&scenario);
    // A preemption excuses failed checks.
    scenario.machine.preemption_percent = 0;
    let agreed = run_without_violation(&scenario);
    scenario.weaken = Some(Weakening::LocalSkipList);
    // Rare packet loss must not turn any of the checks off.
    scenario.network.packet_loss_ppm = 5;
    let local = run(&scenario).unwrap();
    assert!(local.counters.retransmitted_messages > 0);
    for check in [
        "different-skip-lists",
        "honest-leader-failed",
        "honest-proposer-listed",
        "hostile-leadership",
        "skip-list-too-long",
    ] {
        assert!(has_failed_check(&local, check), "{check}");
    }
    let percents = [agreed.hostile_block_percent, local.hostile_block_percent];
    assert!(percents[1] > percents[0] + 40.0, "percents={percents:?}");
}

/// The control of the test above, with both phases of the attack.
#[test]
fn agreed_skip_list_keeps_every_promise_through_exclusion_and_withholding() {
    for seed in 1..=3 {
        let mut scenario = generate("exclude-leaders-then-withhold", seed, 16, 30);
        scenario.duration_seconds = 600;
        run_without_violation(&scenario);
        // A preemption excuses failed checks.
        scenario.machine.preemption_percent = 0;
        run_without_violation(&scenario);
    }
}

#[test]
fn votes_for_invented_blocks_cost_no_job_time() {
    let [control_ms, attacked_ms] = ["withhold-votes", "flood-votes"].map(|name| {
        let report = run_without_violation(&generate(name, 1, 16, 60));
        report.resources.job_cpu_ms / report.views as f64
    });
    assert!(attacked_ms < 1.2 * control_ms, "{attacked_ms} {control_ms}");
}

#[test]
fn accusations_that_are_completed_late_get_no_honest_leader_accused_again() {
    let scenario =
        Scenario::from_toml(include_str!("../scenarios/delayed-accusations.toml")).unwrap();
    let summary = sweep_without_violation(8, |seed| Scenario {
        seed,
        ..scenario.clone()
    });
    assert!(summary.max_views_to_finalize > 1, "no leader was skipped");
}

/// At this rate, every view has a message that takes longer than Δ.
#[test]
fn skipped_honest_leaders_are_reported_under_frequent_packet_loss() {
    let mut scenario = generate("honest", 1, 31, 20);
    scenario.network.packet_loss_ppm = 3_000;
    run_without_violation(&scenario);
    scenario.weaken = Some(Weakening::FullSkipList);
    assert!(has_failed_check(
        &run(&scenario).unwrap(),
        "honest-leader-failed"
    ));
}

/// Both runs elect the same leaders, so the comparison needs no allowance for chance.
#[test]
fn ending_selected_guards_gains_no_share_of_the_blocks() {
    let mut scenario =
        Scenario::from_toml(include_str!("../scenarios/selected-guards.toml")).unwrap();
    scenario.views = 1_200;
    let attacked = run_without_violation(&scenario);
    assert!(
        attacked
            .counters
            .attacks
            .contains_key("guard-ending-finalization")
    );
    scenario.strategy.as_mut().unwrap().phases[0].leaders = vec![Behavior::WithholdVotes];
    let percents =
        [attacked, run_without_violation(&scenario)].map(|report| report.hostile_block_percent);
    assert!(percents[0] < percents[1] + 0.5, "{percents:?}");
}

#[test]
fn backdated_accusations_leave_most_hostile_turns_skipped() {
    let mut scenario = generate("backdate-accusations", 1, 7, 768);
    scenario.timing.get_or_insert_default().skip_views = 256;
    scenario.load.rate = 0;
    let stall_count = run_without_violation(&scenario).counters.attacks["silent-leader"];
    // The two members lead about 150 of the views after the first term.
    assert!(stall_count < 40, "stall_count={stall_count}");
}
