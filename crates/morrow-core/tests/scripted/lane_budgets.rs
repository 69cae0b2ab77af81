//! Hostile validators that try to use memory or upload beyond what their lane is charged for.

use std::sync::Arc;

use morrow_crypto::hash_parts;
use morrow_types::*;

use crate::cluster::{Cluster, to_index};
use crate::lane_claims::{assert_within_base_window, create_inflated_shard};
use crate::messages::{create_batch, create_child, create_report};

#[test]
fn oversized_shards_of_available_batches_stay_within_the_window() {
    let mut cluster = Cluster::new(7, Parameters::default());
    (0..5).for_each(|index| cluster.start(index));
    cluster.run_for(4000);
    let first_index = get_first_index(cluster.get_status(0).view);
    let batches = Vec::from_iter((0..40).map(|offset| create_batch(6, first_index + offset, &[])));
    let ids = Vec::from_iter(batches.iter().map(|batch| batch.id));
    for batch in batches {
        (0..3).for_each(|to| cluster.inject(6, to, Message::Batch(Arc::clone(&batch))));
    }
    // Only validator 0 gets a quorum of reports, so no leader orders the batches.
    (5..7).for_each(|from| cluster.inject(from, 0, create_report(&ids, &[])));
    cluster.run_until(|cluster| cluster.list_statements(0, |report| &report.available) == ids);
    let window_bytes = cluster.get_status(0).peers[6].lane_window_bytes;
    for id in ids {
        cluster.inject(
            6,
            0,
            create_inflated_shard(&cluster.network, id, MAX_BATCH_BYTES),
        );
    }
    assert_eq!(
        cluster.get_status(0).peers[6].lane_window_bytes,
        window_bytes
    );
}

#[test]
fn unavailable_batches_do_not_keep_an_earned_window_open() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(3000);
    let transfers = vec![cluster.create_large_transfer(); 120];
    let mut offsets = 0..;
    let mut create_message = |cluster: &Cluster, transfers: &[Transfer]| {
        let index = get_first_index(cluster.get_status(0).view) + offsets.next().unwrap();
        Message::Batch(create_batch(6, index, transfers))
    };
    for _ in 0..16 {
        cluster.inject_to_all(6, create_message(&cluster, &transfers));
        cluster.run_for(100);
    }
    // For over two leases, the lane sends only one empty batch to one validator every 20 s.
    for _ in 0..4 {
        cluster.inject(6, 0, create_message(&cluster, &[]));
        cluster.run_for(20_000);
    }
    for _ in 0..40 {
        cluster.inject(6, 0, create_message(&cluster, &transfers));
    }
    assert_within_base_window(&cluster, 6);
}

/// Returns how many of 650 transfers, its share of 20,000 a second for 5 s, one of 150 validators
/// has sent 1 s later, while `requester_count` peers request a large batch again and again.
fn count_sent_transfers(requester_count: usize) -> usize {
    let mut cluster = Cluster::new(150, Parameters::default());
    cluster.start(0);
    let batch = create_batch(149, 1, &vec![cluster.create_large_transfer(); 60]);
    cluster.inject(149, 0, Message::Batch(Arc::clone(&batch)));
    let mut reported_count = 0;
    for round in 0..60 {
        for _ in 0..if round < 50 { 13 } else { 0 } {
            let transfer = cluster.create_transfer();
            cluster.submit(0, &transfer);
        }
        for from in (150 - requester_count..150).flat_map(|from| [from; 3]) {
            cluster.inject(
                from,
                0,
                Message::GetBatch {
                    id: batch.id,
                    base_index: batch.id.index,
                },
            );
        }
        cluster.run_for(100);
        let ids = Vec::from_iter(cluster.list_batches(0).iter().map(|batch| batch.id));
        let now_ns = cluster.get_now().monotonic.as_nanos() as u64;
        for from in 1..150 {
            cluster.inject(from, 0, Message::ProbeAcknowledgement(now_ns));
            cluster.inject(from, 0, create_report(&ids[reported_count..], &[]));
        }
        reported_count = ids.len();
    }
    let batches = cluster.list_batches(0);
    batches.iter().map(|batch| batch.transfers.len()).sum()
}

#[test]
fn repeated_batch_requests_do_not_starve_the_own_lane() {
    assert_eq!([0, 49].map(count_sent_transfers), [650, 650]);
}

