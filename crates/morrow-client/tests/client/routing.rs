//! One bank, whose own validator has index 0, among 49 hostile validators, in virtual time.

use morrow_types::ValidatorIndex;

use crate::support::model::{Behavior, COMMIT_MS, Model};

const FAULT_FREE_MS: u64 = 1000 + COMMIT_MS;
const ATTEMPT_TIMEOUT_MS: u64 = 1800;
const HOSTILE_BEHAVIORS: [Behavior; 5] = [
    Behavior::Censor,
    Behavior::LateBusy,
    Behavior::SlowBusy,
    Behavior::Delaying,
    Behavior::Relaying,
];

/// With `stride` 1, all hostile validators come first in the order of failover.
fn create_model(behavior: Behavior, stride: usize) -> Model {
    let mut model = Model::new(150);
    for index in (1..).step_by(stride).take(49) {
        model.behaviors[index] = behavior;
    }
    model
}

fn iter_cases() -> impl Iterator<Item = (Behavior, usize)> {
    HOSTILE_BEHAVIORS
        .into_iter()
        .flat_map(|behavior| [(behavior, 1), (behavior, 3)])
}

#[test]
fn refusals_of_the_own_validator_cost_at_most_one_block() {
    for (behavior, stride) in iter_cases() {
        for start_ms in [2300, 2800] {
            let mut model = create_model(behavior, stride);
            model.run_load_ms(start_ms, 2000, |_| 0);
            model.behaviors[0] = Behavior::AlwaysBusy;
            model.run_load_ms(300, 2000, |_| 0);
            model.behaviors[0] = Behavior::Honest;
            model.run_load(6, 2000, |_| 0);
            let case = format!("{behavior:?}, stride {stride}, from {start_ms} ms");
            assert!(model.finish().resend_count <= 2000, "{case}");
            assert!(
                model.get_latency_ms(0, 1.0) <= FAULT_FREE_MS + 1000,
                "{case}"
            );
        }
    }
}

#[test]
fn validators_that_deliver_and_then_turn_hostile_cost_at_most_two_blocks() {
    for (behavior, stride) in iter_cases() {
        let mut model = Model::new(150);
        model.behaviors[0] = Behavior::AlwaysBusy;
        model.run_load_ms(3500, 2000, |_| 0);
        model.behaviors = create_model(behavior, stride).behaviors;
        model.run_load(6, 2000, |_| 0);
        model.finish();
        let case = format!("{behavior:?}, stride {stride}");
        assert!(
            model.get_latency_ms(0, 1.0) <= FAULT_FREE_MS + 2000,
            "{case}"
        );
    }
}

/// Otherwise each outage would shrink the set of usable validators, until only hostile ones remain.
#[test]
fn recovered_validator_is_used_for_failover_again() {
    let mut model = Model::new(7);
    model.behaviors[..2].copy_from_slice(&[Behavior::Crashed, Behavior::Censor]);
    model.run_load(4, 2000, |_| 0);
    model.behaviors[1] = Behavior::Honest;
    model.run_load(6, 2000, |_| 0);
    model.send_counts.fill(0);
    model.run_load(3, 2000, |_| 0);
    assert_eq!(model.finish().suspension_count, 1);
    // Validators take turns by groups, each a seventh of the 200 transfers of one Δ.
    assert!(model.send_counts[1].abs_diff(1000) <= 200 / 7);
}

#[test]
fn omission_of_the_own_lane_costs_nothing_once_it_ends() {
    for (behavior, stride) in iter_cases() {
        let mut model = create_model(behavior, stride);
        model.run_load_ms(2500, 2000, |_| 0);
        model.behaviors[0] = Behavior::Omitted;
        model.run_load(2, 2000, |_| 0);
        model.behaviors[0] = Behavior::Honest;
        model.run_load(8, 2000, |_| 0);
        model.finish();
        let case = format!("{behavior:?}, stride {stride}");
        assert!(
            model.get_latency_ms(0, 1.0) <= FAULT_FREE_MS + 2000,
            "{case}"
        );
        assert!(model.get_latency_ms(5, 1.0) <= FAULT_FREE_MS, "{case}");
    }
}

