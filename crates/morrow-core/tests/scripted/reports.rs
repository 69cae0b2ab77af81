use std::sync::Arc;

use morrow_types::*;

use crate::cluster::{Cluster, to_index};
use crate::messages::{create_child, create_report};

#[test]
fn snapshot_replaces_lost_reports() {
    let mut cluster = Cluster::new(4, Parameters::default());
    (0..3).for_each(|index| cluster.start(index));
    cluster.run_for(4100);
    cluster.measure_receipt_ms(0);
    cluster.sent.clear();
    cluster.set_filter(|_, _, message| !matches!(message, Message::Report(_)));
    let transfer = cluster.create_transfer();
    let ticket = cluster.submit(0, &transfer);
    cluster.run_for(2000);
    cluster.set_filter(|_, _, message| !matches!(message, Message::ReportSnapshot(_)));
    cluster.run_for(3000);
    assert_eq!(cluster.answers.get(&ticket), None);
    cluster.heal();
    cluster.run_for(2000);
    assert_eq!(cluster.read_log(2).last(), Some(&transfer));
    assert_eq!(cluster.list_statements(1, |report| &report.held).len(), 1);

    cluster.sent.clear();
    cluster.measure_receipt_ms(0);
    assert!(
        cluster
            .sent
            .iter()
            .all(|(_, _, message)| *message != Message::GetReports)
    );
}

#[test]
fn ancestors_of_an_available_batch_are_echoed_with_it() {
    let mut cluster = Cluster::new(7, Parameters::default());
    cluster.start(0);
    let (mut tip, mut chain) = (BatchId::create_root(to_index(6)), Vec::new());
    for index in [1, 2, 5] {
        let batch = create_child(tip, index, &[]);
        cluster.inject(6, 0, Message::Batch(Arc::clone(&batch)));
        tip = batch.id;
        chain.push(tip);
    }
    for from in 1..=cluster.network.get_honest_threshold() {
        assert_eq!(cluster.list_statements(0, |report| &report.available), []);
        cluster.inject(from, 0, create_report(&[], &[tip]));
        cluster.run_for(500);
    }
    let mut echoes = cluster.list_statements(0, |report| &report.available);
    echoes.sort();
    assert_eq!(echoes, chain);
}

/// Every honest statement is that distant for a validator that has missed a lease of views.
#[test]
fn snapshot_is_requested_after_a_block_drops_a_distant_statement() {
    for (is_distant, is_echo) in [(false, false), (true, false), (true, true)] {
        let mut cluster = Cluster::new(4, Parameters::default());
        (0..3).for_each(|index| cluster.start(index));
        cluster.run_for(4100);
        let view_count = cluster.network.get_lease_views() * (1 + u64::from(is_distant));
        let ids = [BatchId {
            index: get_max_index(cluster.get_status(0).view.plus(view_count)),
            ..BatchId::create_root(to_index(3))
        }];
        let (held, available) = ids.split_at(usize::from(!is_echo));
        let snapshot = Report {
            number: Some(0),
            held: held.to_vec(),
            available: available.to_vec(),
            compact: None,
        };
        cluster.inject(3, 0, create_report(&[], &[]));
        cluster.inject(3, 0, Message::ReportSnapshot(Arc::new(snapshot)));
        cluster.sent.clear();
        cluster.run_for(3000);
        cluster.inject(3, 0, create_report(&[], &[]));
        let is_requested = cluster.sent.contains(&(0, Some(3), Message::GetReports));
        assert_eq!(is_requested, is_distant, "is_echo={is_echo}");
    }
}

#[test]
fn snapshot_request_causes_no_broadcast_and_reveals_no_pending_statement() {
    let mut cluster = Cluster::start_all(16);
    cluster.run_for(4000);
    cluster.run_to_phase(100);
    let index = get_first_index(cluster.get_status(0).view);
    let batch = create_child(BatchId::create_root(to_index(15)), index, &[]);
    let id = batch.id;
    cluster.inject(15, 0, Message::Batch(batch));
    cluster.sent.clear();
    // These echoes make the batch available, so validator 0 queues its own.
    (1..=6).for_each(|from| cluster.inject(from, 0, create_report(&[], &[id])));
    cluster.inject(7, 0, Message::GetReports);
    let snapshot = cluster.iter_sent(0).find_map(|message| match message {
        Message::ReportSnapshot(snapshot) => Some(snapshot),
        _ => None,
    });
    assert_eq!(snapshot.unwrap().available, []);
    assert_eq!(cluster.list_statements(0, |report| &report.available), []);
    cluster.run_for(100);
    assert_eq!(cluster.list_statements(0, |report| &report.available), [id]);
}
