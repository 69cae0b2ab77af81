//! One bank that sends 40 times what a lane takes, in virtual time. Its own validator has index 0.

use std::time::Duration;

use crate::support::model::{Behavior, COMMIT_MS, Model};

const LANE_RATE: u64 = 100;
const BANK_RATE: u64 = 40 * LANE_RATE;
const FAULT_FREE_MS: u64 = 1000 + COMMIT_MS;

fn create_model(validator_count: usize) -> Model {
    let mut model = Model::with_shedding(validator_count, true);
    model.lane_rate = LANE_RATE;
    model
}

#[test]
fn excess_moves_to_other_lanes_without_added_latency() {
    for behavior in [Behavior::Honest, Behavior::Crashed] {
        let mut model = create_model(150);
        model.run_load(5, BANK_RATE, |_| 0);
        model.behaviors[0] = behavior;
        model.run_load(15, BANK_RATE, |_| 0);
        assert!(model.finish().resend_count < model.submitted_count / 100);
        assert!(
            model.get_latency_ms(0, 0.99) <= FAULT_FREE_MS,
            "{behavior:?}"
        );
    }
}

/// A client that fills its own lane until each `busy` would keep that queue full.
#[test]
fn small_excess_leaves_no_standing_queue_at_the_own_validator() {
    let mut model = create_model(150);
    model.lane_rate = 1500;
    model.run_load(40, 2000, |_| 0);
    model.finish();
    assert!(model.get_latency_ms(0, 0.99) <= FAULT_FREE_MS + 100);
    assert!(model.send_counts[0] > 40 * model.lane_rate as usize / 2);
}

#[test]
fn validators_that_delay_or_drop_transfers_do_not_hold_the_p99() {
    for behavior in [
        Behavior::Censor,
        Behavior::Delaying,
        Behavior::Lagging(250),
        Behavior::Lagging(550),
        Behavior::IntermittentCensor,
        Behavior::SelectiveCensor,
    ] {
        for rate in [100, BANK_RATE / 2] {
            let mut model = create_model(150);
            model.behaviors[0] = Behavior::Crashed;
            (1..148)
                .step_by(3)
                .for_each(|index| model.behaviors[index] = behavior);
            model.run_load(200, rate, |_| 0);
            print!("{behavior:?} ");
            model.finish();
            assert!(
                model.get_latency_ms(0, 0.99) <= FAULT_FREE_MS + 50,
                "{behavior:?} at {rate}/s"
            );
        }
    }
}

#[test]
fn stall_adds_few_duplicates() {
    for lane_rate in [LANE_RATE, 100 * LANE_RATE] {
        let mut model = create_model(150);
        (model.lane_rate, model.stall_ms) = (lane_rate, 5000..17_000);
        model.run_load(20, 200, |_| 0);
        assert_eq!(model.finish().suspension_count, 0);
        assert!(model.duplicate_count < 12 * 200 / 6);
    }
}

#[test]
fn lasting_overload_fills_the_lanes_and_refuses_the_rest_at_once() {
    let mut model = create_model(16);
    model.lane_rate = 250;
    model.run_load(30, 6000, |_| 0);
    let statistics = model.finish();
    let acknowledged = model
        .latencies_ms
        .iter()
        .filter(|(at_ms, _)| *at_ms >= 10_000);
    assert!(acknowledged.count() >= 20 * 4000 * 95 / 100);
    assert!(statistics.resend_count < model.submitted_count / 10);
    assert!(model.get_latency_ms(10, 0.99) <= 2000);
    let mut refusals = model
        .refusals_ms
        .iter()
        .filter(|(at_ms, _)| *at_ms >= 10_000);
    assert!(refusals.all(|(_, delay_ms)| *delay_ms <= 400));
}

/// A frozen validator may still order the transfers that it holds, so the client keeps those.
#[test]
fn excess_is_refused_at_once_behind_transfers_that_a_frozen_validator_holds() {
    let mut model = create_model(4);
    model.run_load(10, 8 * LANE_RATE, |_| 0);
    model.behaviors[3] = Behavior::Frozen;
    model.run_load(10, 8 * LANE_RATE, |_| 0);
    let refusals = (model.refusals_ms.iter()).filter(|(at_ms, _)| *at_ms >= 10_000);
    let max_delay_ms = refusals.map(|(_, delay_ms)| *delay_ms).max().unwrap();
    assert!(max_delay_ms <= 400, "max_delay_ms={max_delay_ms}");
}

