//! A slow validator falls behind, and then f others withhold their votes, so every quorum needs it.

mod common;

use common::run_without_violation;
use morrow_sim::Scenario;

#[test]
fn validator_that_has_missed_batches_stalls_receipts_for_a_few_round_trips() {
    let scenario = Scenario::from_toml(include_str!("needed_validator.toml")).unwrap();
    let report = run_without_violation(&scenario);
    let stored_ms = report.service.round_ms.stored.get_percentiles().max;
    // One block is final 1 s before the partition ends, and a round trip of data takes 0.4 s.
    assert!(stored_ms < 3000.0, "stored_ms={stored_ms}");
}
