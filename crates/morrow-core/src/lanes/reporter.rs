//! Sends this validator's reports and echoes.
//!
//! Shortly before a tick, the leader gets *previews* of the statements that wait for their slot. It
//! may rely on them, because they are broadcast at the latest with this validator's `Ready` or vote.
//! That is within Δ of the start of any honest voter's timeout, which is also the leader's bound.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{BatchId, CompactStatements, Message, Report, ValidatorIndex};

use super::compaction::{Compactor, Echo};
use super::schedule::LaneSchedule;
use super::tags::TagTable;
use crate::flow::LaneLimits;
use crate::io::{Context, Timer};
use crate::pacemaker::Mode;
use crate::pacemaker::delays::RESEND_PERIOD;
use crate::pacemaker::flow::{ECHO_DELAY, PREVIEW_GAP, URGENT_STATEMENT_DELAY};

/// The most statements of each kind in one message, which fits the control channel's limit.
const MAX_STATEMENT_COUNT: usize = 700;

/// Statements of one kind that have not been broadcast.
#[derive(Default)]
struct Pending {
    ids: Vec<BatchId>,
    previewed_count: usize,
}

impl Pending {
    fn take_broadcast(&mut self) -> Vec<BatchId> {
        let count = self.ids.len().min(MAX_STATEMENT_COUNT);
        self.previewed_count = self.previewed_count.saturating_sub(count);
        self.ids.drain(..count).collect()
    }

    fn has_preview(&self) -> bool {
        self.previewed_count < self.ids.len()
    }

    fn take_preview(&mut self) -> Vec<BatchId> {
        self.ids[std::mem::replace(&mut self.previewed_count, self.ids.len())..].to_vec()
    }
}

pub(super) struct Reporter {
    reports: Pending,
    echoes: Pending,
    /// `None` if the network uses no tags.
    compactor: Option<Compactor>,
    /// Whether reports alone have made the latest block's batches proposable.
    delays_echoes: bool,
    /// Echoes that wait for the next block, which usually makes them needless, each with the end of that wait.
    delayed_echoes: VecDeque<(Duration, BatchId)>,
    /// Tell the peers that lack an ordered batch its id, which they need to fetch it.
    ordered_echoes: Vec<Echo>,
    /// The latest time of the next broadcast.
    due_at: Duration,
    has_slot: bool,
    sent_at: Duration,
    next_preview_at: Duration,
    /// The number of the latest broadcast.
    number: u64,
}

impl Reporter {
    pub fn new(io: &mut Context, limits: &LaneLimits) -> Self {
        let uses_tags = io.network.get_thresholds().uses_tags();
        Self {
            compactor: uses_tags.then(|| Compactor::new(io, 2 * limits.unordered_count)),
            delays_echoes: false,
            delayed_echoes: VecDeque::new(),
            ordered_echoes: Vec::new(),
            reports: Pending::default(),
            echoes: Pending::default(),
            due_at: Duration::MAX,
            has_slot: false,
            sent_at: Duration::ZERO,
            next_preview_at: Duration::ZERO,
            number: u64::from_le_bytes(io.draw_bytes()),
        }
    }

    /// Returns those of the own statements that have been broadcast. A peer may assume that all others
    /// have them too, and an early broadcast for each request would take n^2 messages after a start.
    pub fn create_snapshot(
        &self,
        held: impl Iterator<Item = BatchId>,
        available: impl Iterator<Item = BatchId>,
    ) -> Report {
        let pending_reports = BTreeSet::from_iter(&self.reports.ids);
        let delayed_echoes = self.delayed_echoes.iter().map(|(_, id)| id);
        let pending_echoes = BTreeSet::from_iter(delayed_echoes.chain(&self.echoes.ids));
        Report {
            number: Some(self.number),
            held: held.filter(|id| !pending_reports.contains(id)).collect(),
            available: available
                .filter(|id| !pending_echoes.contains(id))
                .collect(),
            compact: None,
        }
    }

    pub fn push_report(&mut self, id: BatchId) {
        if let Some(compactor) = &mut self.compactor {
            compactor.record_report(&id);
        }
        self.reports.ids.push(id);
    }

    pub fn push_echo(&mut self, io: &Context, id: BatchId) {
        if self.delays_echoes {
            self.delayed_echoes
                .push_back((io.now + io.get_delay(ECHO_DELAY), id));
        } else {
            self.echoes.ids.push(id);
        }
    }

    /// Call for each block that has batches.
    pub fn record_block(&mut self, is_widely_reported: bool) {
        self.delays_echoes = is_widely_reported && self.compactor.is_some();
    }

    /// Sends the echo of `id` soon, if it has not been broadcast.
    pub fn expedite_echo(&mut self, io: &Context, id: &BatchId) {
        if let Some(index) = self
            .delayed_echoes
            .iter()
            .position(|(_, other)| other == id)
        {
            self.delayed_echoes.remove(index);
            self.echoes.ids.push(*id);
        }
        if self.echoes.ids.contains(id) {
            self.request_flush(io);
        }
    }

    /// Ends the wait of the delayed echoes that would end by `time`.
    fn release_echoes(&mut self, time: Duration) {
        while let Some((_, id)) = self.delayed_echoes.pop_front_if(|(end, _)| *end <= time) {
            self.echoes.ids.push(id);
        }
    }

