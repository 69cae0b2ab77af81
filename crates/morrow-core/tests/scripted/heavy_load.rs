use std::sync::Arc;

use morrow_core::{Input, Ticket};
use morrow_crypto::Signature;
use morrow_types::*;

use crate::cluster::{Cluster, to_member};
use crate::messages::{create_batch, create_report};

const VALIDATOR_COUNT: usize = 13;

/// Submits `count` transfers with the largest memo to validator 0, and returns the last ticket.
fn submit_large_transfers(cluster: &mut Cluster, first_ticket: u64, count: u64) -> Ticket {
    let tickets = (first_ticket..first_ticket + count).map(Ticket);
    let submissions = tickets.map(|ticket| (ticket, cluster.create_large_transfer()));
    let input = Input::Submit(submissions.collect());
    cluster.handle(0, input);
    Ticket(first_ticket + count - 1)
}

fn order_large_transfers(cluster: &mut Cluster, first_ticket: u64, count: u64) {
    let ticket = submit_large_transfers(cluster, first_ticket, count);
    cluster.wait_for_receipt(ticket);
}

/// Returns a cluster that has just ordered 25 MB in one block.
fn start_under_heavy_load() -> Cluster {
    let mut cluster = Cluster::new(VALIDATOR_COUNT, Parameters::default());
    // One lane's queue must hold a burst of 13 MB.
    Arc::make_mut(&mut cluster.genesis)
        .change
        .set_data_budget(200_000_000);
    (0..VALIDATOR_COUNT).for_each(|index| cluster.start(index));
    cluster.run_for(2050);
    order_large_transfers(&mut cluster, 10_000, 3000);
    submit_large_transfers(&mut cluster, 0, 3000);
    cluster.run_for(300);
    order_large_transfers(&mut cluster, 3000, 3000);
    cluster.run_for(300);
    cluster.sent.clear();
    cluster
}

#[test]
fn weak_quorum_of_reports_saves_the_signature_check() {
    for (reporter_count, expected_count) in [(4, 100), (5, 0)] {
        let mut cluster = Cluster::new(VALIDATOR_COUNT, Parameters::default());
        cluster.start(0);
        let batch = create_batch(12, 1, &vec![cluster.create_transfer(); 100]);
        for from in 1..=reporter_count {
            cluster.inject(from, 0, create_report(&[batch.id], &[]));
        }
        cluster.inject(12, 0, Message::Batch(batch));
        cluster.run_for(200);
        assert_eq!(
            (cluster.job_count, cluster.signature_count),
            (1, expected_count)
        );
    }
}

#[test]
fn quiet_lane_makes_the_next_block_under_heavy_load() {
    let mut cluster = start_under_heavy_load();
    cluster.run_to_phase(500);
    submit_large_transfers(&mut cluster, 6000, 2000);
    let (transfer, submitted_ms) = (cluster.create_transfer(), cluster.get_now().unix_ms);
    let ticket = Ticket(9000);
    cluster.handle(5, Input::Submit(vec![(ticket, transfer)]));
    let wait_ms = cluster
        .wait_for_receipt(ticket)
        .certified
        .header
        .timestamp_ms
        - submitted_ms;
    assert!(wait_ms <= 620, "wait_ms={wait_ms}");
}

#[test]
fn f_validators_that_withhold_shards_and_reports_cause_no_retransmission() {
    let mut cluster = start_under_heavy_load();
    cluster.set_filter(|from, _, message| {
        ![2, 4, 6, 8].contains(&from)
            || !matches!(message, Message::Fragment(_) | Message::Report(_))
    });
    let started_ms = cluster.get_now().unix_ms;
    order_large_transfers(&mut cluster, 6000, 2000);
    assert!(cluster.get_now().unix_ms - started_ms < 3000);
    let to_index_sent = |(from, to, message): &(usize, Option<usize>, Message)| match message {
        Message::Fragment(fragment) if (*from, *to) == (0, Some(1)) => Some(fragment.batch.index),
        _ => None,
    };
    let indexes: Vec<u64> = cluster.sent.iter().filter_map(to_index_sent).collect();
    assert!(
        indexes.len() >= 2000 * MAX_TRANSFER_BYTES / MAX_BATCH_BYTES
            && indexes.is_sorted_by(|left, right| left < right),
        "a batch was resent: {indexes:?}"
    );
}

