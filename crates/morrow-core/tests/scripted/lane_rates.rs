//! The guaranteed rates, the loans, and the rate caps.

use std::sync::Arc;

use morrow_core::{Mode, Refusal};
use morrow_crypto::Digest;
use morrow_types::*;

use crate::cluster::{Answer, Cluster, to_index};
use crate::messages::{create_batch, create_child};

const DATA_BUDGET: u64 = 4_000_000;

fn start_cluster(first_lane: LanePolicy) -> Cluster {
    let mut cluster = Cluster::new(4, Parameters::default());
    let change = &mut Arc::make_mut(&mut cluster.genesis).change;
    change.set_data_budget(DATA_BUDGET);
    change.members[0].lane = first_lane;
    (0..4).for_each(|index| cluster.start(index));
    cluster.run_for(3000);
    cluster
}

/// Submits 4.2 MB/s to each of `lanes`, and returns the kB/s that each of the four has sent.
fn run_load(cluster: &mut Cluster, lanes: &[usize], seconds: usize) -> [usize; 4] {
    cluster.sent.clear();
    for _ in 0..seconds * 1000 {
        for lane in lanes {
            let transfer = cluster.create_large_transfer();
            cluster.submit(*lane, &transfer);
        }
        cluster.run_for(1);
    }
    [0, 1, 2, 3].map(|lane| {
        let batches = cluster.list_batches(lane);
        batches
            .iter()
            .map(|batch| batch.get_byte_count())
            .sum::<usize>()
            / seconds
            / 1000
    })
}

#[track_caller]
fn assert_rates(rates: [usize; 4], expected: [usize; 4]) {
    let is_close = |(rate, expected): (usize, usize)| rate.abs_diff(expected) <= expected / 10;
    assert!(
        rates.into_iter().zip(expected).all(is_close),
        "rates={rates:?} expected={expected:?}"
    );
}

#[test]
fn busy_lane_borrows_from_its_first_second_and_returns_the_loan() {
    let mut cluster = start_cluster(LanePolicy::default());
    assert!(run_load(&mut cluster, &[0], 1)[0] > 1500);
    assert_rates(run_load(&mut cluster, &[0], 5), [2200, 0, 0, 0]);
    run_load(&mut cluster, &[0, 1, 2, 3], 5);
    assert_rates(run_load(&mut cluster, &[0, 1, 2, 3], 4), [1000; 4]);
}

#[test]
fn slow_syncs_do_not_narrow_the_window() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3000);
    for step in 0..100 {
        cluster.inject(3, 0, Message::ProbeAcknowledgement(0));
        // Each data log syncs once in 2.4 s.
        (cluster.nodes.iter_mut()).for_each(|node| node.is_data_held = step % 12 != 0);
        for _ in 0..8 {
            let transfer = cluster.create_large_transfer();
            cluster.submit(0, &transfer);
        }
        cluster.run_for(200);
    }
    let refusal = Answer::Refused(Refusal::Overloaded);
    assert!(!cluster.answers.values().any(|answer| *answer == refusal));
    assert!(!cluster.read_log(0).is_empty());
}

#[test]
fn saturated_lanes_send_in_proportion_to_their_weights() {
    let mut cluster = start_cluster(LanePolicy {
        weight: 5,
        max_bytes_per_second: None,
    });
    run_load(&mut cluster, &[0, 1, 2, 3], 5);
    assert_rates(
        run_load(&mut cluster, &[0, 1, 2, 3], 4),
        [2500, 500, 500, 500],
    );
    let peer = &cluster.get_status(3).peers[0];
    assert_eq!(peer.lane_guaranteed_bytes_per_second, 2_500_000);
    assert!(peer.lane_usage_bytes_per_second.abs_diff(2_500_000) < 250_000);
}

