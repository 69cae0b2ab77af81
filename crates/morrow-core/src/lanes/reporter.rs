//! Broadcasts this validator's reports and echoes, and notices gaps in those of its peers.
//!
//! A statement is broadcast once. Messages are numbered, and a peer that misses one asks for a
//! snapshot, so nothing is repeated on a timer. Each broadcast costs n^2 messages across the
//! network, so statements wait for each other unless a block is near.

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{BatchId, Message, Report, ValidatorIndex};

use super::limits::{LaneLimits, MIN_BATCH_CHARGE, STATEMENT_BYTES};
use super::schedule::LaneSchedule;
use super::table::LaneTable;
use crate::io::{FairQueue, Io, Timer, TokenBucket};
use crate::policy::delays::{MAX_REPORT_DELAY, REPORT_BURST, RESEND_PERIOD};

/// The most statements of each kind in one message, which fits the control channel's limit.
const MAX_STATEMENT_COUNT: usize = 700;

/// Numbers start at a random value, so one that is further away is from another process.
const MAX_NUMBER_DISTANCE: u64 = 1 << 40;

/// The numbered messages from one peer.
#[derive(Clone, Copy, Default)]
struct Stream {
    /// The highest number up to which nothing is missing.
    complete: Option<u64>,
    /// The first and the last number of the latest run of consecutive messages.
    run: Option<(u64, u64)>,
    /// Whether statements of an earlier process of the peer may still be counted.
    has_restarted: bool,
    next_request_at: Duration,
    next_answer_at: Duration,
}

impl Stream {
    fn has_gap(&self) -> bool {
        self.run.is_some_and(|(first, _)| {
            let overlap = self
                .complete
                .map(|complete| complete.wrapping_sub(first).wrapping_add(1));
            overlap.is_none_or(|overlap| overlap > MAX_NUMBER_DISTANCE)
        })
    }
}

pub(super) struct Reporter {
    /// With each batch's size. A lane with many or large batches delays only its own reports, which
    /// fills its window and so slows its owner.
    reports: FairQueue<(BatchId, usize)>,
    /// Echoes are not limited, because an honest leader's cut depends on their promptness. Each
    /// needs the reports of most honest validators, so they are at most twice as frequent.
    echoes: Vec<BatchId>,
    /// Limits the reports' own bytes.
    report_budget: TokenBucket,
    /// Limits the bytes of the reported batches, and with them what blocks can hold.
    data_budget: TokenBucket,
    /// The latest time at which the pending statements leave.
    due_at: Duration,
    sent_at: Duration,
    /// The number of the latest message.
    number: u64,
    streams: Vec<Stream>,
}

impl Reporter {
    pub fn new(io: &mut Io) -> Self {
        Self {
            reports: FairQueue::new(io.network.validator_count),
            echoes: Vec::new(),
            report_budget: TokenBucket::default(),
            data_budget: TokenBucket::default(),
            due_at: Duration::MAX,
            sent_at: Duration::ZERO,
            number: u64::from_le_bytes(io.draw_bytes()),
            streams: vec![Stream::default(); io.network.validator_count],
        }
    }

    pub fn push_report(&mut self, io: &Io, id: BatchId, byte_count: usize) {
        let cost = byte_count.max(MIN_BATCH_CHARGE) as u64;
        self.reports
            .push(id.lane.as_usize(), cost, (id, byte_count));
        self.due_at = self.due_at.min(io.now + io.get_delay(MAX_REPORT_DELAY));
    }

    pub fn push_echo(&mut self, io: &Io, id: BatchId) {
        self.echoes.push(id);
        self.due_at = self.due_at.min(io.now + io.get_delay(MAX_REPORT_DELAY));
    }

    /// Lets the pending statements wait only for the least gap between messages.
    pub fn expedite(&mut self) {
        if self.due_at != Duration::MAX {
            self.due_at = Duration::ZERO;
        }
    }

    pub fn has_pending_echo(&self, id: &BatchId) -> bool {
        self.echoes.contains(id)
    }

    /// Drops the pending reports that `is_needed` rejects.
    pub fn retain_reports(&mut self, is_needed: impl Fn(&BatchId) -> bool) {
        self.reports.retain(|(id, _)| is_needed(id));
    }

    fn get_budget_time(&self, io: &Io, schedule: &LaneSchedule) -> Duration {
        // All lanes flush together, so one short interval's data arrives at once.
        let data_at = self
            .data_budget
            .get_ready_time(io.get_delay(schedule.timing.short_interval));
        data_at.max(
            self.report_budget
                .get_ready_time(io.get_delay(REPORT_BURST)),
        )
    }