#[test]
fn f_false_reports_do_not_get_a_batch_past_its_check() {
    let mut cluster = start_under_heavy_load();
    let fields = cluster.create_fields();
    let forged = fields
        .sign_with(&cluster.network, |_| Signature([1; 64]))
        .unwrap();
    let batch = create_batch(12, 1, &[forged]);
    for to in [1, 3, 5, 7] {
        for from in 9..VALIDATOR_COUNT {
            cluster.inject(from, to, create_report(&[batch.id], &[batch.id]));
        }
        cluster.inject(12, to, Message::Batch(Arc::clone(&batch)));
    }
    cluster.run_for(3000);
    assert_eq!(cluster.get_status(1).offenders, [to_member(12)]);
    assert_eq!(cluster.get_status(1).peers[12].lane_ordered_index, 0);
}

/// Fills the budgets of `lane_count` lanes for `seconds`. Returns the signature checks per transfer.
fn saturate_lanes(cluster: &mut Cluster, lane_count: usize, seconds: usize) -> f64 {
    let (signature_count, transfer_count) = (cluster.signature_count, cluster.read_log(0).len());
    for _ in 0..seconds * 1000 {
        for lane in 0..lane_count {
            let transfer = cluster.create_transfer();
            cluster.submit(lane, &transfer);
        }
        cluster.run_for(1);
    }
    (cluster.signature_count - signature_count) as f64
        / (cluster.read_log(0).len() - transfer_count) as f64
}

#[test]
fn signature_checks_are_divided_under_heavy_load_and_survive_f_silent_validators() {
    let mut cluster = Cluster::new(VALIDATOR_COUNT, Parameters::default());
    Arc::make_mut(&mut cluster.genesis)
        .change
        .set_data_budget(2_000_000);
    (0..VALIDATOR_COUNT).for_each(|index| cluster.start(index));
    cluster.run_for(2200);
    saturate_lanes(&mut cluster, VALIDATOR_COUNT, 3);
    // f + 1 validators and two more check each batch.
    let check_count = saturate_lanes(&mut cluster, VALIDATOR_COUNT, 3);
    assert!(
        (6.5..7.5).contains(&check_count),
        "check_count={check_count}"
    );
    assert!(cluster.get_status(0).flow.is_work_divided);

    // These four are among the first seven of lane 8.
    (9..VALIDATOR_COUNT).for_each(|index| cluster.cut_power(index));
    cluster.run_for(400);
    assert!(cluster.measure_receipt_ms(8) < 1500);
}

/// Validators fall behind when CPU time is short, which is when the others need the division most.
#[test]
fn signature_checks_stay_divided_while_validators_are_silent() {
    let mut cluster = Cluster::new(VALIDATOR_COUNT, Parameters::default());
    (Arc::make_mut(&mut cluster.genesis).change).set_data_budget(2_000_000);
    (0..VALIDATOR_COUNT).for_each(|index| cluster.start(index));
    cluster.run_for(2200);
    (10..VALIDATOR_COUNT).for_each(|index| cluster.cut_power(index));
    saturate_lanes(&mut cluster, 10, 8);
    let check_count = saturate_lanes(&mut cluster, 10, 3);
    assert!(cluster.get_status(0).flow.is_work_divided);
    assert!(check_count < 7.5, "check_count={check_count}");
}

#[test]
fn slow_signature_checks_do_not_start_the_standby_validators() {
    let mut cluster = Cluster::new(VALIDATOR_COUNT, Parameters::default());
    (Arc::make_mut(&mut cluster.genesis).change).set_data_budget(2_000_000);
    (0..VALIDATOR_COUNT).for_each(|index| cluster.start(index));
    cluster.run_for(2200);
    cluster.job_duration = std::time::Duration::from_millis(160);
    saturate_lanes(&mut cluster, VALIDATOR_COUNT, 6);
    let check_count = saturate_lanes(&mut cluster, VALIDATOR_COUNT, 3);
    assert!(cluster.get_status(0).flow.is_work_divided);
    assert!(check_count < 8.0, "check_count={check_count}");
}

