//! Builds and reads reports. No other module depends on their layout.

use std::collections::BTreeMap;
use std::sync::Arc;

use morrow_crypto::Digest;
use morrow_types::{
    BatchId, CompactStatements, EchoChecksum, MAX_COMPACT_STATEMENTS, Message, PositionSet, Report,
    TagKey, ValidatorIndex, ValidatorSet, get_first_index,
};

use crate::member::Member;

/// With one more entry per validator, a report still fits in a control message.
pub(crate) const MAX_REPORTED_IDS: usize = 400;

/// A repeated number is no gap, so recipients can get different reports.
fn create_report([held, available]: [Vec<BatchId>; 2]) -> Message {
    Message::Report(Arc::new(Report {
        number: Some(0),
        held,
        available,
        compact: None,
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
        compact: None,
    })
}

/// The digest of the first batch that a member has seen at each position. It resolves compact statements.
#[derive(Default)]
pub(crate) struct KnownBatches(BTreeMap<(ValidatorIndex, u64), Digest>);

impl KnownBatches {
    pub fn insert_id(&mut self, id: BatchId) {
        self.0.entry((id.lane, id.index)).or_insert(id.digest);
    }

    pub fn remove_ordered(&mut self, lane_indexes: &[u64]) {
        (self.0).retain(|(lane, index), _| {
            lane_indexes
                .get(lane.as_usize())
                .is_some_and(|ordered| index > ordered)
        });
    }

    fn resolve_positions(&self, positions: &PositionSet) -> impl Iterator<Item = BatchId> {
        positions.iter_positions().filter_map(|(lane, index)| {
            Some(BatchId {
                lane,
                index,
                digest: *self.0.get(&(lane, index))?,
            })
        })
    }

    /// Returns the known batches that `message` reports.
    pub fn read_reports(&self, message: &Message) -> Vec<BatchId> {
        let Message::Report(report) = message else {
            return Vec::new();
        };
        let compact = report
            .compact
            .iter()
            .flat_map(|it| self.resolve_positions(&it.held));
        compact.chain(report.held.iter().copied()).collect()
    }

    /// Returns the known batches that `message` echoes.
    pub fn read_echoes(&self, message: &Message) -> Vec<BatchId> {
        let (Message::Report(report) | Message::ReportSnapshot(report)) = message else {
            return Vec::new();
        };
        let compact = report
            .compact
            .iter()
            .flat_map(|it| self.resolve_positions(&it.available));
        compact.chain(report.available.iter().copied()).collect()
    }
}

/// Returns random tags and a false checksum for as many unused positions as a message may hold.
pub(crate) fn draw_compact_statements(member: &mut Member) -> Arc<Report> {
    let (mut positions, count) = (PositionSet::default(), MAX_COMPACT_STATEMENTS / 2);
    let indexes = get_first_index(member.view) + member.random.u64(..1 << 16)..;
    let ids = indexes.flat_map(|index| {
        (member.network.iter_validators()).map(move |lane| BatchId {
            index,
            ..BatchId::create_root(lane)
        })
    });
    ids.take(count).for_each(|id| positions.push_position(&id));
    let (key, mut checksum) = (
        TagKey::new(member.random.u128(..).to_le_bytes()),
        EchoChecksum::default(),
    );
    checksum.toggle_digest(&key, &member.draw_digest());
    let compact = CompactStatements {
        key,
        held: Arc::new(positions.clone()),
        tags: (0..count).map(|_| member.random.u16(..)).collect(),
        available: positions,
        checksum: Some(checksum),
    };
    Arc::new(Report {
        number: Some(member.random.u64(..)),
        compact: Some(compact),
        ..Report::default()
    })
}

/// Tells the colluders the digest of `id`.
pub(crate) fn share_id(member: &mut Member, id: BatchId) {
    member.send(
        member.coalition.members,
        create_report([vec![id], Vec::new()]),
    );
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
    let Report {
        held, available, ..
    } = match message {
        Message::Report(report) if member.is_colluder(from) => &**report,
        _ => return false,
    };
    let is_header = |id: &&BatchId| id.index == 0 && id.digest == Digest::ZERO;
    let recipients: [ValidatorSet; 2] = [held, available].map(|entries| {
        let lanes = entries.iter().take_while(is_header).map(|id| id.lane);
        lanes
            .filter(|lane| member.network.contains(*lane))
            .collect()
    });
    let ids: Vec<_> = held.iter().skip_while(is_header).copied().collect();
    ids.iter()
        .for_each(|id| member.known_batches.insert_id(*id));
    send_statements(member, &ids, recipients);
    !recipients.iter().all(ValidatorSet::is_empty)
}