#[test]
fn owner_keeps_its_rate_cap_and_a_receiver_enforces_it() {
    let mut cluster = start_cluster(LanePolicy {
        weight: 1,
        max_bytes_per_second: Some(200_000),
    });
    assert_rates(run_load(&mut cluster, &[0], 5), [200, 0, 0, 0]);
    cluster.run_for(3000);
    cluster.sent.clear();
    let (view, transfers) = (
        cluster.get_status(1).view,
        vec![cluster.create_large_transfer(); 10],
    );
    for offset in 0..40 {
        cluster.inject_to_all(
            0,
            Message::Batch(create_batch(0, get_first_index(view) + offset, &transfers)),
        );
    }
    cluster.run_for(2000);
    // Two seconds and the burst of half a second hold 12 batches of 42.5 kB.
    assert_eq!(cluster.list_statements(1, |report| &report.held).len(), 12);
}

#[test]
fn excess_is_refused_at_once_and_the_rest_waits_under_a_second() {
    let mut cluster = start_cluster(LanePolicy::default());
    run_load(&mut cluster, &[0], 3);
    let transfer = cluster.create_large_transfer();
    let tickets = [(); 100].map(|()| cluster.submit(0, &transfer));
    assert_eq!(
        cluster.answers[&tickets[99]],
        Answer::Refused(Refusal::Overloaded)
    );
    cluster.run_for(900);
    assert_eq!(run_load(&mut cluster, &[], 2), [0; 4]);
    assert_eq!(cluster.get_status(0).pending_transfer_count, 0);
}

#[test]
fn heavy_load_turns_on_the_short_interval_until_it_ends() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3000);
    for (lanes, expected) in [
        (&[0][..], Mode::Normal),
        (&[0, 1, 2], Mode::ShortInterval),
        (&[], Mode::Normal),
    ] {
        run_load(&mut cluster, lanes, 6);
        assert_eq!(cluster.get_status(3).mode, expected);
    }
}

#[test]
fn validator_says_that_it_is_too_slow_while_blocks_wait_for_storage() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3000);
    cluster.job_duration = std::time::Duration::from_millis(400);
    cluster.run_until(|cluster| cluster.get_status(0).flow.is_too_slow);
    cluster.job_duration = std::time::Duration::ZERO;
    cluster.run_until(|cluster| !cluster.get_status(0).flow.is_too_slow);
}

/// Returns the bytes that a validator holds after every other lane has sent it `batch_count` batches.
fn measure_live_data(data_budget: u64, missing_block_count: u64, batch_count: u64) -> usize {
    let mut cluster = Cluster::new(31, Parameters::default());
    (Arc::make_mut(&mut cluster.genesis).change).set_data_budget(data_budget);
    cluster.start(0);
    let subject = Subject::Stored {
        height: Height(missing_block_count),
        header: Digest::ZERO,
    };
    let certificate = cluster.certify(subject);
    cluster.inject(1, 0, Message::Certificate(certificate));
    let transfers = vec![cluster.create_large_transfer(); 123];
    let mut parents = Vec::from_iter((0..31).map(|lane| BatchId::create_root(to_index(lane))));
    for index in 1..=batch_count {
        for (lane, parent) in parents.iter_mut().enumerate().skip(1) {
            let batch = create_child(*parent, index, &transfers);
            *parent = batch.id;
            cluster.inject(lane, 0, Message::Batch(batch));
        }
    }
    let peers = cluster.get_status(0).peers;
    peers.iter().map(|peer| peer.lane_pending_bytes).sum()
}

#[test]
fn validator_that_is_catching_up_holds_little_live_data() {
    assert_eq!(measure_live_data(DEFAULT_DATA_BUDGET, 20, 4) >> 20, 32);
}

#[test]
fn validator_that_is_a_few_blocks_behind_keeps_live_data_within_the_pool() {
    // A lane's share of 160 MiB ends in its eleventh batch.
    assert_eq!(
        measure_live_data(DEFAULT_DATA_BUDGET, 12, 14),
        30 * 11 * 123 * MAX_TRANSFER_BYTES
    );
}

#[test]
fn pool_grows_with_the_data_budget() {
    assert_eq!(
        measure_live_data(DEFAULT_DATA_BUDGET / 2 * 3, 12, 20),
        30 * 16 * 123 * MAX_TRANSFER_BYTES
    );
}