#[test]
fn even_load_is_not_erasure_coded_although_the_budget_has_spare_rate() {
    let mut cluster = Cluster::new(VALIDATOR_COUNT, Parameters::default());
    (Arc::make_mut(&mut cluster.genesis).change).set_data_budget(26_500_000);
    (0..VALIDATOR_COUNT).for_each(|index| cluster.start(index));
    cluster.run_for(2200);
    let mut count_shards = |duration_ms: u64| {
        cluster.sent.clear();
        for _ in 0..duration_ms / 3 {
            for lane in 0..VALIDATOR_COUNT {
                let transfer = cluster.create_large_transfer();
                cluster.submit(lane, &transfer);
            }
            cluster.run_for(3);
        }
        let messages = (0..VALIDATOR_COUNT).flat_map(|index| cluster.iter_sent(index));
        (messages.filter(|message| matches!(message, Message::Fragment(_)))).count()
    };
    count_shards(1500);
    assert_eq!(count_shards(3000), 0);
}

#[test]
fn standby_validators_forward_shards_only_if_assigned_ones_withhold_theirs() {
    let mut cluster = Cluster::new(VALIDATOR_COUNT, Parameters::default());
    let change = &mut Arc::make_mut(&mut cluster.genesis).change;
    change.set_data_budget(4_000_000);
    change.members[0].lane.weight = 100;
    (0..VALIDATOR_COUNT).for_each(|index| cluster.start(index));
    cluster.run_for(2200);
    let count_forwarded_shards = |cluster: &mut Cluster, duration_ms: u64| {
        cluster.sent.clear();
        for _ in 0..duration_ms / 2 {
            let transfer = cluster.create_large_transfer();
            cluster.submit(0, &transfer);
            cluster.run_for(2);
        }
        let is_shard = |message: &&Message| matches!(message, Message::Fragment(_));
        [1, 12].map(|index| cluster.iter_sent(index).filter(is_shard).count())
    };
    count_forwarded_shards(&mut cluster, 4000);
    let counts = count_forwarded_shards(&mut cluster, 1000);
    assert!(counts[0] > 0 && counts[1] == 0, "counts={counts:?}");

    cluster.set_filter(|from, _, message| {
        !(1..5).contains(&from) || !matches!(message, Message::Fragment(_))
    });
    let counts = count_forwarded_shards(&mut cluster, 1000);
    assert!(counts[1] > 0, "counts={counts:?}");
}

/// After an outage, such a batch must not depend on the shared window.
#[test]
fn each_batch_of_a_first_burst_fits_the_window_of_an_idle_lane() {
    let mut cluster = Cluster::new(31, Parameters::default());
    (Arc::make_mut(&mut cluster.genesis).change).set_data_budget(200_000_000);
    (0..31).for_each(|index| cluster.start(index));
    cluster.run_for(2050);
    submit_large_transfers(&mut cluster, 0, 1800);
    cluster.run_for(600);
    let shard_lengths = cluster.iter_sent(0).filter_map(|message| match message {
        Message::Fragment(fragment) => Some(fragment.data.len()),
        _ => None,
    });
    let shard_bytes = shard_lengths.max().unwrap() * 31;
    let window_bytes = morrow_core::LaneLimits::new(&cluster.network).base_window_bytes / 2 * 3;
    assert!(shard_bytes < window_bytes, "shard_bytes={shard_bytes}");
}

#[test]
fn batch_of_a_recent_durable_block_is_fetched_without_a_download() {
    let parameters = Parameters {
        block_interval_ms: 250,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(7, parameters);
    (0..7).for_each(|index| cluster.start(index));
    cluster.run_for(2050);
    cluster.set_filter(|_, to, message| {
        to != 6 || !matches!(message, Message::Batch(_) | Message::FetchedBatch { .. })
    });
    order_large_transfers(&mut cluster, 10_000, 1);
    cluster.run_for(600);
    cluster.heal();
    cluster.run_until(|cluster| cluster.read_log(6).len() == 1);
    let is_download = |message: &Message| matches!(message, Message::GetBlock { .. });
    assert!(!cluster.iter_sent(6).any(is_download));
    cluster.run_for(2000);
    assert_eq!(cluster.get_status(0).flow.retained_bytes, 0);
}

#[test]
fn downloaded_block_answers_own_clients_without_another_batch() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2050);
    cluster.set_filter(|_, to, _| to != 0);
    let ticket = submit_large_transfers(&mut cluster, 10_000, 1);
    cluster.run_for(6000);
    cluster.heal();
    cluster.wait_for_receipt(ticket);
    let batches = cluster.list_batches(0);
    assert!(batches.iter().all(|batch| batch.id == batches[0].id));
}
