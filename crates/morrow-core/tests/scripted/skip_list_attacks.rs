//! Hostile validators that try to clear the skip list, stay off it, or put honest ones on it.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use morrow_core::{Event, GUARD_AGE, elect_committee};
use morrow_types::*;

use crate::cluster::Cluster;

/// Returns the first two ranks of `view`. Tests use it only to skip to a view that suits the attack.
fn compute_committee(cluster: &Cluster, view: View) -> Vec<usize> {
    let view = view.minus(1);
    let seed = cluster.certify(Subject::Nullify { view }).signature.seed;
    let committee = elect_committee(&seed.unwrap(), cluster.nodes.len(), 2);
    committee.iter().map(|member| member.as_usize()).collect()
}

/// Returns the next view that follows an honest leader's, and begins five views with hostile leaders.
fn find_hostile_run(cluster: &Cluster, after: View, hostile: &Range<usize>) -> View {
    let is_hostile = |view| hostile.contains(&compute_committee(cluster, View(view))[0]);
    let mut views = after.0 + 2..;
    let first =
        views.find(|view| !is_hostile(view - 1) && (*view..view + GUARD_AGE).all(is_hostile));
    View(first.unwrap())
}

fn run_to_view(cluster: &mut Cluster, view: View) {
    while cluster.get_status(0).view < view {
        cluster.run_for(1);
    }
}

fn count_listers(cluster: &Cluster, observers: Range<usize>, proposer: usize) -> usize {
    let is_listed = |observer: &usize| cluster.get_status(*observer).peers[proposer].is_skipped;
    observers.filter(is_listed).count()
}

const MUTED: usize = 6;
const HOSTILE: Range<usize> = 7..10;

