//! Each naive design fails at the seed that `docs/reference/attacks.md` gives, and Morrow's passes there.

mod common;

use common::{generate, has_failed_check, run_without_violation};
use morrow_sim::{Crypto, Report, Scenario, Weakening, run};

/// Returns the reports with and without `weakening`. The second has no violation.
fn compare_designs(scenario: &Scenario, weakening: Weakening) -> (Report, Report) {
    let weakened = Scenario {
        weaken: Some(weakening),
        ..scenario.clone()
    };
    (run(&weakened).unwrap(), run_without_violation(scenario))
}

fn assert_caught(scenario: &Scenario, weakening: Weakening, check: &str) -> Report {
    let (weakened, intact) = compare_designs(scenario, weakening);
    assert!(
        has_failed_check(&weakened, check),
        "{:?}",
        weakened.violations
    );
    intact
}

#[test]
fn summed_batch_accepts_offsetting_shares() {
    let scenario = generate("offset-shares", 1, 150, 3);
    let intact = assert_caught(&scenario, Weakening::SummedBatch, "invalid-share-accepted");
    assert_eq!(
        (intact.attributed.len(), intact.attributed),
        (49, scenario.byzantine)
    );
}

#[test]
fn summed_batch_accepts_offsetting_shares_on_bls() {
    let scenario = Scenario {
        crypto: Crypto::Bls,
        ..generate("offset-shares", 1, 16, 2)
    };
    assert_caught(&scenario, Weakening::SummedBatch, "invalid-share-accepted");
}

#[test]
fn summed_certificate_lets_the_adversary_choose_the_seed() {
    assert_caught(
        &generate("offset-seed", 1, 31, 10),
        Weakening::SummedCertificate,
        "wrong-seed",
    );
}

#[test]
fn unverified_interpolation_stalls() {
    assert_caught(
        &generate("invalid-shares", 1, 150, 3),
        Weakening::UnverifiedInterpolation,
        "stall",
    );
}

#[test]
fn bisection_slows_views() {
    let mut scenario = generate("invalid-shares", 1, 150, 5);
    let (weakened, intact) = compare_designs(&scenario, Weakening::Bisection);
    // The weakening also sets `max_combining_delay` to 0, which must not be the cause.
    scenario
        .timing
        .get_or_insert_default()
        .max_combining_delay
        .0 = 0;
    let [slow, fast, control] = [weakened, intact, run_without_violation(&scenario)]
        .map(|report| report.view_ms.get_percentiles().p50);
    assert!(
        slow > 1.5 * fast.max(control),
        "view_ms p50 is {slow} with bisection, and {fast} and {control} without"
    );
}

#[test]
fn quorum_of_2f_plus_1_forks() {
    for (validators, views) in [(6, 10), (150, 5)] {
        assert_caught(
            &generate("twins", 1, validators, views),
            Weakening::Quorum2fPlus1,
            "fork",
        );
    }
}

#[test]
fn no_guard_exceeds_five_views() {
    assert_caught(
        &generate("split-vote", 2, 31, 30),
        Weakening::NoGuard,
        "five-views",
    );
}

#[test]
fn vote_before_sync_signs_conflicting_votes() {
    assert_caught(
        &generate("power-loss", 1, 7, 30),
        Weakening::VoteBeforeSync,
        "conflicting-votes",
    );
}

#[test]
fn ack_before_durable_acknowledges_unsynced_blocks() {
    assert_caught(
        &generate("power-loss", 1, 7, 30),
        Weakening::AckBeforeDurable,
        "not-durable",
    );
}

#[test]
fn weak_availability_earns_votes_for_a_batch_with_one_honest_holder() {
    let scenario = Scenario::from_toml(include_str!("../scenarios/one-honest-holder.toml"));
    assert_caught(
        &scenario.unwrap(),
        Weakening::WeakAvailability,
        "too-few-holders",
    );
}

#[test]
fn unbounded_lanes_store_every_fork() {
    let scenario = Scenario::from_toml(include_str!("../scenarios/forks-on-slow-links.toml"));
    let (weakened, _) = compare_designs(&scenario.unwrap(), Weakening::UnboundedLanes);
    assert!(has_failed_check(&weakened, "lane-over-budget"));
}

#[test]
fn shared_lane_pool_lets_hostile_lanes_starve_an_honest_one() {
    let intact = assert_caught(
        &generate("echo-amplification", 1, 7, 30),
        Weakening::SharedLanePool,
        "lane-starved",
    );
    assert!(intact.resources.peak_held_bytes > 1 << 20);
}

#[test]
fn small_receiver_window_refuses_honest_batches() {
    let scenario = Scenario::from_toml(include_str!("../scenarios/large-batches.toml"));
    assert_caught(
        &scenario.unwrap(),
        Weakening::SmallReceiverWindow,
        "honest-batch-refused",
    );
}

#[test]
fn small_receiver_window_refuses_honest_shards() {
    let mut scenario =
        Scenario::from_toml(include_str!("../scenarios/large-batches.toml")).unwrap();
    (
        scenario.validators,
        scenario.load.rate,
        scenario.load.burst_size,
    ) = (31, 400, 400);
    // A lane builds erasure-coded batches only if its bursts stay with it.
    scenario.load.failover = false;
    assert_caught(
        &scenario,
        Weakening::SmallReceiverWindow,
        "honest-shard-refused",
    );
}

#[test]
fn parent_lane_seed_makes_the_lane_order_predictable() {
    assert_caught(
        &generate("honest", 1, 7, 30),
        Weakening::ParentLaneSeed,
        "predictable-lane-order",
    );
}
