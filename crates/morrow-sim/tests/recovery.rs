//! Disasters, and the generations that follow them.

use morrow_sim::{
    HostileStrategy, RecoveryReport, RecoveryScenario, RecoveryWeakening, run_recovery,
};
use strum::VariantArray;

fn run_seed(seed: u64, validators: usize, weaken: Option<RecoveryWeakening>) -> RecoveryReport {
    run_recovery(RecoveryScenario {
        seed,
        validators,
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
