//! A short sweep of every scenario, and proof that its faults take effect.

mod common;

use common::{generate, run_without_violation, sweep_without_violation};
use morrow_sim::{
    Crypto, Fault, FaultKind, Scenario, SweepControl, Weakening, list_scenarios, sweep,
};

#[test]
fn every_scenario_keeps_every_promise_at_small_sizes() {
    let (names, sizes) = (list_scenarios(), [4, 5, 6, 7, 4, 9, 10, 4, 7, 13]);
    let summary = sweep_without_violation((names.len() * sizes.len()) as u64, |seed| {
        let (round, index) = (seed as usize / names.len(), seed as usize % names.len());
        generate(names[index].name, seed, sizes[round], 20)
    });
    assert!(summary.max_views_to_finalize <= 5);
}

#[test]
fn chaos_injects_every_fault_and_reaches_every_outcome() {
    let summary = sweep_without_violation(120, |seed| {
        generate("chaos", seed, 4 + seed as usize % 4, 30)
    });
    let counters = summary.counters;
    let expected_faults = [
        "blocked-sync",
        "clock-skew",
        "corruption",
        "crash",
        "disk-error",
        "link",
        "partition",
        "pause",
        "power-loss",
        "rollback",
        "rolling-wipe",
        "silent-connection",
        "slow-disk",
        "wipe",
    ];
    assert_eq!(
        counters.faults.into_keys().collect::<Vec<_>>(),
        expected_faults
    );
    let outcomes: Vec<_> = counters.answers.keys().copied().collect();
    assert_eq!(outcomes, ["acknowledged", "conflict", "expired", "invalid"]);
    assert_eq!(counters.answers.values().sum::<u64>(), counters.submissions);
    for (name, count) in [
        ("lost_messages", counters.lost_messages),
        ("delayed_messages", counters.delayed_messages),
        ("duplicated_messages", counters.duplicated_messages),
        ("unsynced_records", counters.unsynced_records),
        ("handovers", counters.handovers),
        ("restarts", counters.restarts),
        ("state_losses", counters.state_losses),
        ("guarded_views", counters.guarded_views),
    ] {
        assert!(count > 0, "{name} is 0");
    }
}

#[test]
fn reference_size_keeps_every_promise() {
    let names = ["honest", "crashed", "chaos"];
    sweep_without_violation(names.len() as u64, |seed| {
        generate(names[seed as usize], seed, 150, 6)
    });
}

#[test]
fn real_cryptography_keeps_every_promise() {
    let scenario = Scenario {
        crypto: Crypto::Bls,
        ..generate("chaos", 1, 4, 12)
    };
    assert!(run_without_violation(&scenario).finalized_height >= 8);
}

#[test]
fn selective_delivery_finds_statements_that_outlive_a_restart() {
    let create_scenario = |seed, weaken| Scenario {
        weaken,
        byzantine: vec![3],
        faults: vec![Fault {
            at_ms: 12_000,
            duration_ms: 200,
            validators: vec![0, 1],
            kind: FaultKind::Crash {},
        }],
        ..generate("selective-delivery", seed, 4, 30)
    };
    let create_weakened = |seed| Ok(create_scenario(seed, Some(Weakening::StaleStatements)));
    // About one seed in 50 finds it.
    let summary = sweep(
        0..2_000,
        4,
        create_weakened,
        |_, _, summary| match summary.failed_runs {
            0..3 => SweepControl::Continue,
            _ => SweepControl::Stop,
        },
    )
    .unwrap();
    assert!(
        summary
            .failed_checks
            .contains_key("P4 honest-leader-failed")
    );
    sweep_without_violation(summary.runs, |seed| create_scenario(seed, None));
}
