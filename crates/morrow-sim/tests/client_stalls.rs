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
