//! Long chains of finalized proposals whose blocks are not durable.

use std::sync::Arc;

use morrow_core::Event;
use morrow_crypto::Digest;
use morrow_types::*;

use crate::cluster::{Cluster, to_index};

const HOSTILE: usize = 2;
const RETURNING: usize = 3;

#[test]
fn returning_validator_fetches_a_long_finalized_chain_in_few_round_trips() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(3000);
    cluster.set_filter(|from, to, message| {
        let is_stored_vote =
            matches!(message, Message::Vote(vote) if vote.subject.get_view().is_none());
        let is_withheld = is_stored_vote && [from, to].contains(&HOSTILE);
        !is_withheld && ![from, to].contains(&RETURNING)
    });
    cluster.run_for(200_000);
    cluster.cut_power(HOSTILE);
    let status = cluster.get_status(0);
    let missed_view_count = status.finalized_view.0 - cluster.get_status(RETURNING).view.0;
    assert!(missed_view_count > 150, "{missed_view_count}");

    cluster.heal();
    cluster.run_until(|it| it.get_status(RETURNING).finalized_view >= status.finalized_view);
    let started_ms = cluster.get_now().unix_ms;
    let height = status.durable_height.plus(100);
    cluster.run_until(|it| it.get_status(RETURNING).durable_height >= height);
    // One round trip of 20 ms for each proposal would take over 3 s.
    let elapsed_ms = cluster.get_now().unix_ms - started_ms;
    assert!(elapsed_ms < 2000, "elapsed_ms={elapsed_ms}");
}

/// Starts validator 0 alone, and gives it the finalization of a chain of `length` proposals on the
/// genesis block. Returns that chain, highest view first.
fn start_with_finalization(length: u64, tip_count: usize) -> (Cluster, Vec<Arc<Proposal>>) {
    let mut cluster = Cluster::new(4, Parameters::default());
    cluster.start(0);
    let (mut chain, mut parent) = (Vec::new(), cluster.network.id);
    for view in (1..=length).map(View) {
        let proposal = Proposal {
            cut: vec![BatchId::create_root(to_index(1)); tip_count],
            version: ProposalVersion::CURRENT,
            view,
            parent_view: view.minus(1),
            parent,
            timestamp_ms: cluster.get_now().unix_ms,
            witnessed_ms: cluster.get_now().unix_ms,
            seed: cluster.network.initial_seed,
        };
        parent = proposal.compute_digest();
        chain.insert(0, Arc::new(proposal));
    }
    let subject = Subject::Finalize {
        view: View(length),
        proposal: parent,
    };
    cluster.inject(1, 0, Message::Certificate(cluster.certify(subject)));
    (cluster, chain)
}

/// Returns the recipient and the view of the latest `GetAncestors`.
fn get_latest_request(cluster: &Cluster) -> (usize, View) {
    let to_request = |(_, to, message): &(_, Option<usize>, Message)| match message {
        Message::GetAncestors { view, .. } => Some((to.unwrap(), *view)),
        _ => None,
    };
    cluster.sent.iter().rev().find_map(to_request).unwrap()
}

fn inject_chain(cluster: &mut Cluster, from: usize, chain: &[Arc<Proposal>]) {
    cluster.inject(from, 0, Message::Ancestors(Arc::new(chain.to_vec())));
}

#[test]
fn short_forged_or_unrequested_chain_is_ignored() {
    let (mut cluster, chain) = start_with_finalization(40, 0);
    let has_sequenced = |cluster: &Cluster| {
        (cluster.nodes[0].events.iter()).any(|event| matches!(event, Event::Sequenced { .. }))
    };
    let (source, _) = get_latest_request(&cluster);
    inject_chain(&mut cluster, source % 3 + 1, &chain);
    for length in [0, 1, 39] {
        inject_chain(&mut cluster, source, &chain[..length]);
    }
    for index in [0, 20, 39] {
        let mut forged = chain.clone();
        Arc::make_mut(&mut forged[index]).timestamp_ms += 1;
        inject_chain(&mut cluster, source, &forged);
    }
    let is_first_request = |message: &Message| match message {
        Message::GetProposal { view, .. } | Message::GetAncestors { view, .. } => *view == View(40),
        _ => true,
    };
    assert!(cluster.iter_sent(0).all(is_first_request) && !has_sequenced(&cluster));
    inject_chain(&mut cluster, source, &chain);
    assert!(has_sequenced(&cluster));
}

