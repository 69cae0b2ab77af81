//! Builds and reads reports. No other module depends on their layout.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{BatchId, Message, Report, ValidatorIndex, ValidatorSet};

use crate::member::Member;

/// With one more entry per validator, a report still fits in a control message.
pub(crate) const MAX_REPORTED_IDS: usize = 400;

/// A repeated number is no gap, so recipients can get different reports.
fn create_report([held, available]: [Vec<BatchId>; 2]) -> Message {
    Message::Report(Arc::new(Report {
        number: Some(0),
        held,
        available,
    }))
}

pub(crate) fn create_statements(
    number: u64,
    ids: impl IntoIterator<Item = BatchId>,
) -> Arc<Report> {
    let held: Vec<BatchId> = ids.into_iter().collect();
    Arc::new(Report {
        number: Some(number),
        available: held.clone(),
        held,
    })
}

/// Returns the batches that `message` reports, or `None` if it is not a report.
pub(crate) fn read_report(message: &Message) -> Option<&[BatchId]> {
    match message {
        Message::Report(report) => Some(&report.held),
        _ => None,
    }
}

/// Returns the batches that `message` echoes.
pub(crate) fn read_echoes(message: &Message) -> &[BatchId] {
    match message {
        Message::Report(report) | Message::ReportSnapshot(report) => &report.available,
        _ => &[],
    }
}

/// Has every member report and echo `ids` to `recipients`, whether or not it holds those batches.
pub(crate) fn report_jointly(member: &mut Member, ids: &[BatchId], recipients: ValidatorSet) {
    send_joint_statements(member, ids, [recipients; 2]);
}

/// Has every member report `ids` to the first set of `recipients`, and echo them to the second.
///
/// Separate processes share only the peer protocol, so the request to the colluders is a report too.
/// Each list's leading entries have index 0, which no batch has, and their lanes are the recipients.
pub(crate) fn send_joint_statements(
    member: &mut Member,
    ids: &[BatchId],
    recipients: [ValidatorSet; 2],
) {
    if recipients.iter().all(ValidatorSet::is_empty) {
        return;
    }
    for ids in ids.chunks(MAX_REPORTED_IDS) {
        let to_entry = |lane| BatchId {
            lane,
            index: 0,
            digest: Digest::ZERO,
        };
        let lists = recipients.map(|set| set.iter().map(to_entry).chain(ids.to_vec()).collect());
        member.send(member.coalition.members, create_report(lists));
        send_statements(member, ids, recipients);
    }
}

fn send_statements(member: &mut Member, ids: &[BatchId], [reported, echoed]: [ValidatorSet; 2]) {
    let only_reported = reported.subtract(echoed);
    for (recipients, lists) in [
        (reported.subtract(only_reported), [ids, ids]),
        (only_reported, [ids, &[]]),
        (echoed.subtract(reported), [&[], ids]),
    ] {
        member.send(recipients, create_report(lists.map(Vec::from)));
    }
}

/// Returns whether `message` is a request from [`send_joint_statements`], and if so obeys it.
pub(crate) fn relay_report(member: &mut Member, from: ValidatorIndex, message: &Message) -> bool {
    let Some(held) = read_report(message).filter(|_| member.is_colluder(from)) else {
        return false;
    };
    let is_header = |id: &&BatchId| id.index == 0 && id.digest == Digest::ZERO;
    let recipients: [ValidatorSet; 2] = [held, read_echoes(message)].map(|entries| {
        let lanes = entries.iter().take_while(is_header).map(|id| id.lane);
        lanes
            .filter(|lane| member.network.contains(*lane))
            .collect()
    });
    let ids: Vec<_> = held.iter().skip_while(is_header).copied().collect();
    send_statements(member, &ids, recipients);
    !recipients.iter().all(ValidatorSet::is_empty)
}
