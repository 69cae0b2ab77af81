//! Hostile lanes that try to halt the network, or to spend what honest lanes need.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use morrow_core::{LaneLimits, Mode, Ticket, VotingState};
use morrow_crypto::hash_parts;
use morrow_types::*;

use crate::cluster::{Answer, Cluster, to_index};
use crate::messages::{create_batch, create_child, create_report};

/// Starts only a quorum, so that every honest validator is needed. Returns the hostile indexes too.
pub fn start_quorum(validator_count: usize) -> (Cluster, Range<usize>) {
    let mut cluster = Cluster::new(validator_count, Parameters::default());
    let quorum = cluster.network.quorum;
    (0..quorum).for_each(|index| cluster.start(index));
    cluster.run_for(4000);
    (cluster, quorum..validator_count)
}

/// Returns a batch at the first index of the current view. Each `fork_number` gives another digest.
fn create_fork(
    cluster: &Cluster,
    lane: usize,
    fork_number: usize,
    transfers: &[Transfer],
) -> Arc<Batch> {
    let parent = BatchId {
        digest: hash_parts(&[&fork_number.to_le_bytes()]),
        ..BatchId::create_root(to_index(lane))
    };
    create_child(
        parent,
        get_first_index(cluster.get_status(0).view),
        transfers,
    )
}

/// Sends each honest validator `fork_count` empty forks of `lane` that no other receives.
fn send_distinct_forks(cluster: &mut Cluster, lane: usize, fork_count: usize) -> Vec<BatchId> {
    let numbers = 0..cluster.network.quorum * fork_count;
    let send_fork = |number| {
        let fork = create_fork(cluster, lane, number, &[]);
        cluster.inject(lane, number / fork_count, Message::Batch(Arc::clone(&fork)));
        fork.id
    };
    numbers.map(send_fork).collect()
}

fn count_batch_requests(cluster: &Cluster) -> usize {
    cluster
        .sent
        .iter()
        .filter(|(_, _, message)| matches!(message, Message::GetBatch { .. }))
        .count()
}

#[test]
fn empty_forks_are_reported_once_never_fetched_and_dropped_with_their_lease() {
    let (mut cluster, hostile) = start_quorum(13);
    for lane in hostile.clone() {
        let ids = send_distinct_forks(&mut cluster, lane, 64);
        hostile
            .clone()
            .for_each(|from| cluster.inject(from, 0, create_report(&ids, &ids)));
    }
    for _ in 0..36 {
        assert!(cluster.measure_receipt_ms(0) < 1500);
    }
    assert_eq!(count_batch_requests(&cluster), 0);
    for lane in hostile {
        let mut ids = cluster.list_statements(0, |report| &report.held);
        ids.retain(|id| id.lane == to_index(lane));
        assert_eq!(ids.len(), LaneLimits::new(&cluster.network).unordered_count);
        assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len());
        assert_eq!(cluster.get_status(0).peers[lane].lane_pending_bytes, 0);
    }
}

#[test]
fn forks_and_lost_reports_do_not_make_a_voter_refuse_honest_cuts() {
    let (mut cluster, hostile) = start_quorum(13);
    let lane = hostile.start;
    cluster.set_filter(|_, to, message| to != 8 || !matches!(message, Message::Report(_)));
    // The forks leave one slot, and the hostile statements exceed the limit of their senders.
    let fork_count = LaneLimits::new(&cluster.network).unordered_count - 1;
    let ids = send_distinct_forks(&mut cluster, lane, fork_count);
    hostile
        .clone()
        .for_each(|from| cluster.inject_to_all(from, create_report(&ids, &ids)));
    cluster.run_for(1000);
    cluster.heal();
    let transfers = [cluster.create_transfer()];
    let tip = create_batch(lane, ids[0].index + 1, &transfers);
    for holder in 0..cluster.network.get_honest_threshold() {
        cluster.inject(lane, holder, Message::Batch(Arc::clone(&tip)));
        hostile
            .clone()
            .for_each(|from| cluster.inject(from, holder, create_report(&[tip.id], &[])));
    }
    cluster.run_for(2500);
    assert_eq!(cluster.read_log(8), transfers);
    assert!(cluster.measure_receipt_ms(8) < 1500);
}