#[test]
fn answer_ends_at_the_base_view_or_at_a_limit() {
    // With 150 tips, 21 cuts reach 128 KiB.
    for (tip_count, max_length) in [(0, 64), (150, 21)] {
        let (mut cluster, chain) = start_with_finalization(100, tip_count);
        for part in chain.chunks(max_length).take(2) {
            let (source, view) = get_latest_request(&cluster);
            assert_eq!(view, part[0].view);
            inject_chain(&mut cluster, source, part);
        }
        let mut request_chain = |digest: Digest, base_view| {
            cluster.sent.clear();
            let request = Message::GetAncestors {
                view: View(100),
                digest,
                base_view: View(base_view),
            };
            cluster.inject(1, 0, request);
            cluster.iter_sent(0).find_map(|message| match message {
                Message::Ancestors(proposals) => Some(proposals.to_vec()),
                _ => None,
            })
        };
        let digest = chain[0].compute_digest();
        assert_eq!(request_chain(digest, 0).unwrap(), chain[..max_length]);
        assert_eq!(request_chain(digest, 90).unwrap(), chain[..10]);
        assert_eq!(request_chain(digest, u64::MAX), None);
        assert_eq!(request_chain(Digest::ZERO, 0), None);
    }
}

fn has_proposal(cluster: &mut Cluster, proposal: &Arc<Proposal>) -> bool {
    let (view, digest) = (proposal.view, proposal.compute_digest());
    cluster.inject(1, 0, Message::GetProposal { view, digest });
    let expected = Message::Proposal(Arc::clone(proposal));
    cluster.iter_sent(0).any(|message| *message == expected)
}

#[test]
fn unlinked_chain_stores_nothing_and_another_peer_is_asked() {
    let (mut cluster, chain) = start_with_finalization(40, 0);
    let (source, _) = get_latest_request(&cluster);
    let mutations: [fn(&mut Vec<Arc<Proposal>>); 6] = [
        |chain| chain.reverse(),
        |chain| chain.swap(20, 21),
        |chain| drop(chain.remove(20)),
        |chain| *chain = vec![Arc::clone(&chain[0]); 64],
        |chain| Arc::make_mut(&mut chain[1]).parent_view = View(0),
        |chain| Arc::make_mut(&mut chain[1]).parent_view = View(u64::MAX),
    ];
    for mutate_chain in mutations {
        let mut forged = chain.clone();
        mutate_chain(&mut forged);
        inject_chain(&mut cluster, source, &forged);
        assert!(!forged.iter().any(|it| has_proposal(&mut cluster, it)));
    }
    (1..4).for_each(|from| cluster.inject(from, 0, Message::Probe(0)));
    cluster.run_until(|cluster| get_latest_request(cluster).0 != source);
    let (source, _) = get_latest_request(&cluster);
    inject_chain(&mut cluster, source, &chain);
    assert!(chain.iter().all(|it| has_proposal(&mut cluster, it)));
}

#[test]
fn oversized_or_repeated_answer_stores_only_the_requested_proposals() {
    for (tip_count, max_length) in [(0, 64), (150, 21)] {
        let (mut cluster, chain) = start_with_finalization(100, tip_count);
        for from in [1, 2, 3, 1, 2, 3] {
            inject_chain(&mut cluster, from, &chain);
        }
        assert!(has_proposal(&mut cluster, &chain[max_length - 1]));
        assert!(!has_proposal(&mut cluster, &chain[max_length]));
        let (source, view) = get_latest_request(&cluster);
        assert_eq!(view, chain[max_length].view);
        inject_chain(&mut cluster, source, &chain[max_length..]);
        assert!(has_proposal(&mut cluster, &chain[max_length]));
    }
}

#[test]
fn chain_without_an_open_request_is_ignored() {
    // Up to 8 views are fetched only with `GetProposal`.
    let (mut cluster, chain) = start_with_finalization(8, 0);
    (1..4).for_each(|from| inject_chain(&mut cluster, from, &chain));
    assert!(!chain.iter().any(|it| has_proposal(&mut cluster, it)));
}

#[test]
fn flood_of_ancestor_requests_uses_only_the_budget_of_its_sender() {
    let (mut cluster, chain) = start_with_finalization(100, 0);
    let (source, view) = get_latest_request(&cluster);
    inject_chain(&mut cluster, source, &chain);
    let digest = chain[0].compute_digest();
    let mut count_answers = |from, view, request_count| {
        cluster.sent.clear();
        let base_view = View(0);
        for _ in 0..request_count {
            cluster.inject(
                from,
                0,
                Message::GetAncestors {
                    view,
                    digest,
                    base_view,
                },
            );
        }
        let is_answer = |message: &&Message| matches!(message, Message::Ancestors(_));
        cluster.iter_sent(0).filter(is_answer).count()
    };
    // A request costs 128 KiB, and answers leave until 16 MiB of the budget are used.
    let answer_count = count_answers(2, view, 10_000);
    assert!(
        (100..=128).contains(&answer_count),
        "answer_count={answer_count}"
    );
    for wrong_view in [View(0), view.minus(1), View(u64::MAX)] {
        assert_eq!(count_answers(3, wrong_view, 1), 0);
    }
    assert_eq!(count_answers(3, view, 1), 1);
}
