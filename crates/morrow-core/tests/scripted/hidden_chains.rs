//! Chains that the fewest honest validators hold. From 15 validators on, those are at most f.

use std::ops::Range;
use std::sync::Arc;

use morrow_core::LaneLimits;
use morrow_crypto::Signature;
use morrow_types::*;

use crate::cluster::{Cluster, to_index};
use crate::lane_attacks::start_quorum;
use crate::messages::{create_batch, create_child, create_report};

const VALIDATOR_COUNT: usize = 16;
const HOLDERS: Range<usize> = 0..5;
const HOSTILE: Range<usize> = 11..VALIDATOR_COUNT;
const LANE: usize = 15;
/// An honest validator that is no holder.
const TARGET: usize = 10;

/// Makes a chain available at the holders alone. Each of its batches holds `transfers`.
fn send_hidden_chain(
    cluster: &mut Cluster,
    lane: usize,
    length: u64,
    transfers: &[Transfer],
) -> Vec<BatchId> {
    let first_index = get_first_index(cluster.get_status(0).view);
    let mut ids = vec![BatchId::create_root(to_index(lane))];
    for index in first_index..first_index + length {
        let batch = create_child(ids[ids.len() - 1], index, transfers);
        ids.push(batch.id);
        for holder in HOLDERS {
            cluster.inject(lane, holder, Message::Batch(Arc::clone(&batch)));
            HOSTILE.for_each(|from| cluster.inject(from, holder, create_report(&[batch.id], &[])));
        }
        cluster.run_for(60);
    }
    cluster.run_for(300);
    ids.split_off(1)
}

fn echo_tip(cluster: &mut Cluster, tip: BatchId) {
    HOSTILE.for_each(|from| cluster.inject_to_all(from, create_report(&[], &[tip])));
}

#[test]
fn hidden_ancestors_are_fetched_in_parallel() {
    let (mut cluster, _) = start_quorum(VALIDATOR_COUNT);
    let tip = send_hidden_chain(&mut cluster, LANE, 48, &[])[47];
    cluster.run_to_phase(750);
    echo_tip(&mut cluster, tip);
    let receipt_ms = cluster.measure_receipt_ms(TARGET);
    let peers = cluster.get_status(TARGET).peers;
    assert_eq!(peers[LANE].lane_ordered_index, tip.index);
    // The tick is 250 ms away, and a round trip per batch would take 960 ms.
    assert!(receipt_ms < 600, "receipt_ms={receipt_ms}");
}

#[test]
fn hidden_backlog_stays_within_the_window() {
    let (mut cluster, _) = start_quorum(VALIDATOR_COUNT);
    let transfers = vec![cluster.create_large_transfer(); 60];
    send_hidden_chain(&mut cluster, LANE, 30, &transfers);
    let batch_count = cluster.list_statements(0, |report| &report.available).len();
    let limits = LaneLimits::new(&cluster.network);
    let window_bytes = limits.base_window_bytes * 3 / 2 + limits.shared_window_bytes;
    assert!(
        (1..=window_bytes).contains(&(batch_count * 60 * MAX_TRANSFER_BYTES)),
        "batch_count={batch_count}"
    );
}

#[test]
fn invented_ancestors_cause_bounded_requests_and_are_never_reported() {
    let (mut cluster, _) = start_quorum(VALIDATOR_COUNT);
    let ids = send_hidden_chain(&mut cluster, LANE, 2, &[]);
    let create_unsigned_fork = |_| {
        let fields = cluster.create_fields();
        let unsigned = fields.sign_with(&cluster.network, |_| Signature([1; 64]));
        create_batch(LANE, ids[0].index, &[unsigned.unwrap()])
    };
    let forks = Vec::from_iter((0..300).map(create_unsigned_fork));
    let reported = Vec::from_iter(forks.iter().map(|fork| fork.id).chain([ids[1]]));
    HOSTILE.for_each(|from| cluster.inject(from, TARGET, create_report(&reported, &[])));
    cluster.set_filter(|_, to, message| {
        to != TARGET || !matches!(message, Message::FetchedBatch { .. })
    });
    echo_tip(&mut cluster, ids[1]);
    cluster.run_for(1500);

    let is_requested = |fork: &Arc<Batch>| {
        (cluster.iter_sent(TARGET))
            .any(|sent| matches!(sent, Message::GetBatch { id, .. } if *id == fork.id))
    };
    let requested = Vec::from_iter(forks.into_iter().filter(is_requested));
    assert_eq!(
        requested.len(),
        LaneLimits::new(&cluster.network).unordered_count
    );
    for fork in requested {
        let answer = Message::FetchedBatch {
            batch: fork,
            ancestors: Vec::new(),
        };
        HOSTILE.for_each(|from| cluster.inject(from, TARGET, answer.clone()));
    }
    cluster.run_for(500);
    cluster.heal();
    cluster.measure_receipt_ms(TARGET);
    let mut reported = cluster.list_statements(TARGET, |report| &report.held);
    reported.retain(|id| id.lane == to_index(LANE) && !ids.contains(id));
    assert_eq!(reported, []);
}

