//! What voters do with a cut that omits a batch, or that comes too late.

use morrow_types::*;

use crate::cluster::Cluster;
use crate::messages::create_batch;

/// Sends a batch at `phase_ms`, and then an empty cut at the tick. Returns that cut's vote count.
fn censor_batch(cluster: &mut Cluster, phase_ms: u64) -> usize {
    cluster.run_for(3000 + phase_ms);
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
    assert_eq!(censor_batch(&mut cluster, 50), 0);
    cluster.run_to_phase(600);
    assert_eq!(cluster.read_log(0).len(), 1);
}

#[test]
fn block_that_omits_a_recent_batch_is_followed_at_once_by_one_extra_block() {
    let mut cluster = Cluster::start_all(7);
    assert_eq!(censor_batch(&mut cluster, 800), 6);
    // The next short tick is at 250.
    cluster.run_to_phase(200);
    assert_eq!(cluster.read_log(0).len(), 1);
    let height = cluster.get_status(0).durable_height;
    cluster.run_to_phase(990);
    assert_eq!(cluster.get_status(0).durable_height, height);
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