#[test]
fn backlog_of_an_outage_waits_in_the_client_and_drains_promptly() {
    let mut model = Model::with_shedding(150, true);
    model.run_load(3, 2000, |_| 0);
    model.behaviors.fill(Behavior::AlwaysBusy);
    model.run_load(12, 2000, |_| 0);
    model.behaviors.fill(Behavior::Honest);
    model.run_load(5, 2000, |_| 0);
    assert!(model.finish().resend_count < 12 * 2000 / 4);
    assert!(model.refusals_ms.is_empty());
    assert!(model.get_latency_ms(0, 1.0) <= 12_000 + 3000);
    assert!(model.get_latency_ms(15, 1.0) <= 3000);
}

#[test]
fn late_refusals_do_not_multiply_the_requests_of_an_overload() {
    let mut model = create_model(16);
    (model.lane_rate, model.refusal_delay_ms) = (250, 250);
    model.run_load(20, 6000, |_| 0);
    assert!(model.finish().resend_count < model.submitted_count / 2);
}

#[test]
fn single_burst_drains_however_long_that_takes() {
    let mut model = create_model(4);
    model.lane_rate = 50;
    model.run_load_ms(100, 20_000, |_| 0);
    model.finish();
    assert!(model.refusals_ms.is_empty());
    assert!(model.get_latency_ms(0, 1.0) > 5000);
}

#[test]
fn recurring_bursts_that_drain_are_not_shed() {
    for (burst_seconds, pause_seconds, rate) in [(1, 3, 600), (2, 4, 500), (3, 3, 300)] {
        let mut model = create_model(4);
        model.lane_rate = 50;
        for _ in 0..10 {
            model.run_load(burst_seconds, rate, |_| 0);
            model.run_load(pause_seconds, 0, |_| 0);
        }
        model.finish();
        assert!(model.refusals_ms.is_empty(), "rate={rate}");
    }
}

/// Runs 40 s of bursts against lanes that take 2,000 transfers a second together.
fn run_bursts(model: &mut Model, burst_ms: u64, period_ms: u64, mean_rate: u64) {
    for _ in 0..40_000 / period_ms {
        model.run_load_ms(burst_ms, mean_rate * period_ms / burst_ms, |_| 0);
        model.run_load_ms(period_ms - burst_ms, 0, |_| 0);
    }
}

/// The receipts of a block rarely arrive in a pause, where they would show the drained backlog.
#[test]
fn bursts_out_of_phase_with_the_blocks_are_not_shed() {
    let is_shed = |&(burst_ms, period_ms): &(u64, u64)| {
        let mut model = create_model(4);
        model.lane_rate = 500;
        run_bursts(&mut model, burst_ms, period_ms, 1500);
        model.finish();
        !model.refusals_ms.is_empty()
    };
    let patterns = [
        (200, 1100),
        (500, 2100),
        (1000, 2900),
        (2000, 4100),
        (3000, 6200),
    ];
    assert_eq!(Vec::from_iter(patterns.into_iter().filter(is_shed)), []);
}

#[test]
fn bursts_that_drain_do_not_prolong_an_overload() {
    for (burst_ms, period_ms) in [(300, 1200), (500, 2000), (1000, 3000)] {
        let mut model = create_model(4);
        model.lane_rate = 500;
        model.run_load(8, 3000, |_| 0);
        run_bursts(&mut model, burst_ms, period_ms, 1500);
        model.finish();
        let last_refused_ms = model.refusals_ms.iter().max().unwrap().0;
        assert!(
            last_refused_ms < 8000 + period_ms,
            "period_ms={period_ms} last_refused_ms={last_refused_ms}"
        );
    }
}

#[test]
fn overload_in_bursts_is_shed() {
    for (burst_ms, period_ms) in [(100, 1000), (1000, 3000), (1000, 5000)] {
        let mut model = create_model(4);
        model.lane_rate = 500;
        run_bursts(&mut model, burst_ms, period_ms, 3000);
        model.finish();
        let latency_ms = model.get_latency_ms(0, 1.0);
        assert!(
            latency_ms < 15_000,
            "period_ms={period_ms} latency_ms={latency_ms}"
        );
    }
}