#[test]
fn unanswerable_requests_for_invented_ancestors_do_not_delay_the_real_ones() {
    // Ancestors are guessed only if the block is final before the tips are fetched, which depends on the phase.
    let counts = [750, 850, 900, 925].map(count_requests_for_invented_ancestors);
    assert!(
        counts[1..].iter().all(|count| *count > 48),
        "counts={counts:?}"
    );
}

/// Releases hidden chains `phase_ms` after a tick, and asserts that they delay no receipt.
fn count_requests_for_invented_ancestors(phase_ms: u64) -> usize {
    let (mut cluster, _) = start_quorum(VALIDATOR_COUNT);
    let tips =
        Vec::from_iter(HOSTILE.map(|lane| send_hidden_chain(&mut cluster, lane, 48, &[])[47]));
    cluster.run_to_phase(phase_ms);
    for tip in &tips {
        let invented = (0..48).map(|number| BatchId {
            index: tip.index - 1,
            digest: morrow_crypto::Digest([number; 32]),
            ..*tip
        });
        let reported = Vec::from_iter(invented.chain([*tip]));
        HOSTILE.for_each(|from| cluster.inject(from, TARGET, create_report(&reported, &[])));
    }
    tips.iter().for_each(|tip| echo_tip(&mut cluster, *tip));
    let receipt_ms = cluster.measure_receipt_ms(TARGET);
    let peers = cluster.get_status(TARGET).peers;
    assert!((tips.iter()).all(|tip| peers[tip.lane.as_usize()].lane_ordered_index == tip.index));
    let is_invented = |id: &BatchId| id.digest.0 == [id.digest.0[0]; 32];
    assert!(
        receipt_ms < 1000,
        "phase_ms={phase_ms} receipt_ms={receipt_ms}"
    );
    (cluster.iter_sent(TARGET))
        .filter(|sent| matches!(sent, Message::GetBatch { id, .. } if is_invented(id)))
        .count()
}

/// Each scan visits all statements of the lane, which hostile peers can fill.
#[test]
fn guessed_ancestor_causes_no_further_scan_of_the_statements() {
    let (mut cluster, _) = start_quorum(VALIDATOR_COUNT);
    let ids = send_hidden_chain(&mut cluster, LANE, 3, &[]);
    let set_answered_ids = |cluster: &mut Cluster, answered_ids: Vec<BatchId>| {
        cluster.set_filter(move |_, to, message| match message {
            Message::FetchedBatch { batch, .. } => to != TARGET || answered_ids.contains(&batch.id),
            _ => true,
        })
    };
    let is_requested = |cluster: &Cluster, expected: BatchId| {
        (cluster.iter_sent(TARGET))
            .any(|sent| matches!(sent, Message::GetBatch { id, .. } if *id == expected))
    };
    set_answered_ids(&mut cluster, Vec::new());
    echo_tip(&mut cluster, ids[2]);
    cluster.run_until(|cluster| is_requested(cluster, ids[0]));
    cluster.run_for(500);
    let invented = create_batch(LANE, ids[0].index, &[cluster.create_transfer()]).id;
    HOSTILE.for_each(|from| cluster.inject(from, TARGET, create_report(&[ids[1], invented], &[])));
    set_answered_ids(&mut cluster, vec![ids[2]]);
    cluster.run_for(3000);
    cluster.heal();
    cluster.measure_receipt_ms(TARGET);
    assert!(!is_requested(&cluster, invented));
}
