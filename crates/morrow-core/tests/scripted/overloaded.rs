use std::time::Duration;

use morrow_core::{Event, Mode};
use morrow_crypto::Forger;
use morrow_types::*;

use crate::cluster::Cluster;

const VALIDATOR_COUNT: usize = 25;
const JOB_MS: u64 = 60;

fn start_overloaded_cluster() -> Cluster {
    let mut cluster = Cluster::start_all(VALIDATOR_COUNT);
    cluster.job_duration = Duration::from_millis(JOB_MS);
    cluster.run_until(|cluster| count_overloaded(cluster) == VALIDATOR_COUNT);
    cluster
}

fn count_overloaded(cluster: &Cluster) -> usize {
    let modes = (0..VALIDATOR_COUNT).map(|index| cluster.get_status(index).mode);
    modes.filter(|mode| *mode == Mode::Overloaded).count()
}

fn wait_for_blocks(cluster: &mut Cluster, count: u64) -> Height {
    let height = cluster.get_status(0).durable_height.plus(count);
    cluster.run_until(|cluster| cluster.get_status(0).durable_height >= height);
    height
}

#[test]
fn eight_overloaded_validators_send_each_durability_certificate_until_jobs_are_quick() {
    let count_senders = |cluster: &mut Cluster| {
        let expected = wait_for_blocks(cluster, 3).minus(1);
        let is_certificate = |message: &Message| {
            matches!(message, Message::Certificate(certificate)
                if matches!(certificate.subject, Subject::Stored { height, .. } if height == expected))
        };
        let broadcasts = cluster.sent.iter().filter(|(_, to, _)| to.is_none());
        broadcasts
            .filter(|(_, _, message)| is_certificate(message))
            .count()
    };
    let mut cluster = start_overloaded_cluster();
    assert_eq!(count_senders(&mut cluster), 8);
    cluster.job_duration = Duration::ZERO;
    cluster.run_until(|cluster| count_overloaded(cluster) == 0);
    assert_eq!(count_senders(&mut cluster), 0);
}

#[test]
fn overloaded_validators_fail_no_view_if_no_peer_sends_a_certificate() {
    let mut cluster = start_overloaded_cluster();
    cluster.set_filter(|_, _, message| !matches!(message, Message::Certificate(_)));
    wait_for_blocks(&mut cluster, 1);
    let (view, started_at) = (cluster.get_status(0).view, cluster.get_now().monotonic);
    wait_for_blocks(&mut cluster, 8);
    assert_eq!(cluster.get_status(0).view, view.plus(8));
    assert!(cluster.get_now().monotonic < started_at + Duration::from_millis(8000 + 3 * JOB_MS));
}

#[test]
fn every_overloaded_validator_blames_one_invalid_share() {
    let mut cluster = start_overloaded_cluster();
    cluster.set_filter(|from, _, message| from != 0 || !matches!(message, Message::Vote(_)));
    wait_for_blocks(&mut cluster, 1);
    let vote_count = cluster.list_votes(0).len();
    cluster.run_until(|cluster| cluster.list_votes(0).len() > vote_count);
    let subject = cluster.list_votes(0)[vote_count];
    let statement = subject.to_vote_statement(&cluster.network);
    let shares = cluster.nodes[0].signer.sign_garbage(&statement, 0).into();
    let vote = Message::Vote(Vote { subject, shares });
    (1..VALIDATOR_COUNT).for_each(|to| cluster.inject(0, to, vote.clone()));
    wait_for_blocks(&mut cluster, 3);
    let blame = Event::Offense {
        validator: ValidatorIndex(0),
        offense: Offense::InvalidShare,
    };
    assert!(
        cluster.nodes[1..]
            .iter()
            .all(|node| node.events.contains(&blame))
    );
}

#[test]
fn pause_during_a_job_does_not_count_as_a_lasting_overload() {
    let mut cluster = Cluster::start_all(VALIDATOR_COUNT);
    wait_for_blocks(&mut cluster, 3);
    cluster.job_duration = Duration::from_secs(30);
    cluster.run_for(29_000);
    cluster.job_duration = Duration::ZERO;
    cluster.run_until(|cluster| count_overloaded(cluster) > 0);
    wait_for_blocks(&mut cluster, 3);
    assert_eq!(count_overloaded(&cluster), 0);
}

/// Fewer views make the jobs quick, so that is no sign of spare CPU time.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_recurring_overload_starts_no_short_interval_when_jobs_are_quick_again() {
    let mut cluster = Cluster::start_all(4);
    wait_for_blocks(&mut cluster, 3);
    cluster.job_duration = Duration::from_millis(300);
    for _ in 0..6 {
        let transfer = cluster.create_transfer();
        let ticket = cluster.submit(0, &transfer);
        cluster.wait_for_receipt(ticket);
    }
    cluster.job_duration = Duration::ZERO;
    wait_for_blocks(&mut cluster, 3);
    let view = cluster.get_status(0).view;
    cluster.run_for(40_000);
    let view_count = cluster.get_status(0).view.0 - view.0;
    assert!((40..=160).contains(&view_count), "view_count={view_count}");
    assert!(view_count == 40, "known issue: view_count={view_count}");
}

/// The paths are short, so a longer queue only delays the receipts of an overload.
#[test]
fn slow_processors_do_not_lengthen_the_submission_queue() {
    let get_queue_limit = |cluster: &Cluster| cluster.get_status(0).credit.max_queued_bytes;
    let mut cluster = Cluster::start_all(4);
    wait_for_blocks(&mut cluster, 3);
    let base_bytes = get_queue_limit(&cluster);
    cluster.job_duration = Duration::from_millis(300);
    wait_for_blocks(&mut cluster, 10);
    assert_eq!(cluster.get_status(0).mode, Mode::Overloaded);
    let byte_count = get_queue_limit(&cluster);
    assert!(
        byte_count <= base_bytes * 5 / 4,
        "byte_count={byte_count} base_bytes={base_bytes}"
    );
}
