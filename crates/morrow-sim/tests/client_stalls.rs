//! What the client's failover adds to the stalls that hostile leaders cause.

mod common;

use common::{generate, run_without_violation};

#[test]
fn failover_adds_no_stall_while_the_own_lane_has_capacity() {
    for behavior in ["hide-blocks", "censor-stall"] {
        for seed in 1..=4 {
            let mut scenario = generate(behavior, seed, 13, 3);
            (scenario.load.rate, scenario.duration_seconds) = (200, 23);
            scenario.limit_to_first_minute();
            let [fixed_ms, failover_ms] = [false, true].map(|failover| {
                scenario.load.failover = failover;
                let report = run_without_violation(&scenario);
                report.latency_ms.get_percentiles().max
            });
            // A resend after a stall would cost at least one short interval of 250 ms.
            assert!(
                failover_ms < fixed_ms + 100.0,
                "behavior={behavior} seed={seed} fixed_ms={fixed_ms} failover_ms={failover_ms}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_failover_adds_no_stall_for_a_bank_that_exceeds_its_lane() {
    let measure_excess_ms = |seed| {
        let mut scenario = generate("hide-blocks", seed, 13, 3);
        (scenario.load.rate, scenario.duration_seconds) = (500, 9);
        (scenario.load.memo_bytes, scenario.load.busiest_bank_percent) = (2000, 90);
        scenario.protocol.data_budget = Some(2_000_000);
        scenario.limit_to_first_minute();
        let report = run_without_violation(&scenario);
        report.latency_ms.get_percentiles().max
            - report.service.stage_ms.finalized.get_percentiles().max
    };
    let excesses_ms = Vec::from_iter((1..=8).map(measure_excess_ms));
    let max_excess_ms = excesses_ms.iter().copied().fold(0.0, f64::max);
    assert!(
        max_excess_ms < 5_500.0,
        "above the documented cost: {excesses_ms:?}"
    );
    // The other stages take at most a block interval and three rounds.
    assert!(
        excesses_ms.iter().all(|excess_ms| *excess_ms < 1500.0),
        "known issue: excesses_ms={excesses_ms:?}"
    );
}
