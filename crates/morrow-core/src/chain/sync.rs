//! Catch-up: which durable blocks to fetch, and how to apply them.
//!
//! Only a verified durability certificate moves the target. A short gap is fetched in order. After
//! a long one the validator jumps close to the target, fetches the duplicate window downward,
//! resumes work, and fills in the rest of history in the background.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use morrow_types::{DataRecord, DurableBlock, Height, MAX_ID_LEAD_MS};

use super::downloads::Downloads;
use super::history::History;
use super::sequencer::Tip;
use super::{Chain, MAX_PENDING_BLOCKS};
use crate::Event;
use crate::context::Context;
use crate::lanes::Lanes;

/// Up to this far behind the target, lanes and consensus usually close the gap themselves, and
/// fetching whole blocks would only add load. At least two blocks, and at most half the pending limit.
const MAX_LIVE_LAG_MS: u64 = 2000;
/// The memory that parallel downloads aim at, and the bounds on their number.
const DOWNLOAD_BYTES: u64 = 192 << 20;
const DOWNLOAD_COUNT: RangeInclusive<u64> = 2..=16;
/// History is fetched more gently, because its writes share the disk with live batches.
const MAX_BACKFILL_COUNT: usize = 12;
/// After this many failed downloads of the next block, its batches are fetched too.
const REFUSED_ATTEMPT_COUNT: u32 = 4;
/// After this many refusals of the next block, peers are taken to have pruned it.
const MAX_FORWARD_ATTEMPTS: u32 = 16;

pub(crate) struct Sync {
    /// The highest height with a verified durability certificate.
    pub network_height: Height,
    pub downloads: Downloads,
    pub max_live_lag: u64,
    /// Since when the durable height has been below `network_height` without rising.
    waiting_since: Duration,
    jump_height: Option<Height>,
    /// The next block, counting down, whose keys the duplicate window lacks. 0 if it is complete.
    window_height: Height,
    /// The timestamp of the block above `window_height`.
    window_timestamp_ms: u64,
    /// The height and timestamp of a block that bounds the age of the missing ones below it.
    oldest_known: Option<(Height, u64)>,
    pub history: History,
    /// The data log counts of fetched blocks that are not yet synced.
    unsynced: VecDeque<u64>,
    recent_block_bytes: u64,
    retention_ms: Option<u64>,
}

impl Sync {
    pub(super) fn new(
        context: &Context,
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
            downloads: Downloads::new(&context.network),
            max_live_lag: (MAX_LIVE_LAG_MS / context.network.parameters.block_interval_ms)
                .clamp(2, MAX_PENDING_BLOCKS / 2),
            waiting_since: context.now,
            jump_height: None,
            window_height: height,
            window_timestamp_ms: u64::MAX,
            oldest_known: None,
            history,
            unsynced: VecDeque::new(),
            recent_block_bytes: 0,
            retention_ms,
        }
    }

    pub fn is_window_complete(&self) -> bool {
        self.window_height == Height(0)
    }

    pub(super) fn raise_target(
        &mut self,
        context: &Context,
        durable_height: Height,
        height: Height,
    ) {
        if self.network_height <= durable_height {
            self.waiting_since = context.now;
        }
        self.network_height = self.network_height.max(height);
    }

    pub(super) fn record_progress(&mut self, now: Duration) {
        self.waiting_since = now;
    }

    /// Records that the window holds the keys of the block at `window_height`.
    pub(super) fn record_window_block(
        &mut self,
        context: &Context,
        tip: &Tip,
        height: Height,
        timestamp_ms: u64,
    ) {
        if height == self.window_height {
            let is_last = timestamp_ms < context.network.get_window_start_ms(tip.timestamp_ms);
            self.window_height = match is_last {
                true => tip.clock.early_ranges.find_highest(height.minus(1)),
                false => height.minus(1),
            };
            self.window_timestamp_ms = timestamp_ms;
            self.record_old_block(height, timestamp_ms);
        }
    }

    /// Writes an older block if storage lacks it.
    fn store_history(&mut self, context: &mut Context, block: Arc<DurableBlock>) {
        let header = block.certified.header;
        if self.history.is_missing(header.height) {
            let write_count = context.write_data(DataRecord::Block(block));
            self.history.record_write(header.height, write_count);
            self.unsynced.push_back(write_count);
        }
        self.record_old_block(header.height, header.timestamp_ms);
    }

    fn record_old_block(&mut self, height: Height, timestamp_ms: u64) {
        let block = (height, timestamp_ms);
        self.oldest_known = Some(self.oldest_known.map_or(block, |oldest| oldest.min(block)));
    }

    /// Gives up on blocks that time has moved out of the window or of the retention period. Peers
    /// prune them, so waiting for one to arrive and show its age could take for ever.
    fn expire_requests(&mut self, context: &Context, tip: &Tip) {
        let window_start_ms = context.network.get_window_start_ms(tip.timestamp_ms);
        if self.window_timestamp_ms < window_start_ms {
            self.window_height = tip.clock.early_ranges.find_highest(self.window_height);
        }
        let Some(retention_ms) = self.retention_ms else {
            return;
        };
        self.record_old_block(tip.height, tip.timestamp_ms);
        let (network, tip) = (&context.network, (tip.height, tip.timestamp_ms));
        if let Some((height, _)) = self
            .oldest_known
            .take_if(|block| network.is_past_retention(*block, tip, retention_ms))
        {
            self.history.expire_through(height);
        }
    }
}

