//! Statements in a network of 49 validators, about batches that some of them have never seen.

use std::ops::Range;
use std::sync::Arc;

use morrow_types::*;

use crate::cluster::{Cluster, to_index};
use crate::lane_attacks::start_quorum;
use crate::messages::{create_batch, create_child, create_report};

const VALIDATOR_COUNT: usize = 49;
const LANE: usize = 48;
/// The last honest validator.
const TARGET: usize = 32;

/// Sends a chain of `length` empty batches to `holders`, and returns its tip.
fn send_chain(cluster: &mut Cluster, length: u64, holders: Range<usize>) -> BatchId {
    let first_index = get_first_index(cluster.get_status(0).view);
    let mut tip = BatchId::create_root(to_index(LANE));
    for index in first_index..first_index + length {
        let batch = create_child(tip, index, &[]);
        tip = batch.id;
        for holder in holders.clone() {
            cluster.inject(LANE, holder, Message::Batch(Arc::clone(&batch)));
        }
    }
    tip
}

/// Runs until the start of a view whose leader is in `leaders`.
fn wait_for_leader(cluster: &mut Cluster, leaders: Range<usize>) {
    cluster.run_until(|cluster| {
        cluster.get_now().unix_ms % 1000 == 300
            && (cluster.get_status(0).leader).is_some_and(|it| leaders.contains(&it.as_usize()))
    });
}

#[test]
fn reports_alone_convince_a_voter_that_holds_a_fork_or_nothing() {
    let (mut cluster, _) = start_quorum(VALIDATOR_COUNT);
    let holder_count = cluster
        .network
        .get_thresholds()
        .get_availability_threshold();
    wait_for_leader(&mut cluster, 0..holder_count);
    let (leader, mut proposal) = cluster.intercept_proposal();
    cluster.set_filter(|_, _, message| match message {
        Message::Report(report) => {
            report.available.is_empty() && report.compact.iter().all(|it| it.checksum.is_none())
        }
        message => !matches!(message, Message::ReportSnapshot(_)),
    });
    let tip = send_chain(&mut cluster, 1, 0..holder_count);
    let fork = create_batch(LANE, tip.index, &[cluster.create_transfer()]);
    cluster.inject(LANE, TARGET, Message::Batch(fork));
    proposal.cut = vec![tip];
    cluster.count_votes_for(leader, proposal.clone());
    assert_eq!(cluster.count_votes_for(leader, proposal), TARGET);
}

#[test]
fn validator_with_a_fork_orders_the_batch_that_the_others_hold() {
    assert_fork_holder_orders_tip(|tip, fork| vec![tip, fork]);
}

#[test]
fn validator_with_a_fork_orders_the_batch_whose_echo_hostile_peers_withhold() {
    assert_fork_holder_orders_tip(|_, fork| vec![fork]);
}

fn assert_fork_holder_orders_tip(list_hostile_echoes: fn(BatchId, BatchId) -> Vec<BatchId>) {
    let (mut cluster, hostile) = start_quorum(VALIDATOR_COUNT);
    let threshold = cluster
        .network
        .get_thresholds()
        .get_availability_threshold();
    let tip = send_chain(&mut cluster, 1, 0..threshold - hostile.len());
    let transfer = cluster.create_transfer();
    let fork = create_batch(LANE, tip.index, std::slice::from_ref(&transfer));
    let echoes = list_hostile_echoes(tip, fork.id);
    for from in hostile {
        cluster.inject_to_all(from, create_report(&[tip, fork.id], &echoes));
    }
    cluster.inject(LANE, TARGET, Message::Batch(fork));
    cluster.run_for(2_000);
    assert_eq!(
        cluster.get_status(TARGET).peers[LANE].lane_ordered_index,
        tip.index
    );
    assert!(!cluster.read_log(TARGET).contains(&transfer));
}

