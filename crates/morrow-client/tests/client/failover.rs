//! Latency and retry volume in virtual time. Without a fault, no latency is above 1,240 ms.

use crate::support::model::{Behavior, Model};

const FAULT_FREE_MS: u64 = 1240;
const CENSORING_BEHAVIORS: [Behavior; 5] = [
    Behavior::Censor,
    Behavior::BusyCensor,
    Behavior::Delaying,
    Behavior::LateBusy,
    Behavior::Flapping,
];

/// 40% of the traffic prefers validator 0, and the rest is spread evenly.
fn choose_unevenly(validator_count: u64) -> impl Fn(u64) -> u64 {
    move |number| {
        if number % 5 < 2 {
            0
        } else {
            number / 5 % validator_count
        }
    }
}

/// 49 of 150 validators, the busiest among them, start `behavior` after 5 s of a 60 s run.
fn run_with_49(behavior: Behavior) -> Model {
    let mut model = Model::new(150);
    model.run_load(5, 2000, choose_unevenly(150));
    model.behaviors[..49].fill(behavior);
    model.run_load(55, 2000, choose_unevenly(150));
    model
}

#[test]
fn honest_network_needs_no_resend() {
    let mut model = run_with_49(Behavior::Honest);
    assert_eq!(model.finish(), Default::default());
    assert!(model.get_latency_ms(0, 1.0) <= FAULT_FREE_MS);
}

#[test]
fn busy_validator_with_a_slow_lane_keeps_its_traffic() {
    let mut model = Model::new(150);
    model.behaviors[0] = Behavior::SlowLane;
    model.run_load(30, 2000, choose_unevenly(150));
    assert_eq!(model.finish().suspension_count, 0);
}

#[test]
fn closed_connections_fail_over_within_the_same_block() {
    let mut model = run_with_49(Behavior::Crashed);
    assert!(model.finish().resend_count <= 2000);
    assert!(model.get_latency_ms(0, 1.0) <= FAULT_FREE_MS);
}

#[test]
fn frozen_validators_cost_one_block_once() {
    let mut model = run_with_49(Behavior::Frozen);
    assert!(model.finish().resend_count <= 2 * 2000);
    assert!(model.get_latency_ms(0, 1.0) <= FAULT_FREE_MS + 1000);
    assert!(model.get_latency_ms(6, 1.0) <= FAULT_FREE_MS);
}

#[test]
fn censors_get_only_probes_once_detected() {
    for behavior in CENSORING_BEHAVIORS {
        let mut model = run_with_49(behavior);
        // The censors hold 60% of the traffic, so this is what they get in two seconds.
        assert!(model.finish().resend_count <= 2400, "{behavior:?}");
        assert!(model.get_latency_ms(0, 1.0) <= 2600, "{behavior:?}");
        assert!(
            model.get_latency_ms(10, 0.99) <= FAULT_FREE_MS,
            "{behavior:?}"
        );
    }
}

#[test]
fn censors_cost_at_most_two_blocks_whenever_they_start() {
    for behavior in CENSORING_BEHAVIORS {
        for start_ms in [2200, 2400, 2600, 2800] {
            let mut model = Model::new(150);
            model.run_load_ms(start_ms, 2000, choose_unevenly(150));
            model.behaviors[..49].fill(behavior);
            model.run_load(6, 2000, choose_unevenly(150));
            let case = format!("{behavior:?} from {start_ms} ms");
            assert!(model.finish().resend_count <= 2 * 2000, "{case}");
            assert!(
                model.get_latency_ms(0, 1.0) <= FAULT_FREE_MS + 2000,
                "{case}"
            );
        }
    }
}

