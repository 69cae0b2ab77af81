//! A repeated submission gets its answer without another signature check or batch.

use std::time::Duration;

use morrow_core::Refusal;
use morrow_crypto::Signature;
use morrow_types::*;

use crate::cluster::{Answer, Cluster};

fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3000);
    cluster
}

fn count_sent_transfers(cluster: &Cluster, lane: usize) -> usize {
    let batches = cluster.list_batches(lane);
    batches.iter().map(|batch| batch.transfers.len()).sum()
}

#[test]
fn repeats_of_a_queued_or_sent_transfer_share_its_batch_and_its_receipt() {
    let mut cluster = start_cluster();
    let transfer = cluster.create_transfer();
    let queued = [(); 3].map(|()| cluster.submit(0, &transfer));
    cluster.run_until(|cluster| count_sent_transfers(cluster, 0) > 0);
    let sent = cluster.submit(0, &transfer);
    let expected = cluster.wait_for_receipt(sent);
    assert!(
        queued
            .iter()
            .all(|ticket| cluster.wait_for_receipt(*ticket) == expected)
    );
    assert_eq!(
        (count_sent_transfers(&cluster, 0), cluster.signature_count),
        (1, 4)
    );
}

#[test]
fn repeat_of_an_ordered_transfer_is_answered_from_storage_once_its_block_is_durable() {
    let mut cluster = start_cluster();
    cluster.run_to_phase(500);
    cluster.set_filter(|_, _, message| {
        !matches!(message, Message::Vote(vote) if vote.subject.get_view().is_none())
    });
    let transfer = cluster.create_transfer();
    let first = cluster.submit(0, &transfer);
    cluster.run_until(|cluster| cluster.get_status(1).window_key_count == 1);
    let early = cluster.submit(1, &transfer);
    cluster.run_for(1000);
    assert_eq!(cluster.answers.get(&early), None);
    cluster.heal();
    let expected = cluster.wait_for_receipt(first);
    assert_eq!(cluster.wait_for_receipt(early), expected);
    let late = cluster.submit(1, &transfer);
    assert_eq!(cluster.wait_for_receipt(late), expected);
    assert_eq!(count_sent_transfers(&cluster, 1), 0);
}

#[test]
fn copy_with_a_forged_signature_does_not_capture_the_real_transfer() {
    let mut cluster = start_cluster();
    cluster.job_duration = Duration::from_millis(10);
    let fields = cluster.create_fields();
    let forged = fields
        .sign_with(&cluster.network, |_| Signature([1; 64]))
        .unwrap();
    let real = cluster.sign_transfer(&fields);
    let [first, second, third] = [&forged, &forged, &real].map(|it| cluster.submit(0, it));
    assert_eq!(cluster.wait_for_receipt(third).transfer, real);
    for ticket in [first, second] {
        assert_eq!(
            cluster.answers[&ticket],
            Answer::Refused(Refusal::InvalidSignature)
        );
    }
}

#[test]
fn any_number_of_repeats_is_sent_once() {
    let mut cluster = start_cluster();
    let transfer = cluster.create_transfer();
    for ticket in [(); 100].map(|()| cluster.submit(0, &transfer)) {
        assert_eq!(cluster.wait_for_receipt(ticket).transfer, transfer);
    }
    assert_eq!(count_sent_transfers(&cluster, 0), 1);
}

#[test]
fn every_repeat_is_answered_although_there_are_many_and_their_batch_expires() {
    let mut cluster = start_cluster();
    cluster.set_filter(|_, _, message| !matches!(message, Message::Batch(_)));
    let transfer = cluster.create_transfer();
    let tickets = [(); 100].map(|()| cluster.submit(0, &transfer));
    cluster.run_for(40_000);
    cluster.heal();
    for ticket in tickets {
        assert_eq!(cluster.wait_for_receipt(ticket).transfer, transfer);
    }
    assert_eq!(cluster.read_log(0), [transfer]);
}