    /// Ends every delay. Call before `tags` drops the batches for which `is_ordered` is true.
    pub fn restrict_ordered_echoes(
        &mut self,
        io: &Context,
        tags: &TagTable,
        is_ordered: impl Fn(&BatchId) -> bool,
    ) {
        if self.compactor.is_none() {
            return;
        }
        self.release_echoes(Duration::MAX);
        let previewed = &self.echoes.ids[..self.echoes.previewed_count];
        self.echoes.previewed_count -= previewed.iter().filter(|id| is_ordered(id)).count();
        let ids = self.echoes.ids.extract_if(.., |id| is_ordered(id));
        let echoes = ids.map(|id| Echo {
            id,
            tag_senders: tags.get_senders(&id),
            is_ordered: true,
        });
        (self.ordered_echoes)
            .extend(echoes.filter(|echo| echo.tag_senders.len() + 1 < io.network.validator_count));
    }

    /// See [`Compactor::decode_echoes`].
    pub fn decode_echoes(&self, compact: &CompactStatements) -> Option<Vec<BatchId>> {
        self.compactor.as_ref()?.decode_echoes(compact)
    }

    fn count_pending(&self) -> usize {
        self.reports
            .ids
            .len()
            .max(self.echoes.ids.len() + self.ordered_echoes.len())
    }

    /// Sends the pending statements soon, even if no slot is near.
    pub fn request_flush(&mut self, io: &Context) {
        self.due_at = (self.due_at).min(io.now + io.get_delay(URGENT_STATEMENT_DELAY));
    }

    /// Sends the pending statements at once. After a resend period of silence it sends an empty
    /// message, whose number shows peers a lost message or a restart.
    pub fn flush_now(&mut self, io: &Context) {
        if self.count_pending() > 0 || self.is_silent(io) {
            self.due_at = io.now;
        }
    }

    pub fn is_silent(&self, io: &Context) -> bool {
        self.count_pending() == 0 && io.now >= self.sent_at + io.get_delay(RESEND_PERIOD)
    }

    /// Sends the broadcast or the preview that is due. Returns what this validator must count.
    pub fn poll(
        &mut self,
        io: &mut Context,
        schedule: &LaneSchedule,
        tags: &TagTable,
    ) -> Option<Arc<Report>> {
        // Hostile validators may report to everyone but the leader. The late blocks then end the normal mode.
        let max_end = match schedule.mode {
            Mode::Normal => Duration::MAX,
            Mode::ShortInterval | Mode::Overloaded => schedule.get_preview_start(io),
        };
        while let Some(&(end, _)) = self.delayed_echoes.front()
            && io.poll_timer(Timer::Report, end.min(max_end))
        {
            self.release_echoes(end);
        }
        if self.count_pending() > 0 && !std::mem::replace(&mut self.has_slot, true) {
            self.due_at = self.due_at.min(schedule.get_next_slot(io, io.now));
        }
        if self.count_pending() < MAX_STATEMENT_COUNT && !io.poll_timer(Timer::Report, self.due_at)
        {
            return self.poll_preview(io, schedule, tags);
        }
        (self.number, self.sent_at) = (self.number.wrapping_add(1), io.now);
        let report = Arc::new(Report {
            number: Some(self.number),
            held: self.reports.take_broadcast(),
            available: self.echoes.take_broadcast(),
            compact: None,
        });
        if self.count_pending() == 0 {
            (self.due_at, self.has_slot) = (Duration::MAX, false);
        }
        self.send_report(io, tags, None, &report);
        Some(report)
    }

    /// Sends `report` to `recipient`, or else to every peer.
    fn send_report(
        &mut self,
        io: &mut Context,
        tags: &TagTable,
        recipient: Option<ValidatorIndex>,
        report: &Arc<Report>,
    ) {
        let Some(compactor) = &self.compactor else {
            let message = Message::Report(Arc::clone(report));
            return match recipient {
                Some(peer) => io.send(peer, message),
                None => io.broadcast(message),
            };
        };
        let create_echo = |&id| Echo {
            id,
            tag_senders: tags.get_senders(&id),
            is_ordered: false,
        };
        let mut echoes = Vec::from_iter(report.available.iter().map(create_echo));
        if recipient.is_none() {
            let count = self
                .ordered_echoes
                .len()
                .min(MAX_STATEMENT_COUNT - echoes.len());
            echoes.extend(self.ordered_echoes.drain(..count));
        }
        let encode_report = compactor.create_encoder(report.number, &report.held, echoes);
        for peer in io.network.iter_validators() {
            if peer != io.index && recipient.is_none_or(|recipient| recipient == peer) {
                io.send(peer, Message::Report(Arc::new(encode_report(peer))));
            }
        }
    }

    fn poll_preview(
        &mut self,
        io: &mut Context,
        schedule: &LaneSchedule,
        tags: &TagTable,
    ) -> Option<Arc<Report>> {
        let has_preview = self.reports.has_preview() || self.echoes.has_preview();
        let leader = schedule.awaited_leader.filter(|_| has_preview)?;
        if !io.poll_timer(
            Timer::Report,
            schedule.get_preview_start(io).max(self.next_preview_at),
        ) {
            return None;
        }
        let preview = Arc::new(Report {
            number: None,
            held: self.reports.take_preview(),
            available: self.echoes.take_preview(),
            compact: None,
        });
        if leader == io.index {
            return Some(preview);
        }
        self.next_preview_at = io.now + io.get_delay(PREVIEW_GAP);
        self.send_report(io, tags, Some(leader), &preview);
        None
    }
}