/// Returns a network of 10 that has just entered a guarded view with a listed rank 0 and an honest
/// rank 1, and a withheld finalization that ends the guard. Validators 8 and 9 are listed.
fn start_guarded_view() -> (Cluster, View, Message) {
    // Thousands of views pass before the election suits the attack.
    let parameters = Parameters {
        block_interval_ms: 100,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(10, parameters);
    (0..10).for_each(|index| cluster.start(index));
    cluster.job_duration = Duration::from_millis(2);
    let mut first_view = View(60);
    loop {
        first_view = find_hostile_run(&cluster, first_view, &HOSTILE);
        let committee = compute_committee(&cluster, first_view.plus(GUARD_AGE - 1));
        if compute_committee(&cluster, first_view)[0] == 7 && committee[0] > 7 && committee[1] < 7 {
            break;
        }
    }
    let guarded_view = first_view.plus(GUARD_AGE - 1);
    cluster.set_filter(move |from, to, message| {
        let subject = match message {
            _ if !HOSTILE.contains(&from) => return true,
            Message::Propose { .. } if from != 7 => return false,
            _ if to >= MUTED => return to != MUTED,
            Message::Vote(vote) => vote.subject,
            Message::Certificate(certificate) => certificate.subject,
            Message::RestartAnswer(_) => return false,
            _ => return true,
        };
        match subject {
            Subject::Finalize { view, .. } => view < first_view,
            _ => subject.get_view() != Some(guarded_view),
        }
    });
    run_to_view(&mut cluster, guarded_view);
    cluster.run_until(|cluster| (0..7).all(|index| cluster.get_status(index).is_guarded));
    let is_withheld = |message: &&Message| {
        matches!(message, Message::Certificate(certificate)
            if matches!(certificate.subject, Subject::Finalize { view, .. } if view == first_view))
    };
    let finalization = cluster.iter_sent(7).find(is_withheld).unwrap().clone();
    assert_eq!(
        [8, 9].map(|index| count_listers(&cluster, 0..6, index)),
        [6, 6]
    );
    (cluster, guarded_view, finalization)
}

fn send_hostile_nullify_votes(cluster: &mut Cluster, view: View) {
    for from in HOSTILE {
        let vote = Message::Vote(cluster.sign_vote(from, Subject::Nullify { view }));
        (0..MUTED).for_each(|to| cluster.inject(from, to, vote.clone()));
    }
}

/// Every message between honest validators arrives in order, and within 0.6Δ.
#[test]
fn hostile_validators_cannot_clear_the_skip_list() {
    const RELAY: usize = 5;
    let (mut cluster, view, finalization) = start_guarded_view();
    let delayed = Rc::new(RefCell::new(Vec::new()));
    let (queue, mut nullify_recipients) = (Rc::clone(&delayed), Vec::new());
    cluster.set_filter(move |from, to, message| {
        let is_delayed =
            (from == MUTED && to != RELAY) || (from == RELAY && nullify_recipients.contains(&to));
        if from == RELAY
            && matches!(message, Message::Vote(vote) if vote.subject == Subject::Nullify { view })
        {
            nullify_recipients.push(to);
        }
        if is_delayed {
            queue.borrow_mut().push((from, to, message.clone()));
        }
        !is_delayed && !HOSTILE.contains(&from)
    });
    send_hostile_nullify_votes(&mut cluster, view);
    cluster.inject(7, MUTED, finalization);
    cluster.run_for(60);
    cluster.heal();
    for (from, to, message) in delayed.take() {
        cluster.inject(from, to, message);
    }
    cluster.run_for(300);
    let lister_counts = [8, 9].map(|index| count_listers(&cluster, 0..6, index));
    assert_eq!(lister_counts, [6, 6], "guarded view={view:?}");
}

#[test]
fn finalization_that_ends_the_guard_lists_no_honest_member() {
    for release_ms in [0, 10, 20, 30] {
        let (mut cluster, view, finalization) = start_guarded_view();
        // No later view is finalized before the member's deadline.
        cluster.set_filter(move |from, _, message| {
            !HOSTILE.contains(&from)
                && !matches!(message, Message::Ready(other) if *other > view)
                && !matches!(message, Message::Vote(vote) if vote.subject.get_view() > Some(view))
        });
        send_hostile_nullify_votes(&mut cluster, view);
        cluster.run_for(release_ms);
        cluster.inject(7, MUTED, finalization);
        cluster.run_for(900);
        // The filter fails the turns of later views.
        let is_wrong = |event: &&Event| {
            matches!(event, Event::ProposerAccused { proposer, view: accused_view }
            if proposer.as_usize() < 7 && *accused_view <= view)
        };
        let mut events = cluster.nodes[..7].iter().flat_map(|node| &node.events);
        assert_eq!(events.find(is_wrong), None);
    }
}

/// Before each of its turns, the member sends one heartbeat to one more honest validator.
#[test]
fn hostile_member_stalls_only_one_guarded_view_per_term() {
    let mut cluster = Cluster::new(7, Parameters::default());
    (0..5).for_each(|index| cluster.start(index));
    cluster.run_for(5000);
    let (mut first_view, mut stalls) = (cluster.get_status(0).view, Vec::new());
    while stalls.len() < 4 {
        first_view = find_hostile_run(&cluster, first_view, &(5..7));
        let view = first_view.plus(GUARD_AGE - 1);
        if compute_committee(&cluster, view)[0] != 6 {
            continue;
        }
        run_to_view(&mut cluster, first_view);
        cluster.inject(6, stalls.len(), Message::Heartbeat(Progress::default()));
        run_to_view(&mut cluster, view);
        let entered_ms = cluster.get_now().unix_ms;
        run_to_view(&mut cluster, view.plus(1));
        let duration_ms = cluster.get_now().unix_ms - entered_ms;
        stalls.push((view.0, duration_ms, count_listers(&cluster, 0..5, 6)));
    }
    assert!(
        stalls.iter().filter(|stall| stall.1 >= 300).count() <= 1,
        "(view, duration_ms, lister_count)={stalls:?}"
    );
}

#[test]
fn leader_that_discards_its_block_after_learning_the_seed_is_listed() {
    let mut cluster = Cluster::start_all(7);
    cluster.set_filter(|from, to, _| from != 6 || to != 4);
    cluster.run_for(4000);
    cluster.run_until(|cluster| {
        cluster.get_now().unix_ms % 1000 == 500
            && cluster.get_status(0).leader.unwrap().as_usize() == 6
    });
    let view = cluster.get_status(0).view;
    cluster.set_filter(|from, to, message| {
        from < 5 || to >= 5 || (to != 4 && matches!(message, Message::Propose { .. }))
    });
    // The coalition holds the notarization, and so the seed.
    cluster.run_until(|cluster| cluster.get_status(6).view > view);
    assert_eq!(cluster.get_status(0).view, view);
    for from in 5..7 {
        let vote = Message::Vote(cluster.sign_vote(from, Subject::Nullify { view }));
        (0..5).for_each(|to| cluster.inject(from, to, vote.clone()));
    }
    cluster.run_for(900);
    assert!((cluster.list_certified(0)).contains(&Subject::Nullify { view }));
    assert_eq!(count_listers(&cluster, 0..4, 6), 4);
}

/// Messages take 0.6Δ, and the block interval is 200 ms.
#[test]
fn listing_is_not_renewed_after_a_restart_when_delays_are_within_the_bound() {
    let parameters = Parameters {
        block_interval_ms: 200,
        ..Parameters::default()
    };
    let mut cluster = Cluster::new(7, parameters);
    (0..5).for_each(|index| cluster.start(index));
    cluster.run_for(4000);
    cluster.set_filter(|from, _, message| from != 4 || !matches!(message, Message::Propose { .. }));
    cluster.run_until(|cluster| count_listers(cluster, 0..4, 4) == 4);
    cluster.cut_power(0);
    cluster.start(0);
    let in_flight = Rc::new(RefCell::new(Vec::new()));
    let queue = Rc::clone(&in_flight);
    cluster.run_for(2000);
    assert_eq!(count_listers(&cluster, 0..4, 4), 4);
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.events.clear());
    cluster.set_filter(move |from, to, message| {
        queue.borrow_mut().push((from, to, message.clone()));
        false
    });
    let mut pending = std::collections::VecDeque::from(vec![Vec::new(); 59]);
    for _ in 0..30_000 {
        cluster.run_for(1);
        pending.push_back(in_flight.take());
        for (from, to, message) in pending.pop_front().unwrap() {
            cluster.inject(from, to, message);
        }
    }
    let mut events = cluster.nodes.iter().flat_map(|node| &node.events);
    assert!(!events.any(
        |event| matches!(event, Event::ProposerAccused { proposer, .. } if proposer.as_usize() < 5)
    ));
}

