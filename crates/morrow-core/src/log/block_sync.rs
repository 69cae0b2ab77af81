//! What a validator that is catching up still lacks: recent blocks, the window, and history.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use std::sync::Arc;
use std::time::Duration;

use morrow_types::{ClockState, DataRecord, DurableBlock, Height, ValidatorIndex, View};

use super::sequencer::Tip;
use crate::io::Context;
use crate::sync::Downloads;
use crate::sync::History;

/// Up to this far behind the target, lanes and consensus usually close the gap themselves, and
/// fetching whole blocks would only add load. At least two blocks, and at most half the pending limit.
const MAX_LIVE_LAG_MS: u64 = 2000;
/// The limit on blocks that are sequenced and not yet durable.
pub(crate) const MAX_PENDING_BLOCKS: u64 = 32;
/// How far above its durable height a validator keeps stored votes and their certificates. If
/// quorums need it, its peers' durable heights are at most `MAX_PENDING_BLOCKS` above its own, and
/// their votes at most as far again.
pub(crate) const MAX_STORED_VOTE_LEAD: u64 = 2 * MAX_PENDING_BLOCKS;

pub(crate) struct BlockSync {
    /// The highest height with a verified durability certificate.
    pub network_height: Height,
    /// See [`morrow_types::GenerationEnd::max_height`].
    pub max_height: Height,
    pub downloads: Downloads,
    pub max_live_lag: u64,
    /// Since when the durable height has been below `network_height` without rising.
    pub(super) waiting_since: Duration,
    pub(super) jump_height: Option<Height>,
    /// The highest block below the epoch's handover whose group key is retired, or 0.
    pub retired_height: Height,
    /// The next block, counting down, whose keys the duplicate window lacks. 0 if it is complete.
    pub(super) window_height: Height,
    /// The timestamp of the block above `window_height`.
    pub(super) window_timestamp_ms: u64,
    /// The height and retention time of a block that bounds the age of the missing ones below it.
    oldest_known: Option<(Height, u64)>,
    pub history: History,
    /// The highest block of each peer, according to its latest refusal.
    pub(super) peer_heights: BTreeMap<ValidatorIndex, Height>,
    /// See [`morrow_types::Restored::batch_loss_view`].
    pub batch_loss_view: Option<View>,
    /// The data log counts of fetched blocks that are not yet synced.
    pub(super) unsynced: VecDeque<u64>,
    pub(super) recent_block_bytes: u64,
    retention_ms: Option<u64>,
}

fn compute_max_live_lag(block_period: Duration) -> u64 {
    (MAX_LIVE_LAG_MS / (block_period.as_millis() as u64).max(1)).clamp(2, MAX_PENDING_BLOCKS / 2)
}

impl BlockSync {
    pub(super) fn new(
        io: &Context,
        height: Height,
        missing: Vec<RangeInclusive<Height>>,
        retention_ms: Option<u64>,
    ) -> Self {
        let mut history = History::default();
        for heights in missing {
            history.add_missing(heights);
        }
        Self {
            network_height: height,
            max_height: Height(u64::MAX),
            downloads: Downloads::new(&io.network),
            max_live_lag: compute_max_live_lag(io.get_block_interval()),
            waiting_since: io.now,
            jump_height: None,
            retired_height: Height(0),
            window_height: height,
            window_timestamp_ms: u64::MAX,
            oldest_known: None,
            history,
            peer_heights: BTreeMap::new(),
            batch_loss_view: None,
            unsynced: VecDeque::new(),
            recent_block_bytes: 0,
            retention_ms,
        }
    }

    /// With a short interval, the same delay is more blocks.
    pub fn set_block_period(&mut self, period: Duration) {
        self.max_live_lag = compute_max_live_lag(period);
    }

    pub fn is_window_complete(&self) -> bool {
        self.window_height == Height(0)
    }

    pub(super) fn raise_target(&mut self, io: &Context, durable_height: Height, height: Height) {
        if self.network_height <= durable_height {
            self.waiting_since = io.now;
        }
        self.network_height = self.network_height.max(height.min(self.max_height));
    }

    pub(super) fn record_progress(&mut self, now: Duration) {
        self.waiting_since = now;
    }

