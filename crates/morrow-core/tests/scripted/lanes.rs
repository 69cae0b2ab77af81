use std::sync::Arc;

use morrow_core::{Input, Refusal, Ticket, encode_fragments};
use morrow_crypto::{Digest, Signature};
use morrow_types::*;

use crate::cluster::{Answer, Cluster, to_member};
use crate::messages::{create_batch, create_report};

#[test]
fn busy_lane_is_erasure_coded_with_f_validators_down() {
    let mut cluster = Cluster::new(16, Parameters::default());
    (0..11).for_each(|index| cluster.start(index));
    cluster.run_for(4000);
    let transfers: Vec<Transfer> = (0..1500).map(|_| cluster.create_large_transfer()).collect();
    cluster.handle(
        0,
        Input::Submit((0..).map(Ticket).zip(transfers.clone()).collect()),
    );
    cluster.wait_for_receipt(Ticket(1499));
    cluster.run_for(100);
    assert_eq!(cluster.read_log(10), transfers);
    let from_owner = cluster.sent.iter().filter(|(from, ..)| *from == 0);
    let uploaded: usize = from_owner
        .map(|(_, to, message)| encode(message).len() * to.map_or(15, |_| 1))
        .sum();
    assert!(
        uploaded < 4 * 1500 * MAX_TRANSFER_BYTES,
        "direct broadcast uploads 15 copies, got {uploaded} bytes"
    );
}

#[test]
fn hostile_fragments_name_their_sender() {
    let mut cluster = Cluster::new(7, Parameters::default());
    (0..5).for_each(|index| cluster.start(index));
    let transfer = cluster.create_transfer();
    let mut batch = Arc::unwrap_or_clone(create_batch(6, 1, &[transfer]));
    batch.id.digest = Digest::ZERO;
    let fragments = encode_fragments(&cluster.network, &batch).unwrap();
    let mut altered = fragments[5].clone();
    altered.data[0] ^= 1;
    for (to, fragment) in fragments.iter().enumerate().take(5) {
        cluster.inject(5, to, Message::Fragment(Arc::new(altered.clone())));
        cluster.inject(6, to, Message::Fragment(Arc::new(fragment.clone())));
    }
    cluster.run_for(50);
    let offenses: Vec<_> = cluster
        .get_status(0)
        .peers
        .into_iter()
        .map(|peer| peer.offenses)
        .collect();
    assert_eq!(
        offenses[4..],
        [
            vec![],
            vec![Offense::InvalidFragment],
            vec![Offense::InvalidBatch]
        ]
    );
}

#[test]
fn forwarded_shard_with_another_batch_id_neither_blocks_nor_blames_the_owner() {
    let mut cluster = Cluster::new(7, Parameters::default());
    (0..5).for_each(|index| cluster.start(index));
    let transfer = cluster.create_transfer();
    let batch = create_batch(6, 1, std::slice::from_ref(&transfer));
    let fragments = encode_fragments(&cluster.network, &batch).unwrap();
    let altered = Fragment {
        batch: BatchId {
            index: 2,
            ..batch.id
        },
        ..fragments[5].clone()
    };
    for (to, fragment) in fragments.iter().enumerate().take(5) {
        cluster.inject(5, to, Message::Fragment(Arc::new(altered.clone())));
        cluster.inject(6, to, Message::Fragment(Arc::new(fragment.clone())));
    }
    cluster.run_for(8000);
    assert_eq!(
        (cluster.read_log(0), cluster.get_status(0).offenders),
        (vec![transfer], vec![])
    );
}

#[test]
fn batch_with_one_invalid_signature_is_refused_whole() {
    let mut cluster = Cluster::new(4, Parameters::default());
    (0..3).for_each(|index| cluster.start(index));
    let forged = cluster
        .create_fields()
        .sign_with(&cluster.network, |_| Signature([1; 64]))
        .unwrap();
    let batch = create_batch(3, 1, &[cluster.create_transfer(), forged]);
    for to in 0..3 {
        cluster.inject(3, to, create_report(&[batch.id], &[]));
        cluster.inject(3, to, Message::Batch(Arc::clone(&batch)));
    }
    cluster.run_for(5000);
    assert_eq!(
        (cluster.read_log(0), cluster.get_status(0).offenders),
        (vec![], vec![to_member(3)])
    );
}

