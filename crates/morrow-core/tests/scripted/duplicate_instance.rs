use morrow_core::Event;
use morrow_storage::MemoryDisk;
use morrow_types::*;

use crate::cluster::{Cluster, Process};

/// Starts a second process of validator 0 on an empty disk, and returns the first.
fn start_duplicate_instance(cluster: &mut Cluster) -> Option<Process> {
    let first = cluster.nodes[0].process.take();
    cluster.nodes[0].disk = MemoryDisk::new();
    cluster.start(0);
    first
}

/// The two processes take the connections from each other in turn.
fn alternate_processes(cluster: &mut Cluster, other: &mut Option<Process>) {
    for _ in 0..10 {
        cluster.run_for(600);
        std::mem::swap(&mut cluster.nodes[0].process, other);
    }
}

#[test]
fn both_processes_learn_of_a_duplicate_instance_without_any_vote_of_it() {
    let mut cluster = Cluster::start_all(4);
    cluster.set_filter(|from, _, message| from != 0 || !matches!(message, Message::Vote(_)));
    cluster.run_for(2500);
    let mut other = start_duplicate_instance(&mut cluster);
    alternate_processes(&mut cluster, &mut other);
    assert!(cluster.get_status(0).has_duplicate_instance);
    cluster.nodes[0].process = other;
    assert!(cluster.get_status(0).has_duplicate_instance);
    let events = cluster.nodes[0].events.iter();
    assert_eq!(
        events
            .filter(|event| matches!(event, Event::DuplicateInstanceDetected { .. }))
            .count(),
        2
    );
    assert!(!cluster.get_status(1).has_duplicate_instance);
}

fn get_run_id(cluster: &Cluster, index: usize) -> RunId {
    let to_run_id = |(from, _, message): &(usize, _, Message)| match message {
        Message::HealthQuery { claim, .. } if *from == index => Some(claim.run_id),
        _ => None,
    };
    cluster.sent.iter().rev().find_map(to_run_id).unwrap()
}

#[test]
fn peers_cannot_forge_reflect_or_replay_a_duplicate_instance_proof() {
    let mut cluster = Cluster::start_all(4);
    cluster.run_for(2500);
    let first_run_id = get_run_id(&cluster, 0);
    cluster.inject(1, 0, Message::DuplicateInstanceChallenge([1; 16]));
    cluster.cut_power(0);
    cluster.start(0);
    cluster.run_for(2500);
    let run_id = get_run_id(&cluster, 0);
    cluster.inject(1, 0, Message::DuplicateInstanceChallenge(run_id));
    cluster.inject(1, 2, Message::DuplicateInstanceChallenge(run_id));
    for _ in 0..100 {
        cluster.inject(2, 0, Message::DuplicateInstanceChallenge(first_run_id));
    }
    let to_shares = |(_, _, message): &(_, _, Message)| match message {
        Message::DuplicateInstanceProof { shares, .. } => Some(shares.clone()),
        _ => None,
    };
    let signatures: Vec<_> = cluster.sent.iter().filter_map(to_shares).collect();
    assert_eq!(signatures.len(), 3);
    for shares in signatures {
        cluster.inject(1, 0, Message::DuplicateInstanceProof { run_id, shares });
        cluster.run_for(2500);
    }
    assert!(!cluster.get_status(0).has_duplicate_instance);
}

#[test]
fn duplicate_instance_is_reported_for_as_long_as_it_runs() {
    let mut cluster = Cluster::start_all(4);
    cluster.set_filter(|from, _, message| from != 0 || !matches!(message, Message::Vote(_)));
    let mut other = start_duplicate_instance(&mut cluster);
    for _ in 0..25 {
        alternate_processes(&mut cluster, &mut other);
        assert!(cluster.get_status(0).has_duplicate_instance);
    }
    cluster.run_for(65_000);
    assert!(!cluster.get_status(0).has_duplicate_instance);
}
