//! Disasters, and the generations that follow them.

use morrow_adversary::Behavior;
use morrow_sim::{
    HostileStrategy, RecoveryReport, RecoveryScenario, RecoveryWeakening, run_recovery,
};
use strum::VariantArray;

fn run_seed(seed: u64, validators: usize, weaken: Option<RecoveryWeakening>) -> RecoveryReport {
    run_recovery(RecoveryScenario {
        seed,
        validators,
        has_archives: false,
        has_changes: false,
        behavior: None,
        weaken,
        uses_min_quorum: false,
    })
}

#[test]
fn network_recovers_from_every_disaster() {
    for (validators, seed_count) in [(4, 60), (6, 10), (7, 20)] {
        let reports = Vec::from_iter((0..seed_count).map(|seed| run_seed(seed, validators, None)));
        for report in &reports {
            assert!(
                report.violations.is_empty() && report.generation_count == 2,
                "{report:?}"
            );
        }
        assert!(reports.iter().any(|it| it.abandoned_block_count > 0));
        assert!(reports.iter().any(|it| it.interrupted_step_count > 0));
        for strategy in HostileStrategy::VARIANTS {
            let mut disasters = reports.iter().flat_map(|it| &it.disasters);
            assert!(disasters.any(|it| it.strategy == *strategy), "{strategy:?}");
        }
    }
}

#[test]
fn network_with_the_smallest_quorum_recovers() {
    for seed in 0..20 {
        let report = run_recovery(RecoveryScenario {
            has_archives: false,
            has_changes: false,
            behavior: None,
            seed,
            validators: 6,
            weaken: None,
            uses_min_quorum: true,
        });
        assert!(
            report.violations.is_empty() && report.generation_count == 2,
            "{report:?}"
        );
    }
}

#[test]
fn each_weakening_breaks_its_promise() {
    for &weakening in RecoveryWeakening::VARIANTS {
        let expected = weakening.get_expected_check();
        let mut violations =
            (0..200).flat_map(|seed| run_seed(seed, 4, Some(weakening)).violations);
        assert!(violations.any(|it| it.check == expected), "{weakening:?}");
    }
}

#[test]
fn seed_determines_the_trace() {
    let [first, repeated, other] = [1, 1, 2].map(|seed| run_seed(seed, 4, None).trace_hash);
    assert_eq!(first, repeated);
    assert_ne!(first, other);
}

fn run_with_changes(seed: u64, validators: usize, behavior: Option<Behavior>) -> RecoveryReport {
    let report = run_recovery(RecoveryScenario {
        seed,
        validators,
        uses_min_quorum: false,
        has_archives: false,
        has_changes: true,
        behavior,
        weaken: None,
    });
    assert!(
        report.violations.is_empty() && report.generation_count == 2,
        "{report:?}"
    );
    report
}

#[test]
fn network_recovers_from_disasters_during_changes() {
    for (validators, seed_count) in [(4, 120), (7, 20)] {
        let reports = (0..seed_count).map(|seed| run_with_changes(seed, validators, None));
        assert!(reports.map(|it| it.replaced_key_count).sum::<usize>() > 0);
    }
}

#[test]
fn network_recovers_under_every_behavior() {
    let reports = (0..)
        .zip(Behavior::ALL)
        .map(|(seed, it)| run_with_changes(seed, 4, Some(*it)));
    let active_count = reports.filter(|it| it.hostile_action_count > 0).count();
    assert!(2 * active_count > Behavior::ALL.len(), "{active_count}");
}

#[test]
fn faulty_archives_give_no_wrong_answer_across_generations() {
    for seed in 0..12 {
        let report = run_recovery(RecoveryScenario {
            seed,
            validators: 4,
            uses_min_quorum: false,
            has_archives: true,
            has_changes: seed % 2 == 1,
            behavior: None,
            weaken: None,
        });
        assert!(
            report.violations.is_empty() && report.archive_answer_count > 0,
            "{report:?}"
        );
    }
}

/// The joiner lacks a handover that its repair needs, and looks for it in the adjoining objects.
#[test]
fn joiner_repairs_its_archive_across_a_handover() {
    let report = run_recovery(RecoveryScenario {
        seed: 28,
        validators: 4,
        uses_min_quorum: false,
        has_archives: true,
        has_changes: true,
        behavior: None,
        weaken: None,
    });
    assert!(report.violations.is_empty(), "{report:?}");
}
