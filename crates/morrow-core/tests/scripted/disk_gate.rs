//! A validator whose disk is stalled is cut off until its writes are synced.

use std::time::Duration;

use morrow_core::{Input, MAX_SYNC_WAIT, Machine, Refusal};
use morrow_types::Parameters;

use crate::cluster::{Answer, Cluster};

fn get_sync_wait(cluster: &Cluster) -> Duration {
    let process = cluster.nodes[0].process.as_ref().unwrap();
    process.validator.get_sync_wait()
}

/// Returns a cluster in which validator 0 has just made a write that its data log does not sync.
fn start_with_held_write() -> Cluster {
    let mut cluster = Cluster::start_all(4);
    cluster.nodes[0].is_data_held = true;
    cluster.run_until(|cluster| get_sync_wait(cluster) > Duration::from_millis(10));
    cluster
}

#[test]
fn stalled_disk_stops_messages_and_submissions_until_its_sync() {
    let mut cluster = start_with_held_write();
    cluster.run_until(|cluster| get_sync_wait(cluster) >= MAX_SYNC_WAIT);
    cluster.sent.clear();
    let (view, transfer) = (cluster.get_status(0).view, cluster.create_transfer());
    let ticket = cluster.submit(0, &transfer);
    assert_eq!(cluster.answers[&ticket], Answer::Refused(Refusal::Behind));
    cluster.run_for(5_000);
    assert!(cluster.sent.iter().all(|(from, ..)| *from != 0));
    assert_eq!(cluster.get_status(0).view, view);
    assert!(cluster.get_status(1).view > view.plus(3));

    cluster.nodes[0].is_data_held = false;
    let height = cluster.get_status(1).durable_height;
    cluster.run_until(|cluster| cluster.get_status(0).durable_height > height);
    let ticket = cluster.submit(0, &transfer);
    cluster.wait_for_receipt(ticket);
}

#[test]
fn full_disks_store_no_new_transfer_and_resume_with_more_space() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2_000);
    (1..4).for_each(|index| cluster.handle(index, Input::DiskSpace { is_full: true }));
    let transfer = cluster.create_transfer();
    let refused = cluster.submit(1, &transfer);
    assert_eq!(
        cluster.answers.get(&refused),
        Some(&Answer::Refused(Refusal::Behind))
    );
    let (ticket, height) = (
        cluster.submit(0, &transfer),
        cluster.get_status(1).durable_height,
    );
    cluster.run_until(|cluster| cluster.get_status(1).durable_height > height.plus(5));
    assert_eq!(cluster.read_log(1), []);

    (1..4).for_each(|index| cluster.handle(index, Input::DiskSpace { is_full: false }));
    cluster.wait_for_receipt(ticket);
}

#[test]
fn transfer_in_an_unavailable_batch_expires() {
    let parameters = Parameters {
        transfer_lifetime_ms: 10_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(4, parameters);
    (0..4).for_each(|index| cluster.start(index));
    cluster.run_for(2_000);
    (2..4).for_each(|index| cluster.handle(index, Input::DiskSpace { is_full: true }));
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    cluster.run_until(|cluster| cluster.answers.contains_key(&ticket));
    assert_eq!(cluster.answers[&ticket], Answer::Expired);
}

#[test]
fn validator_refuses_transfers_while_too_few_peers_have_disk_space() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2_000);
    cluster.cut_power(3);
    cluster.handle(2, Input::DiskSpace { is_full: true });
    cluster.run_for(15_000);
    let transfer = cluster.create_transfer();
    let refused = cluster.submit(0, &transfer);
    assert_eq!(
        cluster.answers.get(&refused),
        Some(&Answer::Refused(Refusal::Behind))
    );

    cluster.handle(2, Input::DiskSpace { is_full: false });
    cluster.run_for(3_000);
    let ticket = cluster.submit(0, &transfer);
    cluster.wait_for_receipt(ticket);
}

#[test]
fn validator_with_the_only_full_disk_follows_the_log() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2_000);
    cluster.handle(1, Input::DiskSpace { is_full: true });
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    cluster.wait_for_receipt(ticket);
    cluster.run_for(2_000);
    assert_eq!(cluster.read_log(1), [transfer]);
}

#[test]
fn disk_that_syncs_only_its_oldest_write_stays_stalled() {
    let mut cluster = start_with_held_write();
    cluster.run_for(10_000);
    let previous_wait = get_sync_wait(&cluster);
    cluster.handle(0, Input::DataSynced { count: 1 });
    assert!((MAX_SYNC_WAIT..previous_wait).contains(&get_sync_wait(&cluster)));
    cluster.nodes[0].is_data_held = false;
    cluster.run_for(1);
    assert_eq!(get_sync_wait(&cluster), Duration::ZERO);
}

#[test]
fn pause_of_the_process_is_no_disk_stall() {
    let mut cluster = start_with_held_write();
    let (mut now, previous_wait) = (cluster.get_now(), get_sync_wait(&cluster));
    now.monotonic += Duration::from_secs(60);
    let process = cluster.nodes[0].process.as_mut().unwrap();
    process.validator.handle(now, Input::Tick);
    assert_eq!(
        get_sync_wait(&cluster),
        previous_wait + Duration::from_secs(1)
    );
}

#[test]
fn returning_validator_is_not_healthy_until_it_has_the_blocks_that_it_missed() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_until(|cluster| cluster.get_status(1).is_safe_to_stop());
    cluster.nodes[0].is_data_held = true;
    cluster.run_for(30_000);
    let height = cluster.get_status(1).durable_height;
    assert!(cluster.get_status(0).durable_height.plus(15) < height);
    cluster.nodes[0].is_data_held = false;
    cluster.run_until(|cluster| cluster.get_status(1).is_safe_to_stop());
    assert!(cluster.get_status(0).durable_height >= height);
}

#[test]
fn sync_within_the_delay_bound_is_no_stall() {
    let parameters = Parameters {
        delay_bound_ms: 10_000,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(4, parameters);
    for (index, sync_seconds) in [9, 8, 7, 6].into_iter().enumerate() {
        cluster.nodes[index].log_sync_time = Duration::from_secs(sync_seconds);
        cluster.start(index);
    }
    cluster.run_for(300_000);
    let status = cluster.get_status(0);
    assert!(
        status.finalized_height.0 >= 10,
        "{}",
        status.finalized_height
    );
    assert_eq!(status.finalized_view.0, status.finalized_height.0);
}