    /// Records that the window holds the keys of the block at `window_height`.
    pub(super) fn record_window_block(
        &mut self,
        io: &Context,
        tip: &Tip,
        height: Height,
        timestamp_ms: u64,
    ) {
        if height == self.window_height {
            let is_last = timestamp_ms < io.network.get_window_start_ms(tip.timestamp_ms);
            self.window_height = if is_last {
                tip.clock.early_ranges.find_highest(height.minus(1))
            } else {
                height.minus(1)
            };
            self.window_timestamp_ms = timestamp_ms;
        }
    }

    /// Returns whether the block at `height` is being downloaded.
    pub fn receive_refusal(
        &mut self,
        from: ValidatorIndex,
        height: Height,
        held_height: Height,
        last_height: Height,
    ) -> bool {
        let is_requested = self.downloads.receive_unavailable(from, height);
        if is_requested {
            self.peer_heights.insert(from, last_height);
            self.history.record_held_height(from, height, held_height);
        }
        is_requested
    }

    /// Returns a certified height that an honest peer has reached, so that every lower block is durable.
    pub(super) fn get_honest_peer_height(&self, io: &Context) -> Height {
        let mut heights = Vec::from_iter(self.peer_heights.values().copied());
        heights.sort_unstable();
        let height = heights
            .iter()
            .nth_back(io.network.get_honest_threshold() - 1);
        height.map_or(Height(0), |height| self.network_height.min(*height))
    }

    /// Returns whether only a retired key vouches for a block at `height`.
    pub(super) fn lacks_required_digest(&self, height: Height) -> bool {
        height <= self.retired_height && !self.downloads.required_digests.contains_key(&height)
    }

    /// Removes and returns a downloaded block up to `max_height` that waits for no other.
    pub(super) fn take_history_block(
        &mut self,
        io: &Context,
        max_height: Height,
    ) -> Option<Arc<DurableBlock>> {
        let height = self.downloads.iter_finished_heights().find(|height| {
            *height <= max_height
                && !self.history.awaits_successor(*height, io.network.quorum)
                && !self.lacks_required_digest(*height)
        });
        self.downloads.take_block(|it| Some(it) == height)
    }

    /// Writes an older block if storage lacks it.
    pub(super) fn store_history(&mut self, io: &mut Context, block: Arc<DurableBlock>) {
        let header = block.certified.header;
        let clock = ClockState::decode(&io.network, &block.lane_indexes);
        if self.history.is_missing(header.height) {
            let write_count = io.write_data(DataRecord::Block(block));
            self.history.record_write(header.height, write_count);
            self.unsynced.push_back(write_count);
        }
        self.record_old_block(
            header.height,
            clock.get_retention_time_ms(header.timestamp_ms),
        );
    }

    pub(super) fn record_old_block(&mut self, height: Height, retention_time_ms: u64) {
        let block = (height, retention_time_ms);
        self.oldest_known = Some(self.oldest_known.map_or(block, |oldest| oldest.min(block)));
    }

    /// Gives up on blocks that time has moved out of the window or of the retention period. Peers
    /// prune them, so waiting for one to arrive and show its age could take for ever.
    pub(super) fn expire_requests(&mut self, io: &Context, tip: &Tip) {
        let window_start_ms = io.network.get_window_start_ms(tip.timestamp_ms);
        if self.window_timestamp_ms < window_start_ms {
            self.window_height = tip.clock.early_ranges.find_highest(self.window_height);
        }
        let list_pinned = || tip.clock.early_ranges.iter_heights(0).collect();
        if let Some(archive) = &self.history.inventory.archive {
            let height = archive.first_retained_height.minus(1);
            self.history.expire_through(height, &list_pinned());
        }
        let Some(retention_ms) = self.retention_ms else {
            return;
        };

        let time_ms = tip.clock.get_retention_time_ms(tip.timestamp_ms);
        self.record_old_block(tip.height, time_ms);
        let is_old = |(height, block_ms): &mut (Height, u64)| {
            let block_count = tip.height.0.saturating_sub(height.0);
            let nominal_age_ms =
                block_count.saturating_mul(io.network.parameters.block_interval_ms);
            (io.network).is_past_retention(*block_ms, time_ms, nominal_age_ms, retention_ms)
        };
        if let Some((height, _)) = self.oldest_known.take_if(is_old) {
            self.history.expire_through(height, &list_pinned());
        }
    }
}
