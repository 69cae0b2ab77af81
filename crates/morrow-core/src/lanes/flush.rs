//! When the owner closes a batch that is not full: just in time for the next proposal.
//!
//! A batch is flushed one *lead* before the proposal, and another one two leads before, so that a
//! miss delays few transfers. The lead follows the network: it grows after each miss and shrinks
//! after each hit, which settles at about one miss in 40 blocks.

use std::time::Duration;

use morrow_types::BatchId;

use super::Schedule;
use crate::context::Context;

/// Bounds and start value of the lead, in percent of Δ.
const MIN_LEAD: u32 = 30;
const INITIAL_LEAD: u32 = 130;
const MAX_LEAD: u32 = 400;
/// What a first miss adds, in percent of Δ. It doubles while misses continue.
const MISS_STEP: u32 = 10;
const HITS_PER_MISS: u32 = 40;

/// The last batch that was flushed with a full lead.
#[derive(Clone, Copy)]
struct Probe {
    index: u64,
    /// The expected timestamp of the proposal that should order it.
    proposal_ms: u64,
}

pub(super) struct FlushTimer {
    pub lead: Duration,
    consecutive_miss_count: u32,
    flushed_at: Duration,
    probe: Option<Probe>,
}

impl FlushTimer {
    pub fn new(context: &Context) -> Self {
        Self {
            lead: context.get_delay(INITIAL_LEAD),
            consecutive_miss_count: 0,
            flushed_at: Duration::ZERO,
            probe: None,
        }
    }

    /// Returns the first flush time after the previous flush. While the proposal is overdue, that
    /// is once per Δ. A busy lane flushes once more, so that its last batch is quick to verify.
    pub fn get_flush_time(
        &self,
        context: &Context,
        schedule: &Schedule,
        is_busy: bool,
    ) -> Duration {
        let proposal_at = schedule.proposal_at.unwrap_or_default();
        let middle = if is_busy {
            self.lead * 4 / 3
        } else {
            self.lead
        };
        let timely =
            [2 * self.lead, middle, self.lead].map(|lead| proposal_at.saturating_sub(lead));
        let overdue = proposal_at.max(self.flushed_at) + context.get_delay(100);
        timely
            .into_iter()
            .find(|time| *time > self.flushed_at)
            .unwrap_or(overdue)
            .min(
                schedule
                    .flush_period
                    .map_or(Duration::MAX, |period| self.flushed_at + period),
            )
    }

    /// Records a flush whose last batch will have `index`.
    pub fn record_flush(&mut self, context: &Context, proposal_at: Option<Duration>, index: u64) {
        self.flushed_at = context.now;
        let remaining = proposal_at.unwrap_or_default().saturating_sub(context.now);
        if remaining <= self.lead && remaining > self.lead * 7 / 8 {
            self.probe = Some(Probe {
                index,
                proposal_ms: context.unix_ms + remaining.as_millis() as u64,
            });
        }
    }

    /// Adjusts the lead if the block with `timestamp_ms` is the one that the probe aimed at.
    pub fn observe_block(
        &mut self,
        context: &Context,
        timestamp_ms: u64,
        own_tip: Option<BatchId>,
    ) {
        let tolerance_ms = context.network.parameters.delay_bound_ms / 4;
        let Some(probe) = self
            .probe
            .take_if(|probe| timestamp_ms + tolerance_ms >= probe.proposal_ms)
        else {
            return;
        };
        let is_hit = own_tip.is_some_and(|tip| tip.index >= probe.index);
        let step = context.get_delay(MISS_STEP);
        let lead = match is_hit {
            true => self.lead - step / HITS_PER_MISS,
            false => self.lead + step * (1 << self.consecutive_miss_count),
        };
        self.consecutive_miss_count = if is_hit {
            0
        } else {
            (self.consecutive_miss_count + 1).min(2)
        };
        self.lead = lead.clamp(context.get_delay(MIN_LEAD), context.get_delay(MAX_LEAD));
    }
}
