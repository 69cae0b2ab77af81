//! Undeclared rollbacks of more than f validators, which can fork the log.

use std::sync::Arc;

use morrow_core::{Event, Input};
use morrow_storage::{BlockReader, MemoryDisk};
use morrow_types::*;

use crate::cluster::Cluster;

/// More than the duplicate window of `start_cluster`, plus 32 blocks.
const JUMP_DISTANCE_MS: u64 = 90_000;

fn start_cluster() -> Cluster {
    start_validators(4)
}

fn start_validators(count: usize) -> Cluster {
    let parameters = Parameters {
        transfer_lifetime_ms: 10_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(count, parameters);
    (0..count).for_each(|index| cluster.start(index));
    cluster.run_for(2500);
    cluster
}

fn order_transfer(cluster: &mut Cluster) -> Receipt {
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(1, &transfer);
    let receipt = cluster.wait_for_receipt(ticket);
    cluster.run_for(200);
    receipt
}

fn stop_all(cluster: &mut Cluster) {
    (0..cluster.nodes.len()).for_each(|index| cluster.cut_power(index));
    // Drops the messages in flight.
    cluster.run_for(100);
}

fn take_backups(cluster: &Cluster) -> Vec<MemoryDisk> {
    Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.take_snapshot()))
}

fn has_diverged(cluster: &Cluster, index: usize) -> bool {
    (cluster.nodes[index].events.iter()).any(|event| matches!(event, Event::Diverged { .. }))
}

fn read_header(cluster: &Cluster, index: usize, height: Height) -> Option<CertifiedHeader> {
    let storage = &cluster.nodes[index].process.as_ref().unwrap().storage;
    storage.reader.read_header(height).unwrap()
}

/// Undeclared rollbacks of a quorum fork the log .
fn fork_log() -> Cluster {
    let mut cluster = start_cluster();
    let backups = take_backups(&cluster);
    order_transfer(&mut cluster);
    stop_all(&mut cluster);
    for (index, backup) in backups.iter().enumerate().take(3) {
        cluster.nodes[index].disk.roll_back(backup);
        cluster.start(index);
    }
    cluster.run_for(JUMP_DISTANCE_MS);
    cluster
}

/// For 20 s, validator 2 answers `requester` from `abandoned`, and sooner than any other peer.
fn serve_abandoned_blocks(cluster: &mut Cluster, requester: usize, abandoned: &BlockReader) {
    for _ in 0..20_000 {
        cluster.run_for(1);
        for (from, to, message) in std::mem::take(&mut cluster.sent) {
            if let Message::GetBlock { height, position } = message
                && (from, to) == (requester, Some(2))
                && let Some(chunk) = abandoned.read_chunk(height, position).unwrap()
            {
                cluster.inject(2, requester, Message::BlockChunk(Arc::new(chunk)));
            }
        }
    }
}

/// Validator 0 lacks the blocks up to `last_missing_height`, and reaches only the hostile validator 2.
#[test]
fn restarted_backfill_follows_the_hash_chain_past_an_unrecorded_fork() {
    for missing_count in [0, 1, 5] {
        let mut cluster = fork_log();
        let disk = cluster.nodes[3].disk.clone();
        let abandoned = morrow_storage::open_reader(disk, &cluster.network).unwrap();
        let height = abandoned.get_height();
        let last_missing_height = height.plus(missing_count);
        cluster.cut_power(0);
        cluster.nodes[0].disk.wipe();
        cluster.set_filter(move |_, _, message| {
            !matches!(message, Message::GetBlock { height, .. } if *height <= last_missing_height)
        });
        cluster.start(0);
        cluster.run_until(|cluster| read_header(cluster, 0, last_missing_height.plus(1)).is_some());
        cluster.cut_power(0);
        cluster.set_filter(|from, to, _| from != 0 && to != 0);
        cluster.start(0);
        let refusal = Message::BlockUnavailable {
            height: last_missing_height,
            held_height: height,
            last_height: cluster.get_status(2).durable_height,
        };
        for _ in 0..3 {
            serve_abandoned_blocks(&mut cluster, 0, &abandoned);
            cluster.inject(2, 0, refusal.clone());
        }
        assert_eq!(read_header(&cluster, 0, height), None);
        cluster.heal();
        cluster.run_until(|cluster| {
            read_header(cluster, 0, height) == read_header(cluster, 1, height)
        });
    }
}

