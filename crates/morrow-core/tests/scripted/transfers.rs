use morrow_core::Refusal;
use morrow_crypto::Signature;
use morrow_types::*;

use crate::cluster::{Answer, Cluster};
use crate::messages::{create_batch, create_report};

#[test]
fn transfers_get_receipts_and_blocks_keep_the_pace() {
    let mut cluster = Cluster::start_all(4);
    let transfers: Vec<Transfer> = (0..8).map(|_| cluster.create_transfer()).collect();
    for (index, transfer) in transfers.iter().enumerate() {
        let ticket = cluster.submit(index % 4, transfer);
        let receipt = cluster.wait_for_receipt(ticket);
        assert_eq!(
            (receipt.get_sequence(), &receipt.transfer),
            (index as u64 + 1, transfer)
        );
    }
    let height = cluster.get_status(0).durable_height;
    cluster.run_for(20_000);
    assert_eq!(cluster.get_status(0).durable_height, height.plus(20));
    assert!((0..4).all(|index| cluster.read_log(index) == transfers));
}

#[test]
fn no_receipt_until_a_quorum_has_synced_the_data() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(1500);
    // Validator 4 reports the batch through a forged message, so the cut includes it while only
    // four of the five required disks hold it.
    (4..7).for_each(|index| cluster.nodes[index].is_data_held = true);
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    cluster.run_for(1000);
    let id = cluster.list_batches(0)[0].id;
    (0..7).for_each(|to| cluster.inject(4 + usize::from(to == 4), to, create_report(&[id], &[])));
    cluster.run_for(5000);
    assert_eq!(
        cluster.get_status(0).peers[0].lane_ordered_index,
        id.index,
        "the block is final"
    );
    assert_eq!(cluster.answers.get(&ticket), None);
    cluster.nodes[4].is_data_held = false;
    cluster.wait_for_receipt(ticket);
}

#[test]
fn no_receipt_until_a_quorum_has_synced_the_finalization() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(1500);
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    let finalize_count = |cluster: &Cluster, index| {
        cluster
            .list_votes(index)
            .iter()
            .filter(|vote| matches!(vote, Subject::Finalize { .. }))
            .count()
    };
    let count = finalize_count(&cluster, 3);
    cluster.run_until(|cluster| (2..4).all(|index| finalize_count(cluster, index) > count));
    (2..4).for_each(|index| cluster.nodes[index].is_log_held = true);
    cluster.run_for(5000);
    assert!(
        (0..4).all(
            |index| cluster.get_status(index).peers[0].lane_ordered_index
                == cluster.list_batches(0)[0].id.index
        ),
        "the block is final"
    );
    assert_eq!(cluster.answers.get(&ticket), None);
    cluster.nodes[2].is_log_held = false;
    let receipt = cluster.wait_for_receipt(ticket);

    (0..4).for_each(|index| cluster.cut_power(index));
    cluster.nodes[3].is_log_held = false;
    (0..4).for_each(|index| cluster.start(index));
    let retry = cluster.submit(3, &transfer);
    assert_eq!(cluster.wait_for_receipt(retry), receipt);
}

#[test]
fn resubmitted_and_replayed_transfer_is_ordered_once() {
    let mut cluster = Cluster::start_all(4);
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    let receipt = cluster.wait_for_receipt(ticket);
    cluster.run_for(3000);
    (0..4).for_each(|index| cluster.cut_power(index));
    (0..3).for_each(|index| cluster.start(index));

    let replay = create_batch(3, 1, &[transfer.clone(), transfer.clone()]);
    cluster.inject_to_all(3, Message::Batch(replay));
    let retry = cluster.submit(1, &transfer);
    assert_eq!(cluster.wait_for_receipt(retry), receipt);
    cluster.run_until(|cluster| cluster.get_status(0).peers[3].lane_ordered_index == 1);
    cluster.run_for(1000);
    assert!((0..3).all(|index| cluster.read_log(index) == [transfer.clone()]));
}

#[test]
fn same_id_with_other_contents_is_a_conflict() {
    let mut cluster = Cluster::start_all(4);
    let mut fields = cluster.create_fields();
    let first = cluster.sign_transfer(&fields);
    fields.amount += 1;
    let second = cluster.sign_transfer(&fields);
    let tickets = [cluster.submit(0, &first), cluster.submit(1, &second)];
    match tickets.map(|ticket| cluster.wait_for_answer(ticket)) {
        [Answer::Receipt(receipt), Answer::Conflict(other)]
        | [Answer::Conflict(other), Answer::Receipt(receipt)] => assert_eq!(receipt, other),
        answers => panic!("expected one receipt and one conflict, got {answers:?}"),
    }
}

#[test]
fn invalid_signature_is_refused_without_harming_its_neighbors() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(1200);
    let forged = cluster
        .create_fields()
        .sign_with(&cluster.network, |_| Signature([1; 64]))
        .unwrap();
    let mut transfers: Vec<Transfer> = (0..100).map(|_| cluster.create_transfer()).collect();
    transfers[40] = forged;
    let tickets: Vec<_> = transfers
        .iter()
        .map(|transfer| cluster.submit(0, transfer))
        .collect();
    assert_eq!(
        cluster.wait_for_answer(tickets[40]),
        Answer::Refused(Refusal::InvalidSignature)
    );
    cluster.wait_for_receipt(tickets[99]);
    cluster.run_for(100);
    transfers.remove(40);
    assert_eq!(cluster.read_log(1), transfers);
}

#[test]
fn id_is_unique_after_it_leaves_the_window() {
    let mut cluster = Cluster::new(
        4,
        Parameters {
            transfer_lifetime_ms: 3000,
            ..Parameters::default()
        },
    );
    (0..4).for_each(|index| cluster.start(index));
    let (ordered, unsent) = (cluster.create_transfer(), cluster.create_transfer());
    let ticket = cluster.submit(0, &ordered);
    let receipt = cluster.wait_for_receipt(ticket);
    assert_eq!(cluster.get_status(0).window_key_count, 1);
    cluster.run_for(6000);
    assert_eq!(cluster.get_status(0).window_key_count, 0);

    let replay = create_batch(3, 1, &[ordered.clone(), unsent.clone()]);
    cluster.inject_to_all(3, Message::Batch(replay));
    cluster.run_until(|cluster| cluster.get_status(0).peers[3].lane_ordered_index == 1);
    cluster.run_for(100);
    let tickets = [cluster.submit(1, &ordered), cluster.submit(1, &unsent)];
    assert_eq!(
        tickets.map(|ticket| cluster.wait_for_answer(ticket)),
        [Answer::Receipt(receipt), Answer::Expired]
    );
    assert_eq!(cluster.read_log(0), [ordered]);
}

#[test]
fn id_from_the_future_is_refused_as_retryable() {
    let mut cluster = Cluster::start_all(4);
    let mut fields = cluster.create_fields();
    fields.id = TransferId::new(cluster.get_now().unix_ms + MAX_ID_LEAD_MS + 2000, &[0; 10]);
    let transfer = cluster.sign_transfer(&fields);
    let ticket = cluster.submit(0, &transfer);
    assert_eq!(
        cluster.wait_for_answer(ticket),
        Answer::Refused(Refusal::TooEarly)
    );
    cluster.run_for(2001);
    let ticket = cluster.submit(0, &transfer);
    cluster.wait_for_receipt(ticket);
}