    /// Broadcasts the statements that are due, and returns them. The reports cover at most
    /// `data_rate` bytes of batches per second.
    pub fn poll(
        &mut self,
        io: &mut Io,
        limits: &LaneLimits,
        data_rate: usize,
        schedule: &LaneSchedule,
    ) -> Option<Arc<Report>> {
        if self.reports.is_empty() && self.echoes.is_empty() {
            self.due_at = Duration::MAX;
            return None;
        }
        let mut send_at = self.due_at.min(schedule.get_prompt_time(io));
        if self.echoes.len() <= MAX_STATEMENT_COUNT {
            send_at =
                send_at.max(self.sent_at + schedule.ticks.get_report_gap(io, schedule.timing));
        }
        // Statements cost no packet of their own beside a vote or a certificate.
        if schedule.is_broadcasting && self.sent_at < io.now {
            send_at = io.now;
        }
        if self.echoes.is_empty() {
            send_at = send_at.max(self.get_budget_time(io, schedule));
        }
        if !io.poll_timer(Timer::Report, send_at) {
            return None;
        }
        let (mut held, cost) = (Vec::new(), STATEMENT_BYTES * io.network.validator_count);
        while held.len() < MAX_STATEMENT_COUNT
            && self.get_budget_time(io, schedule) <= io.now
            && let Some((_, (id, byte_count))) = self.reports.pop()
        {
            self.report_budget
                .charge(io.now, cost, limits.report_bytes_per_second);
            self.data_budget.charge(io.now, byte_count, data_rate);
            held.push(id);
        }
        let echo_count = self.echoes.len().min(MAX_STATEMENT_COUNT);
        let available = self.echoes.drain(..echo_count).collect();
        if self.reports.is_empty() && self.echoes.is_empty() {
            self.due_at = Duration::MAX;
        }
        Some(self.broadcast(io, held, available))
    }

    fn broadcast(
        &mut self,
        io: &mut Io,
        held: Vec<BatchId>,
        available: Vec<BatchId>,
    ) -> Arc<Report> {
        (self.number, self.sent_at) = (self.number.wrapping_add(1), io.now);
        let report = Arc::new(Report {
            number: self.number,
            held,
            available,
        });
        io.broadcast(Message::Report(Arc::clone(&report)));
        report
    }

    /// Returns every statement of this validator that is still in force.
    pub fn build_snapshot(&self, table: &LaneTable) -> Report {
        Report {
            number: self.number,
            held: table
                .iter_lanes()
                .flat_map(|lane| lane.store.iter_reported())
                .collect(),
            available: table
                .iter_lanes()
                .flat_map(|lane| lane.availability.iter_available())
                .collect(),
        }
    }

    pub fn record_message(
        &mut self,
        io: &mut Io,
        table: &mut LaneTable,
        from: ValidatorIndex,
        number: u64,
    ) {
        let Stream {
            run, has_restarted, ..
        } = &mut self.streams[from.as_usize()];
        *has_restarted |= run.is_some_and(|(_, last)| {
            number.wrapping_sub(last).cast_signed().unsigned_abs() > MAX_NUMBER_DISTANCE
        });
        *run = match *run {
            Some((first, last)) if number.wrapping_sub(last) <= 1 => Some((first, number)),
            _ => Some((number, number)),
        };
        self.request_snapshot(io, table, from);
    }

    pub fn record_snapshot(&mut self, from: ValidatorIndex, number: u64) {
        self.streams[from.as_usize()].complete = Some(number);
    }

    /// Returns whether `peer` gets a snapshot. It may ask twice as often as an honest peer does.
    pub fn record_request(&mut self, io: &Io, peer: ValidatorIndex) -> bool {
        let next_answer_at = &mut self.streams[peer.as_usize()].next_answer_at;
        let is_allowed = io.now >= *next_answer_at;
        if is_allowed {
            *next_answer_at = io.now + io.get_delay(RESEND_PERIOD) / 2;
        }
        is_allowed
    }

    fn request_snapshot(&mut self, io: &mut Io, table: &mut LaneTable, peer: ValidatorIndex) {
        let stream = &mut self.streams[peer.as_usize()];
        if stream.has_gap() && io.now >= stream.next_request_at && !io.is_inactive(peer) {
            stream.next_request_at = io.now + io.get_delay(RESEND_PERIOD);
            io.send(peer, Message::GetReports);
            if std::mem::take(&mut stream.has_restarted) {
                // The snapshot must restore what the messages so far have said.
                stream.run = stream.run.map(|(_, last)| (last.wrapping_add(1), last));
                for lane in io.network.iter_validators() {
                    table
                        .get_lane_mut(lane)
                        .availability
                        .withdraw_statements(io, peer);
                }
            }
        }
    }

    /// Repeats unanswered requests. An empty message shows peers a loss of the previous ones.
    pub fn maintain(&mut self, io: &mut Io, table: &mut LaneTable) {
        for peer in io.network.iter_validators() {
            self.request_snapshot(io, table, peer);
        }
        if io.now >= self.sent_at + io.get_delay(RESEND_PERIOD) && self.due_at == Duration::MAX {
            let snapshot = self.build_snapshot(table);
            if !snapshot.held.is_empty() || !snapshot.available.is_empty() {
                self.broadcast(io, Vec::new(), Vec::new());
            }
        }
    }
}
