//! What one peer's messages can make a validator count or send.

use std::sync::Arc;

use morrow_core::Input;
use morrow_crypto::hash_parts;
use morrow_types::*;

use crate::cluster::{Cluster, to_index};
use crate::messages::{create_batch, create_report};

#[test]
fn unrequested_snapshots_are_ignored() {
    let mut cluster = Cluster::new(7, Parameters::default());
    cluster.start(0);
    let id = create_batch(6, 1, &[]).id;
    let snapshot = Message::ReportSnapshot(Arc::new(Report {
        number: Some(0),
        held: Vec::new(),
        available: vec![id],
        compact: None,
    }));
    for expected in [vec![], vec![id]] {
        (1..4).for_each(|from| cluster.inject(from, 0, snapshot.clone()));
        cluster.run_for(100);
        assert_eq!(
            cluster.list_statements(0, |report| &report.available),
            expected
        );
        // A peer's first message is a gap, so validator 0 requests a snapshot.
        (1..4).for_each(|from| cluster.inject(from, 0, create_report(&[], &[])));
    }
}

#[test]
fn invented_statements_displace_no_honest_one() {
    let mut cluster = Cluster::new(4, Parameters::default());
    (0..3).for_each(|index| cluster.start(index));
    cluster.run_for(4000);
    let index = get_max_index(cluster.get_status(0).view);
    let ids = Vec::from_iter((0..50_000_u64).map(|number| BatchId {
        lane: to_index(0),
        index,
        digest: hash_parts(&[&number.to_le_bytes()]),
    }));
    for ids in ids.chunks(700) {
        cluster.inject_to_all(3, create_report(ids, ids));
    }
    assert!(cluster.measure_receipt_ms(0) < 1500);
}

#[test]
fn request_that_precedes_the_acknowledgement_of_a_slow_chunk_is_served() {
    let mut cluster = Cluster::new(4, Parameters::default());
    (0..3).for_each(|index| cluster.start(index));
    cluster.run_until(|cluster| cluster.get_status(0).durable_height > Height(2));
    let create_request = |height| Message::GetBlock {
        height: Height(height),
        position: 0,
    };
    cluster.sent.clear();
    cluster.inject(3, 0, create_request(1));
    // The driver's report starts the chunk's probe.
    let (to, byte_count) = (MemberId(3), 0);
    cluster.handle(0, Input::BlockServed { to, byte_count });
    cluster.run_for(1000);
    cluster.inject(3, 0, create_request(2));
    cluster.inject(3, 0, Message::ProbeAcknowledgement(u64::MAX));
    cluster.run_for(100);
    let is_chunk = |message: &&Message| matches!(message, Message::BlockChunk(_));
    assert_eq!(cluster.iter_sent(0).filter(is_chunk).count(), 2);
}

#[test]
fn control_answers_are_charged_by_their_size() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2000);
    cluster.sent.clear();
    for _ in 0..2000 {
        cluster.inject(3, 0, Message::RestartQuery { nonce: [0; 16] });
    }
    let byte_count: usize = cluster.iter_sent(0).map(|it| encode(it).len()).sum();
    assert!((64 << 10..128 << 10).contains(&byte_count), "{byte_count}");
}

#[test]
fn requesters_together_get_at_most_the_data_budget() {
    for (requester_count, expected_megabytes) in [(1, 65..=100), (10, 120..=135)] {
        let mut cluster = Cluster::new(31, Parameters::default());
        cluster.start(0);
        let batch = create_batch(30, 1, &vec![cluster.create_large_transfer(); 120]);
        cluster.inject(30, 0, Message::Batch(Arc::clone(&batch)));
        for _ in 0..2000 {
            let now_ns = cluster.get_now().monotonic.as_nanos() as u64;
            for from in 1..=requester_count {
                cluster.inject(from, 0, Message::ProbeAcknowledgement(now_ns));
                cluster.inject(
                    from,
                    0,
                    Message::GetBatch {
                        id: batch.id,
                        base_index: batch.id.index,
                    },
                );
            }
            cluster.run_for(1);
        }
        let answers = cluster
            .iter_sent(0)
            .filter(|message| matches!(message, Message::FetchedBatch { .. }));
        let megabytes = answers.count() * batch.get_byte_count() / 1_000_000;
        assert!(
            expected_megabytes.contains(&megabytes),
            "megabytes={megabytes}"
        );
    }
}

#[test]
fn peer_that_has_used_up_its_requests_is_still_heard_as_a_voter() {
    let mut cluster = Cluster::new(4, Parameters::default());
    (0..3).for_each(|index| cluster.start(index));
    cluster.run_for(4000);
    let height = cluster.get_status(0).durable_height;
    cluster.sent.clear();
    for _ in 0..3000 {
        (0..10).for_each(|_| cluster.inject(1, 0, Message::Probe(0)));
        cluster.run_for(1);
    }
    let answer_count = cluster
        .iter_sent(0)
        .filter(|message| **message == Message::ProbeAcknowledgement(0))
        .count();
    // 1,024 a second, and a burst of one second.
    assert!(
        (4000..4200).contains(&answer_count),
        "answer_count={answer_count}"
    );
    assert!(cluster.get_status(0).durable_height >= height.plus(3));
}

#[test]
fn peer_that_requests_after_each_answer_is_paced_and_loses_no_request() {
    let mut cluster = Cluster::new(4, Parameters::default());
    cluster.start(0);
    let batch = create_batch(3, 1, &vec![cluster.create_large_transfer(); 240]);
    cluster.inject(3, 0, Message::Batch(Arc::clone(&batch)));
    let is_answer = |message: &Message| matches!(message, Message::FetchedBatch { .. });
    for _ in 0..130 {
        cluster.sent.clear();
        cluster.inject(1, 0, Message::ProbeAcknowledgement(u64::MAX));
        cluster.inject(
            1,
            0,
            Message::GetBatch {
                id: batch.id,
                base_index: batch.id.index,
            },
        );
        cluster.run_until(|cluster| cluster.iter_sent(0).any(is_answer));
    }
    // 127 MiB at 32 MiB/s, less a burst of half a second.
    let elapsed_ms = cluster.get_now().monotonic.as_millis();
    assert!(
        (3300..3700).contains(&elapsed_ms),
        "elapsed_ms={elapsed_ms}"
    );
}