#[test]
fn overload_of_many_lanes_is_shed_despite_late_refusals() {
    for refusal_delay_ms in [250, 1000] {
        let mut model = create_model(150);
        model.refusal_delay_ms = refusal_delay_ms;
        model.run_load(12, 150 * LANE_RATE * 3 / 2, |_| 0);
        assert!(model.finish().resend_count < model.submitted_count);
        let acknowledged = (model.latencies_ms.iter()).filter(|(at_ms, _)| *at_ms >= 8000);
        assert!(acknowledged.count() as u64 >= 4 * 150 * LANE_RATE * 9 / 10);
        assert!(model.get_latency_ms(8, 0.99) <= 2000);
    }
}

/// The lanes take 1,000 transfers a block, which is at most three quarters of the load.
#[test]
fn overload_is_shed_when_blocks_are_uneven_or_slow() {
    let patterns: [fn(u64) -> bool; 2] = [
        |second| !second.is_multiple_of(3),
        |second| second.is_multiple_of(3),
    ];
    for (has_block, rate) in patterns.into_iter().zip([900, 500]) {
        let mut model = Model::with_shedding(4, true);
        (model.lane_capacity, model.has_block) = (250, has_block);
        model.run_load(60, rate, |_| 0);
        model.finish();
        assert!(!model.refusals_ms.is_empty(), "rate={rate}");
        assert!(model.get_latency_ms(40, 0.99) <= 10_000, "rate={rate}");
    }
}

#[test]
fn censors_do_not_hide_an_overload_in_which_every_receipt_is_late() {
    let mut model = create_model(16);
    model.commit_ms = 2500;
    model.behaviors[11..].fill(Behavior::Censor);
    model.run_load(40, 16 * LANE_RATE, |_| 0);
    let outcome_count = (model.latencies_ms.len() + model.refusals_ms.len()) as u64;
    let pending_count = model.submitted_count - outcome_count;
    assert!(
        pending_count < 6 * 16 * LANE_RATE,
        "pending_count={pending_count}"
    );
}

/// Late receipts suspend most honest validators too, so the censors are not avoided for that.
#[test]
fn overload_leaves_no_transfer_with_censors() {
    let mut model = create_model(16);
    (model.commit_ms, model.refusal_delay_ms) = (2500, 500);
    model.behaviors[11..].fill(Behavior::Censor);
    model.run_load(20, 100 * LANE_RATE, |_| 0);
    model.run_load(10, 0, |_| 0);
    let outcome_count = (model.latencies_ms.len() + model.refusals_ms.len()) as u64;
    assert_eq!(outcome_count, model.submitted_count);
}

#[test]
fn validator_that_never_refuses_does_not_keep_taking_the_excess() {
    let mut model = create_model(16);
    model.behaviors[15] = Behavior::UnboundedQueue;
    model.run_load(10, 24 * LANE_RATE, |_| 0);
    let previous_count = model.send_counts[15];
    model.run_load(20, 24 * LANE_RATE, |_| 0);
    assert!(model.send_counts[15] < previous_count + 100);
    model.run_load(10, 0, |_| 0);
    let outcome_count = (model.latencies_ms.len() + model.refusals_ms.len()) as u64;
    assert_eq!(outcome_count, model.submitted_count);
}

#[test]
fn overload_is_shed_although_the_excess_is_always_in_flight() {
    let mut model = create_model(31);
    (model.lane_rate, model.commit_ms, model.refusal_delay_ms) = (5, 2500, 2000);
    model.run_load(20, 600, |_| 0);
    model.run_load(15, 0, |_| 0);
    let outcome_count = (model.latencies_ms.len() + model.refusals_ms.len()) as u64;
    assert_eq!(outcome_count, model.submitted_count);
}

