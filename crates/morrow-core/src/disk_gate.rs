//! Disconnects a machine from its peers and clients while its disk is stalled.
//!
//! Its unsynced writes then stop growing, peers skip it as they skip a crashed leader, and it later
//! catches up as after a partition.

use std::collections::VecDeque;
use std::time::Duration;

use crate::io::{Input, MemberInput, MemberOutput, Now, Output, Refusal, Ticket};
use crate::machine::Machine;
use crate::pacemaker::delays::{MAX_SYNC_WAIT, get_max_sync_wait};
use crate::status::Status;

/// The longest time between two ticks while a write is unsynced.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A longer gap between two inputs is a pause of the process, which does not count against the disk.
const MAX_INPUT_GAP: Duration = POLL_INTERVAL.saturating_mul(2);

/// The unsynced writes of one log.
#[derive(Default)]
struct PendingWrites {
    synced_count: u64,
    /// The gate's `busy_time` at each write, oldest first.
    written_at: VecDeque<Duration>,
}

impl PendingWrites {
    fn record_sync(&mut self, count: u64) {
        (self.written_at).drain(..(count - self.synced_count) as usize);
        self.synced_count = count;
    }
}

/// The outermost machine of every driver. It passes everything through unless the disk is stalled.
pub struct DiskGate {
    machine: Box<dyn Machine>,
    input_at: Duration,
    /// The total time for which a write was unsynced, without pauses of the process.
    busy_time: Duration,
    vote_log: PendingWrites,
    data_log: PendingWrites,
    /// Follows the current epoch's Δ.
    max_sync_wait: Duration,
    is_stalled: bool,
    refused_tickets: VecDeque<Ticket>,
}

impl DiskGate {
    /// `machine` must be new: none of its outputs has been polled.
    pub fn new(machine: Box<dyn Machine>, now: Now) -> Self {
        Self {
            machine,
            input_at: now.monotonic,
            busy_time: Duration::ZERO,
            vote_log: PendingWrites::default(),
            data_log: PendingWrites::default(),
            max_sync_wait: MAX_SYNC_WAIT,
            is_stalled: false,
            refused_tickets: VecDeque::new(),
        }
    }

    /// Returns how long the oldest unsynced write had waited at the latest input, or zero.
    pub fn get_sync_wait(&self) -> Duration {
        let logs = [&self.vote_log, &self.data_log].into_iter();
        let oldest = logs.filter_map(|log| log.written_at.front()).min();
        oldest.map_or(Duration::ZERO, |time| self.busy_time - *time)
    }

    /// Returns whether the machine is disconnected.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    fn has_pending_writes(&self) -> bool {
        !(self.vote_log.written_at.is_empty() && self.data_log.written_at.is_empty())
    }
}

impl Machine for DiskGate {
    #[inline]
    fn handle(&mut self, now: Now, input: MemberInput) {
        let previous_input_at = std::mem::replace(&mut self.input_at, now.monotonic);
        if self.has_pending_writes() {
            self.busy_time += (now.monotonic.saturating_sub(previous_input_at)).min(MAX_INPUT_GAP);
            match input {
                Input::LogSynced { count } => self.vote_log.record_sync(count),
                Input::DataSynced { count } => self.data_log.record_sync(count),
                _ => {}
            }
            self.is_stalled = self.get_sync_wait() >= self.max_sync_wait;
        }
        match input {
            Input::Message { .. } | Input::Malformed { .. } if self.is_stalled => {}
            Input::Submit(submissions) if self.is_stalled => {
                let tickets = submissions.iter().map(|(ticket, _)| *ticket);
                self.refused_tickets.extend(tickets);
            }
            input => self.machine.handle(now, input),
        }
    }

    #[inline]
    fn poll_output(&mut self) -> Option<MemberOutput> {
        if let Some(ticket) = self.refused_tickets.pop_front() {
            let refusal = Refusal::Behind;
            return Some(Output::Refuse { ticket, refusal });
        }
        loop {
            let output = self.machine.poll_output()?;
            match output {
                Output::Send { .. } | Output::Broadcast(_) | Output::BroadcastExcept { .. }
                    if self.is_stalled =>
                {
                    continue;
                }
                Output::Peers(ref table) => {
                    let delay_bound_ms = table.configuration.change.parameters.delay_bound_ms;
                    self.max_sync_wait = get_max_sync_wait(Duration::from_millis(delay_bound_ms));
                }
                Output::WriteLog(_) => self.vote_log.written_at.push_back(self.busy_time),
                Output::WriteData(_) => self.data_log.written_at.push_back(self.busy_time),
                _ => {}
            }
            return Some(output);
        }
    }

    #[inline]
    fn get_deadline(&self) -> Duration {
        let deadline = self.machine.get_deadline();
        if self.has_pending_writes() {
            deadline.min(self.input_at + POLL_INTERVAL)
        } else {
            deadline
        }
    }

    fn get_status(&self, now: Now) -> Status {
        self.machine.get_status(now)
    }
}
