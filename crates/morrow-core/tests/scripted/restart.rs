use morrow_core::{Event, VotingState};
use morrow_types::*;

use crate::cluster::Cluster;

fn assert_no_conflict(votes: &[Subject]) {
    for (index, vote) in votes.iter().enumerate() {
        assert!(
            !votes[..index]
                .iter()
                .any(|earlier| earlier.conflicts_with(vote)),
            "{vote:?}"
        );
    }
}

fn get_last_voted_view(cluster: &Cluster, index: usize) -> View {
    cluster
        .list_votes(index)
        .iter()
        .filter_map(Subject::get_view)
        .max()
        .unwrap_or_default()
}

#[test]
fn vote_waits_for_the_log_sync() {
    let mut cluster = Cluster::start_all(4);
    cluster.nodes[0].is_log_held = true;
    cluster.run_for(5000);
    assert_eq!(cluster.list_votes(0), []);
    cluster.nodes[0].is_log_held = false;
    cluster.run_for(1);
    assert_ne!(cluster.list_votes(0), []);
}

#[test]
fn power_loss_at_every_millisecond_of_a_view_never_causes_a_conflict() {
    for offset_ms in 0..60 {
        let mut cluster = Cluster::start_all(4);
        let transfer = cluster.create_transfer();
        cluster.run_for(500);
        cluster.submit(0, &transfer);
        cluster.run_for(495 + offset_ms);
        (0..4).for_each(|index| cluster.cut_power(index));
        (0..4).for_each(|index| cluster.start(index));
        let ticket = cluster.submit(1, &transfer);
        cluster.wait_for_receipt(ticket);
        cluster.run_for(2000);
        for index in 0..4 {
            assert_no_conflict(&cluster.list_votes(index));
            assert_eq!(cluster.read_log(index), std::slice::from_ref(&transfer));
            assert!(!cluster.nodes[index].events.contains(&Event::StateLost));
        }
    }
}

#[test]
fn wiped_or_restored_validator_abstains_past_its_last_vote() {
    for is_wiped in [true, false] {
        let mut cluster = Cluster::start_all(4);
        cluster.run_for(2500);
        let backup = cluster.nodes[0].disk.take_snapshot();
        cluster.run_until(|cluster| get_last_voted_view(cluster, 0) > View(6));
        cluster.cut_power(0);
        let last_view = get_last_voted_view(&cluster, 0);
        if is_wiped {
            cluster.nodes[0].disk.wipe()
        } else {
            cluster.nodes[0].disk.roll_back(&backup)
        }
        cluster.sent.clear();
        cluster.start(0);
        cluster.run_until(|cluster| get_last_voted_view(cluster, 0) > View(0));
        assert!(cluster.nodes[0].events.contains(&Event::StateLost));
        assert!(
            cluster
                .list_votes(0)
                .iter()
                .filter_map(Subject::get_view)
                .all(|view| view > last_view)
        );
    }
}

#[test]
fn recovery_of_more_than_f_validators_waits_for_the_operator() {
    let mut cluster = Cluster::start_all(4);
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    let receipt = cluster.wait_for_receipt(ticket);
    cluster.run_for(2500);
    for index in 0..2 {
        cluster.cut_power(index);
        cluster.nodes[index].disk.wipe();
        cluster.start(index);
    }
    cluster.run_for(5000);
    // The lost state is itself recorded, so another restart does not end the wait.
    cluster.cut_power(0);
    cluster.start(0);
    cluster.run_for(5000);
    assert_eq!(
        cluster.get_status(0).voting,
        VotingState::Recovering {
            answer_count: 2,
            required_count: 3
        }
    );

    assert!((0..4).all(|index| cluster.get_status(index).needs_generation));
    assert_eq!(cluster.read_log(0), [receipt.transfer]);
}

#[test]
fn wipe_while_f_validators_abstain_is_reported_as_a_loss_of_more_than_f() {
    let mut cluster = Cluster::start_all(4);
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    cluster.wait_for_receipt(ticket);
    cluster.cut_power(0);
    morrow_storage::VoteLog::mark_lost(cluster.nodes[0].disk.clone()).unwrap();
    cluster.start(0);
    cluster.run_until(|it| matches!(it.get_status(0).voting, VotingState::Abstaining { .. }));
    let abstention = cluster.get_status(0).voting;
    cluster.cut_power(1);
    cluster.nodes[1].disk.wipe();
    cluster.sent.clear();
    cluster.start(1);
    cluster.run_for(20_000);
    let recovery = VotingState::Recovering {
        answer_count: 2,
        required_count: 3,
    };
    for (index, expected) in [abstention, recovery].into_iter().enumerate() {
        assert_eq!(cluster.get_status(index).voting, expected);
        let votes = cluster.list_votes(index);
        assert!(votes.iter().all(|it| it.get_view().is_none()), "{votes:?}");
    }
    for index in 0..4 {
        assert!(cluster.get_status(index).needs_generation);
        assert_eq!(cluster.read_log(index), std::slice::from_ref(&transfer));
    }
}
