//! An owner's claim about the size of a batch must move no window, queue or rate.

use std::sync::Arc;

use morrow_types::*;

use crate::cluster::{Cluster, to_index};
use crate::messages::create_batch;

/// What a receiver admits from an idle lane of a small network: 1.5 base windows and the shared part.
const RECEIVER_WINDOW_BYTES: usize = 7 << 19;

#[track_caller]
pub fn assert_within_base_window(cluster: &Cluster, lane: usize) {
    let window_bytes = cluster.get_status(0).peers[lane].lane_window_bytes;
    assert!(
        window_bytes <= RECEIVER_WINDOW_BYTES,
        "window_bytes={window_bytes}"
    );
}

/// Returns a shard for validator 0 which claims that `batch` has `byte_count` bytes.
pub fn create_inflated_shard(network: &Network, batch: BatchId, byte_count: usize) -> Message {
    let threshold = network.get_thresholds().get_shard_threshold();
    let data = vec![7; byte_count / threshold];
    let tree = MerkleTree::new(vec![hash_leaf(&data); network.validator_count]);
    Message::Fragment(Arc::new(Fragment {
        batch,
        root: tree.get_root(),
        index: to_index(0),
        path: tree.get_path(0),
        data,
    }))
}

/// Has `lane` order `batch_count` empty batches, each of which validator 0 takes to be 1 MiB.
fn inflate_window(cluster: &mut Cluster, lane: usize, batch_count: u64) {
    for offset in 0..batch_count {
        let index = get_first_index(cluster.get_status(0).view) + offset;
        let batch = create_batch(lane, index, &[]);
        let shard = create_inflated_shard(&cluster.network, batch.id, MAX_BATCH_BYTES);
        cluster.inject(lane, 0, shard);
        cluster.inject_to_all(lane, Message::Batch(batch));
        cluster.run_for(30);
    }
}

#[test]
fn empty_batches_do_not_widen_a_window() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(3000);
    inflate_window(&mut cluster, 6, 30);
    cluster.run_for(300);
    let (view, transfers) = (
        cluster.get_status(0).view,
        vec![cluster.create_large_transfer(); 240],
    );

    for offset in 100..140 {
        let batch = create_batch(6, get_first_index(view) + offset, &transfers);
        cluster.inject(6, 0, Message::Batch(batch));
    }
    assert_within_base_window(&cluster, 6);
}

/// One lane sends validator 0 a base window of unavailable batches, and then has an empty batch with
/// a higher index ordered, which frees their slots.
#[test]
fn unavailable_batches_take_at_most_one_window_of_disk_per_lease() {
    const DURATION_SECONDS: u64 = 30;
    let mut cluster = Cluster::new(7, Parameters::default());
    cluster.storage_options.segment_bytes = 4 << 20;
    (0..7).for_each(|index| cluster.start(index));
    cluster.run_for(3200);
    let transfers = vec![cluster.create_large_transfer(); 120];
    for _ in 0..DURATION_SECONDS {
        let index = get_first_index(cluster.get_status(0).view);
        cluster.inject_to_all(6, Message::Batch(create_batch(6, index + 100, &[])));
        for offset in 0..4 {
            let batch = create_batch(6, index + offset, &transfers);
            cluster.inject(6, 0, Message::Batch(batch));
        }
        cluster.run_for(1000);
    }
    // Two leases pass, so that every unavailable batch has expired.
    cluster.run_for(70_000);
    assert_eq!(cluster.read_log(0), []);
    let [target_bytes, other_bytes] =
        [0, 1].map(|index| cluster.nodes[index].disk.get_used_bytes());
    let window_bytes = 2 << 20;
    assert!(
        target_bytes <= other_bytes + window_bytes + (8 << 20),
        "target_bytes={target_bytes} other_bytes={other_bytes} window_bytes={window_bytes}"
    );
}

/// Returns the milliseconds until one of 150 validators reports a small honest batch, which arrives
/// just after `hostile_count` lanes have each claimed 512 KiB for an empty batch.
fn measure_report_delay_ms(hostile_count: usize) -> u64 {
    let mut cluster = Cluster::new(150, Parameters::default());
    cluster.start(0);
    cluster.run_for(1000);
    for lane in 150 - hostile_count..150 {
        let batch = create_batch(lane, 1, &[]);
        let shard = create_inflated_shard(&cluster.network, batch.id, 512 << 10);
        cluster.inject(lane, 0, shard);
        cluster.inject(lane, 0, Message::Batch(batch));
    }
    cluster.run_for(2);
    let batch = create_batch(1, 1, &[cluster.create_transfer()]);
    let (id, sent_ms) = (batch.id, cluster.get_now().unix_ms);
    cluster.inject(1, 0, Message::Batch(batch));
    let is_report = |message: &Message| {
        matches!(message, Message::Report(report) if report.number.is_some()
            && report.compact.iter().any(|it| it.held.iter_positions().any(|it| it == (id.lane, id.index))))
    };
    cluster.run_until(|cluster| cluster.iter_sent(0).any(is_report));
    cluster.get_now().unix_ms - sent_ms
}

#[test]
fn claimed_bytes_delay_no_report_of_another_lane() {
    let [control_ms, attacked_ms] = [0, 49].map(measure_report_delay_ms);
    // The next slot is 128 ms later.
    assert_eq!([control_ms, attacked_ms], [128; 2]);
}

#[test]
fn claimed_bytes_do_not_fill_the_memory_pool() {
    let mut cluster = Cluster::start_all(31);
    cluster.run_for(3000);
    for lane in 21..31 {
        inflate_window(&mut cluster, lane, 44);
        cluster.run_for(400);
        let batch = create_batch(lane, get_max_index(cluster.get_status(0).view), &[]);
        cluster.inject(lane, 0, Message::Batch(batch));
    }
    cluster.run_for(3000);
    let index = get_first_index(cluster.get_status(0).view);
    for (offset, lane) in (0..23).flat_map(|offset| (21..31).map(move |lane| (offset, lane))) {
        let id = create_batch(lane, index + offset, &[]).id;
        let shard = create_inflated_shard(&cluster.network, id, MAX_BATCH_BYTES);
        cluster.inject(lane, 0, shard);
    }
    cluster.run_for(10_000);
    let peers = cluster.get_status(0).peers;
    let pool_bytes: usize = peers.iter().map(|peer| peer.lane_pending_bytes).sum();

    // Lanes borrow half of a receiver's 160 MiB, and the last batch may cross that limit.
    assert!(
        pool_bytes <= (80 << 20) + MAX_BATCH_BYTES,
        "pool_bytes={pool_bytes}"
    );
}

#[test]
fn tiny_shards_cause_no_more_broadcasts_than_the_smallest_honest_ones() {
    let [tiny_count, honest_count] = [200, 74_000].map(|byte_count| {
        let mut cluster = Cluster::new(150, Parameters::default());
        cluster.start(0);
        for lane in (101..150).cycle().take(2000) {
            let id = create_batch(lane, 1, &[]).id;
            cluster.inject(
                lane,
                0,
                create_inflated_shard(&cluster.network, id, byte_count),
            );
            cluster.run_for(1);
        }
        let is_shard = |message: &&Message| matches!(message, Message::Fragment(_));
        cluster.iter_sent(0).filter(is_shard).count()
    });
    assert!(
        honest_count > 0 && tiny_count <= honest_count * 11 / 10,
        "tiny_count={tiny_count} honest_count={honest_count}"
    );
}
