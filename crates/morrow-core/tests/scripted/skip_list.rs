use morrow_core::{AbandonCause, Event, ViewStage};
use morrow_types::*;

use crate::cluster::{Cluster, to_index};

/// Returns the first and the end view of each listing of `index` at validator 0.
fn list_listings(cluster: &Cluster, index: usize) -> Vec<(View, View)> {
    let to_listing = |event: &Event| match *event {
        Event::ProposerListed {
            proposer,
            view,
            end,
        } if proposer == to_index(index) => Some((view, end)),
        _ => None,
    };
    cluster.nodes[0]
        .events
        .iter()
        .filter_map(to_listing)
        .collect()
}

fn drop_proposals(cluster: &mut Cluster, proposer: usize) {
    cluster.set_filter(move |from, _, message| {
        from != proposer || !matches!(message, Message::Propose { .. })
    });
}

fn is_skipped(cluster: &Cluster, index: usize) -> bool {
    cluster.get_status(0).peers[index].is_skipped
}

fn list_abandon_causes(cluster: &Cluster) -> Vec<AbandonCause> {
    let to_cause = |event: &Event| match *event {
        Event::View {
            stage: ViewStage::Abandoned { cause, .. },
            ..
        } => Some(cause),
        _ => None,
    };
    cluster.nodes[0]
        .events
        .iter()
        .filter_map(to_cause)
        .collect()
}

#[test]
fn silent_proposer_costs_one_timeout_and_is_then_skipped() {
    let mut cluster = Cluster::start_all(4);
    drop_proposals(&mut cluster, 3);
    cluster.run_until(|cluster| is_skipped(cluster, 3));
    assert_eq!(
        list_abandon_causes(&cluster)
            .iter()
            .filter(|cause| matches!(cause, AbandonCause::Timeout(_)))
            .count(),
        1
    );
    cluster.nodes[0].events.clear();
    for _ in 0..30 {
        assert!(cluster.measure_receipt_ms(0) < 1100);
    }
    let causes = list_abandon_causes(&cluster);
    assert!(
        causes.len() > 3 && causes.iter().all(|cause| *cause == AbandonCause::Listed),
        "{causes:?}"
    );
    assert!((0..3).all(|index| !is_skipped(&cluster, index)));
}

#[test]
fn term_grows_to_its_limit_expires_and_is_forgotten() {
    let mut cluster = Cluster::new(4, Parameters::default());
    cluster.timing.first_skip_views = 4;
    cluster.timing.max_skip_views = 40;
    (0..4).for_each(|index| cluster.start(index));
    drop_proposals(&mut cluster, 3);
    for _ in 0..4 {
        cluster.run_until(|cluster| !is_skipped(cluster, 3));
        cluster.run_until(|cluster| is_skipped(cluster, 3));
    }
    let listings = list_listings(&cluster, 3);
    assert_eq!(
        Vec::from_iter(listings.iter().map(|(view, end)| end.0 - view.0)),
        [4, 32, 40, 40]
    );
    cluster.heal();
    cluster.run_until(|cluster| !is_skipped(cluster, 3));
    assert_eq!(cluster.get_status(0).view, listings[3].1);

    cluster.nodes[0].events.clear();
    cluster.sent.clear();
    cluster.run_for(45_000);
    assert!(
        cluster
            .iter_sent(3)
            .any(|message| matches!(message, Message::Propose { .. }))
    );
    assert_eq!(list_abandon_causes(&cluster), []);
    drop_proposals(&mut cluster, 3);
    cluster.run_until(|cluster| is_skipped(cluster, 3));
    let (view, end) = list_listings(&cluster, 3)[0];
    assert_eq!(end, view.plus(4));
}

#[test]
fn oldest_listing_ends_when_more_than_half_would_be_skipped() {
    let mut cluster = Cluster::start_all(7);
    for proposer in 1..=5 {
        drop_proposals(&mut cluster, proposer);
        cluster.run_until(|cluster| is_skipped(cluster, proposer));
    }
    assert_eq!(
        Vec::from_iter((0..7).filter(|index| is_skipped(&cluster, *index))),
        [3, 4, 5]
    );
}

#[test]
fn listing_from_a_local_delay_ends_when_a_quorum_votes_for_the_proposer() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2500);
    cluster.run_until(|cluster| cluster.get_status(0).leader == to_index(3));
    cluster.run_to_phase(900);
    cluster.set_filter(|_, to, message| match message {
        Message::Vote(Vote {
            subject: Subject::Finalize { .. },
            ..
        })
        | Message::Certificate(_) => to != 0,
        _ => true,
    });
    cluster.run_for(500);
    assert!(is_skipped(&cluster, 3) && !cluster.get_status(1).peers[3].is_skipped);
    cluster.heal();
    cluster.run_until(|cluster| !is_skipped(cluster, 3));
    assert!(cluster.get_status(0).view < list_listings(&cluster, 3)[0].1);
}

#[test]
fn prompt_finalization_of_the_next_view_does_not_excuse_a_timeout() {
    let mut cluster = Cluster::start_all(7);
    cluster.run_for(500);
    let (leader, _) = cluster.intercept_proposal();
    cluster.run_for(900);
    assert!(cluster.get_status((leader + 1) % 7).peers[leader].is_skipped);
}
