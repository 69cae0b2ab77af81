//! Sends this validator's reports and echoes.
//!
//! Shortly before a tick, the leader gets *previews* of the statements that wait for their slot. It
//! may rely on them, because they are broadcast at the latest with this validator's `Ready` or vote.
//! That is within Δ of the start of any honest voter's timeout, which is also the leader's bound.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{BatchId, Message, Report};

use super::schedule::LaneSchedule;
use crate::io::{Context, Timer};
use crate::pacemaker::delays::RESEND_PERIOD;
use crate::pacemaker::flow::{PREVIEW_GAP, URGENT_STATEMENT_DELAY};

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
    /// The latest time of the next broadcast.
    due_at: Duration,
    has_slot: bool,
    sent_at: Duration,
    next_preview_at: Duration,
    /// The number of the latest broadcast.
    number: u64,
}

impl Reporter {
    pub fn new(io: &mut Context) -> Self {
        Self {
            reports: Pending::default(),
            echoes: Pending::default(),
            due_at: Duration::MAX,
            has_slot: false,
            sent_at: Duration::ZERO,
            next_preview_at: Duration::ZERO,
            number: u64::from_le_bytes(io.draw_bytes()),
        }
    }

    pub fn get_number(&self) -> u64 {
        self.number
    }

    pub fn push_report(&mut self, id: BatchId) {
        self.reports.ids.push(id);
    }

    pub fn push_echo(&mut self, id: BatchId) {
        self.echoes.ids.push(id);
    }

    pub fn has_pending_echo(&self, id: &BatchId) -> bool {
        self.echoes.ids.contains(id)
    }

    fn count_pending(&self) -> usize {
        self.reports.ids.len().max(self.echoes.ids.len())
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
    pub fn poll(&mut self, io: &mut Context, schedule: &LaneSchedule) -> Option<Arc<Report>> {
        if self.count_pending() > 0 && !std::mem::replace(&mut self.has_slot, true) {
            self.due_at = self.due_at.min(schedule.get_next_slot(io, io.now));
        }
        if self.count_pending() < MAX_STATEMENT_COUNT && !io.poll_timer(Timer::Report, self.due_at)
        {
            return self.poll_preview(io, schedule);
        }
        (self.number, self.sent_at) = (self.number.wrapping_add(1), io.now);
        let report = Arc::new(Report {
            number: Some(self.number),
            held: self.reports.take_broadcast(),
            available: self.echoes.take_broadcast(),
        });
        if self.count_pending() == 0 {
            (self.due_at, self.has_slot) = (Duration::MAX, false);
        }
        io.broadcast(Message::Report(Arc::clone(&report)));
        Some(report)
    }

    fn poll_preview(&mut self, io: &mut Context, schedule: &LaneSchedule) -> Option<Arc<Report>> {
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
        });
        if leader == io.index {
            return Some(preview);
        }
        self.next_preview_at = io.now + io.get_delay(PREVIEW_GAP);
        io.send(leader, Message::Report(preview));
        None
    }
}
