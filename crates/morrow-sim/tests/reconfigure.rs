//! Members and keys change under faults, and each boundary rule is needed.

mod common;

use common::{
    generate, has_failed_check, load_scenario, run_without_violation, sweep_without_violation,
};
use morrow_sim::{Crypto, Scenario, ScheduledChange, Weakening, run};

#[test]
fn drawn_changes_keep_every_promise() {
    let summary = sweep_without_violation(60, |seed| {
        generate("reconfigure", seed, [4, 5, 7, 10][seed as usize % 4], 30)
    });
    assert!(summary.counters.handovers >= 60);
}

#[test]
fn fresh_bls_keys_continue_the_log() {
    let scenario = Scenario::from_toml(include_str!(
        "../scenarios/departing-certificate-holder.toml"
    ));
    let report = run_without_violation(&Scenario {
        crypto: Crypto::Bls,
        ..scenario.unwrap()
    });
    assert_eq!(report.counters.handovers, 1);
}

#[test]
fn removing_any_boundary_rule_is_caught() {
    use Weakening::*;
    for (name, weakening, check) in [
        ("wiped-joiner", UncheckedPreparation, "unprepared-handover"),
        (
            "joiner-without-blocks",
            UncheckedPreparation,
            "unprepared-handover",
        ),
        (
            "joiner-without-blocks",
            UnreportedHandover,
            "unprepared-handover",
        ),
        ("handover-descendants", HandoverDescendants, "fork"),
        ("uncertified-handover", EarlyHandover, "not-durable"),
        ("departed-reader", ForgottenWindow, "duplicate-transfer"),
        ("departed-reader", GenesisSeed, "wrong-seed"),
        ("wipe-after-handover", ForgottenEpoch, "forgotten-vote"),
        ("wiped-joiner", ErasureAtPreparation, "early-erasure"),
        ("departed-reader", UnrestrictedReads, "disclosed-block"),
        ("stolen-retired-key", AnyListedKey, "fork"),
        ("stolen-retired-key", ForgottenKeys, "fork"),
        ("missed-key-change", UncheckedLinks, "missing-key-link"),
        ("late-handover", BlamedUnknownKeys, "honest-blamed"),
    ] {
        let mut scenario = load_scenario(name);
        assert_eq!(
            run_without_violation(&scenario).counters.handovers,
            scenario.changes.len() as u64
        );
        scenario.weaken = Some(weakening);
        assert!(
            has_failed_check(&run(&scenario).unwrap(), check),
            "{weakening}"
        );
    }
}

#[test]
fn network_grows_after_pruning_while_f_members_are_down() {
    let report = run_without_violation(&load_scenario("pruned-growth"));
    assert_eq!(report.counters.handovers, 1);
}

#[test]
fn rate_cap_delays_only_a_lane_that_exceeds_it() {
    let measure_latency = |max_lane_bytes_per_second| {
        let mut scenario = generate("honest", 1, 4, 30);
        // One bank sends 64 KiB a second.
        (
            scenario.load.rate,
            scenario.load.memo_bytes,
            scenario.load.busiest_bank_percent,
        ) = (16, 4_000, 100);
        scenario.changes.push(ScheduledChange {
            keeps_shares: true,
            max_lane_bytes_per_second,
            ..ScheduledChange::default()
        });
        run_without_violation(&scenario);
        // With failover, the excess moves to other lanes before it has waited for long.
        scenario.load.failover = false;
        run_without_violation(&scenario)
            .latency_ms
            .get_percentiles()
            .p99
    };
    let [uncapped, below_cap, above_cap] =
        [None, Some(256 << 10), Some(32 << 10)].map(measure_latency);
    assert!(
        below_cap < uncapped + 100.0 && above_cap > uncapped + 500.0,
        "{uncapped} {below_cap} {above_cap}"
    );
}