#[test]
fn relayed_receipts_do_not_suspend_the_validator_that_ordered_the_transfers() {
    let mut model = create_model(Behavior::Relaying, 1);
    model.run_load_ms(2500, 200, |_| 0);
    model.commit_ms = 1800;
    model.run_load(6, 200, |_| 0);
    assert_eq!(model.finish().suspension_count, 0);
    assert!(model.get_latency_ms(0, 1.0) <= 1000 + model.commit_ms);
}

#[test]
fn bank_leaves_its_own_validator_if_that_only_relays_receipts() {
    let mut model = Model::new(16);
    model.behaviors[0] = Behavior::Relaying;
    model.run_load(20, 2000, |_| 0);
    model.finish();
    assert!(model.get_latency_ms(10, 0.99) <= FAULT_FREE_MS);
}

#[test]
fn first_validator_to_deliver_does_not_attract_the_traffic() {
    let mut model = Model::new(150);
    model.behaviors[0] = Behavior::Crashed;
    model.run_load_ms(10, 100, |_| 0);
    model.finish();
    model.run_load(5, 2000, |_| 0);
    model.finish();
    let max_count = *model.send_counts.iter().max().unwrap() as u64;
    assert!(max_count <= 2 * model.submitted_count / 149, "{max_count}");
}

/// One of the rounds of 1, 4, 16 and 50 validators must reach an honest one.
#[test]
fn transfer_passes_all_hostile_validators_in_four_rounds() {
    for behavior in HOSTILE_BEHAVIORS {
        let mut model = create_model(behavior, 1);
        model.behaviors[0] = Behavior::Crashed;
        model.run_load_ms(10, 100, |_| 0);
        model.finish();
        let limit_ms = 3 * (ATTEMPT_TIMEOUT_MS + 50) + FAULT_FREE_MS;
        assert!(model.get_latency_ms(0, 1.0) <= limit_ms, "{behavior:?}");
    }
}

/// The busiest bank's share of 200,000 transfers a second. Its lane misses every third block.
#[test]
fn late_blocks_at_a_high_rate_cause_few_resends() {
    let mut model = Model::new(150);
    model.commit_ms = 700;
    for second in 0..10 {
        let is_omitted = second % 3 == 2;
        model.behaviors[0] = if is_omitted {
            Behavior::Omitted
        } else {
            Behavior::Honest
        };
        model.run_load(1, 80_000, |number| {
            if number % 20 == 0 {
                number / 20 % 150
            } else {
                0
            }
        });
    }
    assert!(model.finish().resend_count <= model.submitted_count / 10);
}

#[test]
fn clients_fail_over_in_different_orders() {
    let network = Model::new(150).log.network;
    let mut first_counts = [0; 150];
    for seed in 0..150 {
        let mut config = morrow_client::SubmitterConfig::new(&network);
        config.shuffle_validators(seed);
        first_counts[config.validators[0].as_usize()] += 1;
        config.validators.sort_unstable();
        assert!(
            config
                .validators
                .into_iter()
                .eq((0..150).map(ValidatorIndex))
        );
    }
    assert!(first_counts.iter().all(|count| *count <= 8));
}

/// A hidden block leaves an honest validator behind for a moment.
#[test]
fn transfers_return_to_the_own_validator_once_it_has_caught_up() {
    for (behavior, stride) in iter_cases() {
        let mut model = create_model(behavior, stride);
        model.grants_credit = true;
        model.run_load_ms(2100, 2000, |_| 0);
        model.behaviors[0] = Behavior::Behind;
        model.run_load_ms(300, 2000, |_| 0);
        model.behaviors[0] = Behavior::Honest;
        model.run_load(6, 2000, |_| 0);
        model.finish();
        assert!(
            model.get_latency_ms(0, 1.0) <= FAULT_FREE_MS,
            "{behavior:?}, stride {stride}"
        );
    }
}