/// The bank's own validator is a censor, and so is the first that it tries next.
#[test]
fn single_bank_finds_honest_validators_among_49_censors() {
    let mut model = Model::new(150);
    model.run_load(5, 2000, |_| 0);
    for index in (1..144).step_by(3).chain([0]) {
        model.behaviors[index] = Behavior::Censor;
    }
    model.run_load(25, 2000, |_| 0);
    assert!(model.finish().resend_count <= 4 * 2000);
    assert!(model.get_latency_ms(0, 1.0) <= FAULT_FREE_MS + 3000);
    assert!(model.get_latency_ms(7, 0.99) <= FAULT_FREE_MS);
}

#[test]
fn false_refusals_cost_a_few_round_trips() {
    for behavior in [
        Behavior::AlwaysBusy,
        Behavior::FalseExpired,
        Behavior::FalseInvalid,
    ] {
        let mut model = run_with_49(behavior);
        assert!(
            model.finish().resend_count < model.submitted_count / 20,
            "{behavior:?}"
        );
        assert!(
            model.get_latency_ms(0, 0.99) <= FAULT_FREE_MS,
            "{behavior:?}"
        );
    }
}

#[test]
fn single_bank_leaves_its_censoring_validator() {
    let mut model = Model::new(16);
    model.behaviors[0] = Behavior::Censor;
    model.run_load(20, 2000, |_| 0);
    model.finish();
    assert!(model.get_latency_ms(0, 1.0) <= 6000);
    assert!(model.get_latency_ms(5, 0.99) <= FAULT_FREE_MS);
}

#[test]
fn single_bank_leaves_a_validator_that_starts_to_delay() {
    let mut model = Model::new(16);
    model.run_load(3, 2000, |_| 0);
    model.behaviors[0] = Behavior::Delaying;
    model.run_load(30, 2000, |_| 0);
    model.finish();
    assert!(model.get_latency_ms(13, 0.99) <= FAULT_FREE_MS);
}

#[test]
fn recovered_validator_gets_its_traffic_back() {
    for behavior in [
        Behavior::Crashed,
        Behavior::Frozen,
        Behavior::Censor,
        Behavior::FalseInvalid,
        Behavior::AlwaysBusy,
    ] {
        let mut model = Model::new(4);
        model.behaviors[0] = behavior;
        model.run_load(6, 500, |_| 0);
        model.behaviors[0] = Behavior::Honest;
        model.run_load(20, 500, |_| 0);
        model.send_counts.fill(0);
        model.run_load(2, 500, |_| 0);
        assert_eq!(model.send_counts, [1000, 0, 0, 0], "{behavior:?}");
        model.finish();
    }
}

#[test]
fn network_stall_blames_nobody_and_adds_little_load() {
    let mut model = Model::new(150);
    model.stall_ms = 5000..20_000;
    model.run_load(30, 2000, choose_unevenly(150));
    let statistics = model.finish();
    assert_eq!(statistics.suspension_count, 0);
    assert!(statistics.resend_count < 15 * 2000 / 5);
    assert!(model.get_latency_ms(20, 1.0) <= FAULT_FREE_MS);
}

#[test]
fn overload_keeps_goodput_near_capacity() {
    for (lane_capacity, rate) in [(usize::MAX, 2000), (500, 2000), (500, 20_000)] {
        let mut model = Model::new(16);
        (model.block_capacity, model.lane_capacity) = (1000, lane_capacity);
        model.run_load(40_000 / rate, rate, choose_unevenly(16));
        let statistics = model.finish();
        let block_count = model.log.blocks.len();
        println!("lane capacity {lane_capacity}, rate {rate}: {block_count} blocks");
        assert!(
            block_count <= 50,
            "{block_count} blocks for 40 blocks of transfers"
        );
        assert!(statistics.resend_count < model.submitted_count);
    }
}

#[test]
fn irregular_heartbeats_under_overload_cause_few_resends() {
    let mut model = Model::new(16);
    (model.block_capacity, model.has_heartbeat_gaps) = (4000, true);
    model.run_load(10, 10_000, choose_unevenly(16));
    assert!(model.finish().resend_count < model.submitted_count / 5);
}
