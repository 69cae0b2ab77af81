//! The delays of the lanes and of flow control. `journal/lane-budgets.md` and
//! `journal/statement-slots.md` have the measurements behind them.

use std::time::Duration;

use crate::io::{Context, DeltaPercent};

/// Returns `delay` for a Δ of at least 100 ms. A shorter wait shows no congestion, because Δ may be
/// set below the real delay of the links.
pub fn get_flow_delay(io: &Context, delay: DeltaPercent) -> Duration {
    (io.get_delay(delay)).max(delay.to_duration(Duration::from_millis(100)))
}

/// Returns the time between slots for statements, from the `max_gap` of [`SLOT_GAP_VALIDATORS`].
pub fn get_slot_gap(io: &Context, max_gap: DeltaPercent) -> Duration {
    let count = io.network.validator_count.min(SLOT_GAP_VALIDATORS);
    io.get_delay(max_gap) * count as u32 / SLOT_GAP_VALIDATORS as u32
}

/// The size of an owner's token bucket. It holds the transfers of one short interval.
pub const OWNER_BURST: DeltaPercent = DeltaPercent(300);
/// The size of a receiver's token bucket: the owner's, and what delays can compress into a burst.
pub const RECEIVER_BURST: DeltaPercent = DeltaPercent(500);
/// The debt beyond which data that cannot wait is no longer charged.
pub const MAX_FORCED_DEBT: DeltaPercent = DeltaPercent(2000);
/// A lane's window holds its traffic of this period, which is about three times what a batch takes
/// to become available.
pub const WINDOW_PERIOD: DeltaPercent = DeltaPercent(750);
/// How long a sign of congestion counts. Otherwise the clients' backlogs would refill a queue as
/// soon as it has become shorter.
pub const CONGESTION_MEMORY: DeltaPercent = DeltaPercent(3000);
/// A batch waits in a queue if f + 1 peers have not reported it after this time and one [`SLOT_GAP`].
/// It allows for two message delays and [`MAX_POOLING_DELAY`].
pub const MAX_REPORT_DELAY: DeltaPercent = DeltaPercent(300);
/// A final block that is not durable after this time is late.
pub const MAX_BLOCK_LAG: DeltaPercent = DeltaPercent(1000);
/// The least time between two grants of one validator.
pub const GRANT_PERIOD: DeltaPercent = DeltaPercent(500);
/// After t times this long without a late block, the network's rate has grown by e^(t^2 / 2).
pub const RATE_RECOVERY_TIME: DeltaPercent = DeltaPercent(3000);
/// The least time between two updates of the flow controller.
pub const FLOW_UPDATE_GAP: DeltaPercent = DeltaPercent(50);
/// The submission queue holds what the lane can send in this time, and further transfers get `busy`.
/// Clients learn of a queue only from that answer, so it is no longer than a full bucket needs.
pub const MAX_QUEUE_DELAY: DeltaPercent = OWNER_BURST;
/// How long a validator still serves the batches of a durable block, while the pool has capacity for
/// them. A peer that lags by more than this downloads whole blocks anyway.
pub const BATCH_RETENTION: DeltaPercent = DeltaPercent(2000);
/// How long forwarded shards wait for the admission of this validator's own shard.
pub const MAX_OWN_SHARD_DELAY: DeltaPercent = DeltaPercent(10_000);
/// How long a validator downloads blocks beside the live data, before it asks its peers to pause that.
pub const PAUSE_DELAY: DeltaPercent = DeltaPercent(1000);
/// The same while it is already downloading the latest block, so that live data may close the gap.
pub const SHORT_LAG_PAUSE_DELAY: DeltaPercent = DeltaPercent(3000);
/// A pause ends once such a lag has not fallen for this long.
pub const SHORT_LAG_TIMEOUT: DeltaPercent = DeltaPercent(15_000);
/// The time that live data then gets to close it.
pub const SHORT_LAG_RETRY_DELAY: DeltaPercent = DeltaPercent(8000);
/// A pause ends after this time unless it is renewed, because the message that ends it may be lost.
pub const PAUSE_TIMEOUT: DeltaPercent = DeltaPercent(2000);
/// A queue of live data counts as drained once none of it has arrived for this long.
pub const DRAIN_TIMEOUT: DeltaPercent = DeltaPercent(500);
/// The size of the token bucket for bulk answers.
pub const ANSWER_BURST: DeltaPercent = DeltaPercent(50);
/// A peer gets no bulk answer while an earlier one has been on its way for this long.
pub const MAX_ANSWER_BACKLOG: DeltaPercent = DeltaPercent(300);

/// How much earlier a lane flushes if its batches are erasure-coded, which takes one more delay.
pub const CODED_FLUSH_ADVANCE: DeltaPercent = DeltaPercent(40);
/// One slot for statements is this long before each tick, when the early flush has been synced.
pub const SLOT_LEAD: DeltaPercent = DeltaPercent(120);
/// The longest time between slots in the normal mode, where the leader's previews do the urgent work.
pub const SLOT_GAP: DeltaPercent = DeltaPercent(250);
/// The longest time between slots in the short interval, where batches may need their echoes.
pub const SHORT_SLOT_GAP: DeltaPercent = DeltaPercent(50);
/// The gaps apply from this number of validators. A smaller network sends fewer packets for each
/// broadcast, and has proportionally shorter gaps.
pub const SLOT_GAP_VALIDATORS: usize = 150;
/// The longest wait of a statement that a peer depends on. `Timing::inclusion_age` allows for it.
pub const URGENT_STATEMENT_DELAY: DeltaPercent = DeltaPercent(40);
/// How long an echo waits on a healthy network. The early flush is ordered within this time.
pub const ECHO_DELAY: DeltaPercent = DeltaPercent(300);
/// From this long before a tick, the leader gets previews of the statements.
pub const PREVIEW_LEAD: DeltaPercent = DeltaPercent(40);
/// The least time between two previews. The leader receives n packets in each such period.
pub const PREVIEW_GAP: DeltaPercent = DeltaPercent(15);

/// A batch that arrived this long before a tick is not of the last flush, and belongs in its block.
pub const ARRIVAL_MARGIN: DeltaPercent = DeltaPercent(120);
/// A leader waits only for batches that arrived at most this long before the tick.
pub const MAX_AWAITED_AGE: DeltaPercent = DeltaPercent(300);

/// While it waits for those, it also waits for batches that arrive up to this long after the tick.
pub const MAX_AWAITED_LATENESS: DeltaPercent = DeltaPercent(25);

/// The longest wait of a batch for a fuller verification job.
pub const MAX_POOLING_DELAY: DeltaPercent = DeltaPercent(100);
/// That wait ends this long before statements leave, which is the time for the job and the sync.
pub const VERIFICATION_LEAD: DeltaPercent = DeltaPercent(25);
/// Under heavy load, how long a validator leaves a batch's work to those that are assigned to it.
pub const STANDBY_DELAY: DeltaPercent = DeltaPercent(150);
/// The most that slow signature checks add to that time.
pub const MAX_STANDBY_EXTENSION: DeltaPercent = DeltaPercent(600);

/// A longer average time from a block's finality to its durability shows that this validator, or
/// over a third of all, cannot carry the load.
pub const MAX_STORAGE_DELAY: DeltaPercent = DeltaPercent(500);
/// Above these transfer bytes per second, which is over twice the reference load, batches wait in
/// receive queues and miss their tick. The short interval makes that cheap.
pub const SHORT_INTERVAL_BYTE_RATE: usize = 7_000_000;
