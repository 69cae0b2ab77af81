//! Both safe quorums keep every promise, and differ in the faults that they survive beyond f.

mod common;

use common::{generate, has_failed_check, run_without_violation, sweep_without_violation};
use morrow_sim::{Scenario, Weakening, run};

fn select_min_quorum(mut scenario: Scenario) -> Scenario {
    scenario.protocol.uses_min_quorum = true;
    scenario
}

fn has_fork(scenario: &Scenario) -> bool {
    has_failed_check(&run(scenario).unwrap(), "fork")
}

/// At these sizes, 2f + 1 is one below the smallest safe quorum.
#[test]
fn twins_fork_only_below_the_smallest_quorum() {
    for (validators, seeds, views) in [(6, 1..9, 10), (9, 1..9, 10), (150, 1..2, 5)] {
        let mut fork_count = 0;
        for seed in seeds {
            let mut scenario = generate("twins", seed, validators, views);
            run_without_violation(&scenario);
            run_without_violation(&select_min_quorum(scenario.clone()));
            scenario.weaken = Some(Weakening::Quorum2fPlus1);
            fork_count += usize::from(has_fork(&scenario));
        }
        assert!(fork_count > 0, "validators={validators}");
    }
}

#[test]
fn smallest_quorum_keeps_the_promises_under_faults() {
    for name in [
        "chaos",
        "disk-rollback",
        "power-loss",
        "mixed",
        "withhold-batches",
    ] {
        sweep_without_violation(8, |seed| {
            select_min_quorum(generate(name, seed, [6, 9][seed as usize % 2], 15))
        });
    }
}

#[test]
fn only_the_smallest_quorum_survives_the_loss_of_one_of_three_sites() {
    let mut scenario = generate("honest", 1, 9, 10);
    scenario.crashed = vec![2, 5, 8];
    assert_eq!(run(&scenario).unwrap().finalized_height, 0);
    assert!(run_without_violation(&select_min_quorum(scenario)).finalized_height > 0);
}
