//! Protocol timings. `docs/protocol.md` derives each one.

/// A view is guarded from this age, which is its distance to the highest finalized view.
pub const GUARD_AGE: u64 = 4;

/// A block this long after the pace time, in percent of Δ, turns on the strict timings.
pub const LATE_BLOCK_DELAY: u32 = 300;

/// Doubles `timeout` for each view of `age` above 5 and for every third rank, so that blocks still
/// finalize when real delays exceed Δ. Ages 4 and 5 agree, because a late finalization can move a
/// validator between them.
pub fn scale_timeout(timeout: u32, age: u64, rank: u8) -> u32 {
    let doubling_count = age.saturating_sub(GUARD_AGE + 1) + u64::from(rank / 3);
    timeout.saturating_mul(1 << doubling_count.min(4))
}

/// The timings of consensus. Durations are in percent of Δ, the delay bound in genesis.
///
/// A validator always uses the default. The simulator replaces single values to show what each
/// one prevents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Timing {
    /// From a quorum of `Ready` to the nullify vote: the leader's lag, the proposal and the votes.
    pub view_timeout: u32,
    /// How long past the pace time `Ready` is held back while blocks are on time. It saves n^2
    /// messages per block.
    pub ready_delay: u32,
    /// How long before the pace time every lane flushes. The leader must hear of a batch by then.
    pub flush_lead: u32,
    /// How long before that a lane flushes the bulk of an interval's transfers.
    pub early_flush_lead: u32,
    /// How long past the pace time the leader waits for reports of the batches that it has heard of.
    pub batch_wait: u32,
    /// From this many ordered bytes per second, CPU time and bandwidth matter more than latency.
    pub heavy_load_bytes_per_second: u32,
    /// Under heavy load, how long half of the validators wait for the others to verify a batch.
    pub verification_deferral: u32,
    /// Under heavy load, how long spare validators wait for a batch to be available without their
    /// shard. 0 turns this off.
    pub spare_echo_delay: u32,
    /// How long a report waits for others before it is broadcast.
    pub report_delay: u32,
    /// How long a notarized block can hold back the next one before it is finalized.
    pub finalization_wait: u32,
    /// The same wait after a late block. A slower notarization then earns no wait at all.
    pub strict_finalization_wait: u32,
    /// For how many block intervals after a late block the strict timings apply.
    pub strict_interval_count: u32,
    /// While they apply, the longest time between a lane's batches, and twice the longest wait of
    /// a report. Most transfers are then overdue, and cannot be left out. 0 turns this off.
    pub strict_flush_period: u32,
    /// From the third late block on, the block interval is divided into parts of at least this
    /// length. 0 turns this off.
    pub strict_interval: u32,
    /// The flush lead while the strict timings apply, when the leader does not wait for reports.
    pub strict_flush_lead: u32,
    /// A block restarts the pace only if it orders every tip that was available for this long.
    pub overdue_age: u32,
    /// From entering a view of age 5 or more to its rank 0: entry skew and the finalize votes.
    pub guard_start_delay: u32,
    /// From entering a rank of a guarded view to the last moment to vote for its candidate.
    pub guard_vote_window: u32,
    /// From entering a rank to closing it: the vote window, plus entry skew, plus one delay.
    pub guard_close_timeout: u32,
    /// From leaving the last rank to the nullify vote.
    pub guard_final_timeout: u32,
    /// Whether the ordinary timeout starts again when a late finalization ends the guard.
    pub restarts_timer_after_guard: bool,
    /// Whether a proposal that passes over an earlier rank needs that rank's closure.
    pub requires_closures: bool,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            view_timeout: 300,
            ready_delay: 200,
            flush_lead: 70,
            early_flush_lead: 130,
            batch_wait: 100,
            heavy_load_bytes_per_second: 16 << 20,
            verification_deferral: 300,
            spare_echo_delay: 600,
            report_delay: 400,
            finalization_wait: 400,
            strict_finalization_wait: 150,
            strict_interval_count: 30,
            strict_flush_period: 200,
            strict_interval: 500,
            strict_flush_lead: 130,
            overdue_age: 200,
            guard_start_delay: 200,
            guard_vote_window: 300,
            guard_close_timeout: 500,
            guard_final_timeout: 300,
            restarts_timer_after_guard: true,
            requires_closures: true,
        }
    }
}