#[test]
fn reports_of_wiped_validators_do_not_finalize_a_batch_that_nobody_holds() {
    const HOSTILE: usize = 6;
    // With the hostile report, two holders make f + 1, and four make a quorum.
    for holder_count in [2, 4] {
        let mut cluster = Cluster::start_all(7);
        cluster.run_for(3000);
        let batch = create_fork(&cluster, HOSTILE, 0, &[]);
        (0..holder_count)
            .for_each(|to| cluster.inject(HOSTILE, to, Message::Batch(Arc::clone(&batch))));
        cluster.run_for(1000);
        for index in 0..holder_count {
            assert_eq!(
                cluster.list_statements(index, |report| &report.held),
                [batch.id]
            );
            cluster.cut_power(index);
            cluster.nodes[index].disk.wipe();
            cluster.start(index);
            cluster.run_until(|cluster| {
                let status = cluster.get_status(index);
                status.voting == VotingState::Voting
                    && (status.has_retained_history || holder_count == 2)
            });
        }
        cluster.run_to_phase(500);
        cluster.sent.clear();
        cluster.inject_to_all(HOSTILE, create_report(&[batch.id], &[batch.id]));
        let (leader, mut proposal) = cluster.intercept_proposal();
        proposal.cut = vec![batch.id];
        // An expired tip orders nothing, so it may get votes.
        assert_eq!(
            cluster.count_votes_for(leader, proposal),
            if holder_count == 2 { 0 } else { 6 }
        );
        assert!(cluster.measure_receipt_ms(5) < 1500);
    }
}

#[test]
fn cut_of_batches_with_one_honest_holder_gets_no_vote() {
    let mut cluster = Cluster::start_all(13);
    cluster.run_for(3100);
    let transfers = vec![cluster.create_large_transfer(); 94];
    let batches = Vec::from_iter((9..13).map(|lane| create_fork(&cluster, lane, 0, &transfers)));
    let ids = Vec::from_iter(batches.iter().map(|batch| batch.id));
    for (lane, batch) in (9..13).zip(batches) {
        cluster.inject(lane, 0, Message::Batch(batch));
        cluster.inject_to_all(lane, create_report(&ids, &ids));
    }
    let (leader, mut proposal) = cluster.intercept_proposal();
    assert_eq!(cluster.list_statements(0, |report| &report.held).len(), 4);
    proposal.cut = ids;
    assert_eq!(cluster.count_votes_for(leader, proposal), 0);
    assert!(cluster.measure_receipt_ms(1) < 1500);
    assert_eq!(count_batch_requests(&cluster), 0);
}

#[test]
fn junk_at_one_validator_does_not_slow_a_busy_honest_lane() {
    let (mut cluster, hostile) = start_quorum(31);
    let transfers = vec![cluster.create_large_transfer(); 123];
    // 300 MiB, which is more than all lanes together may hold.
    for lane in hostile.clone() {
        for fork_number in 0..60 {
            let fork = create_fork(&cluster, lane, fork_number, &transfers);
            cluster.inject(lane, 1, Message::Batch(fork));
        }
    }
    cluster.run_for(1000);
    cluster.cut_power(1);
    cluster.start(1);
    cluster.run_for(4000);
    // Together the lanes exceed their windows by at most the shared part.
    let limits = LaneLimits::new(&cluster.network);
    let excess_bytes: usize = (cluster.get_status(1).peers[hostile.clone()].iter())
        .map(|peer| (peer.lane_window_bytes).saturating_sub(limits.base_window_bytes / 2 * 3))
        .sum();
    assert!(
        excess_bytes <= limits.shared_window_bytes,
        "excess_bytes={excess_bytes}"
    );
    let junk_bytes: usize = cluster.get_status(1).peers[hostile]
        .iter()
        .map(|peer| peer.lane_pending_bytes)
        .sum();
    assert!(
        (5 << 20..=20 << 20).contains(&junk_bytes),
        "junk_bytes={junk_bytes}"
    );
    let mut submissions = Vec::new();
    for _ in 0..1000 {
        let transfer = cluster.create_large_transfer();
        submissions.push((cluster.submit(0, &transfer), cluster.get_now().unix_ms));
        cluster.run_for(4);
    }
    for (ticket, submitted_ms) in submissions {
        let wait_ms = cluster
            .wait_for_receipt(ticket)
            .certified
            .header
            .timestamp_ms
            - submitted_ms;
        assert!(wait_ms < 1500, "wait_ms={wait_ms}");
    }
}