/// Slow processors raise the estimate, and so the attempt timeout, from 1.8 to 5 s.
#[test]
fn raised_delay_estimate_does_not_delay_the_shedding() {
    for (lane_rate, commit_ms, refusal_delay_ms) in
        [(10, COMMIT_MS, 0), (10, 1500, 600), (5, 2500, 2000)]
    {
        let [expected_ms, actual_ms] = [100, 500].map(|estimate_ms| {
            let mut model = create_model(31);
            (model.lane_rate, model.commit_ms, model.refusal_delay_ms) =
                (lane_rate, commit_ms, refusal_delay_ms);
            model.report_delay_estimate(Duration::from_millis(estimate_ms));
            model.run_load(26, 600, |_| 0);
            model.finish();
            let outcomes = model.latencies_ms.iter().chain(&model.refusals_ms);
            outcomes.map(|(_, wait_ms)| *wait_ms).max().unwrap()
        });
        assert!(
            actual_ms <= expected_ms + 1000,
            "commit_ms={commit_ms}: {actual_ms} ms, and {expected_ms} ms without an estimate"
        );
    }
}

#[test]
fn overload_that_ends_in_a_short_stall_leaves_no_backlog() {
    let mut model = Model::with_shedding(4, true);
    (model.lane_capacity, model.stall_ms) = (50, 10_000..13_000);
    model.run_load(14, 2000, |_| 0);
    model.finish();
    assert!(model.get_latency_ms(0, 1.0) < 8000);
}

#[test]
fn small_lasting_excess_is_shed() {
    let mut model = create_model(16);
    model.run_load(60, 1700, |_| 0);
    model.finish();
    assert!(model.get_latency_ms(30, 0.99) <= 2500);
    assert!(model.refusals_ms.len() <= 60 * 100);
}

/// The load rises to 90% of the honest lanes' capacity, so receipts always trail submissions.
#[test]
fn hostile_validators_cannot_make_a_bank_shed() {
    for behavior in [
        Behavior::AlwaysBusy,
        Behavior::SlowBusy,
        Behavior::LateBusy,
        Behavior::PartlyBusy,
        Behavior::Censor,
        Behavior::Delaying,
        Behavior::Flapping,
    ] {
        let mut model = create_model(31);
        model.behaviors[..10].fill(behavior);
        (1..20).for_each(|step| model.run_load_ms(500, step * LANE_RATE, |_| 0));
        model.finish();
        assert!(model.refusals_ms.is_empty(), "{behavior:?}");
    }
}

#[test]
fn hostile_validators_cannot_prolong_an_overload() {
    for behavior in [Behavior::SlowBusy, Behavior::PartlyBusy] {
        let mut model = create_model(16);
        model.run_load(8, 24 * LANE_RATE, |_| 0);
        model.behaviors[..5].fill(behavior);
        model.run_load(12, 5 * LANE_RATE, |_| 0);
        model.finish();
        let last_refused_ms = model.refusals_ms.iter().max().unwrap().0;
        assert!(last_refused_ms < 9000, "{behavior:?}: {last_refused_ms}");
    }
}

#[test]
fn withheld_receipts_do_not_make_a_stall_an_overload() {
    let mut model = create_model(16);
    model.behaviors[..5].fill(Behavior::DelayingReceipts);
    model.run_load(3, 5 * LANE_RATE, |_| 0);
    model.behaviors.fill(Behavior::AlwaysBusy);
    model.run_load(12, 5 * LANE_RATE, |_| 0);
    model.behaviors.fill(Behavior::Honest);
    model.run_load(10, 5 * LANE_RATE, |_| 0);
    model.finish();
    assert!(model.refusals_ms.is_empty());
}

/// The first validator to recover must not be sent the whole backlog.
#[test]
fn backlog_of_an_outage_causes_few_refusals() {
    let mut model = create_model(150);
    model.lane_rate = 1500;
    model.run_load(3, 4000, |_| 0);
    model.behaviors.fill(Behavior::AlwaysBusy);
    model.run_load(12, 4000, |_| 0);
    model.behaviors.fill(Behavior::Honest);
    model.run_load(5, 4000, |_| 0);
    assert!(model.finish().busy_count < 12 * 4000 / 4);
    assert!(model.get_latency_ms(0, 1.0) <= 12_000 + 3000);
}

