//! A validator has missed batches, and their blocks become durable only with its stored votes.

use std::collections::VecDeque;
use std::sync::Arc;

use morrow_core::encode_fragments;
use morrow_types::*;

use crate::cluster::{Cluster, to_index};
use crate::lane_attacks::start_quorum;
use crate::messages::{create_batch, create_child, create_report};

const ANSWER_DELAY_MS: u64 = 300;
const CHAIN_LENGTH: u64 = 40;
const LANE: usize = 3;
const TARGET: usize = 2;

/// Lets validators 0 and 1 sequence a chain of `LANE`, which runs no process. `TARGET` gets no batch
/// and no statement about it, and its requests are lost until the filter is replaced.
fn order_missed_chain() -> (Cluster, Vec<Arc<Batch>>) {
    let (mut cluster, _) = start_quorum(4);
    cluster.run_to_phase(100);
    let first_index = get_first_index(cluster.get_status(0).view);
    let mut chain = vec![create_batch(LANE, first_index, &[])];
    for index in first_index + 1..first_index + CHAIN_LENGTH {
        chain.push(create_child(chain[chain.len() - 1].id, index, &[]));
    }
    cluster.set_filter(|from, to, message| match message {
        Message::Report(_) | Message::ReportSnapshot(_) => to != TARGET,
        Message::GetBatch { .. } => from != TARGET,
        _ => true,
    });
    let ids = Vec::from_iter(chain.iter().map(|batch| batch.id));
    for holder in [0, 1] {
        for batch in &chain {
            cluster.inject(LANE, holder, Message::Batch(Arc::clone(batch)));
        }
        cluster.inject(LANE, holder, create_report(&ids, &ids));
    }
    let tip = ids[ids.len() - 1];
    // Only the echoes of the tip arrive, so that `TARGET` votes for it.
    cluster.run_for(400);
    for from in [0, LANE] {
        cluster.inject(from, TARGET, create_report(&[], &[tip]));
    }
    cluster.run_until(|cluster| get_ordered_index(cluster, 0) == tip.index);
    (cluster, chain)
}

fn get_ordered_index(cluster: &Cluster, validator: usize) -> u64 {
    cluster.get_status(validator).peers[LANE].lane_ordered_index
}

fn count_answers(cluster: &Cluster) -> usize {
    let sent = cluster.sent.iter();
    sent.filter(|(.., message)| matches!(message, Message::FetchedBatch { .. }))
        .count()
}

#[test]
fn chain_without_statements_arrives_in_one_answer() {
    let (mut cluster, chain) = order_missed_chain();
    cluster.heal();
    let tip_index = chain[chain.len() - 1].id.index;
    cluster.run_until(|cluster| get_ordered_index(cluster, TARGET) == tip_index);
    // One attempt asks both holders.
    let answer_count = count_answers(&cluster);
    assert!(answer_count <= 2, "answer_count={answer_count}");
    cluster.measure_receipt_ms(TARGET);
}

#[test]
fn ancestor_that_its_child_does_not_name_is_never_reported() {
    let (mut cluster, chain) = order_missed_chain();
    let (parent, tip) = (&chain[chain.len() - 2], &chain[chain.len() - 1]);
    let transfers = [cluster.create_transfer()];
    let fork = create_batch(LANE, parent.id.index, &transfers);
    let forged_tip = Arc::new(Batch {
        parent: fork.id.digest,
        ..Batch::clone(tip)
    });
    cluster.run_for(2000);
    for (from, batch) in [(0, forged_tip), (1, Arc::clone(tip))] {
        let ancestors = vec![Arc::clone(&fork)];
        cluster.inject(from, TARGET, Message::FetchedBatch { batch, ancestors });
    }
    cluster.run_for(200);
    cluster.heal();
    cluster.measure_receipt_ms(TARGET);
    assert_eq!(get_ordered_index(&cluster, TARGET), tip.id.index);
    let reported = cluster.list_statements(TARGET, |report| &report.held);
    assert!(!reported.contains(&fork.id));
}