/// No running validator supplies the successor of the abandoned block, so nothing names its digest.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_backfill_below_a_lost_block_stores_no_block_of_an_unrecorded_fork() {
    let mut cluster = fork_log();
    let disk = cluster.nodes[3].disk.clone();
    let abandoned = morrow_storage::open_reader(disk, &cluster.network).unwrap();
    let height = abandoned.get_height();
    cluster.cut_power(0);
    cluster.nodes[0].disk.wipe();
    cluster.set_filter(move |_, _, message| {
        !matches!(message, Message::GetBlock { height: other, .. } if *other <= height.plus(1))
    });
    cluster.start(0);
    cluster.run_until(|cluster| read_header(cluster, 0, height.plus(2)).is_some());
    let refusal = Message::BlockUnavailable {
        height: height.plus(1),
        held_height: height,
        last_height: cluster.get_status(1).durable_height,
    };
    let chunk = Arc::new(abandoned.read_chunk(height, 0).unwrap().unwrap());
    for _ in 0..2000 {
        cluster.run_for(10);
        (1..3).for_each(|from| cluster.inject(from, 0, refusal.clone()));
        cluster.inject(2, 0, Message::BlockChunk(Arc::clone(&chunk)));
    }
    let expected = read_header(&cluster, 1, height);
    let stored = read_header(&cluster, 0, height);
    assert!(stored.is_none() || stored == expected, "known issue");
}

#[test]
fn repair_follows_the_hash_chain_past_an_unrecorded_fork() {
    let mut cluster = fork_log();
    let disk = cluster.nodes[3].disk.clone();
    let abandoned = morrow_storage::open_reader(disk, &cluster.network).unwrap();
    let height = abandoned.get_height();
    let reader = &cluster.nodes[0].process.as_ref().unwrap().storage.reader;
    let digest = reader.read_required_digest(height).unwrap();
    cluster.set_filter(|_, _, message| !matches!(message, Message::BlockChunk(_)));
    cluster.handle(0, Input::RequiredDigest(height, digest));
    cluster.handle(0, Input::BlockDamaged(height));
    serve_abandoned_blocks(&mut cluster, 0, &abandoned);
    assert_eq!(cluster.get_status(0).missing_block_count, 1);
}

#[test]
fn next_block_must_extend_the_log_before_a_jump() {
    let mut cluster = fork_log();
    cluster.start(3);
    let height = cluster.get_status(3).durable_height;
    cluster.run_until(|cluster| has_diverged(cluster, 3));
    assert_eq!(cluster.get_status(3).durable_height, height);
}

#[test]
fn undeclared_snapshot_of_the_data_directory_casts_no_conflicting_vote() {
    assert_snapshot_casts_no_conflicting_vote(false);
}

#[test]
#[should_panic(expected = "a forgotten vote is contradicted")]
fn known_issue_undeclared_snapshot_of_the_machine_casts_no_conflicting_vote() {
    assert_snapshot_casts_no_conflicting_vote(true);
}

/// The peers that hold the forgotten votes restart too, so no answer reveals the rollback.
fn assert_snapshot_casts_no_conflicting_vote(includes_keys: bool) {
    let mut cluster = start_cluster();
    cluster.cut_power(3);
    let backups = take_backups(&cluster);
    let [data, keys] = [cluster.nodes[0].disk.clone(), Default::default()].map(std::sync::Arc::new);
    let ids = morrow_storage::DirectoryIds::new(data, keys, &cluster.network, ValidatorIndex(0));
    // Keys that are rolled back with the data lack every id after the snapshot.
    if !includes_keys {
        ids.renew_ids([1; 16], 0).unwrap();
    }
    order_transfer(&mut cluster);
    cluster.run_for(5000);
    stop_all(&mut cluster);
    let forgotten_votes = cluster.list_votes(0);
    // Validator 3 has missed those views, and validator 2 is hostile and pretends to have.
    for index in [0, 2] {
        cluster.nodes[index].disk.roll_back(&backups[index]);
    }
    ids.void_outdated_votes().unwrap();
    for index in [0, 2, 3] {
        cluster.start(index);
    }
    cluster.run_for(10_000);
    let votes = cluster.list_votes(0);
    let is_contradicted = |old: &Subject| votes.iter().any(|vote| vote.conflicts_with(old));
    assert!(
        !forgotten_votes.iter().any(is_contradicted),
        "a forgotten vote is contradicted"
    );
}

/// Validator 3 keeps the original log, and returns after the others have made `fork_ms` of another.
#[test]
fn fork_is_reported_whichever_log_is_longer() {
    for fork_ms in (2000..=14_000).step_by(1000) {
        let mut cluster = start_cluster();
        let backups = take_backups(&cluster);
        cluster.run_for(8000);
        stop_all(&mut cluster);
        for (index, backup) in backups.iter().enumerate().take(3) {
            cluster.nodes[index].disk.roll_back(backup);
            cluster.start(index);
        }
        cluster.run_for(fork_ms);
        cluster.start(3);
        cluster.run_for(10_000);
        assert!(
            (0..4).any(|index| has_diverged(&cluster, index)),
            "fork_ms={fork_ms}"
        );
    }
}
