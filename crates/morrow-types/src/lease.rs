//! Leases: a batch's index says in which views it can be ordered.
//!
//! An owner numbers its batches from a range that belongs to its current view. Every block moves
//! all lanes past the ranges of views that are a whole lease older than its own. A batch that was
//! not ordered by then has *expired*: validators drop it and every statement about it.

use crate::{Network, View};

/// The number of low index bits that count the batches of one view.
const SEQUENCE_BITS: u32 = 16;
/// How many views an owner may be ahead of a validator that admits its batch.
pub const MAX_OWNER_LEAD_VIEWS: u64 = 4;
/// Hostile leaders cannot fail this many views in a row.
const MIN_LEASE_VIEWS: u64 = 32;
/// The least duration of a lease at one view per block interval, in multiples of Δ.
const MIN_LEASE_DELAYS: u64 = 80;

/// Returns the lowest index of a batch that is created in `view`.
pub fn get_first_index(view: View) -> u64 {
    view.0.saturating_mul(1 << SEQUENCE_BITS).saturating_add(1)
}

/// Returns the highest index that a validator in `view` accepts from an owner.
pub fn get_max_index(view: View) -> u64 {
    get_first_index(view.plus(MAX_OWNER_LEAD_VIEWS + 1)) - 1
}

impl Network {
    /// Returns for how many views after its own a batch can be ordered.
    pub fn get_lease_views(&self) -> u64 {
        let duration_ms = MIN_LEASE_DELAYS * self.parameters.delay_bound_ms;
        MIN_LEASE_VIEWS.max(duration_ms / self.parameters.block_interval_ms)
    }

    /// Returns the highest index that has expired in `view`.
    pub fn get_expired_index(&self, view: View) -> u64 {
        get_first_index(view.minus(self.get_lease_views())) - 1
    }
}
