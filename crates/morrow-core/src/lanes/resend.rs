//! Repairs the own lane when its batches do not become available.

use std::sync::Arc;
use std::time::Duration;

use morrow_crypto::Digest;
use morrow_types::{Batch, HashedBatch, TransferList};

use super::Lanes;
use super::owner::transmit_batch;
use crate::context::Context;

/// After this many resend periods without progress, the owner resends reported batches too.
const DISTRUST_PERIOD_COUNT: u32 = 2;
/// After this many resend periods without progress, the owner sends a filler batch.
const STUCK_PERIOD_COUNT: u32 = 10;

/// A probe, and the highest index that had been sent for a whole resend period before it.
#[derive(Clone, Copy)]
struct Probe {
    sent_at: Duration,
    index: u64,
}

#[derive(Default)]
pub(super) struct Resender {
    /// The tip index at the previous resend period.
    tip_index: u64,
    /// The ordered index at the previous resend period.
    ordered_index: u64,
    /// For how many resend periods the lane has waited at that index.
    stuck_period_count: u32,
    /// The first probe after the latest resend.
    probe: Option<Probe>,
}

impl Lanes {
    /// Call once per resend period.
    pub(super) fn repair_own_lane(&mut self, context: &mut Context) {
        self.resend_scarce_batches(context);
        let (resender, lane) = (&mut self.resender, &self.lanes[context.index.as_usize()]);
        let is_stuck = lane.iter_unavailable().next().is_some()
            && lane.get_available_tip(context.index).is_none()
            && resender.ordered_index == lane.ordered_index;
        resender.tip_index = self.owner.tip.index;
        resender.ordered_index = lane.ordered_index;
        resender.stuck_period_count = match is_stuck {
            true => resender.stuck_period_count.saturating_add(1),
            false => 0,
        };
        if resender.stuck_period_count >= STUCK_PERIOD_COUNT {
            let index = lane.ordered_index + 1;
            let filler =
                HashedBatch::new(context.index, index, Digest::ZERO, TransferList::default());
            transmit_batch(context, &filler.batch);
            self.store_batch(context, filler);
        }
    }

    /// Repeats the oldest batches that few report, once a probe shows that they are not queued.
    fn resend_scarce_batches(&mut self, context: &mut Context) {
        let (resender, lane) = (&mut self.resender, &self.lanes[context.index.as_usize()]);
        // What f + 1 validators report, the others fetch. But f of those may have reported to the
        // owner alone, or have lost the batch, so a lane that is stuck relies on no report.
        let threshold = match resender.stuck_period_count >= DISTRUST_PERIOD_COUNT {
            true => context.network.quorum,
            false => context.network.get_honest_threshold(),
        };
        let scarce: Vec<&Arc<Batch>> = lane
            .iter_unavailable()
            .filter(|batch| batch.id.index <= resender.tip_index)
            .filter(|batch| lane.get_reporters(&batch.id).len() < threshold)
            .collect();
        if scarce.is_empty() || self.is_behind {
            resender.probe = None;
            return;
        }
        if let Some(probe) = resender
            .probe
            .take_if(|probe| context.is_drained(probe.sent_at))
        {
            let mut byte_count = 0;
            for batch in scarce.iter().filter(|batch| batch.id.index <= probe.index) {
                transmit_batch(context, batch);
                byte_count += batch.transfers.as_bytes().len();
                if byte_count > lane.get_window().bytes / 2 {
                    break;
                }
            }
        }
        resender.probe.get_or_insert(Probe {
            sent_at: context.now,
            index: resender.tip_index,
        });
        context.broadcast_probe();
    }
}
