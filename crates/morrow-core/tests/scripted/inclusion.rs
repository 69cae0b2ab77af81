//! What voters do with a cut that omits a batch, or that comes too late.

use morrow_core::GUARD_AGE;
use morrow_types::*;

use crate::cluster::Cluster;
use crate::messages::create_batch;

/// Sends a batch, and then an empty cut at the next tick. Returns that cut's vote count.
fn censor_batch(cluster: &mut Cluster) -> usize {
    let batch = create_batch(6, 1, &[cluster.create_transfer()]);
    let id = batch.id;
    cluster.inject_to_all(6, Message::Batch(batch));
    let (leader, mut proposal) = cluster.intercept_proposal();
    assert_eq!(std::mem::take(&mut proposal.cut), [id]);
    cluster.count_votes_for(leader, proposal)
}

#[test]
fn cut_that_omits_a_batch_past_the_inclusion_age_gets_no_vote() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(3050);
    assert_eq!(censor_batch(&mut cluster), 0);
    cluster.run_to_phase(600);
    assert_eq!(cluster.read_log(0).len(), 1);
}

#[test]
fn block_that_omits_a_recent_batch_is_followed_at_once_by_one_extra_block() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(3800);
    let height = cluster.get_status(0).durable_height;
    assert_eq!(censor_batch(&mut cluster), 6);
    // The next short tick is at 250.
    cluster.run_to_phase(200);
    assert_eq!(cluster.read_log(0).len(), 1);
    cluster.run_to_phase(990);
    assert_eq!(cluster.get_status(0).durable_height, height.plus(2));
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_batch_that_is_confirmed_late_gets_no_extra_block_in_a_recurring_overload() {
    for (job_ms, expected_count) in [(0, 2), (60, 1)] {
        let mut cluster = Cluster::start_all(7);
        cluster.job_duration = std::time::Duration::from_millis(job_ms);
        cluster.run_for(10_000);
        cluster.job_duration = std::time::Duration::ZERO;
        cluster.run_for(3700);
        let height = cluster.get_status(0).durable_height;
        let is_report = |message: &Message| matches!(message, Message::Report(_));
        cluster.set_filter(move |_, _, message| !is_report(message));
        let sent_count = cluster.sent.len();
        let batch = create_batch(6, 1, &[cluster.create_transfer()]);
        cluster.inject_to_all(6, Message::Batch(batch));
        cluster.run_to_phase(200);
        cluster.heal();
        for (from, to, message) in cluster.sent.split_off(sent_count) {
            if to.is_none() && is_report(&message) {
                cluster.inject_to_all(from, message);
            }
        }
        cluster.run_to_phase(990);
        let block_count = cluster.get_status(0).durable_height.0 - height.0;
        cluster.run_to_phase(600);
        assert_eq!(cluster.read_log(0).len(), 1);
        assert!((expected_count..=2).contains(&block_count));
        assert!(block_count == expected_count, "known issue");
    }
}

#[test]
fn no_notarize_vote_follows_a_nullify_vote() {
    for (delay_ms, expected_count) in [(300, 3), (500, 0)] {
        let mut cluster = Cluster::start_all(4);
        cluster.run_for(3500);
        let (leader, proposal) = cluster.intercept_proposal();
        let view = proposal.view;
        cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_)));
        cluster.run_for(delay_ms);
        let has_nullified = cluster
            .list_votes((leader + 1) % 4)
            .contains(&Subject::Nullify { view });
        assert_eq!(has_nullified, expected_count == 0);
        assert_eq!(cluster.count_votes_for(leader, proposal), expected_count);
        assert_eq!(cluster.get_status(0).view, view);
    }
}

#[test]
fn endorsed_cut_keeps_its_votes_when_a_finalization_ends_the_guard() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(3500);
    let (leader, parent) = cluster.intercept_proposal();
    let (view, proposal) = (parent.view, parent.compute_digest());
    let drop_votes = |_, _, message: &Message| !matches!(message, Message::Vote(_));
    cluster.set_filter(drop_votes);
    assert_eq!(cluster.count_votes_for(leader, parent), 6);
    let release_certificate = |cluster: &mut Cluster, subject| {
        cluster.inject_to_all(0, Message::Certificate(cluster.certify(subject)));
        cluster.run_for(20);
    };
    release_certificate(&mut cluster, Subject::Notarize { view, proposal });
    for view in (1..GUARD_AGE - 1).map(|offset| view.plus(offset)) {
        release_certificate(&mut cluster, Subject::Nullify { view });
    }
    assert!(cluster.get_status(0).is_guarded);

    // The leader's cut is endorsed, and then a batch that it omits passes the inclusion age.
    let batch = create_batch(6, 1, &[cluster.create_transfer()]);
    cluster.inject_to_all(6, Message::Batch(batch));
    cluster.run_for(420);
    release_certificate(&mut cluster, Subject::Finalize { view, proposal });
    let guarded_view = view.plus(GUARD_AGE - 1);
    for index in 0..7 {
        let is_expected = |vote: &Subject| matches!(vote, Subject::Notarize { view, .. } if *view == guarded_view);
        assert!(
            cluster.list_votes(index).iter().any(is_expected),
            "index={index}"
        );
    }
}