#[test]
fn forwarded_shards_of_batches_that_do_not_exist_stay_within_the_windows() {
    let mut cluster = Cluster::new(150, Parameters::default());
    cluster.start(0);
    for round in 0..70_u64 {
        let digest = hash_parts(&[&round.to_le_bytes()]);
        let data = digest.0.repeat(64);
        let tree = MerkleTree::new(vec![hash_leaf(&data); 150]);
        for lane in 101..150 {
            let fragment = Fragment {
                batch: BatchId {
                    lane: to_index(lane),
                    index: 1,
                    digest,
                },
                root: tree.get_root(),
                index: to_index(0),
                path: tree.get_path(0),
                data: data.clone(),
            };
            cluster.inject(lane, 0, Message::Fragment(Arc::new(fragment)));
        }
        cluster.run_for(143);
    }
    let shards = cluster
        .iter_sent(0)
        .filter(|message| matches!(message, Message::Fragment(_)));
    let uploaded_bytes: usize = shards.map(|message| encode(message).len() * 149).sum();
    // Two of these batches exceed a window, so each lane has one, or borrows the shared part for it.
    let window_bytes = 49 * LaneLimits::new(&cluster.network).base_window_bytes;
    assert!(
        (window_bytes..2 * window_bytes).contains(&uploaded_bytes),
        "{uploaded_bytes}"
    );
}

/// Submits a transfer every 50 ms for 21 s, while hostile lanes take turns to delay a batch if
/// `is_attacked`. Returns each transfer's milliseconds until its receipt, ascending.
fn measure_rotation(cluster: &mut Cluster, is_attacked: bool) -> Vec<u64> {
    cluster.run_for(3300);
    let transfers = vec![cluster.create_large_transfer(); 240];
    let (mut pending, mut latencies_ms) = (Vec::new(), Vec::new());
    let mut delayed: Option<Arc<Batch>> = None;
    let mut forced_indexes = BTreeSet::new();
    for time_ms in 0..23_000 {
        // Each batch reaches f validators first. The period moves its delivery through every phase.
        if is_attacked && time_ms % 2100 == 0 {
            if let Some(batch) = &delayed {
                cluster.inject_to_all(batch.id.lane.as_usize(), Message::Batch(Arc::clone(batch)));
            }
            if time_ms < 21_000 {
                let lane = 9 + time_ms as usize / 2100 % 4;
                let batch = delayed.insert(create_fork(cluster, lane, 0, &transfers));
                (0..4).for_each(|to| cluster.inject(lane, to, Message::Batch(Arc::clone(batch))));
            }
        }
        if time_ms < 21_000 && time_ms % 50 == 0 {
            let transfer = cluster.create_transfer();
            pending.push((
                cluster.submit(time_ms as usize / 50 % 9, &transfer),
                time_ms,
            ));
        }
        if time_ms % 50 == 0 {
            forced_indexes
                .extend((0..9).filter(|index| cluster.get_status(*index).mode != Mode::Normal));
        }
        cluster.run_for(1);
        let is_answered = |(ticket, _): &mut (Ticket, u64)| {
            matches!(cluster.answers.get(ticket), Some(Answer::Receipt(_)))
        };
        let answered = pending.extract_if(.., is_answered);
        latencies_ms.extend(answered.map(|(_, submitted_ms)| time_ms - submitted_ms));
    }
    assert_eq!(pending, []);
    assert_eq!(forced_indexes, BTreeSet::new());
    if let Some(batch) = delayed {
        let peer = &cluster.get_status(0).peers[batch.id.lane.as_usize()];
        assert_eq!(peer.lane_ordered_index, batch.id.index);
    }
    latencies_ms.sort_unstable();
    latencies_ms
}

#[test]
fn rotating_lanes_neither_force_the_short_interval_nor_raise_latency() {
    let (mut baseline, mut cluster) = (Cluster::start_all(13), Cluster::start_all(13));
    let baseline_ms = measure_rotation(&mut baseline, false);
    let attacked_ms = measure_rotation(&mut cluster, true);
    let extra_block_count =
        cluster.get_status(0).durable_height.0 - baseline.get_status(0).durable_height.0;
    for (baseline_ms, attacked_ms) in baseline_ms.into_iter().zip(attacked_ms) {
        assert!(
            attacked_ms <= baseline_ms,
            "attacked_ms={attacked_ms} baseline_ms={baseline_ms}"
        );
    }
    assert_eq!(extra_block_count, 0);

    let height = cluster.get_status(0).durable_height;
    cluster.run_for(5000);
    assert_eq!(cluster.get_status(0).durable_height, height.plus(5));
}

#[test]
fn repeated_shard_is_forwarded_with_a_backoff() {
    let (mut cluster, hostile) = start_quorum(7);
    let batch = create_fork(&cluster, hostile.start, 0, &[]);
    let fragments = morrow_core::encode_fragments(&cluster.network, &batch).unwrap();
    let shard = Message::Fragment(Arc::new(fragments[0].clone()));
    for _ in 0..100 {
        cluster.inject(hostile.start, 0, shard.clone());
        cluster.run_for(50);
    }
    // An honest owner repeats after 6Δ, 12Δ and 24Δ, and a receiver allows half of each.
    let forwarded_count = cluster.iter_sent(0).filter(|sent| **sent == shard).count();
    assert_eq!(forwarded_count, 5);
}
