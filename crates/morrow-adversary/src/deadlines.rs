//! The honest validators' deadlines. No other module reads a field of [`Timing`].

use morrow_core::{DeltaPercent, Timing};

/// The times at which the attacks aim, in percent of Δ.
pub(crate) struct Deadlines {
    /// From a quorum of `Ready` to the nullify vote.
    pub view_timeout: u32,
    /// From a quorum of `Ready` to the last moment at which a finalization counts as on time.
    pub finalization: u32,
    /// From the pace time to the moment at which a block is late.
    pub late_block: u32,
    /// How long a notarized block holds back the next one.
    pub finalization_wait: u32,
    /// The same wait after a late block.
    pub strict_finalization_wait: u32,
    /// How long a batch can be available before a cut is expected to order it.
    pub overdue_age: u32,
    /// From entering a rank to the last vote for its candidate.
    pub guard_vote_window: u32,
    /// From entering a rank to closing it after an endorsement.
    pub guard_close_timeout: u32,
}

impl Deadlines {
    pub fn new(timing: &Timing) -> Self {
        Self {
            view_timeout: timing.view_timeout.0,
            finalization: timing.view_timeout.0.saturating_add(100),
            late_block: timing.late_block_delay.0,
            finalization_wait: 200,
            strict_finalization_wait: 200,
            overdue_age: timing.inclusion_age.0,
            guard_vote_window: timing.guard_vote_window.0,
            guard_close_timeout: timing.guard_close_timeout.0,
        }
    }
}

/// Returns the timing of the wrapped validator, whose proposal then marks the honest pace time. The
/// attack disturbs its own count of late blocks, so it follows a shorter interval only through the
/// honest validators' `Ready`.
pub(crate) fn derive_wrapped_timing(honest: Timing) -> Timing {
    Timing {
        batch_wait: DeltaPercent(0),
        ..honest
    }
}
