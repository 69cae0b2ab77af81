use std::sync::Arc;

use morrow_core::{Input, Ticket};
use morrow_crypto::{Digest, Signature};
use morrow_types::*;

use crate::cluster::{Cluster, to_index};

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

fn count_echoes(cluster: &Cluster) -> usize {
    let is_echo = |(_, to, message): &&(_, Option<usize>, Message)| {
        to.is_none() && matches!(message, Message::Fragment(_))
    };
    cluster.sent.iter().filter(is_echo).count()
}

#[test]
fn heavy_load_saves_echoes_and_signature_checks() {
    let mut cluster = start_under_heavy_load();
    cluster.signature_count = 0;
    order_large_transfers(&mut cluster, 6000, 100);
    assert!((11..VALIDATOR_COUNT).contains(&count_echoes(&cluster)));
    assert!(
        (500..=800).contains(&cluster.signature_count),
        "{}",
        cluster.signature_count
    );
}

#[test]
fn quiet_lane_flushes_earlier_under_heavy_load() {
    let mut cluster = start_under_heavy_load();
    cluster.run_until(|cluster| cluster.get_now().unix_ms % 1000 == 500);
    let transfer = cluster.create_transfer();
    cluster.submit(5, &transfer);
    cluster.run_until(|cluster| {
        cluster
            .sent
            .iter()
            .any(|(from, _, message)| *from == 5 && matches!(message, Message::Batch(_)))
    });
    assert_eq!(cluster.get_now().unix_ms % 1000, 540);
}

#[test]
fn spare_validators_take_over_from_those_that_withhold() {
    let mut cluster = start_under_heavy_load();
    // All four are in the same half of the verifiers.
    cluster.set_filter(|from, _, message| {
        ![2, 4, 6, 8].contains(&from)
            || !matches!(message, Message::Fragment(_) | Message::Report(_))
    });
    let started_ms = cluster.get_now().unix_ms;
    order_large_transfers(&mut cluster, 6000, 2000);
    assert!(cluster.get_now().unix_ms - started_ms < 3000);
    let to_index_sent = |(from, to, message): &(usize, Option<usize>, Message)| match message {
        Message::Fragment(fragment) if (*from, *to) == (0, Some(1)) => Some(fragment.batch_index),
        _ => None,
    };
    let indexes: Vec<u64> = cluster.sent.iter().filter_map(to_index_sent).collect();
    assert!(
        indexes.len() > 15 && indexes.is_sorted_by(|left, right| left < right),
        "a batch was resent: {indexes:?}"
    );
}

#[test]
fn f_false_reports_do_not_get_a_deferred_batch_past_its_check() {
    let mut cluster = start_under_heavy_load();
    let fields = cluster.create_fields();
    let forged = fields
        .sign_with(&cluster.network, |_| Signature([1; 64]))
        .unwrap();
    let transfers = [forged.to_ref()].into_iter().collect();
    let batch = HashedBatch::new(to_index(12), 1, Digest::ZERO, transfers).batch;
    // Only the half that defers this batch gets it.
    for to in [1, 3, 5, 7] {
        for from in 9..VALIDATOR_COUNT {
            cluster.inject(from, to, Message::Report([batch.id].into()));
        }
        cluster.inject(12, to, Message::Batch(Arc::clone(&batch)));
    }
    cluster.run_for(250);
    assert_eq!(cluster.get_status(1).offenders, []);
    cluster.run_for(3000);
    assert_eq!(cluster.get_status(1).offenders, [to_index(12)]);
    assert_eq!(cluster.get_status(1).peers[12].lane_ordered_index, 0);
}