impl Chain {
    /// Returns whether the validator depends on fetching whole blocks.
    pub fn is_behind(&self) -> bool {
        self.sync.network_height > self.tip.height.plus(self.sync.max_live_lag)
    }

    /// Hostile validators can certify later blocks and withhold the next one's certificate. No peer
    /// can then serve that block, and a quorum needs this validator to sequence it from batches.
    pub(super) fn is_next_block_refused(&self) -> bool {
        let height = self.tip.height.plus(1);
        self.sync.downloads.get_failure_count(height) >= REFUSED_ATTEMPT_COUNT
    }

    /// Sequenced blocks whose certificates are missing give no receipts, so they count as lag too.
    /// This compares with the known certificates only, so the status also needs fresh evidence.
    pub fn is_caught_up(&self) -> bool {
        let highest_current = self.get_durable_height().plus(2 * self.sync.max_live_lag);
        !self.is_behind()
            && self.sync.network_height <= highest_current
            && self.sync.is_window_complete()
    }

    /// A jump to a sequenced height would rewind the tip, but not the lanes or the window.
    fn get_jump_height(&self) -> Option<Height> {
        let lowest = self.get_durable_height().plus(1).max(self.tip.height);
        self.sync.jump_height.filter(|height| *height > lowest)
    }

    /// Decides whether to skip ahead. A signer of a certificate is at most `MAX_PENDING_BLOCKS`
    /// above its durable height, so every skipped height has a certificate of its own.
    fn update_jump(&mut self, context: &Context) {
        let (parameters, next_height) = (
            context.network.parameters,
            self.get_durable_height().plus(1),
        );
        let window_length =
            (parameters.transfer_lifetime_ms + MAX_ID_LEAD_MS) / parameters.block_interval_ms;
        let target = self.sync.network_height.minus(MAX_PENDING_BLOCKS);
        let awaited = self.get_jump_height();
        let is_refused = self
            .sync
            .downloads
            .get_failure_count(awaited.unwrap_or(next_height))
            >= MAX_FORWARD_ATTEMPTS;
        let is_far = awaited.is_none() && target > next_height.plus(window_length);
        self.sync.jump_height =
            if (is_far || is_refused) && target > next_height.max(self.tip.height) {
                Some(target)
            } else {
                awaited
            };
    }

