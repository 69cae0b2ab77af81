//! Changes that raise the protocol version, and so restart every member with another binary.

mod common;

use common::{generate, has_failed_check, run_without_violation, sweep_without_violation};

#[test]
fn upgrades_keep_every_promise_under_faults_at_the_handover() {
    sweep_without_violation(60, |seed| {
        generate("upgrade", seed, 4 + seed as usize % 7, 30)
    });
}

#[test]
fn withheld_certificate_halts_the_network_only_without_upgrade_notices() {
    for (seed, validator_count) in (0..).zip([4, 4, 7, 7, 10, 16]) {
        let mut scenario = generate("withhold-upgrade", seed, validator_count, 20);
        assert_eq!(run_without_violation(&scenario).counters.handovers, 1);

        scenario.network.disabled_messages.push("handover".into());
        let report = morrow_sim::run(&scenario).unwrap();
        assert!(
            has_failed_check(&report, "stall"),
            "seed {seed}: {:?}",
            report.violations
        );
    }
}
