//! Builds and reads reports. No other module depends on their layout.

use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{BatchId, Message, Report, ValidatorIndex, ValidatorSet};

use crate::member::Member;

/// With one more entry per validator, a report still fits in a control message.
const MAX_REPORTED_IDS: usize = 400;

/// Reports and echoes `ids`. A repeated number is no gap, so recipients can get different reports.
pub(crate) fn create_report(ids: impl IntoIterator<Item = BatchId>) -> Message {
    Message::Report(create_statements(0, ids))
}

pub(crate) fn create_statements(
    number: u64,
    ids: impl IntoIterator<Item = BatchId>,
) -> Arc<Report> {
    let held: Vec<BatchId> = ids.into_iter().collect();
    Arc::new(Report {
        number,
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
///
/// Separate processes share only the peer protocol, so the request to the colluders is a report too.
/// Its leading entries have index 0, which no batch has, and their lanes are the recipients.
pub(crate) fn report_jointly(member: &mut Member, ids: &[BatchId], recipients: ValidatorSet) {
    for ids in ids
        .chunks(MAX_REPORTED_IDS)
        .filter(|_| !recipients.is_empty())
    {
        let header = recipients.iter().map(|lane| BatchId {
            lane,
            index: 0,
            digest: Digest::ZERO,
        });
        let request = create_report(header.chain(ids.iter().copied()));
        member.send(member.coalition.members, request);
        member.send(recipients, create_report(ids.iter().copied()));
    }
}

/// Returns whether `message` is a colluder's request from [`report_jointly`], and if so obeys it.
pub(crate) fn relay_report(member: &mut Member, from: ValidatorIndex, message: &Message) -> bool {
    let Some(entries) = read_report(message).filter(|_| member.is_colluder(from)) else {
        return false;
    };
    let (header, ids) = entries.split_at(
        entries
            .iter()
            .take_while(|id| id.index == 0 && id.digest == Digest::ZERO)
            .count(),
    );
    let lanes = header.iter().map(|id| id.lane);
    let recipients: ValidatorSet = lanes
        .filter(|lane| member.network.contains(*lane))
        .collect();
    if !recipients.is_empty() {
        member.send(recipients, create_report(ids.iter().copied()));
    }
    !recipients.is_empty()
}