    pub(super) fn start_downloads(&mut self, context: &mut Context) {
        let durable_height = self.get_durable_height();
        self.update_jump(context);
        let sync = &mut self.sync;
        sync.expire_requests(context, &self.tip);
        sync.history.record_sync(context.data.synced);
        while sync
            .unsynced
            .pop_front_if(|count| *count <= context.data.synced)
            .is_some()
        {}
        let count = (DOWNLOAD_BYTES / sync.recent_block_bytes.max(1))
            .clamp(*DOWNLOAD_COUNT.start(), *DOWNLOAD_COUNT.end());
        // A block that is sequenced here lacks only its certificate, which is cheap to fetch.
        // The batches of blocks that became durable before this run are not on their way.
        let period_count = match (self.pending.is_empty(), self.durable_at) {
            (false, _) => 1,
            (true, None) => 0,
            (true, Some(_)) => 3,
        };
        let mut heights = Vec::new();
        if let Some(height) = sync.jump_height {
            heights.push(height);
        } else if sync.network_height > durable_height
            && (sync.network_height > self.tip.height.plus(sync.max_live_lag)
                || !sync.is_window_complete()
                || sync.downloads.has_above(durable_height)
                || context.is_due(sync.waiting_since + context.get_resend_period() * period_count))
        {
            heights.extend(
                (durable_height.0 + 1..=sync.network_height.0)
                    .take(count as usize)
                    .map(Height),
            );
        }
        if sync.jump_height.is_none() {
            let free_count = (count as usize).saturating_sub(heights.len()).max(1);
            if sync.is_window_complete() {
                heights.extend(
                    sync.history
                        .list_next_heights(free_count.clamp(2, MAX_BACKFILL_COUNT)),
                );
            } else {
                heights.extend(
                    (1..=sync.window_height.0)
                        .rev()
                        .take(free_count)
                        .map(Height),
                );
            }
        }
        let may_start = (sync.unsynced.len() as u64) < count;
        for (height, peer_count) in sync.downloads.update(context, &heights, may_start) {
            sync.history.record_refusals(height, peer_count);
        }
    }

    /// Applies one finished download that is next in its order, and returns whether it did.
    pub(super) fn apply_download(&mut self, context: &mut Context, lanes: &mut Lanes) -> bool {
        let (next_height, window_height) =
            (self.get_durable_height().plus(1), self.sync.window_height);
        let forward_height = self.get_jump_height().unwrap_or(next_height);
        if forward_height == next_height && !self.pending.is_empty() {
            // The block is already sequenced here, so only its certificate is needed.
            if let Some(certified) = self.sync.downloads.get_verified_header(next_height) {
                return self
                    .certificates
                    .insert(next_height, Arc::new(certified.to_certificate()))
                    .is_none();
            }
        } else if self.window.is_some()
            && let Some(block) = self
                .sync
                .downloads
                .take_block(|height| height == forward_height && height >= next_height)
        {
            self.append_fetched(context, lanes, block);
            return true;
        }
        let is_complete = self.sync.is_window_complete();
        let is_next = |height| height < next_height && (is_complete || height == window_height);
        let Some(block) = self.sync.downloads.take_block(is_next) else {
            return false;
        };
        let header = block.certified.header;
        if let Some(window) = self.window.as_mut().filter(|_| !is_complete) {
            window.extend(&block.body.keys);
            window.expire(&context.network, self.tip.timestamp_ms);
            if self.tip.clock.early_ranges.find_highest(header.height) == header.height {
                // Storage keeps this block even if it is past the retention period.
                self.sync.history.add_missing(header.height..=header.height);
            }
            self.sync
                .record_window_block(context, &self.tip, header.height, header.timestamp_ms);
        }
        self.sync.recent_block_bytes = header.transfer_bytes;
        self.sync.store_history(context, block);
        true
    }

    fn append_fetched(
        &mut self,
        context: &mut Context,
        lanes: &mut Lanes,
        block: Arc<DurableBlock>,
    ) {
        let (header, next_height) = (block.certified.header, self.get_durable_height().plus(1));
        if header.height > next_height {
            self.pending.clear();
            self.sync
                .history
                .add_missing(next_height..=header.height.minus(1));
            self.sync.window_height = header.height.minus(1);
            self.sync.window_timestamp_ms = header.timestamp_ms;
        } else if header.previous != self.tip.digest {
            return context.emit(Event::Diverged {
                height: header.height,
            });
        }
        self.sync.jump_height = None;
        self.sync.recent_block_bytes = header.transfer_bytes;
        self.tip = Tip::from_block(&context.network, &header, &block.lane_indexes);
        if let Some(window) = &mut self.window {
            window.extend(&block.body.keys);
            window.expire(&context.network, header.timestamp_ms);
            self.window_key_count = window.get_key_count();
        }
        lanes.skip_to(context, &block.lane_indexes);
        self.commit(context, lanes, block, &[]);
        self.sync.unsynced.push_back(context.data.written);
    }
}