#[test]
fn withheld_batch_is_fetched_from_those_who_report_it() {
    let mut cluster = Cluster::start_all(7);
    cluster.set_filter(|from, to, message| {
        from != 0 || to < 5 || message.get_channel() == Channel::Control
    });
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    cluster.wait_for_receipt(ticket);
    assert!(
        !cluster
            .sent
            .iter()
            .any(|(_, _, message)| matches!(message, Message::GetBlock { .. }))
    );
}

#[test]
fn owner_moves_its_lane_once_the_forks_that_fill_every_window_expire() {
    let mut cluster = Cluster::new(4, Parameters::default());
    (1..4).for_each(|index| cluster.start(index));
    for to in 1..4 {
        for _ in 0..100 {
            let junk = create_batch(0, 1, &[cluster.create_transfer()]);
            cluster.inject(0, to, Message::Batch(junk));
        }
    }
    assert_eq!(
        cluster.get_status(1).peers[0].lane_pending_bytes,
        96 * 157,
        "a lane has at most 96 unordered batches"
    );
    cluster.start(0);
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    assert_eq!(cluster.wait_for_receipt(ticket).get_sequence(), 1);
}

#[test]
fn full_queue_refuses_at_once() {
    let mut cluster = Cluster::new(4, Parameters::default());
    cluster.start(0);
    let transfers = Vec::from_iter((0..3600).map(|_| cluster.create_large_transfer()));
    let tickets = Vec::from_iter(transfers.iter().map(|transfer| cluster.submit(0, transfer)));
    // The lane sends about 1,800 of them in 3Δ.
    assert_eq!(cluster.answers.get(&tickets[1800]), None);
    assert_eq!(
        cluster.answers[&tickets[3599]],
        Answer::Refused(Refusal::Overloaded)
    );
}

/// f hostile reports precede a batch with an invalid signature, and its child follows it.
#[test]
fn hostile_reports_do_not_skip_the_signature_check() {
    let mut cluster = Cluster::new(7, Parameters::default());
    (0..5).for_each(|index| cluster.start(index));
    cluster.run_for(4200);
    let signature = cluster.create_transfer().to_ref().get_signature();
    let forged = (cluster.create_fields()).sign_with(&cluster.network, |_| signature);
    let index = get_first_index(cluster.get_status(0).view);
    let parent = create_batch(6, index, &[forged.unwrap()]);
    let child = crate::messages::create_child(parent.id, index + (4 << 16), &[]);
    let ids = [parent.id, child.id];
    (5..7).for_each(|from| cluster.inject_to_all(from, create_report(&ids, &ids)));
    cluster.inject_to_all(6, Message::Batch(child));
    cluster.inject_to_all(
        5,
        Message::FetchedBatch {
            batch: Arc::clone(&parent),
            ancestors: Vec::new(),
        },
    );
    cluster.inject_to_all(6, Message::Batch(Arc::clone(&parent)));
    // The child becomes reportable when the parent's index expires.
    for _ in 0..800 {
        cluster.inject_to_all(
            5,
            Message::FetchedBatch {
                batch: Arc::clone(&parent),
                ancestors: Vec::new(),
            },
        );
        cluster.run_for(50);
    }
    assert!((cluster.list_statements(0, |report| &report.available)).contains(&ids[1]));
    assert!((0..5).all(|index| cluster.read_log(index).is_empty()));
    assert!(cluster.measure_receipt_ms(0) < 1500);
}

