//! When reports are sent. Each broadcast costs n^2 messages across the network, so they are rare,
//! and only the leader, who needs them first, gets them promptly.

use std::time::Duration;

use morrow_types::{BatchId, Message, ValidatorIndex};

use super::Schedule;
use crate::context::{Context, Load};

/// The most entries in one report, which keeps it below the control channel's message limit.
const MAX_REPORT_ENTRIES: usize = 1024;
/// From this much unreported data, owners' windows depend on prompt reports.
const LARGE_BACKLOG_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Reporter {
    /// Not yet broadcast.
    pending: Vec<BatchId>,
    pending_bytes: usize,
    pending_since: Duration,
    leader: ValidatorIndex,
    /// How many of `pending` that leader has received.
    leader_count: usize,
    leader_sent_at: Duration,
    broadcast_at: Duration,
}

impl Reporter {
    pub fn push(&mut self, context: &Context, id: BatchId, byte_count: usize) {
        if self.pending.is_empty() {
            self.pending_since = context.now;
        }
        self.pending.push(id);
        self.pending_bytes += byte_count;
    }

    pub fn poll(&mut self, context: &mut Context, schedule: &Schedule) {
        if self.pending.is_empty() {
            return;
        }
        if std::mem::replace(&mut self.leader, schedule.leader) != schedule.leader {
            self.leader_count = 0;
        }
        // While a timeout may be running, no report reaches the leader before the voters.
        let broadcast_at = if schedule.is_urgent && self.leader_count > 0 {
            context.now
        } else if schedule.is_urgent {
            self.broadcast_at + context.get_delay(20)
        } else if context.load == Load::Heavy || self.pending_bytes >= LARGE_BACKLOG_BYTES {
            self.broadcast_at + context.get_delay(50)
        } else {
            self.pending_since
                + schedule
                    .flush_period
                    .map_or(context.get_delay(context.timing.report_delay), |period| {
                        period / 2
                    })
        };
        if context.is_due(broadcast_at) {
            self.broadcast(context);
        } else if !schedule.is_urgent
            && self.leader_count < self.pending.len()
            && schedule.leader != context.index
        {
            let window_start = schedule.proposal_at.unwrap_or_default().saturating_sub(
                schedule
                    .flush_period
                    .unwrap_or(context.get_delay(context.timing.flush_lead)),
            );
            if context.is_due(window_start.max(self.leader_sent_at + context.get_delay(5))) {
                for ids in self.pending[self.leader_count..].chunks(MAX_REPORT_ENTRIES) {
                    context.send(schedule.leader, Message::Report(ids.into()));
                }
                self.leader_count = self.pending.len();
                self.leader_sent_at = context.now;
            }
        }
    }

    pub fn broadcast(&mut self, context: &mut Context) {
        for ids in self.pending.chunks(MAX_REPORT_ENTRIES) {
            context.broadcast(Message::Report(ids.into()));
            self.broadcast_at = context.now;
        }
        self.pending.clear();
        self.pending_bytes = 0;
        self.leader_count = 0;
    }
}
