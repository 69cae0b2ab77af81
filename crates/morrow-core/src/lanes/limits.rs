//! What one lane may make a validator hold. Every limit is per lane, so none can use another's.
//!
//! An owner keeps to tighter limits than its receivers, because they may be a message or a block
//! behind it. So no receiver refuses a batch of an honest owner.

use morrow_crypto::ThresholdSignature;
use morrow_types::{MAX_CHUNK_BYTES, Network};

/// The encoded size of a `BatchId`.
pub(super) const STATEMENT_BYTES: usize = 42;
/// The least that a batch counts toward its lane's window, because each costs n^2 statements.
pub(super) const MIN_BATCH_CHARGE: usize = 24 << 10;
/// The largest window, which carries 25 MB/s with half a second in flight.
pub(super) const MAX_WINDOW_BYTES: usize = 12 << 20;

/// Whose limits apply to a batch.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Owner,
    Receiver,
    /// Live data would take the time that a slow validator needs for catching up.
    LaggingReceiver,
}

impl Role {
    /// Returns the bytes that a lane may hold whatever the others do. A validator that lags counts
    /// as faulty, and owes no lane a share.
    pub fn get_guaranteed_bytes(self, lane_count: usize) -> usize {
        match self {
            Self::LaggingReceiver => 0,
            _ => self.get_pool_bytes() / lane_count,
        }
    }

    /// Returns the bytes of unreleased batches that all lanes share.
    pub fn get_pool_bytes(self) -> usize {
        match self {
            Self::Owner => 128 << 20,
            Self::Receiver => 160 << 20,
            Self::LaggingReceiver => 32 << 20,
        }
    }
}

/// The limits and thresholds of the lanes, which follow from the size of the network.
///
/// A validator always uses [`LaneLimits::new`]. The simulator replaces single values to show what
/// each one prevents.
#[derive(Clone, Copy, Debug)]
pub struct LaneLimits {
    /// The most unordered batches of one lane that an owner sends, and that a validator reports.
    pub unordered_count: usize,
    /// The most statements of one kind that are kept for each peer and lane.
    pub statement_count: usize,
    /// The unconfirmed bytes that a lane with no recent traffic may send.
    pub base_window_bytes: usize,
    /// The upload that reports may cost, for all lanes and peers together.
    pub report_bytes_per_second: usize,
    /// The number of reports that make a batch available.
    pub availability_threshold: usize,
    /// Decides whether a lane may grow, from its bytes, its share, and the bytes of all lanes.
    pub has_memory: fn(usize, usize, usize) -> bool,
    /// Picks what shuffles a block's lanes, from the seeds of its own view and of its parent's.
    pub choose_lane_seed: fn(ThresholdSignature, ThresholdSignature) -> ThresholdSignature,
}

impl LaneLimits {
    /// Returns the base window of a lane with `share_percent` of the mean weight. The lightest lane
    /// still has room for a few batches.
    pub(super) fn get_base_window(&self, share_percent: usize) -> usize {
        let min_bytes = self.base_window_bytes.min(4 * MIN_BATCH_CHARGE);
        (self.base_window_bytes.saturating_mul(share_percent) / 100).max(min_bytes)
    }

    /// Returns the limits for `network`.
    pub fn new(network: &Network) -> Self {
        let lane_count = network.validator_count;
        // A validator's reports and its twice as many echoes must fit in one bulk message.
        let unordered_count = (MAX_CHUNK_BYTES / (3 * STATEMENT_BYTES * lane_count)).min(48);
        Self {
            unordered_count,
            // An available batch is among the reports of over half of the honest validators, so at
            // most twice `unordered_count` batches of a lane are available and unordered.
            statement_count: 2 * unordered_count,
            base_window_bytes: ((40 << 20) / lane_count).min(1 << 20),
            report_bytes_per_second: 16 << 20,
            availability_threshold: network.quorum,
            has_memory: |lane_bytes, share, _| lane_bytes < share,
            choose_lane_seed: |own_seed, _| own_seed,
        }
    }
}