#[test]
fn forged_parent_that_a_lagging_validator_fetches_is_never_ordered() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(3500);
    // Validator 0 misses the block that orders the index of the forged parent.
    cluster.set_filter(|_, to, message| {
        to != 0 || !matches!(message, Message::Vote(_) | Message::Certificate(_))
    });
    let index = get_first_index(cluster.get_status(0).view);
    let transfers = [cluster.create_transfer(), cluster.create_transfer()];
    cluster.inject_to_all(6, Message::Batch(create_batch(6, index, &transfers[..1])));
    cluster.run_until(|cluster| cluster.read_log(1).len() == 1);

    let signature = transfers[0].to_ref().get_signature();
    let forged = (cluster.create_fields()).sign_with(&cluster.network, |_| signature);
    let root = BatchId {
        digest: hash_parts(&[b"fork"]),
        ..BatchId::create_root(to_index(6))
    };
    let parent = create_child(root, index, &[forged.unwrap()]);
    let child = create_child(parent.id, index + 1, &transfers[1..]);
    cluster.inject_to_all(6, Message::Batch(child));
    let is_request = |(from, to, message): &(usize, Option<usize>, Message)| {
        (*from, *to) == (0, Some(6))
            && matches!(message, Message::GetBatch { id, .. } if *id == parent.id)
    };
    cluster.run_until(|cluster| cluster.sent.iter().any(is_request));
    cluster.inject(
        6,
        0,
        Message::FetchedBatch {
            batch: parent,
            ancestors: Vec::new(),
        },
    );
    cluster.heal();
    cluster.run_for(4000);
    assert!((0..6).all(|index| cluster.read_log(index) == transfers));
}

#[test]
fn busy_lane_resumes_after_an_outage_although_the_shared_window_is_occupied() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(3000);
    let transfers = vec![cluster.create_large_transfer(); 144];
    let mut tip = BatchId::create_root(to_index(6));
    let mut create_next = |cluster: &Cluster| {
        let index = get_first_index(cluster.get_status(0).view).max(tip.index + 1);
        let batch = create_child(tip, index, &transfers);
        tip = batch.id;
        batch
    };
    for _ in 0..16 {
        cluster.inject_to_all(6, Message::Batch(create_next(&cluster)));
        cluster.run_for(200);
    }
    let [parent, child] = [(); 2].map(|()| create_next(&cluster));
    cluster.inject(6, 0, Message::Batch(Arc::clone(&child)));
    cluster.run_for(10_000);
    let first_index = get_first_index(cluster.get_status(0).view);
    for index in first_index..first_index + 80 {
        cluster.inject(
            5,
            0,
            Message::Batch(create_batch(5, index, &transfers[..12])),
        );
    }
    cluster.run_for(100);
    cluster.inject(6, 0, Message::Batch(parent));
    cluster.run_for(500);
    assert!((cluster.list_statements(0, |report| &report.held)).contains(&child.id));
}

/// A restart resets the window that a receiver allows a lane, while its owner keeps a wide one.
#[test]
fn restarted_receiver_drops_no_batch_of_a_wide_window() {
    // The owner is scripted and sends each batch once, and availability needs all three receivers.
    let mut cluster = Cluster::new(4, Parameters::default());
    (0..3).for_each(|index| cluster.start(index));
    cluster.run_for(3000);
    let transfers = vec![cluster.create_large_transfer(); 120];
    let mut parent = BatchId::create_root(to_index(3));
    let mut send_batch = |cluster: &mut Cluster| {
        let index = get_first_index(cluster.get_status(1).view).max(parent.index + 1);
        let batch = create_child(parent, index, &transfers);
        parent = batch.id;
        cluster.inject_to_all(3, Message::Batch(Arc::clone(&batch)));
        batch.id
    };
    for _ in 0..60 {
        send_batch(&mut cluster);
        cluster.run_for(40);
    }
    cluster.cut_power(0);
    cluster.start(0);
    cluster.run_until(|cluster| cluster.get_status(0).is_caught_up);
    let ids = Vec::from_iter((0..12).map(|_| send_batch(&mut cluster)));
    let count_reported = |cluster: &Cluster, index| {
        let reported = cluster.list_statements(index, |report| &report.held);
        ids.iter().filter(|id| reported.contains(id)).count()
    };
    cluster.run_until(|cluster| count_reported(cluster, 1) == ids.len());
    assert!(
        count_reported(&cluster, 0) < ids.len(),
        "the burst must exceed the new window"
    );
    cluster.run_for(1000);
    assert_eq!(count_reported(&cluster, 0), ids.len());
}