#[test]
fn answer_with_large_ancestors_fits_one_message() {
    let (mut cluster, _) = start_quorum(4);
    let transfers =
        vec![cluster.create_large_transfer(); MAX_BATCH_BYTES * 2 / 5 / MAX_TRANSFER_BYTES];
    let mut tip = BatchId::create_root(to_index(LANE));
    for index in (get_first_index(cluster.get_status(0).view)..).take(3) {
        let batch = create_child(tip, index, &transfers);
        tip = batch.id;
        cluster.inject(LANE, 0, Message::Batch(batch));
        cluster.run_for(200);
    }
    let (id, base_index) = (tip, 0);
    cluster.inject(TARGET, 0, Message::GetBatch { id, base_index });
    cluster.run_for(100);
    let ancestor_counts = cluster.iter_sent(0).filter_map(|message| match message {
        Message::FetchedBatch { ancestors, .. } => Some(ancestors.len()),
        _ => None,
    });
    assert_eq!(Vec::from_iter(ancestor_counts), [1]);
}

/// Hides a batch of `LANE` from `TARGET`, whose answers each arrive `ANSWER_DELAY_MS` late. Returns the
/// milliseconds from the sequencing of that batch at validator 0 to that at `TARGET`.
fn measure_hidden_batch_lag_ms(cluster: &mut Cluster, sends_late_shards: bool) -> u64 {
    const STEP_MS: u64 = 20;
    cluster.set_filter(|_, to, message| {
        to != TARGET || !matches!(message, Message::FetchedBatch { .. })
    });
    cluster.run_to_phase(700);
    let batch = create_batch(LANE, get_first_index(cluster.get_status(0).view), &[]);
    let fragments = encode_fragments(&cluster.network, &batch).unwrap();
    let shard = Message::Fragment(Arc::new(fragments[TARGET].clone()));
    for holder in [0, 1] {
        cluster.inject(LANE, holder, Message::Batch(Arc::clone(&batch)));
    }
    cluster.inject_to_all(LANE, create_report(&[batch.id], &[batch.id]));
    let (mut sent_count, mut answers, mut lag_ms) = (cluster.sent.len(), VecDeque::new(), 0);
    for elapsed_ms in (0..10_000).step_by(STEP_MS as usize) {
        if get_ordered_index(cluster, TARGET) == batch.id.index {
            return lag_ms;
        }
        if get_ordered_index(cluster, 0) == batch.id.index {
            lag_ms += STEP_MS;
        }
        for (from, to, message) in &cluster.sent[sent_count..] {
            if *to == Some(TARGET) && matches!(message, Message::FetchedBatch { .. }) {
                answers.push_back((elapsed_ms + ANSWER_DELAY_MS, *from, message.clone()));
            }
        }
        sent_count = cluster.sent.len();
        while answers
            .front()
            .is_some_and(|(due_ms, ..)| *due_ms <= elapsed_ms)
        {
            let (_, from, answer) = answers.pop_front().unwrap();
            cluster.inject(from, TARGET, answer);
        }
        if sends_late_shards {
            cluster.inject(LANE, TARGET, shard.clone());
        }
        cluster.run_for(STEP_MS);
    }
    panic!("validator {TARGET} has not sequenced {:?}", batch.id);
}

/// Each shard arrives later after the batch's availability, and so raises the measured delay of live data.
fn measure_lag_with_late_shards_ms() -> u64 {
    let (mut cluster, _) = start_quorum(4);
    // The first slow answer makes `TARGET` classify its link as full.
    measure_hidden_batch_lag_ms(&mut cluster, false);
    let base_lag_ms = measure_hidden_batch_lag_ms(&mut cluster, false);
    assert!(base_lag_ms <= ANSWER_DELAY_MS, "base_lag_ms={base_lag_ms}");
    measure_hidden_batch_lag_ms(&mut cluster, true)
}

#[test]
fn late_shards_postpone_a_finalized_batch_by_at_most_four_response_times() {
    let lag_ms = measure_lag_with_late_shards_ms();
    assert!(lag_ms <= 4 * ANSWER_DELAY_MS, "lag_ms={lag_ms}");
}

#[test]
fn late_shards_of_one_peer_do_not_postpone_a_finalized_batch() {
    let lag_ms = measure_lag_with_late_shards_ms();
    assert!(lag_ms <= ANSWER_DELAY_MS, "lag_ms={lag_ms}");
}
