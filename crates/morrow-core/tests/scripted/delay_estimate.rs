//! What raises and lowers the delay estimate. Δ is 100 ms.

use std::time::Duration;

use morrow_types::Message;

use crate::cluster::Cluster;
use crate::lane_attacks::start_quorum;

const SLOW_SYNC_TIME: Duration = Duration::from_millis(600);

fn get_estimate_ms(cluster: &Cluster) -> u64 {
    cluster.get_status(0).delay_estimate_ms
}

#[test]
fn estimate_follows_a_slow_disk_that_the_quorum_needs_and_falls_back_to_the_delay_bound() {
    let (mut cluster, _) = start_quorum(4);
    cluster.run_for(5000);
    assert_eq!(get_estimate_ms(&cluster), 100);
    cluster.nodes[2].log_sync_time = SLOW_SYNC_TIME;
    cluster.run_for(4000);
    let height = cluster.get_status(0).durable_height;
    for _ in 0..20 {
        cluster.run_for(1000);
        let status = cluster.get_status(0);
        assert!((600..700).contains(&status.quorum_round_trip_ms.unwrap()));
        assert!((500..600).contains(&status.delay_estimate_ms));
    }
    assert!(cluster.get_status(0).durable_height > height.plus(10));
    cluster.nodes[2].log_sync_time = Duration::ZERO;
    cluster.run_for(4000);
    assert_eq!(get_estimate_ms(&cluster), 100);
}

#[test]
fn f_slow_validators_do_not_raise_the_estimate() {
    let mut cluster = Cluster::start_all(7);
    (5..7).for_each(|index| cluster.nodes[index].log_sync_time = SLOW_SYNC_TIME);
    cluster.run_for(10_000);
    assert_eq!(get_estimate_ms(&cluster), 100);
    assert!(cluster.get_status(0).quorum_round_trip_ms.unwrap() < 100);
    assert!(cluster.get_status(6).delay_estimate_ms > 300);
}

#[test]
fn crash_of_a_peer_makes_the_estimate_follow_a_slow_one() {
    let mut cluster = Cluster::start_all(4);
    cluster.nodes[2].log_sync_time = SLOW_SYNC_TIME;
    cluster.run_for(10_000);
    assert_eq!(get_estimate_ms(&cluster), 100);
    cluster.cut_power(3);
    cluster.run_for(4000);
    assert!(cluster.get_status(0).quorum_round_trip_ms >= Some(600));
}

#[test]
fn failed_turns_that_no_round_trip_explains_raise_the_timeouts_slowly() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3500);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Propose { .. }));
    cluster.run_for(5000);
    assert!((30..450).contains(&cluster.get_status(0).backoff_ms));
    cluster.run_for(150_000);
    assert_eq!(cluster.get_status(0).backoff_ms, 5700);
    assert_eq!(get_estimate_ms(&cluster), 100);
    cluster.heal();
    cluster.run_for(15_000);
    assert_eq!(cluster.get_status(0).backoff_ms, 0);
}

#[test]
fn late_quorum_of_ready_brings_the_next_query_forward() {
    for warmup_ms in [6000, 7000] {
        let mut cluster = Cluster::start_all(4);
        cluster.run_for(warmup_ms);
        cluster.run_to_phase(990);
        cluster.set_filter(|_, _, _| false);
        cluster.sent.clear();
        cluster.run_for(550);
        assert!(
            cluster
                .iter_sent(0)
                .any(|message| matches!(message, Message::HealthQuery { .. }))
        );
    }
}