/// All validators are down for 4 s, and make no block for `stall_seconds` more. 49 are censors, and
/// the bank's own validator returns as `own`. Returns the time from the first block's cut to the
/// last receipt of the backlog.
fn measure_drain_after_power_cut_ms(rate: u64, stall_seconds: u64, own: Behavior) -> u64 {
    let mut model = Model::with_shedding(150, true);
    (model.lane_rate, model.lane_capacity, model.grants_credit) = (1500, 1000, true);
    let set_behaviors = |model: &mut Model, honest: Behavior, own: Behavior| {
        model.behaviors.fill(honest);
        model.behaviors[0] = own;
        (1..148)
            .step_by(3)
            .for_each(|index| model.behaviors[index] = Behavior::Censor);
    };
    let resumed_ms = (14 + stall_seconds) * 1000;
    model.stall_ms = 10_000..resumed_ms;
    set_behaviors(&mut model, Behavior::Honest, Behavior::Honest);
    model.run_load(10, rate, |_| 0);
    model.behaviors.fill(Behavior::Crashed);
    model.run_load(4, rate, |_| 0);
    let stalled_own = match own {
        Behavior::Honest => Behavior::AlwaysBusy,
        _ => own,
    };
    set_behaviors(&mut model, Behavior::AlwaysBusy, stalled_own);
    model.run_load(stall_seconds - 2, rate, |_| 0);
    set_behaviors(&mut model, Behavior::Honest, own);
    model.run_load(14, rate, |_| 0);
    model.finish();
    assert!(model.refusals_ms.is_empty());
    let backlog = (model.latencies_ms.iter()).filter(|(at_ms, _)| *at_ms < resumed_ms);
    let receipt_times_ms = backlog.map(|(at_ms, latency_ms)| at_ms + latency_ms);
    receipt_times_ms.max().unwrap() - resumed_ms
}

/// Honest validators refuse during a stall, and censors do not.
#[test]
fn backlog_of_a_power_cut_does_not_collect_at_censors() {
    for (rate, stall_seconds) in [(1000, 5), (4000, 11)] {
        let drain_ms = measure_drain_after_power_cut_ms(rate, stall_seconds, Behavior::Honest);
        assert!(
            drain_ms <= 2000 + COMMIT_MS,
            "rate={rate} drain_ms={drain_ms}"
        );
    }
}

#[test]
fn resends_after_a_power_cut_avoid_validators_that_hold_stale_transfers() {
    let drain_ms = measure_drain_after_power_cut_ms(100, 5, Behavior::Crashed);
    assert!(drain_ms <= 2000 + COMMIT_MS, "drain_ms={drain_ms}");
}

/// The backlog of 100 transfers a second fits under the limit of transfers in flight at each censor.
#[test]
fn small_backlog_of_a_power_cut_does_not_collect_at_censors() {
    let drain_ms = measure_drain_after_power_cut_ms(100, 11, Behavior::Honest);
    assert!(drain_ms <= 2000 + COMMIT_MS, "drain_ms={drain_ms}");
}

/// Censors get their transfers shortly before the first block, and each honest validator has refused once.
#[test]
fn last_transfers_of_a_stall_do_not_wait_at_several_censors() {
    let drain_ms = measure_drain_after_power_cut_ms(100, 5, Behavior::Honest);
    assert!(drain_ms <= 2000 + COMMIT_MS, "drain_ms={drain_ms}");
}

#[test]
fn spread_transfers_share_messages() {
    let mut model = create_model(150);
    model.lane_rate = 1500;
    model.run_load(10, 20_000, |_| 0);
    model.finish();
    assert!(model.message_count < model.submitted_count / 5);
}

#[test]
fn overload_with_credit_needs_no_refusal_and_delays_no_receipt() {
    for factor in [2, 10] {
        let mut model = create_model(16);
        model.grants_credit = true;
        model.run_load(20, factor * 16 * LANE_RATE, |_| 0);
        assert!(model.finish().busy_count < model.latencies_ms.len() as u64 / 100);
        assert!(model.latencies_ms.len() as u64 >= 20 * 16 * LANE_RATE * 9 / 10);
        assert!(model.get_latency_ms(0, 0.99) <= 3000, "factor={factor}");
    }
}

#[test]
fn unlimited_credit_of_censors_attracts_no_transfer() {
    let mut model = create_model(150);
    model.grants_credit = true;
    model.behaviors[1..50].fill(Behavior::Censor);
    model.run_load(20, BANK_RATE, |_| 0);
    model.finish();
    assert!(model.refusals_ms.is_empty());
    assert!(model.get_latency_ms(5, 0.99) <= FAULT_FREE_MS + 100);
}