/// Each honest validator gets other accusations and other valid votes, for past and future views.
/// Validator 0 restarts meanwhile, and is the third fault.
#[test]
fn inconsistent_accusations_and_votes_list_no_honest_validator_across_restarts() {
    let mut cluster = Cluster::start_all(10);
    cluster.run_for(4000);
    for step in 0..1500_u64 {
        let proposal = morrow_crypto::hash_parts(&[&step.to_le_bytes()]);
        let draws = proposal.0.map(u64::from);
        let (from, to) = (8 + draws[0] as usize % 2, draws[1] as usize % 8);
        let current_view = cluster.get_status(1).view;
        let draw_view = |draw: u64| match draw % 16 {
            0 => View(u64::MAX),
            offset => current_view.plus(offset).minus(6),
        };
        let (view, rank) = (draw_view(draws[2]), draws[3] as u8 % 4);
        let subjects = [
            Subject::Nullify { view },
            Subject::Notarize { view, proposal },
            Subject::Finalize { view, proposal },
            Subject::Endorse {
                view,
                rank,
                proposal,
            },
            Subject::Close { view, rank },
        ];
        let vote = cluster.sign_vote(from, subjects[draws[4] as usize % subjects.len()]);
        cluster.inject(from, to, Message::Vote(vote));
        let accusations =
            (cluster.network.iter_validators().zip(&draws[5..])).map(|(proposer, draw)| {
                Accusation {
                    view: draw_view(*draw),
                    proposer,
                }
            });
        let message = Message::Accusations(Vec::from_iter(accusations).into());
        cluster.inject(from, to, message);
        if step % 211 == 0 {
            cluster.cut_power(0);
            cluster.start(0);
        }
        cluster.run_for(30);
    }
    assert!(cluster.get_status(1).durable_height >= Height(45));
    for proposer in 1..8 {
        assert_eq!(
            count_listers(&cluster, 0..8, proposer),
            0,
            "proposer={proposer}"
        );
    }
}
