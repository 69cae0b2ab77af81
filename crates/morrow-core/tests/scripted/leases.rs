use morrow_core::{BatchStage, Event};
use morrow_types::*;

use crate::cluster::Cluster;
use crate::messages::create_batch;

#[test]
fn transfer_of_an_expired_batch_is_queued_again_and_ordered_once() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2100);
    let view = cluster.get_status(0).view;
    cluster.set_filter(move |_, to, message| {
        to == 1
            || !matches!(message, Message::Batch(batch) if batch.id.index == get_first_index(view))
    });
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    let header = cluster.wait_for_receipt(ticket).certified.header;
    assert_eq!(
        header.view,
        view.plus(cluster.network.get_lease_views() + 2)
    );
    let (id, stage) = (cluster.list_batches(0)[0].id, BatchStage::Requeued);
    assert!(
        cluster.nodes[0]
            .events
            .contains(&Event::Batch { id, stage })
    );
    cluster.run_for(2100);
    assert_eq!(cluster.read_log(1), [transfer]);
    assert_eq!(cluster.get_status(1).peers[0].lane_pending_bytes, 0);
}

#[test]
fn batch_with_an_expired_or_distant_lease_is_not_stored() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(40_500);
    let status = cluster.get_status(0);
    let (expired_index, max_index) = (
        cluster.network.get_expired_index(status.finalized_view),
        get_max_index(status.view),
    );
    let last_waiting_view = status.view.plus(cluster.network.get_lease_views());
    for (index, expected_count) in [
        (expired_index, 0),
        (get_max_index(last_waiting_view) + 1, 0),
        (expired_index + 1, 1),
        (max_index, 2),
    ] {
        let batch = create_batch(3, index, &[cluster.create_transfer()]);
        let expected_bytes = expected_count * batch.get_byte_count();
        cluster.inject(3, 0, Message::Batch(batch));
        assert_eq!(
            cluster.get_status(0).peers[3].lane_pending_bytes,
            expected_bytes
        );
    }
}

#[test]
fn batch_of_an_owner_that_is_far_ahead_waits_for_the_view() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2_500);
    let view = cluster.get_status(0).view;
    let batch = create_batch(3, get_max_index(view) + 1, &[cluster.create_transfer()]);
    cluster.inject(3, 0, Message::Batch(batch));
    while cluster.get_status(0).view == view {
        assert_eq!(cluster.get_status(0).peers[3].lane_window_bytes, 0);
        cluster.run_for(10);
    }
    cluster.run_for(100);
    assert!(cluster.get_status(0).peers[3].lane_window_bytes > 0);
}

#[test]
fn owner_that_restarts_with_a_full_window_moves_its_lane_at_once() {
    for is_wiped in [true, false] {
        let mut cluster = Cluster::new(4, Parameters::default());
        (0..3).for_each(|index| cluster.start(index));
        cluster.run_for(4100);
        cluster.set_filter(|_, to, message| to == 1 || !matches!(message, Message::Batch(_)));
        for _ in 0..500 {
            let transfer = cluster.create_large_transfer();
            cluster.submit(0, &transfer);
        }
        cluster.run_for(1000);
        assert!(cluster.get_status(1).peers[0].lane_window_bytes > (2 << 20) / 3);
        cluster.cut_power(0);
        if is_wiped {
            cluster.nodes[0].disk.wipe();
            cluster.start(3);
        }
        cluster.heal();
        cluster.start(0);
        cluster.run_for(3000);
        let receipt_ms = cluster.measure_receipt_ms(0);
        assert!(
            receipt_ms < 1500,
            "is_wiped={is_wiped} receipt_ms={receipt_ms}"
        );
    }
}

/// A notarized block stays unfinalized while more than a lease of views is nullified.
#[test]
fn notarized_cut_survives_a_nullified_stretch_longer_than_the_lease() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(3200);
    let view = cluster.get_status(0).view;
    // Validators 5 and 6 lack the batch, and nobody gets a finalization of its block.
    cluster.set_filter(move |_, to, message| match message {
        Message::Batch(_) | Message::FetchedBatch { .. } => to < 5,
        Message::Vote(vote) => !matches!(vote.subject, Subject::Finalize { .. }),
        _ => true,
    });
    let transfers = [cluster.create_transfer(), cluster.create_transfer()];
    let first_ticket = cluster.submit(0, &transfers[0]);
    cluster.run_until(|cluster| (0..7).all(|index| cluster.get_status(index).view > view));
    cluster.set_filter(|_, to, message| match message {
        Message::Batch(_) | Message::FetchedBatch { .. } => to < 5,
        Message::Vote(_) | Message::Propose { .. } => false,
        _ => true,
    });
    let second_ticket = cluster.submit(0, &transfers[1]);
    cluster.run_for(1500);
    for offset in 1..=2 * cluster.network.get_lease_views() {
        let view = view.plus(offset);
        let message = Message::Certificate(cluster.certify(Subject::Nullify { view }));
        (0..7).for_each(|to| cluster.inject((to + 1) % 7, to, message.clone()));
    }
    cluster.run_for(50);
    for index in [1, 2] {
        cluster.cut_power(index);
        cluster.start(index);
    }
    cluster.heal();
    assert_eq!(
        cluster.wait_for_receipt(first_ticket).certified.header.view,
        view
    );
    cluster.wait_for_receipt(second_ticket);
    let (id, stage) = (cluster.list_batches(0)[1].id, BatchStage::Requeued);
    assert!((cluster.nodes[0].events).contains(&Event::Batch { id, stage }));
    cluster.run_for(3000);
    assert!((0..7).all(|index| cluster.read_log(index) == transfers));
}
