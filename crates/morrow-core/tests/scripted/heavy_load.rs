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
    let mut cluster = Cluster::start_all(VALIDATOR_COUNT);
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