#[test]
fn restarted_owner_extends_its_available_batches() {
    let parameters = Parameters {
        block_interval_ms: 10_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(4, parameters);
    (0..4).for_each(|index| cluster.start(index));
    cluster.run_until(|cluster| cluster.get_status(0).durable_height > Height(0));
    cluster.set_filter(|_, _, message| !matches!(message, Message::Propose { .. }));
    let mut batches = Vec::new();
    for _ in 0..2 {
        cluster.cut_power(0);
        cluster.start(0);
        cluster.run_for(2000);
        let transfer = cluster.create_transfer();
        cluster.submit(0, &transfer);
        cluster.run_for(11_000);
        batches.extend(cluster.sent.iter().rev().find_map(|sent| match sent {
            (0, _, Message::Batch(batch)) => Some(batch.clone()),
            _ => None,
        }));
    }
    assert_eq!(batches[1].parent, batches[0].id.digest);
}

#[test]
fn finalized_batch_does_not_wait_for_the_signature_checks_of_others() {
    let mut cluster = Cluster::new(7, Parameters::default());
    (0..6).for_each(|index| cluster.start(index));
    cluster.set_filter(|_, _, message| !matches!(message, Message::GetBlock { .. }));
    cluster.run_for(30_400);
    let batch = create_batch(
        6,
        1 + get_first_index(cluster.get_status(0).view),
        &[cluster.create_transfer()],
    );
    let job_count = cluster.job_count;
    cluster.job_duration = std::time::Duration::from_secs(60);
    cluster.inject(6, 0, Message::Batch(batch));
    cluster.run_until(|cluster| cluster.job_count > job_count);
    cluster.job_duration = std::time::Duration::ZERO;
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(1, &transfer);
    cluster.wait_for_receipt(ticket);
    cluster.run_for(500);
    assert_eq!(cluster.read_log(0), [transfer]);
}

/// Submits a transfer to validator 0, and runs until its batch is sent and has not yet arrived.
fn send_own_batch(cluster: &mut Cluster) -> Ticket {
    let (transfer, batch_count) = (cluster.create_transfer(), cluster.list_batches(0).len());
    let ticket = cluster.submit(0, &transfer);
    cluster.run_until(|cluster| cluster.list_batches(0).len() > batch_count);
    ticket
}

#[test]
fn batch_that_waits_for_a_check_or_a_sync_at_its_receivers_is_not_retransmitted() {
    for is_sync_slow in [false, true] {
        let mut cluster = Cluster::start_all(4);
        cluster.run_for(4000);
        let ticket = send_own_batch(&mut cluster);
        cluster.job_duration = std::time::Duration::from_secs(if is_sync_slow { 0 } else { 4 });
        (1..4).for_each(|index| cluster.nodes[index].is_data_held = is_sync_slow);
        cluster.run_for(4000);
        cluster.job_duration = std::time::Duration::ZERO;
        (1..4).for_each(|index| cluster.nodes[index].is_data_held = false);
        cluster.wait_for_receipt(ticket);
        let send_count = cluster.list_batches(0).len();
        assert_eq!(send_count, 1, "is_sync_slow={is_sync_slow}");
    }
}

#[test]
fn lost_batch_is_retransmitted_while_its_child_waits_for_a_sync() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(4000);
    cluster.set_filter(|_, _, message| message.get_channel() == Channel::Control);
    send_own_batch(&mut cluster);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Probe(_)));
    (1..4).for_each(|index| cluster.nodes[index].is_data_held = true);
    send_own_batch(&mut cluster);
    cluster.heal();
    cluster.run_for(1500);
    let batches = cluster.list_batches(0);
    assert!(batches[2..].contains(&batches[0]));
}

#[test]
fn forwarded_shards_wait_for_a_late_own_shard() {
    let mut cluster = Cluster::new(7, Parameters::default());
    (0..5).for_each(|index| cluster.start(index));
    cluster.run_for(4000);
    let transfers = [cluster.create_transfer()];
    let batch = create_batch(6, get_first_index(cluster.get_status(0).view), &transfers);
    let fragments = encode_fragments(&cluster.network, &batch).unwrap();
    for (to, fragment) in fragments.into_iter().enumerate().take(5) {
        cluster.run_for(if to == 4 { 3000 } else { 0 });
        cluster.inject(6, to, Message::Fragment(Arc::new(fragment)));
    }
    cluster.run_for(2000);
    assert_eq!(cluster.read_log(4), transfers);
}

/// Of 30 validators, 19 make a batch available, and 20 shards restore it.
#[test]
fn full_disks_forward_shards_and_store_only_available_batches() {
    for (storing_count, expected_count) in [(19, 1), (10, 0)] {
        let mut cluster = Cluster::new(30, Parameters::default());
        (0..29).for_each(|index| cluster.start(index));
        cluster.run_for(1500);
        for index in storing_count..29 {
            cluster.handle(index, Input::DiskSpace { is_full: true });
        }
        let transfers = [cluster.create_transfer()];
        let batch = create_batch(29, get_first_index(cluster.get_status(0).view), &transfers);
        let fragments = encode_fragments(&cluster.network, &batch).unwrap();
        for (to, fragment) in fragments.into_iter().enumerate().take(29) {
            cluster.inject(29, to, Message::Fragment(Arc::new(fragment)));
        }
        cluster.run_for(2500);
        assert_eq!(cluster.read_log(28).len(), expected_count);
    }
}