/// Its holders and the hostile validators are a quorum, so no validator finds it available.
#[test]
fn finalized_chain_that_was_never_available_is_fetched_in_parallel() {
    let (mut cluster, hostile) = start_quorum(VALIDATOR_COUNT);
    let holder_count = cluster.network.quorum - hostile.len();
    wait_for_leader(&mut cluster, holder_count..TARGET);
    let tip = send_chain(&mut cluster, 40, 0..holder_count);
    let (leader, mut proposal) = cluster.intercept_proposal();
    proposal.cut = vec![tip];
    let (view, digest) = (proposal.view, proposal.compute_digest());
    assert_eq!(cluster.count_votes_for(leader, proposal), holder_count);
    cluster.heal();
    let certificate = cluster.certify(Subject::Notarize {
        view,
        proposal: digest,
    });
    cluster.inject_to_all(LANE, Message::Certificate(certificate));
    // A round trip for each batch would take 800 ms.
    cluster.run_for(300);
    assert_eq!(
        cluster.get_status(TARGET).peers[LANE].lane_ordered_index,
        tip.index
    );
}

/// Returns a report of `id` by its tag.
fn create_tag(id: BatchId) -> Report {
    let (key, mut held) = (TagKey::new([1; 16]), PositionSet::default());
    held.push_position(&id);
    let compact = CompactStatements {
        key,
        held: Arc::new(held),
        tags: vec![key.compute_tag(&id.digest)],
        ..CompactStatements::default()
    };
    Report {
        compact: Some(compact),
        ..Report::default()
    }
}

#[test]
fn false_matches_do_not_replace_the_signature_check() {
    let (mut cluster, hostile) = start_quorum(VALIDATOR_COUNT);
    let mut bytes = cluster.create_transfer().to_ref().as_bytes().to_vec();
    let signature_offset = bytes.len() - 64;
    bytes[signature_offset] ^= 1;
    let index = get_first_index(cluster.get_status(0).view);
    let batch = create_batch(LANE, index, &[Transfer::decode(bytes.into()).unwrap()]);
    for from in hostile.chain(0..8) {
        cluster.inject(from, TARGET, Message::Report(create_tag(batch.id).into()));
    }
    cluster.inject(LANE, TARGET, Message::Batch(batch));
    cluster.run_for(500);
    assert_eq!(
        cluster.get_status(TARGET).peers[LANE].offenses,
        [Offense::InvalidBatch]
    );
}

#[test]
fn malformed_compact_statements_are_attributed() {
    let (mut cluster, hostile) = start_quorum(VALIDATOR_COUNT);
    let create_report = |lane| create_tag(BatchId::create_root(to_index(lane)));
    let mut without_tag = create_report(0);
    without_tag.compact.as_mut().unwrap().tags.clear();
    for (from, report) in hostile.zip([create_report(VALIDATOR_COUNT), without_tag]) {
        cluster.inject(from, TARGET, Message::Report(report.into()));
        assert_eq!(
            cluster.get_status(TARGET).peers[from].offenses,
            [Offense::MalformedMessage]
        );
    }
}

#[test]
fn holders_exchange_no_digest_although_they_need_echoes() {
    let (mut cluster, hostile) = start_quorum(VALIDATOR_COUNT);
    cluster.sent.clear();
    cluster.measure_receipt_ms(0);
    let mut echo_count = 0;
    for (_, to, message) in &cluster.sent {
        assert_ne!(*message, Message::GetReports);
        if let Message::Report(report) = message
            && !hostile.contains(&to.unwrap())
        {
            assert_eq!((report.held.len(), report.available.len()), (0, 0));
            echo_count += report.compact.as_ref().unwrap().available.count_positions();
        }
    }
    assert!(echo_count >= TARGET * TARGET, "echo_count={echo_count}");
}

#[test]
fn tags_of_an_earlier_process_make_no_batch_available() {
    for has_restarted in [false, true] {
        let mut cluster = Cluster::new(VALIDATOR_COUNT, Parameters::default());
        cluster.start(TARGET);
        let batch = create_batch(LANE, 1, &[]);
        for from in 0..TARGET {
            let report = Report {
                number: Some(0),
                ..create_tag(batch.id)
            };
            cluster.inject(from, TARGET, Message::Report(report.into()));
            let report = Report {
                number: Some(if has_restarted { 1 << 60 } else { 1 }),
                ..Report::default()
            };
            cluster.inject(from, TARGET, Message::Report(report.into()));
        }
        cluster.run_for(1_000);
        cluster.inject(LANE, TARGET, Message::Batch(batch));
        cluster.run_for(1_000);
        let echoes = cluster.list_statements(TARGET, |report| &report.available);
        assert_eq!(echoes.is_empty(), has_restarted);
    }
}
